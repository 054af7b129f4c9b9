"""A request process: serves clients and peers until its control channel closes."""

import asyncio
import contextlib
import fcntl
import gc
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.core.logging import configure_logging
from coengage.core.tasks import start_task
from coengage.retrieval.options import parse_scenarios
from coengage.retrieval.warmup import compile_event_loop_kernels
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.batching.direct import compile_direct_kernels
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.request_path import create_request_path
from coengage.roles.server.http.access import AccessPolicy
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.direct_sockets import DESCRIPTOR_LIMIT
from coengage.roles.server.http.listener import Acceptor, ListenerHandles
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.http.tls import HandshakeThread, PublicCertificate, TlsTransport
from coengage.roles.server.ingest.channel import IngestClient
from coengage.roles.server.processes.control_channel import ControlChannel, run_child_process
from coengage.roles.server.processes.kernel_compiler import can_fill_kernel_cache, compile_all_kernels
from coengage.roles.server.processes.main_requests import MainProcessClient
from coengage.roles.server.reads.failover import ReadForwarder
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.reads.runner import ReadRunner
from coengage.roles.server.routing.peer_router import PeerRouter
from coengage.roles.server.routing.router import Router
from coengage.roles.server.runtime.metrics import SharedMetrics
from coengage.roles.server.runtime.node_state import NodeState
from coengage.roles.server.runtime.shared_memory import map_shared_file
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.link import LinkGroup
from coengage.roles.server.shards.service import ShardService
from coengage.roles.server.versions.loaded_version import LoadedVersion, VersionLocation, open_version, release_version
from coengage.roles.server.versions.routes import ShardRoute
from coengage.transport.peer_transport import PeerTransport

_DRAIN_TIMEOUT = 3.0
_CONFIRM_TIMEOUT = 5.0  # Bounds the requests that wait for a paused main process.
_BACKGROUND_NICENESS = 10


class ProcessSettings(NamedTuple):
    config: Config
    process_count: int
    node_state: NodeState
    http_listener: ListenerHandles
    shard_listener: ListenerHandles
    failover_listener: ListenerHandles
    arrival_sums_path: Path
    certificate: PublicCertificate | None
    ingest_connector: int  # A descriptor. See ingest/channel.py.
    scenario_names: tuple[str, ...]  # By row of the scenario counts. It can include removed scenarios.


def lower_background_priority() -> None:
    """Let requests preempt the default executor's threads, which load versions and replay the log."""
    executor = ThreadPoolExecutor(initializer=os.nice, initargs=(_BACKGROUND_NICENESS,))  # Per thread on Linux.
    asyncio.get_running_loop().set_default_executor(executor)


class RequestProcess:
    """The main process calls the public methods through the control channel, `configure` first."""

    def __init__(self) -> None:
        methods = (
            self.configure,
            self.set_identity,
            self.reload_settings,
            self.set_routes,
            self.load_version,
            self.warm_version,
            self.unload_version,
            self.start_serving,
            self.answer_ping,
            self.drain,
        )
        self.channel = ControlChannel({method.__name__: method for method in methods})
        self._versions: dict[int, LoadedVersion] = {}
        self._version_lock = asyncio.Lock()

    async def configure(self, settings: ProcessSettings, process_index: int) -> None:
        config = self._config = settings.config
        configure_logging(config.node.name)
        metrics = SharedMetrics(settings.node_state.metrics_path, process_index)
        metrics.register_process()
        self._links = LinkGroup(config)
        self._shards = ShardClient(config, metrics, self._links)
        retriever = Retriever(config, settings.node_state, self._versions, self._shards, self._confirm_version)
        self._forwarder = ReadForwarder(config)
        self._clients = ConnectionGroup(metrics, config.serving)
        arrival_sums = map_shared_file(settings.arrival_sums_path).cast("d")
        interval = BatchInterval(config.serving.max_batch_delay, arrival_sums, process_index)
        self._path = create_request_path(retriever, self._clients, self._links, self._forwarder, interval)
        reads, main_process = ReadRunner(retriever, self._clients.read_memory), MainProcessClient(self.channel)
        routes, access = RouteTable(ROUTES), AccessPolicy(config.security.api_keys)
        batcher, ingest = self._path.batcher, IngestClient(settings.ingest_connector)
        self._router = Router(routes, access, retriever, batcher, reads, self._forwarder, main_process, ingest, metrics)
        self._peer_router = PeerRouter(retriever, reads)
        await self.reload_settings(settings)
        self._peer_transport, self._handshakes = PeerTransport(config), HandshakeThread()
        self._client_acceptor = Acceptor(settings.http_listener, process_index, self._serve_client)
        self._peer_acceptor = Acceptor(settings.shard_listener, process_index, self._serve_peer)
        self._failover_acceptor = Acceptor(settings.failover_listener, process_index, self._serve_lagging_peer)

    async def set_identity(self, identity: ClusterIdentity) -> None:
        process_membership.identity = identity

    async def reload_settings(self, settings: ProcessSettings) -> None:
        self._router.access = AccessPolicy(settings.config.security.api_keys)
        self._router.retriever.scenarios = parse_scenarios(settings.config.scenarios)
        self._clients.forget_templates()  # They contain the keys and scenarios that were valid until now.
        self._tls_context = settings.certificate.create_context() if settings.certificate else None
        self._scenario_names = settings.scenario_names
        for loaded in self._versions.values():
            loaded.engine.set_scenario_counts(self._clients.metrics.scenario_counts, self._scenario_names)

    async def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._shards.set_routes(routes)
        self._forwarder.set_routes([route for shards in routes.values() for route in shards])

    async def load_version(self, files: VersionLocation) -> None:
        async with self._version_lock:
            loaded = await open_version(files, self._config.serving)
            await asyncio.to_thread(compile_direct_kernels)
            await asyncio.to_thread(lambda: loaded.engine)  # It allocates huge pages.
            loaded.engine.set_scenario_counts(self._clients.metrics.scenario_counts, self._scenario_names)
            self._versions[files.version] = loaded

    async def warm_version(self, version: int) -> None:
        """Map the replayed live state now, so that the first requests have no page faults."""
        async with self._version_lock:
            await asyncio.to_thread(self._versions[version].warm)

    async def unload_version(self, version: int) -> None:
        async with self._version_lock:
            self._path.calls.adopt_all_calls()
            await release_version(self._versions, version)

    async def start_serving(self) -> None:
        async with self._version_lock:  # A restarted process first loads the server's versions.
            compile_event_loop_kernels()
            self._client_acceptor.start()
            self._peer_acceptor.start()
            self._failover_acceptor.start()
            start_task(self._clients.enforce_timeouts())
            start_task(self._clients.stalls.run())
            if not can_fill_kernel_cache():
                start_task(asyncio.to_thread(compile_all_kernels))  # In a new cluster, this overlaps the first build.

    async def answer_ping(self) -> bool:
        return True

    async def drain(self) -> None:
        self._client_acceptor.close_listener()
        self._failover_acceptor.close_listener()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._clients.drain_connections(), _DRAIN_TIMEOUT)

    async def _confirm_version(self) -> bool:
        call = self.channel.call("confirm")
        await asyncio.wait([call], timeout=_CONFIRM_TIMEOUT)
        if isinstance(result := call.done() and call.result(), str):
            raise UnavailableError(result)
        return bool(result)

    async def _serve_client(self, connection: socket.socket) -> None:
        protocol: asyncio.Protocol = HttpConnection(self._clients, self._router)
        if self._tls_context:
            protocol = TlsTransport(self._tls_context, protocol, self._handshakes)
        await asyncio.get_running_loop().connect_accepted_socket(lambda: protocol, connection)

    async def _serve_lagging_peer(self, connection: socket.socket) -> None:
        await self._peer_transport.accept(lambda: HttpConnection(self._clients, self._peer_router), connection)

    async def _serve_peer(self, connection: socket.socket) -> None:
        service = ShardService(self._versions, self._path.peer_messages, self._links)
        await self._links.transport.accept(lambda: service, connection)


def _create_channel() -> ControlChannel:
    lower_background_priority()
    return RequestProcess().channel


def main() -> None:
    sys.setswitchinterval(0.0001)  # A thread that loads a version must yield to the event loop quickly.
    # In a process with threads, each doubling of the descriptor table blocks for an RCU grace period. Grow it now.
    os.close(fcntl.fcntl(0, fcntl.F_DUPFD, min(os.sysconf("SC_OPEN_MAX"), DESCRIPTOR_LIMIT) - 1))
    gc.freeze()  # A collection that scans the imported modules takes longer than the latency budget.
    gc.set_threshold(700, 10, 1000)  # So does one that scans thousands of connections: make those rare.
    run_child_process(_create_channel)


if __name__ == "__main__":
    main()
