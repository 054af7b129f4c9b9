"""U2I2I: the PageRank neighbors of the seeds. The request's entry budget is divided among them by weight.

For a seed item that the version lacks, its queue takes the place of a list.
"""

import numpy as np

from coengage.index.lists import get_scale, prefetch_entries
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array
from coengage.live.item_queues import get_queue_id
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.hop import FILTER_HOP_SEED_COUNT, extend_seeds
from coengage.retrieval.planning import is_new_seed
from coengage.retrieval.requests import MAX_SEED_ITEMS, U2I2I
from coengage.retrieval.scoring.accumulator import (
    MAX_LIST_VALUE,
    normalize_values,
    stage_list,
)
from coengage.retrieval.seeds import MAX_USER_SEEDS, Seed
from coengage.retrieval.sources.item_queues import stage_queue

BIT = U2I2I
MAX_ENTRY_BUDGET = 32768
MIN_PREFIX_LENGTH = 4
_NEW_SEED_BUDGET = 512  # Entries of all such queues, beyond MIN_PREFIX_LENGTH each.
_MAX_SURPLUS = MIN_PREFIX_LENGTH * (MAX_USER_SEEDS + MAX_SEED_ITEMS) + FILTER_HOP_SEED_COUNT
MAX_ENTRIES = MAX_ENTRY_BUDGET + _NEW_SEED_BUDGET + _MAX_SURPLUS
_QUEUE_VALUE_FACTOR = 1 << 14  # Keeps a queue entry's value below MAX_LIST_VALUE.
_ROUNDING_OFFSET = 0.2371  # Far from simple fractions, so that a rounding error never changes a prefix length.


@compile_inline
def get_weight(context: Context) -> float:
    return 1.0


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    seeds = request.seeds
    for row in range(len(seeds)):
        prefetch_element(seeds[row].words, 0)


@compile_inline
def _get_prefix_length(seed: Seed, entries_per_weight: float, is_own: bool) -> int:
    """`is_own` is false for a seed of the hop."""
    min_length = MIN_PREFIX_LENGTH if is_own else 1
    return int(min(max(seed.weight * entries_per_weight + _ROUNDING_OFFSET, min_length), seed.length))


@compile_helper
def _stage_new_seeds(context: Context, request: RequestState, seed_share: float) -> None:
    accumulator, remaining_count = context.accumulator, request.new_seed_count
    for row in range(request.listed_seed_count):
        if remaining_count != 0 and is_new_seed(context, request.listed_keys, row):
            start, remaining_count = accumulator.end, remaining_count - 1
            stage_queue(context, get_queue_id(context.live.items, request.listed_keys[row]))
            accumulator.end = min(
                accumulator.end, start + MIN_PREFIX_LENGTH + _NEW_SEED_BUDGET // request.new_seed_count
            )
            for position in range(start, accumulator.end):  # A small total would be normalized imprecisely.
                accumulator.values[position] *= _QUEUE_VALUE_FACTOR
            normalize_values(accumulator, start, seed_share, 0.0)


@compile_helper
def _remove_used_prefixes(
    context: Context, request: RequestState, seeds: Array[Seed], entries_per_weight: float, used_per_weight: float
) -> None:
    """Remove the entries that an earlier read had too. They count for the normalization, but need no filtering."""
    keys, values, source, end = context.accumulator.keys, context.accumulator.values, 1, 1
    for row in range(len(seeds)):
        length = _get_prefix_length(seeds[row], entries_per_weight, row < len(request.seeds))
        used_length = min(_get_prefix_length(seeds[row], used_per_weight, row < len(request.seeds)), length)
        for position in range(source + used_length, source + length):
            keys[end], values[end], end = keys[position], values[position], end + 1
        source += length
        if row == 0:
            request.first_list_end = end
    context.accumulator.end = end


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    seeds, accumulator, coding = extend_seeds(context, request), context.accumulator, context.graph.item_lists.coding
    start, own_count = accumulator.end, len(request.seeds)
    total_weight, own_weight, total_length, max_scale = 0.0, 0.0, 0, 1e-100
    for row in range(len(seeds)):
        weight, length = np.float64(seeds[row].weight), seeds[row].length
        total_weight, total_length = total_weight + weight, total_length + length
        own_weight += weight * (row < own_count)
        max_scale = max(max_scale, weight * get_scale(seeds[row].words) * (length != 0))
    is_last_read, entries_per_weight = request.entry_budget == MAX_ENTRY_BUDGET, request.entry_budget / total_weight
    if is_last_read and total_length <= MAX_ENTRY_BUDGET:
        entries_per_weight = 1e100
    for row in range(len(seeds)):
        prefetch_entries(seeds[row].words, _get_prefix_length(seeds[row], entries_per_weight, row < own_count))
    for row in range(len(seeds)):
        length = _get_prefix_length(seeds[row], entries_per_weight, row < own_count)
        stage_list(accumulator, coding, seeds[row].words, length, seeds[row].weight * (MAX_LIST_VALUE / max_scale))
        if row == 0:
            request.first_list_end = accumulator.end
    request.is_truncated = accumulator.end - start < total_length and not is_last_read
    seed_share = share / max(own_weight + request.new_seed_count, 1)
    normalize_values(accumulator, start, max(share - seed_share * request.new_seed_count, 0.0), 0.0)
    if request.used_budget != 0 and len(seeds) != 0:
        _remove_used_prefixes(context, request, seeds, entries_per_weight, request.used_budget / total_weight)
    _stage_new_seeds(context, request, seed_share)
