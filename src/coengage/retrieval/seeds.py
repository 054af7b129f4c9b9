"""Chooses a user's seed items from the live events and the history.

Items are ordered by time. An item's rank is the summed strength of the newer items, in multiples of its own strength.
So equal times share a rank, and weak engagements don't displace a strong one. Items that the version lacks have no
rank: they are seeds of the item queues only.
"""

from coengage.index.histories import (
    LEVEL_MASK,
    MIN_DETAIL_COUNT,
    TIE_FLAG,
    compute_seed_rank,
    get_detail,
    get_entry_time,
    get_history_items,
    view_history_header,
)
from coengage.index.strengths import STRENGTHS
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, Struct, UInt32
from coengage.jit.vectors import LANE_COUNT, find_last_lane
from coengage.live.ring import NO_POSITION, is_retained, prefetch_allocation
from coengage.live.state import LiveState
from coengage.live.user_events import (
    MAX_BLOCK_COUNT,
    MAX_LIVE_EVENTS,
    find_key,
    get_block,
    get_event_time_ms,
    read_block,
)
from coengage.retrieval.profiles import Profile

MAX_USER_SEEDS = 256
MAX_QUEUE_SEEDS = MIN_DETAIL_COUNT  # Of a user's items, and as many of a request's seed items.
AGE_UNIT_MS = 600_000
AGE_OCTAVE_COUNT = 15  # Ages count in whole octaves, and are all equal from 114 days.
_SORT_GAPS = (1093, 364, 121, 40, 13, 4, 1)
_MAX_INSERTION_SORT_LENGTH = 300  # Events mostly arrive in order, so larger gaps only bound the worst case.


class Seed(Struct):
    words: Array[UInt32]  # With `length`, the item's list.
    length: int
    key: UInt32
    weight: Float32


class QueueSeed(Struct):
    queue_id: int
    weight: float


class Engagement(Struct):
    time_ms: int
    key: UInt32
    level: UInt32


class SeedSelector(Struct):
    rank_weights: Array[Float32]  # As many as `ranking.seed_rank_limit`.
    age_weights: Array[Float32]  # By octave.
    newest_items: Array[Engagement]  # MAX_QUEUE_SEEDS elements, of which `select_seeds` fills `newest_count`.
    newest_count: int
    engagements: Array[Engagement]  # Scratch: a user's live items, newest first.
    live_keys: Array[UInt32]  # Scratch: their keys, in any order.


def create_seed_selector() -> SeedSelector:
    capacity = MAX_LIVE_EVENTS + LANE_COUNT
    return SeedSelector(
        newest_items=allocate_array(Engagement, MAX_QUEUE_SEEDS),
        engagements=allocate_array(Engagement, capacity),
        live_keys=allocate_array(UInt32, capacity),
    )


@compile_inline
def get_age_weight(selector: SeedSelector, age_ms: int) -> float:
    return selector.age_weights[min(find_last_lane(max(age_ms, 0) // AGE_UNIT_MS + 1), AGE_OCTAVE_COUNT - 1)]


@compile_helper
def _sort_by_time(engagements: Array[Engagement], count: int) -> None:
    """Shellsort, with element `count` as scratch."""
    for gap in _SORT_GAPS:
        for end in range(gap, count if gap == 1 or count > _MAX_INSERTION_SORT_LENGTH else 0):
            if engagements[end - gap].time_ms < engagements[end].time_ms:
                engagements[count], row = engagements[end], end
                while row >= gap and engagements[row - gap].time_ms < engagements[count].time_ms:
                    engagements[row] = engagements[row - gap]
                    row -= gap
                engagements[row] = engagements[count]


@compile_inline
def _get_min_older_rank(engagements: Array[Engagement], known_count: int, time_ms: int, max_level: int) -> float:
    """Return a lower bound of the rank of any item up to `time_ms`. `max_level` covers those not in `engagements`."""
    newer_strength = 0.0
    for row in range(len(engagements)):
        is_newer, level = engagements[row].time_ms > time_ms, engagements[row].level
        newer_strength += STRENGTHS[level] if is_newer & (engagements[row].key < known_count) else 0.0
        max_level = max_level if is_newer else max(max_level, level)
    return newer_strength / STRENGTHS[max_level]


@compile_helper
def _collect_engagements(selector: SeedSelector, live: LiveState, profile: Profile) -> int:
    """Collect the live items, without blocks that can hold no seed. Return their number."""
    ring, engagements, history = profile.ring, selector.engagements, view_history_header(profile.history, 0)
    position, count, rank_limit = profile.block_position, 0, max(len(selector.rank_weights), MAX_QUEUE_SEEDS)
    for _ in range(MAX_BLOCK_COUNT):
        if position == NO_POSITION:
            break
        keys, events, previous_position = read_block(ring, position)
        block, start = get_block(ring, position), count
        prefetch_allocation(ring, previous_position)
        if count >= rank_limit:
            time_ms = 1000 * max(block.max_time, history.newest_time)
            max_level = max(block.max_level & LEVEL_MASK, history.max_level)
            if _get_min_older_rank(engagements[:count], live.items.known_count, time_ms, max_level) >= rank_limit:
                break
        for row in range(len(events) - 1, -1, -1):
            engagement, key, level = engagements[count], keys[row], events[row].level
            engagement.time_ms, engagement.key, engagement.level, selector.live_keys[count] = (
                get_event_time_ms(events[row]),
                key,
                level,
                key,
            )
            count += level != 0
        count, position = count if is_retained(ring, position) else start, previous_position
    _sort_by_time(engagements, count)
    return count


@compile_helper
def _replace_weakest(seeds: Array[Seed], key: int, weight: float) -> float:
    """Return the weakest seed's previous weight."""
    weakest = seeds[0]
    for row in range(len(seeds)):
        if seeds[row].weight <= weakest.weight:
            weakest = seeds[row]
    min_weight = weakest.weight
    if weight > min_weight:
        weakest.key, weakest.weight = key, weight
    return min_weight


@compile_helper
def select_seeds(selector: SeedSelector, live: LiveState, profile: Profile, seeds: Array[Seed]) -> int:
    """Write up to MAX_USER_SEEDS seeds, and return their number. One more element of `seeds` is used as scratch."""
    history, engagements, rank_weights = profile.history, selector.engagements, selector.rank_weights
    live_count, header = _collect_engagements(selector, live, profile), view_history_header(history, 0)
    max_level = max(header.max_level, get_block(profile.ring, profile.block_position).max_level if live_count else 0)
    live_row, history_row, seed_count, previous_time_ms = 0, 0, 0, -1
    newer_strength, total_strength, min_weight, selector.newest_count = 0.0, 0.0, 0.0, 0
    while live_row < live_count or history_row < header.detail_count:
        detail, is_superseded = get_detail(history, history_row), False
        time_ms = 1000 * get_entry_time(history, detail) if history_row < header.detail_count else -1
        if live_row < live_count and engagements[live_row].time_ms >= time_ms:
            key, level, time_ms = engagements[live_row].key, engagements[live_row].level, engagements[live_row].time_ms
            is_tied, previous_time_ms, live_row = time_ms == previous_time_ms, time_ms, live_row + 1
        else:
            key, level, is_tied = get_history_items(history)[history_row], detail & LEVEL_MASK, detail & TIE_FLAG != 0
            is_superseded, history_row = find_key(selector.live_keys, 0, live_count, key) < live_count, history_row + 1
        newer_strength = newer_strength if is_tied else total_strength
        if selector.newest_count < MAX_QUEUE_SEEDS:
            newest = selector.newest_items[selector.newest_count]
            newest.key, newest.level, newest.time_ms = key, level, time_ms
            selector.newest_count += not is_superseded
        elif newer_strength >= len(rank_weights) * STRENGTHS[max_level & LEVEL_MASK]:
            break
        if is_superseded or key >= live.items.known_count:
            continue
        total_strength += STRENGTHS[level]
        rank = compute_seed_rank(newer_strength, level)
        if rank < len(rank_weights):
            seed, age_weight = seeds[seed_count], get_age_weight(selector, live.clock.now_ms - time_ms)
            seed.key, seed.weight = key, STRENGTHS[level] * rank_weights[int(rank)] * age_weight
            if seed_count < MAX_USER_SEEDS:
                seed_count += 1
            elif seed.weight > min_weight:
                min_weight = _replace_weakest(seeds[:seed_count], key, seed.weight)
    return seed_count
