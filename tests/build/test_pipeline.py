import json
from collections import Counter
from pathlib import PurePosixPath

import numpy as np
import pyarrow as pa
import pytest

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.export import add_omitted_files
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import STAGE_SHARES, build_graph
from coengage.build.stages.edges import get_table_name
from coengage.build.tables import read_lists
from coengage.config import parse_config
from coengage.core.errors import InvalidInputError
from coengage.graph.budgets import SMALL_LISTS, SMALL_SAMPLING
from coengage.graph.lists import concatenate_lists
from coengage.graph.pagerank import NodeType
from coengage.graph.single_block import build_typed_graph
from coengage.index.validation import validate_shard
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from tests.support.graph_reference import ACKNOWLEDGED_AT, aggregate_table, create_events, create_topic_events

EVENTS = create_topic_events(1500, 1000, 30_000)


def run_build(directory, events, config=None, executor=None, shard_count=1, **options):
    manifest = build_graph(
        executor or LocalExecutor(LocalStore(directory, "build"), 1),
        MemoryEventSource(events, ACKNOWLEDGED_AT),
        parse_config(config or {}),
        build_id="build",
        log_offset=7,
        cut_time_ms=ACKNOWLEDGED_AT,
        shard_count=shard_count,
        **options,
    )
    for shard in range(shard_count):
        validate_shard(manifest, shard, directory)
    return manifest


def read_table(directory, manifest, table):
    files = [file for file in manifest.export_files if PurePosixPath(file.name).parent.name == table]
    return concatenate_lists([read_lists(LocalStore(directory, "build"), file) for file in files])


@pytest.fixture(scope="module")
def default_build(tmp_path_factory):
    directory = tmp_path_factory.mktemp("build")
    return directory, run_build(directory, EVENTS, shard_count=3)


def test_partitioned_stages_equal_one_block(tmp_path):
    manifest = run_build(tmp_path, EVENTS, {"build": {"task_memory": "2MiB"}})
    manifest = add_omitted_files(LocalExecutor(LocalStore(tmp_path, "export"), 2), manifest, ["neighbors"])
    aggregate = aggregate_table(EVENTS, manifest.event_weights)
    graph = build_typed_graph(aggregate.histories, manifest.ranking, SMALL_SAMPLING, SMALL_LISTS)

    assert (manifest.event_count, int(manifest.event_checksum, 16)) == (aggregate.event_count, aggregate.event_checksum)
    for nodes in graph.nodes:
        for target_type in NodeType:
            expected = {"edges": nodes.edges[target_type], "neighbors": graph.compute_neighbors(nodes, target_type)}
            for kind, expected_lists in expected.items():
                lists = read_table(tmp_path, manifest, get_table_name(nodes.node_type, target_type, kind))
                np.testing.assert_equal(tuple(lists), tuple(expected_lists))


def test_output_is_independent_of_workers_retries_and_event_order(tmp_path, default_build):
    stage_names = []

    class RepeatingExecutor(LocalExecutor):
        def run_stage(self, name, task, inputs, task_count, **options):
            stage_names.append(name)
            task(self.store, inputs, task_count - 1)
            return super().run_stage(name, task, inputs, task_count)

    events = pa.concat_tables([EVENTS[::-1], EVENTS[:100]])
    executor = RepeatingExecutor(LocalStore(tmp_path, "build"), 4)
    assert run_build(tmp_path, events, executor=executor, shard_count=3) == default_build[1]
    assert sorted(name for name in stage_names if not name.startswith("tune-")) == sorted(STAGE_SHARES)
    assert sum(STAGE_SHARES.values()) == pytest.approx(1)


def test_training_during_pagerank_gives_the_same_output(tmp_path, default_build, monkeypatch):
    monkeypatch.setattr("coengage.build.pipeline.MIN_EARLY_TRAINING_NODES", 0)
    assert run_build(tmp_path, EVENTS, shard_count=3) == default_build[1]


def test_batches_of_short_tasks_give_the_same_output(tmp_path, monkeypatch):
    config = {"ranking": {"tune": False}}
    expected = run_build(tmp_path / "single", EVENTS, config)
    monkeypatch.setattr("coengage.build.task_batches.MIN_BATCH_COUNT", 1)
    assert len(list(tmp_path.glob("single/build/item-ids/*"))) > 1
    assert run_build(tmp_path / "batched", EVENTS, config) == expected


def test_partial_manifests_hold_each_serving_file_once(tmp_path):
    parts = []
    manifest = run_build(tmp_path, EVENTS[:2000], shard_count=2, on_partial_manifest=parts.append)
    for shard in range(2):
        files = Counter(file for part in parts for file in part.get_serving_files(shard))
        assert files == Counter(manifest.get_serving_files(shard))


def test_only_the_manifests_files_remain(default_build):
    directory, manifest = default_build
    groups = manifest.common_files, manifest.export_files, manifest.trained_files, *manifest.shard_files
    expected = {directory / file.name for files in groups for file in files}
    assert {path for path in directory.rglob("*") if path.is_file()} == expected


def test_a_lower_budget_reads_the_same_events(tmp_path, default_build):
    directory, expected = default_build
    manifest = run_build(tmp_path, EVENTS, budget_scale=0.01)
    assert (manifest.event_count, manifest.event_checksum) == (expected.event_count, expected.event_checksum)
    assert manifest.budget_scale == 0.01
    edge_count = len(read_table(tmp_path, manifest, "item-item-edges").indexes)
    assert 0 < edge_count < len(read_table(directory, expected, "item-item-edges").indexes)


@pytest.mark.parametrize("event_count", [0, 1, 2])
@pytest.mark.parametrize("shard_count", [1, 16])
def test_tiny_logs_build_without_their_unlisted_event_types(tmp_path, event_count, shard_count):
    event_types = ["click"] * event_count + ["removed"] * 3
    events = create_events(range(len(event_types)), range(len(event_types)), event_types)
    manifest = run_build(tmp_path, events, shard_count=shard_count)
    assert manifest.event_count == manifest.user_count == manifest.item_count == event_count
    assert manifest.ignored_event_counts == {"removed": 3}


@pytest.mark.parametrize("limit_name", ["MAX_USER_COUNT", "MAX_ITEM_COUNT"])
def test_idle_nodes_leave_before_an_index_overflows(tmp_path, monkeypatch, limit_name):
    monkeypatch.setattr(f"coengage.build.index_assignment.{limit_name}", 10)
    events = create_events(range(40), range(40), timestamps=ACKNOWLEDGED_AT - np.arange(40) * 86_400_000)
    manifest = run_build(tmp_path, events)
    assert manifest.user_count == manifest.item_count == manifest.event_budget == 10
    assert int(manifest.event_checksum, 16) == aggregate_table(events[:10]).event_checksum


def test_too_many_items_of_one_day_are_refused_before_the_joins(tmp_path, monkeypatch):
    monkeypatch.setattr("coengage.build.index_assignment.MAX_ITEM_COUNT", 10)
    with pytest.raises(InvalidInputError, match=r"item_count=\d+ must be at most \d+ and 10"):
        run_build(tmp_path, EVENTS[:1000])
    assert not (tmp_path / "build/segments").exists()


def test_late_build_evicts_old_events_but_keeps_a_users_newest_of_the_last_day(tmp_path, monkeypatch):
    monkeypatch.setattr("coengage.build.pipeline.MIN_SCALED_EVENT_BUDGET", 1)
    events = create_events([0] * 4000, range(4000), timestamps=ACKNOWLEDGED_AT - np.arange(4000) * 60_000)
    for budget_scale, event_count in (0.5, 2000), (0.1, 1000):
        manifest = run_build(tmp_path, events, budget_scale=budget_scale)
        assert int(manifest.event_checksum, 16) == aggregate_table(events[:event_count]).event_checksum


def test_one_repeated_pair_leaves_other_partitions_empty(tmp_path):
    timestamps = [-(2**62), 2**62, *range(100_000)]
    events = create_events(["u"] * len(timestamps), ["i"] * len(timestamps), timestamps=timestamps)
    manifest = run_build(tmp_path, events, {"ranking": {"half_life": "1s"}}, shard_count=2)
    assert (manifest.event_count, manifest.user_count, manifest.item_count) == (len(timestamps), 1, 1)


def test_groups_get_their_own_items_and_correction_demotes_popular_items(tmp_path):
    generator = np.random.default_rng(0)
    pairs = [(user, f"group{user % 2}-{item}") for user in range(200) for item in generator.choice(50, 15)]
    pairs += [(user, f"popular-{item}") for user in range(200) for item in range(10) if generator.random() < 0.8]
    mean_ranks = []
    for exponent in (0.3, 1.0):
        directory, config = tmp_path / str(exponent), {"ranking": {"popularity_exponent": exponent}}
        engine = LocalEngine(run_build(directory, create_events(*zip(*pairs, strict=True)), config), directory)
        bodies = engine.recommend([Request(str(user).encode()) for user in range(200)], ACKNOWLEDGED_AT)
        lists = [json.loads(body)["items"] for body in bodies]
        own_counts = [sum(f"group{user % 2}" in item for item in items[:10]) for user, items in enumerate(lists)]
        assert np.mean(own_counts) > 7
        mean_ranks.append(np.mean([rank for items in lists for rank, item in enumerate(items) if "popular" in item]))
    assert mean_ranks[1] > mean_ranks[0]
