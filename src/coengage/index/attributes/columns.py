"""Kernel access to a version's attribute files: from an item's key to its cell, and from a value to its items."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coengage.core.array_file import Arrays
from coengage.index.attributes.cells import SINGLE_CELL, UNKNOWN_CELL, read_code
from coengage.index.encoded_ids import COPY_SIZE, are_ids_equal, decode_ids
from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import as_bytes, as_uint32, fill_array, get_array_address
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely, load_i64, prefetch
from coengage.jit.stack import STACK_ARRAY_LENGTH, allocate_stack_array
from coengage.jit.types import Array, Bytes, Int32, Struct, UInt8, UInt32
from coengage.jit.vectors import LANE_COUNT, fill_lanes, load_vector, replace_lanes, store_vector

# A server also meets the names that were released, or first used, after its version's cut.
ATTRIBUTE_CAPACITY = 48
MAX_MEMBER_COUNT = 16_380
NAMES_ARRAY, SHAPES_ARRAY = "attributes.names", "attributes.columns"
KEYS_ARRAY, IDS_ARRAY = "attributes.keys", "attributes.ids"
_ROUTES_PER_PART = 64  # So few keys need a search for their part.


class ColumnShape(NamedTuple):
    value_count: int
    has_masks: bool
    is_incomplete: bool  # Some values have no number, so their items have UNKNOWN_CELL.


class CellPart(Struct):
    end_key: int
    first_key: int  # That of row 0.
    width: int
    codes: Bytes
    sets: Bytes


class ValuePart(Struct):
    first_number: int
    directory: Array[UInt32]
    term_offsets: Array[UInt32]
    terms: Bytes
    item_counts: Array[UInt32]
    member_offsets: Array[UInt32]
    members: Array[UInt32]


class Column(Struct):
    value_count: int
    has_masks: bool
    cell_parts: Array[CellPart]  # The last has all keys without a code.
    routes: Array[Int32]  # Element `key >> route_shift`, or the last one, is the first part that may hold `key`.
    route_shift: int
    value_parts: Array[ValuePart]


class AttributeFiles:
    """The attribute files among a version's decoded `files`. A version may have none."""

    def __init__(self, files: Sequence[Arrays]) -> None:
        """The cell files and the value files are each in hash order."""
        self.cell_files = [arrays for arrays in files if KEYS_ARRAY in arrays]
        self.value_files = [arrays for arrays in files if get_array_name(0, "terms") in arrays]
        shapes = self.value_files[0][SHAPES_ARRAY].tolist() if self.value_files else []
        self.shapes = list(map(ColumnShape._make, shapes))
        self.names = list(decode_ids(self.value_files[0][NAMES_ARRAY].data, len(shapes))) if shapes else []


def get_array_name(attribute: int, name: str) -> str:
    return f"attributes.{attribute}.{name}"


def _create_cell_part(arrays: Arrays, attribute: int, end_key: int, first_key: int) -> CellPart:
    fields = {name: Array[int](UInt8, arrays[get_array_name(attribute, name)]) for name in ("codes", "sets")}
    width = int(arrays[get_array_name(attribute, "width")][0])
    return CellPart(end_key=end_key, first_key=first_key, width=width, **fields)


def _create_value_parts(files: AttributeFiles, attribute: int) -> list[ValuePart]:
    parts, first_number = [], 0
    for arrays in files.value_files:
        fields = {
            name: Array[int](UInt8 if name == "terms" else UInt32, arrays[get_array_name(attribute, name)])
            for name, field in ValuePart.__annotations__.items()
            if field is not int
        }
        parts.append(ValuePart(first_number=first_number, **fields))
        first_number += len(fields["item_counts"])
    return parts


def create_columns(files: AttributeFiles) -> Array[Column]:
    """Return ATTRIBUTE_CAPACITY columns. Those without a name have no values."""
    ranges = []  # Each part's end key, the key of its file's row 0, and its file.
    for arrays in files.cell_files:
        first_item, end_item, first_key, end_key = arrays[KEYS_ARRAY].tolist()
        ranges += [(end_item, first_item, arrays)] * (first_item < end_item)
        ranges += [(end_key, first_key - (end_item - first_item), arrays)] * (first_key < end_key)
    ranges.sort(key=lambda part: part[0])
    end_keys, key_count = [end_key for end_key, _, _ in ranges], ranges[-1][0] if ranges else 0
    shift = (key_count // (_ROUTES_PER_PART * len(ranges) + 1)).bit_length()
    routes = Array.convert(Int32, np.searchsorted(end_keys, np.arange((key_count >> shift) + 2) << shift, side="right"))
    last_part = CellPart(end_key=NO_INDEX + 1, codes=Array(UInt8, bytes(COPY_SIZE)))
    empty_column = Column(cell_parts=Array.from_structs(CellPart, [last_part]), routes=Array.convert(Int32, [0]))
    columns = [empty_column] * ATTRIBUTE_CAPACITY
    for attribute, shape in enumerate(files.shapes):
        cell_parts = [_create_cell_part(arrays, attribute, end_key, first_key) for end_key, first_key, arrays in ranges]
        columns[attribute] = Column(
            value_count=shape.value_count,
            has_masks=shape.has_masks,
            cell_parts=Array.from_structs(CellPart, [*cell_parts, last_part]),
            routes=routes,
            route_shift=shift,
            value_parts=Array.from_structs(ValuePart, _create_value_parts(files, attribute)),
        )
    return Array.from_structs(Column, columns)


@compile_helper
def _search_cell_parts(parts: Array[CellPart], key: int) -> CellPart:
    low, high = 0, len(parts) - 1
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if parts[middle].end_key <= key else (low, middle)
    return parts[low]


@compile_inline
def _find_cell_part(parts: Array[CellPart], routes: Array[Int32], route_shift: int, key: int) -> CellPart:
    part = parts[routes[min(key >> route_shift, len(routes) - 1)]]
    return part if is_likely(key < part.end_key) else _search_cell_parts(parts, key)


@compile_inline
def read_built_cell(column: Column, key: int) -> int:
    part = _find_cell_part(column.cell_parts, column.routes, column.route_shift, key)
    code = read_code(part.codes, part.width, key - part.first_key)
    if code == 0 or column.has_masks:
        return code
    return code - 1 + (SINGLE_CELL if code <= column.value_count else UNKNOWN_CELL - column.value_count)


@compile_inline
def _read_codes(column: Column, keys: Array[UInt32], codes: Array[UInt32]) -> None:
    """The shorter a loop is, the more of its cache misses overlap. A location is a bit's address, above a width."""
    parts, routes, route_shift, locations = column.cell_parts, column.routes, column.route_shift, allocate_stack_array()
    for row in range(len(keys)):
        part = _find_cell_part(parts, routes, route_shift, keys[row])
        bit_address = 8 * get_array_address(part.codes) + (keys[row] - part.first_key) * part.width
        locations[row] = bit_address << 6 | part.width
    for row in range(len(keys)):
        prefetch(locations[row] >> 9)
    for row in range(len(keys)):
        codes[row] = load_i64(locations[row] >> 9) >> (locations[row] >> 6 & 7) & (1 << (locations[row] & 63)) - 1


@compile_helper
def read_built_cells(column: Column, keys: Array[UInt32], cells: Array[UInt32]) -> None:
    """Like `read_built_cell`, in loops whose cache misses overlap. Up to LANE_COUNT further cells are overwritten."""
    value_count = column.value_count
    if len(column.cell_parts) == 1:
        fill_array(as_bytes(cells[: len(keys)]), 0)
        return
    for start in range(0, len(keys), STACK_ARRAY_LENGTH):
        _read_codes(column, keys[start:][:STACK_ARRAY_LENGTH], cells[start:])
    for row in range(0, 0 if column.has_masks else len(keys), LANE_COUNT):
        codes = load_vector(cells, row)
        offsets = replace_lanes(fill_lanes(SINGLE_CELL - 1), codes >= value_count + 1, UNKNOWN_CELL - value_count - 1)
        store_vector(cells, row, replace_lanes(codes + offsets, codes == 0, 0))


@compile_inline
def get_built_set(column: Column, key: int, cell: int) -> Bytes:
    return _find_cell_part(column.cell_parts, column.routes, column.route_shift, key).sets[cell - UNKNOWN_CELL :]


@compile_helper
def find_built_value(column: Column, encoded_term: Bytes, term_hash: int) -> int:
    """Return the number of a "name:value" of the column's attribute, or NO_INDEX."""
    if column.value_count == 0:
        return NO_INDEX
    position = (term_hash >> 32 & 0xFFFFFFFF) * len(column.value_parts)
    part = column.value_parts[position >> 32]
    bucket = (position & 0xFFFFFFFF) * (len(part.directory) - 1) >> 32
    for row in range(part.directory[bucket], part.directory[bucket + 1]):
        if are_ids_equal(encoded_term, part.terms[part.term_offsets[row] :]):
            return part.first_number + row
    return NO_INDEX


@compile_helper
def get_built_members(column: Column, number: int) -> tuple[int, Array[UInt32]]:
    """Return a value's number of items, and its members. A later value than the version's has none."""
    parts = column.value_parts
    if number >= column.value_count:
        return 0, as_uint32(column.cell_parts[0].codes)[:0]
    low, high = 0, len(parts)
    while high - low > 1:
        middle = (low + high) >> 1
        low, high = (middle, high) if parts[middle].first_number <= number else (low, middle)
    part, row = parts[low], number - parts[low].first_number
    return part.item_counts[row], part.members[part.member_offsets[row] : part.member_offsets[row + 1]]
