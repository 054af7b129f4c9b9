import json
import math
import re
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.ranking_metrics import ItemLists, find_hits
from coengage.core.rows import compute_offsets
from coengage.evaluation.baselines import Baselines
from coengage.evaluation.rankers import METHOD_SOURCES
from coengage.evaluation.replay import (
    create_replay_split,
    estimate_difference,
    replay_baselines,
    replay_engine,
    summarize_replay,
)
from coengage.events.replay_log import NO_ITEM, create_replay_log
from coengage.events.tables import read_event_table
from tests.support.cluster import run_cli

item_lists = st.lists(st.integers(0, 12), unique=True)


def create_lists(rows):
    return ItemLists(compute_offsets(list(map(len, rows))), np.array([item for row in rows for item in row], np.uint32))


def create_log(rows):
    return read_event_table(
        [{"user_id": user, "item_id": item, "timestamp": 1_700_000_000_000 + time} for user, item, time in rows]
    )


@given(st.lists(st.tuples(item_lists, item_lists.filter(bool)), min_size=1), st.integers(1, 10))
def test_metrics_match_reference(queries, cutoff):
    recalls, ndcgs = [], []
    for candidates, relevant in queries:
        ranks = [rank for rank, item in enumerate(candidates[:cutoff]) if item in relevant]
        ideal_gain = sum(1 / math.log2(rank + 2) for rank in range(min(cutoff, len(relevant))))
        recalls.append(len(ranks) / len(relevant))
        ndcgs.append(sum(1 / math.log2(rank + 2) for rank in ranks) / ideal_gain)
    hits = find_hits(*map(create_lists, zip(*queries, strict=True)))
    assert (hits.compute_recall(cutoff), hits.compute_ndcg(cutoff)) == pytest.approx((np.mean(recalls), np.mean(ndcgs)))


@pytest.mark.parametrize("build_count", [1, 3])
def test_replay_feeds_events_only_after_predicting_them(build_count):
    old_events = [(user, "old", time) for time, user in enumerate("abcd")]
    new_events = [("a", "new", 5000), ("b", "new", 5000), ("c", "new", 6000), ("visitor", "new", 7000)]
    split = create_replay_split(create_log(3 * old_events + new_events), 0.5, build_count, 100)
    report = summarize_replay(split, replay_engine(split, Config(), METHOD_SOURCES)[0] | replay_baselines(split))
    assert (report.query_count, report.new_user_query_count, report.new_item_share) == (3, 1, 1)
    for name in "fused", "u2i2i", "fallback", "popularity", "decayed_popularity", "covisitation":
        assert report.methods[name]["recall@20"] == pytest.approx(1 / 3), name
        assert report.new_user_methods[name]["recall@20"] == (name != "u2i2i")


@given(st.lists(st.tuples(st.integers(0, 4), st.integers(0, 7), st.integers(0, 15)), min_size=1, max_size=40))
def test_replay_queries_and_baselines_match_reference(events):
    log = create_replay_log(create_log(events))
    pairs = {}
    for row, pair in enumerate(zip(log.users, log.items, strict=True)):
        pairs.setdefault(pair, row)
    rows = log.sample_queries(0, len(events), 99, 99)
    assert rows.tolist() == list(pairs.values())
    baselines, next_items, user_counts = (
        Baselines(log, rows),
        log.find_next_items(rows, 3),
        log.count_earlier_users(rows),
    )
    popular = baselines.rank_by_popularity(4.0)
    covisited = baselines.rank_by_covisitation(np.full_like(popular, NO_ITEM))
    for query, ((user, item), row) in enumerate(pairs.items()):
        later_items = [other for (owner, other), later in pairs.items() if owner == user and later >= row]
        assert next_items[query].tolist() == [*later_items, NO_ITEM, NO_ITEM][:3]
        assert user_counts[query] == sum(other == item and earlier < row for (_, other), earlier in pairs.items())
        histories, popularity, covisitation = [[] for _ in range(5)], Counter(), Counter()
        for (owner, other), earlier in pairs.items():
            if log.times[earlier] < log.times[row]:
                histories[owner].append(other)
                popularity[other] += 2 ** ((log.times[earlier] - log.times[row]) / 4)
        for rank, seed in enumerate(histories[user][::-1], 1):
            followers = [history[history.index(seed) + 1 :][:5] for history in histories if seed in history]
            for items in followers:
                covisitation.update({other: gap**-0.5 / rank / len(followers) for gap, other in enumerate(items, 1)})
        for items, scores in (popular[query], popularity), (covisited[query], covisitation):
            expected = sorted((scores[other] for other in scores.keys() - set(histories[user])), reverse=True)
            assert [scores[other] for other in items if other != NO_ITEM] == pytest.approx(expected)


def test_repeated_queries_of_a_user_do_not_narrow_the_confidence_interval():
    differences, users = np.array([1, 0] * 50), np.arange(100)
    assert estimate_difference(differences, users) == pytest.approx((0.5, 0.402, 0.598))
    assert estimate_difference(differences.repeat(9), users.repeat(9)) == pytest.approx((0.5, 0.402, 0.598))


@pytest.mark.parametrize(("times", "message"), [((0, 0), "timestamps"), ((0, 1), "a user who returns")])
def test_replay_without_queries_is_refused(times, message):
    with pytest.raises(InvalidInputError, match=message):
        create_replay_split(create_log(zip("ab", "xy", times, strict=True)), 0.5, 2, 100)


def test_generated_log_is_replayed_through_the_cli(tmp_path):
    log, other_path = tmp_path / "log", tmp_path / "popular.toml"
    other_path.write_text("[ranking]\ntune = false\npopular_weight = 1000")
    run_cli("generate", "--output-directory", log, "--nodes", 5000).check_returncode()
    options = "--builds", 2, "--max-queries", 1000, "--compare", other_path, "--json"
    report, other_name = json.loads(run_cli("evaluate", "--replay", log, *options).stdout), f"fused:{other_path}"
    methods = report["methods"]
    assert set(methods) == {*METHOD_SOURCES, other_name, "popularity", "decayed_popularity", "covisitation"}
    assert methods["fused"]["recall@20"] > 1.5 * methods["decayed_popularity"]["recall@20"]
    mean, low, high = report["differences"][other_name]["recall@20"]
    assert mean == pytest.approx(methods[other_name]["recall@20"] - methods["fused"]["recall@20"])
    assert low < mean < high < 0
    assert report["replicated_list_share"] == 1


def test_evaluation_prunes_the_item_lists_to_replicated_memory(tmp_path):
    log, config_path = tmp_path / "log", tmp_path / "pruned.toml"
    config_path.write_text('[ranking]\ntune = false\n[serving]\nreplicated_memory = "400kB"')
    run_cli("generate", "--output-directory", log, "--nodes", 2000).check_returncode()
    result = run_cli("evaluate", "--replay", log, "--builds", 1, "--max-queries", 200, "--config", config_path)
    assert 0 < float(re.search(r"replicated_memory keeps ([\d.]+)%", result.stdout)[1]) < 50
    assert "ignores" not in result.stderr
