"""The writes of a FeedbackRing. One thread at a time may make them."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from coengage.core.ids import hash_ids
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.compile import get_declared_types
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, UInt32
from coengage.live.feedback.lists import (
    BLOCK_CAPACITY,
    NO_BLOCK,
    FeedbackRing,
    find_list,
    follow_link,
    get_block,
    get_bucket,
    is_retained,
    prefetch_block,
)

MAX_EXPIRY_TIME = 0xFFFFFFFF
_PREFETCH_DISTANCE = 16


@compile_inline
def _get_distance(ring: FeedbackRing, number: int, next_number: int) -> int:
    return number - next_number if is_retained(ring, next_number) else 0


@compile_inline
def _add_block(ring: FeedbackRing, list_hash: int, expiry_time: int, old_number: int, previous_number: int) -> int:
    """Start the list's bucket with a new block, and then remove the list's old block from the bucket."""
    bucket, number = get_bucket(ring, list_hash), ring.end.number + 1
    after_old_number = follow_link(old_number, get_block(ring, old_number)[0].bucket_distance)
    ring.end.number = number
    order_memory()
    block, is_old_first = get_block(ring, number)[0], old_number != NO_BLOCK and previous_number == NO_BLOCK
    block.list_hash, block.expiry_time, block.length = list_hash, expiry_time, 0
    block.list_distance = _get_distance(ring, number, old_number)
    block.bucket_distance = _get_distance(ring, number, after_old_number if is_old_first else ring.buckets[bucket])
    order_memory()
    ring.buckets[bucket] = number
    if is_retained(ring, previous_number):
        get_block(ring, previous_number)[0].bucket_distance = _get_distance(ring, previous_number, after_old_number)
    return number


@compile_entry
def _append_entries(
    ring: FeedbackRing, hashes: Array[int], fingerprints: Array[UInt32], expiry_times: Array[UInt32], max_number: int
) -> int:
    dropped_count = 0
    for row in range(len(hashes)):
        prefetch_element(ring.buckets, get_bucket(ring, hashes[min(row + 2 * _PREFETCH_DISTANCE, len(hashes) - 1)]))
        prefetch_block(ring, ring.buckets[get_bucket(ring, hashes[min(row + _PREFETCH_DISTANCE, len(hashes) - 1)])])
        number, previous_number = find_list(ring, hashes[row])
        block = get_block(ring, number)[0]
        expiry_time = max(expiry_times[row], block.expiry_time if number != NO_BLOCK else 0)
        if number == NO_BLOCK or block.length == BLOCK_CAPACITY or block.expiry_time != expiry_time:
            if ring.end.number == max_number:
                dropped_count += 1
                continue
            number = _add_block(ring, hashes[row], expiry_time, number, previous_number)
        block, entries = get_block(ring, number)
        entries[block.length] = fingerprints[row]
        order_memory()
        block.length += 1
    return dropped_count


@compile_entry
def _clear_lists(ring: FeedbackRing, hashes: Array[int]) -> None:
    for row in range(len(hashes)):
        number, _ = find_list(ring, hashes[row])
        if number != NO_BLOCK:
            get_block(ring, number)[0].expiry_time = 0


@compile_entry
def read_oldest_expiry_time(ring: FeedbackRing) -> int:
    """Return that of the block which the next one overwrites, or 0."""
    return get_block(ring, ring.end.number + 1)[0].expiry_time


def compile_list_updates() -> None:
    """Only servers that use them compile these kernels. A first write must not wait for that."""
    kernels: tuple[Any, ...] = _append_entries, _clear_lists, read_oldest_expiry_time
    for kernel in kernels:
        kernel.compile(get_declared_types(kernel))


def hash_users(rows: pa.Table) -> NDArray[np.int64]:
    return hash_ids(rows["user_id"]).view(np.int64)


def append_entries(
    ring: FeedbackRing, list_hashes: ArrayLike, fingerprints: ArrayLike, expiry_times: ArrayLike, may_wrap: bool
) -> int:
    """Return how many entries found no room. No entry expires before an earlier one of its list."""
    hashes = Array.convert(int, list_hashes)
    columns = [Array.convert(UInt32, values) for values in (fingerprints, expiry_times)]
    if any(len(column) != len(hashes) for column in columns):
        raise ValueError(f"expected {len(hashes)} fingerprints and expiry_times, got {list(map(len, columns))}")
    return _append_entries(ring, hashes, columns[0], columns[1], -1 if may_wrap else ring.block_count)


def clear_lists(ring: FeedbackRing, list_hashes: ArrayLike) -> None:
    _clear_lists(ring, Array.convert(int, list_hashes))
