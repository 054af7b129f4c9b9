"""The leading controller's Dask scheduler: the workers' state, and the dispatch of single attempts."""

import asyncio
import contextlib
import pickle
import shutil
import time
import uuid
import zlib
from collections import Counter
from collections.abc import AsyncIterator, Collection, Mapping
from dataclasses import dataclass, field
from typing import Any

from distributed import Client, Scheduler
from distributed.core import Server
from distributed.scheduler import WorkerState, heartbeat_interval

from coengage.build.executors import connectivity
from coengage.build.executors.dask_settings import SCHEDULER_KEY, SPARE_THREAD_COUNT, configure_dask
from coengage.build.executors.dask_task import TaskOutcome, execute_task
from coengage.build.executors.file_exchange import FileExchange
from coengage.build.executors.speculation import Attempt
from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.tasks import create_task_group
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import list_nodes
from coengage.publication.assignment import balance_assignments
from coengage.publication.records import PublicationState
from coengage.publication.store import PUBLICATION_KEY, decode_optional
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore
from coengage.transport.transfers.client import TransferClient

POLL_INTERVAL = 0.1
_MISSED_HEARTBEATS = 3  # After these, a worker's tasks are duplicated and it gets no new ones.
_WORKER_WAIT_SECONDS = 5.0  # For registered workers to connect before a build starts without them.

AttemptTask = asyncio.Task[TaskOutcome | Exception]
CachedAttempts = Mapping[str, Mapping[int, str]]  # Their workers, by stage digest and task index.


@dataclass(frozen=True)
class Stage:
    """Sent to a worker once, before its first attempt."""

    build_id: str
    compressed_stage: bytes  # The pickled function and inputs.
    digest: str | None = None  # If set, workers keep the stage's attempts in their AttemptCache.
    avoided_holders: Collection[str] = ()  # Their attempts write two copies of all files.
    stage_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    recipients: set[WorkerState] = field(default_factory=set)


@dataclass
class BuildScheduler:
    """A worker's name is the address of its file service."""

    scheduler: Scheduler
    client: Client
    etcd: EtcdClient
    exchange: FileExchange
    shard_count: int = 1
    # Includes attempts whose result is no longer needed: they occupy a thread until they end.
    attempts: dict[AttemptTask, Attempt] = field(default_factory=dict)
    isolated_workers: set[str] = field(default_factory=set)  # Cut off from other workers. They count as unresponsive.
    has_failed_read: bool = False  # Of a worker's file, since the last probe of the links.
    _peer_recipients: set[WorkerState] = field(default_factory=set)

    async def announce_address(self) -> None:
        """Point the workers at this scheduler, unless they already are."""
        current = await self.etcd.get(SCHEDULER_KEY)
        address = str(self.scheduler.contact_address).encode()
        if current is None or current.value != address:
            await self.etcd.put(SCHEDULER_KEY, address)

    async def wait_for_workers(self, timeout: float = _WORKER_WAIT_SECONDS) -> None:
        """Return once all registered workers are responsive, or after `timeout`. Then update `isolated_workers`."""
        await self.announce_address()
        registered = {node.address for node in await list_nodes(self.etcd, "worker")}
        self.has_failed_read |= bool(self.isolated_workers)
        self.isolated_workers = set()
        deadline = time.monotonic() + timeout
        while registered - self.get_responsive_workers().keys() and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL)
        if self.has_failed_read and (workers := list(self.get_responsive_workers())):
            role_addresses = await self._read_role_addresses()
            unreachable_peers = await self._probe_links(workers, sorted(set(workers).union(*role_addresses)))
            self.isolated_workers = connectivity.select_isolated_workers(unreachable_peers, role_addresses)
            self.has_failed_read = False

    async def _read_role_addresses(self) -> list[set[str]]:
        """Return the addresses of the servers of each shard of the next version, and those of the storage nodes."""
        nodes = await list_nodes(self.etcd)
        publication = decode_optional(await self.etcd.range(PUBLICATION_KEY), PublicationState)
        assignments = publication.current.assignments if publication and publication.current else {}
        servers = {node.name: node for node in nodes if node.role == "server"}
        locations = {name: node.location for name, node in servers.items()}
        shards: list[set[str]] = [set() for _ in range(self.shard_count)]
        for name, shard in balance_assignments(assignments, locations, self.shard_count).items():
            shards[shard].add(servers[name].address)
        return [*shards, {node.address for node in nodes if node.role == "storage"}]

    async def _probe_links(self, workers: list[str], peers: list[str]) -> dict[str, list[str]]:
        """Return the unreachable `peers` of each worker that answers in time."""
        task = zlib.compress(pickle.dumps((connectivity.list_unreachable_peers, peers)))
        stage = Stage(connectivity.PROBE_DIRECTORY, task)
        probes = {worker: self.start_attempt(Attempt(0, worker, time.monotonic()), stage) for worker in workers}
        try:
            await asyncio.wait(probes.values(), timeout=3 * connectivity.PROBE_TIMEOUT)
        finally:
            self.remove_stage(stage)
        return {
            worker: pickle.loads(outcome.pickled_result)
            for worker, probe in probes.items()
            if probe.done() and isinstance(outcome := probe.result(), TaskOutcome)
        }

    def get_free_threads(self) -> dict[str, int]:
        """Return the number of idle threads of each usable worker, which is negative if a spare one is busy."""
        busy_threads = Counter(attempt.worker for task, attempt in self.attempts.items() if not task.done())
        return {
            name: worker.nthreads - SPARE_THREAD_COUNT - busy_threads[name]
            for name, worker in self._get_usable_workers().items()
        }

    def get_metric(self, metric: str) -> dict[str, Any]:
        """Return the value in the last heartbeat of each usable worker."""
        workers = self._get_usable_workers()
        return {name: worker.metrics[metric] for name, worker in workers.items() if metric in worker.metrics}

    def announce_peers(self, healthy: Collection[str]) -> None:
        """Send the sets of responsive and of healthy workers to the workers that lack the current ones."""
        workers, exchange = self.get_responsive_workers(), self.exchange
        zones = {name: worker.metrics.get("zone") for name, worker in workers.items()}
        if (exchange.responsive_peers, exchange.healthy_peers) != (zones, frozenset(healthy)):
            exchange.set_peers(zones, healthy)
            self._peer_recipients.clear()
        for worker in set(workers.values()) - self._peer_recipients:
            self._send_message(worker, "set_peers", responsive=zones, healthy=list(healthy))
            self._peer_recipients.add(worker)

    def start_attempt(self, attempt: Attempt, stage: Stage) -> AttemptTask:
        worker = self.scheduler.workers[self.scheduler.aliases[attempt.worker]]
        if worker not in stage.recipients:
            self._send_message(worker, "add_stage", stage_id=stage.stage_id, compressed_stage=stage.compressed_stage)
            stage.recipients.add(worker)
        task = asyncio.create_task(self._run_attempt(worker, stage, attempt.index))
        self.attempts[task] = attempt
        task.add_done_callback(self.attempts.pop)
        return task

    def remove_stage(self, stage: Stage) -> None:
        """Make the remaining attempts of `stage` fail at their current or next transfer, unless they are cached."""
        for worker in stage.recipients & self.scheduler.running:
            self._send_message(worker, "remove_stage", stage_id=stage.stage_id)

    async def find_cached_attempts(self, build_id: str) -> CachedAttempts:
        """Ask the responsive workers for their running and finished attempts of `build_id`."""
        attempts: dict[str, dict[int, str]] = {}

        async def query_worker(name: str, worker: WorkerState) -> None:
            with contextlib.suppress(OSError):
                request = self.scheduler.rpc(worker.address).list_attempts(build_id=build_id)
                for digest, index in await asyncio.wait_for(request, _WORKER_WAIT_SECONDS):
                    attempts.setdefault(digest, {})[index] = name

        await asyncio.gather(*(query_worker(*item) for item in self.get_responsive_workers().items()))
        return attempts

    def discard_duplicates(self, stage: Stage, used_workers: Mapping[int, str]) -> None:
        """Cancel the cached attempts of a finished stage, except that on `used_workers[index]` of each task."""
        for worker in stage.recipients & self.scheduler.running:
            indexes = [index for index, name in used_workers.items() if name == worker.name]
            self._send_message(worker, "discard_duplicates", stage_digest=stage.digest, used_indexes=indexes)

    def discard_other_builds(self, *build_ids: str) -> None:
        """Cancel the cached attempts of all builds but `build_ids`."""
        for worker in self.scheduler.running:
            self._send_message(worker, "discard_other_builds", build_ids=build_ids)

    def _get_usable_workers(self) -> dict[str, WorkerState]:
        """Leave out the responsive workers whose disks stall writes, unless all do. Their files may be readable."""
        workers = self.get_responsive_workers()
        return {
            name: worker for name, worker in workers.items() if not worker.metrics.get("is_disk_stalled")
        } or workers

    def get_responsive_workers(self) -> dict[str, WorkerState]:
        workers, now = self.scheduler.running, time.time()
        # Relative to the newest heartbeat, so that a pause or clock jump of this process suspects nobody.
        # After the clock was set back, older heartbeats have later times.
        newest_time = min((worker.last_seen for worker in workers), key=lambda seen: abs(now - seen), default=0)
        timeout = _MISSED_HEARTBEATS * heartbeat_interval(len(self.scheduler.workers))
        return {
            str(worker.name): worker
            for worker in workers
            if abs(newest_time - worker.last_seen) < timeout and worker.name not in self.isolated_workers
        }

    def _send_message(self, worker: WorkerState, handler: str, **arguments: object) -> None:
        """Use the stream that carries the worker's tasks, so that the message precedes later tasks."""
        self.scheduler.worker_send(worker.address, {"op": handler, **arguments})

    async def _run_attempt(self, worker: WorkerState, stage: Stage, index: int) -> TaskOutcome | Exception:
        arguments = stage.stage_id, index, stage.build_id, stage.digest, worker.name in stage.avoided_holders
        future = self.client.submit(execute_task, *arguments, key=f"task-{uuid.uuid4().hex}", workers=worker.address)
        outcome = asyncio.ensure_future(future)
        try:
            while worker in self.scheduler.running:
                if (await asyncio.wait([outcome], timeout=1))[0]:
                    return outcome.result()
            return UnavailableError(f"worker {worker.name} disconnected")
        except Exception as error:
            return error
        finally:
            outcome.cancel()
            future.release()


@contextlib.asynccontextmanager
async def _run_dask_scheduler(scheduler: Scheduler) -> AsyncIterator[Scheduler]:
    """Raise UnavailableError if `scheduler` closes itself. The controller then starts a new term."""

    async def watch_scheduler() -> None:
        await scheduler.finished()
        raise UnavailableError("the Dask scheduler has closed itself")

    await scheduler.start()
    try:
        async with create_task_group() as tasks:
            watcher = tasks.create_task(watch_scheduler())
            yield scheduler
            watcher.cancel()
    finally:
        try:
            await scheduler.close()
        except RuntimeError:  # Dask cancelled a pending connection twice, and still holds its port.
            await Server.close(scheduler)


@contextlib.asynccontextmanager
async def start_scheduler(config: Config, etcd: EtcdClient, files: FileClient) -> AsyncIterator[BuildScheduler]:
    options = configure_dask(config)
    directory = config.node.data_directory / "downloads"
    shutil.rmtree(directory, ignore_errors=True)
    disk = FileStore(directory, config.node.reserved_disk_mib << 20, {})
    async with (
        _run_dask_scheduler(Scheduler(**options)) as scheduler,
        Client(scheduler.address, security=options["security"], asynchronous=True, set_as_default=False) as client,
    ):
        with contextlib.closing(TransferClient(config)) as transfers:
            exchange = FileExchange(files, transfers, disk, None)
            build_scheduler = BuildScheduler(scheduler, client, etcd, exchange, config.serving.shards)
            await build_scheduler.announce_address()
            yield build_scheduler
