"""Each check accepts a correct synthetic history, and rejects it once a guarantee is broken."""

import pytest

from tests.faults import availability_checks, checker, content_checks, wrap_checks
from tests.faults.history import Operation
from tests.faults.mutations import MUTATIONS, SOURCE_DIRECTORY
from tests.faults.routes import summarize_response
from tests.faults.verdicts import Verdict, list_failures

SETTINGS = {
    "stale_after": 15,
    "stale_policy": "flag",
    "pool_window": 900,
    "history_window": None,
    "freshness_deadline": 120,
    "has_replicas": True,
    "max_stall_seconds": 0,
    "has_swaps": False,
}


def create_operation(kind, key, time, result=None, **fields):
    defaults = {"client": "plain", "end": time + 0.01, "status": 503 if result is None else 200}
    return Operation(kind, key, start=time, result=result, **defaults | fields)


def create_read(kind, key, time, items=(), **fields):
    body = {"version": 1, "stale": False, "pool_degraded": False, "items": list(items), "sources": [1] * len(items)}
    return create_operation(kind, key, time, summarize_response(body | fields))


def create_write(kind, key, time, offset, **fields):
    return create_operation(kind, key, time, offset and {"offset": offset}, sent_at=time, **fields)


def create_status(time, version, log_offset):
    return create_operation("status", 0, time, {"version": version, "log_offset": log_offset})


def create_fault(key, start_time, end_time, **fields):
    result = {"injected_at": start_time, "removed_at": end_time, "duration": end_time - start_time} | fields
    return create_operation("fault", key, start_time, result, end=fields.get("recovered_at", end_time))


def create_history(*operations, **settings):
    """Version 1 has read the base events."""
    start = [create_operation("settings", 0, 0, SETTINGS | settings), create_write("base", 0, 1, 1)]
    start += [create_status(2, 1, 1), create_operation("start", 0, 3, {})]
    return sorted([*start, *operations], key=lambda operation: operation.end)


def is_accepted(check, *operations, **settings):
    outcomes = [is_valid for _, is_valid in check(create_history(*operations, **settings))]
    assert outcomes, "the history has no case"
    return all(outcomes)


@pytest.mark.parametrize(
    ("check", "operation"),
    [
        (availability_checks.check_degradation, create_read("hideable", 0, 200, pool_degraded=True)),
        (availability_checks.check_availability, create_operation("u2i2i", 0, 200)),
        (availability_checks.check_availability, create_operation("batch", 0, 200, status=0, error="TimeoutError")),
        (availability_checks.check_availability, create_operation("readiness", "server-0", 200)),
    ],
)
@pytest.mark.parametrize(
    ("fault", "is_excused"),
    [
        (create_fault("kill_node server-0", 190, 210), True),
        (create_fault("kill_node worker-0, kill_node storage-0", 180, 190, recovered_at=199), True),
        (create_fault("kill_node server-0", 180, 190, recovered_at=195), False),
        (create_fault("kill_node server-0", 100, 130, recovered_at=250), False),
        (create_fault("kill_node server-0", 201, 210), False),
        (create_fault("kill_node worker-0, kill_node controller-0", 190, 210), False),
    ],
)
def test_only_a_recent_fault_excuses_a_flag_or_failure(check, operation, fault, is_excused):
    assert is_accepted(check, create_read("u2i2i", 0, 10), operation, fault) == is_excused


@pytest.mark.parametrize(
    ("flagged_indexes", "is_excused"), [(range(20, 24), True), (range(20, 28), False), (range(20, 200, 4), False)]
)
def test_only_short_and_rare_stalls_are_excused(flagged_indexes, is_excused):
    reads = [create_read("u2i2i", 0, index / 2, pool_degraded=index in flagged_indexes) for index in range(10, 200)]
    assert is_accepted(availability_checks.check_degradation, *reads, max_stall_seconds=3) == is_excused


@pytest.mark.parametrize("node_name", ["server-0", "storage-0"])
@pytest.mark.parametrize(("offset", "end_time", "is_valid"), [(2, 13, True), (None, 13, False), (2, 22, False)])
def test_library_must_fail_over(node_name, offset, end_time, is_valid):
    call = create_write("batch", 0, 11, offset, client="library", end=end_time)
    fault = create_fault(f"pause_node {node_name}", 10, 30)
    assert is_accepted(availability_checks.check_failover, call, fault) == is_valid


@pytest.mark.parametrize(
    ("name", "time", "is_valid"), [("server-0", 15, True), ("server-0", 99, False), ("worker-0", 15, False)]
)
def test_node_must_not_exit_without_a_fault(name, time, is_valid):
    exits = create_operation("node_exits", name, 100, {"times": [time]})
    fault = create_fault("kill_one_process server-0", 10, 20)
    assert is_accepted(availability_checks.check_node_exits, exits, fault) == is_valid


@pytest.mark.parametrize(("offset", "is_valid"), [(None, True), (2, True), (4, False)])
@pytest.mark.parametrize("kinds", [("unhide", "hide"), ("stock", "unstock")])
def test_stalled_write_must_not_follow_a_later_one(kinds, offset, is_valid):
    writes = create_write(kinds[0], 0, 10, offset, end=20), create_write(kinds[1], 0, 10.4, 3)
    assert is_accepted(checker.check_write_order, *writes) == is_valid


@pytest.mark.parametrize(("hide_time", "is_valid"), [(10.2, True), (10.4, False)])
def test_failed_unhide_can_undo_only_a_concurrent_hide(hide_time, is_valid):
    earlier = create_write("hide", 0, 4, 2), create_read("hideable", 0, 6)
    writes = create_write("unhide", 0, 10, None, end=12), create_write("hide", 0, hide_time, 3)
    read = create_read("hideable", 0, 20, ["hideable-0"])
    assert is_accepted(checker.check_hidden_items, *earlier, *writes, read) == is_valid


@pytest.mark.parametrize(("status_time", "is_valid"), [(150, True), (250, False)])
def test_write_must_be_published_by_the_deadline(status_time, is_valid):
    fault = create_fault("kill_node worker-0", 20, 60, recovered_at=65)
    operations = create_write("batch", 0, 10, 2), fault, create_status(status_time, 2, 2)
    assert is_accepted(checker.check_publication, *operations) == is_valid


@pytest.mark.parametrize("is_stale", [False, True])
def test_fresh_graph_must_not_be_flagged(is_stale):
    read = create_read("u2i2i", 0, 15, version=2, stale=is_stale)
    operations = create_write("batch", 0, 10, 2), create_status(14, 2, 2), read
    assert is_accepted(availability_checks.check_freshness, *operations) != is_stale


@pytest.mark.parametrize("status", [200, 503, 0])
def test_remaining_shard_must_answer_during_other_roles_faults(status):
    fault = create_fault("kill_shard server-0", 10, 20, lost_slots=[0, 0], remaining_endpoints=["remaining"])
    read = create_operation("u2i2i", 0, 15, status=status, endpoint="remaining")
    operations = fault, create_fault("kill_node worker-0", 10, 20), read
    assert is_accepted(checker.check_shard_isolation, *operations) == (status == 200)


@pytest.mark.parametrize(
    ("check", "kind", "key", "items", "wrong_items"),
    [
        (content_checks.check_request_options, "candidates", 0, ["item-0-live-0"], ["item-0-own-0"]),
        (content_checks.check_request_options, "with_seen", 0, ["item-0-own-0"], ["item-0-live-0"]),
        (content_checks.check_request_options, "excluding", 1, ["hideable-0"], ["hideable-0", "hideable-4"]),
        (
            content_checks.check_request_options,
            "limited",
            1,
            ["hideable-0", "hideable-1"],
            ["hideable-0", "hideable-3"],
        ),
        (content_checks.check_groups, "candidates", 0, ["item-0-1"], ["item-1-1"]),
        (content_checks.check_groups, "live_list", 8, ["item-0-1"], ["item-0-1", "item-1-live-2"]),
    ],
)
def test_wrong_items_are_rejected(check, kind, key, items, wrong_items):
    assert is_accepted(check, create_read(kind, key, 10, items))
    assert not is_accepted(check, create_read(kind, key, 10, wrong_items))


@pytest.mark.parametrize(("write_time", "is_valid"), [(19.5, True), (18, False)])
def test_replicas_may_differ_only_just_after_a_write(write_time, is_valid):
    equal_reads = [create_read("live_list", 0, 10, ["item-0-1"])] * 2
    reads = [create_read("live_list", 8, 20, items) for items in (["item-0-1"], ["item-0-1", "item-0-live-0"])]
    write = create_write("live", 0, write_time, 2)
    assert is_accepted(content_checks.check_replicas, *equal_reads, *reads, write) == is_valid


@pytest.mark.parametrize(("log_offset", "is_valid"), [(20, True), (1, False), (30, False)])
def test_rollback_must_publish_the_previous_graph(log_offset, is_valid):
    statuses = create_status(10, 2, 20), create_status(11, 3, 30), create_status(12, 4, 30)
    rollback = create_operation("rollback", 0, 13, {"version": 5, "log_offset": log_offset})
    assert is_accepted(content_checks.check_rollbacks, *statuses, rollback) == is_valid


@pytest.mark.parametrize(("rollback_time", "is_valid"), [(11, True), (13, False)])
def test_older_graph_needs_a_rollback(rollback_time, is_valid):
    operations = create_status(10, 2, 20), create_status(12, 3, 1), create_operation("rollback", 0, rollback_time)
    assert is_accepted(content_checks.check_rollbacks, *operations) == is_valid


@pytest.mark.parametrize("kind", ["retract", "delete_dated"])
def test_removed_event_must_not_be_served(kind):
    check, items = content_checks.check_removals, ["dated-item-0", "dated-item-5"]
    operations = [create_write("dated", "0:5", 10, 2), create_read("dated_seeds", 0, 12, items)]
    operations += [create_write(kind, "0:5", 15, 3), create_status(18, 2, 3)]
    assert is_accepted(check, *operations)
    assert not is_accepted(check, *operations, create_read("trending", 0, 20, items, version=2))
    assert not is_accepted(check, *operations, create_read("dated_seeds", 0, 13))


@pytest.mark.parametrize(("offset", "is_valid"), [(2, True), (3, False)])
def test_write_id_must_keep_its_offset(offset, is_valid):
    attempts = create_write("identified_write", 0, 10, 2), create_write("identified_write", 0, 11, offset)
    assert is_accepted(checker.check_write_ids, *attempts, create_write("identified_write", 1, 12, 4)) == is_valid


@pytest.mark.parametrize(("ready_counts", "is_valid"), [((2, 2), True), ((2, 1, 2), True), ((2, 1, 1), False)])
def test_swap_must_leave_half_of_the_servers_ready(ready_counts, is_valid):
    probes = [
        create_operation("readiness", f"server-{index}", time, {} if index < ready_count else None)
        for time, ready_count in enumerate(ready_counts, 10)
        for index in range(4)
    ]
    assert is_accepted(availability_checks.check_swap_capacity, *probes, has_swaps=True) == is_valid
    assert is_accepted(availability_checks.check_availability, *probes, create_read("u2i2i", 0, 10), has_swaps=True)


@pytest.mark.parametrize(("result", "is_valid"), [({}, True), (None, False)])
def test_library_must_be_served_without_storage_nodes(result, is_valid):
    fault = create_fault("kill_node storage-0, pause_node storage-1", 10, 20)
    read = create_operation("u2i2i", 0, 18, result, client="library")
    assert is_accepted(availability_checks.check_storage_outage, fault, read) == is_valid


@pytest.mark.parametrize(("offset", "is_valid"), [(2, True), (None, False)])
def test_library_must_be_served_without_one_zone(offset, is_valid):
    fault = create_fault("kill_node server-0, kill_node storage-0", 10, 20, lost_zone="a")
    call = create_write("batch", 0, 18, offset, client="library")
    assert is_accepted(availability_checks.check_zone_loss, fault, call) == is_valid


@pytest.mark.parametrize(("result", "is_valid"), [({}, True), (None, False)])
def test_stopping_shard_must_be_handed_over(result, is_valid):
    fault, read = create_fault("stop_shard server-0", 10, 20), create_operation("u2i2i", 0, 18, result)
    assert is_accepted(availability_checks.check_handover, fault, read) == is_valid


@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize("check", [wrap_checks.check_lost_events, wrap_checks.check_kept_events])
def test_only_a_response_that_lacks_an_event_has_the_flag(check, is_flagged):
    has_item = check is wrap_checks.check_kept_events
    read = create_operation("witness", "0:user", 12, {"has_item": has_item, "pool_degraded": is_flagged})
    assert is_accepted(check, create_write("witness_events", 0, 10, 2), read) == (has_item != is_flagged)


@pytest.mark.parametrize(("end_time", "result", "is_valid"), [(30, {}, True), (90, {}, False), (30, None, False)])
def test_build_must_follow_a_wrap(end_time, result, is_valid):
    wait = create_operation("wrap_recovery", 2, 10, result, end=end_time)
    fault = create_fault("delete_after_wrap server-all", 9, end_time, recovered_at=end_time)
    assert is_accepted(wrap_checks.check_wrap_recovery, fault, wait) == is_valid


def test_check_without_a_case_fails_unless_it_is_optional():
    history, verdicts = create_history(), {"pool": Verdict(1, []), "shard_isolation": Verdict(0, [])}
    assert list_failures(history, verdicts) == ["shard_isolation: the history has no case"]
    assert list_failures(history, verdicts, ["shard_isolation"]) == []
    assert list_failures(history, {"pool": Verdict(1, history[:1])}, ["pool"])


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_applies_to_the_source(name):
    mutation = MUTATIONS[name]
    assert mutation.original in (SOURCE_DIRECTORY / "coengage" / mutation.file_name).read_text()
