"""Clients that append every attempt to a history."""

import asyncio
import contextlib
import re
import time
from collections import Counter

import aiohttp
import msgspec

from coengage import CoengageError, UnavailableError
from tests.faults.history import Operation

REQUEST_TIMEOUT = 2.0
_FLUSH_INTERVAL = 5.0
_CONTENT_LENGTH = re.compile(rb"content-length: *(\d+)")
_CLOCK_OFFSET = time.time() - time.monotonic()


def read_time():
    """Return Unix seconds that never step."""
    return round(_CLOCK_OFFSET + time.monotonic(), 5)


@contextlib.contextmanager
def _record_malformed_body(operation):
    try:
        yield
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        operation.status, operation.error = 200, f"malformed body: {error}"


def _record_response(operation, status, has_retry_after, body, summarize):
    operation.status = status
    if status < 400:
        with _record_malformed_body(operation):
            operation.result = summarize(msgspec.json.decode(body))
    else:
        operation.error = ("" if has_retry_after else "no Retry-After: ") + body.decode()


async def _read_response(reader):
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    body = await reader.readexactly(int(_CONTENT_LENGTH.search(head)[1]))
    return int(head[9:12]), b"retry-after:" in head, body


def create_trace_config():
    """Return the hook by which a session sets `sent_at`."""

    async def record_send_time(_session, context, _parameters):
        if context.trace_request_ctx:
            context.trace_request_ctx.sent_at = read_time()

    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_chunk_sent.append(record_send_time)
    return trace_config


class Recorder:
    """`summarize` maps a response body to the result that is recorded."""

    def __init__(self, session, history_file):
        self._session, self._history_file = session, history_file
        self._flush_time = 0

    @property
    def api_key(self):
        return self._session.headers["Authorization"].removeprefix("Bearer ")

    async def send_request(self, kind, key, endpoint, path, summarize=dict, timeout=REQUEST_TIMEOUT, **options):
        operation = Operation(kind, key, "plain", read_time(), endpoint=endpoint)
        method, options["timeout"] = "POST" if "json" in options else "GET", aiohttp.ClientTimeout(timeout)
        operation.route = f"{method} {path}"
        try:
            async with self._session.request(
                method, endpoint + path, trace_request_ctx=operation, **options
            ) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            operation.error = type(error).__name__
        else:
            _record_response(operation, response.status, "Retry-After" in response.headers, body, summarize)
        return self.append_operation(operation)

    async def send_pipelined_requests(self, kind, paths_by_key, repeat_count, endpoint, summarize):
        """Send `repeat_count` rounds of requests on one connection. Equal responses share an operation."""
        host, port = endpoint.removeprefix("http://").split(":")
        suffix = f" HTTP/1.1\r\nHost: {host}\r\nAuthorization: {self._session.headers['Authorization']}\r\n\r\n"
        requests = "".join(f"GET {path}{suffix}" for path in paths_by_key.values()).encode()
        start_time, response_counts = read_time(), Counter()
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            async with asyncio.timeout(REQUEST_TIMEOUT):
                reader, writer = await asyncio.open_connection(host, port)
                with contextlib.closing(writer):
                    writer.write(requests * repeat_count)
                    for key in list(paths_by_key) * repeat_count:
                        response_counts[key, await _read_response(reader)] += 1
        for (key, response), count in response_counts.items():
            operation = Operation(kind, key, "plain", start_time, endpoint=endpoint, response_count=count)
            _record_response(operation, *response, summarize)
            self.append_operation(operation)

    async def call_library(self, kind, key, call, summarize=dict, scheduled_time=None):
        """Await the coroutine `call`. Its latency counts from `scheduled_time`."""
        operation = Operation(kind, key, "library", read_time())
        try:
            with _record_malformed_body(operation):
                operation.result, operation.status = summarize(msgspec.to_builtins(await call)), 200
        except CoengageError as error:
            operation.error, operation.status = str(error), 503 if isinstance(error, UnavailableError) else 500
        if operation.result and scheduled_time:
            operation.result["latency"] = round(read_time() - scheduled_time, 4)
        return self.append_operation(operation)

    def append_operation(self, operation):
        operation.end = read_time()
        self._history_file.write(msgspec.json.encode(operation) + b"\n")
        if operation.end > self._flush_time + _FLUSH_INTERVAL:
            self._flush_time = operation.end
            self._history_file.flush()
        return operation.result
