"""Each user's events since the log cut, as linked lists of blocks from the newest to the oldest.

A block is an EventBlock, `capacity` item keys, and as many LiveEvent records, in order of arrival.
"""

from coengage.index.formats import NO_INDEX
from coengage.index.tables import Lookup
from coengage.jit.arrays import as_uint32, copy_elements, define_cast, define_view, order_memory
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Struct, UInt8, UInt16, UInt32, get_size
from coengage.jit.vectors import LANE_COUNT, find_first_lane, load_vector
from coengage.live.id_map import (
    NO_POSITION,
    Arena,
    IdMap,
    add_node,
    allocate_bytes,
    find_position,
    get_bytes,
    get_node,
)

_MIN_BLOCK_CAPACITY = 4
_MAX_BLOCK_CAPACITY = 128
# Only a deletion reads older blocks. The remaining ones hold over 10,000 events, like a history.
MAX_BLOCK_COUNT = 84
MAX_LIVE_EVENTS = MAX_BLOCK_COUNT * _MAX_BLOCK_CAPACITY


class EventBlock(Struct):
    previous_position: UInt32
    capacity: UInt16
    length: UInt16
    # These cover the earlier blocks too.
    max_time_ms: int
    max_level: UInt32
    inferred_code: UInt32  # The cluster of the user's first item that has one.
    activity: UInt32
    activity_period: UInt32


class LiveEvent(Struct):
    fingerprint: UInt32  # From `compute_fingerprints`, to recognize a retry.
    # The time of the user's newest engagement with the item.
    seconds: UInt32
    milliseconds: UInt16
    level: UInt8  # Of all the user's engagements with the item. 0 if a later one supersedes it.
    # What the event added to the item's counters, and at which Unix time.
    count_level: UInt8
    count_time: UInt32


_HEADER_SIZE = get_size(EventBlock)
_EVENT_SIZE = get_size(UInt32) + get_size(LiveEvent)
_view_block, _as_events = define_view(EventBlock), define_cast(Array[LiveEvent])


@compile_inline
def get_event_time_ms(event: LiveEvent) -> int:
    return 1000 * event.seconds + event.milliseconds


@compile_inline
def find_newest_block(users: IdMap, user: Lookup) -> int:
    """Return the block's position, or NO_POSITION."""
    position = get_node(users, find_position(users, user.encoded_id, user.id_hash)).value
    order_memory()
    return position


@compile_inline
def get_block(arena: Arena, position: int) -> EventBlock:
    return _view_block(get_bytes(arena, position), 0)


@compile_inline
def get_block_keys(arena: Arena, position: int) -> Array[UInt32]:
    return as_uint32(get_bytes(arena, position)[_HEADER_SIZE:])


@compile_inline
def get_block_events(arena: Arena, position: int) -> Array[LiveEvent]:
    return _as_events(get_block_keys(arena, position)[get_block(arena, position).capacity :])


@compile_inline
def find_key(keys: Array[UInt32], start: int, end: int, key: int) -> int:
    """Return the first index of `key` from `start` on, or `end`. This reads up to 15 elements past `end`."""
    for index in range(start, end, LANE_COUNT):
        lanes = load_vector(keys, index) == key
        if lanes != 0:
            return min(index + find_first_lane(lanes), end)
    return end


@compile_helper
def find_live_event(arena: Arena, position: int, key: int) -> tuple[int, int]:
    """Return the block and the row of a list's newest event with `key`, or NO_POSITION."""
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        length, keys, newest_row = get_block(arena, position).length, get_block_keys(arena, position), -1
        order_memory()
        row = find_key(keys, 0, length, key)
        while row < length:
            newest_row, row = row, find_key(keys, row + 1, length, key)
        if newest_row >= 0:
            return position, newest_row
        position = get_block(arena, position).previous_position
    return NO_POSITION, 0


@compile_helper
def reserve_row(arena: Arena, position: int) -> int:
    """Return a list's newest block at `position` if it has room, else a new one, or NO_POSITION if memory is full."""
    old_block = get_block(arena, position)
    if position != NO_POSITION and old_block.length < old_block.capacity:
        return position
    capacity = _MIN_BLOCK_CAPACITY if position == NO_POSITION else min(2 * old_block.capacity, _MAX_BLOCK_CAPACITY)
    new_position = allocate_bytes(arena, _HEADER_SIZE + _EVENT_SIZE * capacity)
    if new_position != NO_POSITION:
        block = get_block(arena, new_position)
        block.inferred_code = NO_INDEX
        if position != NO_POSITION:
            copy_elements(get_bytes(arena, new_position), get_bytes(arena, position), _HEADER_SIZE)
        block.previous_position, block.capacity, block.length = position, capacity, 0
        order_memory()
    return new_position


@compile_helper
def reserve_event(users: IdMap, user: Lookup, position: int) -> int:
    """Like `reserve_row`, for the user's engagements."""
    new_position = reserve_row(users.arena, position)
    if new_position not in (position, NO_POSITION):
        node_position = find_position(users, user.encoded_id, user.id_hash)
        if node_position != NO_POSITION:
            get_node(users, node_position).value = new_position
        elif add_node(users, user.encoded_id, user.id_hash, new_position) == NO_POSITION:
            return NO_POSITION
    return new_position


@compile_inline
def append_row(arena: Arena, position: int, key: int) -> None:
    """Make the reserved row visible, after its LiveEvent is written."""
    block = get_block(arena, position)
    get_block_keys(arena, position)[block.length] = key
    order_memory()
    block.length += 1
