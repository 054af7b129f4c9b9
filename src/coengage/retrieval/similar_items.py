"""Similar items: the tiers of an item's list, of its queue, and of what else the hop adds.

A tier is ordered by the high bits of its weights as floats. See journal/decisions/ranking/similar-items.md.
"""

import numpy as np

from coengage.config.ranking import RankingConfig
from coengage.index.encoded_ids import hash_id
from coengage.index.formats import LARGE_DEGREE
from coengage.index.lists import MAX_LIST_LENGTH, get_pruned_share, get_scale
from coengage.index.tables import find_part, get_degree, get_list, prefetch_list
from coengage.jit.arrays import define_cast, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline, to_int64
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, Int32, UInt32
from coengage.jit.vectors import LANE_COUNT
from coengage.live.item_queues import NEW_ITEM_FLAG, QUEUE_LENGTH
from coengage.live.items import is_bit_set
from coengage.retrieval.attributes.conditions import are_conditions_current, resolve_conditions
from coengage.retrieval.attributes.matching import admit_entries, filter_entries
from coengage.retrieval.completeness import lacks_records
from coengage.retrieval.context import Context, RequestState, SimilarItemMemory
from coengage.retrieval.hop import HOP_SEED_COUNT
from coengage.retrieval.scoring.accumulator import (
    MAX_LIST_VALUE,
    reset_accumulator,
    stage_keys,
    stage_list,
    sum_entries,
)
from coengage.retrieval.scoring.selection import SCORE_SHIFT, SOURCE_BIT_COUNT, get_result_position, select_results
from coengage.retrieval.sources.item_queues import stage_queue

_DEGREE_SHRINKAGE = 50.0  # Keeps the correction from favoring items with a few users.
# The hop extends a list to this length before the item's queue, whose new items are better than its further ones.
_EXTENDED_LENGTH = 160
_CAPACITY = (1 + HOP_SEED_COUNT) * MAX_LIST_LENGTH + QUEUE_LENGTH + LANE_COUNT
_WEIGHT_UNIT = 2.0**-64  # Keeps the scores of the accumulator below MAX_SCORE.
# A result's value is `exponent << DIGIT_BITS | digits`. Its score is `digits / 10**exponent`, with four digits.
DIGIT_BITS = 14
POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(23)])  # The exact ones.
_as_float32 = define_cast(Array[Float32])


def _correct_popularity(degree: float, list_exponent: float, similar_exponent: float) -> float:
    """Return the factor that replaces the list's correction, which is tuned to predict a user's next item."""
    return max(degree, 1.0) ** list_exponent / (degree + _DEGREE_SHRINKAGE) ** similar_exponent


_compute_factor = compile_inline(_correct_popularity)


def create_similar_item_memory(ranking: RankingConfig) -> SimilarItemMemory:
    exponents = (
        ranking.edge_exponent * ranking.popularity_exponent,
        ranking.edge_exponent * ranking.similar_popularity_exponent,
    )
    return SimilarItemMemory(
        list_exponent=exponents[0],
        similar_exponent=exponents[1],
        factors=Array.convert(Float32, [_correct_popularity(degree, *exponents) for degree in range(LARGE_DEGREE)]),
        keys=allocate_array(UInt32, _CAPACITY),
        weights=allocate_array(float, _CAPACITY),
        ranked_keys=allocate_array(UInt32, _CAPACITY),
        ranked_values=allocate_array(Int32, MAX_LIST_LENGTH + LANE_COUNT),
    )


@compile_helper
def _stage_lists(context: Context, item: int, words: Array[UInt32], length: int) -> float:
    """Stage the item's list and, if it is pruned, its first neighbors' (hop.py). Return the weight of the value 1."""
    accumulator, table, seeds = context.accumulator, context.graph.item_lists, context.extended_seeds
    pruned_share, max_weight, total_value = get_pruned_share(words[0]), get_scale(words) + 1e-30, 1
    stage_list(accumulator, table.coding, words, length, MAX_LIST_VALUE / max_weight)
    seeds = seeds[: min(length, HOP_SEED_COUNT) if pruned_share > 0 else 0]
    for row in range(len(seeds)):
        seeds[row].key, seeds[row].weight = accumulator.keys[1 + row], accumulator.values[1 + row]
        total_value += accumulator.values[1 + row]
        prefetch_list(find_part(table, seeds[row].key), seeds[row].key)
    for row in range(len(seeds)):
        seeds[row].words, seeds[row].length = get_list(find_part(table, seeds[row].key), seeds[row].key)
        seeds[row].weight *= pruned_share / total_value
        prefetch_element(seeds[row].words, 0)
    for row in range(len(seeds)):
        max_weight += seeds[row].weight * get_scale(seeds[row].words) if seeds[row].length != 0 else 0.0
    if len(seeds) != 0:
        reset_accumulator(accumulator)
        stage_list(accumulator, table.coding, words, length, MAX_LIST_VALUE / max_weight)
    for row in range(len(seeds)):
        seed = seeds[row]
        stage_list(accumulator, table.coding, seed.words, seed.length, seed.weight * MAX_LIST_VALUE / max_weight)
    accumulator.keys[accumulator.end] = item
    accumulator.end += 1
    sum_entries(accumulator, accumulator.end - 1)
    return max_weight / MAX_LIST_VALUE


@compile_helper
def _collect_neighbors(context: Context, unit: float) -> int:
    """Copy the summed entries to `keys` and `weights`, and return their number. The correction keeps their total."""
    accumulator, memory, table, count = context.accumulator, context.similar_items, context.graph.item_ids, 0
    keys, weights, total, corrected_total = memory.keys, memory.weights, 0.0, 1e-30
    for position in range(1, accumulator.end):
        keys[count], weights[count] = accumulator.keys[position], max(accumulator.scores[position], 1)
        count += accumulator.scores[position] >= 0
    for row in range(count):
        part = find_part(table, keys[row])
        prefetch_element(part.codes, keys[row] - part.first_index)
    for row in range(count):
        degree, weight = get_degree(find_part(table, keys[row]), keys[row]), weights[row]
        if degree < len(memory.factors):
            weights[row] = weight * memory.factors[degree]
        else:
            weights[row] = weight * _compute_factor(float(degree), memory.list_exponent, memory.similar_exponent)
        total, corrected_total = total + weight, corrected_total + weights[row]
    factor = unit * total / corrected_total
    for row in range(count):
        weights[row] *= factor
    return count


@compile_inline
def _store_weight(scores: Array[Int32], position: int, weight: float) -> None:
    _as_float32(scores)[position] = weight * _WEIGHT_UNIT
    scores[position] += 1 << (SCORE_SHIFT - 1)


@compile_inline
def _load_weight(values: Array[Int32], row: int) -> float:
    """Return the weight of a result of `select_results`, and overwrite that result."""
    values[row] = (values[row] >> SOURCE_BIT_COUNT) - 1 << SCORE_SHIFT
    return _as_float32(values)[row] / _WEIGHT_UNIT


@compile_helper
def _select_neighbors(context: Context, request: RequestState, max_count: int) -> int:
    """Remove the accumulator's best candidates, append the permitted ones to the results, and return their number."""
    accumulator, memory, items = context.accumulator, context.similar_items, context.live.items
    ranked_keys, ranked_values, length = memory.ranked_keys[memory.ranked_count :], memory.ranked_values, 0
    count = select_results(accumulator, max_count, ranked_keys, ranked_values)
    keys, values = request.result_keys[request.result_count :], request.result_values[request.result_count :]
    for rank in range(count):
        accumulator.scores[get_result_position(accumulator, rank)] = -1
        keys[length], values[length] = ranked_keys[rank], ranked_values[rank]
        length += items.totals.blocked_count == 0 or not is_bit_set(items.blocked, ranked_keys[rank])
    if count != 0:
        memory.ranked_count += count
        memory.min_weight = min(memory.min_weight, _load_weight(ranked_values, count - 1))
    length, _ = filter_entries(context.conditions, keys, values, length, to_int64(0))
    max_length = request.options.count - request.result_count
    request.result_count += admit_entries(context.conditions, keys[:length], values, max_length)
    return count


@compile_helper
def _stage_neighbors(context: Context, count: int, factor: float) -> None:
    """Make the first `count` of `keys` the accumulator's candidates, except for those of earlier tiers."""
    accumulator, memory = context.accumulator, context.similar_items
    reset_accumulator(accumulator)
    stage_keys(accumulator, memory.keys[:count])
    for row in range(count):
        _store_weight(accumulator.values, 1 + row, memory.weights[row] * factor)
    stage_keys(accumulator, memory.ranked_keys[: memory.ranked_count])
    sum_entries(accumulator, 1 + count)


@compile_helper
def _stage_queue_shares(context: Context, queue_id: int) -> None:
    """Give the queue's items that no earlier tier has their shares of `min_weight`."""
    accumulator, memory, total = context.accumulator, context.similar_items, 0
    reset_accumulator(accumulator)
    stage_queue(context, queue_id)
    end = accumulator.end
    for position in range(1, end):
        total += accumulator.values[position]
        accumulator.values[position] -= 1  # `sum_entries` adds 1 for each repeat.
    stage_keys(accumulator, memory.ranked_keys[: memory.ranked_count if total != 0 else 0])
    sum_entries(accumulator, end)
    for position in range(1, end):
        if accumulator.scores[position] >= 0:
            _store_weight(accumulator.scores, position, (accumulator.scores[position] + 1) / total * memory.min_weight)


@compile_helper
def _append_tiers(context: Context, request: RequestState) -> None:
    """A hidden item's page needs alternatives. An orphaned item gets none, as they are deleted users' items."""
    memory, items, item = context.similar_items, context.live.items, request.listed_keys[0]
    memory.ranked_count, memory.min_weight, count, head_length = 0, 1.0, 0, 0
    queue_id = item if item < items.known_count else hash_id(request.listed_ids) & (NEW_ITEM_FLAG - 1) | NEW_ITEM_FLAG
    if item < items.known_count:
        if is_bit_set(items.orphaned, item):
            return
        words, length = request.seeds[0].words, request.seeds[0].length
        if length != 0:
            reset_accumulator(context.accumulator)
            count = _collect_neighbors(context, _stage_lists(context, item, words, length))
            _stage_neighbors(context, count, 1.0)
            head_length = _select_neighbors(context, request, max(length, _EXTENDED_LENGTH))
    head_weight = max(memory.min_weight, 1e-30)
    if request.result_count < request.options.count:
        _stage_queue_shares(context, queue_id)
        _select_neighbors(context, request, to_int64(QUEUE_LENGTH))
    if request.result_count < request.options.count and head_length < count:
        _stage_neighbors(context, count, memory.min_weight / head_weight)
        while request.result_count < request.options.count and _select_neighbors(context, request, to_int64(256)):
            pass


@compile_helper
def rank_similar_items(context: Context, request: RequestState) -> None:
    conditions, threshold, is_ranked = context.conditions, context.accumulator.threshold, False
    while not is_ranked:
        request.result_count = 0
        resolve_conditions(conditions, request.filter, request.exclude_filter, request.max_per_value)
        if not conditions.matches_nothing:
            _append_tiers(context, request)
        is_ranked = are_conditions_current(conditions, request.exclude_filter)
    context.accumulator.threshold = threshold  # It predicts the scores of recommendations.
    request.is_degraded, exponent = lacks_records(context.live, conditions), 0
    for row in range(request.result_count):
        weight = _load_weight(request.result_values, row)
        while weight * POWERS_OF_TEN[exponent] < 999.95 and exponent < len(POWERS_OF_TEN) - 1:
            exponent += 1
        request.result_values[row] = exponent << DIGIT_BITS | int(min(weight * POWERS_OF_TEN[exponent] + 0.5, 9999.0))
