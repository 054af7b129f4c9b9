"""Scans the cells of the popular items in rank order (popular_items.py), to skip those that the conditions reject."""

from coengage.index.attributes.cells import UNKNOWN_CELL
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper
from coengage.jit.types import Array, UInt32
from coengage.jit.vectors import LANE_COUNT, count_lanes, find_first_lane, load_vector
from coengage.live.items import LiveItems, is_bit_set
from coengage.retrieval.attributes.conditions import Conditions, get_bitmap, get_filtered_attributes
from coengage.retrieval.attributes.matching import find_inline_values
from coengage.retrieval.attributes.popular_items import get_popular_words
from coengage.retrieval.attributes.store import PLANE_COUNT, select_first_lanes


@compile_helper
def _count_items(masks: Array[UInt32]) -> int:
    count = 0
    for number in range(len(masks)):
        count += count_lanes(masks[number])
    return count


@compile_helper
def _narrow_by_cells(
    cells: Array[UInt32], bitmap: Array[UInt32], word_count: int, is_required: bool, masks: Array[UInt32]
) -> bool:
    """`masks` has the remaining lanes of each vector of `cells`. Return whether any lane remains."""
    remaining_lanes, inversion = 0, 0 if is_required else -1
    for number in range(len(masks)):
        prefetch_element(cells, LANE_COUNT * (len(masks) + number))  # For the next call.
        vector = load_vector(cells, LANE_COUNT * number)
        lanes = masks[number] & (vector != UNKNOWN_CELL)
        masks[number] = lanes = lanes & (find_inline_values(bitmap, word_count, vector, lanes) ^ inversion)
        remaining_lanes |= lanes
    return remaining_lanes != 0


@compile_helper
def _narrow_by_plane(words: Array[UInt32], rejected_bits: int, masks: Array[UInt32]) -> bool:
    remaining_lanes = 0
    for number in range(len(masks)):
        prefetch_element(words, LANE_COUNT * (len(masks) + number))
        masks[number] &= load_vector(words, LANE_COUNT * number) & rejected_bits == 0
        remaining_lanes |= masks[number]
    return remaining_lanes != 0


@compile_helper
def _narrow_by_attribute(conditions: Conditions, attribute: int, start: int, masks: Array[UInt32]) -> bool:
    attributes, required, rejected = conditions.attributes, conditions.required, conditions.rejected
    cells, has_sets = (
        get_popular_words(attributes, attribute, 0)[start:],
        attributes.totals.set_attributes >> attribute & 1,
    )
    bitmap, word_count, has_lanes = get_bitmap(rejected, attribute), rejected.word_counts[attribute], True
    if required.attributes >> attribute & 1 and not has_sets:
        has_lanes = _narrow_by_cells(
            cells, get_bitmap(required, attribute), required.word_counts[attribute], True, masks
        )
    if has_lanes and rejected.attributes >> attribute & 1:
        has_lanes = _narrow_by_cells(cells, bitmap, word_count, False, masks)
    for plane in range(1, min(word_count, PLANE_COUNT) if has_sets else 0):
        if has_lanes and bitmap[plane] != 0:
            has_lanes = _narrow_by_plane(get_popular_words(attributes, attribute, plane)[start:], bitmap[plane], masks)
    return has_lanes


@compile_helper
def _narrow_by_attributes(conditions: Conditions, start: int, masks: Array[UInt32]) -> None:
    """Start with the attribute that has rejected the largest share of its items."""
    remaining_attributes, shares, count = (
        get_filtered_attributes(conditions),
        conditions.rejected_shares,
        _count_items(masks),
    )
    while remaining_attributes != 0 and count != 0:
        attribute, others = find_first_lane(remaining_attributes), remaining_attributes & (remaining_attributes - 1)
        while others != 0:
            attribute = find_first_lane(others) if shares[find_first_lane(others)] > shares[attribute] else attribute
            others &= others - 1
        previous_count, count = (
            count,
            _count_items(masks) if _narrow_by_attribute(conditions, attribute, start, masks) else 0,
        )
        shares[attribute] = 1 - (count + 1) / (previous_count + 1)
        remaining_attributes &= ~(1 << attribute)


@compile_helper
def copy_popular_candidates(conditions: Conditions, items: LiveItems, start: int, end: int, keys: Array[UInt32]) -> int:
    """Write the popular items from rank `start` to `end`, less most mismatches, and return their number."""
    attributes, masks = conditions.attributes, conditions.cells[: (end - start + LANE_COUNT - 1) // LANE_COUNT]
    set_attributes, count = -1, 0
    while set_attributes != attributes.totals.set_attributes:  # The cell of an attribute's first set lacks values.
        set_attributes = attributes.totals.set_attributes
        order_memory()
        for number in range(len(masks)):
            masks[number] = select_first_lanes(end - start - LANE_COUNT * number)
        _narrow_by_attributes(conditions, start, masks)
        order_memory()
    for number in range(len(masks)):
        lanes = masks[number]
        while lanes != 0:
            keys[count] = attributes.popular_items[start + LANE_COUNT * number + find_first_lane(lanes)]
            count += items.totals.blocked_count == 0 or not is_bit_set(items.blocked, keys[count])
            lanes &= lanes - 1
    return count
