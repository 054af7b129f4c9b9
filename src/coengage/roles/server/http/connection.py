"""A client's connection: response order, flow control, timeouts and closing."""

import asyncio
import itertools
import select
from collections import deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from types import AsyncGeneratorType
from typing import Protocol, cast

from coengage.core.tasks import start_task
from coengage.retrieval.requests import Request
from coengage.roles.server.http.direct_sockets import DirectSockets, RequestTemplate, get_template
from coengage.roles.server.http.parser import HttpRequest, RequestParser
from coengage.roles.server.http.problems import HttpError, convert_error, encode_error_response
from coengage.roles.server.http.request_pattern import create_pattern
from coengage.roles.server.http.request_queue import ReplyAddress
from coengage.roles.server.http.socket_kernels import DESCRIPTOR_LIMIT
from coengage.roles.server.metrics import Counter, SharedMetrics

MAX_PIPELINED_REQUESTS = 256
MAX_BUFFERED_BODY_BYTES = 512 << 20  # Over all connections of a process.
IDLE_TIMEOUT = 75.0
MIN_BODY_BYTES_PER_SECOND = 16 << 10
_HANDOVERS_PER_ITERATION = 16  # More than are accepted per iteration.

# A generator is started only when all earlier responses have been written.
Response = bytes | AsyncGenerator[bytes, None]


class RequestHandler(Protocol):
    def admit_request(self, request: HttpRequest) -> int:
        """Return the size limit of the body that follows the head, or raise HttpError."""

    def handle_request(self, request: HttpRequest, connection: "HttpConnection", sequence: int) -> None:
        """Arrange one call of `connection.send_response` with `sequence`."""


class ConnectionGroup:
    """The client connections of one process, and the limits that they share."""

    def __init__(self, metrics: SharedMetrics, max_connections: int, timeout: float) -> None:
        self.metrics = metrics
        self.max_connections = max_connections
        self.timeout = timeout
        self.connections: dict[int, HttpConnection] = {}
        self.connection_ids = itertools.count(1)
        self.sockets = DirectSockets()
        self.buffered_body_bytes = 0
        self._handovers: deque[Callable[[], None]] = deque()

    def defer_handover(self, leave_direct_mode: Callable[[], None]) -> None:
        """Call `leave_direct_mode` soon. Closing thousands of connections at once would stall all requests."""
        if not self._handovers:
            asyncio.get_running_loop().call_soon(self._run_handovers)
        self._handovers.append(leave_direct_mode)

    def _run_handovers(self) -> None:
        for _ in range(min(len(self._handovers), _HANDOVERS_PER_ITERATION)):
            self._handovers.popleft()()
        if self._handovers:
            asyncio.get_running_loop().call_soon(self._run_handovers)

    async def enforce_timeouts(self) -> None:
        """Time is counted in checks, so that a pause of this process is not attributed to its clients."""
        interval = self.timeout / 10
        while True:
            await asyncio.sleep(interval)
            for connection in list(self.connections.values()):
                connection.check_timeouts(interval)

    async def drain_connections(self) -> None:
        """Close each connection once it has no request in progress."""
        while self.connections:
            for connection in list(self.connections.values()):
                connection.close_between_requests()
            await asyncio.sleep(0.01)


class HttpConnection(asyncio.Protocol):
    """In direct mode, kernels read and write the socket. Anything that they can't handle ends that mode."""

    def __init__(self, group: ConnectionGroup, handler: RequestHandler) -> None:
        self._group = group
        self._handler = handler
        self._id = next(group.connection_ids)
        self._template: RequestTemplate | None = None
        self._is_direct = False
        self._parsed_count = 0  # Recommendation requests parsed in Python since a kernel last matched one.
        self._is_streaming = False
        self._parser: RequestParser | None = RequestParser(self)  # None once no further request is accepted.
        self._request_count = self._response_count = 0
        self._early_responses: dict[int, Response] = {}
        self._body_limit = self._body_size = 0  # Of the request that is being received.
        self._body_sizes: dict[int, int] = {}  # Of the unanswered requests, by sequence number.
        self._is_continue_due = self._is_input_unread = self._is_reading_paused = False
        self._write_resumed: asyncio.Future[None] | None = None  # Set while the client's window is full.
        self._receiving_seconds = self._blocked_seconds = self._idle_seconds = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        group = self._group
        group.connections[self._id] = self
        sock = transport.get_extra_info("socket")
        is_plain = sock is not None and transport.get_extra_info("sslcontext") is None
        self._descriptor: int = sock.fileno() if is_plain else DESCRIPTOR_LIMIT
        group.metrics.increment(Counter.CONNECTIONS)
        if len(group.connections) > group.max_connections:
            self._refuse(HttpError(503, f"serving.max_connections={group.max_connections} is reached"))

    def connection_lost(self, error: Exception | None) -> None:
        self._leave_direct_mode()
        self._group.connections.pop(self._id, None)
        self._parser = None
        self._early_responses.clear()
        self._group.buffered_body_bytes -= self._body_size + sum(self._body_sizes.values())
        self.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._parser is None:
            return
        self._idle_seconds = 0.0
        try:
            self._parser.feed_data(data)
        except Exception as error:
            self._refuse(convert_error(error))
        if self._request_count - self._response_count >= MAX_PIPELINED_REQUESTS:
            self._update_reading()
        if self._template:
            self._enter_direct_mode(self._template)

    def eof_received(self) -> bool:
        self._parser, self._is_input_unread = None, False
        return self._response_count < self._request_count and self._transport.can_write_eof()

    def pause_writing(self) -> None:
        self._write_resumed = asyncio.get_running_loop().create_future()
        self._update_reading()

    def resume_writing(self) -> None:
        if self._write_resumed:
            self._write_resumed.set_result(None)
        self._write_resumed, self._blocked_seconds = None, 0.0
        self._update_reading()

    def receive_head(self, request: HttpRequest) -> None:
        self._body_limit = self._handler.admit_request(request)
        self._check_body_size(int(request.headers.get(b"content-length", b"").strip().lstrip(b"0") or 0))
        if request.headers.get(b"expect", b"").lower() == b"100-continue":
            self._is_continue_due = True
            if self._response_count == self._request_count:
                self._handle_completion()

    def receive_body_chunk(self, request: HttpRequest, chunk: bytes) -> None:
        self._check_body_size(self._body_size + len(chunk))
        if self._group.buffered_body_bytes + len(chunk) > MAX_BUFFERED_BODY_BYTES:
            raise HttpError(503, f"request bodies in progress exceed the limit of {MAX_BUFFERED_BODY_BYTES} bytes")
        request.body += chunk
        self._body_size += len(chunk)
        self._group.buffered_body_bytes += len(chunk)

    def receive_request(self, request: HttpRequest) -> None:
        if self._parser is None:
            return
        if not request.keep_alive:
            self._parser = None
        if self._body_size:
            self._body_sizes[self._request_count] = self._body_size
        self._body_size, self._is_continue_due, self._receiving_seconds = 0, False, 0.0
        self._request_count += 1
        self._handler.handle_request(request, self, self._request_count - 1)

    def send_response(self, sequence: int, response: Response) -> None:
        """Write the response to the request with number `sequence`, after those to all earlier requests."""
        if self._transport.is_closing():
            return
        self._leave_direct_mode()
        if sequence != self._response_count:
            self._early_responses[sequence] = response
            return
        next_response: Response | None = response
        while isinstance(next_response, bytes) and not self._transport.is_closing():
            self._transport.write(next_response)
            if self._body_sizes:
                self._group.buffered_body_bytes -= self._body_sizes.pop(self._response_count, 0)
            self._response_count += 1
            next_response = self._early_responses.pop(self._response_count, None)
        if isinstance(next_response, AsyncGeneratorType):
            self._is_streaming = True
            start_task(self._stream_response(next_response))
        elif self._response_count == self._request_count:
            self._handle_completion()
        if self._is_reading_paused:
            self._update_reading()

    def get_reply_address(self, sequence: int) -> ReplyAddress:
        return ReplyAddress(self._id, self._descriptor, sequence)

    def learn_template(self, http_request: HttpRequest, request: Request, min_version: int | None) -> None:
        """Expect more requests like this valid one. The attempts back off exponentially while none matches."""
        self._parsed_count += 1
        has_item_lists = request.seed_items or request.exclude_items
        is_due = self._template is None and self._parsed_count.bit_count() == 1 and not has_item_lists
        if is_due and 0 <= self._descriptor < DESCRIPTOR_LIMIT and (pattern := create_pattern(http_request)):
            self._template = get_template(pattern, request._replace(user_id=b""), min_version)

    def has_client_closed(self) -> bool:
        """Ask the kernel, because the event loop reports the end of the input only after the last request."""
        if self._transport.is_closing():
            return True
        poller = select.poll()
        poller.register(self._transport.get_extra_info("socket"), select.POLLRDHUP)
        return bool(poller.poll(0))

    def close_between_requests(self) -> None:
        self._leave_direct_mode()
        if self._parser and self._parser.is_idle:
            self._parser = None
            if self._response_count == self._request_count:
                self._handle_completion()

    def check_timeouts(self, elapsed: float) -> None:
        timeout = self._group.timeout
        if self._is_direct:
            self._copy_direct_counts()
        if self._write_resumed:
            self._blocked_seconds += elapsed
            if self._blocked_seconds > timeout:
                self._transport.abort()
        elif self._response_count == self._request_count:
            self._idle_seconds += elapsed
            if self._parser and not self._parser.is_idle:
                self._receiving_seconds += elapsed
                overdue_seconds = self._receiving_seconds - self._body_size / MIN_BODY_BYTES_PER_SECOND
                if max(overdue_seconds, self._idle_seconds) > timeout:
                    self._refuse(
                        HttpError(408, f"the request was not sent within serving.client_timeout={timeout:g} s")
                    )
            elif self._idle_seconds > (IDLE_TIMEOUT if self._parser else timeout):
                self._leave_direct_mode()
                self._transport.abort()

    def _enter_direct_mode(self, template: RequestTemplate) -> None:
        transport = self._transport
        is_writing = self._early_responses or self._is_streaming or transport.get_write_buffer_size()
        if self._parser and self._parser.is_idle and not is_writing and not transport.is_closing():
            counts = self._request_count, self._response_count
            self._group.sockets.add_socket(self._descriptor, self._id, counts, template, self._handle_mismatch)
            self._is_direct = True
            self._update_reading()

    def _leave_direct_mode(self) -> None:
        if self._is_direct:
            self._copy_direct_counts()
            self._group.sockets.remove_socket(self._descriptor)
            self._is_direct = False
            self._update_reading()

    def _copy_direct_counts(self) -> None:
        request_count, self._response_count = self._group.sockets.get_counts(self._descriptor)
        if request_count > self._request_count:
            self._request_count, self._parsed_count, self._idle_seconds = request_count, 0, 0.0

    def _handle_mismatch(self, data: bytes) -> None:
        if not data:
            self._group.defer_handover(self._leave_direct_mode)
            return
        self._leave_direct_mode()
        self._template = None
        self.data_received(data)

    async def _stream_response(self, chunks: AsyncGenerator[bytes, None]) -> None:
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    if self._write_resumed:
                        await self._write_resumed
                    if self._transport.is_closing():
                        return
                    self._transport.write(chunk)
        except Exception:
            self._transport.abort()  # The response is incomplete.
            raise
        self._is_streaming = False
        self.send_response(self._response_count, b"")

    def _handle_completion(self) -> None:
        """Do what had to wait until every received request was answered."""
        if self._transport.is_closing():
            return
        if self._parser is None:
            if not self._is_input_unread:
                self._transport.close()
            elif self._transport.can_write_eof():
                self._transport.write_eof()  # Closing would reset the connection and discard the refusal.
        elif self._is_continue_due:
            self._is_continue_due = False
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def _refuse(self, error: HttpError) -> None:
        """Answer with `error`, and discard all further input."""
        if self._parser is None:
            return
        self._parser, self._is_input_unread, self._idle_seconds = None, True, 0.0
        self._request_count += 1
        self._group.metrics.increment(error.status)
        self.send_response(self._request_count - 1, encode_error_response(error, close=True))

    def _check_body_size(self, size: int) -> None:
        if size > self._body_limit:
            raise HttpError(413, f"the request body exceeds the limit of {self._body_limit} bytes")

    def _update_reading(self) -> None:
        outstanding_count = self._request_count - self._response_count
        must_pause = self._is_direct or self._write_resumed is not None or outstanding_count >= MAX_PIPELINED_REQUESTS
        if must_pause != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = must_pause
            if must_pause:
                self._transport.pause_reading()
            else:
                self._transport.resume_reading()
