from coengage.build.executors.speculation import (
    Attempt,
    Quarantine,
    plan_attempts,
    plan_last_duplicates,
    select_reserved_workers,
)


def plan(unfinished, running, free_threads, durations=(), penalties=None, now=0, home_workers=("lost",)):
    attempts = plan_attempts(unfinished, running, free_threads, durations, penalties or {}, now, home_workers)
    return [(attempt.index, attempt.worker) for attempt in attempts]


def test_tasks_are_spread_over_free_threads():
    assert plan(range(5), [], {"a": 1, "b": 2, "c": 0}) == [(0, "b"), (1, "a"), (2, "b")]


def test_tasks_run_on_their_home_workers_unless_another_is_idle():
    assert plan(range(4), [], {"a": 0, "b": 2}, home_workers="ab") == [(1, "b"), (3, "b")]
    assert plan(range(4), [], {"a": 0, "b": 3}, home_workers="ab") == [(1, "b"), (3, "b"), (0, "b")]


def test_penalized_worker_is_used_last():
    assert plan([0], [], {"a": 4, "b": 1}, penalties={"a": 1}, home_workers="a") == [(0, "b")]


def test_task_of_an_unresponsive_worker_restarts_at_once():
    assert plan([0], [Attempt(0, "paused", 0)], {"b": 1}) == [(0, "b")]


def test_slow_task_gets_one_duplicate_on_another_worker():
    running, free_threads = [Attempt(0, "a", 0)], {"a": 3, "b": 1, "c": 1}
    assert plan([0], running, free_threads, [2], now=3) == []
    assert plan([0], running, free_threads, [2], now=4) == [(0, "b")]
    assert plan([0], [*running, Attempt(0, "b", 4)], free_threads, [2], now=100) == []


def test_unstarted_tasks_precede_duplicates():
    assert plan([0, 1], [Attempt(0, "a", 0)], {"a": 0, "b": 1}, [1], now=100) == [(1, "b")]


def test_idle_worker_duplicates_only_an_attempt_that_it_is_expected_to_overtake():
    finished = [("slow", 20), ("usual", 10), ("idle", 10), ("idle", 10)]
    running = [Attempt(0, "usual", 10), Attempt(1, "slow", 10), Attempt(2, "slow", 11), Attempt(2, "usual", 15)]
    assert plan_last_duplicates(running, {"idle": 4, "new": 4}, finished, 16) == [Attempt(1, "idle", 16)]
    assert plan_last_duplicates(running, {"idle": 4}, finished, 22) == [Attempt(1, "idle", 22)]
    assert plan_last_duplicates(running, {"idle": 1}, finished, 22) == []


def test_only_a_large_cluster_reserves_a_worker_for_a_single_task():
    attempts = [Attempt(0, "a", 0, is_only_task=True), Attempt(0, "b", 0)]
    assert [select_reserved_workers(attempts, worker_count) for worker_count in (15, 16)] == [set(), {"a"}]


def test_worker_of_a_straggler_is_quarantined_until_it_finishes_a_task_in_time():
    quarantine, running = Quarantine(), [Attempt(0, "a", 0), Attempt(1, "b", 5)]
    quarantine.observe_attempts(running, [], now=9)
    assert quarantine.select_healthy("abc") == ["a", "b", "c"]
    quarantine.observe_attempts(running, [2], now=9)
    quarantine.observe_result(running[0], [2], now=20)
    assert quarantine.select_healthy("abc") == ["b", "c"]
    quarantine.observe_result(Attempt(2, "a", 20), [2], now=22)
    assert quarantine.select_healthy("abc") == ["a", "b", "c"]


def test_second_release_needs_more_timely_attempts():
    quarantine, attempt = Quarantine(), Attempt(0, "a", 0)
    for attempt_count in 1, 9:
        quarantine.observe_attempts([attempt], [1], now=9)
        for _ in range(attempt_count):
            assert "a" not in quarantine.select_healthy("abc")
            quarantine.observe_result(attempt, [1], now=1)
        assert "a" in quarantine.select_healthy("abc")


def test_quarantine_takes_only_the_most_suspected_minority():
    quarantine = Quarantine()
    for worker in "abbc":
        quarantine.observe_overtaking(Attempt(0, worker, 0), [1], now=3)
    assert quarantine.select_healthy("abcd") == ["a", "c", "d"]
    assert quarantine.select_healthy("abcd", faulty_workers="d") == ["a", "b", "c"]
    assert quarantine.select_healthy("ab") == ["a", "b"]
    assert quarantine.select_healthy("b") == ["b"]
