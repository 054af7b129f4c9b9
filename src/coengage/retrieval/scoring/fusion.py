"""Rescores a request's best candidates with the ranking's FusionNetwork.

See journal/decisions/ranking/learned-fusion.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.config.fusion import CANDIDATE_COUNT, CONTEXT_COUNT, FEATURE_COUNT, HIDDEN_COUNT, SUM_SHARE, FusionNetwork
from coengage.jit.arrays import as_bytes, copy_elements, fill_array
from coengage.jit.float_lanes import (
    OCTAVE,
    ONE_BITS,
    convert_to_floats,
    convert_to_integers,
    fill_floats,
    multiply_add,
    zero_negative_lanes,
)
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Float32, Int32, UInt16, UInt32
from coengage.jit.vectors import (
    LANE_COUNT,
    fill_lanes,
    find_maximum,
    limit_lanes,
    load_vector,
    number_lanes,
    order_vectors,
    replace_lanes,
    store_vector,
)
from coengage.live.counters import get_counter
from coengage.model.fusion import FusionInputs
from coengage.retrieval.context import Context, Fusion, RequestState
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.scoring.accumulator import POSITION_COUNT, normalize_values, reset_accumulator, stage_keys
from coengage.retrieval.scoring.features import COLUMN_LENGTH, FIRST_ROW, get_column, write_features
from coengage.retrieval.scoring.filters import select_filtered
from coengage.retrieval.scoring.selection import TOTAL_SCORE, select_results

_OCTAVE_SHIFT = 7
_LOGIT_UNIT = OCTAVE >> _OCTAVE_SHIFT  # One octave of an integer logit.
_MAX_OUTPUT = 40 * _LOGIT_UNIT
_MAX_VALUE = float(1 << 30)
_MIN_PROTECTED_USERS = 8
_REQUEST_WEIGHT_COUNT = FEATURE_COUNT + HIDDEN_COUNT


def create_fusion(network: FusionNetwork | None) -> Fusion:
    if network is None:
        return Fusion()
    return Fusion(
        sample_share=network.sample_share,
        protects_new_items=network.protects_new_items,
        depth=network.depth,
        context_weights=Array.convert(Float32, network.context_weights),
        hidden_weights=Array.convert(Float32, network.hidden_weights),
        output_weights=Array.convert(Float32, network.output_weights),
        contexts=allocate_array(Float32, CONTEXT_COUNT),
        request_weights=allocate_array(Float32, _REQUEST_WEIGHT_COUNT),
        features=allocate_array(Int32, FEATURE_COUNT * COLUMN_LENGTH),
        rows=allocate_array(UInt16, POSITION_COUNT),
        keys=allocate_array(UInt32, CANDIDATE_COUNT),
        **{name: allocate_array(Int32, CANDIDATE_COUNT) for name in ("values", "positions", "totals")},
    )


def create_fusion_inputs(query_count: int) -> FusionInputs:
    features = np.zeros((query_count, FEATURE_COUNT, CANDIDATE_COUNT), np.float32)  # In the order of `Fusion.features`.
    totals = np.zeros((query_count, CANDIDATE_COUNT), np.int32)
    return FusionInputs(features.swapaxes(1, 2), totals, np.zeros((query_count, CONTEXT_COUNT), np.float32))


def move_fusion_inputs(fusion: Fusion, inputs: FusionInputs, query: int) -> NDArray[np.uint32]:
    """Move the inputs of the last rescored request to row `query` of `inputs`, and return its candidates."""
    count, fusion.candidate_count = fusion.candidate_count, 0
    columns = fusion.features.values.view(np.float32).reshape(FEATURE_COUNT, COLUMN_LENGTH)
    inputs.features[query, :count] = columns[:, FIRST_ROW : FIRST_ROW + count].T
    inputs.totals[query, :count], inputs.contexts[query] = fusion.totals.values[:count], fusion.contexts.values
    return fusion.keys.values[:count]


@compile_inline
def is_rescored(context: Context, request: RequestState) -> bool:
    """The network was fitted to requests for all sources during live traffic."""
    return len(context.fusion.output_weights) != 0 and request.options.sources == ALL_SOURCES and context.has_traffic


@compile_inline
def _add_hidden_units(fusion: Fusion, features: Array[Int32], unit: int, outputs: Any) -> Any:
    """Add four units from `unit` on, whose independent sums hide the latency of a multiply-add."""
    biases, weights = fusion.request_weights[FEATURE_COUNT + unit :], fusion.hidden_weights[unit:]
    first, second = fill_floats(biases[0]), fill_floats(biases[1])
    third, fourth = fill_floats(biases[2]), fill_floats(biases[3])
    for feature in range(FEATURE_COUNT):
        values, index = load_vector(features, COLUMN_LENGTH * feature), HIDDEN_COUNT * feature
        first = multiply_add(values, weights[index], first)
        second = multiply_add(values, weights[index + 1], second)
        third = multiply_add(values, weights[index + 2], third)
        fourth = multiply_add(values, weights[index + 3], fourth)
    weights = fusion.output_weights[unit:]
    outputs = multiply_add(zero_negative_lanes(first), weights[0], outputs)
    outputs = multiply_add(zero_negative_lanes(second), weights[1], outputs)
    outputs = multiply_add(zero_negative_lanes(third), weights[2], outputs)
    return multiply_add(zero_negative_lanes(fourth), weights[3], outputs)


@compile_inline
def _compute_logits(fusion: Fusion, block: int) -> Any:
    """Return positive integers: the logarithm of the total plus the network's output. A total of 0 gives 0."""
    features, outputs = get_column(fusion, 0)[block:], fill_floats(0.0)
    for feature in range(FEATURE_COUNT):
        outputs = multiply_add(load_vector(features, COLUMN_LENGTH * feature), fusion.request_weights[feature], outputs)
    for unit in range(0, HIDDEN_COUNT, 4):
        outputs = _add_hidden_units(fusion, features, unit, outputs)
    outputs = convert_to_integers(multiply_add(outputs, _LOGIT_UNIT, fill_floats(_MAX_OUTPUT)))
    outputs, totals = limit_lanes(zero_negative_lanes(outputs), 2 * _MAX_OUTPUT), load_vector(fusion.totals, block)
    logits = outputs + (convert_to_floats(totals) >> _OCTAVE_SHIFT)
    return replace_lanes(logits, (totals == 0) | (number_lanes(block) >= fusion.rescored_count), 0)


@compile_helper
def _write_exponentials(fusion: Fusion, values: Array[Int32]) -> None:
    """Write 2 to the power of each candidate's logit, scaled to a maximum of _MAX_VALUE."""
    for index in range(_REQUEST_WEIGHT_COUNT):
        weight = 0.0
        for row in range(CONTEXT_COUNT):
            weight += fusion.contexts[row] * fusion.context_weights[_REQUEST_WEIGHT_COUNT * row + index]
        fusion.request_weights[index] = weight
    maxima = fill_lanes(0)
    fill_array(as_bytes(values[: fusion.candidate_count]), 0)
    for block in range(0, fusion.rescored_count, LANE_COUNT):
        logits = _compute_logits(fusion, block)
        store_vector(values, block, logits)
        maxima = order_vectors(maxima, logits)[0]
    offset = (ONE_BITS >> _OCTAVE_SHIFT) - max(find_maximum(maxima), ONE_BITS >> _OCTAVE_SHIFT)
    for block in range(0, fusion.rescored_count, LANE_COUNT):
        exponentials = zero_negative_lanes(load_vector(values, block) + offset) * (1 << _OCTAVE_SHIFT)
        store_vector(values, block, convert_to_integers(multiply_add(exponentials, _MAX_VALUE, fill_floats(0.0))))


@compile_helper
def _protect_new_items(context: Context, min_scores: Array[Int32]) -> None:
    """Raise the minimum score of each new item with several users to the score that an untrained network gives."""
    keys, known_count = context.fusion.keys, context.live.items.known_count
    for row in range(context.fusion.candidate_count):
        if keys[row] >= known_count:
            counter = get_counter(context.live.counters, keys[row])
            if counter.key == keys[row] and counter.user_count >= _MIN_PROTECTED_USERS:
                min_scores[row] = int(min_scores[row] * ((1 - SUM_SHARE) / SUM_SHARE))


@compile_helper
def select_rescored(context: Context, request: RequestState, max_count: int) -> int:
    """Write up to `max_count` first results of the request, and return their number."""
    accumulator, fusion = context.accumulator, context.fusion
    fusion.candidate_count = count = select_filtered(context, CANDIDATE_COUNT, fusion.keys, fusion.values)
    fusion.rescored_count = min(count, fusion.depth)
    write_features(context, request)
    reset_accumulator(accumulator)
    stage_keys(accumulator, fusion.keys[:count])
    values, scores = accumulator.values[1:], accumulator.scores[1:]
    copy_elements(values, fusion.totals, count)
    normalize_values(accumulator, 1, SUM_SHARE * TOTAL_SCORE, 0.0)
    copy_elements(scores, values, count)
    if fusion.protects_new_items:
        _protect_new_items(context, scores)
    _write_exponentials(fusion, values)
    normalize_values(accumulator, 1, (1 - SUM_SHARE) * TOTAL_SCORE, 0.0)
    for block in range(0, count, LANE_COUNT):
        store_vector(scores, block, order_vectors(load_vector(scores, block), load_vector(values, block))[0])
    sources, first_results, threshold = accumulator.sources[1:], fusion.values, accumulator.threshold
    for row in range(count):
        sources[row] = first_results[row] & ALL_SOURCES
    count = select_results(accumulator, max_count, request.result_keys, request.result_values)
    accumulator.threshold = threshold
    return count
