"""Both ends of the requests that a request process passes to the main process.

Bodies cross the control channel one chunk per call, so that a large one delays no other call.
"""

import asyncio
import itertools
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import replace

from coengage.core.errors import UnavailableError
from coengage.roles.server.app.log_scans import client_closed_event
from coengage.roles.server.app.storage_outage import explain_refusal
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import CHUNK_SIZE, convert_error, encode_error_response
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.processes.control_channel import ControlChannel, Handlers

_CLIENT_CHECK_INTERVAL = 0.5


class MainProcessClient:
    def __init__(self, channel: ControlChannel) -> None:
        self._channel = channel
        self._request_ids = itertools.count()

    async def send_request(
        self, request: HttpRequest, has_client_closed: Callable[[], bool] = lambda: False
    ) -> AsyncGenerator[bytes, None]:
        """Yield the chunks of the response."""
        request_id, body, has_more = next(self._request_ids), request.body, True
        last_start, loop = len(body) - len(body) % CHUNK_SIZE, asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check_client() -> None:
            nonlocal timer
            if has_client_closed():
                self._channel.call("report_closed_client", request_id)
            timer = loop.call_later(_CLIENT_CHECK_INTERVAL, check_client)

        timer = loop.call_later(_CLIENT_CHECK_INTERVAL, check_client)
        try:
            for start in range(0, last_start, CHUNK_SIZE):
                await self._channel.call("append_body", request_id, body[start : start + CHUNK_SIZE])
            call = self._channel.call("handle_request", request_id, replace(request, body=body[last_start:]))
            while reply := await call:
                chunk, has_more = reply
                yield chunk
                if not has_more:
                    return
                call = self._channel.call("read_response", request_id)
            raise UnavailableError("the server's main process did not answer")
        finally:
            timer.cancel()
            if has_more:
                self._channel.call("discard_request", request_id)


class MainProcessService:
    """Answers the calls of one MainProcessClient."""

    def __init__(
        self, routes: RouteTable, context: object, find_cause: Callable[[], Awaitable[str | None]] | None = None
    ) -> None:
        """`find_cause` follows an API route's UnavailableError, and may return a better message."""
        self._routes, self._context, self._find_cause = routes, context, find_cause
        self._bodies: dict[int, bytearray] = defaultdict(bytearray)
        self._responses: dict[int, deque[bytes]] = {}
        self._closed_events: dict[int, asyncio.Event] = {}  # Of the running handlers.
        methods = (
            self.append_body,
            self.handle_request,
            self.report_closed_client,
            self.read_response,
            self.discard_request,
        )
        self.handlers: Handlers = {method.__name__: method for method in methods}

    async def append_body(self, request_id: int, chunk: bytearray) -> None:
        self._bodies[request_id] += chunk

    async def handle_request(self, request_id: int, request: HttpRequest) -> tuple[bytes, bool]:
        client_closed_event.set(self._closed_events.setdefault(request_id, asyncio.Event()))
        try:
            await self.append_body(request_id, request.body)
            request.body = self._bodies.pop(request_id)
            chunks = await self._routes.get_route(request).run_handler(self._context, request)
        except Exception as error:
            refusal = convert_error(error)
            refusal = await explain_refusal(refusal, request.path, self._find_cause) if self._find_cause else refusal
            chunks = [encode_error_response(refusal)]
        del self._closed_events[request_id]
        self._responses[request_id] = deque(chunks)
        return await self.read_response(request_id)

    async def report_closed_client(self, request_id: int) -> None:
        if event := self._closed_events.get(request_id):
            event.set()

    async def read_response(self, request_id: int) -> tuple[bytes, bool]:
        """Return the next chunk, and whether more follow."""
        chunks = self._responses[request_id]
        if len(chunks) == 1:
            del self._responses[request_id]
        return chunks.popleft(), bool(chunks)

    async def discard_request(self, request_id: int) -> None:
        self._bodies.pop(request_id, None)
        self._responses.pop(request_id, None)
