"""Applies a user's impressions and dislikes to a request. Call these kernels only if `live.feedback.is_used`."""

from coengage.config.events import MAX_IMPRESSION_TYPE_COUNT
from coengage.index.lists import get_curve, load_entries
from coengage.index.tables import Table, find_part, get_list, prefetch_list
from coengage.jit.arrays import order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Struct, UInt16, UInt32
from coengage.jit.vectors import LANE_COUNT, store_vector
from coengage.live.feedback.fingerprints import find_keys
from coengage.live.feedback.lists import MAX_LIST_LENGTH, prefetch_lists, read_list
from coengage.live.state import LiveState
from coengage.live.user_events import find_key
from coengage.retrieval.profiles import Profile
from coengage.retrieval.requests import MAX_BATCH_SIZE
from coengage.retrieval.scoring.accumulator import MAX_ENTRIES, Accumulator, stage_keys
from coengage.retrieval.seeds import Seed, SeedSelector

# The first NEIGHBOR_COUNT neighbors of the user's LOWERING_DISLIKE_COUNT newest dislikes lose half of their score.
LOWERING_DISLIKE_COUNT, NEIGHBOR_COUNT = 16, 32
_MAX_NEIGHBOR_COUNT = LOWERING_DISLIKE_COUNT * NEIGHBOR_COUNT
_BUCKET_MASK = 0x3FFF
_MAX_FINGERPRINT_COUNT = MAX_IMPRESSION_TYPE_COUNT * MAX_LIST_LENGTH
_KEYS_PER_FINGERPRINT = 4  # The largest catalog has a mean below 2.
_MAX_DISLIKED_KEY_COUNT = _KEYS_PER_FINGERPRINT * MAX_LIST_LENGTH


class UserFeedback(Struct):
    """Scratch memory for one request at a time."""

    new_count: int  # Of the live items when `keys` were found, or -1 if they are another request's.
    keys: Array[UInt32]  # Of the disliked items, and then of the impressions.
    key_count: int
    unstaged_start: int  # The accumulator had no room for the keys from here on.
    fingerprints: Array[UInt32]
    # A hash table of the lowered items. Its rows start at 1.
    neighbors: Array[UInt32]
    neighbor_end: int
    first_rows: Array[UInt16]
    next_rows: Array[UInt16]
    # By request of the batch.
    list_hashes: Array[int]
    block_numbers: Array[int]


def create_user_feedback() -> UserFeedback:
    key_count = _MAX_DISLIKED_KEY_COUNT + _KEYS_PER_FINGERPRINT * _MAX_FINGERPRINT_COUNT
    return UserFeedback(
        keys=allocate_array(UInt32, key_count),
        fingerprints=allocate_array(UInt32, _MAX_FINGERPRINT_COUNT),
        neighbors=allocate_array(UInt32, 1 + _MAX_NEIGHBOR_COUNT),
        first_rows=allocate_array(UInt16, _BUCKET_MASK + 1),
        next_rows=allocate_array(UInt16, 1 + _MAX_NEIGHBOR_COUNT),
        list_hashes=allocate_array(int, MAX_BATCH_SIZE),
        block_numbers=allocate_array(int, MAX_BATCH_SIZE),
    )


@compile_helper
def prefetch_feedback(user: UserFeedback, live: LiveState, profiles: Array[Profile]) -> None:
    feedback, hashes, now = live.feedback, user.list_hashes[: len(profiles)], live.clock.now_ms // 1000
    for number in range(-int(feedback.dislikes.block_count != 0), feedback.impression_type_count):
        for row in range(len(profiles)):
            hashes[row] = profiles[row].id_hash + max(number, 0)
        prefetch_lists(feedback.dislikes if number < 0 else feedback.impressions, hashes, now, user.block_numbers)


@compile_helper
def _find_disliked_keys(user: UserFeedback, live: LiveState, profile: Profile) -> int:
    feedback = live.feedback
    if feedback.dislikes.block_count == 0:
        return 0
    count = read_list(feedback.dislikes, profile.id_hash, live.clock.now_ms // 1000, user.fingerprints)
    return find_keys(feedback.index, live.items, user.fingerprints[:count], user.keys[:_MAX_DISLIKED_KEY_COUNT])


@compile_helper
def remove_disliked_seeds(
    user: UserFeedback, live: LiveState, profile: Profile, selector: SeedSelector, seeds: Array[Seed]
) -> int:
    """Remove the disliked items from the results of `select_seeds`, and return the number of the other `seeds`."""
    key_count, seed_count, newest_count = _find_disliked_keys(user, live, profile), 0, 0
    if key_count == 0:
        return len(seeds)
    for row in range(len(seeds)):
        if find_key(user.keys, 0, key_count, seeds[row].key) == key_count:
            seeds[seed_count].key, seeds[seed_count].weight = seeds[row].key, seeds[row].weight
            seed_count += 1
    for row in range(selector.newest_count):
        if find_key(user.keys, 0, key_count, selector.newest_items[row].key) == key_count:
            if newest_count != row:
                selector.newest_items[newest_count] = selector.newest_items[row]
            newest_count += 1
    selector.newest_count = newest_count
    return seed_count


@compile_helper
def _collect_neighbors(user: UserFeedback, item_lists: Table, keys: Array[UInt32]) -> None:
    """Fill the table with the neighbors of `keys`, among which the version's items come first."""
    for row in range(1, user.neighbor_end):
        user.first_rows[user.neighbors[row] & _BUCKET_MASK] = 0
    known_count, end = 0, 1
    while known_count < len(keys) and keys[known_count] < item_lists.row_count:
        prefetch_list(find_part(item_lists, keys[known_count]), keys[known_count])
        known_count += 1
    for row in range(known_count):
        prefetch_element(get_list(find_part(item_lists, keys[row]), keys[row])[0], 0)
    for row in range(known_count):
        words, length = get_list(find_part(item_lists, keys[row]), keys[row])
        for position in range(0, min(length, NEIGHBOR_COUNT), LANE_COUNT):
            indexes = load_entries(item_lists.coding, words, get_curve(item_lists.coding, words[0]), position)[0]
            store_vector(user.neighbors, end + position, indexes)
        end += min(length, NEIGHBOR_COUNT)
    for row in range(1, end):
        bucket = user.neighbors[row] & _BUCKET_MASK
        user.next_rows[row], user.first_rows[bucket] = user.first_rows[bucket], row
    user.neighbor_end = end


@compile_helper
def _collect_keys(user: UserFeedback, live: LiveState, item_lists: Table, profile: Profile, type_count: int) -> None:
    feedback, count, now = live.feedback, 0, live.clock.now_ms // 1000
    user.key_count = _find_disliked_keys(user, live, profile)
    _collect_neighbors(user, item_lists, user.keys[: min(user.key_count, LOWERING_DISLIKE_COUNT)])
    for number in range(type_count):
        count += read_list(feedback.impressions, profile.id_hash + number, now, user.fingerprints[count:])
    user.key_count += find_keys(feedback.index, live.items, user.fingerprints[:count], user.keys[user.key_count :])


@compile_inline
def forget_feedback(user: UserFeedback) -> None:
    """Call this before a request's first `stage_feedback`."""
    user.new_count = -1


@compile_helper
def _lower_neighbors(user: UserFeedback, accumulator: Accumulator, candidate_end: int) -> None:
    keys, values, first_rows = accumulator.keys, accumulator.values, user.first_rows
    for position in range(1, candidate_end):
        row = first_rows[keys[position] & _BUCKET_MASK]
        while row != 0 and user.neighbors[row] != keys[position]:
            row = user.next_rows[row]
        if row != 0:
            values[position] >>= 1


@compile_helper
def stage_feedback(
    user: UserFeedback,
    live: LiveState,
    item_lists: Table,
    profile: Profile,
    exclude_seen: bool,
    accumulator: Accumulator,
    candidate_end: int,
) -> None:
    """Lower the staged candidates' values, and append exclusions. Call `remove_unstaged_keys` after their sum."""
    order_memory()
    if user.new_count != live.items.totals.new_count:  # A staged item may have got its key since the last call.
        user.new_count = live.items.totals.new_count
        _collect_keys(user, live, item_lists, profile, live.feedback.impression_type_count if exclude_seen else 0)
    if user.neighbor_end > 1:
        _lower_neighbors(user, accumulator, candidate_end)
    user.unstaged_start = min(user.key_count, MAX_ENTRIES - accumulator.end)
    stage_keys(accumulator, user.keys[: user.unstaged_start])


@compile_helper
def remove_unstaged_keys(user: UserFeedback, accumulator: Accumulator) -> None:
    """Only the deepest read of a user with over 16,000 seen items can leave any."""
    for row in range(user.unstaged_start, user.key_count):
        position = find_key(accumulator.keys, 0, accumulator.end, user.keys[row])
        if position < accumulator.end:
            accumulator.scores[position] = -1
