"""The attempts that a worker keeps for a resumed build, and the digests that identify them."""

import copy
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
import pytest

from coengage.build.executors.attempt_cache import AttemptCache, AttemptKey, compute_digest
from coengage.config import parse_config
from coengage.core.errors import UnavailableError

KEY = AttemptKey("build", "stage", 0)


def test_digest_depends_on_values_and_build_settings_only():
    array, config = np.arange(3), parse_config({"node": {"port": 1000}})
    digest = compute_digest((array, array, {0, 8}, config))
    assert digest == compute_digest((array, copy.copy(array), set(range(8, -1, -8)), parse_config({})))
    assert digest != compute_digest((array, array + 1, {0, 8}, config))
    assert digest != compute_digest((array, array, {0, 8}, parse_config({"build": {"seed": 1}})))


def test_only_used_results_of_the_current_build_stay():
    cache = AttemptCache()
    with pytest.raises(ZeroDivisionError):
        cache.run_attempt(KEY, lambda _: 1 / 0, Future())
    for key in KEY, KEY._replace(task_index=1), KEY._replace(build_id="other"):
        assert cache.run_attempt(key, lambda _: "first", Future()) == "first"
    cache.discard_duplicates("stage", [0])
    cache.discard_other_builds(["build"])
    assert (cache.list_attempts("build"), cache.list_attempts("other")) == ([("stage", 0)], [])
    assert cache.run_attempt(KEY, lambda _: "second", Future()) == "first"


def test_running_attempt_outlasts_its_stage_until_it_is_discarded():
    def wait_for_cancellation(cancellation):
        has_started.set()
        cancellation.result(60)

    cache, has_started, stage_end = AttemptCache(), threading.Event(), Future()
    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(cache.run_attempt, KEY, wait_for_cancellation, stage_end)
        assert has_started.wait(60)
        stage_end.set_result(None)
        with pytest.raises(UnavailableError):
            cache.run_attempt(KEY, lambda _: None, stage_end)
        assert not attempt.done()
        cache.discard_other_builds()
        attempt.result()
    assert cache.list_attempts("build") == []
