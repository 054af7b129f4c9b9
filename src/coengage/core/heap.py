"""The settings of malloc on servers, storage nodes and workers, and the return of freed memory to the system."""

import asyncio
import ctypes
import os
from typing import NoReturn

_TRIM_INTERVAL = 5.0
_LIBC = ctypes.CDLL(None)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -3, -4, -8  # From <malloc.h>.
_MIN_RETAINING_TASK_MEMORY, _WORKER_MMAP_THRESHOLD = 1 << 30, 256 << 10


def configure_allocators() -> None:
    """Unmap the largest buffers when they are freed. By default, each thread of a replay retains its own.

    Call this before the import of Arrow, which selects its readers' pool, and starts a thread that would get an arena.
    """
    os.environ["ARROW_DEFAULT_MEMORY_POOL"] = "system"
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 << 20)  # Above an import's batch, whose buffers would fault in again.
    _LIBC.mallopt(_M_TRIM_THRESHOLD, 128 << 20)
    _LIBC.mallopt(_M_ARENA_MAX, 1)  # `malloc_trim` frees the end of no other arena.


def configure_worker_heap(task_memory: int) -> None:
    """Make malloc reuse large blocks, since page faults on new mappings cost a tenth of a build's CPU time.

    The heap's fragments would exceed a small `task_memory`, so freed blocks are then unmapped.
    """
    _LIBC.mallopt(_M_ARENA_MAX, 1)
    if task_memory >= _MIN_RETAINING_TASK_MEMORY:
        _LIBC.mallopt(_M_MMAP_MAX, 0)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, -1)
    else:
        _LIBC.mallopt(_M_MMAP_THRESHOLD, _WORKER_MMAP_THRESHOLD)


async def trim_heap() -> None:
    await asyncio.to_thread(_LIBC.malloc_trim, 0)


async def trim_heap_periodically() -> NoReturn:
    while True:
        await asyncio.sleep(_TRIM_INTERVAL)
        await trim_heap()
