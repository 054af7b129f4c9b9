"""The worker role: a file service and a Dask worker that follows the leading controller."""

import asyncio
import contextlib
import gc
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa
import structlog
from distributed import Status, Worker

from coengage.build.executors.attempt_cache import AttemptCache
from coengage.build.executors.dask_settings import SCHEDULER_KEY, SPARE_THREAD_COUNT, configure_dask
from coengage.build.executors.dask_task import TaskContext
from coengage.build.executors.file_exchange import FileExchange
from coengage.build.executors.row_cache import RowCache, compute_cache_limit
from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.heap import configure_worker_heap, trim_heap
from coengage.core.resources import read_core_count, read_memory_limit
from coengage.core.tasks import run_isolated
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.log.archive.store import Archive
from coengage.log.imports.service import ImportService
from coengage.log.read.cut import LogCut
from coengage.roles.worker.routes import add_checkpoint_route
from coengage.transport.files.client import FileClient
from coengage.transport.files.disk_health import DiskMonitor
from coengage.transport.files.service import FileService
from coengage.transport.transfers.client import TransferClient
from coengage.transport.transfers.service import TransferService

_POLL_INTERVAL = 1.0
_CONNECT_TIMEOUT = 10.0
_DISK_STALL_TIMEOUT = 4.0
_IDLE_POLLS_BEFORE_TRIM = 30

Metrics = dict[str, Callable[[Worker], object]]  # Each heartbeat carries their values.

logger = structlog.get_logger(__name__)


class _Worker(Worker):
    async def close(self, *arguments: Any, **options: Any) -> Any:
        """Dask also calls this when the scheduler exits. Waiting for running tasks would delay the next connection."""
        options["executor_wait"] = False
        return await super().close(*arguments, **options)


def _get_thread_count(config: Config) -> int:
    return config.node.threads or read_core_count()


def _create_row_cache(config: Config) -> RowCache:
    """A worker with fewer threads than cores may share its machine, so it assumes that share of the memory."""
    thread_count = _get_thread_count(config)
    memory_bytes = read_memory_limit() * min(thread_count / read_core_count(), 1)
    return RowCache(compute_cache_limit(memory_bytes, thread_count, config.build.task_memory))


def _create_worker(
    config: Config, scheduler_address: str, exchange: FileExchange, metrics: Metrics, attempts: AttemptCache
) -> Worker:
    context = TaskContext(exchange, attempts)
    worker = _Worker(
        scheduler_address,
        name=config.node.address,
        nthreads=_get_thread_count(config) + SPARE_THREAD_COUNT,
        local_directory=str(config.node.data_directory),
        memory_limit=0,  # Dask holds no data that it could spill.
        heartbeat_interval="500ms",
        metrics=metrics,
        plugins=(context,),
        **configure_dask(config),
    )
    worker.stream_handlers.update(
        add_stage=context.add_stage,
        remove_stage=context.remove_stage,
        set_peers=exchange.set_peers,
        discard_duplicates=attempts.discard_duplicates,
        discard_other_builds=attempts.discard_other_builds,
    )
    worker.handlers.update(list_attempts=attempts.list_attempts)
    return worker


async def _run_worker(worker: Worker) -> None:
    await asyncio.wait_for(worker.start(), _CONNECT_TIMEOUT)
    logger.info("connected to scheduler", address=worker.scheduler.address)
    idle_poll_count = 0
    while worker.status == Status.running:
        await asyncio.sleep(_POLL_INTERVAL)
        idle_poll_count = 0 if worker.state.executing_count else idle_poll_count + 1
        if idle_poll_count == _IDLE_POLLS_BEFORE_TRIM:
            await trim_heap()


async def _serve_scheduler(
    config: Config, etcd: EtcdClient, exchange: FileExchange, metrics: Metrics, attempts: AttemptCache
) -> None:
    """Run tasks for the current scheduler, if there is one, until it disconnects or is replaced."""
    scheduler = await etcd.get(SCHEDULER_KEY)
    if scheduler is None:
        return
    worker = _create_worker(config, scheduler.value.decode(), exchange, metrics, attempts)
    task = asyncio.create_task(_run_worker(worker))
    try:
        # Polling also during the start: after a controller's restart, the key can name a scheduler that has exited.
        while not (await asyncio.wait([task], timeout=get_aligned_delay(_POLL_INTERVAL)))[0]:
            with contextlib.suppress(UnavailableError):
                if await etcd.get(SCHEDULER_KEY) != scheduler:
                    return
        await task
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        await asyncio.wait_for(worker.close(timeout=1), _CONNECT_TIMEOUT)


async def _serve_schedulers(config: Config, etcd: EtcdClient, exchange: FileExchange, metrics: Metrics) -> None:
    attempts = AttemptCache()
    try:
        while True:
            try:
                await run_isolated(_serve_scheduler(config, etcd, exchange, metrics, attempts))
            except (UnavailableError, OSError, RuntimeError) as error:  # Dask wraps start errors in RuntimeError.
                logger.warning("cannot connect to scheduler", error=repr(error.__cause__ or error))
            await asyncio.sleep(_POLL_INTERVAL / 4)
    finally:
        attempts.discard_other_builds()


def _configure_allocators(task_memory: int) -> None:
    configure_worker_heap(task_memory)
    pa.set_memory_pool(pa.system_memory_pool())


async def run_node(config: Config) -> None:
    _configure_allocators(config.build.task_memory)
    gc.freeze()  # A full collection of the imported modules would pause all tasks for 0.2 s.
    # The default size counts all cores of the machine, not those of this node.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_get_thread_count(config) + 4))
    LogCut.process_config = config
    etcd, service = EtcdClient(config), FileService(config, config.node.data_directory / "files")
    archive, client = Archive(config), FileClient(config, hedge_delay=1.0)
    add_checkpoint_route(service, archive, etcd)
    imports = ImportService(config, etcd, client, archive, _get_thread_count(config))
    service.application.add_routes(imports.create_routes())
    async with etcd, client, service, asyncio.TaskGroup() as tasks:
        disk_monitor = DiskMonitor(
            config.node.data_directory, service.store.get_free_bytes, stall_timeout=_DISK_STALL_TIMEOUT, sync=False
        )
        tasks.create_task(disk_monitor.run())
        registration = Registration(
            etcd,
            config,
            "worker",
            disk_monitor.get_fault,
            thread_count=_get_thread_count(config),
            disk_bytes=service.store.get_free_bytes() + sum(service.store.list_files().values()),
        )
        tasks.create_task(registration.run())
        await registration.is_registered.wait()
        with contextlib.closing(TransferClient(config)) as transfers:
            exchange = FileExchange(client, transfers, service.store, config.node.address, _create_row_cache(config))
            async with TransferService(config, service.store) as transfer_service:
                metrics: Metrics = {
                    "free_disk_bytes": lambda _: exchange.disk.get_free_bytes(),
                    "is_disk_stalled": lambda _: disk_monitor.is_stalled,
                    "zone": lambda _: config.node.zone,
                    "blocking_peers": lambda _: exchange.reads.list_blocking_peers(),
                    "service_rates": lambda _: transfer_service.measure_rates(),
                }
                await _serve_schedulers(config, etcd, exchange, metrics)
