"""The file service's wire formats, and the verified transfer of a body into a file."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeAlias

import aiohttp

from coengage.core.files import FileReference, write_atomically
from coengage.transport.files.store import verify_chunks

BLOCK_SIZE = 2 << 20
_BLOCK_TIMEOUT = 60.0
# A thread waits for the sender between the blocks of a large file, so transfers don't use the default executor.
_TRANSFER_EXECUTOR = ThreadPoolExecutor(256, "file-transfer")

# Requests are MessagePack lists of RangeQuery.
RangeQuery: TypeAlias = tuple[str, int, int]  # name, start, end


async def iterate_chunks(stream: aiohttp.StreamReader) -> AsyncIterator[bytes]:
    """Yield a body of known length as it was received. `iter_any` would copy the chunks to join them."""
    while chunk := (await stream.readchunk())[0]:
        yield chunk


async def receive_file(chunks: AsyncIterator[bytes], file: FileReference, path: Path, *, sync: bool) -> None:
    """Write `chunks` to `path` atomically, or raise CorruptFileError if they don't match `file`."""
    loop = asyncio.get_running_loop()

    async def read_block() -> tuple[list[bytes], bool]:
        """Return about BLOCK_SIZE bytes, and whether more may follow."""
        block, size = [], 0
        async with asyncio.timeout(_BLOCK_TIMEOUT):
            while size < BLOCK_SIZE and (chunk := await anext(chunks, None)) is not None:
                block.append(chunk)
                size += len(chunk)
        return block, size >= BLOCK_SIZE

    def iterate_blocks(block: list[bytes], has_more: bool) -> Iterator[bytes]:
        yield from block
        while has_more:
            block, has_more = asyncio.run_coroutine_threadsafe(read_block(), loop).result(_BLOCK_TIMEOUT)
            yield from block

    verified_chunks = verify_chunks(iterate_blocks(*await read_block()), file)
    await loop.run_in_executor(_TRANSFER_EXECUTOR, lambda: write_atomically(path, verified_chunks, sync=sync))
