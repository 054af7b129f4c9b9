"""The layout of item attributes: a column of 32-bit cells per attribute, indexed by item key.

An attribute's values are numbered in the order of their first use. One store replaces a cell, which is one of:

    below SINGLE_CELL   a bit mask of numbers below MASK_VALUE_COUNT, so that 0 is an item without values
    from SINGLE_CELL    one number
    from SET_CELL       the position of an immutable set of numbers, which all cells with that set share
"""

from typing import Any

from coengage.events.attributes import MAX_ATTRIBUTE_COUNT
from coengage.index.encoded_ids import ID_HEADER_SIZE, get_encoded_size
from coengage.jit.arrays import as_uint32
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import HUGE_PAGE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.jit.vectors import find_first_lane
from coengage.live.id_map import NO_POSITION, Arena, ArenaUsage, IdMap, get_node_id

NUMBER_BITS = 25  # A value's code is its attribute's number above this many bits of its own number.
MAX_DISTINCT_VALUES = 1 << NUMBER_BITS
MASK_VALUE_COUNT = 31
SINGLE_CELL = 1 << MASK_VALUE_COUNT
SET_CELL = SINGLE_CELL + MAX_DISTINCT_VALUES
UNKNOWN_CELL = SET_CELL + NO_POSITION  # The values did not fit. No request that names the attribute gets the item.
# A set is a bitmap of the first values, followed by its other numbers.
BITMAP_WORD_COUNT = 8
BITMAP_VALUE_COUNT = 32 * BITMAP_WORD_COUNT
_MAX_ARENA_SIZE = 30 << 30  # A cell can hold any position.
_ARENA_BYTES_PER_ITEM = 16
_MAX_RANK_COUNT = 1 << 24
_PER_ATTRIBUTE_NAMES = "value_counts", "name_positions", "previous_cells"


class AttributeTotals(Struct):
    # A count of changes, above 32 bits with the key of the item that is being changed, or with NO_INDEX.
    change: int
    changed_attributes: int  # A bit for each attribute of that item whose cell `previous_cells` holds.
    attribute_count: int
    incomplete_attributes: int  # A bit for each attribute with an UNKNOWN_CELL.
    replaced_bytes: int  # In the arena, of the values, sets and members that no cell needs any longer.
    has_replaced_unknown_cell: bool  # By values that fit.
    has_dropped_names: bool  # Any item may then have an attribute that `terms` lacks.


class Attributes(Struct):
    totals: AttributeTotals
    column_length: int
    cells: Array[UInt32]
    replayed_cells: Bytes  # A bitmap of the cells for which the first read of the log has found the last record.
    terms: IdMap  # From an attribute's name to its number, and from "name:value" to the value's code.
    sets: IdMap  # To the number of cells with the set.
    # By attribute.
    value_counts: Array[UInt32]
    name_positions: Array[UInt32]  # Of the names' nodes in `terms`.
    previous_cells: Array[UInt32]
    member_positions: Array[UInt32]  # By code: the position of the value's members (members.py).
    popular_ranks: Array[UInt32]  # By the low bits of a key: the best rank in the popular list, from 1, or 0.


def describe_layout(item_count: int, key_count: int, live_bytes: int) -> dict[str, tuple[Any, int, int]]:
    """Return the regions, in the form of `map_live_state`. None has a page before the first attribute is set."""
    column_length = key_count + -key_count % (HUGE_PAGE_SIZE // 4)
    arena_size = min(live_bytes + _ARENA_BYTES_PER_ITEM * item_count, _MAX_ARENA_SIZE)
    lengths = {
        "cells": (UInt32, MAX_ATTRIBUTE_COUNT * column_length),
        "replayed_cells": (UInt8, MAX_ATTRIBUTE_COUNT * column_length // 8),
        **dict.fromkeys(_PER_ATTRIBUTE_NAMES, (UInt32, MAX_ATTRIBUTE_COUNT)),
        "member_positions": (UInt32, MAX_ATTRIBUTE_COUNT * MAX_DISTINCT_VALUES),
        "popular_ranks": (UInt32, min(1 << item_count.bit_length(), _MAX_RANK_COUNT)),
        **dict.fromkeys(("terms", "sets"), (UInt32, 1 << (arena_size >> 12).bit_length())),
        "attribute_arena": (UInt8, arena_size),
        "attribute_usage": (ArenaUsage, 1),
        "attribute_totals": (AttributeTotals, 1),
    }
    return {name: (element, length, 0) for name, (element, length) in lengths.items()}


def create_attributes(arrays: dict[str, Array[Any]]) -> Attributes:
    arena = Arena(data=arrays["attribute_arena"], usage=ArenaUsage(arrays["attribute_usage"].values.view("u1")))
    return Attributes(
        totals=AttributeTotals(arrays["attribute_totals"].values.view("u1")),
        column_length=len(arrays["cells"]) // MAX_ATTRIBUTE_COUNT,
        replayed_cells=arrays["replayed_cells"],
        **{name: IdMap(arena=arena, buckets=arrays[name]) for name in ("terms", "sets")},
        **{name: arrays[name] for name in ("cells", *_PER_ATTRIBUTE_NAMES, "member_positions", "popular_ranks")},
    )


@compile_inline
def get_column(attributes: Attributes, attribute: int) -> Array[UInt32]:
    return attributes.cells[attributes.column_length * attribute :][: attributes.column_length]


@compile_inline
def get_set_words(attributes: Attributes, cell: int) -> Array[UInt32]:
    encoded_set = get_node_id(attributes.sets, cell - SET_CELL)
    return as_uint32(encoded_set[ID_HEADER_SIZE : get_encoded_size(encoded_set)])


@compile_inline
def contains_element(elements: Array[UInt32], element: int) -> bool:
    is_found = False
    for index in range(len(elements)):
        is_found |= elements[index] == element
    return is_found


@compile_helper
def has_value(attributes: Attributes, cell: int, number: int) -> bool:
    if cell <= UNKNOWN_CELL:
        return cell == SINGLE_CELL + number if cell >= SINGLE_CELL else cell >> min(number, MASK_VALUE_COUNT) & 1 != 0
    words = get_set_words(attributes, cell)
    if number < BITMAP_VALUE_COUNT:
        return words[number >> 5] >> (number & 31) & 1 != 0
    return contains_element(words[BITMAP_WORD_COUNT:], number)


@compile_helper
def _list_bits(word: int, first_number: int, numbers: Array[UInt32]) -> int:
    count = 0
    while word != 0:
        numbers[count] = first_number + find_first_lane(word)
        word, count = word & (word - 1), count + 1
    return count


@compile_helper
def list_values(attributes: Attributes, cell: int, numbers: Array[UInt32]) -> int:
    """Write the numbers of a cell's values, and return how many there are."""
    if cell < SINGLE_CELL:
        return _list_bits(cell, 0, numbers)
    if cell <= UNKNOWN_CELL:
        numbers[0] = cell - SINGLE_CELL
        return int(cell != UNKNOWN_CELL)
    words, count = get_set_words(attributes, cell), 0
    for index in range(BITMAP_WORD_COUNT):
        count += _list_bits(words[index], 32 * index, numbers[count:])
    for index in range(BITMAP_WORD_COUNT, len(words)):
        numbers[count], count = words[index], count + 1
    return count
