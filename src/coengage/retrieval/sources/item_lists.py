"""U2I2I: the PageRank neighbors of the seeds. The request's entry budget is divided among them by weight.

For a seed item that the version lacks, its queue takes the place of a list.
"""

import numpy as np

from coengage.index.lists import prefetch_entries, view_list_header
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.live.item_queues import get_queue_id
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.planning import is_new_seed
from coengage.retrieval.requests import MAX_SEED_ITEMS, U2I2I
from coengage.retrieval.scoring.accumulator import (
    MAX_FACTOR,
    normalize_values,
    stage_list,
)
from coengage.retrieval.seeds import MAX_USER_SEEDS
from coengage.retrieval.sources.item_queues import stage_queue

BIT = U2I2I
MAX_ENTRY_BUDGET = 32768
MIN_PREFIX_LENGTH = 4
_NEW_SEED_BUDGET = 512  # Entries of all such queues, beyond MIN_PREFIX_LENGTH each.
MAX_ENTRIES = MAX_ENTRY_BUDGET + _NEW_SEED_BUDGET + MIN_PREFIX_LENGTH * (MAX_USER_SEEDS + MAX_SEED_ITEMS)
_ROUNDING_OFFSET = 0.2371  # Far from simple fractions, so that a rounding error never changes a prefix length.


@compile_inline
def get_weight(context: Context) -> float:
    return 1.0


@compile_inline
def plan_reads(context: Context, request: RequestState) -> None:
    seeds = request.seeds
    for row in range(len(seeds)):
        prefetch_element(seeds[row].row, 0)


@compile_inline
def _get_prefix_length(weight: float, entries_per_weight: float) -> int:
    return int(min(max(weight * entries_per_weight + _ROUNDING_OFFSET, MIN_PREFIX_LENGTH), MAX_ENTRY_BUDGET))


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
                accumulator.values[position] *= int(MAX_FACTOR)
            normalize_values(accumulator, start, seed_share, 0.0)


@compile_helper
def stage_entries(context: Context, request: RequestState, share: float) -> None:
    seeds, accumulator, index_bits = request.seeds, context.accumulator, context.graph.item_lists.index_bits
    start, total_weight, total_length, max_scale = accumulator.end, 0.0, 0, 1e-100
    for row in range(len(seeds)):
        weight, header = np.float64(seeds[row].weight), view_list_header(seeds[row].row, 0)
        total_weight, total_length = total_weight + weight, total_length + header.length
        max_scale = max(max_scale, weight * header.scale)
    is_last_read, entries_per_weight = request.entry_budget == MAX_ENTRY_BUDGET, request.entry_budget / total_weight
    if is_last_read and total_length <= MAX_ENTRY_BUDGET:
        entries_per_weight = 1e100
    for row in range(len(seeds)):
        prefetch_entries(seeds[row].row, index_bits, _get_prefix_length(seeds[row].weight, entries_per_weight))
    for row in range(len(seeds)):
        length = _get_prefix_length(seeds[row].weight, entries_per_weight)
        stage_list(accumulator, seeds[row].row, index_bits, length, seeds[row].weight * (MAX_FACTOR / max_scale))
        if row == 0:
            request.first_list_end = accumulator.end
    request.is_truncated = accumulator.end - start < total_length and not is_last_read
    seed_share = share / max(total_weight + request.new_seed_count, 1)
    normalize_values(accumulator, start, max(share - seed_share * request.new_seed_count, 0.0), 0.0)
    _stage_new_seeds(context, request, seed_share)
