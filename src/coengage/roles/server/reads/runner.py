"""Runs the reads that the batcher doesn't, within the memory budget of all reads and with load shedding."""

import asyncio
import contextlib
import functools
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator

from coengage.core.errors import OVERLOAD_DETAIL, OverloadError
from coengage.roles.server.http.connection_group import MemoryBudget
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.route import Route
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.admission import AdmissionRule

_QUEUE_TIMEOUT = 2.0
_TURN_SECONDS = 0.003


class _RouteQueue:
    """The reads of one route, of which `concurrency` run at once."""

    def __init__(self, concurrency: int) -> None:
        self._semaphore, self._admission, self._length = asyncio.Semaphore(concurrency), AdmissionRule(), 0

    @contextlib.asynccontextmanager
    async def admit_read(self) -> AsyncIterator[None]:
        if self._admission.count_excess(self._length + 1, started_at := time.monotonic()):
            raise OverloadError(OVERLOAD_DETAIL)
        self._length += 1
        try:
            async with asyncio.timeout(_QUEUE_TIMEOUT):
                await self._semaphore.acquire()
        except BaseException as error:
            self._length -= 1
            raise OverloadError(OVERLOAD_DETAIL) if isinstance(error, TimeoutError) else error from None
        try:
            yield
        finally:
            self._semaphore.release()
            self._length -= 1
            self._admission.record_service(1, started_at, time.monotonic(), self._length > 0)


class ReadRunner:
    def __init__(self, retriever: Retriever, memory: MemoryBudget) -> None:
        self._retriever, self._memory = retriever, memory
        self._get_queue = functools.cache(lambda route: _RouteQueue(route.concurrency))
        self._turn_deadline = 0.0  # Or 0 if no read has started in this iteration of the event loop.

    async def answer_read(self, route: Route, request: HttpRequest) -> AsyncGenerator[bytes, None]:
        """Yield the chunks of the response. Each counts toward the budget until the next one is requested."""
        chunks = deque(await self._run_handler(route, request))
        self._memory.used += sum(map(len, chunks))
        try:
            while chunks:
                yield chunks[0]
                self._memory.used -= len(chunks.popleft())
        finally:
            self._memory.used -= sum(map(len, chunks))

    async def _run_handler(self, route: Route, request: HttpRequest) -> list[bytes]:
        async with self._get_queue(route).admit_read():
            await self._wait_for_turn()
            self._memory.check_space(route.response_limit)
            return await route.run_handler(self._retriever, request)

    async def _wait_for_turn(self) -> None:
        """A handler may never yield. This limits the time that reads take in one iteration of the event loop."""
        await asyncio.sleep(0)
        while 0 < self._turn_deadline < time.monotonic():
            await asyncio.sleep(0)
        if not self._turn_deadline:
            self._turn_deadline = time.monotonic() + _TURN_SECONDS
            asyncio.get_running_loop().call_soon(setattr, self, "_turn_deadline", 0.0)
