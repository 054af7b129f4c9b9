"""The arrays of a build task must fit into `build.task_memory`."""

import tracemalloc

import numpy as np
import pytest

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from tests.build.test_pipeline import run_build
from tests.support.graph_reference import create_events

TASK_MEMORY, EVENT_COUNT, ID_LENGTH = 4 << 20, 50_000, 250


class TracingExecutor(LocalExecutor):
    """Records each stage's peak allocation. Arrow's is not traced, so this is a lower bound."""

    def __init__(self, store):
        super().__init__(store, 1)
        self.peak_bytes = {}

    def run_stage(self, name, task, inputs, task_count, **options):
        def trace_task(*arguments):
            tracemalloc.reset_peak()
            initial_bytes, _ = tracemalloc.get_traced_memory()
            result = task(*arguments)
            task_bytes = tracemalloc.get_traced_memory()[1] - initial_bytes
            self.peak_bytes[name] = max(self.peak_bytes.get(name, 0), task_bytes)
            return result

        return super().run_stage(name, trace_task, inputs, task_count, **options)


@pytest.fixture(scope="module")
def peak_bytes(tmp_path_factory):
    generator = np.random.default_rng(0)
    users, items = (
        [f"{number:0{ID_LENGTH}}" for number in generator.integers(count, size=EVENT_COUNT)]
        for count in (EVENT_COUNT // 8, EVENT_COUNT // 4)
    )
    events, directory = create_events(users, items), tmp_path_factory.mktemp("traced")
    config = {"build": {"task_memory": TASK_MEMORY, "record_count": 1250}, "ranking": {"tune": False}}
    run_build(tmp_path_factory.mktemp("warmup"), events, config)  # Loading and compiling kernels must not count.
    tracemalloc.start()
    try:
        run_build(directory, events, config, executor := TracingExecutor(LocalStore(directory, "build")))
    finally:
        tracemalloc.stop()
    return executor.peak_bytes


def test_stages_that_read_events_stay_within_task_memory(peak_bytes):
    assert max(peak_bytes[stage] for stage in ("merge", "aggregate", "index")) <= TASK_MEMORY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage-12: later stages exceed build.task_memory")
def test_all_stages_stay_within_task_memory(peak_bytes):
    assert {stage: size for stage, size in peak_bytes.items() if size > TASK_MEMORY} == {}
