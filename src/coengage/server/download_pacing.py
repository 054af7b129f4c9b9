"""A limit on a busy server's downloads, whose network work would otherwise delay its shard reads."""

import asyncio
import os
import time
from collections.abc import Callable

BYTES_PER_CORE_SECOND = 15e6
BUSY_RESPONSE_RATE = 1000.0  # Per second. A server below this rate downloads at full speed.
_SAMPLE_INTERVAL = 0.1
_BURST_SECONDS = 0.01


class DownloadPacer:
    def __init__(self, count_responses: Callable[[], int]) -> None:
        self._count_responses = count_responses
        self._byte_rate = BYTES_PER_CORE_SECOND * len(os.sched_getaffinity(0))
        self._response_count, self._sampled_at = count_responses(), time.monotonic()
        self._is_busy = False
        self._due_time = 0.0

    async def wait_for_bytes(self, byte_count: int) -> None:
        now = time.monotonic()
        if now - self._sampled_at >= _SAMPLE_INTERVAL:
            response_count = self._count_responses()
            self._is_busy = response_count - self._response_count > BUSY_RESPONSE_RATE * (now - self._sampled_at)
            self._response_count, self._sampled_at = response_count, now
        if self._is_busy:
            self._due_time = max(self._due_time, now - _BURST_SECONDS) + byte_count / self._byte_rate
            await asyncio.sleep(self._due_time - now)
