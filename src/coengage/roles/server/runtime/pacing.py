"""Limits on a busy server's background work, which would delay its requests.

See journal/decisions/publication/publication-latency.md.
"""

import asyncio
import math
import time
from collections.abc import Callable

from coengage.core.resources import read_core_count

BUSY_RESPONSE_RATE = 1000.0  # Per second. Below this rate, background work runs at full speed.
BYTES_PER_CORE_SECOND = 30e6  # Of downloads, at most.
# The share of that rate halves in each sample interval with congestion. Otherwise it grows by a step, which is the
# smaller one for _CAUTION_SECONDS after congestion. See journal/decisions/publication/server-downloads.md.
MIN_RATE_SHARE, _INITIAL_RATE_SHARE = 0.05, 0.15
_RATE_SHARE_STEP, _CAUTIOUS_STEP, _CAUTION_SECONDS = 0.005, 0.001, 60.0
_MAX_DELAYED_SHARE = 0.01  # Of the responses.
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
        self._response_count, self._delayed_count, self._sampled_at = count_responses(), 0, self._read_time()
        self._is_busy = self._is_congested = False
        self._due_time, self._adjusted_at, self._halved_at = 0.0, 0.0, -math.inf
        self._rate_share = _INITIAL_RATE_SHARE
        self.paced_bytes = 0  # The sum over the calls of `wait_for_bytes` while the server was busy.
        # The node sets these once their sources exist.
        self.is_serving: Callable[[], bool] = lambda: True  # Otherwise the server only forwards and refuses.
        self.is_log_late: Callable[[], bool] = lambda: False
        self.count_delayed_responses: Callable[[], int] = lambda: 0

    def is_busy(self) -> bool:
        now = self._read_time()
        if now - self._sampled_at >= _SAMPLE_INTERVAL:
            response_count, delayed_count = self._count_responses(), self.count_delayed_responses()
            new_count = response_count - self._response_count
            self._is_busy = new_count > BUSY_RESPONSE_RATE * (now - self._sampled_at)
            self._is_congested = delayed_count - self._delayed_count > _MAX_DELAYED_SHARE * new_count
            self._response_count, self._delayed_count, self._sampled_at = response_count, delayed_count, now
        return self._is_busy and self.is_serving()

    def choose_thread_count(self) -> int:
        return count_load_threads(self._core_count, self._process_count, self.is_busy())

    async def wait_for_bytes(self, byte_count: int) -> None:
        if self.is_busy():
            self.paced_bytes += byte_count
            self._adjust_rate(now := self._read_time())
            seconds = byte_count / (self._rate_share * BYTES_PER_CORE_SECOND * self._core_count)
            self._due_time = max(self._due_time, now - _BURST_SECONDS) + seconds
            await asyncio.sleep(self._due_time - now)

    def _adjust_rate(self, now: float) -> None:
        if self._is_congested or self.is_log_late():
            if now - self._halved_at >= _SAMPLE_INTERVAL:
                self._rate_share = max(self._rate_share / 2, MIN_RATE_SHARE)
                self._adjusted_at = self._halved_at = now
        elif now - self._adjusted_at >= _SAMPLE_INTERVAL:
            step = _CAUTIOUS_STEP if now - self._halved_at < _CAUTION_SECONDS else _RATE_SHARE_STEP
            self._rate_share, self._adjusted_at = min(self._rate_share + step, 1), now
