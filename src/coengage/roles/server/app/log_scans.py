"""Limits on the reads that scan the log in the main process, which also commits writes and feeds the live state."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import ContextVar
from typing import Any, ParamSpec, TypeVar

from coengage.core.errors import OverloadError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.roles.server.http.responses import HttpError

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

MAX_QUEUED_SCANS = 64
QUEUE_TIMEOUT = 5.0
SCAN_TIMEOUT = 120.0
_MAX_PAUSE = 0.25

# Set once the client of the running request has closed its connection.
client_closed_event = ContextVar[asyncio.Event]("client_closed_event")


class _ScanQueue:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._queued_count = 0

    async def run_scan(self, scan: Callable[[], Awaitable[Result]]) -> Result:
        await self._acquire_lock()
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        try:
            async with asyncio.timeout(SCAN_TIMEOUT):
                return await scan()
        except TimeoutError:
            raise UnavailableError(f"the read of the log did not end within {SCAN_TIMEOUT:g} s") from None
        finally:
            if self._queued_count:  # The pause leaves the event loop to writes and to the live state.
                loop.call_later(min(loop.time() - start_time, _MAX_PAUSE), self._lock.release)
            else:
                self._lock.release()

    async def _acquire_lock(self) -> None:
        self._queued_count += 1
        try:
            async with asyncio.timeout(QUEUE_TIMEOUT if self._queued_count <= MAX_QUEUED_SCANS else 0):
                await self._lock.acquire()
        except TimeoutError:
            raise OverloadError("this route scans the log, and a server runs one such request at a time") from None
        finally:
            self._queued_count -= 1


def limit_log_scans(
    scan: Callable[Parameters, Awaitable[Result]],
) -> Callable[Parameters, Coroutine[Any, Any, Result]]:
    """Run one call of `scan` at a time, refuse the excess, and cancel a call whose client has left."""
    queue = _ScanQueue()

    @functools.wraps(scan)
    async def run_limited(*arguments: Parameters.args, **options: Parameters.kwargs) -> Result:
        result = asyncio.create_task(queue.run_scan(lambda: scan(*arguments, **options)))
        client_closed = asyncio.create_task(client_closed_event.get(asyncio.Event()).wait())
        try:
            await asyncio.wait([result, client_closed], return_when=asyncio.FIRST_COMPLETED)
            if not result.done():
                raise HttpError(400, "the connection must stay open until the response")
            return result.result()
        finally:
            await cancel_tasks(result, client_closed)

    return run_limited
