"""The file service's wire formats, and the verified transfer of a body into a file."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeAlias

import aiohttp
import msgspec
import numpy as np
import xxhash

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, write_atomically
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import compute_offsets

UNKNOWN_SIZE = -1  # In a listing: an unreadable file, or an unreadable directory, whose name ends with "/".
BLOCK_SIZE = 2 << 20
_BLOCK_TIMEOUT = 60.0
# A thread waits for the sender between the blocks of a large file, so transfers don't use the default executor.
_TRANSFER_EXECUTOR = ThreadPoolExecutor(256, "file-transfer")

# Requests are MessagePack lists of RangeQuery or RowQuery.
RangeQuery: TypeAlias = tuple[str, int, int]  # name, start, end


class RowQuery(NamedTuple):
    """Rows of several files. Both arrays are uint32."""

    listing: bytes  # From `encode_listing`.
    row_counts: memoryview  # By file.
    rows: memoryview


def encode_listing(files: Sequence[FileReference]) -> bytes:
    return msgspec.msgpack.encode([(file.name, file.checksum) for file in files])


def decode_rows(body: memoryview, row_counts: Sequence[int]) -> list[RowRanges]:
    """Split a multi-get response: the uint32 lengths of all rows, then the rows."""
    lengths = np.frombuffer(body, np.uint32, sum(row_counts))
    offsets, data = compute_offsets(lengths), np.frombuffer(body, np.uint8, offset=lengths.nbytes)
    if offsets[-1] != len(data):
        raise CorruptFileError(f"a multi-get response has {len(data)} bytes of rows, expected {offsets[-1]}")
    return RowRanges(offsets[:-1] + data.ctypes.data, lengths.astype(np.int64), data).split(row_counts)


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

    def verify_blocks(block: list[bytes], has_more: bool) -> Iterator[bytes]:
        digest = xxhash.xxh3_64()
        while True:
            for chunk in block:
                digest.update(chunk)
                yield chunk
            if not has_more:
                break
            block, has_more = asyncio.run_coroutine_threadsafe(read_block(), loop).result(_BLOCK_TIMEOUT)
        if digest.hexdigest() != file.checksum:
            raise CorruptFileError(f"{file.name} has checksum={digest.hexdigest()}, expected {file.checksum}")

    verified_chunks = verify_blocks(*await read_block())
    await loop.run_in_executor(_TRANSFER_EXECUTOR, lambda: write_atomically(path, verified_chunks, sync=sync))
