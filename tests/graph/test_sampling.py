"""The sampling kernel against plain loops."""

import math
from itertools import pairwise

import numpy as np
import pytest

from coengage.config.ranking import RankingConfig
from coengage.events.checksum import hash_columns
from coengage.graph.budgets import SamplingBudget
from coengage.graph.sampling import create_item_features, sample_users
from coengage.graph.single_block import summarize_log
from coengage.graph.weights import compute_item_statistics
from coengage.graph.windows import count_windows, get_pool_sizes
from tests.support.graph_reference import aggregate_table, convert_to_rows, create_events

BUDGET = SamplingBudget(history_length=12, segment_length=5, engager_count=3, window_length=4, user_term_count=10)
RANKING, FIRST_USER, EDGE_CAP = RankingConfig(half_life="4ms"), 1000, 6


def sample_plainly(histories, features, log, seed):
    """Return the engagements, and each user's U-I edges and window references."""
    first_hashes = hash_columns(seed, histories.hashes)
    hashes = list(zip(first_hashes.tolist(), hash_columns(seed, first_hashes).tolist(), strict=True))
    pool_sizes, window_counts = get_pool_sizes(features.degrees, BUDGET), count_windows(features.degrees, BUDGET)
    engagements, edges, references, segment = [], [], [], 0
    for user, (start, end) in enumerate(pairwise(histories.offsets)):
        entries = [entry for entry in range(start, end)[: BUDGET.history_length] if histories.strengths[entry]]
        user_degree, part_count, candidates = end - start, math.ceil(len(entries) / BUDGET.segment_length), []
        edges.append({})
        for position, entry in enumerate(entries):
            item, time, strength = (column[entry] for column in histories[1::2][:3])
            degree, window_count = int(features.degrees[item]), int(window_counts[item])
            (window_bits, sample_bits), (reader_bits, priority_bits) = (divmod(bits, 2**32) for bits in hashes[entry])
            part = position * part_count // len(entries)
            times = histories.timestamps[entries[: position + 1]]
            time_position = len(set(times[math.ceil(part * len(entries) / part_count) :])) - 1
            level = math.log1p(histories.weights[entry])
            edges[-1][item] = level * len(set(times)) ** -0.25 * features.target_factors[item]

            popularity = user_degree**-0.5 * math.log1p(4 * strength) * 2 ** ((time - log.newest_time) / 4)
            probability = min(max(popularity * features.probability_scales[item], features.min_probabilities[item]), 1)
            probability *= sample_bits / 2**32 < probability and user_degree > 1
            is_in_window = sample_bits / 2**32 * degree < pool_sizes[item]
            weight = user_degree**-0.5 * strength * 17 / (16 * strength + 1)
            weight *= min(user_degree / min(degree / 16, log.established_degree), 1) ** 3
            window_key = window_bits * window_count >> 32 << 12 | window_bits % 4096
            if probability or is_in_window:
                keys = item, FIRST_USER + user, user_degree * is_in_window, window_key, segment + part, time_position
                engagements.append((*keys, weight, probability))
            if degree > 1:
                priority = np.float32(degree**-0.5 * 2**32 / (priority_bits + 1)).view(np.uint32) >> 15 << 15
                window = features.first_windows[item] + (reader_bits * window_count >> 32)
                candidates.append((priority.view(np.float32), window, degree, pool_sizes[item] // window_count))
        segment, read = segment + part_count, []
        candidates.sort(key=lambda candidate: -candidate[0])
        while candidates and sum(candidate[3] for candidate in read) < BUDGET.user_term_count:
            read.append(candidates.pop(0))
        threshold, user_factor = candidates[0][0] if candidates else 0, user_degree**-0.5
        prior = sum(candidate[2] ** 0.5 for candidate in candidates) * user_factor / log.pair_count
        for _, window, degree, length in read:
            interval, weight = max(threshold * degree**0.5, 1) * degree / length, degree**-0.5 * user_factor
            references.append((user, window, weight, weight * interval ** (1 / 3), prior))
    return np.array(sorted(engagements)), edges, np.array(references)


@pytest.mark.parametrize("seed", range(3))
def test_sample_agrees_with_plain_loops(seed):
    generator = np.random.default_rng(seed)
    users, items = generator.zipf(1.2, 2000) % 300, generator.zipf(1.3, 2000) % 500
    events = create_events(users, items, generator.choice(["click", "like"], 2000), generator.integers(1, 9, 2000))
    histories = aggregate_table(events, {"click": 1, "like": 3}).histories
    histories.strengths[histories.offsets[7] : histories.offsets[9]] = 0
    log = summarize_log(histories, newest_time=8)
    features, _ = create_item_features(compute_item_statistics(histories, 8, RANKING), log.pair_count, RANKING, BUDGET)
    engagements, edges, references = sample_plainly(histories, features, log, seed)

    sample = sample_users(histories, FIRST_USER, features, log, RANKING, BUDGET, EDGE_CAP, seed)

    np.testing.assert_array_equal(np.column_stack(sample.engagements[:6]), engagements[:, :6])
    np.testing.assert_allclose(np.column_stack(sample.engagements[6:]), engagements[:, 6:], rtol=0.002)
    offsets, windows, weights, _, *sampled_weights = sample.window_references
    readers = np.repeat(np.arange(len(edges)), np.diff(offsets))
    np.testing.assert_array_equal(np.column_stack([readers, windows]), references[:, :2])
    np.testing.assert_allclose(np.column_stack([weights, *sampled_weights]), references[:, 2:], rtol=0.002)
    for actual, expected in zip(map(dict, convert_to_rows(sample.item_edges)), edges, strict=True):
        assert actual == pytest.approx({item: expected[item] for item in actual}, rel=0.004)
        assert list(actual.values()) == pytest.approx(sorted(expected.values())[::-1][:EDGE_CAP], rel=0.004)
