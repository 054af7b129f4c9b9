"""Each user's events since the log cut, as linked lists of blocks in a ring, from the newest to the oldest.

A block is an EventBlock and three arrays of `capacity` elements, in order of arrival: item keys, LiveEvent records,
and the results of `compute_fingerprints`, by which the writer recognizes a retry.
"""

from coengage.jit.arrays import as_uint32, define_cast, define_view, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import LANE_COUNT, find_first_lane, find_last_lane, load_vector
from coengage.live.ring import (
    LOST_POSITION,
    MAX_ALLOCATION_SIZE,
    NO_POSITION,
    Ring,
    accepts_writes,
    allocate_position,
    get_ring_bytes,
    is_retained,
)
from coengage.live.users import LiveUser

_MIN_BLOCK_CAPACITY = 4
_MAX_BLOCK_CAPACITY = 128
# Only a deletion reads older blocks. The remaining ones hold over 10,000 events, like a history.
MAX_BLOCK_COUNT = 84
MAX_LIVE_EVENTS = MAX_BLOCK_COUNT * _MAX_BLOCK_CAPACITY


class EventBlock(Struct):
    previous_position: int
    oldest_position: int  # Of the list's first block.
    max_time: UInt32  # Unix seconds, rounded up. This and `max_level` cover the earlier blocks too.
    max_level: UInt16
    capacity: UInt8
    length: UInt8


class LiveEvent(Struct):
    # The time of the user's newest engagement with the item.
    seconds: UInt32
    milliseconds: UInt16
    level: UInt8  # Of all the user's engagements with the item. 0 if a later one supersedes it.
    # What the event added to the item's counters, and at which Unix time.
    count_level: UInt8
    count_time: UInt32
    number: UInt32  # As in Activity.


_HEADER_SIZE = get_size(EventBlock)
_KEY_SIZE, _RECORD_SIZE = get_size(UInt32), get_size(LiveEvent)
_EVENT_SIZE = 2 * _KEY_SIZE + _RECORD_SIZE
_view_block, _as_events = define_view(EventBlock), define_cast(Array[LiveEvent])
assert _HEADER_SIZE + _EVENT_SIZE * 0xFF + _KEY_SIZE * LANE_COUNT < MAX_ALLOCATION_SIZE


@compile_inline
def get_event_time_ms(event: LiveEvent) -> int:
    return 1000 * event.seconds + event.milliseconds


@compile_inline
def get_block(ring: Ring, position: int) -> EventBlock:
    return _view_block(get_ring_bytes(ring, position), 0)


@compile_inline
def _get_fingerprints(ring: Ring, position: int) -> Array[UInt32]:
    data = get_ring_bytes(ring, position)
    return as_uint32(data[_HEADER_SIZE + (_KEY_SIZE + _RECORD_SIZE) * _view_block(data, 0).capacity :])


@compile_inline
def read_block(ring: Ring, position: int) -> tuple[Array[UInt32], Array[LiveEvent], int]:
    """Return the keys, the events and the previous block's position. An overwritten block has none of these.

    Only the events end at the block's length. The keys extend further, so that a vector can be loaded from any.
    """
    data = get_ring_bytes(ring, position)
    block, keys = _view_block(data, 0), as_uint32(data[_HEADER_SIZE:])
    events, previous_position = _as_events(keys[block.capacity :])[: block.length], block.previous_position
    return (keys, events, previous_position) if is_retained(ring, position) else (keys, events[:0], NO_POSITION)


@compile_inline
def prefetch_block(data: Bytes, is_newest: bool) -> int:
    """Prefetch the keys of a block whose header is cached, and return the previous block's position."""
    block = _view_block(data, 0)
    for offset in range(
        2 * CACHE_LINE_SIZE, _HEADER_SIZE + _KEY_SIZE * block.length + CACHE_LINE_SIZE, CACHE_LINE_SIZE
    ):
        prefetch_element(data, offset)
    if is_newest:  # The newest events, and the memory of the next.
        end = _HEADER_SIZE + _KEY_SIZE * block.capacity + _RECORD_SIZE * block.length
        prefetch_element(data, end - CACHE_LINE_SIZE // 2)
        prefetch_element(data, end + _RECORD_SIZE)
    return block.previous_position


@compile_inline
def read_oldest_position(ring: Ring, position: int) -> int:
    """Return the position whose expiry makes the list at `position` incomplete, or NO_POSITION for an empty list."""
    if position == NO_POSITION:
        return NO_POSITION
    order_memory()
    oldest_position = get_block(ring, position).oldest_position
    return oldest_position if is_retained(ring, position) else LOST_POSITION


@compile_inline
def find_key(keys: Array[UInt32], start: int, end: int, key: int) -> int:
    """Return the first index of `key` from `start` on, or `end`. This reads up to 15 elements past `end`."""
    for index in range(start, end, LANE_COUNT):
        lanes = load_vector(keys, index) == key
        if lanes != 0:
            return min(index + find_first_lane(lanes), end)
    return end


@compile_helper
def find_live_event(ring: Ring, position: int, key: int, fingerprint: int) -> tuple[int, int, bool]:
    """Return the block and the row of the newest event with `key`, and whether any such event has `fingerprint`."""
    newest_position, newest_row = NO_POSITION, 0
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        keys, events, previous_position = read_block(ring, position)
        fingerprints = _get_fingerprints(ring, position)
        for start in range(0, len(events), LANE_COUNT):
            lanes = load_vector(keys, start) == key
            if lanes == 0:
                continue
            lanes &= (1 << min(len(events) - start, LANE_COUNT)) - 1
            if lanes != 0 and newest_position in (NO_POSITION, position):
                newest_position, newest_row = position, start + find_last_lane(lanes)
            if lanes & (load_vector(fingerprints, start) == fingerprint) != 0:
                return newest_position, newest_row, True
        position = previous_position
    return newest_position, newest_row, False


@compile_helper
def _add_block(ring: Ring, user: LiveUser) -> None:
    previous_position = user.block_position
    oldest_position, capacity, max_time, max_level = previous_position, _MIN_BLOCK_CAPACITY, 0, 0
    if is_retained(ring, previous_position):
        previous = get_block(ring, previous_position)
        oldest_position, max_time, max_level = previous.oldest_position, previous.max_time, previous.max_level
        capacity = min(max(2 * previous.length, _MIN_BLOCK_CAPACITY), _MAX_BLOCK_CAPACITY)
    position = allocate_position(ring, _HEADER_SIZE + _EVENT_SIZE * capacity)
    block = get_block(ring, position)
    block.previous_position, block.oldest_position = previous_position, oldest_position or position
    block.max_time, block.max_level, block.capacity, block.length = max_time, max_level, capacity, 0
    order_memory()
    user.block_position = position


@compile_inline
def append_event(ring: Ring, user: LiveUser, key: int, fingerprint: int, time_ms: int, level: int) -> LiveEvent:
    """Return the new event, whose other fields only the writer reads."""
    block = get_block(ring, user.block_position)
    if not accepts_writes(ring, user.block_position) or block.length == block.capacity:
        _add_block(ring, user)
        block = get_block(ring, user.block_position)
    keys = as_uint32(get_ring_bytes(ring, user.block_position)[_HEADER_SIZE:])
    event = _as_events(keys[block.capacity :])[block.length]
    keys[block.length], event.level = key, level
    _get_fingerprints(ring, user.block_position)[block.length] = fingerprint
    event.seconds, event.milliseconds = divmod(time_ms, 1000)
    block.max_time, block.max_level = max(block.max_time, (time_ms + 999) // 1000), max(block.max_level, level)
    order_memory()
    block.length += 1
    return event
