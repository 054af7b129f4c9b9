"""Applies resolved Conditions to item keys."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.index.encoded_ids import COPY_SIZE, encode_ids
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.lane_gather import gather_lanes
from coengage.jit.types import Array, Bytes, Int32, UInt8, UInt32
from coengage.jit.vectors import (
    ALL_LANES,
    LANE_COUNT,
    count_lanes,
    find_first_lane,
    load_vector,
    replace_lanes,
    store_vector,
)
from coengage.retrieval.attributes.conditions import (
    Clause,
    Conditions,
    are_conditions_current,
    create_conditions,
    resolve_conditions,
)
from coengage.retrieval.attributes.store import (
    BITMAP_WORD_COUNT,
    NUMBER_BITS,
    SET_CELL,
    SINGLE_CELL,
    UNKNOWN_CELL,
    Attributes,
    contains_element,
    get_column,
    get_set_words,
    list_values,
)
from coengage.retrieval.requests import MAX_COUNT, Request

_OUTDATED = -1


@compile_helper
def _match_sets(conditions: Conditions, clause: Clause, lanes: int) -> int:
    """Return those `lanes` of `conditions.lane_cells` whose set has a value of `clause`."""
    found_lanes = 0
    while lanes != 0:
        words, common_bits = get_set_words(conditions.attributes, conditions.lane_cells[find_first_lane(lanes)]), 0
        for index in range(BITMAP_WORD_COUNT):
            common_bits |= words[index] & clause.bitmap[index]
        for index in range(BITMAP_WORD_COUNT, len(words)):
            common_bits |= contains_element(clause.numbers[: clause.number_count], words[index])
        found_lanes |= lanes & -lanes if common_bits else 0
        lanes &= lanes - 1
    return found_lanes


@compile_inline
def _match_clause(conditions: Conditions, clause: Clause, keys: Any, lanes: int, changed_lanes: int) -> int:
    """Return those `lanes` of the vector `keys` that satisfy `clause`. As signed integers, only masks are positive."""
    cells = gather_lanes(clause.cells, 0, keys, lanes)
    if changed_lanes != 0 and conditions.attributes.totals.changed_attributes >> clause.attribute & 1:
        cells = replace_lanes(cells, changed_lanes, conditions.attributes.previous_cells[clause.attribute])
    mask_lanes = cells >= 0
    found_lanes = mask_lanes & (cells & clause.bitmap[0] != 0)
    if mask_lanes != ALL_LANES:
        for index in range(clause.number_count):
            found_lanes |= cells == SINGLE_CELL + clause.numbers[index]
        lanes &= cells != UNKNOWN_CELL
        set_lanes = lanes & ~mask_lanes & (cells >= SET_CELL)
        if set_lanes != 0:
            store_vector(conditions.lane_cells, 0, cells)
            found_lanes |= _match_sets(conditions, clause, set_lanes)
    return lanes & ~found_lanes if clause.is_excluded else lanes & found_lanes


@compile_inline
def _match_lanes(conditions: Conditions, keys: Any, lanes: int) -> int:
    """Several clauses must see one state of an item. During a change, that is the previous one, so they never wait."""
    totals, clauses = conditions.attributes.totals, conditions.clauses[: conditions.clause_count]
    while True:
        change = totals.change if len(clauses) > 1 else -1
        order_memory()
        found_lanes, changed_lanes = lanes, lanes & (keys == change)
        for index in range(len(clauses)):
            found_lanes = _match_clause(conditions, clauses[index], keys, found_lanes, changed_lanes)
        order_memory()
        if len(clauses) <= 1 or totals.change == change:
            return found_lanes


@compile_inline
def _select_first_lanes(count: int) -> int:
    return (1 << min(max(count, 0), LANE_COUNT)) - 1


@compile_helper
def filter_entries(
    conditions: Conditions, keys: Array[UInt32], values: Array[Int32], length: int, prefix_length: int
) -> tuple[int, int]:
    """Move the matches among `length` entries to the front. Return their number, and how many were in the prefix.

    Up to LANE_COUNT further elements are overwritten.
    """
    count = prefix_count = 0
    first_cells = conditions.clauses[0].cells
    for row in range(length):
        prefetch_element(first_cells, keys[row])
    for block in range(0, length, LANE_COUNT):
        block_keys = load_vector(keys, block)
        lanes = _match_lanes(conditions, block_keys, _select_first_lanes(length - block))
        store_lanes(keys, count, block_keys, lanes)
        store_lanes(values, count, load_vector(values, block), lanes)
        count += count_lanes(lanes)
        prefix_count += count_lanes(lanes & _select_first_lanes(prefix_length - block))
    return count, prefix_count


@compile_helper
def list_limited_values(conditions: Conditions, key: int) -> int:
    """Write the item's values after `counted_codes`. Return their end, or -1 if one has reached its `max_per_value`."""
    attributes, codes, counts = conditions.attributes, conditions.counted_codes, conditions.result_counts
    remaining_attributes, end = conditions.limited_attributes, conditions.counted_code_count
    while remaining_attributes != 0:
        attribute, start = find_first_lane(remaining_attributes), end
        cell = get_column(attributes, attribute)[key]
        if cell == UNKNOWN_CELL:
            return -1
        end += list_values(attributes, cell, codes[start:])
        for index in range(start, end):
            codes[index] += attribute << NUMBER_BITS
            if counts[codes[index]] >= conditions.limits[attribute]:
                return -1
        remaining_attributes &= remaining_attributes - 1
    return end


@compile_helper
def admit_item(conditions: Conditions, key: int) -> bool:
    """Count the item as a result and return true, unless one of its values has reached its `max_per_value`."""
    end = list_limited_values(conditions, key)
    for index in range(conditions.counted_code_count, end):
        conditions.result_counts[conditions.counted_codes[index]] += 1
    conditions.counted_code_count = max(end, conditions.counted_code_count)
    return end >= 0


@compile_helper
def admit_entries(conditions: Conditions, keys: Array[UInt32], values: Array[Int32], max_count: int) -> int:
    """Move the first `max_count` entries that `admit_item` accepts to the front, and return their number."""
    count = 0
    for row in range(len(keys)):
        if count == max_count:
            break
        keys[count], values[count] = keys[row], values[row]
        count += admit_item(conditions, keys[row])
    return count


@compile_entry
def select_matching_rows(
    conditions: Conditions, included: Bytes, excluded: Bytes, limits: Bytes, keys: Array[UInt32], rows: Array[Int32]
) -> int:
    """Move the `rows` of the permitted `keys` to the front, and count them. Both have LANE_COUNT spare elements."""
    resolve_conditions(conditions, included, excluded, limits)
    count = 0 if conditions.matches_nothing else filter_entries(conditions, keys, rows, len(keys) - LANE_COUNT, 0)[0]
    count = admit_entries(conditions, keys[:count], rows, MAX_COUNT)
    return count if are_conditions_current(conditions, excluded) else _OUTDATED


def find_permitted_rows(attributes: Attributes, request: Request, keys: NDArray[np.uint32]) -> NDArray[np.int32]:
    """Return the indexes of the ranked `keys` that the request's filters and limits permit."""
    rows = np.arange(len(keys) + LANE_COUNT, dtype=np.int32)
    if not any(lists := request.list_terms()):
        return rows[: len(keys)]
    included, excluded, limits = (Bytes(UInt8, encode_ids(Rows.from_buffers(terms))[:-COPY_SIZE]) for terms in lists)
    conditions, padded_keys = create_conditions(attributes), Array[int](UInt32, np.pad(keys, (0, LANE_COUNT)))
    count = select_matching_rows(conditions, included, excluded, limits, padded_keys, Array(Int32, rows))
    return find_permitted_rows(attributes, request, keys) if count == _OUTDATED else rows[:count]
