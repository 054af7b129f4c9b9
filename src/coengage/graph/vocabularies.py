"""Sets of distinct IDs in index order, which merge in linear time."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.core.rows import Rows
from coengage.graph.gather import take_elements
from coengage.graph.selection import round_up_to_power_of_two
from coengage.graph.sorting import mark_run_starts, sort_lexically
from coengage.jit.arrays import prefetch_element
from coengage.jit.columns import create_struct
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32

_PREFETCH_STEP = 8  # In rows, between a slot, the offsets of its ID, and that ID's bytes.


class Vocabulary(NamedTuple):
    """Distinct IDs in index order: by hash, then by bytes."""

    ids: Rows
    hashes: NDArray[np.uint64]

    def decode_ids(self) -> list[str]:
        return [value.decode() for value in self.ids.to_arrow().to_pylist()]

    def take(self, indexes: NDArray[np.int64]) -> "Vocabulary":
        return Vocabulary(self.ids.take(indexes), self.hashes[indexes])


class _IdColumn(Struct):
    offsets: Array[int]
    data: Bytes
    hashes: Array[int]


@compile_inline
def _are_ids_equal(ids: _IdColumn, first_row: int, second_row: int) -> bool:
    first_start, second_start = ids.offsets[first_row], ids.offsets[second_row]
    size, differing_bits = ids.offsets[first_row + 1] - first_start, 0
    if size != ids.offsets[second_row + 1] - second_start:
        return False
    for position in range(size):
        differing_bits |= ids.data[first_start + position] ^ ids.data[second_start + position]
    return differing_bits == 0


@compile_inline
def _find_first_slot(ids: _IdColumn, row: int, slot_count: int) -> int:
    """The low word chooses, because the IDs of a partition share their high bits."""
    return (ids.hashes[min(row, len(ids.hashes) - 1)] & 0x7FFFFFFF) * slot_count >> 31


@compile_entry
def _number_ids(ids: _IdColumn, slots: Array[UInt32], numbers: Array[UInt32], first_rows: Array[UInt32]) -> int:
    """Number the distinct IDs by their first rows, and return their count. A slot has such a row plus 1, and a tag."""
    count, row_mask = 0, round_up_to_power_of_two(len(numbers) + 1) - 1
    for row in range(len(numbers)):
        prefetch_element(slots, _find_first_slot(ids, row + 3 * _PREFETCH_STEP, len(slots)))
        earlier_row = max((slots[_find_first_slot(ids, row + 2 * _PREFETCH_STEP, len(slots))] & row_mask) - 1, 0)
        prefetch_element(ids.offsets, earlier_row)
        prefetch_element(numbers, earlier_row)
        earlier_row = max((slots[_find_first_slot(ids, row + _PREFETCH_STEP, len(slots))] & row_mask) - 1, 0)
        prefetch_element(ids.data, ids.offsets[earlier_row])
        slot, tag = _find_first_slot(ids, row, len(slots)), ids.hashes[row] >> 8 & 0xFFFFFFFF & ~row_mask
        while slots[slot] and not (
            slots[slot] & ~row_mask == tag and _are_ids_equal(ids, (slots[slot] & row_mask) - 1, row)
        ):
            slot = slot + 1 if slot + 1 < len(slots) else 0
        if slots[slot]:
            numbers[row] = numbers[(slots[slot] & row_mask) - 1]
        else:
            slots[slot], numbers[row], first_rows[count] = tag | row + 1, count, row
            count += 1
    return count


def encode_ids(ids: pa.ChunkedArray) -> tuple[Vocabulary, NDArray[np.uint32]]:
    """Return the vocabulary of `ids` and the index of each. IDs are compared by their bytes."""
    array = ids.cast(pa.large_binary()).combine_chunks()
    hashes, (numbers, rows) = hash_ids(array), np.empty((2, len(array)), np.uint32)
    column, slots = (
        create_struct(_IdColumn, *Rows.from_arrow(array), hashes.view(np.int64)),
        np.zeros(2 * len(array), np.uint32),
    )
    rows = rows[: _number_ids(column, *(Array(UInt32, values) for values in (slots, numbers, rows)))]
    del column, slots
    hashes = take_elements(hashes, rows)
    order = sort_lexically(hashes >> len(rows).bit_length())  # One pass, which leaves few ties.
    hashes, is_start = take_elements(hashes, order), np.ones(len(rows) + 1, np.bool_)
    is_start[:-1] = mark_run_starts(hashes >> len(rows).bit_length())
    if len(ties := np.flatnonzero(~(is_start[:-1] & is_start[1:]))):
        table = pa.table({"hash": hashes[ties], "id": array.take(rows[order[ties]])})
        tie_order = ties[pc.sort_indices(table, [("hash", "ascending"), ("id", "ascending")]).to_numpy()]
        order[ties], hashes[ties] = order[tie_order], hashes[tie_order]
    ranks = np.empty(len(order), np.uint32)
    ranks[order] = np.arange(len(order), dtype=np.uint32)
    return Vocabulary(Rows.from_arrow(array.take(take_elements(rows, order))), hashes), take_elements(ranks, numbers)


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
