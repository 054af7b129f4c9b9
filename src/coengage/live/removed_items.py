"""Finds the version's items whose users are all deleted, and blocks those that have no live user either.

A hash table has a word per item and shard: how many of the item's users in the version that shard has deleted, and
whether it has a live user of the item. A shard states the latter once the deleted users reach the item's degree.
"""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.activities import IN_VERSION, KEYS_PER_ACTIVITY, PREFETCH_DISTANCE, REMOVAL, Activity
from coengage.live.changes import ChangeSet, mark_changed
from coengage.live.counter_parts import CounterParts, get_item_parts, is_item_part
from coengage.live.counters import refill_leaders, update_leader
from coengage.live.items import LiveItems, is_bit_set, set_blocking_bit
from coengage.live.table_layout import round_up_to_power_of_two

# A word is `deleted user count << 42 | LIVE_USER_FLAG | (shard + 1) << 32 | key`.
KEY_MASK, SHARD_MASK, LIVE_USER_FLAG = 0xFFFFFFFF, 0x1FF << 32, 1 << 41
_COUNT_SHIFT = 42
_MAX_DELETED_COUNT = (1 << 21) - 1
_MIN_WORD_COUNT, _MAX_WORD_COUNT = 1 << 20, 1 << 23
_MAX_LOAD = 0.75
_MULTIPLIER = 0x61C88647  # Its product with a key fits in 63 bits. In a kernel, an overflow is undefined.


class RemovedItems(Struct):
    items: LiveItems
    counter_parts: CounterParts
    live_counts: Bytes  # By index: this shard's counted events, modulo 256.
    carries: Array[int]  # A hash table like `words`, of `count // 256 << 32 | key + 1`.
    carry_count: int
    words: Array[int]  # A power of two. The words of an item are in one run of the linear probing.
    used_indexes: Array[UInt32]
    used_count: int
    changes: ChangeSet  # Of this shard's words.
    is_full: bool  # Some deleted users or carries are not counted.


def get_removed_word_count(item_count: int, shard_count: int) -> int:
    """A small catalog has room for all words."""
    count = min(2 * shard_count * max(item_count, 1), max(item_count // 4, _MIN_WORD_COUNT), _MAX_WORD_COUNT)
    return round_up_to_power_of_two(count)


def list_shard_words(removed: RemovedItems, shard: int, used_rows: slice = slice(None)) -> NDArray[np.uint32]:
    """Return the indexes of the shard's words, among `used_rows` of all words in the order of their addition."""
    indexes: NDArray[np.uint32] = removed.used_indexes.values[: removed.used_count][used_rows]
    return indexes[removed.words.values[indexes] & SHARD_MASK == (shard + 1) << 32]


@compile_inline
def _get_first_index(removed: RemovedItems, key: int) -> int:
    return (key * _MULTIPLIER & KEY_MASK) * len(removed.words) >> 32


@compile_helper
def _find_word(removed: RemovedItems, key: int, shard: int) -> int:
    """Return the index of the word, which is added if necessary, or -1 if the table is full."""
    words, index, identity = removed.words, _get_first_index(removed, key), (shard + 1) << 32 | key
    while words[index] != 0 and words[index] & (SHARD_MASK | KEY_MASK) != identity:
        index = (index + 1) & (len(words) - 1)
    if words[index] == 0:
        if removed.used_count >= _MAX_LOAD * len(words):
            removed.is_full = True
            return -1
        words[index], removed.used_indexes[removed.used_count] = identity, index
        removed.used_count += 1
    return index


@compile_inline
def _find_carry(removed: RemovedItems, key: int) -> int:
    """Return the index of the item's word, or else of an empty one."""
    carries, index = removed.carries, _get_first_index(removed, key)
    while carries[index] != 0 and carries[index] & KEY_MASK != key + 1:
        index = (index + 1) & (len(carries) - 1)
    return index


@compile_inline
def _add_live_count(removed: RemovedItems, key: int, change: int) -> None:
    count = removed.live_counts[key] + change
    removed.live_counts[key] = count
    if count >> 8 != 0:
        index = _find_carry(removed, key)
        removed.carry_count += removed.carries[index] == 0
        if removed.carry_count > _MAX_LOAD * len(removed.carries):
            removed.is_full = True
        else:
            removed.carries[index] = removed.carries[index] + (count >> 8 << 32) | key + 1


@compile_helper
def _set_live_user(removed: RemovedItems, key: int, has_live_user: bool) -> None:
    index = _find_word(removed, key, removed.counter_parts.shard)
    if index >= 0:
        removed.words[index] = removed.words[index] & ~LIVE_USER_FLAG | has_live_user * LIVE_USER_FLAG
        mark_changed(removed.changes, index)


@compile_helper
def _set_orphaned(removed: RemovedItems, key: int, is_orphaned: bool) -> None:
    if is_orphaned != is_bit_set(removed.items.orphaned, key):
        set_blocking_bit(removed.items, removed.items.orphaned, key, is_orphaned)
        update_leader(removed.counter_parts.counters, key)


@compile_entry
def count_item_users(removed: RemovedItems, activities: Array[Activity], keys: Array[UInt32]) -> None:
    """Apply engagements, or removals. `update_orphans` must follow the removals."""
    for number in range(len(activities)):
        later_key = keys[KEYS_PER_ACTIVITY * min(number + PREFETCH_DISTANCE, len(activities) - 1)]
        prefetch_element(removed.live_counts, min(later_key, removed.items.known_count))
        activity, key = activities[number], keys[KEYS_PER_ACTIVITY * number]
        if key >= removed.items.known_count:
            continue
        if activity.flags & IN_VERSION:
            index = _find_word(removed, key, removed.counter_parts.shard)
            if index < 0 or removed.words[index] >> _COUNT_SHIFT == _MAX_DELETED_COUNT:
                removed.is_full = True
            else:
                removed.words[index] += 1 << _COUNT_SHIFT
                mark_changed(removed.changes, index)
        elif activity.count_level != 0 and activity.flags & REMOVAL:
            _add_live_count(removed, key, -1)
        elif activity.count_level != 0:
            _add_live_count(removed, key, 1)
            if removed.used_count != 0 and is_bit_set(removed.items.orphaned, key):
                _set_live_user(removed, key, True)
                _set_orphaned(removed, key, False)


@compile_entry
def store_removed_words(removed: RemovedItems, shard: int, words: Array[int], flag_mask: int) -> None:
    """Merge words of another shard, and their flags in `flag_mask`. `update_orphans` must follow."""
    for number in range(len(words)):
        index = _find_word(removed, words[number] & KEY_MASK, shard)
        if index >= 0:
            flag = (words[number] & flag_mask) | (removed.words[index] & LIVE_USER_FLAG & ~flag_mask)
            removed.words[index] = max(removed.words[index], words[number]) & ~LIVE_USER_FLAG | flag


@compile_entry
def update_orphans(removed: RemovedItems, keys: Array[UInt32], degrees: Array[UInt32]) -> bool:
    """Block or unblock items of the version. Return whether the deleted users of one have reached its degree."""
    words, parts, has_abandoned_item = removed.words, removed.counter_parts, False
    for number in range(len(keys)):
        key, deleted_count, own_flag, other_flags = keys[number], 0, 0, 0
        index = _get_first_index(removed, key)
        while words[index] != 0:
            if words[index] & KEY_MASK == key:
                deleted_count += words[index] >> _COUNT_SHIFT
                if words[index] & SHARD_MASK == (parts.shard + 1) << 32:
                    own_flag = words[index] & LIVE_USER_FLAG
                else:
                    other_flags |= words[index] & LIVE_USER_FLAG
            index = (index + 1) & (len(words) - 1)
        if deleted_count == 0 or deleted_count < degrees[number]:
            continue
        has_abandoned_item, item_parts = True, get_item_parts(parts, key)
        has_live_user = removed.live_counts[key] != 0 or removed.carries[_find_carry(removed, key)] >> 32 != 0
        if has_live_user != (own_flag != 0):
            _set_live_user(removed, key, has_live_user)
        for shard in range(parts.shard_count):  # The parts usually know before the other shards' words arrive.
            has_live_user |= is_item_part(item_parts[shard], key)
        _set_orphaned(removed, key, not has_live_user and other_flags == 0)
    refill_leaders(parts.counters, removed.items)
    return has_abandoned_item
