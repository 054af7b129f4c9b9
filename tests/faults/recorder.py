"""Clients that append every attempt to a history."""

import contextlib
import time

import aiohttp
import msgspec

from coengage import CoengageError, UnavailableError
from tests.faults.history import Operation

REQUEST_TIMEOUT = 2.0
_FLUSH_INTERVAL = 5.0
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


class Recorder:
    """`summarize` maps a response body to the result that is recorded."""

    def __init__(self, session, history_file):
        self._session, self._history_file = session, history_file
        self._flush_time = 0

    async def send_request(self, kind, key, endpoint, path, summarize=dict, timeout=REQUEST_TIMEOUT, **options):
        operation = Operation(kind, key, "plain", read_time(), endpoint=endpoint)
        method, options["timeout"] = "POST" if "json" in options else "GET", aiohttp.ClientTimeout(timeout)
        try:
            async with self._session.request(method, endpoint + path, **options) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            operation.error = type(error).__name__
        else:
            operation.status = response.status
            if response.ok:
                with _record_malformed_body(operation):
                    operation.result = summarize(msgspec.json.decode(body))
            else:
                operation.error = ("" if "Retry-After" in response.headers else "no Retry-After: ") + body.decode()
        return self.append_operation(operation)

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
