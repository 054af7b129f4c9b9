"""What the live state holds about each user besides events: by index, or else in a node of a hash table.

A user's hash selects one of PARTITION_COUNT rings. Partitions share no memory, so each may have its own writer thread.
A node is in the ring too, and a bucket lists its nodes from the newest, so that a wrap only shortens the list.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.index.encoded_ids import are_ids_equal, get_encoded_size
from coengage.index.formats import NO_INDEX
from coengage.index.tables import Lookup
from coengage.jit.arrays import copy_elements, define_view, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32, get_size
from coengage.live.id_map import count_buckets
from coengage.live.ring import (
    LOST_POSITION,
    MIN_RING_SIZE,
    NO_POSITION,
    RING_OVERHEAD,
    Ring,
    accepts_writes,
    allocate_position,
    create_ring,
    get_ring_bytes,
    is_retained,
    prefetch_allocation,
)

PARTITION_COUNT = 16


class LiveUser(Struct):
    """All zeros is a user without an event."""

    block_position: int  # Of the newest EventBlock.
    cluster_number: UInt32  # 1 plus the cluster of the first item that has one, or else plus an uncoded cluster.
    activity: UInt16  # A count of events, which halves in each period.
    activity_period: UInt16


class UserNode(Struct):
    """A LiveUser and the encoded ID follow."""

    next_position: int


class UserBucket(Struct):
    node_position: int
    filter_bits: int  # A Bloom filter of the users who have had a block, which outlasts their nodes.


class LiveUsers(Struct):
    rings: Array[Ring]  # By partition.
    memory: Bytes  # Of all rings.
    known_users: Array[LiveUser]  # By index minus `first_index`.
    first_index: int
    buckets: Array[UserBucket]  # A power of two, and at least PARTITION_COUNT.


_USER_OFFSET = get_size(UserNode)
_ID_OFFSET = _USER_OFFSET + get_size(LiveUser)
_view_node, _view_user = define_view(UserNode), define_view(LiveUser)


def describe_user_layout(user_count: int, ring_bytes: int) -> dict[str, tuple[Any, int, int]]:
    """Return the regions, in the form of `map_live_state`. `ring_bytes` includes the buckets."""
    bucket_count = max(count_buckets(ring_bytes, UserBucket), PARTITION_COUNT)
    ring_size = max((ring_bytes - get_size(UserBucket) * bucket_count) // PARTITION_COUNT, MIN_RING_SIZE)
    return {
        "rings": (UInt8, PARTITION_COUNT * (ring_size - ring_size % CACHE_LINE_SIZE + RING_OVERHEAD), 0),
        "known_users": (LiveUser, user_count + 1, user_count),
        "user_buckets": (UserBucket, bucket_count, 0),
    }


def create_users(arrays: dict[str, Array[Any]], first_index: int) -> LiveUsers:
    rings = list(map(create_ring, np.split(arrays["rings"].values, PARTITION_COUNT)))
    return LiveUsers(
        rings=Array.from_structs(Ring, rings),
        memory=arrays["rings"],
        known_users=arrays["known_users"],
        first_index=first_index,
        buckets=arrays["user_buckets"],
    )


@compile_entry
def write_ring_ends(users: LiveUsers, ends: Array[int]) -> None:
    for partition in range(PARTITION_COUNT):
        ends[partition] = users.rings[partition].end.position


def read_ring_ends(users: LiveUsers) -> NDArray[np.int64]:
    write_ring_ends(users, Array(int, ends := np.empty(PARTITION_COUNT, np.int64)))
    return ends


@compile_inline
def get_partition(id_hash: int) -> int:
    return id_hash & (PARTITION_COUNT - 1)


@compile_inline
def get_ring(users: LiveUsers, id_hash: int) -> Ring:
    return users.rings[get_partition(id_hash)]


@compile_inline
def _get_bucket(users: LiveUsers, id_hash: int) -> UserBucket:
    return users.buckets[id_hash & (len(users.buckets) - 1)]


@compile_inline
def _get_filter_bits(id_hash: int) -> int:
    return 1 << (id_hash >> 32 & 63) | 1 << (id_hash >> 38 & 63) | 1 << (id_hash >> 44 & 63) | 1 << (id_hash >> 50 & 63)


@compile_inline
def prefetch_user(users: LiveUsers, user: Lookup) -> None:
    if user.index != NO_INDEX:
        prefetch_element(users.known_users, user.index - users.first_index)
    else:
        prefetch_element(users.buckets, user.id_hash & (len(users.buckets) - 1))


@compile_inline
def prefetch_node(users: LiveUsers, user: Lookup) -> None:
    """Call this after `prefetch_user`."""
    if user.index == NO_INDEX:
        prefetch_allocation(get_ring(users, user.id_hash), _get_bucket(users, user.id_hash).node_position)


@compile_helper
def _find_node(users: LiveUsers, user: Lookup) -> int:
    """Return the position of the user's node, or NO_POSITION, or LOST_POSITION if it may have been overwritten."""
    ring, bucket = get_ring(users, user.id_hash), _get_bucket(users, user.id_hash)
    position, filter_bits = bucket.node_position, _get_filter_bits(user.id_hash)
    while is_retained(ring, position):
        node = get_ring_bytes(ring, position)
        is_found, next_position = are_ids_equal(user.encoded_id, node[_ID_OFFSET:]), _view_node(node, 0).next_position
        if is_retained(ring, position):
            if is_found:
                return position
            position = next_position
    return LOST_POSITION if position != NO_POSITION and bucket.filter_bits & filter_bits == filter_bits else NO_POSITION


@compile_inline
def _get_node_user(ring: Ring, position: int) -> LiveUser:
    return _view_user(get_ring_bytes(ring, position), _USER_OFFSET)


@compile_inline
def read_user(users: LiveUsers, user: Lookup) -> tuple[int, int]:
    """Return the user's `block_position` and `cluster_number`."""
    if user.index != NO_INDEX:
        state = users.known_users[user.index - users.first_index]
        return state.block_position, state.cluster_number
    ring, position = get_ring(users, user.id_hash), _find_node(users, user)
    if position == NO_POSITION:
        return NO_POSITION, 0
    state = _get_node_user(ring, position)
    block_position, cluster_number = state.block_position, state.cluster_number
    return (block_position, cluster_number) if is_retained(ring, position) else (LOST_POSITION, 0)


@compile_helper
def open_user(users: LiveUsers, user: Lookup, may_add_block: bool) -> LiveUser:
    """Return the user's state for the writer. A node is copied to the ring's end before it would expire too early."""
    if user.index != NO_INDEX:
        return users.known_users[user.index - users.first_index]
    ring, position, bucket = get_ring(users, user.id_hash), _find_node(users, user), _get_bucket(users, user.id_hash)
    block_position, cluster_number, activity, period = position, 0, 0, 0
    bucket.filter_bits |= _get_filter_bits(user.id_hash) if may_add_block else 0
    if position > NO_POSITION:
        state = _get_node_user(ring, position)
        if accepts_writes(ring, position) and not (may_add_block and state.block_position == NO_POSITION):
            return state
        block_position, cluster_number = state.block_position, state.cluster_number
        activity, period = state.activity, state.activity_period
    position = allocate_position(ring, _ID_OFFSET + get_encoded_size(user.encoded_id))
    node, state = get_ring_bytes(ring, position), _get_node_user(ring, position)
    _view_node(node, 0).next_position = bucket.node_position
    state.block_position, state.cluster_number = block_position, cluster_number
    state.activity, state.activity_period = activity, period
    copy_elements(node[_ID_OFFSET:], user.encoded_id, get_encoded_size(user.encoded_id))
    order_memory()
    bucket.node_position = position
    return state


@compile_helper
def clear_user(users: LiveUsers, user: Lookup) -> None:
    if user.index != NO_INDEX or _find_node(users, user) != NO_POSITION:
        state = open_user(users, user, False)
        state.block_position, state.cluster_number, state.activity = NO_POSITION, 0, 0
