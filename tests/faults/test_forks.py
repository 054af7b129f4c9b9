"""The checker's verdict on a rollback to a graph from before a salvage."""

import pytest

from tests.faults import checker, dataset
from tests.faults.forks import ABSENCE_SECONDS
from tests.faults.history import Operation

# Batches 0 and 1 precede the fault. The restart loses batches 3 and 4, and batch 5 reuses an offset.
TIMES_AND_OFFSETS = [(1, 10), (2, 11), (11, 12), (12, 13), (13, 14), (60, 13)]


def create_status(time, version, log_offset, batches, user_count=3):
    events = [event for batch in batches[:-1] for event in dataset.generate_batch_events(batch)]
    events += dataset.generate_batch_events(batches[-1], user_count)
    values = version, log_offset, len(events), f"{dataset.compute_checksum(events):016x}"
    return Operation("status", 0, "plain", time, time, result=dict(zip(checker.GRAPH_FIELDS, values, strict=True)))


def find_failed_checks(*operations):
    history = [
        Operation("settings", 0, "", 0, result={"history_window": None}),
        *(
            Operation("batch", batch, "plain", time, time, result={"offset": offset})
            for batch, (time, offset) in enumerate(TIMES_AND_OFFSETS)
        ),
        Operation("fault", "fork_log storage-0", "", 10, 100, result={"injected_at": 20 + ABSENCE_SECONDS}),
        create_status(99, 2, 30, range(6)),
        *operations,
    ]
    verdicts = checker.check_history(history, [checker.check_saved_events, checker.check_version_tags])
    return {name for name, verdict in verdicts.items() if verdict.violations}


def create_rollback(*contents):
    return create_status(70, 1, 20, *contents), create_status(101, 3, 20, *contents)


@pytest.mark.parametrize("batches", [[0, 1, 5], [0, 1, 2, 5], [0, 1, 2, 3, 5], range(6)])
def test_rollback_may_lack_the_last_writes_before_the_restart(batches):
    assert find_failed_checks(*create_rollback(batches)) == set()


@pytest.mark.parametrize(
    ("batches", "user_count"),
    [([0, 5], 3), ([0, 1, 2], 3), ([0, 1, 2, 4, 5], 3), ([0, 1, 5, 2], 1), ([0, 1, 2, 2, 5], 3)],
    ids=["before the fault", "after the restart", "before a kept batch", "partial", "counted twice"],
)
def test_rollback_must_have_every_other_write_once(batches, user_count):
    assert find_failed_checks(*create_rollback(batches, user_count)) == {"saved_events"}


@pytest.mark.parametrize("log_offset", [21, 30, 40])
def test_new_graph_must_have_the_salvaged_writes(log_offset):
    build = create_status(102, 4, log_offset, [0, 1, 2, 5])
    assert find_failed_checks(*create_rollback([0, 1, 2, 5]), build) == {"saved_events"}


@pytest.mark.parametrize(
    ("batch", "groups", "is_valid"), [(2, [2], True), (2, [], False), (3, [], True), (3, [3], False)]
)
def test_responses_must_agree_with_the_restored_graph(batch, groups, is_valid):
    read = Operation("batch_neighbors", batch, "plain", 102, 102, result={"version": 3, "groups": groups})
    assert (not find_failed_checks(*create_rollback([0, 1, 2, 5]), read)) == is_valid
