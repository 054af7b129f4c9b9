"""Starts a child process of a server, and replaces it when it dies or stops answering."""

import asyncio
import math
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import structlog

from coengage.core.tasks import wait_for_event
from coengage.roles.server.http.listener import ListenerHandles
from coengage.roles.server.processes.control_channel import ControlChannel, Handlers
from coengage.roles.server.runtime.shared_memory import map_shared_file

_RESTART_DELAY = 0.2
_PING_INTERVAL, PING_TIMEOUT, _FIRST_PING_TIMEOUT = 1.0, 5.0, 60.0
# Unanswered intervals before a process is replaced. A pause of the whole server counts as one.
_MAX_SILENT_INTERVALS, _MAX_STARTING_SILENT_INTERVALS = 20, 120
_logger = structlog.get_logger(__name__)


class ProcessSupervisor:
    def __init__(
        self, kind: str, descriptors: Sequence[int], listeners: Sequence[ListenerHandles] = (), process_index: int = 0
    ) -> None:
        """The process runs the module `{kind}_process`, and inherits `descriptors`. `listeners` give it connections."""
        self._kind, self._descriptors, self._listeners, self._index = kind, descriptors, listeners, process_index
        self.channel: ControlChannel | None = None
        self._ping_deadline = math.inf

    def is_late(self) -> bool:
        """Return whether the process is paused, blocked or fails to start."""
        return time.monotonic() > self._ping_deadline

    async def run(
        self, create_handlers: Callable[[], Handlers], initialize: Callable[[ControlChannel], asyncio.Future[Any]]
    ) -> NoReturn:
        """`initialize` is called as soon as `channel` is set, so that no other call precedes its calls."""
        self._ping_deadline = time.monotonic() + _FIRST_PING_TIMEOUT
        while True:
            channel = ControlChannel(create_handlers())
            own_socket, child_socket = socket.socketpair()
            with child_socket:
                process = self._start_process(child_socket.fileno())
            try:
                await channel.attach_socket(own_socket)
                self.channel = channel
                await self._watch_process(channel, initialize(channel))
            finally:
                self.channel = None
                for listener in self._listeners:
                    listener.set_accepting(self._index, False)
                process.kill()
                exit_code = await asyncio.to_thread(process.wait)
            _logger.warning(f"restarting {self._kind} process", process_index=self._index, exit_code=exit_code)
            await asyncio.sleep(_RESTART_DELAY)

    async def _watch_process(self, channel: ControlChannel, initialization: asyncio.Future[Any]) -> None:
        """Return when the process has exited, or has stopped answering."""
        while not initialization.done():
            if not await self._ping_process(channel, _MAX_STARTING_SILENT_INTERVALS):
                return
            await asyncio.wait([initialization], timeout=_PING_INTERVAL)
        if error := initialization.exception():
            _logger.error(f"{self._kind} process fails to start", process_index=self._index, cause=str(error))
            return
        while await self._ping_process(channel, _MAX_SILENT_INTERVALS):
            self._ping_deadline = time.monotonic() + PING_TIMEOUT
            await wait_for_event(channel.closed, _PING_INTERVAL)

    async def _ping_process(self, channel: ControlChannel, max_interval_count: int) -> bool:
        """Return whether the process answers. While the answer is late, it gets no connections."""
        answer, suspended_listeners = channel.call("answer_ping"), list[ListenerHandles]()
        for _ in range(max_interval_count):
            if (await asyncio.wait([answer], timeout=_PING_INTERVAL))[0]:
                for listener in suspended_listeners:
                    listener.set_accepting(self._index, True)
                return bool(answer.result())
            for listener in self._listeners:
                if map_shared_file(listener.rotation_path).cast("q")[self._index]:
                    listener.set_accepting(self._index, False)
                    suspended_listeners.append(listener)
        _logger.warning(f"{self._kind} process does not answer", process_index=self._index)
        return False

    def _start_process(self, control_descriptor: int) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", f"{__package__}.{self._kind}_process", str(control_descriptor)],
            stdin=subprocess.DEVNULL,
            pass_fds=[control_descriptor, *self._descriptors],
        )
