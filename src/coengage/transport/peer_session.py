"""An aiohttp client session over authenticated peer connections."""

import asyncio
import functools
import socket
from collections.abc import Awaitable
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from coengage.config import Config
from coengage.transport.peer_transport import PeerTransport

# A peer that lost power sends no reset. Without probes, a request with a long timeout, such as a merge, waits for it.
_KEEPALIVE_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
)


class _PeerConnector(aiohttp.BaseConnector):
    def __init__(self, config: Config) -> None:
        super().__init__(limit=0, keepalive_timeout=60)
        self._peer_transport = PeerTransport(config)

    async def _create_connection(self, req: Any, traces: Any, timeout: aiohttp.ClientTimeout) -> ResponseHandler:
        create_protocol = functools.partial(ResponseHandler, asyncio.get_running_loop())
        async with asyncio.timeout(timeout.sock_connect):
            protocol = await self._peer_transport.connect(create_protocol, req.url.host, req.url.port)
        if protocol.transport and (peer_socket := protocol.transport.get_extra_info("socket")):
            for option in _KEEPALIVE_OPTIONS:
                peer_socket.setsockopt(*option)
        return protocol

    def close(self, **options: Any) -> Awaitable[None]:
        """Abort the connections: an orderly TLS shutdown would wait 30 s for a paused or unreachable peer."""
        idle_protocols = [protocol for connections in self._conns.values() for protocol, _ in connections]
        for protocol in (*idle_protocols, *self._acquired):
            if isinstance(protocol, ResponseHandler) and protocol.transport:  # Otherwise it is connecting or closed.
                protocol.transport.abort()
        return super().close(**options)

    def _release(self, key: Any, protocol: ResponseHandler, *, should_close: bool = False) -> None:
        # If a body ends while reading is paused, aiohttp 3.14 restarts the read timer on the idle connection.
        # Its expiry would fail the next request.
        protocol.read_timeout = None
        super()._release(key, protocol, should_close=should_close)
        # aiohttp reuses the connection that has been idle longest, so those of a burst would never expire.
        if idle_connections := self._conns.get(key):
            idle_connections.rotate()


def create_peer_session(config: Config, timeout: float) -> aiohttp.ClientSession:
    """Return a session whose requests fail when connecting or a read takes more than `timeout` seconds."""
    return aiohttp.ClientSession(
        connector=_PeerConnector(config),
        timeout=aiohttp.ClientTimeout(sock_connect=timeout, sock_read=timeout),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        read_bufsize=1 << 20,
    )
