"""A Recommender beside forks and concurrent saves."""

import functools
import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from coengage import Recommender
from tests.support.sample_events import generate_group_events


@pytest.fixture(scope="module")
def model():
    return Recommender.fit(generate_group_events(), {"ranking": {"tune": False}})


def test_concurrent_saves_leave_a_complete_model(model, tmp_path, monkeypatch):
    def write_files_and_save_other(directory):
        files = original_write_files(directory)
        futures.append(executor.submit(other.save, tmp_path))
        wait(futures, 2)  # Without a lock, the other call deletes `files` within this time.
        return files

    model.hide_items("tent")
    model.save(tmp_path)
    (other := Recommender.load(tmp_path)).hide_items("stove")
    original_write_files, futures = model._item_records.write_files, []
    monkeypatch.setattr(model._item_records, "write_files", write_files_and_save_other)
    with ThreadPoolExecutor(1) as executor:
        model.save(tmp_path)
        futures[0].result()
    assert Recommender.load(tmp_path).list_hidden_items() == ["stove", "tent"]


@pytest.mark.parametrize("method", ["recommend", "recommend_batch", "hide_items"])
def test_child_that_is_forked_during_a_call_can_use_the_model(model, monkeypatch, method):
    def call_slowly(function, *arguments):
        if not has_started.is_set():
            has_started.set()
            has_forked.wait(0.5)  # The fork waits for this call, so this times out.
        return function(*arguments)

    def use_model():
        model.hide_items("tent")
        assert model.recommend("user-1-0").items

    use_model()
    has_started, has_forked = threading.Event(), threading.Event()
    for owner, name in (model._engine.engines[0], "_rank_message"), (model._engine.writers[0], "prepare_hides"):
        monkeypatch.setattr(owner, name, functools.partial(call_slowly, getattr(owner, name)))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(getattr(model, method), "tent")
        assert has_started.wait(60)
        (child := multiprocessing.get_context("fork").Process(target=use_model)).start()
        has_forked.set()
        child.join(60)
        child.kill()
        future.result()
        executor.submit(use_model).result(60)
    assert child.exitcode == 0
