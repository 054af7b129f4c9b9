import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.core.errors import CorruptFileError, InvalidInputError

# User `group-n` has all of the group's items but item `group-n`.
EVENTS = [
    {"user_id": f"{group}-{user}", "item_id": f"{group}-{item}"}
    for group in "ab"
    for user in range(6)
    for item in range(6)
    if user != item
]


@pytest.fixture(scope="module")
def recommender():
    return Recommender.fit(EVENTS)


def test_withheld_item_ranks_first(recommender):
    assert [result.items[0] for result in recommender.recommend_batch(["a-1", "b-4"])] == ["a-1", "b-4"]
    assert recommender.recommend("a-1", sources="u2i2i").items == ["a-1"]
    assert set(recommender.recommend("unknown").sources) == {4}
    assert set(recommender.recommend(seed_items=["b-0"], exclude_items=["b-1"], count=4).items) == {
        f"b-{item}" for item in range(2, 6)
    }
    assert set(recommender.get_similar_items("a-0").items) == {f"a-{item}" for item in range(1, 6)}
    assert set(recommender.get_similar_users("b-0").users) == {f"b-{user}" for user in range(1, 6)}


@pytest.mark.parametrize("convert", [pd.DataFrame, pl.DataFrame, pa.Table.from_pylist, lambda events: events[::-1]])
def test_input_type_and_row_order_change_nothing(recommender, convert):
    assert Recommender.fit(convert(EVENTS)).recommend("a-1") == recommender.recommend("a-1")


def test_threads_get_the_results_of_a_batch(recommender):
    user_ids = [event["user_id"] for event in EVENTS] * 10
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(recommender.recommend, user_ids)) == recommender.recommend_batch(user_ids)


def test_explanation_names_the_seeds(recommender):
    explanation = recommender.explain("a-1", count=1)
    assert explanation["items"] == ["a-1"]
    assert set(explanation["seeds"]) == {"a-0", "a-2", "a-3", "a-4", "a-5"}


def test_empty_input_and_pickling_are_refused(recommender):
    with pytest.raises(InvalidInputError, match="at least one event"):
        Recommender.fit([])
    with pytest.raises(TypeError, match="use save"):
        pickle.dumps(recommender)


def test_background_compilation_fills_a_cold_cache_once(tmp_path):
    script = """
from unittest import mock
from coengage.retrieval import warmup
warmup.KERNEL_GROUPS = (), (), warmup.KERNEL_GROUPS[2]
with warmup.compile_in_background():
    pass
with mock.patch("subprocess.Popen", None), warmup.compile_in_background():
    warmup._compile_group([warmup.read_results])
assert warmup.read_results.stats.cache_hits
"""
    subprocess.run([sys.executable, "-c", script], env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}, check=True)


def test_live_events_become_seeds():
    recommender = Recommender.fit(EVENTS)
    assert recommender.send_events([{"user_id": "new", "item_id": "b-0"}]).accepted == 1
    assert set(recommender.recommend("new", sources="u2i2i").items) == {f"b-{item}" for item in range(1, 6)}


def test_saving_replaces_an_earlier_graph(recommender, tmp_path):
    Recommender.fit(EVENTS[:7]).save(tmp_path)
    recommender.save(tmp_path)
    assert Recommender.load(tmp_path).recommend("b-1") == recommender.recommend("b-1")
    file_count = sum(path.is_file() for path in tmp_path.rglob("*"))
    assert file_count == len(recommender.manifest.get_serving_files(0)) + 1


def test_corrupt_file_is_not_loaded_and_can_be_saved_again(recommender, tmp_path):
    recommender.save(tmp_path)
    path = tmp_path / recommender.manifest.shard_files[0][0].name
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(CorruptFileError, match="checksum"):
        Recommender.load(tmp_path)
    recommender.save(tmp_path)
    assert Recommender.load(tmp_path).recommend("a-1") == recommender.recommend("a-1")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [({}, "user_id"), ({"user_id": "a", "count": 1001}, "count"), ({"user_id": "a", "sources": "i2i"}, "sources")],
)
def test_invalid_request_names_the_parameter(recommender, arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        recommender.recommend(**arguments)


def test_clock_is_the_time_of_the_fit_and_of_later_calls(tmp_path):
    times = [1_000_000_000.0]
    Recommender.fit(EVENTS, clock=lambda: times[-1]).save(tmp_path)
    recommender = Recommender.load(tmp_path, clock=lambda: times[-1])
    assert recommender.manifest.cut_time_ms == 1000 * times[0]
    recommender.send_events([{"user_id": f"visitor-{user}", "item_id": "news"} for user in range(9)])
    assert recommender.recommend("unknown").items[0] == "news"
    times.append(times[0] + 60 * 86400)
    assert "news" not in recommender.recommend("unknown").items
    times.append(1000 * times[0])
    with pytest.raises(InvalidInputError, match="clock must return Unix seconds"):
        recommender.recommend("unknown")


def test_explanation_takes_the_options_of_a_recommendation(recommender):
    options = {"count": 3, "sources": "u2i2i", "seed_items": ["a-0"], "exclude_items": ["a-1"]}
    explanation = recommender.explain(**options)
    assert (explanation["items"], explanation["seeds"]) == (recommender.recommend(**options).items, ["a-0"])


def test_fit_accepts_a_log_whose_events_have_no_weight():
    events = [{"user_id": f"user-{number}", "item_id": "item", "event_type": "impression"} for number in range(5)]
    recommender = Recommender.fit(events, {"events": {"weights": {"click": 1, "purchase": 4, "impression": 0}}})
    assert recommender.recommend("user-0", sources="u2i2i").items == []
