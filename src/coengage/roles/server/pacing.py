"""Limits on a busy server's background work, which would delay its requests. See journal/publication-latency.md."""

import asyncio
import time
from collections.abc import Callable

from coengage.core.resources import read_core_count
from coengage.jit.memory import HUGE_PAGE_SIZE
from coengage.roles.server.shared_memory import SharedFile

BUSY_RESPONSE_RATE = 1000.0  # Per second. Below this rate, background work runs at full speed.
BYTES_PER_CORE_SECOND = 15e6  # Of downloads.
MIN_RELEASE_BYTE_RATE = 8e6
_SAMPLE_INTERVAL = 0.25
_RELEASE_INTERVAL = 0.05
_BURST_SECONDS = 0.01


class Pacer:
    def __init__(self, count_responses: Callable[[], int], process_count: int, refresh_interval: float) -> None:
        self._count_responses = count_responses
        self._process_count = process_count
        self._max_release_seconds = refresh_interval / 4  # For each of a version's two files.
        self._core_count = read_core_count()
        self._response_count, self._sampled_at = count_responses(), time.monotonic()
        self._is_busy = False
        self._due_time = 0.0
        self._used_files: set[SharedFile] = set()
        self._released_files: dict[SharedFile, float] = {}  # With their bytes per second, oldest first.
        self._release_task: asyncio.Task[None] | None = None
        self._due_bytes = 0.0  # To be freed in the next step.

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
            self._due_bytes += byte_count
            now, seconds = time.monotonic(), byte_count / (BYTES_PER_CORE_SECOND * self._core_count)
            self._due_time = max(self._due_time, now - _BURST_SECONDS) + seconds
            await asyncio.sleep(self._due_time - now)

    def create_file(self, name: str, size: int = 0) -> SharedFile:
        self._used_files.add(file := SharedFile(name, size))
        return file

    def release_memory(self, file: SharedFile) -> None:
        """Start to free and close `file`. A virtual machine's network can stall while its host reclaims free memory."""
        self._used_files.remove(file)
        self._released_files[file] = max(file.get_allocated_size() / self._max_release_seconds, MIN_RELEASE_BYTE_RATE)
        if self._release_task is None or self._release_task.done():
            self._release_task = asyncio.create_task(self._release_files())

    async def finish_releases(self) -> None:
        await asyncio.gather(*map(self._close_file, list(self._released_files)))

    async def _release_files(self) -> None:
        try:
            await self._release_gradually()
        finally:
            while self._released_files:  # Another file may be released meanwhile.
                await self.finish_releases()

    async def _release_gradually(self) -> None:
        """Free at the files' rates plus that of the downloads, and faster if the size of all files would grow."""
        size_limit, self._due_bytes = self._get_total_size(), 0
        while self._released_files and self.is_busy():
            file, byte_rate = next(iter(self._released_files.items()))
            self._due_bytes = max(self._due_bytes, self._get_total_size() - size_limit)
            if not file.get_allocated_size():
                await self._close_file(file)
            elif self._due_bytes <= 0:
                await asyncio.sleep(_RELEASE_INTERVAL)
                self._due_bytes += byte_rate * _RELEASE_INTERVAL
            else:
                freed_size = file.shrink_unless_mapped(HUGE_PAGE_SIZE)
                self._due_bytes -= freed_size or 0
                await asyncio.sleep(_RELEASE_INTERVAL if freed_size is None else 0)

    def _get_total_size(self) -> int:
        return sum(file.get_allocated_size() for file in (*self._used_files, *self._released_files))

    def _close_file(self, file: SharedFile) -> asyncio.Future[None]:
        del self._released_files[file]
        return asyncio.shield(asyncio.get_running_loop().run_in_executor(None, file.close))
