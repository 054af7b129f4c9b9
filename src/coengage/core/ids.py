"""Hashing of external IDs. Stored formats depend on this hash, so it must never change."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.core.slots import SLOT_BITS
from coengage.jit.compile import compile_kernel


@compile_kernel()
def mix_bits(value: np.uint64) -> np.uint64:
    """Apply the SplitMix64 finalizer, a bijection on 64-bit integers."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@compile_kernel(_nrt=False)
def hash_bytes(data: NDArray[np.uint8], start: int, end: int, seed: int) -> np.uint64:
    """Hash `data[start:end]`. Seed 0 gives an ID's slot and index order."""
    state = np.uint64((seed << 32) + end - start + 1) * np.uint64(0x9E3779B97F4A7C15)
    for word_start in range(start, end, 8):
        word = np.uint64(0)
        for index in range(min(8, end - word_start)):
            word |= np.uint64(data[np.uint64(word_start + index)]) << np.uint64(8 * index)
        state = mix_bits(state ^ word)
    return state


@compile_kernel()
def hash_rows(rows: Rows, seed: int) -> NDArray[np.uint64]:
    hashes = np.empty(len(rows.offsets) - 1, np.uint64)
    for row in range(len(hashes)):
        hashes[row] = hash_bytes(rows.data, rows.offsets[row], rows.offsets[row + 1], seed)
    return hashes


def hash_ids(ids: pa.Array | pa.ChunkedArray, seed: int = 0) -> NDArray[np.uint64]:
    rows = Rows.from_arrow(ids)
    rows.data.flags.writeable = False  # Otherwise the first immutable buffer would load a second specialization.
    return hash_rows(rows, seed)


def get_slots(hashes: NDArray[np.uint64]) -> NDArray[np.uint8]:
    return (hashes >> np.uint64(64 - SLOT_BITS)).astype(np.uint8)
