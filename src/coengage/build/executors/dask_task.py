"""Runs one task attempt on a Dask worker."""

import functools
import pickle
import time
import zlib
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, cast

from distributed import Worker, WorkerPlugin, get_worker

from coengage.build.executors.attempt_cache import AttemptCache, AttemptKey
from coengage.build.executors.file_exchange import FileExchange
from coengage.build.executors.remote_store import RemoteStore
from coengage.core.files import FileReference


@dataclass(frozen=True)
class TaskOutcome:
    pickled_result: bytes
    seconds: float
    cpu_seconds: float
    network_bytes: int
    files: dict[str, FileReference]  # The written files, by name.


@dataclass
class _ReceivedStage:
    compressed_stage: bytes
    cancellation: Future[None] = field(default_factory=Future)

    @functools.cached_property
    def function_and_inputs(self) -> Any:
        return pickle.loads(zlib.decompress(self.compressed_stage))


@dataclass
class TaskContext(WorkerPlugin):
    """What the tasks of one scheduler connection share."""

    name = "coengage"
    exchange: FileExchange
    attempts: AttemptCache
    stages: dict[str, _ReceivedStage] = field(default_factory=dict)

    def add_stage(self, stage_id: str, compressed_stage: bytes) -> None:
        self.stages[stage_id] = _ReceivedStage(compressed_stage)

    def remove_stage(self, stage_id: str) -> None:
        if stage_id in self.stages:
            self.stages.pop(stage_id).cancellation.set_result(None)

    def teardown(self, worker: Worker) -> None:
        for stage_id in list(self.stages):
            self.remove_stage(stage_id)


def execute_task(
    stage_id: str, index: int, build_id: str, stage_digest: str | None, copies_all_files: bool
) -> TaskOutcome | Exception:
    """Run one attempt in a Dask worker thread. Pickling keeps Dask from traversing inputs and results."""

    def run_task(cancellation: Future[None]) -> TaskOutcome:
        start_time, start_cpu_time = time.monotonic(), time.thread_time()
        task, inputs = stage.function_and_inputs
        store = RemoteStore(context.exchange, build_id, cancellation, copies_all_files)
        try:
            result = store.pickle_value(task(store, inputs, index))
        finally:
            store.cancel_uploads()
        seconds, cpu_seconds = time.monotonic() - start_time, time.thread_time() - start_cpu_time
        return TaskOutcome(result, seconds, cpu_seconds, store.network_bytes, store.files)

    context = cast(TaskContext, get_worker().plugins[TaskContext.name])
    try:
        stage = context.stages[stage_id]
        if stage_digest is None:
            return run_task(stage.cancellation)
        return context.attempts.run_attempt(AttemptKey(build_id, stage_digest, index), run_task, stage.cancellation)
    except Exception as error:
        if stage_id in context.stages:
            raise
        return error  # The stage has ended, so Dask must not log a failure.
