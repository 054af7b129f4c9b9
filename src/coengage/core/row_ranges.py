"""Rows that are scattered over many buffers. row_gather.py creates and copies them."""

from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class RowRanges(NamedTuple):
    """Row `i` is the `lengths[i]` bytes at `addresses[i]`."""

    addresses: NDArray[np.int64]
    lengths: NDArray[np.int64]
    owner: object  # Keeps the memory alive.

    def select(self, rows: slice | NDArray[np.int64]) -> "RowRanges":
        return RowRanges(self.addresses[rows], self.lengths[rows], self.owner)

    def split(self, row_counts: Sequence[int]) -> list["RowRanges"]:
        return [self.select(slice(*bounds)) for bounds in pairwise(accumulate(row_counts, initial=0))]


def concatenate_ranges(parts: Sequence[RowRanges]) -> RowRanges:
    addresses = bytearray().join([part.addresses.data for part in parts])
    lengths = bytearray().join([part.lengths.data for part in parts])
    owners = [part.owner for part in parts]
    return RowRanges(np.frombuffer(addresses, np.int64), np.frombuffer(lengths, np.int64), owners)
