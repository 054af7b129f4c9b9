import json

import numpy as np
import pyarrow as pa
import pytest

from coengage import InvalidInputError, Recommender
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.build.stages.item_lists import FLOOR_LENGTH, compute_priorities
from coengage.config import parse_config
from coengage.core.rows import NeighborLists
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA
from coengage.graph.aggregation import Histories
from coengage.graph.weights import compute_item_statistics
from coengage.index.formats import ITEM_LISTS
from coengage.index.shard_files import compute_image_offsets
from coengage.index.validation import validate_shard
from coengage.live.version_size import estimate_table_bytes
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import U2I2I, Request
from tests.support.live_events import NOW_MS
from tests.support.retrieval_reference import ReferenceEngine


@pytest.fixture(scope="module")
def events():
    population = Population(3000)
    chunks = (population.generate_chunk(chunk, NOW_MS) for chunk in range(population.chunk_count))
    return pa.concat_tables(chunk.cast(EVENT_SCHEMA) for chunk in chunks)


def create_config(replicated_memory):
    return {"serving": {"replicated_memory": replicated_memory}, "ranking": {"tune": False}}


class Version:
    def __init__(self, events, directory, replicated_memory=None, shard_count=3, thread_count=2, **options):
        self.directory = directory
        self.manifest = build_graph(
            LocalExecutor(LocalStore(directory, "graph"), thread_count),
            MemoryEventSource(events, NOW_MS),
            parse_config(create_config(replicated_memory)),
            **{"build_id": "graph", "log_offset": 0, "cut_time_ms": NOW_MS, "shard_count": shard_count} | options,
        )
        validate_shard(self.manifest, 0, directory)
        self.engine = LocalEngine(self.manifest, directory)
        indexes = np.arange(self.manifest.item_count, dtype=np.uint32)
        self.lists = self.engine.engines[0].shard.read_lists(ITEM_LISTS, indexes)
        self.list_files = [file for file in self.manifest.common_files if "/item-lists/" in file.name]
        self.list_size = sum(file.size for file in self.list_files)
        self.common_size = compute_image_offsets(self.manifest.common_files)[-1]
        self.size = max(compute_image_offsets(self.manifest.get_serving_files(n))[-1] for n in range(shard_count))
        self.size += estimate_table_bytes(self.manifest.user_count, self.manifest.item_count, shard_count)


@pytest.fixture(scope="module")
def whole(events, tmp_path_factory):
    return Version(events, tmp_path_factory.mktemp("whole"))


@pytest.fixture(scope="module")
def pruned(events, whole, tmp_path_factory):
    return Version(events, tmp_path_factory.mktemp("pruned"), whole.common_size - whole.list_size * 9 // 10)


def test_graph_that_fits_is_not_pruned(events, whole, tmp_path):
    version = Version(events, tmp_path, version_memory=whole.size + 4096)
    assert (version.manifest.replicated_list_share, version.list_files) == (1, whole.list_files)


def test_pruned_lists_are_prefixes_that_fill_the_budget(whole, pruned):
    budget = pruned.manifest.replicated_memory
    assert budget - 0.05 * pruned.list_size < pruned.common_size <= budget
    lengths = [[len(neighbors.indexes) for neighbors in version.lists] for version in (pruned, whole)]
    assert pruned.manifest.replicated_list_share == sum(lengths[0]) / sum(lengths[1]) < 0.1
    assert np.all(lengths[0] >= np.minimum(lengths[1], FLOOR_LENGTH))
    for kept, original in zip(pruned.lists, whole.lists, strict=True):
        assert kept.indexes.tolist() == original.indexes[: len(kept.indexes)].tolist()
        lost_weight = original.weights[len(kept.indexes) :].sum()
        assert kept.pruned_share == pytest.approx(lost_weight / (original.weights.sum() or 1), abs=0.03)


def test_pruning_depends_on_neither_threads_nor_shards(events, pruned, tmp_path):
    version = Version(events, tmp_path, pruned.manifest.replicated_memory, shard_count=1, thread_count=1)
    assert version.list_files == pruned.list_files


@pytest.mark.parametrize("list_share", [0.5, 0.008], ids=["above the floor", "below the floor"])
def test_every_shard_fits_the_version_memory_despite_a_larger_setting(events, whole, tmp_path, list_share):
    version_memory = whole.size - int((1 - list_share) * whole.list_size)
    version = Version(events, tmp_path, 1 << 30, version_memory=version_memory)
    assert version_memory - 0.02 * version.list_size - 2048 < version.size <= version_memory
    assert 0 < version.manifest.replicated_list_share < list_share


def test_version_that_needs_a_swap_anyway_keeps_lists(events, whole, tmp_path):
    version_memory = int(0.9 * (whole.size - whole.list_size))
    version = Version(events, tmp_path, version_memory=version_memory)
    assert version.manifest.replicated_list_share == 1 and version.size <= 2 * version_memory


@pytest.mark.parametrize(("replicated_memory", "message"), [(0, "greater than 0"), (1000, "no room for item lists")])
def test_setting_that_leaves_no_lists_is_refused(events, replicated_memory, message):
    with pytest.raises(InvalidInputError, match=rf"serving\.replicated_memory.*{message}"):
        Recommender.fit(events[:2000], create_config(replicated_memory))


def test_responses_from_pruned_lists_match_the_reference(events, pruned):
    reference = ReferenceEngine(pruned.manifest, pruned.directory)
    for row in events[::1500].to_pylist():
        for seed_items in [], [row["item_id"].encode()]:
            request = Request(row["user_id"].encode(), sources=U2I2I, seed_items=seed_items)
            reference.check_response(request, pruned.engine.recommend([request], NOW_MS)[0], NOW_MS)


def test_only_seed_items_and_similar_items_read_beyond_a_pruned_list(events, pruned):
    graph = ReferenceEngine(pruned.manifest, pruned.directory).graph
    item_id = min(events["item_id"].unique().to_pylist(), key=lambda item: len(graph.read_item_list(item)) or 999)
    own_items = dict(graph.read_item_list(item_id)).keys()
    expected = own_items | {item for neighbor in own_items for item, _ in graph.read_item_list(neighbor)} - {item_id}
    assert set(pruned.engine.find_similar_items(item_id.encode(), 1000).ids) == expected > own_items
    request = Request(count=1000, sources=U2I2I, seed_items=[item_id.encode()])
    explanation = pruned.engine.explain(request, NOW_MS)
    assert set(explanation["items"]) == expected
    assert explanation["reasons"] == [[item_id]] * len(expected)

    user_request = Request(events["user_id"][0].as_py().encode(), count=1000, sources=U2I2I)
    seed_ids = pruned.engine.explain(user_request, NOW_MS)["seeds"]
    items = json.loads(pruned.engine.recommend([user_request], NOW_MS)[0])["items"]
    assert items and set(items) <= {item for seed_id in seed_ids for item, _ in graph.read_item_list(seed_id)}


def test_version_without_memory_for_lists_answers_from_the_other_sources(events, tmp_path):
    manifest = Version(events, tmp_path, 1000, shard_count=1).manifest
    result = Recommender(manifest, tmp_path, lambda: NOW_MS / 1000).recommend(events["user_id"][0].as_py())
    assert manifest.replicated_list_share == 0
    assert len(result.items) == 200 and not any(sources & U2I2I for sources in result.sources)


def test_priority_grows_with_the_seed_rate_and_the_share_of_the_weight():
    weights = np.array([*[8] * FLOOR_LENGTH, 4, 1], np.float32)
    lists = NeighborLists(len(weights) * np.arange(4), None, np.concatenate([weights, 100 * weights, weights]))
    rare, scaled, frequent = compute_priorities(lists, np.array([1, 1, 16], np.float32)).reshape(3, -1).tolist()
    assert rare == scaled
    assert rare[-1] < rare[-2] < frequent[-1] < frequent[-2] < rare[FLOOR_LENGTH - 1]


def test_seed_rate_favors_recent_engagements():
    items, ones = np.repeat(np.arange(10, dtype=np.uint32), 100), np.ones(1000, np.float32)
    histories = Histories(np.arange(1001), items, ones, np.arange(1000), ones.astype(np.uint8), ones)
    rates = compute_item_statistics(histories, 999, parse_config({}).ranking).seed_rates
    assert rates.sum() == pytest.approx(1000) and np.all(np.diff(rates) > 0) and rates[-1] > 20 * rates[0]
