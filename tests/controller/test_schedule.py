from coengage.roles.controller.schedule import Schedule


def get_reason(schedule, now, graph_age=None, is_requested=False, is_shard_lost=False):
    return schedule.get_build_reason(now, graph_age, is_requested, is_shard_lost)


def test_first_build_starts_when_events_stop():
    schedule = Schedule(3600)
    schedule.observe_log(0, 0)
    assert get_reason(schedule, 1000) is None
    schedule.observe_log(5, 1000)
    schedule.observe_log(5, 1001)
    assert [get_reason(schedule, now) for now in (1001, 1002)] == [None, "first events"]


def test_first_build_starts_after_a_minute_of_events():
    schedule = Schedule(3600)
    for now in range(61):
        schedule.observe_log(now + 1, now)
        assert get_reason(schedule, now) == ("first events" if now == 60 else None)


def test_first_build_waits_for_an_import_on_workers_for_at_most_the_refresh_interval():
    schedule = Schedule(3600)
    schedule.observe_log(1, 100, is_importing=True)
    assert [get_reason(schedule, now) for now in (200, 3699, 3700)] == [None, None, "first events"]
    assert get_reason(schedule, 200, is_requested=True) == "request"
    schedule.observe_log(1, 200)
    assert get_reason(schedule, 200) == "first events"


def test_later_builds_start_on_age_request_or_lost_shard():
    schedule = Schedule(3600)
    assert [get_reason(schedule, 0, age) for age in (3599, 3600)] == [None, "refresh"]
    assert get_reason(schedule, 0, 1, is_requested=True) == "request"
    assert get_reason(schedule, 0, 1, is_shard_lost=True) == "lost shard"


def test_held_build_counts_as_a_refresh_only_until_its_hold_expires():
    schedule = Schedule(3600)
    for expiry_time, due_time in (9000, 3700), (500, 500):
        schedule.record_hold(100, expiry_time)
        assert [get_reason(schedule, now, 9999) for now in (due_time - 1, due_time)] == [None, "refresh"]
    assert schedule.get_build_reason(101, 1, False, False, has_new_retraction=True) == "retraction"


def test_retries_back_off_up_to_a_limit():
    schedule = Schedule(3600)
    for failure_count, delay in [(1, 2), (2, 4), (5000, 300)]:
        schedule.record_outcome(failure_count, 0)
        assert [get_reason(schedule, now, 9999) for now in (delay - 1, delay)] == [None, "retry"]
    assert get_reason(schedule, 0, 9999, is_requested=True) == "request"
    schedule.record_outcome(0, 0)
    assert get_reason(schedule, 9999, 1) is None


def test_build_of_an_empty_log_is_not_retried():
    schedule = Schedule(3600)
    schedule.record_outcome(1, 0)
    assert get_reason(schedule, 9999) is None
