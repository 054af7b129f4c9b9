"""Reads of bbolt, the format of etcd's database: two meta pages, followed by the pages of a copy-on-write tree."""

import os
import re
import struct
import time

from coengage.core.errors import UnavailableError

_META_PAGE = struct.Struct("=24xI28xQQQ")  # The page size, page count, transaction ID and checksum.
_READ_BYTES = 1 << 30  # Linux reads less than 2 GiB per call.
_COPY_ATTEMPT_COUNT, _COPY_RETRY_DELAY = 50, 0.02
# A page stores each key before its value. Unused pages hold earlier values.
_APPLIED_INDEX_PATTERN = re.compile(rb"consistent_index(\0{3}.{5})", re.DOTALL)


def copy_live_database(descriptor: int) -> bytearray:
    """Return a consistent copy of a file that etcd is writing.

    A transaction writes only unused pages and then a meta page, so a copy is valid if no meta page changed meanwhile.
    """
    content = bytearray()
    for _ in range(_COPY_ATTEMPT_COUNT):
        meta_pages = _read_meta_pages(descriptor)
        size = max(page_size * page_count for page_size, page_count, *_ in meta_pages)
        content += bytes(max(size - len(content), 0))
        with memoryview(content) as view:
            for offset in range(0, size, _READ_BYTES):
                os.preadv(descriptor, [view[offset : offset + _READ_BYTES]], offset)
        if _read_meta_pages(descriptor) == meta_pages:
            return content
        time.sleep(_COPY_RETRY_DELAY)
    raise UnavailableError(f"etcd's database changed during each of {_COPY_ATTEMPT_COUNT} copies")


def find_applied_index(content: bytes) -> int:
    """Return an upper bound of the index of the last Raft entry that the database has applied."""
    return max(map(int.from_bytes, _APPLIED_INDEX_PATTERN.findall(content)), default=0)


def _read_meta_pages(descriptor: int) -> list[tuple[int, ...]]:
    page_size, *_ = _META_PAGE.unpack(os.pread(descriptor, _META_PAGE.size, 0))
    return [_META_PAGE.unpack(os.pread(descriptor, _META_PAGE.size, offset)) for offset in (0, page_size)]
