"""Kernels that delete a shard's own users, and derive the removals. See journal/decisions/live/user-removal.md."""

from coengage.index.formats import NO_INDEX
from coengage.index.histories import get_history_items, view_history_header
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Bytes
from coengage.live.activities import (
    FIRST_OF_PAIR,
    IN_VERSION,
    REMOVAL,
    TRUNCATED,
)
from coengage.live.items import set_bit
from coengage.live.pool import MAX_POOL_LEVEL, get_uncoded_cluster
from coengage.live.ring import NO_POSITION
from coengage.live.user_events import read_block
from coengage.live.user_updates import UserWriter, add_activity, find_history_item
from coengage.live.users import clear_user
from coengage.retrieval.profiles import Profile, find_profiles, get_home_cluster, has_lost_events

_POOL_REMOVAL_COUNT = 2  # Per user, at most.


@compile_helper
def _count_removals(profile: Profile) -> int:
    count = _POOL_REMOVAL_COUNT + view_history_header(profile.history, 0).item_count
    position = profile.block_position
    while position != NO_POSITION:
        _, events, position = read_block(profile.ring, position)
        count += len(events)
    return count


@compile_inline
def _add_pool_removal(writer: UserWriter, profile: Profile, cluster: int, flags: int) -> None:
    if cluster != NO_INDEX:
        activity = add_activity(writer, profile, NO_INDEX, REMOVAL | flags)
        activity.cluster, activity.pool_level = cluster, MAX_POOL_LEVEL


@compile_helper
def _add_removals(writer: UserWriter, profile: Profile) -> None:
    live, position, history = writer.live, profile.block_position, profile.history
    header = view_history_header(history, 0)
    _add_pool_removal(writer, profile, get_home_cluster(profile), 0)
    flags = TRUNCATED if header.is_truncated or has_lost_events(profile) else 0
    _add_pool_removal(writer, profile, get_uncoded_cluster(live.pool, profile.id_hash), flags)
    for row in range(header.item_count):
        add_activity(writer, profile, get_history_items(history)[row], REMOVAL | IN_VERSION)
    while position != NO_POSITION:
        keys, events, position = read_block(profile.ring, position)
        for row in range(len(events)):
            key, event = keys[row], events[row]
            is_pair = event.level != 0 and find_history_item(history, key) < 0
            activity = add_activity(writer, profile, key, REMOVAL | FIRST_OF_PAIR if is_pair else REMOVAL)
            activity.event_time, activity.count_level = event.count_time, event.count_level
            activity.number = event.number


@compile_entry
def delete_users(writer: UserWriter, user_ids: Bytes, user_count: int) -> tuple[int, int]:
    """Delete `user_count` users, or stop when the output is full. Return their count and their IDs' size."""
    live, user, profile, size = writer.live, writer.block.lookups[0], writer.profiles[0], 0
    live.status.has_deleted_users = True
    for row in range(user_count):
        id_size = find_profiles(writer.graph, live, user_ids[size:], writer.block.lookups[:1], writer.profiles)
        if writer.activity_count + _count_removals(profile) > len(writer.activities):
            return row, size
        size += id_size
        _add_removals(writer, profile)
        if user.index != NO_INDEX:
            set_bit(live.deleted_users, user.index, True)
        clear_user(live.users, user)
    return user_count, size
