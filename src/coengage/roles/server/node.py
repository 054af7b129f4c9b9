"""The main process of a server."""

import asyncio
import gc
import socket
import sys
from contextlib import AsyncExitStack, closing
from pathlib import Path

import structlog

from coengage.config import Config
from coengage.core.buffer_sizes import choose_buffer_sizes
from coengage.core.clock import SteadyClock
from coengage.core.heap import trim_heap_periodically
from coengage.core.memory_division import MemoryDivision, divide_memory
from coengage.core.resources import read_core_count, read_memory_limit, read_private_memory
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration
from coengage.log.tail.tailer import LogTailer
from coengage.log.write.committer import load_segment_kernels
from coengage.log.write.writer import LogWriter
from coengage.retrieval.warmup import compile_event_loop_kernels
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.page_routes import create_traffic_route
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.app.storage_outage import StorageOutageCheck
from coengage.roles.server.batching.interval import ARRIVAL_SUMS_BYTES
from coengage.roles.server.feed.degradation import DegradationMonitor
from coengage.roles.server.feed.resources import FeedResources
from coengage.roles.server.feed.table_sender import CONNECT_TIMEOUT, TABLES_PATH, TableService
from coengage.roles.server.http.listener import open_listener
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.http.tls import read_public_certificate
from coengage.roles.server.processes.control_channel import Handlers
from coengage.roles.server.processes.ingest_supervisor import IngestSupervisor
from coengage.roles.server.processes.kernel_compiler import replace_unwritable_cache
from coengage.roles.server.processes.main_requests import MainProcessService
from coengage.roles.server.processes.process_pool import ProcessPool
from coengage.roles.server.processes.reloading import reload_on_signal
from coengage.roles.server.processes.request_process import ProcessSettings, lower_background_priority
from coengage.roles.server.reads.failover import FAILOVER_PORT_OFFSET
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.metrics import METRICS_ROW_BYTES, SharedMetrics
from coengage.roles.server.runtime.node_state import NodeState
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.peer import SHARD_PORT_OFFSET
from coengage.roles.server.versions.allocator import SharedFileAllocator
from coengage.roles.server.versions.build_requests import monitor_live_state
from coengage.roles.server.versions.feedback_loader import FeedbackLoader
from coengage.roles.server.versions.reconciler import VersionReconciler
from coengage.roles.server.versions.state import SharedServingState
from coengage.roles.server.versions.version_loader import VersionLoader
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.peer_session import create_peer_session
from coengage.transport.security import resolve_bind_address

_LATER_PROCESS_BYTES = 64 << 20  # What the kernels and buffers of its first version add to a process.
_logger = structlog.get_logger(__name__)


def declare_memory(config: Config, request_process_count: int) -> MemoryDivision:
    """Measure this process, whose imports are those of the ingest process and of a request process too."""
    process_bytes = (2 + request_process_count) * (read_private_memory() + _LATER_PROCESS_BYTES)
    limit = config.serving.compute_memory_limit(read_memory_limit())
    process_bytes += choose_buffer_sizes(limit).declared_bytes
    impression_bytes = config.serving.compute_impression_memory(limit) if config.events.seen_durations else 0
    memory = divide_memory(limit, process_bytes, config.serving.live_memory, impression_bytes)
    _logger.info(
        "memory divided",
        **{f"{name.removesuffix('_bytes')}_mib": size >> 20 for name, size in memory._asdict().items()},
    )
    if memory.is_overcommitted():
        _logger.warning("the memory limit is too low for the smallest graph memory, so large graphs can exceed it")
    return memory


def create_process_settings(config: Config, ingest_connector: socket.socket, stack: AsyncExitStack) -> ProcessSettings:
    # The other cores run the main process and the kernel's network stack.
    node, process_count = config.node, config.serving.processes or max(read_core_count() // 2, 1)
    certificate = read_public_certificate(config.security)
    state_file = stack.enter_context(closing(SharedFile("serving-state")))
    metrics_file = stack.enter_context(closing(SharedFile("metrics", METRICS_ROW_BYTES * (process_count + 2))))
    arrivals_file = stack.enter_context(closing(SharedFile("arrivals", ARRIVAL_SUMS_BYTES * process_count)))
    bind_address = resolve_bind_address(config)
    return ProcessSettings(
        config,
        process_count,
        NodeState(SteadyClock.start(), state_file.path, metrics_file.path),
        open_listener(bind_address, node.http_port, process_count, stack),
        open_listener(bind_address, node.port + SHARD_PORT_OFFSET, process_count, stack),
        open_listener(bind_address, node.port + FAILOVER_PORT_OFFSET, process_count, stack),
        arrivals_file.path,
        certificate,
        ingest_connector.fileno(),
        tuple(config.scenarios),
    )


async def _run_server(config: Config, config_path: Path, stop_requested: asyncio.Event) -> None:
    async with AsyncExitStack() as stack:
        request_connector, ingest_connector = map(stack.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))
        settings = create_process_settings(config, request_connector, stack)
        ingest = IngestSupervisor(settings, ingest_connector.fileno())
        memory = declare_memory(config, settings.process_count)
        node_state, directory = settings.node_state, config.node.data_directory / "files"
        serving_state = SharedServingState(node_state.serving_state_path, create=True)
        etcd = await stack.enter_async_context(EtcdClient(config))
        metrics = SharedMetrics(node_state.metrics_path, settings.process_count)
        pacer = Pacer(lambda: sum(metrics.read_totals().responses.values()), settings.process_count)
        allocator = SharedFileAllocator(pacer, config.build.refresh_interval)
        files = await stack.enter_async_context(FileClient(config, pace_download=pacer.wait_for_bytes))
        live_tables = TableService()
        session = await stack.enter_async_context(create_peer_session(config, CONNECT_TIMEOUT))
        log_writer = await stack.enter_async_context(LogWriter(config, etcd, files))
        tailer = await stack.enter_async_context(LogTailer(config, etcd, files, node_state.clock))
        tasks = await stack.enter_async_context(asyncio.TaskGroup())

        shards, pool = ShardClient(config, metrics), ProcessPool(settings)
        resources = FeedResources(config.events.weights, node_state.clock, pacer, shards, live_tables, session, tasks)
        feedback = FeedbackLoader(config.events, etcd, tailer, allocator, memory, tasks)
        host = VersionLoader(config.serving, pool, tailer, resources, allocator, memory, feedback)
        pacer.count_delayed_responses = lambda: metrics.read_totals().count_delayed_responses()
        pacer.is_log_late = lambda: host.is_log_late(serving_state.read().version)
        pacer.is_serving = lambda: serving_state.read().version in host.versions
        reconciler = VersionReconciler(config, etcd, files, directory, host, serving_state, pacer, allocator, memory)
        degradation = DegradationMonitor(lambda: host.get_feed(serving_state.read().version))
        retriever = Retriever(config, node_state, host.versions, shards, reconciler.confirm)
        context = ServerContext(config, etcd, files, log_writer, retriever, metrics, ROUTES, degradation.get_cause)
        file_service = FileService(config, directory)
        file_service.application.router.add_get(TABLES_PATH, live_tables.handle_subscription)
        file_service.application.add_routes([create_traffic_route(context)])
        await stack.enter_async_context(file_service)
        routes = RouteTable(ROUTES)
        outage_check = StorageOutageCheck(config.cluster, files)

        async def confirm_version() -> bool | str:
            """Return True, or the cause of a storage outage, or False."""
            return await reconciler.confirm() or await outage_check.find_cause() or False

        def create_handlers() -> Handlers:
            return {
                "confirm": confirm_version,
                **MainProcessService(routes, context, outage_check.find_cause).handlers,
            }

        tasks.create_task(ingest.run())
        tasks.create_task(pool.run(create_handlers, ingest.has_started))
        tasks.create_task(monitor_live_state(etcd, host, lambda: serving_state.read().version))
        tasks.create_task(trim_heap_periodically())
        tasks.create_task(degradation.run())
        registration = Registration(
            etcd,
            config,
            "server",
            lambda: pool.get_fault() or ingest.get_fault(),
            get_warning=lambda: reconciler.describe_slow_load() or degradation.get_warning() or feedback.get_warning(),
            memory_limit=memory.limit,
            graph_memory=memory.graph_bytes,
        )

        def apply_reloaded_config(changed: Config) -> None:
            context.config, context.scenario_names = changed, pool.get_scenario_names()
            registration.set_config(changed)

        tasks.create_task(registration.run())
        tasks.create_task(reload_on_signal(config_path, config, pool, apply_reloaded_config))
        tasks.create_task(registration.run_when_registered(reconciler.run))

        await stop_requested.wait()
        await reconciler.hand_over_shard()
        context.is_leaving = True
        await reconciler.leave()
        await pool.drain()
        await host.hand_over_subscribers(serving_state.read().version)
        raise asyncio.CancelledError  # Makes the task group cancel its tasks.


async def run_node(config: Config, config_path: Path) -> None:
    """Run a server until cancelled, then finish the requests in progress."""
    sys.setswitchinterval(0.001)  # The event loop waits this long for the GIL after each system call.
    replace_unwritable_cache(config.node.data_directory / "kernels")
    compile_event_loop_kernels()
    load_segment_kernels()
    gc.freeze()
    lower_background_priority()
    stop_requested = asyncio.Event()
    server = asyncio.create_task(_run_server(config, config_path, stop_requested))
    try:
        await asyncio.shield(server)
    finally:
        stop_requested.set()
        await server
