"""Variable-length rows in flat arrays. Both types can be passed to kernels."""

from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

Buffer: TypeAlias = bytes | bytearray | memoryview
NO_INDEX = 0xFFFFFFFF  # An absent uint32 value: a node index, a cluster code or a degree. Stored formats contain it.


def compute_offsets(lengths: ArrayLike) -> NDArray[np.int64]:
    """Return the 64-bit start offset of each row, followed by the total length."""
    return np.concatenate([np.zeros(1, np.int64), np.cumsum(lengths, dtype=np.int64)])


class Rows(NamedTuple):
    """Byte strings: row `i` is `data[offsets[i]:offsets[i + 1]]`, and `offsets[0]` is 0."""

    offsets: NDArray[np.int64]
    data: NDArray[np.uint8]

    @staticmethod
    def from_buffers(buffers: Sequence[Buffer]) -> "Rows":
        offsets = compute_offsets([len(buffer) for buffer in buffers])
        return Rows(offsets, np.frombuffer(bytearray().join(buffers), np.uint8))

    @staticmethod
    def from_arrow(values: pa.Array | pa.ChunkedArray) -> "Rows":
        """Convert a string or binary array without nulls."""
        array = values.cast(pa.large_binary())
        if isinstance(array, pa.ChunkedArray):
            array = array.chunk(0) if array.num_chunks == 1 else array.combine_chunks()
        if len(array) == 0:
            return Rows.from_buffers([])
        _, offset_buffer, data_buffer = array.buffers()
        offsets = np.frombuffer(offset_buffer, np.int64, len(array) + 1, array.offset * 8)
        return Rows(offsets - offsets[0], np.frombuffer(data_buffer, np.uint8)[offsets[0] : offsets[-1]])

    @property
    def row_count(self) -> int:
        return len(self.offsets) - 1

    def get_row(self, index: int) -> memoryview:
        return self.data[self.offsets[index] : self.offsets[index + 1]].data

    def to_arrow(self) -> pa.LargeBinaryArray:
        buffers = [None, pa.py_buffer(self.offsets), pa.py_buffer(self.data)]
        return pa.Array.from_buffers(pa.large_binary(), self.row_count, buffers)

    def take(self, indexes: ArrayLike) -> "Rows":
        return Rows.from_arrow(self.to_arrow().take(np.asarray(indexes, np.int64)))


class NeighborLists(NamedTuple):
    """Weighted node indexes in CSR form, heaviest first within each row."""

    offsets: NDArray[np.int64]
    indexes: NDArray[np.uint32]
    weights: NDArray[np.float32]
