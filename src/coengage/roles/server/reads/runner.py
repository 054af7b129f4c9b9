"""Runs the reads that the batcher doesn't, within the memory budget of all reads and with load shedding."""

import asyncio
import functools
from collections import deque
from collections.abc import AsyncGenerator

from coengage.core.errors import OVERLOAD_DETAIL, OverloadError
from coengage.roles.server.http.connection_group import MemoryBudget
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.route import Route
from coengage.roles.server.reads.retriever import Retriever

_QUEUE_TIMEOUT = 2.0


class ReadRunner:
    def __init__(self, retriever: Retriever, memory: MemoryBudget) -> None:
        self._retriever, self._memory = retriever, memory
        self._get_semaphore = functools.cache(lambda route: asyncio.Semaphore(route.concurrency))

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
        semaphore = self._get_semaphore(route)
        try:
            async with asyncio.timeout(_QUEUE_TIMEOUT):
                await semaphore.acquire()
        except TimeoutError:
            raise OverloadError(OVERLOAD_DETAIL) from None
        try:
            await asyncio.sleep(0)  # A handler may never yield. This limits the work per iteration of the event loop.
            self._memory.check_space(route.response_limit)
            return await route.run_handler(self._retriever, request)
        finally:
            semaphore.release()
