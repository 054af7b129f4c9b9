"""Each attribute value's trending items, followed by its popular ones. An engine computes and caches them on demand."""

from coengage.index.attributes.cells import MAX_DISTINCT_VALUES, NUMBER_BITS
from coengage.index.attributes.columns import ATTRIBUTE_CAPACITY, MAX_MEMBER_COUNT
from coengage.jit.arrays import as_bytes, as_int32, define_cast, fill_array
from coengage.jit.float_lanes import OCTAVE, ONE_BITS, multiply_add
from coengage.jit.intrinsics import compile_helper, compile_inline, to_int64
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, UInt32
from coengage.jit.vectors import LANE_COUNT, load_halves, load_vector, replace_lanes, store_vector
from coengage.live.counters import (
    LEADER_COUNT,
    LOG_UNIT,
    SCALE_COUNT,
    decode_counts,
    encode_count,
    gather_log_counts,
    prefetch_counter,
)
from coengage.retrieval.attributes.members import copy_added_members, count_lower_keys, describe_value, get_changes
from coengage.retrieval.attributes.popular_items import get_popular_rank, prefetch_popular_rank
from coengage.retrieval.attributes.store import has_value, read_cells, select_first_lanes
from coengage.retrieval.context import Context, ValueList, ValueLists
from coengage.retrieval.requests import MAX_TERM_COUNT
from coengage.retrieval.scoring.accumulator import (
    reset_accumulator,
    stage_keys,
    stage_weighted_keys,
    sum_entries,
)
from coengage.retrieval.scoring.filters import remove_blocked
from coengage.retrieval.scoring.item_order import MAX_SORTED_COUNT, sort_entries_by_item
from coengage.retrieval.scoring.selection import SCORE_SHIFT, SOURCE_BIT_COUNT, select_results

LIST_LENGTH = 512
MIN_COUNT_OCTAVES = -1.0  # One recent click of an established user passes, and those of 20 new accounts don't.
SCAN_LIMIT = 8 * MAX_MEMBER_COUNT  # The most members that one request reads.
_MAX_NARROW_SHARE = 0.125
_CACHED_LIST_COUNT = 8192
_MIN_LIFETIME_MS = 150  # A list lasts up to 1 ms more per member, which bounds the share of time for refreshes.
_MIN_COUNT_BITS = ONE_BITS - 80 * OCTAVE  # A score is the bits of a float32 count, less these.
_POPULAR_COUNT = 2.0**-20  # Divided by an item's popular rank, it orders the items without recent engagements.
_MIN_EXPONENT = int(MIN_COUNT_OCTAVES * LOG_UNIT)
_PREFETCH_DISTANCE = 32
assert MAX_MEMBER_COUNT + LEADER_COUNT <= MAX_SORTED_COUNT
_as_floats = define_cast(Array[Float32])


def create_value_lists() -> ValueLists:
    return ValueLists(
        lists=allocate_array(ValueList, _CACHED_LIST_COUNT),
        keys=allocate_array(UInt32, _CACHED_LIST_COUNT * LIST_LENGTH),
        weights=allocate_array(Float32, _CACHED_LIST_COUNT * LIST_LENGTH),
        codes=allocate_array(UInt32, 2 * MAX_TERM_COUNT),
        item_counts=allocate_array(int, ATTRIBUTE_CAPACITY),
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
def list_built_members(context: Context, code: int) -> Array[UInt32]:
    """Omit the registered items for whose IDs the live state had no memory."""
    items, members = context.live.items, describe_value(context.live.attributes, code)[2]
    key_count = items.known_count + items.totals.new_count
    has_all_keys = len(members) == 0 or members[len(members) - 1] < key_count
    return members if has_all_keys else members[: count_lower_keys(members, key_count)]


@compile_inline
def stage_added_members(context: Context, code: int) -> None:
    accumulator = context.accumulator
    accumulator.end += copy_added_members(context.live.attributes, code, accumulator.keys[accumulator.end :])


@compile_helper
def _remove_other_items(context: Context, code: int, start: int) -> None:
    """Remove the entries from `start` on whose items lack the value."""
    attributes, attribute, cells = context.live.attributes, code >> NUMBER_BITS, context.conditions.cells
    keys, count = context.accumulator.keys[start : context.accumulator.end], 0
    read_cells(attributes, attribute, keys, cells)
    for row in range(len(keys)):
        keys[count] = keys[row]
        count += has_value(attributes, attribute, keys[row], cells[row], code % MAX_DISTINCT_VALUES)
    context.accumulator.end = start + count


@compile_helper
def _stage_candidates(context: Context, code: int) -> None:
    """If the value has more items than members, the leaders of all items supply its new trends."""
    accumulator, (item_count, member_count, _) = context.accumulator, describe_value(context.live.attributes, code)
    reset_accumulator(accumulator)
    stage_keys(accumulator, list_built_members(context, code))
    if get_changes(context.live.attributes, code).removed_count != 0:
        _remove_other_items(context, code, to_int64(1))
    built_end = accumulator.end
    stage_added_members(context, code)
    for row in range(0, LEADER_COUNT if item_count > member_count else 0, LANE_COUNT):
        store_vector(accumulator.keys, accumulator.end, load_halves(context.live.counters.leaders, row)[0])
        accumulator.end += LANE_COUNT
    _remove_other_items(context, code, built_end)
    sort_entries_by_item(accumulator, context.live.items, built_end)
    fill_array(as_bytes(accumulator.values[: accumulator.end]), 0)
    sum_entries(accumulator, accumulator.end)
    if context.live.items.totals.blocked_count != 0:
        remove_blocked(accumulator, context.live.items.blocked)


@compile_helper
def _score_candidates(context: Context) -> None:
    accumulator, attributes, counters = context.accumulator, context.live.attributes, context.live.counters
    keys, scores, counts, end = accumulator.keys, accumulator.scores, _as_floats(accumulator.values), accumulator.end
    for position in range(1, min(end, 1 + _PREFETCH_DISTANCE)):
        prefetch_popular_rank(attributes, keys[position])
        prefetch_counter(counters, keys[position])
    for position in range(1, end):
        prefetch_popular_rank(attributes, keys[min(position + _PREFETCH_DISTANCE, end - 1)])
        counts[position] = _POPULAR_COUNT / (1 + get_popular_rank(attributes, keys[position]))
    units = accumulator.sort_keys
    for scale in range(SCALE_COUNT):
        units[scale] = encode_count(counters, scale, counters.clock.now_ms // 1000, 0)
    for block in range(0, end, LANE_COUNT):
        for position in range(block + _PREFETCH_DISTANCE, min(block + _PREFETCH_DISTANCE + LANE_COUNT, end)):
            prefetch_counter(counters, keys[position])
        lanes, sums = (
            select_first_lanes(end - block) & (load_vector(scores, block) >= 0),
            load_vector(accumulator.values, block),
        )
        log_counts = gather_log_counts(counters, load_vector(keys, block), lanes, context.ranking.trending_min_users)
        for scale in range(SCALE_COUNT):
            exponents = log_counts[scale] - units[scale]
            terms = replace_lanes(decode_counts(exponents), exponents <= _MIN_EXPONENT - 1, 0)
            sums = multiply_add(terms, context.trending_shares[scale], sums)
        store_vector(scores, block, replace_lanes(sums - _MIN_COUNT_BITS, ~lanes, -1))


@compile_helper
def _refresh_list(context: Context, code: int) -> None:
    accumulator, cache = context.accumulator, context.value_lists
    _stage_candidates(context, code)
    _score_candidates(context)
    index, threshold = _get_cache_index(code), accumulator.threshold
    length = select_results(accumulator, LIST_LENGTH, cache.keys[LIST_LENGTH * index :], accumulator.values)
    accumulator.threshold, cache.lists[index].code, cache.lists[index].length = threshold, code, length
    weights, total = cache.weights[LIST_LENGTH * index :], 0.0
    for rank in range(length):
        as_int32(weights)[rank] = (accumulator.values[rank] >> SOURCE_BIT_COUNT << SCORE_SHIFT) + _MIN_COUNT_BITS
    for rank in range(length):
        total += weights[rank]
    for rank in range(length):
        weights[rank] /= total


@compile_helper
def _find_narrowest_attribute(context: Context) -> tuple[int, int]:
    """Return the attribute of `filter` that the fewest items match, or -1 without such items, and their number."""
    required, item_counts = context.conditions.required, context.value_lists.item_counts
    fill_array(as_bytes(item_counts), 0)
    best_attribute, best_count, remaining_attributes = -1, 1 << 62, required.attributes
    for row in range(required.code_count):
        item_counts[required.codes[row] >> NUMBER_BITS] += describe_value(context.live.attributes, required.codes[row])[
            0
        ]
    for row in range(required.code_count):
        attribute = required.codes[row] >> NUMBER_BITS
        remaining_attributes &= ~(1 << attribute)
        if item_counts[attribute] < best_count:
            best_attribute, best_count = attribute, item_counts[attribute]
    return (-1, 0) if remaining_attributes != 0 else (best_attribute, best_count)


@compile_helper
def prepare_value_lists(context: Context) -> None:
    """Choose the values of the request's narrowest attribute, up to SCAN_LIMIT members, and refresh their lists."""
    cache, required, now_ms = context.value_lists, context.conditions.required, context.live.clock.now_ms
    cache.code_count, cache.has_unlisted_items, cache.is_narrow = 0, required.attributes == 0, False
    if required.attributes == 0:
        return
    (attribute, item_count), total_count = _find_narrowest_attribute(context), 0
    cache.is_narrow = item_count < _MAX_NARROW_SHARE * context.live.items.known_count
    context.conditions.first_attributes = 1 << max(attribute, 0)
    for row in range(required.code_count):
        code = required.codes[row]
        member_count = describe_value(context.live.attributes, code)[1] if code >> NUMBER_BITS == attribute else 0
        if member_count == 0:
            continue
        cached, total_count = cache.lists[_get_cache_index(code)], total_count + min(member_count, MAX_MEMBER_COUNT)
        if total_count > SCAN_LIMIT:
            return
        lifetime_ms = _MIN_LIFETIME_MS + min(member_count, MAX_MEMBER_COUNT) * (128 - code % 64) // 128  # Staggered.
        is_expired = cached.generation != cache.generation or abs(now_ms - cached.time_ms) >= lifetime_ms
        if cached.code != code or is_expired:
            _refresh_list(context, code)
            cached.generation, cached.time_ms = cache.generation, now_ms
        cache.codes[cache.code_count] = code
        cache.code_count += 1
        cache.has_unlisted_items |= member_count > LIST_LENGTH


@compile_helper
def stage_value_lists(context: Context, share: float) -> None:
    """Append up to LIST_LENGTH entries, whose values sum to at most `share`. Each value gets an equal part."""
    cache = context.value_lists
    for row in range(cache.code_count):
        keys = get_value_list(cache, cache.codes[row])[: LIST_LENGTH // cache.code_count]
        weights = cache.weights[LIST_LENGTH * _get_cache_index(cache.codes[row]) :]
        stage_weighted_keys(context.accumulator, keys, weights, share / cache.code_count)
