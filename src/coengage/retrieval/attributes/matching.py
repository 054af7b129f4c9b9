"""Applies resolved Conditions to item keys.

One cell suffices to reject an item, because it belongs to the item's state before or after a concurrent change.
To accept an item, all cells must belong to one state.
"""

from typing import Any

from coengage.index.attributes.cells import MAX_DISTINCT_VALUES, SET_PADDING, UNKNOWN_CELL, intersects_set
from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.lane_compression import store_lanes
from coengage.jit.lane_gather import gather_lanes
from coengage.jit.lane_loads import permute_lanes
from coengage.jit.types import Array, Int32, UInt32
from coengage.jit.vectors import LANE_COUNT, count_lanes, find_first_lane, load_vector
from coengage.retrieval.attributes.conditions import (
    Conditions,
    add_code,
    contains_code,
    get_bitmap,
    get_filtered_attributes,
)
from coengage.retrieval.attributes.store import (
    get_set,
    get_value_code,
    list_values,
    read_cell,
    read_cells,
    select_first_lanes,
)


@compile_inline
def find_inline_values(bitmap: Array[UInt32], word_count: int, cells: Any, lanes: int) -> int:
    """Return those `lanes` of the vector `cells` whose mask or single value is in an attribute's `bitmap`."""
    indexes = (cells & (MAX_DISTINCT_VALUES - 1)) >> 5
    single_lanes = lanes & (cells <= UNKNOWN_CELL - 1) & (indexes <= word_count - 1)
    if word_count > LANE_COUNT:
        words = gather_lanes(bitmap, 0, indexes, single_lanes)
    else:
        words = permute_lanes(load_vector(bitmap, 0), indexes)
    mask_lanes = lanes & (cells >= 0)  # As signed integers, only masks are positive.
    return mask_lanes & (cells & bitmap[0] != 0) | single_lanes & ((words >> (cells & 31)) & 1 != 0)


@compile_helper
def _match_sets(conditions: Conditions, attribute: int, keys: Array[UInt32], cells: Array[UInt32], lanes: int) -> int:
    """Return those `lanes` of the first `cells` whose sets satisfy the conditions on `attribute`."""
    required, rejected = get_bitmap(conditions.required, attribute), get_bitmap(conditions.rejected, attribute)
    lacks_required = conditions.required.attributes >> attribute & 1 == 0
    has_rejected, found_lanes = conditions.rejected.attributes >> attribute & 1 != 0, 0
    while lanes != 0:
        lane, lanes = find_first_lane(lanes), lanes & (lanes - 1)
        encoded_set = get_set(conditions.attributes, attribute, keys[lane], cells[lane])
        is_required = lacks_required or intersects_set(encoded_set, required)
        found_lanes |= int(is_required & (not (has_rejected and intersects_set(encoded_set, rejected)))) << lane
    return found_lanes


@compile_inline
def _find_set_lanes(cells: Any, lanes: int) -> int:
    return lanes & (cells <= -1) & (cells >= UNKNOWN_CELL + 1)


@compile_inline
def _prefetch_sets(conditions: Conditions, attribute: int, keys: Array[UInt32], block: int) -> None:
    lanes = _find_set_lanes(load_vector(conditions.cells, block), select_first_lanes(len(keys) - block))
    while lanes != 0:
        row, lanes = block + find_first_lane(lanes), lanes & (lanes - 1)
        encoded_set = get_set(conditions.attributes, attribute, keys[row], conditions.cells[row])
        prefetch_element(encoded_set, 0)
        prefetch_element(encoded_set, SET_PADDING)


@compile_inline
def _match_cells(conditions: Conditions, attribute: int, keys: Array[UInt32], cells: Array[UInt32], lanes: int) -> int:
    """Return those `lanes` of the first `cells` that satisfy the conditions on `attribute`."""
    vector = load_vector(cells, 0)
    set_lanes = _find_set_lanes(vector, lanes)
    lanes &= ~set_lanes & (vector != UNKNOWN_CELL)
    required, rejected = conditions.required, conditions.rejected
    if required.attributes >> attribute & 1:
        lanes = find_inline_values(get_bitmap(required, attribute), required.word_counts[attribute], vector, lanes)
    if rejected.attributes >> attribute & 1:
        lanes &= ~find_inline_values(get_bitmap(rejected, attribute), rejected.word_counts[attribute], vector, lanes)
    return lanes | _match_sets(conditions, attribute, keys, cells, set_lanes) if set_lanes != 0 else lanes


@compile_helper
def filter_by_attributes(
    conditions: Conditions, attributes: int, keys: Array[UInt32], values: Array[Int32], length: int, prefix_length: int
) -> tuple[int, int]:
    """Like `filter_entries`, for the bit mask `attributes`. The cells of an item may belong to different states."""
    while attributes != 0 and length != 0:
        attribute, attributes = find_first_lane(attributes), attributes & (attributes - 1)
        read_cells(conditions.attributes, attribute, keys[:length], conditions.cells)
        count = prefix_count = 0
        for block in range(0, length, LANE_COUNT):
            _prefetch_sets(conditions, attribute, keys[:length], block + LANE_COUNT)
            lanes = select_first_lanes(length - block)
            lanes = _match_cells(conditions, attribute, keys[block:], conditions.cells[block:], lanes)
            block_keys, block_values = load_vector(keys, block), load_vector(values, block)
            store_lanes(keys, count, block_keys, lanes)
            store_lanes(values, count, block_values, lanes)
            count += count_lanes(lanes)
            prefix_count += count_lanes(lanes & select_first_lanes(prefix_length - block))
        length, prefix_length = count, prefix_count
    return length, prefix_length


@compile_helper
def _matches_one_state(conditions: Conditions, keys: Array[UInt32]) -> bool:
    """Check the first of `keys`. During its change, use its previous state, so that no request waits."""
    attributes, totals = conditions.attributes, conditions.attributes.totals
    while True:
        change, remaining_attributes, lanes = totals.change, get_filtered_attributes(conditions), 1
        order_memory()
        while remaining_attributes != 0 and lanes != 0:
            attribute = find_first_lane(remaining_attributes)
            conditions.cells[0] = read_cell(attributes, attribute, keys[0])
            order_memory()
            if change & NO_INDEX == keys[0] and totals.changed_attributes >> attribute & 1:
                conditions.cells[0] = attributes.previous_cells[attribute]
            lanes = _match_cells(conditions, attribute, keys, conditions.cells, lanes)
            remaining_attributes &= remaining_attributes - 1
        order_memory()
        if totals.change == change:
            return lanes != 0


@compile_helper
def filter_entries(
    conditions: Conditions, keys: Array[UInt32], values: Array[Int32], length: int, prefix_length: int
) -> tuple[int, int]:
    """Move the matches among `length` entries to the front. Return their number, and how many were in the prefix.

    Up to LANE_COUNT further elements are overwritten.
    """
    totals, attributes = conditions.attributes.totals, get_filtered_attributes(conditions)
    change = totals.change
    order_memory()
    first, sets = conditions.first_attributes, totals.set_attributes  # A set takes far longer to match.
    for mask in (first & ~sets, ~first & ~sets, first & sets, ~first & sets):
        length, prefix_length = filter_by_attributes(conditions, attributes & mask, keys, values, length, prefix_length)
    order_memory()
    is_writer_idle = change == totals.change and (change == 0 or change & NO_INDEX == NO_INDEX)
    if is_writer_idle or count_lanes(attributes) == 1:
        return length, prefix_length
    count = prefix_count = 0
    for row in range(length):
        keys[count], values[count] = keys[row], values[row]
        count += _matches_one_state(conditions, keys[count:])
        prefix_count = count if row < prefix_length else prefix_count
    return count, prefix_count


@compile_helper
def admit_item(conditions: Conditions, key: int) -> bool:
    """Count the item as a result and return true, unless one of its values has reached its `max_per_value`."""
    attributes, codes, counts = conditions.attributes, conditions.counted_codes, conditions.result_counts
    remaining_attributes, end = conditions.limited_attributes, conditions.counted_code_count
    while remaining_attributes != 0:
        attribute, start = find_first_lane(remaining_attributes), end
        cell = read_cell(attributes, attribute, key)
        if cell == UNKNOWN_CELL:
            conditions.rejected.attributes |= 1 << attribute
            return False
        end += list_values(attributes, attribute, key, cell, codes[start:])
        for index in range(start, end):
            codes[index] = get_value_code(attribute, codes[index])
            if contains_code(conditions.rejected, codes[index]):
                return False
        remaining_attributes &= remaining_attributes - 1
    for index in range(conditions.counted_code_count, end):
        counts[codes[index]] += 1
        if counts[codes[index]] >= conditions.limits[codes[index] // MAX_DISTINCT_VALUES]:
            add_code(conditions.rejected, codes[index])
    conditions.counted_code_count = end
    return True


@compile_helper
def admit_entries(conditions: Conditions, keys: Array[UInt32], values: Array[Int32], max_count: int) -> int:
    """Move the first `max_count` entries that `admit_item` accepts to the front, and return their number."""
    count, remaining_attributes = 0, conditions.limited_attributes
    while remaining_attributes != 0:  # Overlaps the cache misses of `admit_item`.
        read_cells(conditions.attributes, find_first_lane(remaining_attributes), keys[:max_count], conditions.cells)
        remaining_attributes &= remaining_attributes - 1
    for row in range(len(keys)):
        if count == max_count:
            break
        keys[count], values[count] = keys[row], values[row]
        count += admit_item(conditions, keys[row])
    return count
