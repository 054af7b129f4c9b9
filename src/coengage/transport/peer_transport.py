"""TCP connections between the nodes of one cluster, authenticated by an HMAC challenge or by mutual TLS.

One handshake per connection compares the cluster identities and runs the challenge, so data costs the same as on plain
TCP. The connecting side must send first.
"""

import asyncio
import hashlib
import hmac
import secrets
import socket
import ssl
import struct
from collections.abc import Callable, Generator
from typing import Any, TypeAlias, TypeVar, cast

from coengage.config import Config
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.transport.security import create_tls_context, get_tls_files

ApplicationProtocol = TypeVar("ApplicationProtocol", bound=asyncio.BaseProtocol)
_ProtocolFactory: TypeAlias = Callable[[], asyncio.BaseProtocol]
_TlsLayer: TypeAlias = Callable[[ssl.SSLContext, asyncio.Protocol], asyncio.Protocol]
# Yields the size of the message that it expects next, and is sent that message.
_Exchange: TypeAlias = Generator[int, bytes, None]

HANDSHAKE_TIMEOUT = 10.0
_GREETING = b"coengage-peer-3\n"  # It changes with the cluster record's format version.
_NONCE_SIZE = 16
_SIGNATURE_SIZE = 32
_HELLO = struct.Struct(f"{len(_GREETING)}s{_NONCE_SIZE}s32s32s")  # Greeting, nonce, cluster ID and origin.


def create_hello() -> bytes:
    fields = (field.encode() for field in process_membership.identity)
    return _HELLO.pack(_GREETING, secrets.token_bytes(_NONCE_SIZE), *fields)


def _decode_identity(hello: bytes) -> ClusterIdentity:
    return ClusterIdentity(*(field.rstrip(b"\0").decode("latin-1") for field in _HELLO.unpack_from(hello)[2:]))


def _check_message(received: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(received, expected):
        raise PermissionError("the nodes have different secrets")


class Challenge:
    """One side of the handshake, without I/O. Without `key`, signatures prove nothing."""

    def __init__(self, key: bytes | None, *, is_server: bool, needs_id: bool) -> None:
        """With `needs_id`, a peer without a cluster ID is refused."""
        self._key, self.is_server, self._needs_id = key, is_server, needs_id
        self.peer_identity: ClusterIdentity | None = None  # Set once the peer is authenticated.

    def start_exchange(self, write: Callable[[bytes], object], server_address: object) -> _Exchange:
        """The exchange raises PermissionError if the peer is refused."""
        self._write, self._server_address = write, server_address
        return self._run_server_exchange() if self.is_server else self._run_client_exchange()

    def _run_client_exchange(self) -> _Exchange:
        self._write(client_hello := create_hello())
        reply = yield _HELLO.size + _SIGNATURE_SIZE
        transcript = client_hello + reply[: _HELLO.size]
        _check_message(reply[_HELLO.size :], self._compute_signature("server", transcript))
        self._check_identity(reply)
        self._write(self._compute_signature("client", transcript))
        _check_message((yield len(_GREETING)), _GREETING)

    def _run_server_exchange(self) -> _Exchange:
        client_hello = yield _HELLO.size
        _check_message(client_hello[: len(_GREETING)], _GREETING)
        server_hello = create_hello()
        transcript = client_hello + server_hello
        self._write(server_hello + self._compute_signature("server", transcript))
        _check_message((yield _SIGNATURE_SIZE), self._compute_signature("client", transcript))
        self._check_identity(client_hello)
        self._write(_GREETING)

    def _compute_signature(self, side: str, transcript: bytes) -> bytes:
        if self._key is None:
            return bytes(_SIGNATURE_SIZE)
        # The server's address prevents a process on another port from relaying the handshake.
        return hmac.digest(self._key, f"{side} {self._server_address} ".encode() + transcript, "sha256")

    def _check_identity(self, hello: bytes) -> None:
        own_identity, self.peer_identity = process_membership.identity, _decode_identity(hello)
        if own_identity.conflicts_with(self.peer_identity):
            raise PermissionError(f"the peer belongs to another cluster: {self.peer_identity}, expected {own_identity}")
        if self._needs_id and not self.peer_identity.cluster_id:
            raise PermissionError("the peer has not joined a cluster yet")


class _Handshake(asyncio.Protocol):
    """Runs a challenge, then passes the transport to the application's protocol."""

    def __init__(self, challenge: Challenge, factory: Callable[[], Any]) -> None:
        self.challenge, self._factory = challenge, factory
        self._buffer = b""
        self.failure_cause = "the peer closed the connection or did not answer"
        # The application's protocol, or None if the handshake failed.
        self.result: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT, self._transport.abort)
        server_address = transport.get_extra_info("sockname" if self.challenge.is_server else "peername")
        self._exchange = self.challenge.start_exchange(self._transport.write, server_address)
        self._expected_size = next(self._exchange)

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if len(self._buffer) < self._expected_size or self.result.done():
            return
        message, self._buffer = self._buffer, b""
        try:
            self._expected_size = self._exchange.send(message)
        except PermissionError as error:
            self.failure_cause = str(error)
            self.result.set_result(None)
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
    """Opens and accepts connections. Without `security.secrets_directory`, they are not authenticated."""

    def __init__(self, config: Config, add_tls: _TlsLayer | None = None) -> None:
        """`add_tls` returns a protocol that encrypts for the given one. It replaces the event loop's TLS."""
        self._add_tls = add_tls
        self._storage_nodes = config.cluster.storage_nodes
        self._key = self.client_context = self.server_context = None
        files = get_tls_files(config)
        if files and config.security.encrypt_data:
            self.client_context = create_tls_context(files, is_server=False)
            self.server_context = create_tls_context(files, is_server=True)
        elif files:
            self._key = hashlib.sha256(_GREETING + b"".join(files.key.read_bytes().split())).digest()

    def create_challenge(self, server_address: str | None) -> Challenge:
        """Return the side that connects to `server_address`, or the accepting side if that is None."""
        # An empty storage node must be reachable before a quorum exists from which it can learn the ID.
        needs_id = bool(process_membership.identity.cluster_id) and server_address not in (None, *self._storage_nodes)
        return Challenge(self._key, is_server=server_address is None, needs_id=needs_id)

    async def connect(
        self, protocol_factory: Callable[[], ApplicationProtocol], host: str, port: int
    ) -> ApplicationProtocol:
        _, handshake = await self._run_handshake(protocol_factory, host, port)
        if (protocol := handshake.result.result()) is None:
            raise PermissionError(f"the handshake with {host}:{port} failed: {handshake.failure_cause}")
        return protocol

    async def read_identity(self, address: str, timeout: float) -> ClusterIdentity | None:
        """Return the identity of the node at `address`, of whichever cluster, or None if it does not answer."""
        host, _, port = address.rpartition(":")
        try:
            async with asyncio.timeout(timeout):
                transport, handshake = await self._run_handshake(asyncio.Protocol, host, int(port))
        except OSError:
            return None
        transport.abort()
        return handshake.challenge.peer_identity

    async def listen(self, protocol_factory: _ProtocolFactory, sock: socket.socket) -> asyncio.Server:
        options = self._describe_server(protocol_factory)
        return await asyncio.get_running_loop().create_server(sock=sock, backlog=4096, **options)

    async def accept(self, protocol_factory: _ProtocolFactory, sock: socket.socket) -> None:
        """Serve a connection that the caller has accepted."""
        await asyncio.get_running_loop().connect_accepted_socket(sock=sock, **self._describe_server(protocol_factory))

    async def _run_handshake(
        self, protocol_factory: _ProtocolFactory, host: str, port: int
    ) -> tuple[asyncio.Transport, _Handshake]:
        handshake = _Handshake(self.create_challenge(f"{host}:{port}"), protocol_factory)
        transport, _ = await asyncio.get_running_loop().create_connection(
            host=host, port=port, family=socket.AF_INET, **self._describe_layers(lambda: handshake, self.client_context)
        )
        try:
            await handshake.result
        except BaseException:
            transport.abort()
            raise
        return transport, handshake

    def _describe_server(self, factory: _ProtocolFactory) -> dict[str, Any]:
        return self._describe_layers(lambda: _Handshake(self.create_challenge(None), factory), self.server_context)

    def _describe_layers(self, factory: Callable[[], _Handshake], context: ssl.SSLContext | None) -> dict[str, Any]:
        """Return the event loop's arguments for a connection's protocols."""
        if context and (add_tls := self._add_tls):
            return {"protocol_factory": lambda: add_tls(context, factory())}
        return {"protocol_factory": factory, "ssl": context}
