"""An event's `value` has one meaning in all partitions and in the live state."""

import statistics
import time

import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.build.stages import indexes
from coengage.config import parse_config
from coengage.graph.aggregation import fold_pairs
from tests.support.graph_reference import aggregate_table, create_events


def create_valued_events(users, items, values):
    return create_events(users, items).append_column("value", pa.array(values, pa.float64()))


def test_all_partitions_use_the_median_of_the_version(tmp_path, monkeypatch):
    def record_weights(*arguments):
        aggregate = fold_pairs(*arguments)
        weights.update(zip(map(int, aggregate.users.decode_ids()), aggregate.histories.weights, strict=True))
        return aggregate

    weights, values = {}, [2 ** (user % 7) + user // 7 for user in range(40)]
    monkeypatch.setattr(indexes, "fold_pairs", record_weights)
    monkeypatch.setattr("coengage.build.index_assignment.get_partition_count", lambda *_: 8)
    manifest = build_locally(create_valued_events(range(40), [0, 1] * 20, values), parse_config({}), tmp_path)
    median = statistics.median(values)
    assert [weights[user] for user in range(40)] == pytest.approx(np.log2(1 + np.array(values) / median))
    assert manifest.retained_events["click"].median_value == median


def test_strength_of_the_heaviest_type_spans_the_whole_range():
    events = create_valued_events(range(6), [0] * 6, [0, 1, 1, 1, 3, 2**30])
    assert sorted(aggregate_table(events, {"click": 1}).histories.strengths) == [1 / 64, 1, 1, 1, 2, 16]


def test_live_value_weighs_like_an_event_type_of_that_weight():
    def score_live_items(**fields):
        config = parse_config({"events": {"weights": {"click": 1, "skip": 1 / 64}}})
        recommender = Recommender.fit(create_valued_events(range(9), [0] * 9, [30_000] * 9), config=config)
        events = [
            {"user_id": f"{name}-{user}", "item_id": item_id, "timestamp": now_ms + index, **extra_fields}
            for user in range(20)
            for name, item_fields in [("watched", {"value": 30_000}), ("skipped", fields)]
            for index, (item_id, extra_fields) in enumerate([("seed", {}), (name, item_fields)])
        ]
        recommender.send_events(events)
        result = recommender.get_similar_items("seed")
        scores = dict(zip(result.items, result.scores, strict=True))
        return scores["skipped"] / scores["watched"]

    now_ms = int(time.time() * 1000) - 1000
    assert score_live_items(value=0) == pytest.approx(score_live_items(event_type="skip"), rel=0.05)
