"""Sampled graphs against references without sampling. benchmarks/build_accuracy.py runs larger sizes."""

import numpy as np
import pyarrow as pa
import pytest

from coengage.config.ranking import RankingConfig
from coengage.graph.budgets import LARGE_LISTS, LARGE_SAMPLING
from coengage.graph.lists import sum_rows
from coengage.graph.packing import MIN_ENTRY_BYTES
from coengage.graph.pagerank import NodeType
from coengage.graph.single_block import build_typed_graph, sample_graph, summarize_log
from tests.support.graph_reference import aggregate_table, create_events, create_topic_events
from tests.support.unsampled_graph import (
    RANKING,
    PageRankReference,
    fit_with_large_budgets,
    measure_list_changes,
    measure_user_edge_weight,
    measure_viral_recall,
)

NOW_MS, DAY_MS = 1_700_000_000_000, 86_400_000


def convert_histories(histories):
    return create_events(np.repeat(np.arange(len(histories)), list(map(len, histories))), np.concatenate(histories))


def create_group_histories(rare_item_count):
    """Each user has 100 of a group's 150 items, and random items with about 3 engagers each."""
    generator = np.random.default_rng(0)
    return [
        np.append(
            user % 20 * 150 + generator.choice(150, 100, replace=False),
            10_000 + generator.integers(1000 * rare_item_count // 3, size=rare_item_count),
        )
        for user in range(1000)
    ]


def create_dense_histories():
    """Like a grocer's customers: histories of very different lengths, from one skewed catalog."""
    generator = np.random.default_rng(0)
    return [(generator.random(length) ** 4 * 30_000).astype(int) for length in generator.geometric(1 / 400, 2000)]


@pytest.mark.parametrize("popularity_exponent", [0.3, 0.5])
@pytest.mark.parametrize("engager_count", [10_000, 300_000])
def test_a_viral_item_keeps_90_percent_of_the_unsampled_recall(engager_count, popularity_exponent):
    sampled, exact = measure_viral_recall(engager_count, RankingConfig(popularity_exponent=popularity_exponent))
    assert sampled >= 0.9 * exact > 0.25


def test_visitors_with_one_item_do_not_use_up_the_sample():
    histories = [[0, 1 + user % 100] for user in range(300)] + [[0]] * 100_000
    assert len(fit_with_large_budgets(convert_histories(histories)).get_similar_items(0).items) == 100


def test_the_sample_prefers_recent_engagers():
    users = np.arange(100_000)
    is_recent = users < 100
    accessories = np.where(is_recent, users + 1, 1000 + users % 500)
    times = np.where(is_recent, NOW_MS, NOW_MS - 30 * DAY_MS - users * 60_000)
    events = pa.concat_tables([create_events(users, items, timestamps=times) for items in (0 * users, accessories)])
    items = fit_with_large_budgets(events, half_life="1h").get_similar_items(0, 100).items
    assert sorted(map(int, items)) == list(range(1, 101))


@pytest.mark.parametrize("rare_item_count", [20, 800, None])
def test_long_histories_keep_75_percent_of_the_user_edge_weight_within_the_budget(rare_item_count):
    rows = create_group_histories(rare_item_count) if rare_item_count else create_dense_histories()
    histories = aggregate_table(convert_histories(rows)).histories
    graph = build_typed_graph(histories, RANKING, LARGE_SAMPLING, LARGE_LISTS)
    assert measure_user_edge_weight(histories, graph, np.arange(200)) >= 0.75

    _, user_sample, item_sample = sample_graph(histories, summarize_log(histories, 0), RANKING, LARGE_SAMPLING, 1)
    offsets, windows, *_ = user_sample.window_references
    term_counts = sum_rows(np.diff(item_sample.windows.offsets)[windows] // MIN_ENTRY_BYTES, offsets)
    assert np.all(term_counts <= 1.2 * LARGE_SAMPLING.user_term_count * np.maximum(np.diff(histories.offsets) / 128, 1))


def test_users_above_the_history_cap_are_neighbors():
    events = convert_histories([np.arange(LARGE_SAMPLING.history_length + 1)] * 50)
    assert len(fit_with_large_budgets(events).get_similar_users(0).users) == 49


@pytest.mark.parametrize("half_life", [None, "6h"])
def test_unrelated_events_change_at_most_2_percent_of_the_lists(half_life):
    events = create_topic_events(30_000, 1000, 200_000)
    events = events.set_column(3, events.field(3), pa.array(events["timestamp"].to_numpy() % DAY_MS + NOW_MS))
    assert max(measure_list_changes(events, 300, half_life=half_life)) <= 0.02


@pytest.mark.parametrize("node_type", NodeType)
def test_pagerank_agrees_with_the_unsampled_graph_and_beats_one_hop(node_type):
    reference = PageRankReference(aggregate_table(create_topic_events(3000, 4000, 60_000, topic_count=20)).histories)
    for target_type in NodeType:
        mass, one_hop_mass = reference.measure_masses(node_type, np.arange(100), target_type)
        assert mass >= 0.9
        assert mass > one_hop_mass
