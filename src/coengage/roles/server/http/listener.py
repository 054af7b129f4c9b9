"""A listening socket whose connections are assigned to the request processes in rotation.

SO_REUSEPORT assigns by hash, which is uneven for the few, long-lived connections of a load balancer or a peer.
"""

import asyncio
import contextlib
import errno
import os
import socket
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import structlog

from coengage.core.errors import CoengageError
from coengage.core.tasks import start_task
from coengage.roles.server.runtime.shared_memory import SharedFile, map_shared_file

RESERVED_DESCRIPTOR_COUNT = 64  # No connection gets these, so that a process can still load a version.
_BACKLOG = 65535
# These limit a burst of connections to about a sixth of a busy process's time, however long its loop iterations are.
_MIN_ACCEPT_COUNT, _MAX_ACCEPT_COUNT, _ACCEPTS_PER_SECOND = 8, 32, 500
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


class Acceptor:
    """Calls `serve` with each connection that is assigned to this process."""

    def __init__(
        self, handles: ListenerHandles, process_index: int, serve: Callable[[socket.socket], Awaitable[object]]
    ) -> None:
        self._process_index = process_index
        self._serve = serve
        self._read_times: dict[Callable[[], None], float] = {}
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
        self._rotation[self._process_index] = True
        self._loop.add_reader(self._listener, self._repeat_while_ready, self._accept_connection)
        self._loop.add_reader(self._inbox, self._repeat_while_ready, self._receive_connection)

    def stop(self) -> None:
        self._rotation[self._process_index] = False
        self._loop.remove_reader(self._listener)

    def close_listener(self) -> None:
        """Serve the waiting connections, and have Linux refuse later ones, which a proxy then sends elsewhere."""
        self.stop()
        connections = []
        with contextlib.suppress(OSError):  # None is waiting, or another process has closed the listener.
            while True:
                connections.append(self._listener.accept()[0])
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RD)
        for connection in connections:
            self._start_connection(connection)

    def _repeat_while_ready(self, read_socket: Callable[[], None]) -> None:
        now = time.monotonic()
        count = int(_ACCEPTS_PER_SECOND * (now - self._read_times.pop(read_socket, now)))
        with contextlib.suppress(BlockingIOError, ConnectionAbortedError):
            for _ in range(min(max(count, _MIN_ACCEPT_COUNT), _MAX_ACCEPT_COUNT)):
                read_socket()
            self._read_times[read_socket] = now  # Only while connections are waiting.

    def _accept_connection(self) -> None:
        try:
            connection, _ = self._listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            raise
        except OSError as error:  # Such as the system's limit on open files.
            self.stop()
            if error.errno != errno.EINVAL:  # Otherwise another process has closed the listener.
                _logger.warning("cannot accept connections", error=str(error))
                self._loop.call_later(1.0, self._resume_accepting)
            raise BlockingIOError from error
        self._assign_connection(connection)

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

    def _receive_connection(self) -> None:
        with contextlib.suppress(BlockingIOError):
            for descriptor in socket.recv_fds(self._inbox, 1, 1)[1]:
                self._start_connection(socket.socket(fileno=descriptor))

    def _start_connection(self, connection: socket.socket) -> None:
        # A new descriptor is the lowest free one. Only unfinished handshakes get this far: other clients get 503 first.
        if connection.fileno() >= os.sysconf("SC_OPEN_MAX") - RESERVED_DESCRIPTOR_COUNT:
            connection.close()
        else:
            start_task(self._serve_connection(connection))

    async def _serve_connection(self, connection: socket.socket) -> None:
        try:
            await self._serve(connection)
        except OSError:  # The client disconnected or failed the TLS handshake.
            connection.close()
