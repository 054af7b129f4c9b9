import math
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pytest

from coengage.build.aggregate_merger import merge_source
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.index_assignment import select_events
from coengage.build.memory_source import MemoryEventSource
from coengage.build.stages import indexes
from coengage.build.tables import read_columns
from coengage.config import Config
from coengage.config.ranking import RankingConfig
from coengage.graph.budgets import SMALL_SAMPLING
from coengage.graph.trends import TREND_HALF_LIVES_MS
from tests.support.graph_reference import ACKNOWLEDGED_AT, DEFAULT_WEIGHTS, create_events, create_topic_events


def compute_pair_count(entries, half_life):
    return sum(gain * 2 ** ((time - ACKNOWLEDGED_AT) / half_life) for gain, time in entries)


def test_partitioned_trend_counts_agree_with_dictionaries(tmp_path):
    events = create_topic_events(50, 40, 600)
    source = MemoryEventSource(pa.concat_tables([events, create_events(["u"], ["untimed"])]), ACKNOWLEDGED_AT)
    store, ranking = LocalStore(tmp_path, "build"), RankingConfig()
    stored = merge_source(LocalExecutor(store, 1), source, Config(), ACKNOWLEDGED_AT)
    inputs = indexes.AggregateInputs(select_events(stored, Config(), None), 4, DEFAULT_WEIGHTS, ranking)
    aggregates = [indexes.aggregate_partition(store, inputs, partition) for partition in range(4)]
    user_weights = {}
    for result in aggregates:
        ids, degrees = read_columns(store, result.nodes, indexes.Nodes)
        established_degree = round(degrees[degrees > 1].mean() / 3)
        for user, degree in zip(ids.to_arrow().to_pylist(), degrees, strict=True):
            user_weights[user.decode()] = min(degree / established_degree, 1) ** 2
    pairs, gains = defaultdict(dict), defaultdict(list)
    for user, item, event_type, time in zip(*events.sort_by("timestamp").to_pydict().values(), strict=True):
        earlier_weight = pairs[item].get(user, 0)
        pairs[item][user] = earlier_weight + DEFAULT_WEIGHTS[event_type]
        gain = user_weights[user] * (math.log1p(pairs[item][user]) - math.log1p(earlier_weight))
        gains[item, user].append((gain, time))

    for partition in range(4):
        inputs = indexes.IndexInputs(aggregates, ranking, SMALL_SAMPLING, ACKNOWLEDGED_AT)
        result = indexes.index_items(store, inputs, partition)
        ids = read_columns(store, result.nodes, indexes.Nodes).ids.to_arrow().to_pylist()
        trends = read_columns(store, result.trends, indexes.TrendingItems)
        for item, degree, first_time, log_counts in zip(*trends, strict=True):
            user_gains = [gains[ids[item].decode(), user] for user in pairs.pop(ids[item].decode())]
            assert (degree, first_time) == (len(user_gains), min(entries[0][1] for entries in user_gains) // 1000)
            expected = [
                sum(compute_pair_count(entries, half_life) for entries in user_gains)
                for half_life in TREND_HALF_LIVES_MS
            ]
            assert np.exp2(log_counts) == pytest.approx(expected, rel=1e-4)
    assert not pairs
