"""Ranks the requests of a planned batch."""

from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.scenario_counts import count_response
from coengage.retrieval.scoring.ranking import rank_request
from coengage.retrieval.similar_items import rank_similar_items
from coengage.retrieval.sources.popular import refresh_popular
from coengage.retrieval.sources.table import plan_sources
from coengage.retrieval.sources.trending import refresh_trending

TRENDING_REFRESH_MS = 150


@compile_helper
def _refresh_shared_lists(context: Context) -> None:
    change_count, now_ms = context.live.items.totals.change_count, context.live.clock.now_ms
    order_memory()
    if change_count != context.blocked_change_count:
        refresh_popular(context)
    if change_count != context.blocked_change_count or abs(now_ms - context.trending_time_ms) >= TRENDING_REFRESH_MS:
        refresh_trending(context)
        context.blocked_change_count, context.trending_time_ms = change_count, now_ms


@compile_entry
def rank_requests(context: Context, batch: Batch) -> None:
    """Write consecutive results. Each request is ranked while the next one's lists are loaded into the cache."""
    _refresh_shared_lists(context)
    result_count = 0
    for row in range(batch.request_count + 1):
        if row < batch.request_count and not batch.requests[row].is_similar:
            plan_sources(context, batch.requests[row])
        if row > 0:
            request = batch.requests[row - 1]
            request.result_keys, request.result_values = (
                batch.result_keys[result_count:],
                batch.result_values[result_count:],
            )
            if request.is_similar:
                rank_similar_items(context, request)
            else:
                rank_request(context, request)
                count_response(context, request)
            result_count += request.result_count
