"""Checks of request options, of lists with live entries, and of the events that rollbacks and removals leave."""

import itertools
import math
from collections import Counter

from tests.faults import dataset
from tests.faults.checker import (
    READ_KINDS,
    find_versions_without_base,
    get_log_offsets,
    get_statuses,
    must_reflect,
)
from tests.faults.history import get_setting, group_by_key, select_successes
from tests.faults.periods import MAX_RECOVERY_SECONDS, Period, has_overlap


def _select_reads_with_base(history, *kinds):
    versions = find_versions_without_base(history)
    return [read for read in select_successes(history, *kinds) if read.result["version"] not in versions]


def check_request_options(history):
    """Responses follow `exclude_seen`, `exclude_items` and `max_per_value`."""
    for read in _select_reads_with_base(history, "u2i2i", "candidates", "with_seen"):
        yield read, (read.key in read.result["seen_groups"]) == (read.kind == "with_seen")
    for read in select_successes(history, "excluding"):
        yield read, read.key not in map(dataset.get_seller, read.result["hideable"])
    for read in select_successes(history, "limited"):
        yield read, max(Counter(map(dataset.get_seller, read.result["hideable"])).values(), default=0) <= read.key


def check_groups(history):
    """Lists with live entries, and the U2I2I items of a default response, stay within their group."""
    for read in _select_reads_with_base(history, "live_list"):
        yield read, read.result["groups"] == [read.key % dataset.GROUP_COUNT]
    for read in _select_reads_with_base(history, "candidates"):
        yield read, read.result["u2i2i_groups"] == [read.key]


def _find_change_periods(history):
    """Return by group the periods in which a write may have reached only some servers."""
    periods = {group: [] for group in range(dataset.GROUP_COUNT)}
    for write in history:
        if write.kind in ("live", "delete", "repeat"):
            group = (write.key // 2 if write.kind == "live" else write.key) % dataset.GROUP_COUNT
            delay = dataset.POOL_MAX_LAG if write.result or not write.sent_at else MAX_RECOVERY_SECONDS
            periods[group].append(Period(write.start, write.end + delay))
    return periods


def check_replicas(history):
    """While a group gets no write, all servers list the same items for it, live entries included."""
    periods = _find_change_periods(history)
    # A later replay omits the events that have left the pool window.
    first_write_time = min((write.start for write in history if write.kind == "live"), default=math.inf)
    expiry_time = first_write_time + get_setting(history, "pool_window")
    for key, attempts in group_by_key(history, "live_list").items():
        reads = [read for read in attempts if read.result and not read.result["pool_degraded"]]
        for first, second in itertools.pairwise(reads):
            start_time, end_time = min(first.start, second.start), max(first.end, second.end)
            is_changing = has_overlap(periods[key % dataset.GROUP_COUNT], start_time, end_time)
            if first.result["version"] == second.result["version"] and end_time < expiry_time and not is_changing:
                yield second, first.result["set_digest"] == second.result["set_digest"]


def check_rollbacks(history):
    """A rollback publishes the graph that preceded the current one, and nothing else publishes an older graph."""
    attempts, log_offsets = [attempt for attempt in history if attempt.kind == "rollback"], get_log_offsets(history)
    rollbacks = {attempt.result["version"]: attempt for attempt in attempts if attempt.result}
    log_offsets = {version: rollback.result["log_offset"] for version, rollback in rollbacks.items()} | log_offsets
    versions = sorted({*log_offsets, *(read.result["version"] for read in select_successes(history, *READ_KINDS))})
    for version, rollback in rollbacks.items():
        earlier_offsets = (log_offsets.get(earlier) for earlier in versions if earlier < version)
        graphs = [offset for offset, _ in itertools.groupby(earlier_offsets)][-2:]
        if None not in graphs:  # No status has shown such a version.
            is_previous = len(graphs) == 2 and rollback.result["log_offset"] == graphs[0]
            yield rollback, is_previous and log_offsets[version] == graphs[0]
    unconfirmed = [attempt for attempt in attempts if not attempt.result and "cannot roll back" not in attempt.error]
    first_statuses = {status.result["version"]: status for status in reversed(get_statuses(history))}
    for previous, version in itertools.pairwise(sorted(log_offsets)):
        if log_offsets[version] < log_offsets[previous] and version not in rollbacks:
            status = first_statuses[version]
            yield status, bool(unconfirmed) and unconfirmed.pop(0).start < status.end


def check_removals(history):
    """A current event is a seed until its retraction or its user's deletion, and afterwards in no response."""
    writes, log_offsets = select_successes(history, "dated"), get_log_offsets(history)
    removals = {
        dataset.parse_dated_key(key)[1]: attempts
        for key, attempts in group_by_key(history, "retract", "delete_dated").items()
    }

    def is_removed(timestamp, read):
        if timestamp not in removals or not (removal := removals[timestamp][-1]).result:
            return False
        if removal.kind == "retract":
            return log_offsets.get(read.result["version"], 0) >= removal.result["offset"]
        return must_reflect(read, removal)

    for read in select_successes(history, *READ_KINDS):
        if read.result["dated"]:
            yield read, not any(is_removed(timestamp, read) for timestamp in read.result["dated"])
    reads = group_by_key(_select_reads_with_base(history, "dated_seeds"), "dated_seeds")
    has_window = get_setting(history, "history_window")
    for write in writes:
        index, timestamp = dataset.parse_dated_key(write.key)
        removal_time = removals[timestamp][0].start if timestamp in removals else math.inf
        for read in reads.get(index, []):
            if must_reflect(read, write) and read.end < removal_time:
                log_offset = log_offsets.get(read.result["version"])
                if log_offset and log_offset < write.result["offset"]:
                    yield read, 0 in read.result["dated"]
                elif log_offset and not has_window:
                    yield read, timestamp in read.result["dated"]
