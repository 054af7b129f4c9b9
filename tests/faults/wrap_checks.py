"""Checks that a wrap of the event ring flags exactly the responses that lack events, until a build that it requests."""

from tests.faults import dataset
from tests.faults.history import select_successes
from tests.faults.periods import (
    MAX_RECOVERY_SECONDS,
    SERVING_ROLES,
    compute_overlap,
    excuse_stalls,
    find_excused_periods,
    has_overlap,
)


def _select_witness_reads(history):
    """Return the reads whose user's only live event was acknowledged over POOL_MAX_LAG earlier."""
    end_times = {write.key: write.end for write in select_successes(history, "witness_events")}
    reads = select_successes(history, "witness")
    return [read for read in reads if read.start > end_times[int(read.key.split(":")[0])] + dataset.POOL_MAX_LAG]


def check_lost_events(history):
    """A response that lacks its user's event has the flag."""
    for read in _select_witness_reads(history):
        if not read.result["has_item"]:
            yield read, read.result["pool_degraded"]


def check_kept_events(history):
    """Without a fault of a storage node or server, a response that has its user's event lacks the flag."""
    periods = find_excused_periods(history, SERVING_ROLES)
    reads = [read for read in _select_witness_reads(history) if not has_overlap(periods, read.start, read.end)]
    outcomes = [(read, not read.result["pool_degraded"]) for read in reads if read.result["has_item"]]
    yield from excuse_stalls(history, outcomes)


def check_wrap_recovery(history):
    """Without a client's request, a version reads the overwritten events, not counting the time of node faults."""
    periods = find_excused_periods([entry for entry in history if entry.key != "delete_after_wrap server-all"])
    for wait in (operation for operation in history if operation.kind == "wrap_recovery"):
        seconds = wait.end - wait.start - compute_overlap(periods, wait.start, wait.end)
        yield wait, wait.result is not None and seconds <= MAX_RECOVERY_SECONDS
