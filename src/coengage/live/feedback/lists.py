"""Lists of item fingerprints, in a ring of equal blocks whose newest overwrite the oldest.

Blocks are numbered from 1, and no number is reused. A bucket chains the newest blocks of its lists, and a list chains
its blocks, both from the newest. A reader copies what it needs, and uses the copy only if the block `is_retained` then.
"""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.arrays import as_uint32, define_view, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32, get_size

MAX_LIST_LENGTH = 2000  # A request reads this many of the newest entries.
NO_BLOCK = 0
BLOCK_SIZE = 2 * CACHE_LINE_SIZE
_BLOCKS_PER_BUCKET = 4
BYTES_PER_BLOCK = BLOCK_SIZE + get_size(int) // _BLOCKS_PER_BUCKET
RING_OVERHEAD = 3 * BLOCK_SIZE
_MAX_PREFETCHED_BLOCK_COUNT = 32


class Block(Struct):
    """The fingerprints follow, in order of arrival."""

    list_hash: int
    # The distances to the next block of the bucket and of the list, or 0 without one.
    bucket_distance: UInt32
    list_distance: UInt32
    expiry_time: UInt32  # Unix seconds. No earlier block of the list has a later one.
    length: UInt32


class RingEnd(Struct):
    number: int  # Of the newest block.


class FeedbackRing(Struct):
    end: RingEnd
    buckets: Array[int]
    data: Bytes
    block_count: int


_HEADER_SIZE = get_size(Block)
BLOCK_CAPACITY = (BLOCK_SIZE - _HEADER_SIZE) // get_size(UInt32)
_view_block = define_view(Block)


def create_feedback_ring(memory: NDArray[np.uint8]) -> FeedbackRing:
    """`memory` is zeroed or holds a ring. It has RING_OVERHEAD bytes, and BYTES_PER_BLOCK for each block."""
    block_count = (len(memory) - RING_OVERHEAD) // BYTES_PER_BLOCK
    start = BLOCK_SIZE * (2 + (BYTES_PER_BLOCK - BLOCK_SIZE) * block_count // BLOCK_SIZE)
    return FeedbackRing(
        end=RingEnd(memory),
        buckets=Array(int, memory[BLOCK_SIZE:start]),
        data=Array(UInt8, memory[start:]),
        block_count=block_count,
    )


@compile_inline
def get_bucket(ring: FeedbackRing, list_hash: int) -> int:
    return (list_hash & 0xFFFFFFFF) * len(ring.buckets) >> 32


@compile_inline
def get_block(ring: FeedbackRing, number: int) -> tuple[Block, Array[UInt32]]:
    """Return the header and the fingerprints. Any `number` is within the bounds."""
    data = ring.data[BLOCK_SIZE * (number % ring.block_count) :]
    return _view_block(data, 0), as_uint32(data[_HEADER_SIZE:BLOCK_SIZE])


@compile_inline
def prefetch_block(ring: FeedbackRing, number: int) -> None:
    offset = BLOCK_SIZE * (number % ring.block_count)
    prefetch_element(ring.data, offset)
    prefetch_element(ring.data, offset + CACHE_LINE_SIZE)


@compile_inline
def is_retained(ring: FeedbackRing, number: int) -> bool:
    """Return whether all earlier reads of the block were valid. It is false for NO_BLOCK."""
    order_memory()
    return number > max(ring.end.number - ring.block_count, NO_BLOCK)


@compile_inline
def follow_link(number: int, distance: int) -> int:
    return number - distance if distance != 0 else NO_BLOCK


@compile_helper
def find_list(ring: FeedbackRing, list_hash: int) -> tuple[int, int]:
    """Return the list's newest block and the one before it in its bucket. Each may be NO_BLOCK."""
    bucket, first_number = get_bucket(ring, list_hash), -1
    while first_number != ring.buckets[bucket]:  # The writer may have moved the list to the bucket's start.
        number = first_number = ring.buckets[bucket]
        previous_number = NO_BLOCK
        while is_retained(ring, number):
            block = get_block(ring, number)[0]
            if block.list_hash == list_hash:
                return number, previous_number
            previous_number, number = number, follow_link(number, block.bucket_distance)
    return NO_BLOCK, NO_BLOCK


@compile_helper
def read_list(ring: FeedbackRing, list_hash: int, now: int, target: Array[UInt32]) -> int:
    """Write up to MAX_LIST_LENGTH entries that expire after `now`, from the newest. Return their number."""
    number, count = find_list(ring, list_hash)[0], 0
    while number > NO_BLOCK and count < MAX_LIST_LENGTH:
        block, fingerprints = get_block(ring, number)
        length, is_expired, next_number = (
            block.length,
            block.expiry_time <= now,
            follow_link(number, block.list_distance),
        )
        order_memory()
        for row in range(min(length, MAX_LIST_LENGTH - count)):
            target[count + row] = fingerprints[length - 1 - row]
        if is_expired or not is_retained(ring, number):
            break
        number, count = next_number, min(count + length, MAX_LIST_LENGTH)
    return count


@compile_helper
def prefetch_lists(ring: FeedbackRing, list_hashes: Array[int], now: int, numbers: Array[int]) -> None:
    """Follow all lists in step, so that their cache misses overlap. `numbers` is scratch."""
    for row in range(len(list_hashes)):
        prefetch_element(ring.buckets, get_bucket(ring, list_hashes[row]))
    for row in range(len(list_hashes)):
        numbers[row] = ring.buckets[get_bucket(ring, list_hashes[row])]
        prefetch_block(ring, numbers[row])
    for _ in range(_MAX_PREFETCHED_BLOCK_COUNT):
        has_blocks = False
        for row in range(len(list_hashes)):
            if numbers[row] > NO_BLOCK:
                block, has_blocks = get_block(ring, numbers[row])[0], True
                own_distance = block.list_distance if block.expiry_time > now else 0
                distance = own_distance if block.list_hash == list_hashes[row] else block.bucket_distance
                numbers[row] = follow_link(numbers[row], distance)
                prefetch_block(ring, numbers[row])
        if not has_blocks:
            return
