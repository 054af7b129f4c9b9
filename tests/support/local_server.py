"""The request path of a server on the test's own event loop."""

import asyncio
import contextlib
import math
import socket
import time

from coengage.config import parse_config
from coengage.core.clock import SteadyClock, read_clock
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.batching.direct import compile_direct_kernels
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.request_path import create_request_path
from coengage.roles.server.http.access import AccessPolicy
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.reads.runner import ReadRunner
from coengage.roles.server.routing.router import Router
from coengage.roles.server.runtime.metrics import METRICS_ROW_BYTES, SharedMetrics
from coengage.roles.server.runtime.node_state import NodeState
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.link import LinkGroup
from coengage.roles.server.shards.peer import SHARD_PORT_OFFSET
from coengage.roles.server.shards.service import ShardService
from coengage.roles.server.versions.loaded_version import FRESHNESS_BYTES, VersionLocation, open_version
from coengage.roles.server.versions.state import ServingState, SharedServingState
from tests.support.serving_files import create_catalog_graph, write_graph
from tests.support.waiting import wait_until_async


class LocalServer:
    def __init__(self, config, node_state, loaded):
        self.loaded, self.metrics = loaded, SharedMetrics(node_state.metrics_path, 0)
        self._state = SharedServingState(node_state.serving_state_path, create=True)
        self.set_state()
        self.set_lag(-math.inf)
        self.clients, forwarder = ConnectionGroup(self.metrics, config.serving), None  # The server never lags.
        self.links, self.versions = LinkGroup(config), {1: loaded}
        self.shards = ShardClient(config, self.metrics, self.links)
        retriever = Retriever(config, node_state, self.versions, self.shards, self._confirm_version)
        self.path = create_request_path(retriever, self.clients, self.links, forwarder, BatchInterval(0.01))
        self.batcher, self.direct = self.path.batcher, self.path.direct
        reads = ReadRunner(retriever, self.clients.read_memory)
        self.router = Router(
            RouteTable(ROUTES), AccessPolicy({}), retriever, self.batcher, reads, forwarder, None, None, self.metrics
        )

    def create_service(self):
        return ShardService(self.versions, self.path.peer_messages, self.links)

    def abort_links(self):
        for link in self.links.links.values():
            link.transport.abort()

    async def _confirm_version(self):
        return False

    def set_state(self, lease_seconds=math.inf, age=0.0):
        self._state.write(ServingState(1, read_clock() + lease_seconds, read_clock() - age, time.time() - age))

    def set_lag(self, seconds):
        self.loaded.set_applied_time(math.inf)
        self.loaded.set_pool_time(read_clock() - seconds)

    async def has_no_connections(self):
        return not self.clients.connections


@contextlib.asynccontextmanager
async def start_shard_server(directory, manifest, shard, config):
    """Serve one shard of the files in `directory` as version 1, to clients at `port` and to peers at `address`."""
    async with contextlib.AsyncExitStack() as stack:
        sizes = {"state": 0, "metrics": METRICS_ROW_BYTES, "live": 0, "freshness": FRESHNESS_BYTES}
        paths = [stack.enter_context(contextlib.closing(SharedFile(*entry))).path for entry in sizes.items()]
        loaded = await open_version(VersionLocation(1, manifest, shard, directory, *paths[2:]), config.serving)
        compile_direct_kernels()
        server = LocalServer(config, NodeState(SteadyClock.start(), *paths[:2]), loaded)
        listener = await asyncio.get_running_loop().create_server(
            lambda: HttpConnection(server.clients, server.router), "127.0.0.1", 0
        )
        peer_socket = socket.create_server(("127.0.0.1", 0))
        stack.callback((await server.links.transport.listen(server.create_service, peer_socket)).close)
        stack.callback(listener.close)
        server.port = listener.sockets[0].getsockname()[1]
        server.address = f"127.0.0.1:{peer_socket.getsockname()[1] - SHARD_PORT_OFFSET}"
        yield server
        await wait_until_async(server.has_no_connections, "the closing of all connections")
        server.abort_links()


def start_local_server(directory):
    """Serve `create_catalog_graph` in one shard."""
    return start_shard_server(directory, write_graph(create_catalog_graph(), directory), 0, parse_config({}))
