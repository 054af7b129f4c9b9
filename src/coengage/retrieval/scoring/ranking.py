"""Fuses a request's sources and selects its results.

A response consists of tiers: the candidates that the fusion network rescores, the others within the entry budget, those
of deeper reads, and the fallback's fill. No tier depends on `count`, so a response is a prefix of the response for any
larger count.
"""

from coengage.config.fusion import CANDIDATE_COUNT
from coengage.index.attributes.columns import MAX_MEMBER_COUNT
from coengage.index.histories import get_seen_items
from coengage.jit.arrays import as_bytes, fill_array
from coengage.jit.intrinsics import compile_helper, to_int64
from coengage.jit.types import Array, UInt32
from coengage.live.items import is_bit_set
from coengage.live.ring import NO_POSITION, is_retained
from coengage.live.user_events import MAX_BLOCK_COUNT, read_block
from coengage.retrieval.attributes.conditions import are_conditions_current, get_filtered_attributes, resolve_conditions
from coengage.retrieval.attributes.matching import admit_entries
from coengage.retrieval.attributes.popular_scan import copy_popular_candidates
from coengage.retrieval.completeness import lacks_records
from coengage.retrieval.context import MAX_EXCLUSIONS, Context, RequestState
from coengage.retrieval.feedback import forget_feedback, remove_unstaged_keys, stage_feedback
from coengage.retrieval.planning import resolve_added_items
from coengage.retrieval.profiles import has_lost_events
from coengage.retrieval.requests import ALL_SOURCES, DEFAULT_COUNT, FALLBACK
from coengage.retrieval.scoring.accumulator import (
    MAX_ENTRIES,
    label_entries,
    reset_accumulator,
    stage_keys,
    sum_entries,
)
from coengage.retrieval.scoring.filters import remove_limited_candidates, remove_mismatches, select_filtered
from coengage.retrieval.scoring.fusion import is_rescored, select_rescored
from coengage.retrieval.scoring.head_limit import append_queued_items, append_within_head_limit, clear_head_queue
from coengage.retrieval.scoring.item_order import sort_entries_by_item
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT, TOTAL_SCORE, get_result_position
from coengage.retrieval.sources import item_lists, popular
from coengage.retrieval.sources.table import MAX_SOURCE_ENTRIES, stage_sources, sum_source_weights
from coengage.retrieval.sources.value_lists import (
    SCAN_LIMIT,
    get_value_list,
    list_built_members,
    prepare_value_lists,
    stage_added_members,
)

BUDGET_GROWTH = 4
_NARROW_BUDGET_FACTOR = 2
_FILL_STEP = 512  # Entries that the fill filters at a time.
_MIN_FILL_LENGTH = 32
assert max(MAX_SOURCE_ENTRIES, 2 * MAX_MEMBER_COUNT) + MAX_EXCLUSIONS < MAX_ENTRIES


@compile_helper
def _stage_exclusions(context: Context, request: RequestState) -> None:
    accumulator, ring, history = context.accumulator, request.profile.ring, request.profile.history
    stage_keys(accumulator, request.result_keys[: request.result_count])
    stage_keys(accumulator, request.listed_keys[0 if request.options.exclude_seen else request.listed_seed_count :])
    if request.options.exclude_seen:
        stage_keys(accumulator, get_seen_items(history))
        position = request.profile.block_position
        for _ in range(MAX_BLOCK_COUNT):
            if position == NO_POSITION:
                break
            keys, events, previous_position = read_block(ring, position)
            stage_keys(accumulator, keys[: len(events)])
            accumulator.end -= 0 if is_retained(ring, position) else len(events)
            position = previous_position


@compile_helper
def _sum_candidates(context: Context, request: RequestState) -> None:
    accumulator, live, candidate_end = context.accumulator, context.live, context.accumulator.end
    _stage_exclusions(context, request)
    if live.feedback.is_used:
        table, exclude_seen = context.graph.item_lists, request.options.exclude_seen
        stage_feedback(context.user_feedback, live, table, request.profile, exclude_seen, accumulator, candidate_end)
    sum_entries(accumulator, candidate_end)
    if live.feedback.is_used:
        remove_unstaged_keys(context.user_feedback, accumulator)


@compile_helper
def _lacks_neighbors(context: Context) -> bool:
    """Return whether exclusions and blocked items have left too few of the seeds' neighbors."""
    keys, scores, items = context.accumulator.keys, context.accumulator.scores, context.live.items
    missing_count = min(DEFAULT_COUNT, context.ranking.entry_budget // BUDGET_GROWTH)
    has_blocked_items = items.totals.blocked_count != 0
    for position in range(1, context.accumulator.first_source_end):
        missing_count -= (scores[position] >= 0) & (
            not (has_blocked_items and is_bit_set(items.blocked, keys[position]))
        )
        if missing_count == 0:
            return False
    return True


@compile_helper
def _has_limits(context: Context) -> bool:
    return context.conditions.limited_attributes != 0 or context.ranking.head_limit < 1


@compile_helper
def _has_earlier_tier(context: Context, request: RequestState) -> bool:
    return request.result_count != 0 or context.head_queue.end != 0


@compile_helper
def _admit_candidates(context: Context, request: RequestState, length: int) -> None:
    """Append the `length` candidates that follow the results, under `max_per_value` and `head_limit`."""
    if context.ranking.head_limit < 1:
        append_within_head_limit(context, request, length)
    else:
        start = request.result_count
        keys, values = request.result_keys[start:][:length], request.result_values[start:]
        request.result_count += admit_entries(context.conditions, keys, values, request.options.count - start)


@compile_helper
def _select_candidates(context: Context, request: RequestState, max_count: int) -> int:
    """Write the best candidates after the results, and return their number."""
    start = request.result_count
    return select_filtered(context, max_count, request.result_keys[start:], request.result_values[start:])


@compile_helper
def _append_within_limits(context: Context, request: RequestState) -> None:
    """Take the best CANDIDATE_COUNT at a time, for any count."""
    accumulator, checked_count = context.accumulator, context.conditions.rejected.code_count
    while True:
        length = _select_candidates(context, request, CANDIDATE_COUNT)
        _admit_candidates(context, request, length)
        if request.result_count == request.options.count or length < CANDIDATE_COUNT:
            return
        for rank in range(length):
            accumulator.scores[get_result_position(accumulator, rank)] = -1
        if checked_count != context.conditions.rejected.code_count:
            checked_count = context.conditions.rejected.code_count
            remove_limited_candidates(context)


@compile_helper
def _append_tier(context: Context, request: RequestState) -> None:
    """Append the best candidates to the results. Those of any tier after the first get the lowest score."""
    start, values, is_later_tier = request.result_count, request.result_values, _has_earlier_tier(context, request)
    if _has_limits(context):
        _append_within_limits(context, request)
    else:
        request.result_count += _select_candidates(context, request, request.options.count - start)
    for row in range(start, request.result_count if is_later_tier else 0):
        values[row] = 1 << SOURCE_BIT_COUNT | values[row] & ALL_SOURCES


@compile_helper
def _append_rescored_tier(context: Context, request: RequestState) -> None:
    length = select_rescored(context, request, CANDIDATE_COUNT if _has_limits(context) else request.options.count)
    if _has_limits(context):
        _admit_candidates(context, request, length)
    else:
        request.result_count = length


@compile_helper
def _append_fill(context: Context, request: RequestState, min_length: int) -> int:
    """Append the staged entries in their order, once there are `min_length`. Return the next `min_length`.

    That grows, because each call stages all exclusions.
    """
    accumulator = context.accumulator
    if accumulator.end <= min_length or request.result_count == request.options.count:
        return min_length
    fill_array(as_bytes(accumulator.values[: accumulator.end]), 0)
    label_entries(accumulator, 1, FALLBACK)
    _sum_candidates(context, request)
    _append_tier(context, request)
    reset_accumulator(accumulator)
    return min(max(2 * min_length, _MIN_FILL_LENGTH), MAX_MEMBER_COUNT)


@compile_helper
def _fill_from_list(context: Context, request: RequestState, keys: Array[UInt32], min_length: int) -> int:
    for row in range(0, len(keys), _FILL_STEP):
        if request.result_count == request.options.count:
            break
        start = context.accumulator.end
        stage_keys(context.accumulator, keys[row : row + _FILL_STEP])
        remove_mismatches(context, request, start)
        min_length = _append_fill(context, request, min_length)
    return min_length


@compile_helper
def _fill_from_members(context: Context, request: RequestState, code: int, min_length: int) -> int:
    min_length = _fill_from_list(context, request, list_built_members(context, code), min_length)
    if request.result_count < request.options.count:
        start = context.accumulator.end
        stage_added_members(context, code)
        remove_mismatches(context, request, start)
        sort_entries_by_item(context.accumulator, context.live.items, start)
    return _append_fill(context, request, min_length)


@compile_helper
def _fill_from_popular_items(context: Context, request: RequestState, min_length: int) -> int:
    accumulator, conditions, items = context.accumulator, context.conditions, context.live.items
    if get_filtered_attributes(conditions) == 0 and not _has_limits(context):
        return _fill_from_list(context, request, context.popular.keys[: context.popular.length], min_length)
    end = (popular.MAX_LENGTH if conditions.required.attributes != 0 else SCAN_LIMIT) + items.totals.blocked_count
    end = min(end, len(context.graph.popular_items))
    for rank in range(0, end, _FILL_STEP):
        if request.result_count == request.options.count:
            break
        start, end_rank = accumulator.end, min(rank + _FILL_STEP, end)
        accumulator.end += copy_popular_candidates(conditions, items, rank, end_rank, accumulator.keys[start:])
        remove_mismatches(context, request, start)
        min_length = _append_fill(context, request, min_length)
    return min_length


@compile_helper
def _fill_response(context: Context, request: RequestState) -> None:
    """Read the lists of the filter's values, the trending and the popular list, and the values' other items."""
    cache, conditions = context.value_lists, context.conditions
    codes, min_length = cache.codes[: cache.code_count], request.options.count - request.result_count
    reset_accumulator(context.accumulator)
    conditions.first_attributes = ~conditions.first_attributes  # The values' own items need the other attributes first.
    for row in range(len(codes)):
        min_length = _fill_from_list(context, request, get_value_list(cache, codes[row]), min_length)
    conditions.first_attributes = ~conditions.first_attributes
    if cache.has_unlisted_items:
        min_length = _fill_from_list(context, request, context.trending.keys[: context.trending.length], min_length)
        min_length = _fill_from_popular_items(context, request, min_length)
    conditions.first_attributes = ~conditions.first_attributes
    for row in range(len(codes)):
        min_length = _fill_from_members(context, request, codes[row], min_length)
    _append_fill(context, request, to_int64(1))


@compile_helper
def _append_tiers(context: Context, request: RequestState) -> None:
    unit, has_more = TOTAL_SCORE / sum_source_weights(context, request), True
    if context.value_lists.is_narrow:  # One deeper read. Reading until enough neighbors match gains no recall.
        request.entry_budget = min(_NARROW_BUDGET_FACTOR * request.entry_budget, item_lists.MAX_ENTRY_BUDGET)
    while has_more and request.result_count < request.options.count:
        reset_accumulator(context.accumulator)
        request.is_truncated, request.first_list_end = False, 0
        stage_sources(context, request, unit)
        _sum_candidates(context, request)
        has_more, is_later_tier = request.is_truncated, _has_earlier_tier(context, request)
        if is_later_tier or context.value_lists.is_narrow or not (has_more and _lacks_neighbors(context)):
            if is_later_tier or not is_rescored(context, request):
                _append_tier(context, request)
            else:
                _append_rescored_tier(context, request)
                if _has_earlier_tier(context, request) and context.fusion.candidate_count == CANDIDATE_COUNT:
                    has_more = True  # The same budget may have further candidates.
                    continue
            request.used_budget = request.entry_budget
        request.entry_budget = min(BUDGET_GROWTH * request.entry_budget, item_lists.MAX_ENTRY_BUDGET)
    if request.result_count < request.options.count and request.options.sources & FALLBACK:
        _fill_response(context, request)


@compile_helper
def rank_request(context: Context, request: RequestState) -> None:
    conditions, is_ranked, request.is_degraded = context.conditions, False, False
    forget_feedback(context.user_feedback)
    while not is_ranked:
        request.entry_budget, request.used_budget, request.result_count = context.ranking.entry_budget, 0, 0
        clear_head_queue(context.head_queue)
        resolve_conditions(conditions, request.filter, request.exclude_filter, request.max_per_value)
        if not conditions.matches_nothing:
            prepare_value_lists(context)
            _append_tiers(context, request)
            append_queued_items(context, request, 1.0)
        is_ranked = not resolve_added_items(context, request) and are_conditions_current(
            conditions, request.exclude_filter
        )
    request.is_degraded |= lacks_records(context.live, conditions) or has_lost_events(request.profile)
