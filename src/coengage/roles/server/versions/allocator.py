"""Owns the shared memory of versions, and frees it gradually while the server is busy.

A virtual machine's network can stall while its host reclaims much free memory.
See journal/decisions/publication/publication-latency.md.
"""

import asyncio

from coengage.jit.memory import HUGE_PAGE_SIZE
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.runtime.shared_memory import SharedFile

MIN_RELEASE_BYTE_RATE = 8e6
_RELEASE_INTERVAL = 0.05
_UNMAP_TIMEOUT = 30.0  # A paused request process is replaced within this time.


class SharedFileAllocator:
    def __init__(self, pacer: Pacer, refresh_interval: float) -> None:
        self._pacer = pacer
        self._max_release_seconds = refresh_interval / 4  # For each of a version's two files.
        self._used_files: set[SharedFile] = set()
        self._released_files: dict[SharedFile, float] = {}  # With their bytes per second, next to be freed first.
        self._release_task: asyncio.Task[None] | None = None

    def create_file(self, name: str, size: int = 0) -> SharedFile:
        self._used_files.add(file := SharedFile(name, size))
        return file

    def release_file(self, file: SharedFile) -> None:
        """Start to free and close `file`."""
        self._used_files.remove(file)
        self._released_files[file] = max(file.get_allocated_size() / self._max_release_seconds, MIN_RELEASE_BYTE_RATE)
        if self._release_task is None or self._release_task.done():
            self._release_task = asyncio.create_task(self._release_files())

    async def finish_releases(self) -> None:
        """Return once the released files' memory is free. Closing a file that a process still maps frees none."""
        deadline = (loop := asyncio.get_running_loop()).time() + _UNMAP_TIMEOUT
        while not all(file.lock_unless_mapped() for file in self._released_files) and loop.time() < deadline:
            await asyncio.sleep(_RELEASE_INTERVAL)
        await self._close_released_files()

    async def _close_released_files(self) -> None:
        await asyncio.gather(*map(self._close_file, list(self._released_files)))

    async def _release_files(self) -> None:
        try:
            while self._released_files:  # Another file may be released meanwhile.
                await self._release_gradually()
                await self.finish_releases()
        finally:
            await self._close_released_files()

    async def _release_gradually(self) -> None:
        """Free at the files' rates plus that of the downloads, and faster if the size of all files would grow."""
        size_limit, downloaded_bytes = self.get_total_size(), self._pacer.paced_bytes
        due_bytes = 0.0  # To be freed before the next sleep.
        while self._released_files and self._pacer.is_busy():
            file, byte_rate = next(iter(self._released_files.items()))
            due_bytes += self._pacer.paced_bytes - downloaded_bytes
            downloaded_bytes = self._pacer.paced_bytes
            due_bytes = max(due_bytes, self.get_total_size() - size_limit)
            if not file.get_allocated_size():
                await self._close_file(file)
            elif due_bytes <= 0:
                await asyncio.sleep(_RELEASE_INTERVAL)
                due_bytes += byte_rate * _RELEASE_INTERVAL
            else:
                freed_size = file.shrink_unless_mapped(HUGE_PAGE_SIZE)
                due_bytes -= freed_size or 0
                if freed_size is None:  # The later files must not wait for a mapped one.
                    self._released_files[file] = self._released_files.pop(file)
                await asyncio.sleep(_RELEASE_INTERVAL if freed_size is None else 0)

    def get_total_size(self) -> int:
        return sum(file.get_allocated_size() for file in (*self._used_files, *self._released_files))

    def _close_file(self, file: SharedFile) -> asyncio.Future[None]:
        del self._released_files[file]
        return asyncio.shield(asyncio.get_running_loop().run_in_executor(None, file.close))
