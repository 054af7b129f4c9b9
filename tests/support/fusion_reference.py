"""A plain implementation of the fusion network's features and scores."""

import math
from typing import NamedTuple

import numpy as np

from coengage.config.fusion import FusionNetwork


class ItemStatistics(NamedTuple):
    user_count: int
    age: int
    counts: list
    is_new: bool


def create_random_network(seed, depth=256):
    generator, network = np.random.default_rng(seed), FusionNetwork()
    names = "context_weights", "hidden_weights", "output_weights"
    weights = {name: generator.normal(0, 0.1, len(getattr(network, name))).tolist() for name in names}
    return FusionNetwork(sample_share=1 / (1 + seed % 2), protects_new_items=seed % 3 == 0, depth=depth, **weights)


def interpolate_log2(value):
    fraction, exponent = math.frexp(value)
    return exponent + 2 * fraction - 2


def rescore_candidates(network, candidates, idle_ms, seed_count, is_new_user):
    """A candidate is its sum in each source, its score, its weight in the first seed's list and its ItemStatistics."""
    contexts = [1, 1 / (1 + max(idle_ms, 0) / 1_800_000) - 0.5, math.log2(1 + seed_count) / 4 - 0.75, is_new_user]
    linear_weights, biases = np.split(contexts @ np.reshape(network.context_weights, (4, 30)), [14])
    logits, share = [], network.sample_share
    for source_sums, score, first_weight, item in candidates:
        values = [3000 * value for value in (*source_sums, score / 0.99, first_weight)]
        values += [item.user_count * share, np.clip(item.age, 0, 365 * 86400) / 900]
        features = [interpolate_log2(1 + value) for value in values]
        features += [math.log2(max(16 * count * share, 1)) for count in item.counts]
        units = np.maximum(features @ np.reshape(network.hidden_weights, (14, 16)) + biases, 0)
        output = features @ linear_weights + units @ network.output_weights
        logits.append(interpolate_log2(score * 1024e6) + output if score and len(logits) < network.depth else -1000)
    exponents, fractions = np.divmod(np.subtract(logits, max(logits, default=0)), 1)
    exponentials = 2**exponents * (1 + fractions)
    sums = np.array([score for _, score, *_ in candidates])
    is_protected = [network.protects_new_items and item.is_new and item.user_count >= 8 for *_, item in candidates]
    min_scores = np.where(is_protected, 0.75, 0.25) * sums / (sums.sum() or 1)
    return 0.99 * np.maximum(0.75 * exponentials / (exponentials.sum() or 1), min_scores)
