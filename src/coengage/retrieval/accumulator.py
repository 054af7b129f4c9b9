"""Sums integer scores by item key.

Candidates are stored densely from position 1, in the order of their first entry, which also breaks ties.
A hash table of 16-bit positions indexes them, and fits in the L1 cache. An item that the version does not
know gets the key `item_count + n`, where `n` numbers the request's distinct texts.
"""

import numpy as np

from coengage.core.intrinsics import (
    clear_bytes,
    compile_helper,
    compile_inline,
    copy_bytes,
    load_i64,
    load_u8,
    load_u16,
    load_u32,
    store_i64,
    store_u8,
    store_u16,
    store_u32,
    view_array,
    view_struct,
)
from coengage.retrieval.formats import ENTRY_SIZE, FIRST_LIVE_KEY, LEVEL_OFFSET
from coengage.retrieval.live_lists import HASH_SIZE, LIVE_LIST, LIVE_LIST_HEADER_SIZE
from coengage.retrieval.memory import Allocator, define_struct
from coengage.retrieval.texts import are_texts_equal, get_text_size

MULTIPLIER_BITS = 16
_CAPACITY = 1 << 16  # Exceeds the entries of any request.
_TEXT_BUCKET_MASK = (1 << 15) - 1
_MIN_BUCKET_COUNT, _MAX_BUCKET_COUNT = 1 << 14, 1 << 17
_ARRAY_SIZES = {
    "buckets": 2 * _MAX_BUCKET_COUNT,
    "keys": 4 * _CAPACITY,
    "scores": 4 * _CAPACITY,
    "sources": _CAPACITY,
    "selected": 4 * _CAPACITY,
    "sort_keys": 4 * _CAPACITY,
    "staged": ENTRY_SIZE * _CAPACITY,
    "text_buckets": 2 * (_TEXT_BUCKET_MASK + 1),
    "texts": 16 * _CAPACITY,  # The address of each hashed text, and of its bucket.
}
ACCUMULATOR = define_struct("item_count", "end", "bucket_mask", "text_count", *_ARRAY_SIZES)


def create_accumulator(item_count: int, allocator: Allocator) -> int:
    # The stagger keeps equal positions of different arrays from aliasing in the store buffer.
    arrays = {
        name: allocator.allocate(size + 4096) + 448 * number for number, (name, size) in enumerate(_ARRAY_SIZES.items())
    }
    return allocator.create_struct(ACCUMULATOR, item_count=item_count, **arrays)


@compile_helper
def reset_accumulator(address: int, entry_count: int) -> None:
    """Prepare for up to `entry_count` entries, and the popular list."""
    accumulator = view_struct(address, ACCUMULATOR)
    bucket_count = _MIN_BUCKET_COUNT
    while bucket_count < min(3 * entry_count, _MAX_BUCKET_COUNT):
        bucket_count *= 2
    clear_bytes(accumulator.buckets, 2 * bucket_count)
    clear_bytes(accumulator.scores, 4 * accumulator.end)
    clear_bytes(accumulator.sources, accumulator.end)
    for number in range(1, accumulator.text_count + 1):
        store_u16(load_i64(accumulator.texts + 16 * number + 8), 0)
    accumulator.end, accumulator.bucket_mask, accumulator.text_count = 1, bucket_count - 1, 0


@compile_inline
def _find_bucket(buckets: int, bucket_mask: int, keys: int, key: int) -> tuple[int, int]:
    """Return the bucket of `key` and its position, or 0. Indexes follow a hash order, so their low bits are random."""
    bucket = key & bucket_mask
    position = load_u16(buckets + 2 * bucket)
    # One rarely taken branch: whether the bucket is empty or matches is unpredictable.
    while min(position, load_u32(keys + 4 * position) ^ key) != 0:
        bucket = (bucket + (((key * 0x9E3779B1) >> 20) | 1)) & bucket_mask
        position = load_u16(buckets + 2 * bucket)
    return bucket, position


@compile_helper
def add_entries(address: int, entries: int, count: int, multiplier: int, source: int) -> None:
    """Add `level**2 * multiplier >> MULTIPLIER_BITS` to the score of each entry's key."""
    accumulator = view_struct(address, ACCUMULATOR)
    buckets, bucket_mask, end = accumulator.buckets, accumulator.bucket_mask, accumulator.end
    keys, scores, sources = accumulator.keys, accumulator.scores, accumulator.sources
    for row in range(count):
        key, level = load_u32(entries + ENTRY_SIZE * row), load_u8(entries + ENTRY_SIZE * row + LEVEL_OFFSET)
        bucket, position = _find_bucket(buckets, bucket_mask, keys, key)
        is_new = (position - 1) >> 63
        position |= end & is_new
        store_u32(keys + 4 * end, key)
        end -= is_new
        store_u16(buckets + 2 * bucket, position)
        score = (level * level * multiplier) >> MULTIPLIER_BITS
        store_u32(scores + 4 * position, load_u32(scores + 4 * position) + score)
        store_u8(sources + position, load_u8(sources + position) | source)
    accumulator.end = end


@compile_helper
def normalize_scores(address: int, total: float) -> None:
    """Scale the scores so that they sum to `total`."""
    accumulator = view_struct(address, ACCUMULATOR)
    scores, end, current_total = view_array(accumulator.scores, np.int32), accumulator.end, 1
    for position in range(end):
        current_total += scores[position]
    factor = np.float32(total / current_total)
    for position in range(end):
        scores[position] = np.int32(np.float32(scores[position]) * factor)


@compile_helper
def exclude_entries(address: int, entries: int, count: int) -> None:
    """Give the entries' candidates a negative score."""
    accumulator = view_struct(address, ACCUMULATOR)
    buckets, bucket_mask = accumulator.buckets, accumulator.bucket_mask
    keys, scores = accumulator.keys, accumulator.scores
    for row in range(count):
        _, position = _find_bucket(buckets, bucket_mask, keys, load_u32(entries + ENTRY_SIZE * row))
        store_u32(scores + 4 * position, -1)


@compile_inline
def get_hashed_text(address: int, key: int) -> int:
    accumulator = view_struct(address, ACCUMULATOR)
    return load_i64(accumulator.texts + 16 * (key - accumulator.item_count))


@compile_inline
def _intern_text(address: int, hashed_text: int) -> int:
    accumulator = view_struct(address, ACCUMULATOR)
    probe = load_u32(hashed_text)
    while True:
        bucket = accumulator.text_buckets + 2 * (probe & _TEXT_BUCKET_MASK)
        number = load_u16(bucket)
        if number == 0:
            break
        if are_texts_equal(hashed_text + HASH_SIZE, load_i64(accumulator.texts + 16 * number) + HASH_SIZE):
            return accumulator.item_count + number
        probe += 1
    accumulator.text_count += 1
    store_u16(bucket, accumulator.text_count)
    store_i64(accumulator.texts + 16 * accumulator.text_count, hashed_text)
    store_i64(accumulator.texts + 16 * accumulator.text_count + 8, bucket)
    return accumulator.item_count + accumulator.text_count


@compile_helper
def stage_live_list(address: int, live_list: int, staged_count: int) -> int:
    """Append the entries to the first `staged_count` of `staged`, with this request's keys. Return the new count."""
    header, staged = view_struct(live_list, LIVE_LIST), view_struct(address, ACCUMULATOR).staged
    entry, end = live_list + LIVE_LIST_HEADER_SIZE, live_list + header.byte_count
    entries_end = hashed_text = entry + ENTRY_SIZE * header.entry_count
    target = staged + ENTRY_SIZE * staged_count
    while hashed_text < end:
        store_i64(target, load_i64(entry))
        if load_u32(entry) >= FIRST_LIVE_KEY:
            if load_u16(hashed_text + HASH_SIZE) != 0:
                store_u32(target, _intern_text(address, hashed_text))
            else:
                target -= ENTRY_SIZE
            hashed_text += HASH_SIZE + get_text_size(hashed_text + HASH_SIZE)
        entry, target = entry + ENTRY_SIZE, target + ENTRY_SIZE
    copy_bytes(target, entry, entries_end - entry)
    return (target + entries_end - entry - staged) // ENTRY_SIZE
