"""Detects the periods in which a process has not read its sockets."""

import asyncio
import math
from typing import NoReturn

from coengage.core.clock import read_clock

_CHECK_INTERVAL, _MIN_STALL_SECONDS = 0.1, 0.25
_CATCH_UP_SECONDS = 1.0  # The connections that waited during a stall are accepted and read within this time.


class StallMonitor:
    def __init__(self) -> None:
        self._checked_at, self._stall_start, self._stall_end = math.inf, 0.0, -math.inf

    async def run(self) -> NoReturn:
        while True:
            self._check_progress()
            await asyncio.sleep(_CHECK_INTERVAL)

    def measure_stall(self, head_received_at: float) -> float:
        """Return the seconds since the start of a stall that may have delayed a request, or 0."""
        if read_clock() - self._checked_at > _MIN_STALL_SECONDS:  # The event loop can read before it runs the timer.
            self._check_progress()
        return read_clock() - self._stall_start if head_received_at < self._stall_end + _CATCH_UP_SECONDS else 0.0

    def _check_progress(self) -> None:
        if (now := read_clock()) - self._checked_at > _MIN_STALL_SECONDS:
            if self._checked_at > self._stall_end + _CATCH_UP_SECONDS:
                self._stall_start = self._checked_at
            self._stall_end = now
        self._checked_at = now
