"""The hop: the first neighbors of a pruned seed become seeds, and share the weight that its list has lost.

Only requests with seed items or a filter take it, and similar items. See journal/decisions/memory/pruned-lists.md.
"""

from coengage.index.lists import get_pruned_share, get_scale
from coengage.index.tables import find_part, get_list, prefetch_list
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper
from coengage.jit.types import Array
from coengage.retrieval.context import Context, RequestState
from coengage.retrieval.requests import MAX_SEED_ITEMS
from coengage.retrieval.scoring.accumulator import (
    MAX_LIST_VALUE,
    normalize_values,
    reset_accumulator,
    stage_list,
    sum_entries,
)
from coengage.retrieval.scoring.selection import TOTAL_SCORE, get_result_position, select_results
from coengage.retrieval.seeds import MAX_USER_SEEDS, Seed

HOP_BEAM = 64  # The neighbors of each seed that may become seeds.
HOP_SEED_COUNT, FILTER_HOP_SEED_COUNT = 32, 256  # The most seeds that a request gains.
MAX_SEED_COUNT = MAX_USER_SEEDS + MAX_SEED_ITEMS + FILTER_HOP_SEED_COUNT


@compile_helper
def _get_lost_weight(seed: Seed) -> float:
    return seed.weight * get_pruned_share(seed.words[0]) if seed.length != 0 else 0.0


@compile_helper
def _select_neighbors(context: Context, request: RequestState, lost_weight: float, neighbors: Array[Seed]) -> int:
    """Fill `neighbors` with the items that get the largest parts of `lost_weight`, and return their number."""
    accumulator, seeds, table = context.accumulator, request.seeds, context.graph.item_lists
    for row in range(len(seeds)):
        seed, start = seeds[row], accumulator.end
        if _get_lost_weight(seed) > 0:
            length = min(seed.length, HOP_BEAM)
            stage_list(accumulator, table.coding, seed.words, length, MAX_LIST_VALUE / get_scale(seed.words))
            normalize_values(accumulator, start, TOTAL_SCORE * _get_lost_weight(seed) / lost_weight, 0.0)
    sum_entries(accumulator, accumulator.end)
    keys, values = request.result_keys[request.result_count :], request.result_values[request.result_count :]
    threshold = accumulator.threshold  # It predicts the scores of results.
    count, accumulator.threshold = select_results(accumulator, len(neighbors), keys, values), threshold
    for row in range(count):
        score = accumulator.scores[get_result_position(accumulator, row)]
        neighbors[row].key, neighbors[row].weight = keys[row], score * lost_weight / TOTAL_SCORE
        prefetch_list(find_part(table, keys[row]), keys[row])
    for row in range(count):
        neighbors[row].words, neighbors[row].length = get_list(find_part(table, keys[row]), keys[row])
        prefetch_element(neighbors[row].words, 0)
    reset_accumulator(accumulator)
    return count


@compile_helper
def extend_seeds(context: Context, request: RequestState) -> Array[Seed]:
    """Return the request's seeds, followed by those of the hop. The accumulator must be empty."""
    seeds, extended_seeds, lost_weight = request.seeds, context.extended_seeds, 0.0
    if request.listed_seed_count + len(request.filter) + len(request.exclude_filter) != 0:
        for row in range(len(seeds)):
            extended_seeds[row] = seeds[row]
            lost_weight += _get_lost_weight(seeds[row])
    if lost_weight == 0:
        return seeds
    neighbors = extended_seeds[len(seeds) :][: FILTER_HOP_SEED_COUNT if len(request.filter) else HOP_SEED_COUNT]
    return extended_seeds[: len(seeds) + _select_neighbors(context, request, lost_weight, neighbors)]
