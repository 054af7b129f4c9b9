"""Memory that kernels access by address."""

import mmap
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

CACHE_LINE_SIZE = 64


def define_struct(*integer_fields: str, **typed_fields: DTypeLike) -> np.dtype[np.void]:
    """Return a structured dtype. `integer_fields` are int64, which includes addresses."""
    return np.dtype([*((name, np.int64) for name in integer_fields), *typed_fields.items()], align=True)


def map_private_memory(size: int) -> mmap.mmap:
    """Return zeroed memory whose pages are allocated on first use."""
    return mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)


class Allocator:
    """Keeps the arrays alive whose addresses it hands out."""

    def __init__(self) -> None:
        self._arrays: list[NDArray[Any]] = []

    def pin(self, array: NDArray[Any]) -> int:
        self._arrays.append(array)
        return array.ctypes.data

    def allocate(self, size: int) -> int:
        """Return the address of `size` zero bytes, aligned to a cache line."""
        address = self.pin(np.zeros(size + CACHE_LINE_SIZE, np.uint8))
        return address + -address % CACHE_LINE_SIZE

    def create_struct(self, dtype: np.dtype[np.void], **fields: float) -> int:
        return self.pin(fill_struct(dtype, **fields))


def fill_struct(dtype: np.dtype[np.void], **fields: float) -> NDArray[np.void]:
    """Return an array of one record. Fields that are not given are zero."""
    struct = np.zeros(1, dtype)
    for name, value in fields.items():
        struct[name] = value
    return struct
