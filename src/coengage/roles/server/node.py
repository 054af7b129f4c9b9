"""The main process of a server."""

import asyncio
import functools
import gc
import os
import sys
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing, contextmanager
from pathlib import Path

import uvicorn

from coengage.config import Config
from coengage.core.clock import SteadyClock
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration
from coengage.log.tail.tailer import LogTailer
from coengage.log.write.writer import LogWriter
from coengage.retrieval.warmup import compile_event_loop_kernels
from coengage.roles.server.app.application import create_app
from coengage.roles.server.app.event_routes import handle_event_call
from coengage.roles.server.batching.interval import ARRIVAL_SUMS_BYTES
from coengage.roles.server.listener import open_listener
from coengage.roles.server.metrics import METRICS_ROW_BYTES, SharedMetrics
from coengage.roles.server.node_context import NodeContext
from coengage.roles.server.node_state import NodeState
from coengage.roles.server.pacing import Pacer
from coengage.roles.server.process_pool import ProcessPool
from coengage.roles.server.request_process import ProcessSettings, create_public_tls_context, lower_background_priority
from coengage.roles.server.retriever import Retriever
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.service import SHARD_PORT_OFFSET
from coengage.roles.server.shared_memory import SharedFile, get_descriptor_path
from coengage.roles.server.versions.agent import VersionAgent
from coengage.roles.server.versions.graph_host import GraphHost
from coengage.roles.server.versions.state import SharedServingState
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService


class _ApplicationServer(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Leave signals to the node, which drains its connections first."""
        yield

    async def main_loop(self) -> None:
        """Refresh the Date header. uvicorn's own loop wakes ten times as often."""
        while not await self.on_tick(0):
            await asyncio.sleep(1)


async def _serve_application(context: NodeContext, socket_path: str) -> None:
    options = uvicorn.Config(
        create_app(context),
        uds=socket_path,
        lifespan="off",
        ws="none",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=86400,  # The proxy closes idle connections, so that none closes under a request.
    )
    await _ApplicationServer(options).serve()


def _open_private_directory(directory: Path, stack: AsyncExitStack) -> Path:
    """Return an alias of `directory` that is short enough for the 108-byte limit on a Unix socket's path."""
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o700)  # The application behind the socket does not check API keys.
    descriptor = os.open(directory, os.O_PATH)
    stack.callback(os.close, descriptor)
    return get_descriptor_path(descriptor)


def create_process_settings(config: Config, stack: AsyncExitStack) -> ProcessSettings:
    node, process_count = config.node, config.serving.processes
    create_public_tls_context(config.security)  # Reports an invalid certificate before any process starts.
    state_file = stack.enter_context(closing(SharedFile("serving-state")))
    metrics_file = stack.enter_context(closing(SharedFile("metrics", METRICS_ROW_BYTES * (process_count + 1))))
    arrivals_file = stack.enter_context(closing(SharedFile("arrivals", ARRIVAL_SUMS_BYTES * process_count)))
    return ProcessSettings(
        config,
        NodeState(SteadyClock.start(), state_file.path, metrics_file.path),
        str(_open_private_directory(node.data_directory / "run", stack) / "application.sock"),
        open_listener(node.host, node.http_port, process_count, stack),
        open_listener(node.host, node.port + SHARD_PORT_OFFSET, process_count, stack),
        arrivals_file.path,
    )


async def _run_server(config: Config, stop_requested: asyncio.Event) -> None:
    async with AsyncExitStack() as stack:
        settings = create_process_settings(config, stack)
        node_state, directory = settings.node_state, config.node.data_directory / "files"
        serving_state = SharedServingState(node_state.serving_state_path, create=True)
        etcd = await stack.enter_async_context(EtcdClient(config))
        metrics = SharedMetrics(node_state.metrics_path, config.serving.processes)
        pacer = Pacer(
            lambda: sum(metrics.read_totals().responses.values()),
            config.serving.processes,
            config.build.refresh_interval,
        )
        files = await stack.enter_async_context(FileClient(config, pace_download=pacer.wait_for_bytes))
        await stack.enter_async_context(FileService(config, directory))
        log_writer = await stack.enter_async_context(LogWriter(config, etcd, files))
        tailer = await stack.enter_async_context(LogTailer(config, etcd, files, node_state.clock))
        tasks = await stack.enter_async_context(asyncio.TaskGroup())

        shards, pool = ShardClient(config, metrics), ProcessPool(settings)
        host = GraphHost(config.serving, node_state.clock, pool, shards, tailer, pacer, tasks)
        agent = VersionAgent(config, etcd, files, directory, host, serving_state, pacer)
        retriever = Retriever(config.serving, node_state, host.versions, shards, agent.confirm)
        context = NodeContext(config, etcd, files, log_writer, retriever, metrics)
        tasks.create_task(_serve_application(context, settings.application_socket_path))
        save_events = functools.partial(handle_event_call, context)
        tasks.create_task(pool.run({"confirm": agent.confirm, "save_events": save_events}))
        registration = Registration(etcd, config, "server", pool.get_fault)
        tasks.create_task(registration.run())
        tasks.create_task(registration.run_when_registered(agent.run))

        await stop_requested.wait()
        await agent.leave()
        await pool.drain()
        raise asyncio.CancelledError  # Makes the task group cancel its tasks.


async def run_node(config: Config) -> None:
    """Run a server until cancelled, then finish the requests in progress."""
    sys.setswitchinterval(0.001)  # The event loop waits this long for the GIL after each system call.
    compile_event_loop_kernels()
    gc.freeze()
    lower_background_priority()
    stop_requested = asyncio.Event()
    server = asyncio.create_task(_run_server(config, stop_requested))
    try:
        await asyncio.shield(server)
    finally:
        stop_requested.set()
        await server
