"""Real request processes under a main process that the test controls, without etcd or a log."""

import asyncio
import contextlib
import math
import socket
import threading
import time
from dataclasses import replace

from coengage.config import parse_config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError
from coengage.core.tasks import start_task
from coengage.events.schema import MAX_BODY_BYTES
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import Content, encode_error_response
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.ingest.channel import accept_connections
from coengage.roles.server.node import create_process_settings
from coengage.roles.server.processes.main_requests import MainProcessService
from coengage.roles.server.processes.process_pool import ProcessPool
from coengage.roles.server.runtime.metrics import SharedMetrics
from coengage.roles.server.runtime.shared_memory import SharedFile, map_shared_file
from coengage.roles.server.versions.loaded_version import FRESHNESS_BYTES, VersionLocation
from coengage.roles.server.versions.state import ServingState, SharedServingState
from tests.support.http_socket import HttpSocket
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

STREAM_CHUNK = bytes(range(256)) * 256


async def _echo_request(_, request: HttpRequest, query: dict):
    """Return the decoded body, or the number of chunks that the parameter `chunk_count` gives."""
    name, _, value = request.query.partition(b"=")
    chunks = [STREAM_CHUNK] * int(value) if name == b"chunk_count" else [request.decode_body(MAX_BODY_BYTES)]
    return Content(chunks, headers=f"x-target: {request.path}?{request.query.decode()}\r\n")


ECHO_ROUTES = RouteTable(replace(route, handler=_echo_request, status=200) for route in ROUTES)


async def _echo_write(connection, write):
    try:
        chunks = await ECHO_ROUTES.get_route(request := write.create_request()).run_handler(None, request)
    except CoengageError as error:
        chunks = [encode_error_response(error)]
    connection.send_response(write, b"".join(chunks))


class ControlledServer:
    def __init__(self, config, loop):
        self.config, self.port = config, config.node.http_port
        self.is_confirmed = False
        self._loop, self._stack = loop, contextlib.AsyncExitStack()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def start(self):
        connectors = [self._stack.enter_context(end) for end in socket.socketpair(type=socket.SOCK_DGRAM)]
        accept_connections(connectors[1], lambda *arguments: start_task(_echo_write(*arguments)))
        self._stack.callback(self._loop.remove_reader, connectors[1])
        settings = create_process_settings(self.config, connectors[0], self._stack)
        self.metrics = SharedMetrics(settings.node_state.metrics_path, 0)
        self._state = SharedServingState(settings.node_state.serving_state_path, create=True)
        self._freshness = self._stack.enter_context(contextlib.closing(SharedFile("freshness", FRESHNESS_BYTES)))
        self.accepting_flags = map_shared_file(settings.http_listener.rotation_path).cast("q")[:-1]
        self._pool = ProcessPool(settings)
        (has_ingest_started := asyncio.Event()).set()
        self._task = asyncio.create_task(self._pool.run(self._create_handlers, has_ingest_started))

    def _create_handlers(self):
        return {"confirm": self._confirm_version, **MainProcessService(ECHO_ROUTES, None).handlers}

    def read_metrics(self):
        """Return totals that include every response received so far. A process counts a response after sending it."""

        async def wait_for_processes():
            await self._pool._broadcast("answer_ping")

        self.run_coroutine(wait_for_processes())
        return self.metrics.read_totals()

    def start_draining(self):
        return asyncio.run_coroutine_threadsafe(self._pool.drain(), self._loop)

    async def stop(self):
        self._task.cancel()
        await asyncio.wait([self._task])
        await self._stack.aclose()

    async def _confirm_version(self):
        return self.is_confirmed

    def load_version(self, version, manifest, directory, shard=0):
        live_file = self._stack.enter_context(contextlib.closing(SharedFile("live")))
        files = VersionLocation(version, manifest, shard, directory, live_file.path, self._freshness.path)
        self.run_coroutine(self._pool.load_version(files))

    def set_routes(self, routes):
        self._loop.call_soon_threadsafe(self._pool.set_routes, routes)

    def set_state(
        self, version=1, has_lease=True, is_confirmed=False, age=0.0, pool_lag=-math.inf, stream_lag=-math.inf
    ):
        self.is_confirmed = is_confirmed
        self._state.write(ServingState(version, math.inf if has_lease else 0.0, read_clock() - age, time.time() - age))
        times = map_shared_file(self._freshness.path).cast("d")
        times[0], times[1] = read_clock() - pool_lag, read_clock() - max(pool_lag, stream_lag)

    def send_request(self, *arguments, **options):
        with HttpSocket(self.port) as connection:
            return connection.send_request(*arguments, **options)


@contextlib.contextmanager
def start_server(directory, **sections):
    """Its queues hold 25 s of requests, so that it sheds no burst however slow the machine is."""
    with reserve_ports() as port, contextlib.closing(asyncio.new_event_loop()) as loop:
        node = {"data_directory": directory, "http_port": port, "port": port + 1}
        sections["serving"] = {"processes": 1, "max_batch_delay": "20s"} | sections.get("serving", {})
        server = ControlledServer(parse_config({"node": node, **sections}), loop)
        thread = threading.Thread(target=loop.run_forever, daemon=True)
        thread.start()
        server.run_coroutine(server.start())
        try:
            wait_until(lambda: all(server.accepting_flags), "all request processes", 120)
            yield server
        finally:
            server.run_coroutine(server.stop())
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
