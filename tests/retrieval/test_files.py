import json
from pathlib import Path

import numpy as np
import pytest

from coengage import Recommender
from coengage.core.array_file import encode_arrays, map_arrays
from coengage.core.errors import CorruptFileError
from coengage.index import lists
from coengage.index.validation import validate_shard
from coengage.retrieval.local_engine import LocalEngine
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import create_catalog_graph, find_item_indexes, generate_graph, write_file, write_graph


def copy_arrays(path):
    return {name: array.copy() for name, array in map_arrays(path).items()}


@pytest.mark.parametrize("shard_count", [1, 3, 40])
def test_encoded_files_are_valid(tmp_path, shard_count):
    manifest = write_graph(generate_graph(1), tmp_path, shard_count)
    for shard in range(shard_count):
        assert validate_shard(manifest, shard, tmp_path) is None


@pytest.mark.parametrize(
    ("file_name", "array_name", "position", "value", "message"),
    [
        ("common", "format_version", 0, 99, "format_version"),
        ("common", "item_boundaries", 1, 5, "item_boundaries"),
        ("common", "popular_items", 9, 700, "popular_items"),
        ("users-0-128", "histories.data", 5, 9, "row 0 of histories"),
        ("users-0-128", "histories.data", 9, 9, "row 0 of histories"),
        ("clusters", "cluster_lists.range", 1, 5, "parts of cluster_lists"),
        ("item-lists-0-128", "item_lists.blocks", 1, 60_000, "row 0 of item_lists"),
        ("item-lists-0-128", "item_lists.blocks", 3, 2000, "row 0 of item_lists"),
        ("item-lists-0-128", "item_lists.words", 1, 700, "of item_lists"),
        ("item-ids-0-128", "item_ids.cells", slice(6), 255, "malformed ID"),
        ("item-ids-0-128", "item_ids.codes", 0, 2**32 - 1, "wrong degrees"),
        ("item-ids-0-128", "item_ids.directory", 3, 10**6, "wrong directory"),
        ("users-0-128", "user_ids.codes", 0, 6, "wrong codes"),
        ("users-0-128", "user_ids.slots", 0, 250, "wrong slots"),
    ],
)
def test_malformed_file_is_rejected(tmp_path, file_name, array_name, position, value, message):
    manifest = write_graph(generate_graph(1), tmp_path)
    arrays = copy_arrays(tmp_path / "build" / file_name)
    arrays[array_name][position] = value
    write_file(tmp_path / "build", file_name, arrays)
    with pytest.raises(CorruptFileError, match=message):
        validate_shard(manifest, 0, tmp_path)


@pytest.mark.parametrize("weight", [np.nan, np.inf])
def test_non_finite_weight_is_rejected(tmp_path, weight):
    graph = create_catalog_graph()
    graph.item_lists["seed"]["item-7"] = weight
    with pytest.raises(CorruptFileError, match="non-finite weight"):
        validate_shard(write_graph(graph, tmp_path), 0, tmp_path)


def test_missing_part_is_rejected(tmp_path):
    manifest = write_graph(generate_graph(1), tmp_path)
    manifest.shard_files[0].pop()
    with pytest.raises(CorruptFileError, match="don't cover"):
        validate_shard(manifest, 0, tmp_path)


def test_graph_saved_by_release_0_4_gives_the_same_responses():
    directory = Path(__file__).with_name("serving_files_v2")
    recommender, expected = Recommender.load(directory), json.loads((directory / "responses.json").read_text())
    validate_shard(recommender.manifest, 0, directory)
    for user_id, scores in expected["scores"].items():
        result = recommender.recommend(user_id)
        # The item queues, which that release lacked, have a share of the total score.
        actual_scores = np.multiply(result.scores, sum(scores.values()) / sum(result.scores))
        assert dict(zip(result.items, actual_scores, strict=True)) == pytest.approx(scores, rel=1e-3, abs=3e-6)
    assert set(recommender.get_similar_items("item-3").items) == set(expected["similar_items"])
    assert recommender.get_similar_users("user-3").users == expected["similar_users"]


def move_rows(path, distance):
    """Insert a hole of `distance` bytes before the item lists in the file at `path`."""
    arrays = copy_arrays(path)
    rows = arrays["item_lists.words"]
    arrays["item_lists.blocks"].view(np.uint32)[::16] += distance // 4
    arrays["item_lists.words"] = np.memmap(path.with_name("hole"), np.uint32, "w+", shape=distance // 4 + len(rows))
    with path.open("wb") as file:
        file.writelines(encode_arrays(arrays)[:-1])
        file.seek(distance, 1)
        file.write(rows)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_indexes_above_2_to_31_and_offsets_above_2_to_32(tmp_path, monkeypatch, shard_count):
    monkeypatch.setattr(lists, "MIN_INDEX_BITS", 32)  # The small graph then has the same weights.
    graph, first_index = generate_graph(2), 2**31 + 2**29
    small = write_graph(graph, tmp_path, build_id="small")
    large = write_graph(graph, tmp_path, shard_count, first_index=first_index)
    for path in (tmp_path / "build").glob("item-lists-*"):
        move_rows(path, 2**32 + 4)
    engines = [LocalEngine(manifest, tmp_path) for manifest in (small, large)]
    events = create_events(zip(graph.histories, ["item-1"] * 10 + ["item-2"] * 20 + ["new-item"] * 30, strict=True))
    results = []
    for engine in engines:
        engine.apply_events(events, NOW_MS)
        user_ids = [user_id.encode() for user_id in graph.histories]
        results.append(engine.recommend(user_ids, NOW_MS) + [engine.find_similar_users(user, 9) for user in user_ids])
    for small_body, large_body in zip(*(result[: len(user_ids)] for result in results), strict=True):
        expected = json.loads(small_body)  # The rounding of counts depends on the item's index.
        assert json.loads(large_body) == expected | {"scores": pytest.approx(expected["scores"], abs=2e-6)}
    assert results[0][len(user_ids) :] == results[1][len(user_ids) :] and len(json.loads(results[1][0])["items"]) == 200
    assert min(find_item_indexes(engines[1], graph.items)) == first_index
