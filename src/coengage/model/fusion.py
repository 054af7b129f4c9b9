"""Fits a FusionNetwork: a softmax over each query's candidates, trained with Adam.

See journal/decisions/ranking/learned-fusion.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.fusion import CONTEXT_COUNT, FEATURE_COUNT, HIDDEN_COUNT, MAX_WEIGHT, SUM_SHARE, FusionNetwork

Floats = NDArray[np.float32]

_BATCH_SIZE = 64
_TRAINING_CANDIDATE_COUNT = 64  # Per query.
_CERTAIN_CANDIDATE_COUNT = 20
_EPOCH_COUNT = 5
_MIN_STEP_COUNT = 300
_LEARNING_RATE = 0.02
_WEIGHT_DECAY = 0.05
_DECIMALS = 4


class FusionInputs(NamedTuple):
    """The network's inputs for one query, or for several along a first axis."""

    features: Floats  # By candidate and feature.
    totals: NDArray[np.int32]  # By candidate: the weighted sum. A candidate with a total of 0 ranks last.
    contexts: Floats

    def select_queries(self, queries: NDArray[np.int64] | slice) -> "FusionInputs":
        return FusionInputs(self.features[queries], self.totals[queries], self.contexts[queries])


class _Layers(NamedTuple):
    context: Floats
    hidden: Floats
    output: Floats


def _run_layers(layers: _Layers, inputs: FusionInputs) -> tuple[Floats, Floats]:
    """Return the logits in octaves, and the hidden units."""
    request_weights = inputs.contexts @ layers.context
    units = inputs.features @ layers.hidden
    units += request_weights[:, None, FEATURE_COUNT:]
    np.maximum(units, 0, out=units)
    outputs = units @ layers.output + (inputs.features @ request_weights[:, :FEATURE_COUNT, None])[:, :, 0]
    return np.where(inputs.totals > 0, outputs + np.log2(np.maximum(inputs.totals, 1), dtype=np.float32), -1e4), units


def _compute_softmax(logits: Floats) -> Floats:
    exponentials = np.exp2(np.maximum(logits - logits.max(1, keepdims=True), -40))
    return exponentials / exponentials.sum(1, keepdims=True)


def compute_scores(network: FusionNetwork, inputs: FusionInputs) -> Floats:
    """Return the scores that the engine gives, up to its approximation of logarithms."""
    layers = _Layers(
        np.array(network.context_weights, np.float32).reshape(CONTEXT_COUNT, -1),
        np.array(network.hidden_weights, np.float32).reshape(FEATURE_COUNT, -1),
        np.array(network.output_weights, np.float32),
    )
    scores, depth = SUM_SHARE * inputs.totals / np.maximum(inputs.totals.sum(1, keepdims=True), 1), network.depth
    logits, _ = _run_layers(layers, FusionInputs(inputs.features[:, :depth], inputs.totals[:, :depth], inputs.contexts))
    scores[:, :depth] = np.maximum((1 - SUM_SHARE) * _compute_softmax(logits), scores[:, :depth])
    return scores


def _compute_gradients(layers: _Layers, inputs: FusionInputs, labels: Floats) -> _Layers:
    logits, units = _run_layers(layers, inputs)
    errors = _compute_softmax(logits) * labels.sum(1, keepdims=True) - labels
    unit_errors = np.multiply(units > 0, errors[:, :, None])  # Without the factor `layers.output`.
    bias_gradients = np.ones(errors.shape[1], np.float32) @ unit_errors * layers.output
    return _Layers(
        inputs.contexts.T @ np.concatenate([(errors[:, None] @ inputs.features)[:, 0], bias_gradients], axis=1),
        inputs.features.reshape(-1, FEATURE_COUNT).T @ unit_errors.reshape(-1, HIDDEN_COUNT) * layers.output,
        errors.ravel() @ units.reshape(-1, HIDDEN_COUNT),
    )


def _train_layers(inputs: FusionInputs, labels: Floats) -> _Layers:
    generator = np.random.default_rng(0)
    layers = _Layers(
        0.3 * generator.standard_normal((CONTEXT_COUNT, FEATURE_COUNT + HIDDEN_COUNT), np.float32),
        0.3 * generator.standard_normal((FEATURE_COUNT, HIDDEN_COUNT), np.float32),
        np.zeros(HIDDEN_COUNT, np.float32),
    )
    layers.context[:, :FEATURE_COUNT] = 0
    # An input that the replay never varies must have no effect when it does vary later.
    layers.context[:] *= np.abs(inputs.contexts).max(0).clip(max=1)[:, None]
    layers.hidden[:] *= inputs.features[:: len(labels) // 500 + 1].std((0, 1))[:, None]
    moments = [(np.zeros_like(layer), np.zeros_like(layer)) for layer in layers]
    step_count = max(_EPOCH_COUNT * len(labels) // _BATCH_SIZE, _MIN_STEP_COUNT)
    for step in range(1, step_count + 1):
        queries = generator.integers(len(labels), size=_BATCH_SIZE)
        gradients = _compute_gradients(layers, inputs.select_queries(queries), labels[queries])
        rate = _LEARNING_RATE * (1 - step / step_count)
        for layer, gradient, (mean, square) in zip(layers, gradients, moments, strict=True):
            mean += 0.1 * (gradient - mean)
            square += 0.01 * (gradient**2 - square)
            layer -= rate * (mean * math.sqrt(1 - 0.99**step) / (np.sqrt(square) + 1e-3) + _WEIGHT_DECAY * layer)
    return layers


def _sample_candidates(inputs: FusionInputs, labels: Floats) -> tuple[FusionInputs, Floats]:
    """Return the queries with a target: their targets, their first candidates, and a sample of the others.

    A sampled candidate's total grows by the inverse of its probability, which preserves the softmax's denominator.
    """
    queries = np.flatnonzero(labels.any(axis=1))
    is_certain = (labels[queries] > 0) | (np.arange(labels.shape[1]) < _CERTAIN_CANDIDATE_COUNT)
    priorities = np.random.default_rng(0).random(is_certain.shape, np.float32) - is_certain
    columns = np.argsort(priorities, axis=1)[:, :_TRAINING_CANDIDATE_COUNT]
    is_sampled, selection = ~np.take_along_axis(is_certain, columns, axis=1), (queries[:, None], columns)
    factors = np.sum(~is_certain, axis=1, keepdims=True) / np.maximum(is_sampled.sum(axis=1, keepdims=True), 1)
    totals = (inputs.totals[selection] * np.where(is_sampled, factors, 1)).astype(np.int32)
    return FusionInputs(inputs.features[selection], totals, inputs.contexts[queries]), labels[selection]


def fit_network(inputs: FusionInputs, labels: Floats) -> FusionNetwork:
    """`labels` has each candidate's weight as a target of its query. At least one is positive."""
    inputs, labels = _sample_candidates(inputs, labels * (inputs.totals > 0))
    sample = inputs.select_queries(slice(None, None, len(labels) // 500 + 1))
    sampled_features = sample.features[sample.totals > 0].astype(np.float64)
    means, deviations = sampled_features.mean(0), sampled_features.std(0) + 0.5
    inputs.features[:] -= means.astype(np.float32)
    inputs.features[:] /= deviations.astype(np.float32)
    context, hidden, output = (layer.astype(np.float64) for layer in _train_layers(inputs, labels))
    # Undo the standardization. A constant in the linear part doesn't change a softmax.
    hidden /= deviations[:, None]
    context[:, :FEATURE_COUNT] /= deviations
    context[0, FEATURE_COUNT:] -= means @ hidden
    context_weights, hidden_weights, output_weights = (
        tuple(layer.ravel().clip(-MAX_WEIGHT, MAX_WEIGHT).round(_DECIMALS).tolist())
        for layer in (context, hidden, output)
    )
    return FusionNetwork(context_weights=context_weights, hidden_weights=hidden_weights, output_weights=output_weights)
