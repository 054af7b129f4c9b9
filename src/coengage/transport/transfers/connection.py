"""An authenticated, blocking connection between two nodes."""

import contextlib
import socket
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np

from coengage.core.rows import Buffer
from coengage.transport.openssl import capture_session
from coengage.transport.peer_transport import Challenge, PeerTransport
from coengage.transport.send_window import read_unacknowledged_bytes
from coengage.transport.transfers.tls_records import FAILED, TIMED_OUT, transfer_records

BLOCK_SIZE = 1 << 20
_LENGTH_SIZE = 4


def load_kernel() -> None:
    """Compile or load the TLS kernel now, since a task's own compilation would delay the first transfer."""
    transfer_records(0, 0, False, 0, 0, 0, np.zeros(2, np.int64))


class Connection:
    """Its blocking methods raise OSError, and TimeoutError after `timeout` seconds without progress."""

    def __init__(self, tcp_socket: socket.socket, timeout: float) -> None:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tcp_socket.settimeout(timeout)
        self._socket, self._timeout_ms = tcp_socket, int(1000 * timeout)
        self._control_socket = tcp_socket.dup()  # `SSLSocket.shutdown` would free the session that a kernel uses.
        self._session_address = 0
        self._state = np.zeros(2, np.int64)

    def connect(self, transport: PeerTransport, host: str, port: int) -> None:
        self._socket.connect((host, port))
        self._authenticate(transport, transport.create_challenge(f"{host}:{port}"), self._socket.getpeername())

    def accept(self, transport: PeerTransport) -> None:
        self._authenticate(transport, transport.create_challenge(None), self._socket.getsockname())

    def count_transferred_bytes(self) -> int:
        """Return the bytes that have arrived at either end. Any thread may call this."""
        return int(self._state[0]) - read_unacknowledged_bytes(self._control_socket.fileno())

    def abort(self) -> None:
        """Make the current and all later calls fail. Any thread may call this."""
        with contextlib.suppress(OSError):
            self._control_socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()
        self._control_socket.close()

    @contextlib.contextmanager
    def combine_packets(self) -> Iterator[None]:
        """Send only full packets until the exit. Otherwise each TLS record of 16 KiB can become a packet of its own."""
        self._control_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        yield
        self._control_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def send_bytes(self, content: Buffer) -> None:
        self._transfer_bytes(memoryview(content).cast("B"), is_sending=True)

    def receive_bytes(self, size: int) -> memoryview:
        self._transfer_bytes(content := np.empty(size, np.uint8).data, is_sending=False)
        return content

    def receive_blocks(self, size: int) -> Iterator[memoryview]:
        return (self.receive_bytes(min(size - start, BLOCK_SIZE)) for start in range(0, size, BLOCK_SIZE))

    def send_message(self, message: object) -> None:
        content = msgspec.msgpack.encode(message)
        self.send_bytes(len(content).to_bytes(_LENGTH_SIZE) + content)

    def receive_message(self, message_type: Any) -> Any:
        size = int.from_bytes(self.receive_bytes(_LENGTH_SIZE))
        return msgspec.msgpack.decode(self.receive_bytes(size), type=message_type)

    def _authenticate(self, transport: PeerTransport, challenge: Challenge, server_address: object) -> None:
        if context := transport.server_context if challenge.is_server else transport.client_context:
            self._socket, self._session_address = capture_session(
                lambda: context.wrap_socket(self._socket, server_side=challenge.is_server)
            )
        exchange = challenge.start_exchange(self.send_bytes, server_address)
        with contextlib.suppress(StopIteration):
            size = next(exchange)
            while True:
                size = exchange.send(self.receive_bytes(size).tobytes())

    def _transfer_bytes(self, content: memoryview, *, is_sending: bool) -> None:
        if self._session_address:
            address, descriptor = np.frombuffer(content, np.uint8).ctypes.data, self._socket.fileno()
            status = transfer_records(
                self._session_address, descriptor, is_sending, address, len(content), self._timeout_ms, self._state
            )
            if status == TIMED_OUT:
                raise TimeoutError("timed out")
            if status == FAILED:
                raise ConnectionError("the connection has ended, or a TLS record is invalid")
            return
        while content:
            size = self._socket.send(content[:BLOCK_SIZE]) if is_sending else self._socket.recv_into(content)
            if not size:
                raise ConnectionError("the connection has ended")
            self._state[0] += size
            content = content[size:]
