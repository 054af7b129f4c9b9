"""Authenticated TCP connections between nodes: an HMAC challenge in both directions, or mutual TLS.

The challenge runs once per connection, so data costs the same as on plain TCP. The connecting side must send first.
"""

import asyncio
import functools
import hashlib
import hmac
import secrets
import socket
from collections.abc import Callable, Generator
from typing import Any, TypeAlias, TypeVar, cast

from coengage.config import Config
from coengage.transport.security import create_tls_context, get_tls_files

ApplicationProtocol = TypeVar("ApplicationProtocol", bound=asyncio.BaseProtocol)
_ProtocolFactory: TypeAlias = Callable[[], asyncio.BaseProtocol]
# Yields the size of the message that it expects next, and is sent that message.
_Exchange: TypeAlias = Generator[int, bytes, None]

HANDSHAKE_TIMEOUT = 10.0
_GREETING = b"coengage-peer-1\n"
_NONCE_SIZE = 16
_SIGNATURE_SIZE = 32


def _compute_signature(key: bytes, side: str, server_address: tuple[str, int], nonces: bytes) -> bytes:
    # The server's address prevents a process on another port from relaying the handshake.
    return hmac.digest(key, f"{side} {server_address[0]}:{server_address[1]} ".encode() + nonces, "sha256")


def _check_message(received: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(received, expected):
        raise PermissionError("peer authentication failed: the nodes have different secrets")


def _run_client_exchange(key: bytes, transport: asyncio.Transport) -> _Exchange:
    address, nonces = transport.get_extra_info("peername"), secrets.token_bytes(_NONCE_SIZE)
    transport.write(_GREETING + nonces)
    reply = yield _NONCE_SIZE + _SIGNATURE_SIZE
    nonces += reply[:_NONCE_SIZE]
    _check_message(reply[_NONCE_SIZE:], _compute_signature(key, "server", address, nonces))
    transport.write(_compute_signature(key, "client", address, nonces))
    _check_message((yield len(_GREETING)), _GREETING)


def _run_server_exchange(key: bytes, transport: asyncio.Transport) -> _Exchange:
    address, nonce = transport.get_extra_info("sockname"), secrets.token_bytes(_NONCE_SIZE)
    request = yield len(_GREETING) + _NONCE_SIZE
    _check_message(request[: len(_GREETING)], _GREETING)
    nonces = request[len(_GREETING) :] + nonce
    transport.write(nonce + _compute_signature(key, "server", address, nonces))
    _check_message((yield _SIGNATURE_SIZE), _compute_signature(key, "client", address, nonces))
    transport.write(_GREETING)


class _HandshakeProtocol(asyncio.Protocol):
    """Runs one side of the exchange, then passes the transport to the application's protocol."""

    def __init__(
        self, key: bytes, run_exchange: Callable[[bytes, asyncio.Transport], _Exchange], factory: Callable[[], Any]
    ) -> None:
        self._key, self._run_exchange, self._factory = key, run_exchange, factory
        self._buffer = b""
        # The application's protocol, or None if the handshake failed.
        self.result: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT, self._transport.abort)
        self._exchange = self._run_exchange(self._key, self._transport)
        self._expected_size = next(self._exchange)

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if len(self._buffer) < self._expected_size or self.result.done():
            return
        message, self._buffer = self._buffer, b""
        try:
            self._expected_size = self._exchange.send(message)
        except PermissionError:
            self._transport.abort()
        except StopIteration:
            self._switch_protocol()

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()
        if not self.result.done():
            self.result.set_result(None)

    def _switch_protocol(self) -> None:
        self._timer.cancel()
        protocol = self._factory()
        self._transport.pause_reading()  # uvloop selects buffered or plain reads when reading starts.
        self._transport.set_protocol(protocol)
        self._transport.resume_reading()
        protocol.connection_made(self._transport)
        self.result.set_result(protocol)


class PeerTransport:
    """Opens and accepts connections. Without `security.secrets_directory`, they are plain TCP."""

    def __init__(self, config: Config) -> None:
        self._key = self._client_context = self._server_context = None
        files = get_tls_files(config)
        if files and config.security.encrypt_data:
            self._client_context = create_tls_context(files, is_server=False)
            self._server_context = create_tls_context(files, is_server=True)
        elif files:
            self._key = hashlib.sha256(_GREETING + b"".join(files.key.read_bytes().split())).digest()

    async def connect(
        self, protocol_factory: Callable[[], ApplicationProtocol], host: str, port: int
    ) -> ApplicationProtocol:
        loop = asyncio.get_running_loop()
        if self._key is None:
            _, protocol = await loop.create_connection(
                protocol_factory, host, port, family=socket.AF_INET, ssl=self._client_context
            )
            return protocol
        handshake = _HandshakeProtocol(self._key, _run_client_exchange, protocol_factory)
        transport, _ = await loop.create_connection(lambda: handshake, host, port, family=socket.AF_INET)
        try:
            if await handshake.result is None:
                raise PermissionError(f"peer authentication with {host}:{port} failed or timed out")
        except BaseException:
            transport.abort()
            raise
        return handshake.result.result()

    async def listen(self, protocol_factory: _ProtocolFactory, sock: socket.socket) -> asyncio.Server:
        return await asyncio.get_running_loop().create_server(
            self._wrap_server_factory(protocol_factory), sock=sock, ssl=self._server_context, backlog=4096
        )

    async def accept(self, protocol_factory: _ProtocolFactory, sock: socket.socket) -> None:
        """Serve a connection that the caller has accepted."""
        await asyncio.get_running_loop().connect_accepted_socket(
            self._wrap_server_factory(protocol_factory), sock, ssl=self._server_context
        )

    def _wrap_server_factory(self, protocol_factory: _ProtocolFactory) -> _ProtocolFactory:
        if self._key is None:
            return protocol_factory
        return functools.partial(_HandshakeProtocol, self._key, _run_server_exchange, protocol_factory)
