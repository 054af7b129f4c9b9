"""TLS for clients and shards. This layer buffers nothing outside the session, so kernels can use that in turn."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, cast

from coengage.config.cluster import SecurityConfig
from coengage.core.errors import InvalidInputError
from coengage.roles.server.http.openssl import MAX_RECORD_BYTES, create_session
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.transport.security import refuse_passphrase


class PublicCertificate(NamedTuple):
    """The content of the PEM files, which may change before a request process restarts."""

    chain: bytes
    key: bytes

    def create_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.options |= ssl.OP_NO_RENEGOTIATION  # So that a write never has to wait for input.
        with contextlib.closing(SharedFile("chain")) as chain_file, contextlib.closing(SharedFile("key")) as key_file:
            chain_file.path.write_bytes(self.chain)
            key_file.path.write_bytes(self.key)
            context.load_cert_chain(chain_file.path, key_file.path, refuse_passphrase)
        return context


def read_public_certificate(security: SecurityConfig) -> PublicCertificate | None:
    """Raise InvalidInputError unless the files are valid."""
    if (chain_path := security.tls_certificate) is None:
        if security.tls_key:
            raise InvalidInputError("security.tls_key is set without security.tls_certificate")
        return None
    try:
        certificate = PublicCertificate(chain_path.read_bytes(), (security.tls_key or chain_path).read_bytes())
        certificate.create_context()
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"cannot load security.tls_certificate={security.tls_certificate} with tls_key={security.tls_key}: {error}"
        ) from error
    return certificate


class HandshakeThread:
    """Runs the steps of handshakes, each of which can take as long as a hundred requests.

    Handshakes that have begun go first, and the newest of each kind, whose clients are the least likely to time out.
    """

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1)
        self._first_steps: list[Callable[[], None]] = []
        self._later_steps: list[Callable[[], None]] = []

    def submit_step(self, step: Callable[[], None], is_first: bool) -> None:
        (self._first_steps if is_first else self._later_steps).append(step)
        self._executor.submit(lambda: (self._later_steps or self._first_steps).pop()())


class TlsTransport(asyncio.Transport, asyncio.Protocol):
    """The protocol of a TCP transport, and the transport of `protocol`, whose timeouts also cover the handshake."""

    def __init__(self, context: ssl.SSLContext, protocol: asyncio.Protocol, handshakes: HandshakeThread) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session, self._session_address = create_session(context, self._incoming, self._outgoing)
        self._protocol, self._handshakes, self._loop = protocol, handshakes, asyncio.get_running_loop()
        self._held_input: bytes | None = None  # Not None while the handshake thread owns the session.
        self._has_begun = self._is_lost = False
        self._early_data: bytes | None = b""  # What was written before the end of the handshake, and then None.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(self)
        if not self._session.server_side:
            self.data_received(b"")  # Starts the handshake.

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def connection_lost(self, error: Exception | None) -> None:
        self._is_lost = True
        self._protocol.connection_lost(error)
        del self._protocol  # Breaks the reference cycle, which would keep OpenSSL's buffers until a collection.

    def data_received(self, data: bytes) -> None:
        if self._held_input is not None:
            self._held_input += data
            self._transport.pause_reading()
            return
        self._incoming.write(data)
        if self._early_data is None:
            self._read_records()
        else:
            self._held_input = b""
            self._handshakes.submit_step(self._run_handshake_step, is_first=not self._has_begun)
            self._has_begun = True

    def _run_handshake_step(self) -> None:
        if self._is_lost:
            return
        try:
            self._session.do_handshake()
        except ssl.SSLError as error:
            self._loop.call_soon_threadsafe(self._finish_handshake_step, type(error))
        else:
            self._loop.call_soon_threadsafe(self._finish_handshake_step, None)

    def _finish_handshake_step(self, error_type: type[ssl.SSLError] | None) -> None:
        held_input, self._held_input = self._held_input or b"", None
        if self.is_closing():
            return
        self._flush_output()
        if held_input:
            self._transport.resume_reading()
        if error_type is None:
            early_data, self._early_data = self._early_data, None
            self.write(early_data or b"")
            self.data_received(held_input)
        elif error_type is not ssl.SSLWantReadError:
            self.close()
        elif held_input:
            self.data_received(held_input)

    def _read_records(self) -> None:
        records, is_open = list[bytes](), True
        try:
            while is_open and (self._incoming.pending or not records):
                records.append(self._session.read(MAX_RECORD_BYTES))
                is_open = bool(records[-1])
        except ssl.SSLError as error:
            is_open = isinstance(error, ssl.SSLWantReadError)
        self._flush_output()
        if plaintext := b"".join(records):
            self._protocol.data_received(plaintext)
        if not is_open:
            self.close()

    def eof_received(self) -> None:
        self.close()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._early_data is not None:
            self._early_data += data
            return
        self._flush_output()
        try:
            for start in range(0, len(data), MAX_RECORD_BYTES):  # In pieces, because a memory BIO never shrinks.
                self._session.write(data[start : start + MAX_RECORD_BYTES])
                self._flush_output()
        except ssl.SSLError:
            self.abort()

    def close(self) -> None:
        if self._early_data is None and not self._transport.is_closing():
            with contextlib.suppress(ssl.SSLError):  # The client's own close_notify is not awaited.
                self._session.unwrap()
            self._flush_output()
        self._transport.close()

    def _flush_output(self) -> None:
        if (ciphertext := self._outgoing.read()) and not self._transport.is_closing():
            self._transport.write(ciphertext)

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def can_write_eof(self) -> bool:
        return False

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._session_address if name == "tls_session" else self._transport.get_extra_info(name, default)

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()
        asyncio.get_running_loop().call_soon(self._check_session)

    def _check_session(self) -> None:
        """Close the connection if a kernel has passed the client's close_notify or an invalid record to the session."""
        if not self.is_closing():
            self.data_received(b"")

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._transport.set_write_buffer_limits(high, low)
