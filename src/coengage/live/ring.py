"""Fixed memory whose newest allocations overwrite the oldest. See journal/decisions/live/event-ring.md.

A position counts the bytes of all earlier allocations, so it is never reused. One thread writes. A reader copies what
it needs, and uses the copy only if the position `is_retained` afterwards.
"""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8

NO_POSITION = 0
LOST_POSITION = -1  # Stands for any overwritten position.
# An allocation is contiguous, so it may extend beyond `size`. So may a read that trusts an overwritten header.
MAX_ALLOCATION_SIZE = 8 << 10
RING_OVERHEAD = 2 * CACHE_LINE_SIZE + MAX_ALLOCATION_SIZE
MIN_RING_SIZE = 2 * MAX_ALLOCATION_SIZE
_ALIGNMENT = 8
_EXPIRY_STEP_COUNT = 256  # Per lap. Each step invalidates a cache line that every request reads.


class Cursor(Struct):
    position: int


class Ring(Struct):
    data: Bytes
    size: int
    expired: Cursor  # The allocations up to this position may be overwritten.
    end: Cursor  # The allocated bytes.


def create_ring(memory: NDArray[np.uint8]) -> Ring:
    """`memory` is zeroed or holds a ring, and has RING_OVERHEAD bytes more than the ring's size."""
    data, end = Array[int](UInt8, memory[2 * CACHE_LINE_SIZE :]), Cursor(memory[CACHE_LINE_SIZE:])
    return Ring(data=data, size=len(memory) - RING_OVERHEAD, expired=Cursor(memory), end=end)


@compile_inline
def allocate_position(ring: Ring, size: int) -> int:
    """Return the position of `size` uninitialized bytes."""
    position = ring.end.position + _ALIGNMENT
    ring.end.position += size + -size % _ALIGNMENT
    if position + size - ring.size > ring.expired.position:
        ring.expired.position = position + size - ring.size + ring.size // _EXPIRY_STEP_COUNT
        order_memory()
    return position


@compile_inline
def get_ring_bytes(ring: Ring, position: int) -> Bytes:
    """Any `position` is within the bounds."""
    return ring.data[position % ring.size :]


@compile_inline
def is_retained(ring: Ring, position: int) -> bool:
    """Return whether all earlier reads of the allocation were valid. It is false for NO_POSITION."""
    order_memory()
    return position > ring.expired.position


@compile_inline
def accepts_writes(ring: Ring, position: int) -> bool:
    """Return whether the allocation will outlast a quarter of a lap."""
    return position > max(ring.end.position - ring.size * 3 // 4, NO_POSITION)


@compile_inline
def prefetch_allocation(ring: Ring, position: int) -> None:
    data = get_ring_bytes(ring, position)
    prefetch_element(data, 0)
    prefetch_element(data, CACHE_LINE_SIZE)
