"""Fuses a request's sources and selects its results.

A response consists of tiers: the candidates that the fusion network rescores, the others within the entry budget, those
of deeper reads, and the fallback's fill. No tier depends on `count`, so a response is a prefix of the response for any
larger count.
"""

from coengage.index.histories import get_history_items, view_history_header
from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_helper
from coengage.retrieval.context import MAX_EXCLUSIONS, Context, RequestState
from coengage.retrieval.live.id_map import NO_POSITION
from coengage.retrieval.live.items import is_bit_set
from coengage.retrieval.live.user_events import MAX_BLOCK_COUNT, get_block, get_block_keys
from coengage.retrieval.requests import ALL_SOURCES, DEFAULT_COUNT, FALLBACK
from coengage.retrieval.scoring.accumulator import (
    MAX_ENTRIES,
    label_entries,
    reset_accumulator,
    stage_keys,
    stage_weighted_keys,
    sum_entries,
)
from coengage.retrieval.scoring.features import CANDIDATE_COUNT
from coengage.retrieval.scoring.filters import select_filtered
from coengage.retrieval.scoring.fusion import is_rescored, select_rescored
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT, TOTAL_SCORE
from coengage.retrieval.sources import item_lists, popular, trending
from coengage.retrieval.sources.table import MAX_SOURCE_ENTRIES, stage_sources, sum_source_weights

BUDGET_GROWTH = 4
assert max(MAX_SOURCE_ENTRIES, trending.MAX_ENTRIES + popular.MAX_LENGTH) + MAX_EXCLUSIONS < MAX_ENTRIES


@compile_helper
def _stage_exclusions(context: Context, request: RequestState) -> None:
    accumulator, arena, history = context.accumulator, context.live.users.arena, request.profile.history
    stage_keys(accumulator, request.result_keys[: request.result_count])
    stage_keys(accumulator, request.listed_keys[0 if request.options.exclude_seen else request.listed_seed_count :])
    if request.options.exclude_seen:
        stage_keys(accumulator, get_history_items(history)[: view_history_header(history, 0).length])
        position = request.profile.block_position
        for _ in range(MAX_BLOCK_COUNT):
            if position == NO_POSITION:
                break
            length = get_block(arena, position).length
            order_memory()
            stage_keys(accumulator, get_block_keys(arena, position)[:length])
            position = get_block(arena, position).previous_position


@compile_helper
def _sum_candidates(context: Context, request: RequestState) -> int:
    """Return the number of exclusions."""
    candidate_end = context.accumulator.end
    _stage_exclusions(context, request)
    exclusion_count = context.accumulator.end - candidate_end
    sum_entries(context.accumulator, candidate_end)
    return exclusion_count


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
def _append_tier(context: Context, request: RequestState) -> None:
    """Append the best candidates to the results. Those of any tier after the first get the lowest score."""
    start, values = request.result_count, request.result_values
    request.result_count += select_filtered(
        context, request.options.count - start, request.result_keys[start:], values[start:]
    )
    for row in range(start, request.result_count if start else 0):
        values[row] = 1 << SOURCE_BIT_COUNT | values[row] & ALL_SOURCES


@compile_helper
def rank_request(context: Context, request: RequestState) -> None:
    accumulator, count, unit = context.accumulator, request.options.count, TOTAL_SCORE / sum_source_weights(context)
    request.entry_budget, request.result_count = context.ranking.entry_budget, 0
    request.is_degraded, has_more, exclusion_count = context.live.status.has_dropped_events, True, 0
    while has_more and request.result_count < count:
        reset_accumulator(accumulator)
        request.is_truncated, request.first_list_end = False, 0
        stage_sources(context, request, unit)
        exclusion_count, has_more = _sum_candidates(context, request), request.is_truncated
        if request.result_count or not (request.is_truncated and _lacks_neighbors(context)):
            if request.result_count or not is_rescored(context, request):
                _append_tier(context, request)
            else:
                request.result_count = select_rescored(context, request)
                if request.result_count == CANDIDATE_COUNT:  # The same budget may have further candidates.
                    has_more = True
                    continue
        request.entry_budget = min(BUDGET_GROWTH * request.entry_budget, item_lists.MAX_ENTRY_BUDGET)
    if request.result_count < count and request.options.sources & FALLBACK:
        reset_accumulator(accumulator)
        for fill in (context.trending, context.popular):
            stage_weighted_keys(
                accumulator, fill.keys[: min(fill.length, count + exclusion_count)], fill.weights[:0], 0.0
            )
        label_entries(accumulator, 1, FALLBACK)
        _sum_candidates(context, request)
        _append_tier(context, request)
