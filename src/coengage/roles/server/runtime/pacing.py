"""Limits on a busy server's background work, which would delay its requests.

See journal/decisions/publication/publication-latency.md.
"""

import asyncio
import time
from collections.abc import Callable

from coengage.core.resources import read_core_count

BUSY_RESPONSE_RATE = 1000.0  # Per second. Below this rate, background work runs at full speed.
BYTES_PER_CORE_SECOND = 30e6  # Of downloads.
_MAX_THREAD_COUNT = 16  # Half of the largest default executor, which other work needs too.
_SAMPLE_INTERVAL = 0.25
_BURST_SECONDS = 0.01


def count_load_threads(core_count: int, process_count: int, is_busy: bool) -> int:
    return min(max(core_count // 3, 1), process_count) if is_busy else min(core_count, _MAX_THREAD_COUNT)


class Pacer:
    def __init__(
        self, count_responses: Callable[[], int], process_count: int, read_time: Callable[[], float] = time.monotonic
    ) -> None:
        self._count_responses = count_responses
        self._process_count = process_count
        self._read_time = read_time
        self._core_count = read_core_count()
        self._response_count, self._sampled_at = count_responses(), self._read_time()
        self._is_busy = False
        self._due_time = 0.0
        self.paced_bytes = 0  # The sum over the calls of `wait_for_bytes` while the server was busy.

    def is_busy(self) -> bool:
        now = self._read_time()
        if now - self._sampled_at >= _SAMPLE_INTERVAL:
            response_count = self._count_responses()
            self._is_busy = response_count - self._response_count > BUSY_RESPONSE_RATE * (now - self._sampled_at)
            self._response_count, self._sampled_at = response_count, now
        return self._is_busy

    def choose_thread_count(self) -> int:
        return count_load_threads(self._core_count, self._process_count, self.is_busy())

    async def wait_for_bytes(self, byte_count: int) -> None:
        if self.is_busy():
            self.paced_bytes += byte_count
            now, seconds = self._read_time(), byte_count / (BYTES_PER_CORE_SECOND * self._core_count)
            self._due_time = max(self._due_time, now - _BURST_SECONDS) + seconds
            await asyncio.sleep(self._due_time - now)
