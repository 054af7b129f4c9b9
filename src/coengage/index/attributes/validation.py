"""Structural checks of attribute files, on which the request kernels rely."""

import numpy as np

from coengage.core.array_file import Arrays
from coengage.events.attributes import MAX_VALUE_COUNT
from coengage.index.attributes.cells import (
    MASK_VALUE_COUNT,
    MAX_DISTINCT_VALUES,
    MAX_SET_SIZE,
    SET_HEADER_SIZE,
    SET_PADDING,
    list_set_values,
    read_code,
)
from coengage.index.attributes.columns import (
    ATTRIBUTE_CAPACITY,
    IDS_ARRAY,
    KEYS_ARRAY,
    MAX_MEMBER_COUNT,
    AttributeFiles,
    ColumnShape,
    get_array_name,
)
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, get_encoded_size, measure_ids
from coengage.index.formats import NO_INDEX
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8, UInt32


def check_attribute_files(files: AttributeFiles, item_count: int) -> None:
    """Raise ValueError or LookupError unless `files` are well-formed."""
    if not (files.cell_files or files.value_files):
        return
    first_items, end_items, first_keys, end_keys = np.array([arrays[KEYS_ARRAY] for arrays in files.cell_files]).T
    starts, ends = np.append(first_items, first_keys), np.append(end_items, end_keys)
    is_contiguous = np.array_equal(starts, [0, *ends[:-1]]) and np.all(starts <= ends)
    if not (is_contiguous and end_items[-1] == item_count and ends[-1] < NO_INDEX):
        raise ValueError("the attribute files have wrong keys")
    if not 0 < len(files.shapes) <= ATTRIBUTE_CAPACITY:
        raise ValueError(f"the attribute files have {len(files.shapes)} names")
    for arrays, id_count in zip(files.cell_files, (end_keys - first_keys).tolist(), strict=True):
        _measure_ids(Array(UInt8, arrays[IDS_ARRAY]), id_count)
    for attribute, shape in enumerate(files.shapes):
        value_count = sum(len(arrays[get_array_name(attribute, "item_counts")]) for arrays in files.value_files)
        if not (
            value_count == shape.value_count <= (MASK_VALUE_COUNT if shape.has_masks else MAX_DISTINCT_VALUES)
            and all(_has_valid_cells(arrays, attribute, shape) for arrays in files.cell_files)
            and all(_has_valid_values(arrays, attribute, ends[-1]) for arrays in files.value_files)
        ):
            raise ValueError(f"the column of the attribute {files.names[attribute]!r} is malformed")


@compile_entry
def _measure_ids(encoded_ids: Bytes, count: int) -> int:
    return measure_ids(encoded_ids, count)


def _has_valid_cells(arrays: Arrays, attribute: int, shape: ColumnShape) -> bool:
    (width,), codes, sets = (arrays[get_array_name(attribute, name)] for name in ("width", "codes", "sets"))
    row_count = int(np.diff(arrays[KEYS_ARRAY])[::2].sum())
    max_width = shape.value_count if shape.has_masks else MASK_VALUE_COUNT
    if not 0 <= width <= max_width or codes.nbytes != row_count * width // 8 + COPY_SIZE:
        return False
    is_set_start, numbers = Array[bool](bool, np.zeros(sets.nbytes, bool)), np.zeros(8 * MAX_SET_SIZE, np.uint32)
    return bool(shape.has_masks) or (
        _mark_set_starts(Array(UInt8, sets), shape.value_count, is_set_start, Array(UInt32, numbers))
        and _are_codes_valid(Array(UInt8, codes), int(width), row_count, shape.value_count, is_set_start)
    )


@compile_entry
def _mark_set_starts(sets: Bytes, value_count: int, is_set_start: Array[bool], numbers: Array[UInt32]) -> bool:
    """Return false if a set is malformed."""
    offset, end = 1, len(sets) - SET_PADDING
    while offset < end:
        size, element_size = get_encoded_size(sets[offset:]), sets[offset + ID_HEADER_SIZE]
        has_whole_elements = element_size <= 4 and (size - SET_HEADER_SIZE) % (element_size or 4) == 0
        if not (has_whole_elements and SET_HEADER_SIZE < size <= min(MAX_SET_SIZE, end - offset)):
            return False
        count = list_set_values(sets[offset:], numbers)
        for index in range(count):
            count *= numbers[index] < value_count
        if not 0 < count <= MAX_VALUE_COUNT:
            return False
        is_set_start[offset], offset = True, offset + size
    return offset == end


@compile_entry
def _are_codes_valid(codes: Bytes, width: int, row_count: int, value_count: int, is_set_start: Array[bool]) -> bool:
    for row in range(row_count):
        offset = read_code(codes, width, row) - value_count - 1
        if offset > 0 and not (offset < len(is_set_start) and is_set_start[offset]):
            return False
    return True


def _has_valid_values(arrays: Arrays, attribute: int, key_count: int) -> bool:
    names = "directory", "term_offsets", "member_offsets", "item_counts", "members"
    directory, term_offsets, member_offsets, item_counts, members = columns = [
        arrays[get_array_name(attribute, name)] for name in names
    ]
    terms = arrays[get_array_name(attribute, "terms")]
    ends = len(item_counts), terms.nbytes - COPY_SIZE, len(members)
    return bool(
        all(column.dtype == np.uint32 for column in columns)
        and all(np.all(offsets[1:] >= offsets[:-1]) for offsets in columns[:3])
        and (directory[-1], term_offsets[-1], member_offsets[-1]) == ends
        and len(directory) > 1
        and len(term_offsets) == len(member_offsets) == len(item_counts) + 1
        and np.all(np.diff(member_offsets) <= MAX_MEMBER_COUNT)
        and members.max(initial=0) < max(key_count, 1)
    )
