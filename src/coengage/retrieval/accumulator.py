"""Sums integer scores by item key (journal/request-kernel.md).

A request's entries are first staged in two flat arrays, `keys` and `values`. Each key's sum then goes to
`scores` at the position of its first entry, which also breaks ties. Other positions score -1.
An item that the version does not know gets the key `item_count + n`, where `n` numbers the request's
distinct texts from 1. `item_count` itself stands for all items whose IDs were evicted.
"""

import itertools

import numpy as np

from coengage.index.formats import ENTRY_SIZE
from coengage.index.texts import are_texts_equal, get_text_size
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    fill_bytes,
    is_likely,
    load_i64,
    load_u8,
    load_u16,
    load_u32,
    store_i64,
    store_u8,
    store_u16,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.lane_compression import store_lanes
from coengage.jit.memory import Allocator, define_struct, map_huge_pages
from coengage.jit.vectors import (
    LANE_COUNT,
    VECTOR_SIZE,
    count_lanes,
    find_first_lane,
    invalidate_lanes,
    load_packed,
    load_vector,
    number_lanes,
    scale_lanes,
    store_vector,
)
from coengage.retrieval.live_lists import HASH_SIZE, LIVE_LIST, LIVE_LIST_HEADER_SIZE, MASK_LENGTH, find_live_lanes
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I

MAX_FACTOR = 16384.0  # Keeps a value below 2**30.
ENTRY_CAPACITY = 1 << 16  # Exceeds the entries of any request.
_FIRST_PROBE_MASK = 0x1FF  # A typical request touches only these few buckets of a hash table.
_ARRAY_SIZES = {
    "keys": 4,
    "values": 4,
    "scores": 4,
    "sources": 1,
    "selected": 4,  # While summing, `row << 16 | first position` of each entry that is not its bucket's first.
    "sort_keys": 4,
    "first_positions": 2,  # By the low bits of the key, which are random because indexes follow a hash order.
    "collision_buckets": 2,
    "text_buckets": 2,
    "used_buckets": 16,  # Addresses of the nonzero buckets of both hash tables.
    "texts": 8,
}
ACCUMULATOR = define_struct("item_count", "end", "text_count", "used_bucket_count", "threshold", *_ARRAY_SIZES)


def create_accumulator(item_count: int, allocator: Allocator) -> int:
    # The stagger keeps equal positions of different arrays from aliasing in the store buffer.
    *offsets, size = itertools.accumulate((size * ENTRY_CAPACITY + 448 for size in _ARRAY_SIZES.values()), initial=0)
    address = allocator.pin(np.frombuffer(map_huge_pages(size), np.uint8))
    arrays = {name: address + offset for name, offset in zip(_ARRAY_SIZES, offsets, strict=True)}
    return allocator.create_struct(ACCUMULATOR, item_count=item_count, **arrays)


@compile_inline
def _clear_buckets(address: int, kept_count: int) -> None:
    accumulator = view_struct(address, ACCUMULATOR)
    for number in range(kept_count, accumulator.used_bucket_count):
        store_u16(load_i64(accumulator.used_buckets + 8 * number), 0)
    accumulator.used_bucket_count = kept_count


@compile_helper
def reset_accumulator(address: int) -> None:
    accumulator = view_struct(address, ACCUMULATOR)
    _clear_buckets(address, to_int64(0))
    store_u32(accumulator.keys, accumulator.item_count)
    accumulator.end, accumulator.text_count = 1, 0


@compile_inline
def _fill_bucket(address: int, bucket: int, value: int) -> None:
    accumulator = view_struct(address, ACCUMULATOR)
    store_u16(bucket, value)
    store_i64(accumulator.used_buckets + 8 * accumulator.used_bucket_count, bucket)
    accumulator.used_bucket_count += 1


@compile_inline
def stage_entries(address: int, entries: int, count: int, factor: float) -> None:
    """Append entries with the value `level**2 * factor`. This reads up to 15 entries past their end."""
    accumulator = view_struct(address, ACCUMULATOR)
    keys, values = accumulator.keys + 4 * accumulator.end, accumulator.values + 4 * accumulator.end
    accumulator.end += count
    row = 0
    while row < count:
        indexes, levels = load_packed(entries + ENTRY_SIZE * row)
        store_vector(keys + 4 * row, indexes)
        store_vector(values + 4 * row, scale_lanes(levels * levels, factor))
        row += LANE_COUNT


@compile_helper
def _intern_text(address: int, hashed_text: int) -> int:
    accumulator = view_struct(address, ACCUMULATOR)
    probe = load_u32(hashed_text) & _FIRST_PROBE_MASK
    while True:
        bucket = accumulator.text_buckets + 2 * (probe % ENTRY_CAPACITY)
        number = load_u16(bucket)
        if number == 0:
            break
        if are_texts_equal(hashed_text + HASH_SIZE, load_i64(accumulator.texts + 8 * number) + HASH_SIZE):
            return number
        probe += load_u16(hashed_text + 2) | 1
    accumulator.text_count += 1
    _fill_bucket(address, bucket, accumulator.text_count)
    store_i64(accumulator.texts + 8 * accumulator.text_count, hashed_text)
    return accumulator.text_count


@compile_inline
def get_hashed_text(address: int, key: int) -> int:
    accumulator = view_struct(address, ACCUMULATOR)
    return load_i64(accumulator.texts + 8 * (key - accumulator.item_count))


@compile_helper
def stage_live_list(address: int, live_list: int) -> None:
    """Append the entries with the value `level**2`, and with this request's keys."""
    accumulator, header = view_struct(address, ACCUMULATOR), view_struct(live_list, LIVE_LIST)
    keys, entries = accumulator.keys + 4 * accumulator.end, live_list + LIVE_LIST_HEADER_SIZE
    stage_entries(address, entries, to_int64(header.entry_count), 1.0)
    entries_end, end = entries + ENTRY_SIZE * header.entry_count, live_list + header.byte_count
    hashed_text = entries_end
    while hashed_text < end:
        mask = find_live_lanes(entries, entries_end)
        while mask != 0:
            number = _intern_text(address, hashed_text) if load_u16(hashed_text + HASH_SIZE) != 0 else 0
            store_u32(keys + 4 * find_first_lane(mask), accumulator.item_count + number)
            hashed_text += HASH_SIZE + get_text_size(hashed_text + HASH_SIZE)
            mask &= mask - 1
        keys, entries = keys + 4 * MASK_LENGTH, entries + ENTRY_SIZE * MASK_LENGTH


@compile_helper
def normalize_values(address: int, start: int, share: float, min_total: float) -> None:
    """Scale the values from `start` on by `share / max(their total, min_total)`."""
    accumulator, total = view_struct(address, ACCUMULATOR), 1
    values, length = accumulator.values + 4 * start, accumulator.end - start
    for row in range(length):
        total += view_array(values, np.int32)[row]
    factor = share / max(total, min_total)
    for block in range(values, values + 4 * length, VECTOR_SIZE):
        store_vector(block, scale_lanes(load_vector(block), factor))


@compile_helper
def _index_entries(address: int) -> None:
    """Storing in reverse leaves the first position of each bucket, without reading or clearing the table."""
    accumulator = view_struct(address, ACCUMULATOR)
    keys, first_positions, end = accumulator.keys, accumulator.first_positions, accumulator.end
    for block in range((end - 1) & -LANE_COUNT, -1, -LANE_COUNT):
        for lane in range(LANE_COUNT):
            row = block + LANE_COUNT - 1 - lane
            store_u16(first_positions + 2 * load_u16(keys + 4 * row), row)


@compile_helper
def _find_repeats(address: int) -> None:
    """Copy the values of the buckets' first entries to `scores`, and list the other entries in `selected`."""
    accumulator = view_struct(address, ACCUMULATOR)
    keys, first_positions, end = accumulator.keys, accumulator.first_positions, accumulator.end
    values, scores, repeats = accumulator.values, accumulator.scores, accumulator.selected
    for block in range(0, end, LANE_COUNT):
        for lane in range(LANE_COUNT):
            store_u32(scores + 4 * (block + lane), load_u16(first_positions + 2 * load_u16(keys + 4 * (block + lane))))
    for block in range(0, end, LANE_COUNT):
        rows, positions = number_lanes(block), load_vector(scores + 4 * block)
        mask = rows != positions
        store_vector(scores + 4 * block, invalidate_lanes(load_vector(values + 4 * block), mask))
        store_lanes(repeats, rows * ENTRY_CAPACITY + positions, mask)
        repeats += 4 * count_lanes(mask)
    store_u32(repeats, -1)


@compile_inline
def _find_position(address: int, keys: int, row: int, position: int) -> int:
    """Return the first position of the key at `row`, whose bucket's first entry is at `position`."""
    key = load_u32(keys + 4 * row)
    if is_likely(load_u32(keys + 4 * position) == key):
        return position
    probe = (key * 0x9E3779B1 >> 20) & _FIRST_PROBE_MASK
    while True:
        bucket = view_struct(address, ACCUMULATOR).collision_buckets + 2 * (probe % ENTRY_CAPACITY)
        position = load_u16(bucket)
        if position == 0:
            _fill_bucket(address, bucket, row)
            return row
        if load_u32(keys + 4 * position) == key:
            return position
        probe += key | 1


@compile_inline
def _add_repeats(address: int, repeat: int, end: int, source: int) -> int:
    """Add the values of the repeats before row `end`, plus one, to their keys' scores. Return the next repeat."""
    accumulator = view_struct(address, ACCUMULATOR)
    keys, values, scores, sources = accumulator.keys, accumulator.values, accumulator.scores, accumulator.sources
    while load_u16(repeat + 2) < end:
        row = load_u16(repeat + 2)
        position = _find_position(address, keys, row, load_u16(repeat))
        store_u32(scores + 4 * position, load_u32(scores + 4 * position) + load_u32(values + 4 * row) + 1)
        if source != 0:
            store_u8(sources + position, load_u8(sources + position) | source)
        repeat += 4
    return repeat


@compile_helper
def sum_entries(address: int, u2i2i_end: int, u2u2i_end: int, fallback_end: int) -> None:
    """Compute `scores` and `sources`. The entries after `fallback_end` are exclusions, and are removed."""
    accumulator = view_struct(address, ACCUMULATOR)
    text_bucket_count = accumulator.used_bucket_count
    _index_entries(address)
    _find_repeats(address)
    fill_bytes(accumulator.sources, u2i2i_end, U2I2I)
    fill_bytes(accumulator.sources + u2i2i_end, u2u2i_end - u2i2i_end, U2U2I)
    fill_bytes(accumulator.sources + u2u2i_end, fallback_end - u2u2i_end, FALLBACK)
    repeat = _add_repeats(address, accumulator.selected, u2i2i_end, to_int64(0))
    repeat = _add_repeats(address, repeat, u2u2i_end, to_int64(U2U2I))
    repeat = _add_repeats(address, repeat, fallback_end, to_int64(FALLBACK))
    while load_u16(repeat + 2) < accumulator.end:
        position = _find_position(address, accumulator.keys, load_u16(repeat + 2), load_u16(repeat))
        store_u32(accumulator.scores + 4 * position, -1)
        repeat += 4
    _clear_buckets(address, text_bucket_count)
    accumulator.end = fallback_end
