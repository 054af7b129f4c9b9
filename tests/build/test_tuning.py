import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.build.tuning.graph import get_budgets, plan_item_lists, prepare_join
from coengage.build.tuning.sample import cluster_users, hold_out_items
from coengage.build.tuning.search import search_grids
from coengage.config import parse_config
from coengage.config.ranking import RankingConfig
from coengage.evaluation.synthetic import Population
from coengage.graph.lists import concatenate_lists, scale_rows
from coengage.graph.pagerank import NodeType, compute_transition_factors
from coengage.graph.single_block import build_typed_graph, summarize_log
from coengage.graph.weights import compute_item_statistics
from tests.support.graph_reference import aggregate_table, convert_to_rows, create_events, create_topic_events

START_TIME_MS = 1_700_000_000_000
DAY_MS = 86_400_000


def generate_news_log():
    """Return 100 days of events, in which each day has its own 30 items."""
    generator = np.random.default_rng(0)
    days = generator.random(40_000) * 100
    items = days.astype(int) * 30 + generator.integers(30, size=len(days))
    timestamps = (START_TIME_MS + days * DAY_MS).astype(np.int64)
    return pa.table({"user_id": generator.integers(2000, size=len(days)), "item_id": items, "timestamp": timestamps})


def test_search_recovers_when_simultaneous_moves_overshoot():
    def score(_, rankings):
        return {r: -abs(r.user_exponent + r.cluster_weight - 1.55) - abs(r.cluster_weight - 0.3) / 4 for r in rankings}

    grids = {"user_exponent": (0.5, 0.75, 1.0, 1.25), "cluster_weight": (0.1, 0.3, 0.6)}
    [best] = search_grids(RankingConfig(user_exponent=1.0, cluster_weight=0.3), grids, score, round_count=4)
    assert (best.user_exponent, best.cluster_weight) == (1.25, 0.3)


def test_search_takes_double_steps_and_returns_its_last_combined_move():
    def score(_, rankings):
        return {ranking: 2 * ranking.seed_rank_limit - ranking.cluster_weight for ranking in rankings}

    grids = {"seed_rank_limit": range(1, 20), "cluster_weight": range(1, 20)}
    rankings = search_grids(RankingConfig(seed_rank_limit=10, cluster_weight=10), grids, score, round_count=3)
    assert [(ranking.seed_rank_limit, ranking.cluster_weight) for ranking in rankings] == [(15, 7), (15, 5)]


@pytest.mark.parametrize("uses_pagerank", [False, True])
def test_trial_lists_match_those_of_a_separately_built_graph(uses_pagerank):
    sample = hold_out_items(aggregate_table(create_topic_events(3000, 200, 6000)))
    histories, join = sample.histories, prepare_join(sample)._replace(uses_pagerank=np.array([uses_pagerank]))
    values = {"user_exponent": 1.5, "popularity_exponent": 0.6, "proximity_exponent": 1, "backward_weight": 0.2}
    rankings = [RankingConfig(edge_exponent=exponent, half_life="6h", **values) for exponent in (0.75, 2)]
    log = summarize_log(histories, max(histories.timestamps.max(), sample.held_out_times.max()))
    statistics = compute_item_statistics(histories, log.newest_time, rankings[0])
    blocks = [block.compute_lists() for block in plan_item_lists(sample, join, statistics, rankings)]
    tolerance = 0.1 if uses_pagerank else 0.03  # Adjacent weight codes of a PageRank operand differ by 9%.
    for ranking, parts in zip(rankings, zip(*blocks, strict=True), strict=True):
        graph = build_typed_graph(histories, ranking, *get_budgets(sample), log)
        items = graph.nodes[NodeType.ITEM]
        first_hops = scale_rows(items.edges[NodeType.ITEM], compute_transition_factors(items)[NodeType.ITEM])
        expected_rows = convert_to_rows(graph.compute_neighbors(items, NodeType.ITEM) if uses_pagerank else first_hops)
        rows = convert_to_rows(concatenate_lists(parts))
        for item, (row, expected_row) in enumerate(zip(rows, expected_rows, strict=True)):
            expected = dict(expected_row) if item in sample.user_histories.items else {}
            assert dict(row) == pytest.approx(expected, rel=tolerance)


@pytest.mark.parametrize("items_per_group", [3, 100])
def test_sample_clusters_separate_disjoint_user_groups(items_per_group):
    generator = np.random.default_rng(0)
    users = np.repeat(np.arange(600), 20)
    items = users % 3 * items_per_group + generator.integers(items_per_group, size=len(users))
    events = create_events(users, items)
    aggregate = aggregate_table(events)
    groups = dict(zip(events["user_id"].cast(pa.binary()).to_pylist(), users % 3, strict=True))
    codes = cluster_users(aggregate.histories)[:, 0]
    counts = np.zeros((codes.max() + 1, 3), int)
    np.add.at(counts, (codes, [groups[user_id] for user_id in aggregate.users.ids.to_arrow().to_pylist()]), 1)
    assert counts.max(axis=1).sum() > 0.8 * len(codes)


def test_newest_items_are_held_out_of_the_training_histories():
    events = create_events([0] * 10 + [1], [*range(10), 9], timestamps=[*range(1, 11), 1])
    sample = hold_out_items(aggregate_table(events))
    item_ids = [*sample.item_ids.to_arrow().to_pylist(), None]
    assert [item_ids[item] for item in sample.held_out.items] == [events["item_id"][9].as_py().encode(), None]
    assert sample.user_histories.timestamps.tolist() == [8, 7, 6, 5, 4, 3, 2, 1]
    assert len(sample.histories.items) == 9


def test_short_lived_items_get_a_half_life_and_configured_values_win(monkeypatch):
    monkeypatch.setattr("coengage.build.tuning.sample.MAX_CLUSTERED_USERS", 1500)
    config = {"ranking": {"popularity_exponent": 0.123, "backward_weight": 1}}
    ranking = Recommender.fit(generate_news_log(), config).manifest.ranking
    assert ranking.half_life < 30 * DAY_MS / 1000
    assert (ranking.popularity_exponent, ranking.backward_weight) == (0.123, 1)
    assert ranking.cluster_weight > 0


@pytest.mark.parametrize(("late_count", "is_decayed"), [(0, False), (1, False), (20, False), (3000, True)])
def test_few_late_events_do_not_decay_an_old_log(late_count, is_decayed):
    numbers, log = np.arange(late_count), generate_news_log()
    late_events = pa.table(
        [numbers, numbers % 100, np.full(late_count, START_TIME_MS + 300 * DAY_MS)], log.schema.names
    )
    config = {"ranking": {"tune": False, "half_life": "2d"}}
    popular_items = Recommender.fit(pa.concat_tables([log, late_events]), config).recommend("unknown", count=30).items
    days = {int(item) // 30 for item in popular_items}
    assert days <= set(range(4) if is_decayed else range(95, 100))


def test_tuning_reads_a_probe_cluster_without_members(monkeypatch):
    def assign_codes(histories):
        return np.tile(np.arange(4, dtype=np.uint32), (len(histories.offsets) - 1, 1))

    monkeypatch.setattr("coengage.build.tuning.trials.cluster_users", assign_codes)
    monkeypatch.setattr("coengage.build.tuning.search._SMALL_ROUND_COUNT", 1)
    assert Recommender.fit(generate_news_log()).manifest.ranking.half_life


@pytest.mark.parametrize("kind", ["crawler", "click fraud"])
def test_bots_do_not_promote_their_items(kind):
    events = Population(5000, outliers=False).generate_chunk(0, START_TIME_MS).drop_columns("event_type")
    popular_items = np.argsort(-np.bincount(events["item_id"]))[:20]
    promoted_items = 10**6 + np.arange(5000 if kind == "crawler" else 5)
    items = np.resize(np.concatenate([popular_items, promoted_items]), 6000)
    timestamps = START_TIME_MS - np.arange(len(items))
    bots = [pa.table([np.full(len(items), 10**6 + bot), items, timestamps], events.column_names) for bot in range(10)]
    recommender = Recommender.fit(pa.concat_tables([events, *bots]), {"ranking": {"tune": False}})
    assert max(int(item) for result in recommender.recommend_batch(range(1500)) for item in result.items) < 10**6


@pytest.mark.parametrize("ranking", [{}, {"head_limit": 0.5}])
def test_tuning_sets_only_the_soft_head_limit(tmp_path, monkeypatch, ranking):
    monkeypatch.setattr("coengage.build.tuning.trials._MAX_HEAD_RATIO", 0.01)
    monkeypatch.setattr("coengage.build.tuning.trials._MAX_HEAD_LIMIT_COST", 10)
    events = create_events(*np.random.default_rng(0).integers(1000, size=(2, 35_000)), timestamps=[0] * 35_000)
    tuned = build_locally(events, parse_config({"ranking": ranking}), tmp_path).ranking
    assert (tuned.head_limit, tuned.soft_head_limit < 1) == (ranking.get("head_limit", 1), not ranking)
