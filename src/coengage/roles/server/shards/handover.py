"""Turns an authenticated asyncio connection into a plaintext socket that kernels can use."""

import asyncio
import socket
from collections.abc import Callable
from typing import cast

from coengage.core.tasks import start_task


class _Relay(asyncio.Protocol):
    """Writes its input to the transport `target`, and closes that with its own."""

    def __init__(self, target: asyncio.Transport | None = None) -> None:
        self.target = target
        self.early_data = b""

    def data_received(self, data: bytes) -> None:
        if self.target is None:
            self.early_data += data
        elif not self.target.is_closing():
            self.target.write(data)

    def eof_received(self) -> None:
        self.connection_lost(None)

    def connection_lost(self, error: Exception | None) -> None:
        if self.target:
            self.target.abort()


class SocketHandover(_Relay):
    """Calls `use_socket` with the connection's socket, or for TLS with a local one whose bytes it relays."""

    def __init__(self, use_socket: Callable[[socket.socket], object]) -> None:
        super().__init__()
        self._use_socket = use_socket

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if transport.get_extra_info("sslcontext"):
            sock, relayed_socket = socket.socketpair()
            start_task(self._start_relay(cast(asyncio.Transport, transport), relayed_socket))
        else:
            sock = transport.get_extra_info("socket").dup()
            transport.close()
        self._use_socket(sock)

    async def _start_relay(self, transport: asyncio.Transport, sock: socket.socket) -> None:
        self.target, _ = await asyncio.get_running_loop().create_unix_connection(lambda: _Relay(transport), sock=sock)
        self.data_received(self.early_data)
        if transport.is_closing():
            self.target.abort()
