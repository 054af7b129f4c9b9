"""Memory that kernels access by address."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import sys
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.jit.types import Array, get_size

CACHE_LINE_SIZE = 64
HUGE_PAGE_SIZE = 2 << 20
_HAS_HUGE_PAGES = hasattr(mmap, "MADV_HUGEPAGE")  # Only on Linux.
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_MAP_NORESERVE = 0x4000 if sys.platform == "linux" else 0  # Other systems give this bit another meaning.
_LIBC = ctypes.CDLL(None, use_errno=True)  # The mmap module takes no address, and holds the GIL during madvise.
_LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
_LIBC.mmap.restype = ctypes.c_void_p
_LIBC.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_LIBC.mincore.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p]


def map_private_memory(size: int) -> mmap.mmap:
    """Return zeroed memory whose pages are allocated on first use."""
    return mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | _MAP_NORESERVE)


def map_huge_pages(size: int) -> mmap.mmap:
    """Return private memory that is allocated in huge pages, if Linux has them. The first two are allocated now."""
    memory = map_private_memory(size + -size % HUGE_PAGE_SIZE)
    if _HAS_HUGE_PAGES:
        with contextlib.suppress(OSError):
            memory.madvise(mmap.MADV_HUGEPAGE)
    np.frombuffer(memory, np.uint8)[: 2 * HUGE_PAGE_SIZE : mmap.PAGESIZE] = 0
    return memory


def allocate_array(element: Any, length: int) -> Array[Any]:
    """Return `length` zeroed elements, whose pages are allocated on first use."""
    size = length * get_size(element)
    return Array(element, memoryview(map_private_memory(max(size, 1)))[:size])


def map_aligned_file(path: Path, *, writable: bool) -> NDArray[np.uint8]:
    """Map all of `path`, shared, at a multiple of HUGE_PAGE_SIZE. Only such a mapping can use the file's huge pages."""
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
    with path.open("r+b" if writable else "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # Lasts as long as the mapping, and defers truncation.
        size = os.fstat(file.fileno()).st_size
        reservation = mmap.mmap(-1, size + HUGE_PAGE_SIZE, mmap.MAP_PRIVATE | _MAP_NORESERVE, protection)
        memory = np.frombuffer(reservation, np.uint8)  # Its release also unmaps the file.
        memory = memory[-memory.ctypes.data % HUGE_PAGE_SIZE :][:size]
        address = memory.ctypes.data
        if _LIBC.mmap(address, size, protection, mmap.MAP_SHARED | _MAP_FIXED, file.fileno(), 0) != address:
            raise OSError(ctypes.get_errno(), f"cannot map {size} bytes of {path}")
    return memory


def allocate_huge_pages(memory: NDArray[np.uint8]) -> None:
    """Ask Linux 6.1 or later for huge pages in aligned shared `memory`, whose content is kept.

    Call it rarely. Linux waits for all CPUs while it holds this process's memory map lock, so a thread that
    allocates meanwhile blocks with the GIL held. See journal/measurements/cluster/cluster-size.md.
    """
    if _HAS_HUGE_PAGES:
        memory[::HUGE_PAGE_SIZE].sum()  # It skips a range without any page.
        _LIBC.madvise(memory.ctypes.data, len(memory), _MADV_COLLAPSE)


def touch_resident_pages(memory: NDArray[np.uint8]) -> None:
    """Add the pages that other processes have allocated to this process's page table. `memory` is page-aligned."""
    pages = memory[:: mmap.PAGESIZE]
    is_resident = np.zeros(len(pages), np.bool_)
    _LIBC.mincore(memory.ctypes.data, len(memory), is_resident.ctypes.data)
    pages[is_resident].sum()
