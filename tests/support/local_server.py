"""The request path of a one-shard server on the test's own event loop."""

import asyncio
import contextlib
import math
import time

from coengage.config import parse_config
from coengage.core.clock import SteadyClock, read_clock
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.batching.batcher import Batcher
from coengage.roles.server.batching.direct import DirectResponder, compile_direct_kernel
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.responder import Responder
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
        shards = ShardClient(config, self.metrics)
        retriever = Retriever(config, node_state, {1: loaded}, shards, self._confirm_version)
        self.direct = DirectResponder(retriever, self.clients)
        responder = Responder(retriever, self.clients, forwarder)
        self.batcher = Batcher(self.clients, self.direct, responder, BatchInterval(0.01))
        reads = ReadRunner(retriever, self.clients.read_memory)
        self.router = Router(
            RouteTable(ROUTES), AccessPolicy({}), retriever, self.batcher, reads, forwarder, None, None, self.metrics
        )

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
async def start_local_server(directory):
    """Serve `create_catalog_graph` as version 1."""
    config, manifest = parse_config({}), write_graph(create_catalog_graph(), directory)
    with contextlib.ExitStack() as stack:
        sizes = {"state": 0, "metrics": METRICS_ROW_BYTES, "live": 0, "freshness": FRESHNESS_BYTES}
        paths = [stack.enter_context(contextlib.closing(SharedFile(*entry))).path for entry in sizes.items()]
        loaded = await open_version(VersionLocation(1, manifest, 0, directory, *paths[2:]), config.serving)
        compile_direct_kernel()
        server = LocalServer(config, NodeState(SteadyClock.start(), *paths[:2]), loaded)
        loop = asyncio.get_running_loop()
        async with await loop.create_server(
            lambda: HttpConnection(server.clients, server.router), "127.0.0.1", 0
        ) as listener:
            server.port = listener.sockets[0].getsockname()[1]
            yield server
            await wait_until_async(server.has_no_connections, "the closing of all connections")
