"""A verified copy of a shard's files in sealed shared memory, which nothing can write.

See journal/decisions/memory/shard-image.md.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, compute_checksum
from coengage.index.shard_files import compute_image_offsets
from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_huge_pages, map_aligned_file
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions.allocator import SharedFileAllocator

_CHUNK_SIZE = 1 << 20
_EXTENT_SIZE = 32 << 20  # The files that start in one extent share a call of `allocate_huge_pages`.


@contextlib.asynccontextmanager
async def create_image(
    files: Sequence[FileReference], directory: Path, pacer: Pacer, allocator: SharedFileAllocator
) -> AsyncIterator[Path]:
    """Yield the path of the image of `files`. Raise CorruptFileError if a copy in `directory` is not intact."""
    size = compute_image_offsets(files)[-1]
    image = allocator.create_file(Path(files[0].name).parts[0], size)
    copy = asyncio.create_task(asyncio.to_thread(_fill_image, image, files, directory, pacer.choose_thread_count()))
    try:
        await asyncio.shield(copy)
        yield image.path
    finally:
        # Its threads must not write to a reused descriptor. The callback also runs after a second cancellation.
        copy.add_done_callback(lambda _: allocator.release_file(image))
        await asyncio.wait([copy])


def _fill_image(image: SharedFile, files: Sequence[FileReference], directory: Path, thread_count: int) -> None:
    memory = map_aligned_file(image.path, writable=False)
    offsets = compute_image_offsets(files)

    def fill_extent(indexes: list[int]) -> None:
        # Allocating by extent reuses the memory that the previous files had in the page cache.
        start, end = offsets[indexes[0]], offsets[indexes[-1] + 1]
        allocate_huge_pages(memory[start - start % HUGE_PAGE_SIZE : end + -end % HUGE_PAGE_SIZE])
        for index in indexes:
            file = files[index]
            if compute_checksum(_copy_chunks(directory / file.name, image.descriptor, offsets[index])) != file.checksum:
                raise CorruptFileError(f"file {file.name} does not have checksum={file.checksum}")

    extents = itertools.groupby(range(len(files)), lambda index: offsets[index] // _EXTENT_SIZE)
    with ThreadPoolExecutor(thread_count, "shard-image") as executor:
        list(executor.map(fill_extent, [list(indexes) for _, indexes in extents]))
    image.seal_content()


def _copy_chunks(path: Path, descriptor: int, offset: int) -> Iterator[bytes]:
    """Copy `path` to `offset` in `descriptor`, and yield the bytes that were written."""
    with path.open("rb", buffering=0) as source:
        while chunk := source.read(_CHUNK_SIZE):
            yield chunk[: os.pwrite(descriptor, chunk, offset)]
            offset += len(chunk)
        os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
