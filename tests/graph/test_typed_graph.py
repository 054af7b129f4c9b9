import math
from collections import Counter, defaultdict
from itertools import pairwise, permutations

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.config.ranking import RankingConfig
from coengage.graph import weights
from coengage.graph.budgets import (
    LARGE_LISTS,
    LARGE_SAMPLING,
    SMALL_LISTS,
    SMALL_SAMPLING,
    get_list_budget,
    get_sampling_budget,
)
from coengage.graph.packing import MIN_ENTRY_BYTES, ROW_HEADER_SIZE
from coengage.graph.pagerank import NodeType
from coengage.graph.products import References, multiply_capped
from coengage.graph.single_block import build_typed_graph, create_operand, sample_graph, summarize_log
from tests.support.graph_reference import (
    aggregate_table,
    compute_exact_pagerank,
    convert_to_rows,
    create_events,
    create_topic_events,
    create_transition_matrix,
    measure_pagerank_accuracy,
)

RANKING = RankingConfig()
USER, ITEM = NodeType


EVENT_TYPES = st.sampled_from(["click", "purchase"])


@given(
    st.lists(st.tuples(st.integers(0, 8), st.integers(0, 8), EVENT_TYPES, st.integers(0, 3)), min_size=1, max_size=60)
)
def test_unsampled_joins_agree_with_nested_loops(rows):
    histories = aggregate_table(create_events(*zip(*rows, strict=True)), {"click": 1, "purchase": 50}).histories
    ranking, log = RankingConfig(half_life="1ms"), summarize_log(histories, newest_time=3)
    graph = build_typed_graph(histories, ranking, SMALL_SAMPLING, SMALL_LISTS, log)
    user_degrees, item_degrees = np.diff(histories.offsets), np.bincount(histories.items)
    decay, strengths = 2.0 ** (histories.timestamps - 3), histories.strengths / (histories.strengths + 1 / 16)
    target_factors = item_degrees**-0.3 * np.sqrt(np.bincount(histories.items, decay) / item_degrees)
    positions = np.cumsum(np.diff(histories.timestamps, prepend=0) != 0)
    proximity = weights.compute_proximity(RANKING)

    expected = {USER: defaultdict(Counter), ITEM: defaultdict(Counter)}
    engagers = defaultdict(list)
    for user, (start, end) in enumerate(pairwise(histories.offsets)):
        for item in histories.items[start:end]:
            engagers[item].append(user)
        for first, second in permutations(range(start, end), 2):
            source, target = histories.items[[first, second]]
            weight = user_degrees[user] ** -0.5 * strengths[first] * strengths[second] * math.sqrt(decay[second])
            distance = len(proximity) // 2 + positions[second] - positions[first]
            expected[ITEM][source][target] += weight * proximity[distance] * target_factors[target]
    for row in expected[ITEM].values():
        heaviest_weight = max(row.values())
        for target in row:
            row[target] = (row[target] / heaviest_weight) ** RANKING.edge_exponent
    for item, item_users in engagers.items():
        for source, target in permutations(item_users, 2):
            degrees = np.array([user_degrees[source], item_degrees[item], user_degrees[target]])
            expected[USER][source][target] += degrees.prod() ** -0.5

    # An I-I weight is the ratio of two quantized sums, so it has twice their error, times `edge_exponent`.
    for node_type in NodeType:
        for source, row in enumerate(convert_to_rows(graph.nodes[node_type].edges[node_type])):
            assert dict(row) == pytest.approx(expected[node_type][source], rel=0.14 if node_type == ITEM else 0.05)


@pytest.mark.parametrize("node_type", NodeType)
def test_pagerank_captures_98_percent_of_the_exact_top_50(node_type):
    histories = aggregate_table(create_topic_events(3000, 4000, 60_000, topic_count=20)).histories
    graph = build_typed_graph(histories, RANKING, SMALL_SAMPLING, SMALL_LISTS)
    indexes = np.arange(100)
    sources = indexes + node_type * len(graph.nodes[USER].indexes)
    exact_scores = compute_exact_pagerank(create_transition_matrix(graph), sources, RANKING.restart_probability)
    assert min(measure_pagerank_accuracy(graph, node_type, indexes, exact_scores).values()) >= 0.98


def sample_histories(histories, budget):
    return sample_graph(histories, summarize_log(histories, 0), RANKING, budget, edge_cap=32)[1]


@pytest.mark.parametrize(("degree", "expected_lengths"), [(10, [10]), (11, [6, 5]), (31, [10, 10, 10])])
def test_a_history_is_capped_and_split_evenly(degree, expected_lengths):
    histories = aggregate_table(create_events([0] * degree, range(degree), timestamps=range(degree))).histories
    segments = sample_histories(histories, LARGE_SAMPLING._replace(history_length=30, segment_length=10)).segments
    assert (np.diff(segments.offsets) // MIN_ENTRY_BYTES).tolist() == expected_lengths
    rows = np.arange(segments.row_count)
    references = References(np.array([0, len(rows)]), rows, np.ones(len(rows), np.float32), rows.astype(np.uint16))
    product = multiply_capped(references, create_operand(segments, degree), degree, proximity=np.ones(1, np.float32))
    assert product.indexes.tolist() == histories.items[:30].tolist()


def create_viral_events(user_count):
    """All users engage with one viral item and two of 10,000 others, and a bot with all of those."""
    other_items = np.random.default_rng(0).integers(10_000, size=2 * user_count)
    tables = [
        create_events(np.arange(user_count), ["viral"] * user_count),
        create_events(np.arange(2 * user_count) // 2, other_items),
        create_events(["bot"] * 10_000, np.arange(10_000)),
    ]
    return pa.concat_tables(tables)


def test_a_viral_item_and_a_bot_are_sampled_before_the_shuffle():
    histories = aggregate_table(create_viral_events(150_000)).histories
    sample = sample_histories(histories, LARGE_SAMPLING)
    assert np.bincount(sample.engagements.items).max() == pytest.approx(np.sqrt(150_000 * 4096), rel=0.05)
    assert np.diff(histories.offsets).argmax() not in sample.engagements.users
    assert np.diff(sample.segments.offsets).max() <= LARGE_SAMPLING.segment_length * MIN_ENTRY_BYTES + ROW_HEADER_SIZE


def test_a_viral_item_keeps_useful_lists_and_creates_no_user_hubs():
    tables = [
        create_viral_events(50_000),
        create_events(np.arange(2500), ["related"] * 2500),
        create_events(np.arange(50_000, 150_000), ["viral"] * 100_000),
    ]
    aggregate = aggregate_table(pa.concat_tables(tables))
    item_ids = aggregate.items.ids.to_arrow().to_pylist()
    graph = build_typed_graph(aggregate.histories, RANKING, LARGE_SAMPLING, LARGE_LISTS)

    viral_list = graph.compute_neighbors(graph.select_nodes(ITEM, np.array([item_ids.index(b"viral")])), ITEM)
    assert item_ids[viral_list.indexes[0]] == b"related"
    assert len(viral_list.indexes) == LARGE_LISTS.max_item_neighbors
    user_lists = graph.compute_neighbors(graph.nodes[USER], USER)
    assert np.diff(user_lists.offsets)[weights.find_trusted_users(aggregate.histories)].min() >= 10
    assert np.bincount(user_lists.indexes).max() <= 0.02 * 150_000


def test_budgets_shrink_with_size_and_scale():
    assert (get_sampling_budget(0), get_list_budget(0)) == (SMALL_SAMPLING, SMALL_LISTS)
    assert (get_sampling_budget(10**10), get_list_budget(10**10)) == (LARGE_SAMPLING, LARGE_LISTS)
    assert get_sampling_budget(0, scale=0.25).segment_length == SMALL_SAMPLING.segment_length / 4
    assert get_list_budget(0, scale=0.25).item_beam == SMALL_LISTS.item_beam / 2
    assert min(*get_sampling_budget(10**10, scale=1e-6), *get_list_budget(10**10, scale=1e-6)) >= 1
