"""Finds the keys of the items that have a fingerprint.

Indexes follow the order of the IDs' hashes, so a range of fingerprints, a bucket, is a range of indexes. No bucket
spans more than 2^16 fingerprints, so an item's low 16 bits, its tag, tell the rest.
"""

import functools
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, hash_id
from coengage.index.id_cells import copy_cell_id
from coengage.index.tables import Table, find_part, get_cell
from coengage.jit.arrays import define_array_access, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import HUGE_PAGE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import LANE_COUNT, emit_broadcast, emit_load, find_first_lane
from coengage.live.id_map import NO_POSITION, get_first_position, get_node, get_node_id, prefetch_bucket
from coengage.live.items import LiveItems, is_bit_set
from coengage.live.threads import MAX_THREAD_COUNT, count_threads, run_in_parallel

_ITEMS_PER_BUCKET = 8
_MIN_BUCKET_COUNT = 1 << 16
_NEW_FINGERPRINT_BITS = 1 << 19  # They stay in the cache, unlike the buckets of the new items.


class FingerprintIndex(Struct):
    directory: Array[UInt32]  # Each bucket's first index, and then the item count.
    tags: Array[UInt16]  # By index, and LANE_COUNT more.


def _emit_tag_match(builder: Any, pointer: Any, tag: Any) -> Any:
    tags = emit_load(builder, pointer, ir.VectorType(tag.type, LANE_COUNT))
    lanes = builder.icmp_unsigned("==", tags, emit_broadcast(builder, tag))
    return builder.zext(builder.bitcast(lanes, ir.IntType(LANE_COUNT)), ir.IntType(64))


# _match_tags(tags, index, tag) returns a bit for each of the 16 elements from `index` on that equals `tag`.
_match_tags = define_array_access(types.int64, get_size(UInt16) * LANE_COUNT, _emit_tag_match, types.uint16)


def describe_index_layout(item_count: int) -> dict[str, tuple[Any, int, int]]:
    """Return the regions, in the form of `map_live_state`."""
    directory_length = max(item_count // _ITEMS_PER_BUCKET, _MIN_BUCKET_COUNT) + 1
    lengths = {
        "fingerprint_directory": (UInt32, directory_length),
        "fingerprint_tags": (UInt16, item_count + LANE_COUNT),
        "new_fingerprints": (UInt8, _NEW_FINGERPRINT_BITS // 8),
    }
    # A request reads hundreds of random elements, so even a small table gets a huge page.
    return {
        name: (element, length, max(length, HUGE_PAGE_SIZE // get_size(element)))
        for name, (element, length) in lengths.items()
    }


@compile_inline
def _hash_item(encoded_id: Bytes) -> int:
    return hash_id(encoded_id) >> 32 & 0xFFFFFFFF


@compile_inline
def _get_bucket(directory: Array[UInt32], fingerprint: int) -> int:
    return fingerprint * (len(directory) - 1) >> 32


@compile_helper
def _read_fingerprint(item_ids: Table, item: int, scratch: Bytes) -> int:
    part = find_part(item_ids, item)
    copy_cell_id(scratch, part.cell_format, get_cell(part, item))
    return _hash_item(scratch)


@compile_entry
def _index_items(index: FingerprintIndex, item_ids: Table, start: int, end: int, scratch: Bytes) -> None:
    """Write the tags from `start` to `end`, and the directory's elements that name these items."""
    bucket = _get_bucket(index.directory, _read_fingerprint(item_ids, start - 1, scratch)) + 1 if start else 0
    for item in range(start, end):
        index.tags[item] = fingerprint = _read_fingerprint(item_ids, item, scratch)
        while bucket <= _get_bucket(index.directory, fingerprint):
            index.directory[bucket], bucket = item, bucket + 1
    while end == item_ids.row_count and bucket < len(index.directory):
        index.directory[bucket], bucket = end, bucket + 1


def fill_index(index: FingerprintIndex, item_ids: Table) -> None:
    count = count_threads(item_ids.row_count, MAX_THREAD_COUNT)
    bounds = [item_ids.row_count * thread // count for thread in range(count + 1)]
    scratches = [Array[int](UInt8, np.zeros(MAX_ENCODED_SIZE + COPY_SIZE, np.uint8)) for _ in range(count)]
    tasks = zip(bounds, bounds[1:], scratches, strict=False)
    run_in_parallel([functools.partial(_index_items, index, item_ids, *task) for task in tasks])


@compile_helper
def _find_known_keys(index: FingerprintIndex, fingerprints: Array[UInt32], keys: Array[UInt32]) -> int:
    directory, tags, count = index.directory, index.tags, 0
    for row in range(len(fingerprints)):
        prefetch_element(directory, _get_bucket(directory, fingerprints[row]))
    for row in range(len(fingerprints)):
        start = directory[_get_bucket(directory, fingerprints[row])]
        prefetch_element(tags, start)
        prefetch_element(tags, start + LANE_COUNT - 1)
    for row in range(len(fingerprints)):
        bucket = _get_bucket(directory, fingerprints[row])
        start, end = directory[bucket], directory[bucket + 1]
        while start < end:
            lanes = _match_tags(tags, start, fingerprints[row]) & ((1 << min(end - start, LANE_COUNT)) - 1)
            while lanes != 0 and count < len(keys):
                keys[count], count, lanes = start + find_first_lane(lanes), count + 1, lanes & (lanes - 1)
            start += LANE_COUNT
    return count


@compile_helper
def _find_new_keys(items: LiveItems, fingerprints: Array[UInt32], keys: Array[UInt32]) -> int:
    """This overwrites `fingerprints`."""
    new_keys, bitmap, length, count = items.new_keys, items.new_fingerprints, 0, 0
    for row in range(len(fingerprints)):
        fingerprints[length] = fingerprint = fingerprints[row]
        length += is_bit_set(bitmap, fingerprint & (_NEW_FINGERPRINT_BITS - 1))
    for row in range(length):
        prefetch_bucket(new_keys, fingerprints[row] << 32)
    for row in range(length):
        position = get_first_position(new_keys, fingerprints[row] << 32)
        while position != NO_POSITION and count < len(keys):
            keys[count] = get_node(new_keys, position).value
            count += _hash_item(get_node_id(new_keys, position)) == fingerprints[row]
            position = get_node(new_keys, position).next_position
    return count


@compile_inline
def find_keys(index: FingerprintIndex, items: LiveItems, fingerprints: Array[UInt32], keys: Array[UInt32]) -> int:
    """Write the keys of the version's items in the order of `fingerprints`, then new items'. Return their number.

    This overwrites `fingerprints`.
    """
    count = _find_known_keys(index, fingerprints, keys)
    return count + (_find_new_keys(items, fingerprints, keys[count:]) if items.totals.new_count != 0 else 0)
