"""Kernels that delete a shard's own users, and derive the removals. See journal/decisions/live/user-removal.md."""

from coengage.index.formats import NO_INDEX
from coengage.index.histories import (
    BOT_MARKER,
    EQUAL_LEVELS,
    LEVEL_MASK,
    TYPES_SHIFT,
    get_count_entries,
    get_detail,
    get_earned_factor,
    get_entry_time,
    get_history_items,
    get_older_entries,
    has_count_levels,
    view_history_header,
)
from coengage.index.strengths import LEVELS_PER_OCTAVE, STRENGTHS, quantize_strength
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, UInt32
from coengage.live.activities import (
    ESTIMATED,
    FIRST_OF_PAIR,
    IN_VERSION,
    INFERRED_CLUSTER,
    REMOVAL,
    TRUNCATED,
)
from coengage.live.id_map import NO_POSITION, Arena, find_position, get_node
from coengage.live.items import set_bit
from coengage.live.pool import MAX_POOL_LEVEL, get_uncoded_cluster
from coengage.live.user_events import (
    find_key,
    get_block,
    get_block_events,
    get_block_keys,
)
from coengage.live.user_updates import UserWriter, add_activity, get_history_appendix, has_inferred_cluster
from coengage.retrieval.profiles import Profile, find_profiles, get_home_cluster

_POOL_REMOVAL_COUNT = 2  # Per user, at most.
_MIN_CRAWLER_LENGTH = 4500  # In release 0.5.0, a user with fewer items is a bot only by repeated events.
_ROUNDING_LEVELS = 5 * LEVELS_PER_OCTAVE  # A level is within 2**-5 of its strength.


@compile_helper
def _count_removals(arena: Arena, profile: Profile, appendix: Array[UInt32]) -> int:
    count = _POOL_REMOVAL_COUNT + view_history_header(profile.history, 0).length + len(get_older_entries(appendix)) // 2
    position = profile.block_position
    while position != NO_POSITION:
        count, position = count + get_block(arena, position).length, get_block(arena, position).previous_position
    return count


@compile_inline
def _add_pool_removal(writer: UserWriter, profile: Profile, cluster: int, flags: int) -> None:
    if cluster != NO_INDEX:
        activity = add_activity(writer, profile, NO_INDEX, REMOVAL | flags)
        activity.cluster, activity.pool_level = cluster, MAX_POOL_LEVEL


@compile_helper
def _has_only_rounding_errors(writer: UserWriter, history: Bytes) -> bool:
    """Return whether a history of format version 4 has one event per item, and can't be a bot's."""
    length = view_history_header(history, 0).length
    for row in range(length):
        detail = get_detail(history, row)
        if detail & LEVEL_MASK != writer.single_levels[(detail >> TYPES_SHIFT) & 0xFF]:
            return False
    return length < _MIN_CRAWLER_LENGTH


@compile_helper
def _add_stored_removals(writer: UserWriter, profile: Profile, appendix: Array[UInt32]) -> None:
    history, older_entries, count_entries = profile.history, get_older_entries(appendix), get_count_entries(appendix)
    header, is_version_4 = view_history_header(history, 0), len(appendix) == 0
    weight = 1.0 if is_version_4 else get_earned_factor(history, writer.established_degree) ** 2
    error_distance = _ROUNDING_LEVELS if is_version_4 and _has_only_rounding_errors(writer, history) else 0
    for row in range(header.length + len(older_entries) // 2):
        if row < header.length:
            key, detail = get_history_items(history)[row], get_detail(history, row)
        else:
            key, detail = older_entries[2 * (row - header.length)], older_entries[2 * (row - header.length) + 1]
        activity, level = add_activity(writer, profile, key, REMOVAL | IN_VERSION | FIRST_OF_PAIR), detail & LEVEL_MASK
        if header.bot_marker == BOT_MARKER:
            level = 1  # Negligible. With level 0, the checksum would omit the removal.
        activity.acknowledged_at = EQUAL_LEVELS * level
        if not has_count_levels(appendix):
            activity.flags |= ESTIMATED
            activity.acknowledged_at = max(level - error_distance, 1)
            level = quantize_strength(STRENGTHS[level] * weight)
        activity.event_time, activity.count_level = get_entry_time(history, detail), level
        if len(count_entries) != 0 and count_entries[0] == row:
            activity.acknowledged_at, count_entries = count_entries[1], count_entries[2:]


@compile_helper
def _add_removals(writer: UserWriter, profile: Profile, appendix: Array[UInt32]) -> None:
    live, position, history = writer.live, profile.block_position, profile.history
    arena, length = live.users.arena, view_history_header(history, 0).length
    flags = INFERRED_CLUSTER if has_inferred_cluster(live, profile) else 0
    _add_pool_removal(writer, profile, get_home_cluster(live, profile), flags)
    flags = TRUNCATED if length >= writer.history_limit and len(appendix) == 0 else 0
    _add_pool_removal(writer, profile, get_uncoded_cluster(live.pool, profile.id_hash), flags)
    _add_stored_removals(writer, profile, appendix)
    while position != NO_POSITION:
        for row in range(get_block(arena, position).length):
            key, event = get_block_keys(arena, position)[row], get_block_events(arena, position)[row]
            is_pair = event.level != 0 and find_key(get_history_items(history), 0, length, key) == length
            activity = add_activity(writer, profile, key, REMOVAL | FIRST_OF_PAIR if is_pair else REMOVAL)
            activity.event_time, activity.count_level = event.count_time, event.count_level
        position = get_block(arena, position).previous_position


@compile_entry
def delete_users(writer: UserWriter, user_ids: Bytes, activity_ends: Array[int]) -> tuple[int, int]:
    """Delete a user per element of `activity_ends` until the output is full. Return their count and their IDs' size."""
    live, user, profile, size = writer.live, writer.lookups[0], writer.profiles[0], 0
    live.status.has_deleted_users = True
    for row in range(len(activity_ends)):
        id_size = find_profiles(writer.graph, live, user_ids[size:], writer.lookups[:1], writer.profiles)
        appendix = get_history_appendix(writer.graph, user, profile)
        if writer.activity_count + _count_removals(live.users.arena, profile, appendix) > len(writer.activities):
            return row, size
        size += id_size
        _add_removals(writer, profile, appendix)
        if user.index != NO_INDEX:
            set_bit(live.deleted_users, user.index, True)
        if profile.block_position != NO_POSITION:
            get_node(live.users, find_position(live.users, user.encoded_id, user.id_hash)).value = NO_POSITION
        activity_ends[row] = writer.activity_count
    return len(activity_ends), size
