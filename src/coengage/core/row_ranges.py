"""Rows that are scattered over many buffers. row_gather.py creates and copies them."""

from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import Rows


class RowTables(NamedTuple):
    """Several `Rows`, as a kernel reads them."""

    descriptors: (
        bytes  # Four int64 values each: the address of the offsets, the row count, the data's address and size.
    )
    owner: object  # Keeps the memory alive.


def describe_tables(tables: Sequence[Rows]) -> RowTables:
    values = [(offsets.ctypes.data, offsets.nbytes // 8 - 1, data.ctypes.data, data.nbytes) for offsets, data in tables]
    return RowTables(np.array(values, np.int64).tobytes(), tables)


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
