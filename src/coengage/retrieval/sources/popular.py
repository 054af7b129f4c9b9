"""Fallback: the version's most popular items that are not blocked. Weights belong to positions, not to items."""

from coengage.index.formats import FUSED_POPULAR_LENGTH
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.live.items import is_bit_set
from coengage.retrieval.context import MAX_EXCLUSIONS, Context, RequestState
from coengage.retrieval.requests import FALLBACK, MAX_COUNT
from coengage.retrieval.scoring.accumulator import (
    stage_weighted_keys,
)

BIT = FALLBACK
MAX_ENTRIES = FUSED_POPULAR_LENGTH
MAX_LENGTH = MAX_COUNT + MAX_EXCLUSIONS  # Fills any response.


@compile_inline
def get_weight(context: Context) -> float:
    return context.ranking.popular_weight


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    """The list is cached."""


@compile_inline
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    popular = context.popular
    stage_weighted_keys(context.accumulator, popular.keys[: min(popular.length, MAX_ENTRIES)], popular.weights, share)


@compile_helper
def refresh_popular(context: Context) -> None:
    items, keys, blocked, length = context.graph.popular_items, context.popular.keys, context.live.items.blocked, 0
    for row in range(len(items)):
        keys[length] = items[row]
        length += context.live.items.totals.blocked_count == 0 or not is_bit_set(blocked, items[row])
        if length == MAX_LENGTH:
            break
    context.popular.length = length
