"""A client's connection: response order, flow control, timeouts and closing."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from typing import NamedTuple, Protocol, Self, cast

from coengage.core.clock import read_clock
from coengage.core.errors import BatchTooLargeError, CoengageError, UnavailableError
from coengage.core.tasks import start_task
from coengage.retrieval.requests import Request
from coengage.roles.server.http.connection_group import ConnectionGroup, MemoryBudget
from coengage.roles.server.http.direct_sockets import DESCRIPTOR_LIMIT
from coengage.roles.server.http.match_kernels import Template
from coengage.roles.server.http.parser import HttpRequest, RequestParser
from coengage.roles.server.http.request_queue import ReplyAddress
from coengage.roles.server.http.responses import HttpError, ResponseEdit, convert_error, encode_error_response
from coengage.roles.server.http.tcp_state import CLOSED_STATE, TcpState, read_tcp_state
from coengage.roles.server.http.templates import RequestForm, add_form, get_template
from coengage.roles.server.http.write_forms import WriteForm
from coengage.roles.server.runtime.metrics import Counter

MAX_PIPELINED_REQUESTS = 256
MIN_BODY_BYTES_PER_SECOND = 16 << 10
_MIN_ASSEMBLED_BODY_BYTES = 1 << 10
_WRITE_BUFFER_BYTES = 16 << 10  # Beyond this, unsent bytes count toward the memory budget.


class _Stream(NamedTuple):
    request: HttpRequest
    chunks: AsyncGenerator[bytes, None]


class Admission(NamedTuple):
    body_limit: int
    is_read: bool  # Selects the memory budget of the body.


class RequestHandler(Protocol):
    """An error of a method, or of a response before its first chunk, is answered with a problem document."""

    def admit_request(self, request: HttpRequest) -> Admission:
        """Check the head. After an error, the connection closes without reading the body."""

    def handle_request(self, request: HttpRequest, connection: "HttpConnection", sequence: int) -> None:
        """Arrange one call of `connection.send_response` or `stream_response` with `sequence`."""

    def record_refusal(self, request: HttpRequest | None, error: CoengageError) -> None:
        """`request` is None if its head was not parsed."""


class HttpConnection(asyncio.Protocol):
    """In direct mode, kernels read and write the socket. Anything that they can't handle ends that mode."""

    def __init__(self, group: ConnectionGroup, handler: RequestHandler) -> None:
        self._group = group
        self._handler = handler
        self._id = next(group.connection_ids)
        self._template: Template | None = None
        self._forms: tuple[RequestForm, ...] = ()  # Of the latest template, which the next one extends.
        self._is_direct = False
        self._parsed_count = 0  # Recommendation requests parsed in Python since a kernel last matched one.
        self._write_form: WriteForm | None = None
        self._parsed_write_count = 0  # Since a write last matched the form.
        self._is_streaming = False
        self._parser: RequestParser | None = RequestParser(self)  # None once no further request is accepted.
        self._request_count = self._response_count = 0
        self._early_responses: dict[int, bytes | _Stream] = {}
        self._request: HttpRequest | None = None  # The one whose body is being received.
        self._head_received_at = 0.0
        self._body_limit = self._body_size = 0
        self._body_memory = group.read_memory
        # Of the unanswered requests, by sequence number.
        self._body_sizes: dict[int, tuple[MemoryBudget, int]] = {}
        self._edits: dict[int, ResponseEdit] = {}
        self._unsent_size = 0  # Of the responses that were written since the client's window filled.
        self._is_continue_due = self._is_input_unread = self._is_reading_paused = False
        self._write_resumed: asyncio.Future[None] | None = None  # Set while the client's window is full.
        self._receiving_seconds = self._blocked_seconds = self._idle_seconds = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        group = self._group
        self._transport.set_write_buffer_limits(_WRITE_BUFFER_BYTES)
        self._tls_session: int | None = transport.get_extra_info("tls_session")
        self._socket_descriptor: int = transport.get_extra_info("socket").fileno()
        self._descriptor = DESCRIPTOR_LIMIT if self._tls_session == 0 else self._socket_descriptor
        self.opened_at = time.monotonic() - self.measure_input_age()
        group.metrics.increment(Counter.CONNECTIONS)
        if not group.add_connection(self._id, self, self._transport):
            limit = f"the limit of {group.max_connections} connections"
            self._refuse(UnavailableError(f"{limit} is reached: see serving.max_connections and `ulimit -n`"))

    def connection_lost(self, error: Exception | None) -> None:
        self._leave_direct_mode()
        self._group.remove_connection(self._id)
        self._parser = None
        for sequence in list(self._early_responses):
            self._pop_early_response(sequence)
        for memory, size in [(self._body_memory, self._body_size), *self._body_sizes.values()]:
            memory.used -= size
        self.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._parser is None:
            return
        self._idle_seconds = 0.0
        if self._template and self._parser.is_idle:
            data = self._match_input(data, self._template)
        try:
            if (form := self._write_form) and self._parser.is_idle and (request := form.match_request(data)):
                self._parsed_write_count = 0
                self._start_request(request, form.handle_request)
            else:
                self._parser.feed_data(data)
        except Exception as error:
            self._refuse(error)
        if self._request_count - self._response_count >= MAX_PIPELINED_REQUESTS:
            self._update_reading()
        if self._template and self._descriptor < DESCRIPTOR_LIMIT:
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
        self._group.read_memory.used -= self._unsent_size
        self._unsent_size = 0
        self._update_reading()

    def receive_head(self, request: HttpRequest) -> None:
        self._request, self._head_received_at = request, read_clock()
        self._body_limit, is_read = self._handler.admit_request(request)
        self._body_memory = self._group.read_memory if is_read else self._group.write_memory
        self._check_body_size(int(request.headers.get(b"content-length", b"").strip().lstrip(b"0") or 0))
        if request.headers.get(b"expect", b"").lower() == b"100-continue":
            self._is_continue_due = True
            if self._response_count == self._request_count:
                self._handle_completion()

    def receive_body_chunk(self, request: HttpRequest, chunk: bytes) -> None:
        self._check_body_size(self._body_size + len(chunk))
        self._body_memory.check_space(len(chunk))
        request.body += chunk
        self._body_size += len(chunk)
        self._body_memory.used += len(chunk)

    def receive_request(self, request: HttpRequest) -> None:
        if self._body_size:
            self._body_sizes[self._request_count] = self._body_memory, self._body_size
        self._request, self._body_size, self._is_continue_due, self._receiving_seconds = None, 0, False, 0.0
        self._start_request(request, self._handler.handle_request)
        if self._parser is None:
            raise EOFError  # Ends the parsing of the current input.

    def _start_request(self, request: HttpRequest, handle_request: Callable[[HttpRequest, Self, int], None]) -> None:
        sequence = self._request_count
        self._request_count += 1
        if not request.keep_alive or self._group.is_draining:
            self._parser, self._is_input_unread = None, request.keep_alive
        self._edit_response(request, sequence)
        try:
            handle_request(request, self, sequence)
        except Exception as error:
            self.send_response(sequence, self._encode_refusal(request, error))

    def stream_response(self, sequence: int, request: HttpRequest, chunks: AsyncGenerator[bytes, None]) -> None:
        """`chunks` starts only when all earlier responses are written. Its first chunk must have the whole head."""
        self.send_response(sequence, _Stream(request, chunks))

    def send_response(self, sequence: int, response: bytes | _Stream) -> None:
        """Write the response to the request with number `sequence`, after those to all earlier requests."""
        if self._transport.is_closing():
            return
        self._leave_direct_mode()
        if sequence != self._response_count:
            self._early_responses[sequence] = response
            self._count_unsent_bytes(len(response) if isinstance(response, bytes) else 0)
            return
        next_response: bytes | _Stream | None = response
        while isinstance(next_response, bytes) and not self._transport.is_closing():
            self._write_response(next_response)
            next_response = self._pop_early_response(self._response_count) if self._early_responses else None
        if isinstance(next_response, _Stream):
            self._is_streaming = True
            start_task(self._write_stream(*next_response))
        elif self._response_count == self._request_count:
            self._handle_completion()
        if self._is_reading_paused:
            self._update_reading()

    def get_reply_address(self, sequence: int) -> ReplyAddress:
        """The holder of the address must add the request ID to the response, which a kernel may send."""
        edit = self._edits.get(sequence)
        if edit and edit == ResponseEdit(edit.request_id):
            return ReplyAddress(self._id, self._descriptor, sequence, self._edits.pop(sequence).request_id)
        return ReplyAddress(self._id, self._descriptor, sequence)

    def learn_template(self, http_request: HttpRequest, request: Request, min_version: int | None) -> None:
        """Expect more requests like this valid one. The attempts back off exponentially while none matches."""
        self._parsed_count += 1
        is_due = self._template is None and self._parsed_count.bit_count() == 1
        if is_due and (forms := add_form(self._forms, http_request, request, min_version)):
            self._template, self._forms = get_template(forms), forms

    def learn_write_form(self, create_form: Callable[[], WriteForm | None]) -> None:
        """Like `learn_template`. A connection that sends only one write learns nothing."""
        self._parsed_write_count += 1
        if self._parsed_write_count > 1 and self._parsed_write_count.bit_count() == 1:
            self._write_form = create_form() or self._write_form

    def match_assembled_request(self, request: HttpRequest, sequence: int) -> bool:
        """Let a kernel decode a long body that has arrived in parts. Return whether that has queued the request."""
        if len(request.body) < _MIN_ASSEMBLED_BODY_BYTES or not self._forms or self._parser is None:
            return False
        template = get_template(self._forms)
        if not self._group.sockets.match_input(request.encode_message(), template, self._id, sequence)[0]:
            return False
        self._edits.pop(sequence, None)  # The record has the request ID.
        self._template, self._parsed_count = template, 0
        self._group.on_queued_requests()
        return True

    def forget_template(self) -> None:
        self._leave_direct_mode()
        self._template, self._forms, self._write_form = None, (), None

    def is_next_response(self, sequence: int) -> bool:
        """Return whether all requests before the one with number `sequence` are answered."""
        return sequence == self._response_count

    def has_backlog(self) -> bool:
        """Return whether a response would have to wait in memory for earlier ones."""
        return bool(self._write_resumed or self._early_responses)

    def measure_input_age(self) -> float:
        """Return the seconds since Linux last received data on the socket."""
        return self.read_tcp_state().input_age

    def measure_stall(self) -> float:
        """Return the seconds for which a stall of this process may have delayed the request that was just parsed."""
        stall_seconds = self._group.stalls.measure_stall(self._head_received_at)
        if not stall_seconds or self._transport.is_closing():
            return stall_seconds
        # A request starts after the connection's handshake or its last response.
        return min(stall_seconds, self.read_tcp_state().output_age)

    def read_tcp_state(self) -> TcpState:
        return CLOSED_STATE if self._transport.is_closing() else read_tcp_state(self._socket_descriptor)

    def has_client_closed(self) -> bool:
        """Ask the kernel, because the event loop reports the end of the input only after the last request."""
        return not self.read_tcp_state().is_established

    def close_between_requests(self) -> None:
        self._leave_direct_mode()
        if self._parser and self._parser.is_idle:
            self._parser = None
            if self._response_count == self._request_count:
                self._handle_completion()

    def evict_if_idle(self) -> bool:
        """Close the connection if it has had no request since the last `check_timeouts`. Return whether it did."""
        if self._is_direct:
            self._copy_direct_counts()
        if not self.get_idle_seconds():
            return False
        self._leave_direct_mode()
        self._transport.abort()
        return True

    def get_idle_seconds(self) -> float:
        is_answered = self._response_count == self._request_count and not self._transport.get_write_buffer_size()
        return self._idle_seconds if is_answered and self._parser and self._parser.is_idle else 0.0

    def check_timeouts(self, elapsed: float) -> None:
        timeout = self._group.config.client_timeout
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
            elif self._idle_seconds > (self._group.config.idle_timeout if self._parser else timeout):
                self._leave_direct_mode()
                self._transport.abort()

    def _match_input(self, data: bytes, template: Template) -> bytes:
        """Queue the leading requests of `data` without parsing them in Python, and return the rest."""
        count, rest = self._group.sockets.match_input(data, template, self._id, self._request_count)
        if count:
            self._request_count, self._parsed_count = self._request_count + count, 0
            self._group.on_queued_requests()
        if rest:
            self._template = None
        return rest

    def _enter_direct_mode(self, template: Template) -> None:
        transport = self._transport
        is_writing = self._early_responses or self._edits or self._is_streaming or transport.get_write_buffer_size()
        if self._parser and self._parser.is_idle and not is_writing and not transport.is_closing():
            counts = self._request_count, self._response_count
            self._group.sockets.add_socket(
                self._descriptor, self._id, counts, template, self.handle_mismatch, self._tls_session or 0
            )
            self._is_direct = True
            for sequence in list(self._body_sizes):  # A kernel will send these responses.
                self._release_body(sequence)
            self._update_reading()

    def _leave_direct_mode(self) -> None:
        if self._is_direct:
            self._group.shedder.reclaim_socket(self._descriptor)
        if self._is_direct:
            self._copy_direct_counts()
            self._group.sockets.remove_socket(self._descriptor)
            self._is_direct = False
            self._update_reading()

    def _copy_direct_counts(self) -> None:
        request_count, self._response_count = self._group.sockets.get_counts(self._descriptor)
        if request_count > self._request_count:
            self._request_count, self._parsed_count, self._idle_seconds = request_count, 0, 0.0

    def handle_mismatch(self, data: bytes) -> None:
        """End the direct mode, and parse the input that a kernel has read but could not match."""
        if not data:
            self._group.defer_detachment(self._leave_direct_mode)
            return
        self._leave_direct_mode()
        self._template = None
        self.data_received(data)

    def _write_response(self, response: bytes) -> None:
        if self._edits and (edit := self._edits.pop(self._response_count, None)):
            response = edit.apply_to(response)
        self._transport.write(response)
        if self._write_resumed:
            self._unsent_size += len(response)
            self._count_unsent_bytes(len(response))
        if self._body_sizes:
            self._release_body(self._response_count)
        self._response_count += 1

    def _release_body(self, sequence: int) -> None:
        memory, size = self._body_sizes.pop(sequence, (self._body_memory, 0))
        memory.used -= size

    def _count_unsent_bytes(self, size: int) -> None:
        memory = self._group.read_memory
        memory.used += size
        if size and memory.used > memory.limit:
            self._transport.abort()

    def _pop_early_response(self, sequence: int) -> bytes | _Stream | None:
        response = self._early_responses.pop(sequence, None)
        self._group.read_memory.used -= len(response) if isinstance(response, bytes) else 0
        return response

    async def _write_stream(self, request: HttpRequest, chunks: AsyncGenerator[bytes, None]) -> None:
        has_started, last_chunk = False, b""
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    if self._transport.is_closing():
                        return
                    edit, has_started = self._edits.pop(self._response_count, None), True
                    self._transport.write(edit.apply_to(chunk) if edit else chunk)
                    if self._write_resumed:
                        await self._write_resumed
                    if edit and edit.omits_body:
                        break
        except Exception as error:
            if has_started:
                self._transport.abort()  # The response is incomplete.
                raise
            last_chunk = self._encode_refusal(request, error)
        self._is_streaming = False
        self.send_response(self._response_count, last_chunk)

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

    def _refuse(self, error: Exception) -> None:
        """Answer with `error`, and discard all further input."""
        if self._parser is None:
            return
        self._parser, self._is_input_unread, self._idle_seconds = None, True, 0.0
        self._request_count += 1
        self._edit_response(self._request, self._request_count - 1)
        self.send_response(self._request_count - 1, self._encode_refusal(self._request, error))

    def _encode_refusal(self, request: HttpRequest | None, error: Exception) -> bytes:
        self._handler.record_refusal(request, refusal := convert_error(error))
        return encode_error_response(refusal)

    def _edit_response(self, request: HttpRequest | None, sequence: int) -> None:
        request_id, is_head = (request.get_request_id(), request.method == "HEAD") if request else (b"", False)
        if request_id or is_head or self._parser is None:
            self._edits[sequence] = ResponseEdit(request_id, closes_connection=self._parser is None, omits_body=is_head)

    def _check_body_size(self, size: int) -> None:
        if size > self._body_limit:
            raise BatchTooLargeError(f"the request body exceeds the limit of {self._body_limit} bytes")

    def _update_reading(self) -> None:
        outstanding_count = self._request_count - self._response_count
        must_pause = self._is_direct or self._write_resumed is not None or outstanding_count >= MAX_PIPELINED_REQUESTS
        if must_pause != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = must_pause
            if must_pause:
                self._transport.pause_reading()
            else:
                self._transport.resume_reading()
