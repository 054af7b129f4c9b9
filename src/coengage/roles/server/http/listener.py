"""A listening socket whose connections are assigned to the request processes in rotation.

SO_REUSEPORT assigns by hash, which is uneven for the few, long-lived connections of a load balancer or a peer.
"""

import asyncio
import contextlib
import errno
import math
import os
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import structlog

from coengage.core.errors import CoengageError
from coengage.core.tasks import start_task
from coengage.roles.server.http.tcp_state import read_tcp_state
from coengage.roles.server.runtime.admission import BURST_SECONDS
from coengage.roles.server.runtime.shared_memory import SharedFile, map_shared_file

RESERVED_DESCRIPTOR_COUNT = 64  # No connection gets these, so that a process can still load a version.
_BACKLOG = 65535
# While connections wait, they get this share of the process's time, and these seconds per iteration of the event loop.
_TIME_SHARE, _MIN_TURN_SECONDS, _MAX_TURN_SECONDS = 0.05, 0.0002, 0.003
_SETUP_SECONDS = 0.0002  # The later cost of a connection's transport, first request and closing.
_MAX_WAITING_COUNT = 4096
_MIN_BACKLOG = 32  # With fewer waiting connections, a closed one is served, because its client may still read.
_MIN_CLIENT_TIMEOUT = 0.02
_logger = structlog.get_logger(__name__)


class ListenerHandles(NamedTuple):
    """File descriptors that every request process inherits."""

    listener: int
    inboxes: list[tuple[int, int]]  # Per process, the two ends of the socket pair that passes connections to it.
    rotation_path: Path  # int64 values: whether each process is accepting, then the last assigned process.

    def list_descriptors(self) -> list[int]:
        return [self.listener, *(descriptor for inbox in self.inboxes for descriptor in inbox)]

    def set_accepting(self, process_index: int, is_accepting: bool) -> None:
        map_shared_file(self.rotation_path).cast("q")[process_index] = is_accepting


def _bind_exclusively(listener: socket.socket, address: tuple[str, int]) -> None:
    """With SO_REUSEADDR, Linux lets another socket bind the address until this one listens."""
    try:
        listener.bind(address)
    except OSError:  # An earlier process may have left connections in TIME_WAIT.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        listener.bind(address)


def open_listener(host: str, port: int, process_count: int, stack: contextlib.AsyncExitStack) -> ListenerHandles:
    """Reserve the port. It refuses connections until an Acceptor starts, so that clients use another server."""
    listener = stack.enter_context(socket.socket())
    try:
        _bind_exclusively(listener, (host, port))
    except OSError as error:
        raise CoengageError(f"cannot listen on {host}:{port}: {error}") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)  # Accepted sockets inherit both options.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    inboxes = []
    for _ in range(process_count):
        reader, writer = map(stack.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))
        inboxes.append((reader.fileno(), writer.fileno()))
    rotation = stack.enter_context(contextlib.closing(SharedFile("rotation", 8 * (process_count + 1))))
    return ListenerHandles(listener.fileno(), inboxes, rotation.path)


def _wrap_descriptor(descriptor: int) -> socket.socket:
    sock = socket.socket(fileno=descriptor)
    sock.setblocking(False)
    return sock


def _get_descriptor_limit() -> int:
    return os.sysconf("SC_OPEN_MAX") - RESERVED_DESCRIPTOR_COUNT


class Acceptor:
    """Calls `serve` with each connection that is assigned to this process.

    Linux's queue of connections is first in, first out, so a long one holds only those whose clients have timed out.
    Accepting is cheap. So this moves them to its own queue, and serves the newest first.
    """

    def __init__(
        self, handles: ListenerHandles, process_index: int, serve: Callable[[socket.socket], Awaitable[object]]
    ) -> None:
        self._process_index = process_index
        self._serve = serve
        self._waiting: deque[tuple[socket.socket, float, bool]] = deque()  # With the accept time, and if assigned.
        self._is_accepting = self._is_scheduled = False
        self._backlog_at = math.inf  # The end of the last turn, if that left connections waiting.
        self._loop = asyncio.get_running_loop()
        self._listener = _wrap_descriptor(handles.listener)
        self._inbox = _wrap_descriptor(handles.inboxes[process_index][0])
        self._outboxes = [_wrap_descriptor(writer) for _, writer in handles.inboxes]
        self._rotation = map_shared_file(handles.rotation_path).cast("q")

    def start(self) -> None:
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self._listener.listen(_BACKLOG)
        self._resume_accepting()

    def _resume_accepting(self) -> None:
        self._rotation[self._process_index] = self._is_accepting = True
        self._loop.add_reader(self._listener, self._schedule_turn)
        self._loop.add_reader(self._inbox, self._schedule_turn)

    def stop(self) -> None:
        self._rotation[self._process_index] = self._is_accepting = False
        self._loop.remove_reader(self._listener)

    def close_listener(self) -> None:
        """Serve the waiting connections, and have Linux refuse later ones, which a proxy then sends elsewhere."""
        self.stop()
        connections = [connection for connection, *_ in self._waiting]
        self._waiting.clear()
        with contextlib.suppress(OSError):  # None is waiting, or another process has closed the listener.
            while True:
                connections.append(self._listener.accept()[0])
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RD)
        for connection in connections:
            self._start_connection(connection)

    def _schedule_turn(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._run_turn)

    def _run_turn(self) -> None:
        self._is_scheduled, now = False, time.monotonic()
        deadline = now + min(max(_TIME_SHARE * (now - self._backlog_at), _MIN_TURN_SECONDS), _MAX_TURN_SECONDS)
        has_more = True
        while has_more and now < deadline:
            has_more = self._make_space(now) and self._receive_connection(now) | self._accept_connection(now)
            now = time.monotonic()
        deadline = max(deadline, now + _SETUP_SECONDS)
        while self._waiting and time.monotonic() < deadline:
            deadline -= _SETUP_SECONDS * self._start_newest()
        self._backlog_at = time.monotonic() if self._waiting or has_more else math.inf
        if self._waiting:
            self._schedule_turn()

    def _make_space(self, now: float) -> bool:
        """Return whether another connection may wait. In a full queue, it replaces the oldest after a burst."""
        if not self._waiting:
            return True
        is_short_of_descriptors = self._waiting[-1][0].fileno() >= _get_descriptor_limit() - RESERVED_DESCRIPTOR_COUNT
        if len(self._waiting) < _MAX_WAITING_COUNT and not is_short_of_descriptors:
            return True
        if now - self._waiting[0][1] < BURST_SECONDS:
            return False
        self._waiting.popleft()[0].close()
        return True

    def _start_newest(self) -> bool:
        """Return False if its client has gone."""
        connection, _, is_assigned = self._waiting.pop()
        if len(self._waiting) >= _MIN_BACKLOG:
            state = read_tcp_state(connection.fileno())
            if not state.is_established and state.input_age >= _MIN_CLIENT_TIMEOUT:
                connection.close()
                return False
        if is_assigned:
            self._start_connection(connection)
        else:
            self._assign_connection(connection)
        return True

    def _accept_connection(self, now: float) -> bool:
        if not self._is_accepting:
            return False
        try:
            self._waiting.append((self._listener.accept()[0], now, False))
        except (BlockingIOError, ConnectionAbortedError):
            return False
        except OSError as error:  # Such as the system's limit on open files.
            self.stop()
            if error.errno != errno.EINVAL:  # Otherwise another process has closed the listener.
                _logger.warning("cannot accept connections", error=str(error))
                self._loop.call_later(1.0, self._resume_accepting)
            return False
        return True

    def _assign_connection(self, connection: socket.socket) -> None:
        process_count, previous = len(self._outboxes), self._rotation[-1]
        candidates = ((previous + step + 1) % process_count for step in range(process_count))
        target = self._rotation[-1] = next(
            (index for index in candidates if self._rotation[index]), self._process_index
        )
        if target != self._process_index:
            with contextlib.suppress(OSError):  # If the target's inbox is full, this process serves the connection.
                socket.send_fds(self._outboxes[target], [b"\0"], [connection.fileno()])
                connection.close()
                return
        self._start_connection(connection)

    def _receive_connection(self, now: float) -> bool:
        try:
            descriptors = socket.recv_fds(self._inbox, 1, 1)[1]
        except BlockingIOError:
            return False
        self._waiting.extend((socket.socket(fileno=descriptor), now, True) for descriptor in descriptors)
        return True

    def _start_connection(self, connection: socket.socket) -> None:
        # A new descriptor is the lowest free one. Only unfinished handshakes get this far: other clients get 503 first.
        if connection.fileno() >= _get_descriptor_limit():
            connection.close()
        else:
            start_task(self._serve_connection(connection))

    async def _serve_connection(self, connection: socket.socket) -> None:
        try:
            await self._serve(connection)
        except OSError:  # The client disconnected or failed the TLS handshake.
            connection.close()
