"""Lists in replies that may hold items which the version does not know.

A live list is a LIVE_LIST header and its entries. For each entry whose key is a live key, which only its
own shard can interpret, 32 bits of the item's hash and its text follow. An evicted item has an empty text.
"""

import numpy as np

from coengage.core.intrinsics import (
    compile_helper,
    compile_inline,
    load_u32,
    prefetch,
    store_i64,
    store_u32,
    view_struct,
)
from coengage.retrieval.formats import ENTRY_SIZE, FIRST_LIVE_KEY
from coengage.retrieval.record_store import RECORD, RECORD_HEADER_SIZE, find_live_key, locate_live_key
from coengage.retrieval.texts import TEXT_HEADER_SIZE, copy_text

LIVE_LIST = np.dtype([("byte_count", "<i4"), ("entry_count", "<i2"), ("is_degraded", "?")])
LIVE_LIST_HEADER_SIZE = LIVE_LIST.itemsize
HASH_SIZE = 4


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


@compile_helper
def finish_live_list(new_items: int, live_list: int, live_end: int, entries_end: int, is_degraded: bool) -> int:
    """Add the header and the texts to the entries, and return the end. No live key follows `live_end`."""
    target, first_live_entry = entries_end, live_end
    for entry in range(live_end - ENTRY_SIZE, live_list + LIVE_LIST_HEADER_SIZE - 1, -ENTRY_SIZE):
        if load_u32(entry) >= FIRST_LIVE_KEY:
            prefetch(locate_live_key(new_items, load_u32(entry)))
            first_live_entry = entry
    for entry in range(first_live_entry, live_end, ENTRY_SIZE):
        if load_u32(entry) >= FIRST_LIVE_KEY:
            record = find_live_key(new_items, load_u32(entry))
            if record != 0:
                target = write_hashed_text(target, view_struct(record, RECORD).id_hash, record + RECORD_HEADER_SIZE)
            else:
                store_i64(target, 0)
                target, is_degraded = target + HASH_SIZE + TEXT_HEADER_SIZE, True
    return write_live_list_header(live_list, entries_end, target, is_degraded)
