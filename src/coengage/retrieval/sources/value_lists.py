"""Each attribute value's trending items, followed by its popular ones. An engine computes and caches them on demand."""

import numpy as np

from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, UInt32
from coengage.jit.vectors import LANE_COUNT, fill_lanes, load_halves, store_vector
from coengage.live.counters import (
    LEADER_COUNT,
    LOG_UNIT,
    SCALE_COUNT,
    encode_count,
    get_counter,
    get_log_counts,
    prefetch_counter,
)
from coengage.retrieval.attributes.members import MAX_MEMBER_COUNT, copy_members, get_member_header, get_popular_rank
from coengage.retrieval.attributes.store import MAX_DISTINCT_VALUES, NUMBER_BITS, get_column, has_value
from coengage.retrieval.context import Context, ValueList, ValueLists
from coengage.retrieval.requests import MAX_TERM_COUNT
from coengage.retrieval.scoring.accumulator import reset_accumulator, stage_weighted_keys, sum_entries
from coengage.retrieval.scoring.filters import remove_blocked
from coengage.retrieval.scoring.item_order import sort_by_item
from coengage.retrieval.scoring.selection import SCORE_SHIFT, SOURCE_BIT_COUNT, select_results

LIST_LENGTH = 512
MIN_COUNT_OCTAVES = -1.0  # One recent click of an established user passes, and those of 20 new accounts don't.
SCAN_LIMIT = 8 * MAX_MEMBER_COUNT  # The most members that one request reads.
_MAX_NARROW_SHARE = 0.125
_CACHED_LIST_COUNT = 8192
_MIN_LIFETIME_MS = 150  # A list lasts up to 1 ms more per member, which bounds the share of time for refreshes.
_SCORES_PER_OCTAVE = 8192
_MIN_OCTAVES = -80
_POPULAR_COUNT = 2.0**-20  # Divided by an item's popular rank, it orders the items without recent engagements.


def create_value_lists() -> ValueLists:
    return ValueLists(
        lists=allocate_array(ValueList, _CACHED_LIST_COUNT),
        keys=allocate_array(UInt32, _CACHED_LIST_COUNT * LIST_LENGTH),
        weights=allocate_array(Float32, _CACHED_LIST_COUNT * LIST_LENGTH),
        codes=allocate_array(UInt32, MAX_TERM_COUNT),
    )


@compile_inline
def _get_cache_index(code: int) -> int:
    """The values of one attribute are consecutive, so they collide only if it has very many."""
    return (code - (code >> NUMBER_BITS) * 5063) % _CACHED_LIST_COUNT


@compile_inline
def get_value_list(cache: ValueLists, code: int) -> Array[UInt32]:
    index = _get_cache_index(code)
    return cache.keys[LIST_LENGTH * index :][: cache.lists[index].length if cache.lists[index].code == code else 0]


@compile_helper
def stage_members(context: Context, code: int) -> None:
    accumulator = context.accumulator
    count = copy_members(context.live.attributes, code, accumulator.keys[accumulator.end :])
    for position in range(accumulator.end, accumulator.end + count):
        accumulator.values[position] = 0
    accumulator.end += count


@compile_helper
def _stage_candidates(context: Context, code: int) -> None:
    """If the value has more items than it stores, the leaders of all items supply its new trends."""
    accumulator, header = context.accumulator, get_member_header(context.live.attributes, code)
    reset_accumulator(accumulator)
    stage_members(context, code)
    for row in range(0, LEADER_COUNT if header.item_count > header.stored_count else 0, LANE_COUNT):
        store_vector(accumulator.keys, accumulator.end, load_halves(context.live.counters.leaders, row)[0])
        store_vector(accumulator.values, accumulator.end, fill_lanes(0))
        accumulator.end += LANE_COUNT
    sum_entries(accumulator, accumulator.end)
    if context.live.items.totals.blocked_count != 0:
        remove_blocked(accumulator, context.live.items.blocked)


@compile_inline
def _compute_score(context: Context, key: int) -> int:
    counters = context.live.counters
    count = _POPULAR_COUNT / (1 + get_popular_rank(context.live.attributes, context.graph.popular_items, key))
    counter, min_users = get_counter(counters, key), context.ranking.trending_min_users
    for scale in range(SCALE_COUNT if counter.key == key and max(counter.user_count, 1) >= min_users else 0):
        unit = encode_count(counters, scale, counters.clock.now_ms // 1000, 0)
        octaves = (get_log_counts(counters, key)[scale] - unit) / LOG_UNIT
        if octaves >= MIN_COUNT_OCTAVES:
            count += context.trending_shares[scale] * np.exp2(np.float32(octaves))
    return int((np.log2(count) - _MIN_OCTAVES) * _SCORES_PER_OCTAVE) << SCORE_SHIFT


@compile_helper
def _refresh_list(context: Context, code: int) -> None:
    accumulator, attributes, cache = context.accumulator, context.live.attributes, context.value_lists
    _stage_candidates(context, code)
    keys, scores, cells = accumulator.keys, accumulator.scores, get_column(attributes, code >> NUMBER_BITS)
    for position in range(1, accumulator.end):
        key, later_key = keys[position], keys[position + LANE_COUNT]
        prefetch_element(cells, later_key)
        prefetch_element(attributes.popular_ranks, later_key & (len(attributes.popular_ranks) - 1))
        prefetch_counter(context.live.counters, later_key)
        is_member = scores[position] >= 0 and has_value(attributes, cells[key], code % MAX_DISTINCT_VALUES)
        scores[position] = _compute_score(context, key) if is_member else -1
    sort_by_item(accumulator, context.live.items)
    index, threshold = _get_cache_index(code), accumulator.threshold
    length = select_results(accumulator, LIST_LENGTH, cache.keys[LIST_LENGTH * index :], accumulator.values)
    accumulator.threshold, cache.lists[index].code, cache.lists[index].length = threshold, code, length
    weights, total = cache.weights[LIST_LENGTH * index :], 0.0
    for rank in range(length):
        weights[rank] = np.exp2((accumulator.values[rank] >> SOURCE_BIT_COUNT) / _SCORES_PER_OCTAVE + _MIN_OCTAVES)
        total += weights[rank]
    for rank in range(length):
        weights[rank] /= total


@compile_helper
def _find_narrowest_clause(context: Context) -> tuple[int, int]:
    """Return the index of the clause of `filter` that the fewest items match, or -1, and their number."""
    conditions, best_index, best_count = context.conditions, -1, 1 << 62
    for index in range(conditions.clause_count):
        clause, item_count = conditions.clauses[index], 0
        for row in range(clause.number_count):
            code = clause.attribute << NUMBER_BITS | clause.numbers[row]
            item_count += get_member_header(conditions.attributes, code).item_count
        if not clause.is_excluded and item_count < best_count:
            best_index, best_count = index, item_count
    return best_index, best_count


@compile_helper
def prepare_value_lists(context: Context) -> None:
    """Choose the values of the request's narrowest clause, up to SCAN_LIMIT members, and refresh their lists."""
    cache, now_ms, member_count = context.value_lists, context.live.clock.now_ms, 0
    clause_index, item_count = _find_narrowest_clause(context)
    cache.code_count, cache.has_unlisted_items = 0, False
    cache.is_narrow = item_count < _MAX_NARROW_SHARE * context.live.items.known_count
    if clause_index < 0:
        return
    clause = context.conditions.clauses[clause_index]
    for row in range(clause.number_count):
        code = clause.attribute << NUMBER_BITS | clause.numbers[row]
        stored_count = get_member_header(context.live.attributes, code).stored_count
        cached, member_count = cache.lists[_get_cache_index(code)], member_count + stored_count
        if member_count > SCAN_LIMIT:
            return
        lifetime_ms = _MIN_LIFETIME_MS + stored_count * (128 - code % 64) // 128  # Lists must not expire together.
        is_expired = cached.generation != cache.generation or abs(now_ms - cached.time_ms) >= lifetime_ms
        if cached.code != code or is_expired:
            _refresh_list(context, code)
            cached.generation, cached.time_ms = cache.generation, now_ms
        cache.codes[row], cache.code_count = code, row + 1
        cache.has_unlisted_items |= stored_count > LIST_LENGTH


@compile_helper
def stage_value_lists(context: Context, share: float) -> None:
    """Append up to LIST_LENGTH entries, whose values sum to at most `share`. Each value gets an equal part."""
    cache = context.value_lists
    for row in range(cache.code_count):
        keys = get_value_list(cache, cache.codes[row])[: LIST_LENGTH // cache.code_count]
        weights = cache.weights[LIST_LENGTH * _get_cache_index(cache.codes[row]) :]
        stage_weighted_keys(context.accumulator, keys, weights, share / cache.code_count)
