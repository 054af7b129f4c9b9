"""Decodes the bodies of writes, the cheapest first. Under overload, the most expensive ones are refused undecoded."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from coengage.core.errors import OverloadError
from coengage.roles.server.http.parser import HttpRequest

Decoded = TypeVar("Decoded")

_MAX_INLINE_BODY_BYTES = 1 << 18  # Up to this size, the switch to a thread would cost more than it saves.
_THREAD_COUNT = 2
COMPRESSION_RATIO = 8


class CostQueue:
    """A semaphore that admits the cheapest waiter. Those within a factor of two are admitted in order."""

    def __init__(self, concurrency: int, timeout: float) -> None:
        self._free_count, self._timeout = concurrency, timeout
        self._waiters: list[tuple[int, int, asyncio.Future[None]]] = []
        self._numbers = itertools.count()

    @contextlib.asynccontextmanager
    async def admit_work(self, cost: int) -> AsyncIterator[None]:
        """Raise OverloadError after a wait of `timeout` seconds."""
        loop = asyncio.get_running_loop()
        heapq.heappush(self._waiters, (cost.bit_length(), next(self._numbers), admission := loop.create_future()))
        loop.call_soon(self._admit_waiters)  # The event loop first reads further requests, which may be cheaper.
        try:
            await asyncio.wait([admission], timeout=self._timeout)
            if not admission.done():
                raise OverloadError(f"ingest is overloaded: the body was not decoded within {self._timeout:g} s")
            yield
        finally:
            self._free_count += not admission.cancel()
            loop.call_soon(self._admit_waiters)

    def _admit_waiters(self) -> None:
        while self._waiters and self._free_count:
            if not (admission := heapq.heappop(self._waiters)[2]).cancelled():
                self._free_count -= 1
                admission.set_result(None)


_DECODER_POOL = ThreadPoolExecutor(_THREAD_COUNT, "body-decoder")
_INLINE_QUEUE, _THREAD_QUEUE = CostQueue(concurrency=8, timeout=1.0), CostQueue(_THREAD_COUNT, timeout=8.0)


async def decode_request(request: HttpRequest, body_limit: int, decode: Callable[[bytes, str], Decoded]) -> Decoded:
    """Call `decode` with the decompressed body and its content type."""

    def decode_body() -> Decoded:
        return decode(request.decode_body(body_limit), request.headers.get(b"content-type", b"").decode("latin-1"))

    size, is_compressed = len(request.body), request.is_compressed()
    if size <= _MAX_INLINE_BODY_BYTES and not is_compressed:
        async with _INLINE_QUEUE.admit_work(size):
            return decode_body()
    async with _THREAD_QUEUE.admit_work(size * COMPRESSION_RATIO if is_compressed else size):
        return await asyncio.get_running_loop().run_in_executor(_DECODER_POOL, decode_body)
