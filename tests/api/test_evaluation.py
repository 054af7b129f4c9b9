import json
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError
from coengage.core.ranking_metrics import ItemLists, find_hits
from coengage.core.rows import compute_offsets
from coengage.evaluation.protocols import create_replay_split, evaluate_rankers
from coengage.evaluation.rankers import PopularityRanker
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


def test_replay_feeds_events_only_after_predicting_them():
    events = create_log([("a", "old", 0), ("b", "old", 1), ("a", "new", 2), ("b", "new", 3)])
    split = create_replay_split(events, 0.5, 2)
    report = evaluate_rankers(split, [PopularityRanker(split.train)], 100)
    assert (report.query_count, report.new_item_share) == (2, 1)
    assert report.methods["popularity"]["new_item_recall"] == 0.5


def test_replay_without_distinct_times_is_refused():
    with pytest.raises(InvalidInputError, match="timestamps"):
        create_replay_split(create_log([("a", "x", 0), ("b", "y", 0)]), 0.5, 2)


def test_generated_log_is_replayed_through_the_cli(tmp_path):
    run_cli("generate", "--output-directory", tmp_path, "--nodes", 5000).check_returncode()
    methods = json.loads(run_cli("evaluate", "--replay", tmp_path, "--steps", 10, "--json").stdout)["methods"]
    assert set(methods) == {"fused", "u2i2i", "u2u2i", "fallback", "popularity"}
    assert methods["fused"]["recall@20"] > 1.5 * methods["popularity"]["recall@20"]
