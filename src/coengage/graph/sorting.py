"""Sorts and groups integer keys. NumPy sorts packed (key, position) words with SIMD, far faster than it argsorts."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Integers: TypeAlias = NDArray[np.integer[Any]]


def sort_lexically(*keys: Integers) -> NDArray[np.int64]:
    """Return the stable ascending order of non-negative `keys`. The first key is the most significant."""
    positions = np.arange(len(keys[0]), dtype=np.uint64)
    position_bits = len(positions).bit_length()
    order = None
    for key in reversed(keys):
        for shift in range(0, int(key.max(initial=0)).bit_length(), 64 - position_bits):
            words = (key if order is None else key[order]).astype(np.uint64)
            words >>= shift
            words <<= position_bits
            words |= positions
            words.sort()
            words &= (1 << position_bits) - 1
            order = words.view(np.int64) if order is None else order[words.view(np.int64)]
    return positions.view(np.int64) if order is None else order


def mark_run_starts(*sorted_keys: Integers) -> NDArray[np.bool_]:
    """Return a mask of the positions where any of `sorted_keys` differs from the previous position."""
    is_start = np.zeros(len(sorted_keys[0]), np.bool_)
    is_start[:1] = True
    for key in sorted_keys:
        is_start[1:] |= key[1:] != key[:-1]
    return is_start


def find_distinct(keys: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the sorted distinct `keys`, and each key's index among them."""
    order = sort_lexically(keys)
    sorted_keys = keys[order]
    is_start = mark_run_starts(sorted_keys)
    indexes = np.empty(len(keys), np.int64)
    indexes[order] = np.cumsum(is_start) - 1
    return sorted_keys[is_start], indexes
