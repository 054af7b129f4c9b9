"""Sets of distinct IDs in index order, which merge in linear time."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.core.rows import Rows
from coengage.graph.gather import take_elements
from coengage.graph.sorting import mark_run_starts, sort_lexically
from coengage.jit.intrinsics import compile_entry, compile_inline


class Vocabulary(NamedTuple):
    """Distinct IDs in index order: by hash, then by bytes."""

    ids: Rows
    hashes: NDArray[np.uint64]

    def decode_ids(self) -> list[str]:
        return [value.decode() for value in self.ids.to_arrow().to_pylist()]

    def take(self, indexes: NDArray[np.int64]) -> "Vocabulary":
        return Vocabulary(self.ids.take(indexes), self.hashes[indexes])


def encode_ids(ids: pa.ChunkedArray) -> tuple[Vocabulary, NDArray[np.uint32]]:
    """Return the vocabulary of `ids` and the index of each. IDs are compared by their bytes."""
    encoded = ids.cast(pa.large_binary()).combine_chunks().dictionary_encode()
    hashes = hash_ids(encoded.dictionary)
    order = sort_lexically(hashes)
    if not mark_run_starts(hashes[order]).all():
        table = pa.table({"hash": hashes, "id": encoded.dictionary})
        order = pc.sort_indices(table, [("hash", "ascending"), ("id", "ascending")]).to_numpy()
    ranks = np.empty(len(order), np.uint32)
    ranks[order] = np.arange(len(order), dtype=np.uint32)
    return Vocabulary(Rows.from_arrow(encoded.dictionary.take(order)), hashes[order]), ranks[encoded.indices.to_numpy()]


@compile_inline
def _compare_ids(left: Vocabulary, left_index: int, right: Vocabulary, right_index: int) -> int:
    """Return a negative number if the left ID is first, and 0 if they are equal."""
    if left.hashes[left_index] != right.hashes[right_index]:
        return -1 if left.hashes[left_index] < right.hashes[right_index] else 1
    left_start, right_start = left.ids.offsets[left_index], right.ids.offsets[right_index]
    left_size, right_size = (
        left.ids.offsets[left_index + 1] - left_start,
        right.ids.offsets[right_index + 1] - right_start,
    )
    for position in range(min(left_size, right_size)):
        difference = np.int64(left.ids.data[left_start + position]) - right.ids.data[right_start + position]
        if difference:
            return int(difference)
    return int(left_size - right_size)


@compile_entry
def _merge_ids(
    left: Vocabulary,
    right: Vocabulary,
    hashes: NDArray[np.uint64],
    left_indexes: NDArray[np.uint32],
    right_indexes: NDArray[np.uint32],
) -> int:
    """Write the union's `hashes`, and the index in it of each ID of both sides. Return its size."""
    left_index = right_index = count = np.int64(0)
    while left_index < len(left.hashes) or right_index < len(right.hashes):
        if left_index < len(left.hashes) and right_index < len(right.hashes):
            order = _compare_ids(left, int(left_index), right, int(right_index))
        else:
            order = -1 if left_index < len(left.hashes) else 1
        if order <= 0:
            left_indexes[left_index], hashes[count] = count, left.hashes[left_index]
            left_index += 1
        if order >= 0:
            right_indexes[right_index], hashes[count] = count, right.hashes[right_index]
            right_index += 1
        count += 1
    return int(count)


def merge_vocabularies(
    left: Vocabulary, right: Vocabulary
) -> tuple[Vocabulary, NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the union, and the index in it of each ID of `left` and of `right`."""
    hashes = np.empty(len(left.hashes) + len(right.hashes), np.uint64)
    indexes = np.empty(len(hashes), np.uint32)
    left_indexes, right_indexes = np.split(indexes, [len(left.hashes)])
    count = _merge_ids(left, right, hashes, left_indexes, right_indexes)
    sources = np.empty(count, np.int64)
    sources[indexes] = np.arange(len(indexes))
    ids = pa.concat_arrays([left.ids.to_arrow(), right.ids.to_arrow()]).take(sources)
    return Vocabulary(Rows.from_arrow(ids), hashes[:count]), left_indexes, right_indexes


@compile_entry
def _mark_indexes(indexes: NDArray[np.uint32], is_used: NDArray[np.bool_]) -> None:
    for index in indexes:
        is_used[index] = True


def select_marked_ids(
    vocabulary: Vocabulary, is_used: NDArray[np.bool_], indexes: NDArray[np.uint32]
) -> tuple[Vocabulary, NDArray[np.uint32]]:
    """Return the used IDs, and `indexes` as they refer to those."""
    if is_used.all():
        return vocabulary, indexes
    used_indexes, new_indexes = np.flatnonzero(is_used), np.empty(len(is_used), np.uint32)
    new_indexes[used_indexes] = np.arange(len(used_indexes), dtype=np.uint32)
    return vocabulary.take(used_indexes), take_elements(new_indexes, indexes)


def select_used_ids(vocabulary: Vocabulary, indexes: NDArray[np.uint32]) -> tuple[Vocabulary, NDArray[np.uint32]]:
    _mark_indexes(indexes, is_used := np.zeros(len(vocabulary.hashes), np.bool_))
    return select_marked_ids(vocabulary, is_used, indexes)
