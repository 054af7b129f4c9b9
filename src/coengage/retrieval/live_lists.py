"""Lists in replies that may hold items which the version does not know.

A live list is a LIVE_LIST header and its entries. For each entry whose key is a live key, which only its
own shard can interpret, 32 bits of the item's hash and its text follow. An evicted item has an empty text.
"""

import numpy as np

from coengage.index.formats import ENTRY_SIZE, FIRST_LIVE_KEY
from coengage.index.texts import TEXT_HEADER_SIZE, copy_text
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    load_u32,
    prefetch,
    store_i64,
    store_u32,
    view_struct,
)
from coengage.jit.vectors import LANE_COUNT, find_first_lane, load_packed
from coengage.retrieval.record_store import RECORD, RECORD_HEADER_SIZE, find_live_key, locate_live_key

LIVE_LIST = np.dtype([("byte_count", "<i4"), ("entry_count", "<i2"), ("is_degraded", "?")])
LIVE_LIST_HEADER_SIZE = LIVE_LIST.itemsize
HASH_SIZE = 4
MASK_LENGTH = 3 * LANE_COUNT


@compile_inline
def write_hashed_text(target: int, id_hash: int, text: int) -> int:
    store_u32(target, id_hash)
    return copy_text(target + HASH_SIZE, text)


@compile_inline
def write_live_list_header(live_list: int, entries_end: int, end: int, is_degraded: bool) -> int:
    header = view_struct(live_list, LIVE_LIST)
    header.byte_count, header.is_degraded = end - live_list, is_degraded
    header.entry_count = (entries_end - live_list - LIVE_LIST_HEADER_SIZE) // ENTRY_SIZE
    return end


@compile_inline
def find_live_lanes(entries: int, end: int) -> int:
    """Return a bit for each live key among the next MASK_LENGTH entries before `end`."""
    mask = 0
    for lane in range(0, MASK_LENGTH, LANE_COUNT):
        keys, _ = load_packed(min(entries + ENTRY_SIZE * lane, end))
        mask |= (keys >> 1 >= FIRST_LIVE_KEY >> 1) << lane
    return mask & ((1 << min(MASK_LENGTH, (end - entries) // ENTRY_SIZE)) - 1)


@compile_helper
def prefetch_texts(new_items: int, entries: int, end: int) -> None:
    for block in range(entries, end, ENTRY_SIZE * MASK_LENGTH):
        mask = find_live_lanes(block, end)
        while mask != 0:
            prefetch(locate_live_key(new_items, load_u32(block + ENTRY_SIZE * find_first_lane(mask))))
            mask &= mask - 1


@compile_helper
def write_texts(new_items: int, entries: int, live_end: int, target: int) -> tuple[int, bool]:
    """Write the hashed text of each live key. Return the end, and whether an item was evicted."""
    is_evicted = False
    while entries < live_end:
        mask = find_live_lanes(entries, live_end)
        while mask != 0:
            record = find_live_key(new_items, load_u32(entries + ENTRY_SIZE * find_first_lane(mask)))
            if record != 0:
                target = write_hashed_text(target, view_struct(record, RECORD).id_hash, record + RECORD_HEADER_SIZE)
            else:
                store_i64(target, 0)
                target, is_evicted = target + HASH_SIZE + TEXT_HEADER_SIZE, True
            mask &= mask - 1
        entries += ENTRY_SIZE * MASK_LENGTH
    return target, is_evicted


@compile_helper
def finish_live_list(new_items: int, live_list: int, live_end: int, entries_end: int) -> int:
    """Add the header and the texts to the entries, and return the end. No live key follows `live_end`."""
    end, is_evicted = write_texts(new_items, live_list + LIVE_LIST_HEADER_SIZE, live_end, entries_end)
    return write_live_list_header(live_list, entries_end, end, is_evicted)
