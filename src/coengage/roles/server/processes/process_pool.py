"""Starts the request processes, restarts those that die, and keeps their versions and routes current."""

import asyncio
import socket
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable

import structlog

from coengage.config.cluster import SecurityConfig
from coengage.core.identity import process_membership
from coengage.core.tasks import wait_for_event
from coengage.roles.server.http.listener import ListenerHandles
from coengage.roles.server.http.tls import PublicCertificate
from coengage.roles.server.processes.control_channel import ControlChannel, Handlers
from coengage.roles.server.processes.kernel_compiler import fill_kernel_cache
from coengage.roles.server.processes.request_process import ProcessSettings
from coengage.roles.server.runtime.shared_memory import map_shared_file
from coengage.roles.server.versions.loaded_version import VersionLocation
from coengage.roles.server.versions.routes import ShardRoute

_RESTART_DELAY = 0.2
_PING_INTERVAL, _PING_TIMEOUT, _FIRST_PING_TIMEOUT = 1.0, 5.0, 60.0
# Unanswered intervals before a process is replaced. A pause of the whole server counts as one.
_MAX_SILENT_INTERVALS, _MAX_STARTING_SILENT_INTERVALS = 20, 120
_logger = structlog.get_logger(__name__)


class ProcessPool:
    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        self._listeners = (settings.http_listener, settings.shard_listener, settings.failover_listener)
        self._descriptors = [descriptor for listener in self._listeners for descriptor in listener.list_descriptors()]
        self._channels: set[ControlChannel] = set()
        self._versions: dict[int, VersionLocation] = {}
        self._routes: dict[int, list[ShardRoute]] = {}
        self._ping_deadlines = [time.monotonic() + _FIRST_PING_TIMEOUT] * settings.process_count
        self._compilation_ended = asyncio.Event()

    def get_fault(self) -> str | None:
        """Report the processes that are paused, blocked or fail to start."""
        late_count = sum(time.monotonic() > deadline for deadline in self._ping_deadlines)
        return f"{late_count} of {len(self._ping_deadlines)} request processes do not answer" if late_count else None

    async def run(self, create_handlers: Callable[[], Handlers]) -> None:
        """Run until cancelled. Each new process calls its own `create_handlers()` by name."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fill_kernel_cache()).add_done_callback(lambda _: self._compilation_ended.set())
            for process_index in range(self._settings.process_count):
                tasks.create_task(self._supervise_process(process_index, create_handlers))
            await process_membership.wait_until_joined()
            await self._broadcast("set_identity", process_membership.identity)

    async def wait_for_kernels(self) -> None:
        """Call this before any process opens a version."""
        await self._compilation_ended.wait()

    async def load_version(self, files: VersionLocation) -> None:
        """Return when every process that accepts connections has loaded the version."""
        self._versions[files.version] = files
        await self._broadcast("load_version", files)

    async def warm_version(self, version: int) -> None:
        await self._broadcast("warm_version", version)

    async def unload_version(self, version: int) -> None:
        self._versions.pop(version, None)
        await self._broadcast("unload_version", version)

    def set_routes(self, routes: dict[int, list[ShardRoute]]) -> None:
        self._routes = routes
        self._broadcast("set_routes", routes)

    async def set_security(self, security: SecurityConfig, certificate: PublicCertificate | None) -> None:
        """A process that doesn't confirm the change in time is replaced, because it may accept a revoked key."""
        config = self._settings.config.model_copy(update={"security": security})
        self._settings = self._settings._replace(config=config, certificate=certificate)

        async def update_process(channel: ControlChannel) -> None:
            try:
                await asyncio.wait_for(channel.call("set_security", security, certificate), _PING_TIMEOUT)
            except (TimeoutError, RuntimeError):
                channel.transport.abort()

        await asyncio.gather(*map(update_process, self._channels))

    async def drain(self) -> None:
        await self._broadcast("drain")

    def _broadcast(self, name: str, *arguments: object) -> Awaitable[object]:
        return asyncio.gather(*(channel.call(name, *arguments) for channel in self._channels))

    async def _supervise_process(self, process_index: int, create_handlers: Callable[[], Handlers]) -> None:
        while True:
            channel = ControlChannel(create_handlers())
            own_socket, child_socket = socket.socketpair()
            with child_socket:
                process = self._start_process(child_socket.fileno())
            try:
                await channel.attach_socket(own_socket)
                await self._watch_process(channel, process_index)
            finally:
                self._channels.discard(channel)
                for listener in self._listeners:
                    listener.set_accepting(process_index, False)
                process.kill()
                exit_code = await asyncio.to_thread(process.wait)
            _logger.warning("restarting request process", process_index=process_index, exit_code=exit_code)
            await asyncio.sleep(_RESTART_DELAY)

    async def _watch_process(self, channel: ControlChannel, process_index: int) -> None:
        """Return when the process has exited, or has stopped answering."""
        initialization = self._initialize_process(channel, process_index)
        while not initialization.done():
            if not await self._ping_process(channel, process_index, _MAX_STARTING_SILENT_INTERVALS):
                return
            await asyncio.wait([initialization], timeout=_PING_INTERVAL)
        if error := initialization.exception():
            _logger.error("request process fails to start", process_index=process_index, cause=str(error))
            return
        while await self._ping_process(channel, process_index, _MAX_SILENT_INTERVALS):
            self._ping_deadlines[process_index] = time.monotonic() + _PING_TIMEOUT
            await wait_for_event(channel.closed, _PING_INTERVAL)

    async def _ping_process(self, channel: ControlChannel, process_index: int, max_interval_count: int) -> bool:
        """Return whether the process answers. While the answer is late, it gets no connections."""
        answer, suspended_listeners = channel.call("answer_ping"), list[ListenerHandles]()
        for _ in range(max_interval_count):
            if (await asyncio.wait([answer], timeout=_PING_INTERVAL))[0]:
                for listener in suspended_listeners:
                    listener.set_accepting(process_index, True)
                return bool(answer.result())
            for listener in self._listeners:
                if map_shared_file(listener.rotation_path).cast("q")[process_index]:
                    listener.set_accepting(process_index, False)
                    suspended_listeners.append(listener)
        _logger.warning("request process does not answer", process_index=process_index)
        return False

    def _start_process(self, control_descriptor: int) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "coengage.roles.server.processes.request_process", str(control_descriptor)],
            stdin=subprocess.DEVNULL,
            pass_fds=[control_descriptor, *self._descriptors],
        )

    def _initialize_process(self, channel: ControlChannel, process_index: int) -> asyncio.Future[list[object]]:
        # These calls are sent without yielding, so that no broadcast is missed or precedes them.
        self._channels.add(channel)
        return asyncio.gather(
            channel.call("configure", self._settings, process_index),
            channel.call("set_identity", process_membership.identity),
            channel.call("set_routes", self._routes),
            *(channel.call("load_version", files) for files in self._versions.values()),
            channel.call("start_serving"),
        )
