"""Encoders of the arrays of attribute files."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.ids import hash_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.sorting import Integers, mark_run_starts, sort_lexically
from coengage.index.attributes.cells import (
    LIVE_SET_CELL,
    MAX_SET_SIZE,
    SET_HEADER_SIZE,
    SET_PADDING,
    UNKNOWN_CELL,
    write_set,
)
from coengage.index.attributes.columns import (
    IDS_ARRAY,
    KEYS_ARRAY,
    NAMES_ARRAY,
    SHAPES_ARRAY,
    ColumnShape,
    get_array_name,
)
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, encode_ids
from coengage.index.formats import FORMAT_VERSION
from coengage.jit.arrays import as_int64
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8, UInt32

_VALUES_PER_BUCKET = 2


@compile_entry
def _pack_codes(target: Bytes, width: int, codes: Array[UInt32]) -> None:
    word, bit_count, size = 0, 0, 0
    for row in range(len(codes)):
        word, bit_count = word | codes[row] << bit_count, bit_count + width
        as_int64(target[size:])[0] = word
        word, bit_count, size = word >> (bit_count & -8), bit_count & 7, size + (bit_count >> 3)


@compile_entry
def _write_sets(
    target: Bytes, offsets: Array[int], numbers: Array[UInt32], starts: Array[int], ends: Array[int]
) -> None:
    for row in range(len(starts)):
        offsets[row + 1] = offsets[row] + write_set(target[offsets[row] :], numbers[starts[row] : ends[row]])


def _encode_sets(
    numbers: NDArray[np.uint32], starts: NDArray[np.int64], ends: NDArray[np.int64]
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the array `sets` for the `numbers` from each of `starts` to its end, and the offset of each set in it."""
    data = np.zeros(SET_HEADER_SIZE * len(starts) + 4 * (ends - starts).sum() + MAX_SET_SIZE, np.uint8)
    offsets = np.zeros(len(starts) + 1, np.int64)
    _write_sets(Array(UInt8, data), Array(int, offsets), Array(UInt32, numbers), Array(int, starts), Array(int, ends))
    encoded = Rows(offsets, data).to_arrow().dictionary_encode()
    distinct_sets = Rows.from_arrow(encoded.dictionary)
    if UNKNOWN_CELL + len(distinct_sets.data) >= LIVE_SET_CELL:
        raise InvalidInputError(f"a partition has {len(distinct_sets.data)} bytes of value lists: lower task_memory")
    return np.pad(distinct_sets.data, (1, SET_PADDING)), 1 + distinct_sets.offsets[encoded.indices.to_numpy()]


def encode_cells(shape: ColumnShape, row_count: int, rows: Integers, numbers: NDArray[np.uint32]) -> Arrays:
    """The item at each of `rows` has its element of `numbers`. Those from `shape.value_count` on did not fit."""
    order = sort_lexically(rows, numbers)
    rows, numbers, codes = rows[order], numbers[order], np.zeros(row_count, np.uint32)
    bounds = np.append(np.flatnonzero(mark_run_starts(rows)), len(rows))
    starts, ends = bounds[:-1], bounds[1:]
    is_unknown = numbers[ends - 1] >= shape.value_count
    is_set = (ends - starts > 1) & ~is_unknown & (not shape.has_masks)
    sets, set_offsets = _encode_sets(numbers, starts[is_set], ends[is_set])
    if shape.has_masks:
        codes[rows[starts]] = np.add.reduceat(np.uint32(1) << numbers, starts)
    else:
        codes[rows[starts]] = 1 + np.where(is_unknown, shape.value_count, numbers[starts])
        codes[rows[starts[is_set]]] = 1 + shape.value_count + set_offsets
    width = int(codes.max(initial=0)).bit_length()
    packed_codes = np.zeros(row_count * width // 8 + COPY_SIZE, np.uint8)
    _pack_codes(Array(UInt8, packed_codes), width, Array(UInt32, codes))
    return {"width": np.array([width]), "codes": packed_codes, "sets": sets}


def encode_values(
    terms: Rows, file_count: int, item_counts: Integers, member_counts: Integers, members: Integers
) -> Arrays:
    """`terms` are in hash order, and in one of `file_count` equal ranges of hashes."""
    bucket_count = terms.row_count // _VALUES_PER_BUCKET + 1
    fractions = (hash_rows(terms, 0) >> np.uint64(32)).astype(np.int64) * file_count & 0xFFFFFFFF
    columns = {
        "directory": compute_offsets(np.bincount(fractions * bucket_count >> 32, minlength=bucket_count)),
        "term_offsets": terms.offsets + ID_HEADER_SIZE * np.arange(len(terms.offsets)),
        "item_counts": item_counts,
        "member_offsets": compute_offsets(member_counts),
        "members": members,
    }
    return {"terms": np.array(encode_ids(terms))} | {name: array.astype(np.uint32) for name, array in columns.items()}


def _name_columns(columns: Sequence[Arrays]) -> dict[str, NDArray[np.generic]]:
    return {"format_version": np.array([FORMAT_VERSION])} | {
        get_array_name(attribute, name): array
        for attribute, arrays in enumerate(columns)
        for name, array in arrays.items()
    }


def encode_cell_file(
    items: range, first_registered_key: int, registered_ids: Rows, columns: Sequence[Arrays]
) -> Arrays:
    """`columns` has the result of `encode_cells` for each attribute."""
    keys = [items.start, items.stop, first_registered_key, first_registered_key + registered_ids.row_count]
    return _name_columns(columns) | {KEYS_ARRAY: np.array(keys), IDS_ARRAY: np.array(encode_ids(registered_ids))}


def encode_value_file(index: int, shapes: Mapping[str, ColumnShape], columns: Sequence[Arrays]) -> Arrays:
    """`columns` has the result of `encode_values` for each attribute."""
    names = np.array(encode_ids(Rows.from_buffers([name.encode() for name in shapes])))
    header = {NAMES_ARRAY: names, SHAPES_ARRAY: np.array(list(shapes.values()), np.int64)}
    return _name_columns(columns) | (header if index == 0 else {})
