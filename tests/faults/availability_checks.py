"""Checks that the flags and refusals, which exempt a response from the other checks, have a cause."""

import itertools

from tests.faults import dataset
from tests.faults.checker import READ_KINDS, WRITE_KINDS, RunningMaximum, count_overlaps, get_log_offsets
from tests.faults.history import get_setting, group_by_key, select_successes
from tests.faults.periods import (
    SERVING_ROLES,
    Period,
    excuse_stalls,
    find_excused_periods,
    find_fault_periods,
    has_overlap,
    list_targets,
    select_faults,
)

_SINGLE_NODE_FAULTS = (
    "kill_node",
    "pause_node",
    "slow_node",
    "kill_ingest_process",
    "pause_ingest_process",
    "partition_node",
    "erase_disk",
    "restore_old_disk",
    "corrupt_disk",
)
_OUTAGE_FAULTS = ("kill_node", "pause_node", "partition_node")
_LIVE_USER_KINDS = ("pool", "active_cluster", "live_list", "dated_seeds", "deleted_user")  # Their users have events.
_MAX_FAILOVER_SECONDS = 10  # The library's timeout for reads. It also bounds a gap in ingest.
_MAX_CUT_SECONDS = 3  # A cut reads the clock before the log, and a client gets an acknowledgement after its commit.


def check_availability(history):
    """Without a fault of a storage node or server, every read, write and readiness probe succeeds."""
    periods, kinds = find_excused_periods(history, SERVING_ROLES), (*READ_KINDS, *WRITE_KINDS, "identified_write")
    if not get_setting(history, "has_swaps"):  # See check_swap_capacity.
        kinds += ("readiness",)
    outcomes = [
        (operation, operation.result is not None)
        for operation in history
        if operation.kind in kinds
        and "stale_after" not in operation.error  # See check_staleness.
        and not has_overlap(periods, operation.start, operation.end)
    ]
    yield from excuse_stalls(history, outcomes)


def check_swap_capacity(history):
    """Without a fault of a storage node or server, at least half of the servers are ready.

    The servers read a commit at different times, and so do the probes. So only two consecutive rounds are a violation.
    """
    periods, probes, outcomes = find_excused_periods(history, SERVING_ROLES), group_by_key(history, "readiness"), []
    ordered_probes = (sorted(server_probes, key=lambda probe: probe.start) for server_probes in probes.values())
    for first, second in itertools.pairwise(zip(*ordered_probes, strict=False)):
        if not any(has_overlap(periods, probe.start, probe.end) for probe in first + second):
            ready_count = max(sum(probe.result is not None for probe in group) for group in (first, second))
            outcomes.append((second[0], ready_count >= len(probes) // 2))
    yield from excuse_stalls(history, outcomes)


def check_degradation(history):
    """Without a fault of a storage node or server, only a user with overwritten events gets `pool_degraded`."""
    periods = find_excused_periods(history, SERVING_ROLES)
    wrap_periods = [
        Period(wait.start - dataset.POOL_MAX_LAG, wait.end) for wait in history if wait.kind == "wrap_recovery"
    ]
    reads = [
        read
        for read in select_successes(history, *READ_KINDS)
        if not has_overlap(periods + wrap_periods * (read.kind in _LIVE_USER_KINDS), read.start, read.end)
    ]
    yield from excuse_stalls(history, [(read, not read.result["pool_degraded"]) for read in reads])


def check_freshness(history):
    """Without a fault since its cut, a graph that is younger than stale_after is not flagged."""
    offsets, log_offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset"), get_log_offsets(history)
    periods, stale_after = find_excused_periods(history), get_setting(history, "stale_after")
    for read in select_successes(history, *READ_KINDS):
        if log_offset := log_offsets.get(read.result["version"]):
            cut_time = offsets.find_last_time_up_to(log_offset) - _MAX_CUT_SECONDS
            is_excused = read.result["stale"] and has_overlap(periods, cut_time, read.end)
            if read.end - cut_time < stale_after and not is_excused:
                yield read, not read.result["stale"]


def check_failover(history):
    """The library's reads and writes succeed while one storage node, or one server with a replica, is faulty."""
    faults, has_replicas = select_faults(history, SERVING_ROLES), get_setting(history, "has_replicas")
    calls = [call for call in history if call.client == "library" and "stale_after" not in call.error]
    for fault in faults:
        (name, node_name), *others = (target for target in list_targets(fault) if target[1].startswith(SERVING_ROLES))
        is_redundant = has_replicas or node_name.startswith("storage")
        if is_redundant and name in _SINGLE_NODE_FAULTS and not others and not count_overlaps(fault, faults):
            # A server also affects the swaps that overlap its return.
            end_time = fault.end if get_setting(history, "has_swaps") else fault.result["removed_at"]
            for call in calls:
                if fault.start < call.start < end_time and count_overlaps(call, faults) == 1:
                    yield call, call.result is not None and call.end - call.start < _MAX_FAILOVER_SECONDS


def check_handover(history):
    """No read gets 503 from the SIGTERM to all replicas of a shard until their restart."""
    faults, outcomes = select_faults(history, SERVING_ROLES), []
    reads = [read for read in history if read.kind in READ_KINDS and read.status and "stale_after" not in read.error]
    for fault in faults:
        if fault.key.startswith("stop_shard") and not count_overlaps(fault, faults):
            start_time, end_time = fault.start, fault.result["removed_at"]
            outcomes += [(read, read.status == 200) for read in reads if start_time < read.start < read.end < end_time]
    yield from outcomes if get_setting(history, "has_replicas") else ()


def check_zone_loss(history):
    """The library's reads and writes succeed from the loss of one whole zone until the cluster has recovered."""
    faults = select_faults(history)
    calls = [call for call in history if call.client == "library" and "stale_after" not in call.error]
    for fault in faults:
        if "lost_zone" in fault.result and not count_overlaps(fault, faults):
            for call in calls:
                if fault.start < call.end and call.start < fault.end:
                    yield call, call.result is not None


def check_storage_outage(history):
    """The library's reads succeed while storage nodes, however many, are the only nodes that are down."""
    faults = select_faults(history, SERVING_ROLES)
    reads = [read for read in history if read.client == "library" and read.kind in READ_KINDS]
    for fault in faults:
        if all(name in _OUTAGE_FAULTS and node_name.startswith("storage") for name, node_name in list_targets(fault)):
            for read in reads:
                is_affected = fault.start < read.start < fault.end and count_overlaps(read, faults) == 1
                if is_affected and not count_overlaps(fault, faults) and "stale_after" not in read.error:
                    yield read, read.result is not None


def check_node_exits(history):
    """A node exits by itself only during a fault of its role."""
    for operation in select_successes(history, "node_exits"):
        periods = find_fault_periods(history, (operation.key.partition("-")[0],))
        yield operation, all(has_overlap(periods, time, time) for time in operation.result["times"])
