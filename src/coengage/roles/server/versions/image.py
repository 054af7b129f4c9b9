"""A verified copy of a shard's files in sealed shared memory, which nothing can write.

See journal/decisions/memory/shard-image.md and journal/decisions/publication/overlapped-load.md.
"""

import asyncio
import contextlib
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from pathlib import Path

from coengage.core.files import FileReference, compute_checksum
from coengage.index.shard_files import compute_image_offsets
from coengage.jit.memory import allocate_huge_pages, map_aligned_file
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.versions.allocator import SharedFileAllocator

CheckFile = Callable[[Path, FileReference], Awaitable[bool]]  # It returns whether the path had the file's content.

_CHUNK_SIZE = 1 << 20
_EXTENT_SIZE = 32 << 20  # Of one call of `allocate_huge_pages`.


class _ImageWriter:
    """Reads files into a mapping. Unlike `pwrite`, that takes no lock on the image, so threads don't wait."""

    def __init__(self, path: Path, files: Sequence[FileReference], thread_count: int) -> None:
        self._memory = map_aligned_file(path, writable=True)
        self._offsets = dict(zip(files, compute_image_offsets(files), strict=False))
        self._extent_locks = [threading.Lock() for _ in range(0, len(self._memory), _EXTENT_SIZE)]
        self._allocated_extents: set[int] = set()
        self._threads = asyncio.Semaphore(thread_count)

    async def copy_file(self, path: Path, file: FileReference) -> bool:
        async with self._threads:
            return await asyncio.to_thread(self._copy_and_verify, path, file)

    def unmap_image(self) -> None:
        del self._memory

    def _copy_and_verify(self, path: Path, file: FileReference) -> bool:
        try:
            return path.stat().st_size == file.size and compute_checksum(self._copy_chunks(path, file)) == file.checksum
        except OSError:
            return False

    def _copy_chunks(self, path: Path, file: FileReference) -> Iterator[memoryview]:
        """Yield the image's own bytes, so that the checksum covers what is served."""
        offset, end = self._offsets[file], self._offsets[file] + file.size
        with path.open("rb", buffering=0) as source:
            while offset < end:
                chunk = self._memory[offset : min(offset + _CHUNK_SIZE - offset % _CHUNK_SIZE, end)].data
                self._allocate_extent(offset // _EXTENT_SIZE)
                if not (size := source.readinto(chunk)):
                    break
                yield chunk[:size]
                offset += size
            os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _allocate_extent(self, extent: int) -> None:
        """Allocating by extent reuses the memory that the previous files had in the page cache."""
        with self._extent_locks[extent]:
            if extent not in self._allocated_extents:
                allocate_huge_pages(self._memory[extent * _EXTENT_SIZE :][:_EXTENT_SIZE])
                self._allocated_extents.add(extent)


@contextlib.asynccontextmanager
async def create_image(
    files: Sequence[FileReference],
    copy_all_files: Callable[[CheckFile], Awaitable[None]],
    pacer: Pacer,
    allocator: SharedFileAllocator,
) -> AsyncIterator[Path]:
    """Yield the path of the image of `files`. `copy_all_files` must call its argument until it succeeds for each."""
    image = allocator.create_file(Path(files[0].name).parts[0], compute_image_offsets(files)[-1])
    try:
        writer = _ImageWriter(image.path, files, pacer.choose_thread_count())
        try:
            await copy_all_files(writer.copy_file)
        finally:  # A traceback must not retain the mapping. After a failure, running threads end at their next chunk.
            await asyncio.to_thread(writer.unmap_image)
        image.seal_content()
        yield image.path
    finally:
        allocator.release_file(image)
