"""Limits on a busy server's background work, which would delay its requests. See journal/publication-latency.md."""

import asyncio
import os
import time
from collections.abc import Callable

from coengage.core.tasks import cancel_tasks
from coengage.retrieval.memory import HUGE_PAGE_SIZE
from coengage.server.shared_memory import SharedFile

BUSY_RESPONSE_RATE = 1000.0  # Per second. Below this rate, background work runs at full speed.
BYTES_PER_CORE_SECOND = 15e6  # Of downloads.
MIN_RELEASE_BYTE_RATE = 8e6
_SAMPLE_INTERVAL = 0.25
_BURST_SECONDS = 0.01


class Pacer:
    def __init__(self, count_responses: Callable[[], int], process_count: int, refresh_interval: float) -> None:
        self._count_responses = count_responses
        self._process_count = process_count
        self._max_release_seconds = refresh_interval / 4  # For each of a version's two files.
        self._core_count = len(os.sched_getaffinity(0))
        self._response_count, self._sampled_at = count_responses(), time.monotonic()
        self._is_busy = False
        self._due_time = 0.0
        self._releases: set[asyncio.Task[None]] = set()
        self._release_lock = asyncio.Lock()

    def is_busy(self) -> bool:
        now = time.monotonic()
        if now - self._sampled_at >= _SAMPLE_INTERVAL:
            response_count = self._count_responses()
            self._is_busy = response_count - self._response_count > BUSY_RESPONSE_RATE * (now - self._sampled_at)
            self._response_count, self._sampled_at = response_count, now
        return self._is_busy

    def choose_thread_count(self) -> int:
        thread_count = max(self._core_count // 4, 1)
        return min(thread_count, self._process_count) if self.is_busy() else thread_count

    async def wait_for_bytes(self, byte_count: int) -> None:
        if self.is_busy():
            now, seconds = time.monotonic(), byte_count / (BYTES_PER_CORE_SECOND * self._core_count)
            self._due_time = max(self._due_time, now - _BURST_SECONDS) + seconds
            await asyncio.sleep(self._due_time - now)

    async def release_memory(self, file: SharedFile) -> None:
        """Start to free and close `file`. A virtual machine's network can stall while its host reclaims free memory."""
        task = asyncio.create_task(self._release_gradually(file))
        self._releases.add(task)
        task.add_done_callback(self._releases.discard)
        await asyncio.sleep(0)  # A task that is cancelled before it starts would not close the file.

    async def finish_releases(self) -> None:
        await cancel_tasks(*self._releases)

    async def _release_gradually(self, file: SharedFile) -> None:
        try:
            async with self._release_lock:
                byte_rate = max(file.get_allocated_size() / self._max_release_seconds, MIN_RELEASE_BYTE_RATE)
                while self.is_busy() and file.get_allocated_size():
                    freed_size = file.shrink_unless_mapped(HUGE_PAGE_SIZE)
                    await asyncio.sleep(_SAMPLE_INTERVAL if freed_size is None else freed_size / byte_rate)
        finally:
            await asyncio.shield(asyncio.get_running_loop().run_in_executor(None, file.close))
