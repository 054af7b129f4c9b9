"""Checks a history against docs/guarantees.md, using only the recorder's clock.

Each check yields (operation, is_valid) for every operation that its guarantee constrains.
"""

import bisect
import functools
import itertools
import math
from typing import NamedTuple

from coengage.publication.switch import REASSIGNMENT_TIMEOUT
from tests.faults import dataset
from tests.faults.history import get_setting, group_by_key, select_successes
from tests.faults.periods import (
    SERVING_ROLES,
    compute_overlap,
    excuse_stalls,
    find_excused_periods,
    list_targets,
    select_faults,
)

_RECOMMENDATION_KINDS = ("u2i2i", "candidates", "pool", "visitor_pool", "active_cluster")
_DIRECTIVE_READ_KINDS = ("hideable", "hideable_seed", "filtered", "deleted_user", "deletion_peer")
_CONTENT_KINDS = ("with_seen", "excluding", "limited", "live_list", "dated_seeds", "trending")
READ_KINDS = (
    *_RECOMMENDATION_KINDS,
    *_DIRECTIVE_READ_KINDS,
    *_CONTENT_KINDS,
    "similar",
    "imported_similar",
    "batch_neighbors",
)
_EVENT_KINDS = (
    "import",
    "load",
    "base",
    "batch",
    "live",
    "delete",
    "dated",
    "delete_dated",
    "retract",
    "filler",
    "flood",
    "witness_history",
    "witness_events",
    "wrap",
)
WRITE_KINDS = (*_EVENT_KINDS, "hide", "unhide", "stock", "unstock", "repeat", "sellers")
_REMOVED_KINDS = {"delete": "batch", "delete_dated": "dated", "retract": "dated"}  # By the kind that removes them.
GRAPH_FIELDS = ("version", "log_offset", "event_count", "event_checksum")
_ACTIVE_SECONDS = 60
_CONCURRENCY_SECONDS = 0.3  # Writes of one ID that arrive within this time may be saved in any order.
_LEASE_SECONDS = 5
_MIN_LIST_SHARE = 0.15  # Below it, the status reports a problem, and an item's list may be empty.
_UNREADY_DELAYS = {
    "partition_node": _LEASE_SECONDS,
    "partition_from_storage": _LEASE_SECONDS,
    "start_server_alone": 0,
    "start_server_without_controllers": 0,
}
_MIN_LIBRARY_FAILURE_SECONDS = 9.9  # Its default timeout, less the error of the event loop's cached time.
_CHECKSUM_MODULUS = 1 << 64
_MAX_SEARCH_SIZE = 1 << 21  # A version fails if this many partial sums of its ambiguous writes don't explain it.


class Write(NamedTuple):
    """All attempts to save one batch. It was first saved at an offset from `lowest` to `highest`, which is
    infinite if no attempt was acknowledged. `effect` is what it adds to `event_count` and `event_checksum`."""

    lowest: int
    highest: float
    effect: tuple
    attempts: list


class RunningMaximum:
    """The highest value of the result field `name` that clients had received, by time."""

    def __init__(self, operations, name):
        ordered = sorted(operations, key=lambda operation: operation.end)
        self._times = [-math.inf, *(operation.end for operation in ordered), math.inf]
        self._values = list(itertools.accumulate((operation.result[name] for operation in ordered), max, initial=0))

    def get_value(self, time):
        return self._values[bisect.bisect_left(self._times, time) - 1]

    def find_time_above(self, value):
        return self._times[bisect.bisect_right(self._values, value)]

    def find_last_time_up_to(self, value):
        return self._times[bisect.bisect_right(self._values, value) - 1]


def get_statuses(history):
    return [status for status in select_successes(history, "status") if status.result["version"]]


def get_log_offsets(history):
    return {status.result["version"]: status.result["log_offset"] for status in get_statuses(history)}


def _find_overpruned_versions(history):
    results = (status.result for status in get_statuses(history))
    return {result["version"] for result in results if result.get("replicated_list_share", 1) < _MIN_LIST_SHARE}


def _get_graph(status):
    return tuple(status.result[name] for name in GRAPH_FIELDS)


def _select_distinct_statuses(history):
    return {_get_graph(status): status for status in get_statuses(history)}.values()


def _compute_effect(attempt):
    if attempt.kind in ("import", "load"):  # These events are not from `dataset`, so the key has their effect.
        return attempt.key
    return _compute_dataset_effect(attempt.kind, attempt.key)


@functools.cache
def _compute_dataset_effect(kind, key):
    generators = {
        "base": lambda _: dataset.generate_base_events(),
        "filler": lambda _: dataset.generate_filler_events(),
        "flood": dataset.generate_flood_events,
        "witness_history": dataset.generate_witness_history,
        "witness_events": dataset.generate_witness_events,
        "wrap": dataset.generate_wrap_events,
        "batch": dataset.generate_batch_events,
        "live": dataset.generate_live_events,
        "delete": dataset.generate_deletable_events,
        **dict.fromkeys(("dated", "delete_dated", "retract"), dataset.generate_dated_events),
    }
    events, sign = generators[kind](key), -1 if kind in _REMOVED_KINDS else 1
    return sign * len(events), sign * dataset.compute_checksum(events)


def collect_writes(history):
    """Return a Write by kind and key. One call of the library can send several attempts."""
    offsets, writes = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset"), {}
    for kind in _EVENT_KINDS:
        for key, attempts in group_by_key(history, kind).items():
            highest = min((attempt.result["offset"] for attempt in attempts if attempt.result), default=math.inf)
            is_exact = attempts[0].client == "plain" and attempts[0].result
            lowest = highest if is_exact else offsets.get_value(attempts[0].start) + 1
            writes[kind, key] = Write(lowest, highest, _compute_effect(attempts[0]), attempts)
    return writes


def _add_effects(effects):
    return sum(count for count, _ in effects), sum(checksum for _, checksum in effects) % _CHECKSUM_MODULUS


def compute_remainder(status, writes):
    """Return the count and checksum that a version has beyond the `writes` acknowledged up to its offset."""
    _, log_offset, event_count, event_checksum = _get_graph(status)
    count, checksum = _add_effects([write.effect for write in writes if write.highest <= log_offset])
    return _add_effects([(event_count, int(event_checksum, 16)), (-count, -checksum)])


def _has_subset_sum(effects, total):
    """Search by meeting in the middle, and stop at the first prefix of `effects` that has such a subset."""
    sums, remainders = {(0, 0)}, {total}
    deleted_count = -sum(count for count, _ in effects if count < 0)
    for index, (count, checksum) in enumerate(effects):
        if not sums.isdisjoint(remainders) or len(sums) + len(remainders) > _MAX_SEARCH_SIZE:
            break
        values, sign = (remainders, -1) if index % 2 else (sums, 1)
        new_values = [_add_effects([value, (sign * count, sign * checksum)]) for value in values]
        values.update(value for value in new_values if -deleted_count <= value[0] <= total[0] + deleted_count)
    return not sums.isdisjoint(remainders)


def _rank_ambiguity(write):
    """The load generator has the most ambiguous writes. Its earliest are the likeliest to precede a cut."""
    return write.attempts[0].kind == "load", write.attempts[0].start


def check_saved_events(history):
    """A version holds each write acknowledged up to its offset once, and each ambiguous write whole or not at all."""
    if get_setting(history, "history_window"):
        yield from _check_window_counts(history)
        return
    overpruned_versions = _find_overpruned_versions(history)
    unsaved = {
        ("batch", read.key)
        for read in select_successes(history, "abandoned_batch")
        if not read.result["count"] and read.result["version"] not in overpruned_versions
    }
    writes = [write for key, write in collect_writes(history).items() if key not in unsaved]
    for status in _select_distinct_statuses(history):
        log_offset, remainder = status.result["log_offset"], compute_remainder(status, writes)
        ambiguous = [write for write in writes if write.lowest <= log_offset < write.highest]
        yield status, _has_subset_sum([write.effect for write in sorted(ambiguous, key=_rank_ambiguity)], remainder)


def _find_windows(history):
    """Return by `log_offset` the previous cut, and a time after which every acknowledgement is in the window."""
    offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset")
    served_offsets = RunningMaximum(get_statuses(history), "log_offset")
    window, windows = get_setting(history, "history_window") or math.inf, {}
    log_offsets = sorted({status.result["log_offset"] for status in get_statuses(history)})
    for previous_offset, log_offset in itertools.pairwise([0, *log_offsets]):
        latest_cut_time = min(offsets.find_time_above(log_offset), served_offsets.find_time_above(log_offset - 1))
        windows[log_offset] = previous_offset, latest_cut_time - window
    return windows


def _must_be_read(write, log_offset, windows):
    previous_offset, start_time = windows[log_offset]
    return any(
        attempt.result["offset"] > previous_offset or attempt.start > start_time
        for attempt in write.attempts
        if attempt.result and attempt.result["offset"] <= log_offset
    )


def _check_window_counts(history):
    """Clients don't know the exact start of a history window, so `event_count` is bounded from both sides."""
    writes, windows = collect_writes(history), _find_windows(history)
    for status in _select_distinct_statuses(history):
        log_offset = status.result["log_offset"]
        possible = {key: write for key, write in writes.items() if write.lowest <= log_offset}
        required = {key for key, write in possible.items() if _must_be_read(write, log_offset, windows)}
        min_count = sum(
            write.effect[0]
            for (kind, key), write in possible.items()
            if (_REMOVED_KINDS.get(kind, kind), key) in required
        )
        max_count = sum(write.effect[0] for write in possible.values() if write.effect[0] > 0)
        yield status, min_count <= status.result["event_count"] <= max_count


def check_offsets(history):
    """Offsets grow in real time."""
    writes = select_successes(history, *WRITE_KINDS)
    offsets = RunningMaximum(writes, "offset")
    for write in writes:
        yield write, offsets.get_value(write.start) < write.result["offset"]


def check_write_ids(history):
    """All acknowledgements of one write ID have the same offset."""
    offsets = {}
    for write in select_successes(history, "identified_write"):
        yield write, write.result["offset"] == offsets.setdefault(write.key, write.result["offset"])


def compute_publication_delays(history):
    """Yield each acknowledged write, and the seconds until a status showed it in a version (infinite if none did)."""
    served_offsets = RunningMaximum(get_statuses(history), "log_offset")
    for write in select_successes(history, *WRITE_KINDS):
        yield write, served_offsets.find_time_above(write.result["offset"] - 1) - write.end


def check_publication(history):
    """A write is published within build.freshness_deadline, not counting the time of faults."""
    periods, deadline = find_excused_periods(history), get_setting(history, "freshness_deadline")
    for write, delay in compute_publication_delays(history):
        yield write, math.isfinite(delay) and delay - compute_overlap(periods, write.end, write.end + delay) <= deadline


def find_versions_without_base(history):
    """Return the versions that may precede the base events, or whose history window or pruning may have left them."""
    base, windows = collect_writes(history)["base", 0], _find_windows(history)
    return _find_overpruned_versions(history) | {
        version for version, offset in get_log_offsets(history).items() if not _must_be_read(base, offset, windows)
    }


def check_single_version(history):
    """A list stays within its group, and is the same in every response of its version."""
    first_results, versions_without_base = {}, find_versions_without_base(history)
    for read in select_successes(history, "u2i2i", "similar", "imported_similar"):
        digest = first_results.setdefault((read.kind, read.key, read.result["version"]), read.result["digest"])
        is_in_group = read.kind == "imported_similar" or read.result["groups"] == [read.key]
        is_unknown_id = read.result["version"] in versions_without_base and not read.result["count"]
        yield read, (is_in_group or is_unknown_id) and read.result["digest"] == digest
    for status in get_statuses(history):
        yield status, _get_graph(status) == first_results.setdefault(status.result["version"], _get_graph(status))


def check_full_responses(history):
    versions_without_base = find_versions_without_base(history)
    for read in select_successes(history, "candidates"):
        if read.result["version"] not in versions_without_base:
            yield read, read.result["count"] == 200


def check_version_tags(history):
    """A batch's item has neighbors exactly if the tagged version has read that batch."""
    writes, log_offsets, windows = collect_writes(history), get_log_offsets(history), _find_windows(history)
    overpruned_versions = _find_overpruned_versions(history)
    for read in select_successes(history, "batch_neighbors"):
        if log_offset := log_offsets.get(read.result["version"]):
            if log_offset < writes["batch", read.key].lowest:
                yield read, read.result["groups"] == []
            elif read.result["version"] in overpruned_versions:
                yield read, set(read.result["groups"]) <= {read.key % dataset.GROUP_COUNT}
            elif _must_be_read(writes["batch", read.key], log_offset, windows):
                yield read, read.result["groups"] == [read.key % dataset.GROUP_COUNT]


def check_monotonic_versions(history):
    """A plain request gets at least the version that any client has seen, and the library at least its own."""
    reads = select_successes(history, *READ_KINDS) + get_statuses(history)
    seen_versions = {
        "plain": RunningMaximum(reads + select_successes(history, "rollback"), "version"),
        "library": RunningMaximum([read for read in reads if read.client == "library"], "version"),
    }
    for read in reads:
        yield read, read.result["version"] >= seen_versions[read.client].get_value(read.start)


def must_reflect(read, write):
    return read.start > write.end + dataset.POOL_MAX_LAG and not read.result.get("pool_degraded")


def _select_active_reads(history, kind):
    """Return the reads of `kind` for which the user of their live events must be in the pool."""
    writes = {key: attempts[-1] for key, attempts in group_by_key(history, "live").items()}
    return [
        read
        for read in select_successes(history, kind)
        if must_reflect(read, writes[read.key]) and read.end < writes[read.key].start + _ACTIVE_SECONDS
    ]


def check_pool(history):
    for read in _select_active_reads(history, "pool"):
        yield read, read.result["has_item"]


def check_broadcast(history):
    """On every server, a visitor of an active user's cluster gets that user's item."""
    clusters = {
        (read.key, read.result["version"], read.result["cluster"])
        for read in _select_active_reads(history, "active_cluster")
    }
    for read in _select_active_reads(history, "visitor_pool"):
        if (read.key, read.result["version"], read.result["cluster"]) in clusters:
            yield read, read.result["has_item"]


def compute_min_ages(history, reads):
    """A version's cut precedes the acknowledgement of any higher offset, which bounds its age from below."""
    offsets, log_offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset"), get_log_offsets(history)
    for read in reads:
        yield read, read.start - offsets.find_time_above(log_offsets.get(read.result["version"], math.inf))


def check_staleness(history):
    """A response from a stale graph is flagged. With stale_policy="refuse", there is no such response."""
    stale_after, is_refused = get_setting(history, "stale_after"), get_setting(history, "stale_policy") == "refuse"
    for read, min_age in compute_min_ages(history, select_successes(history, *READ_KINDS)):
        if min_age > stale_after or (is_refused and read.result["stale"]):
            yield read, read.result["stale"] and not is_refused
    for operation in history:
        if "stale_after" in operation.error:
            yield operation, is_refused


def _group_directives(history, *kinds):
    return group_by_key(sorted(history, key=lambda operation: operation.start), *kinds)


def _must_precede(write, later_write):
    return (write.sent_at or write.end) + _CONCURRENCY_SECONDS <= later_write.start


def check_write_order(history):
    """A write that waits in a server is not saved after an opposite one that arrived later."""
    for kinds in (("hide", "unhide"), ("stock", "unstock")):
        for directives in _group_directives(history, *kinds).values():
            for index, write in enumerate(directives):
                for later in directives[index + 1 :]:
                    if later.start > write.end:
                        break
                    if later.result and later.kind != write.kind and _must_precede(write, later):
                        yield write, not write.result or write.result["offset"] < later.result["offset"]


def _find_directive_in_force(directives, read):
    """Return the kind of the last directive before `read`, or None if an opposite one could be in force."""
    count = bisect.bisect_left(directives, read.end, key=lambda directive: directive.start)
    last = directives[count - 1]
    if count == 0 or not last.result or not must_reflect(read, last):
        return None
    for other in directives[: count - 1]:
        was_acknowledged = other.result and other.end <= last.start
        if other.kind != last.kind and not was_acknowledged and not _must_precede(other, last):
            return None
    return last.kind


def check_hidden_items(history):
    directives, versions_without_base = (
        _group_directives(history, "hide", "unhide"),
        find_versions_without_base(history),
    )
    for read in select_successes(history, *READ_KINDS):
        present_items = set(read.result["hideable"])
        # Only the "hideable" request lists every item that is not hidden.
        for item in directives.keys() if read.kind == "hideable" else directives.keys() & present_items:
            kind = _find_directive_in_force(directives[item], read)
            if kind == "hide" or (kind and read.result["version"] not in versions_without_base):
                yield read, (item in present_items) == (kind == "unhide")


def check_filters(history):
    """A filtered response has no item that is out of stock, and every stocked item that is not hidden."""
    updates, hides = _group_directives(history, "stock", "unstock"), _group_directives(history, "hide", "unhide")
    versions_without_base = find_versions_without_base(history)

    def is_visible(item, read):
        was_never_hidden = item not in hides or hides[item][0].start > read.end
        return was_never_hidden or _find_directive_in_force(hides[item], read) == "unhide"

    for read in select_successes(history, "filtered"):
        yield read, set(read.result["groups"]) <= {-1}  # The items of the groups have no attributes.
        for item, item_updates in updates.items():
            kind = _find_directive_in_force(item_updates, read)
            if kind == "unstock" or (
                kind and is_visible(item, read) and read.result["version"] not in versions_without_base
            ):
                yield read, (item in read.result["hideable"]) == (kind == "stock")


def check_deleted_users(history):
    deletions = group_by_key(history, "delete")
    for read in select_successes(history, "deleted_user"):
        if must_reflect(read, deletions[read.key][-1]):
            yield read, read.result["count"] == 0


def check_deleted_ids(history):
    """No response names a deleted user, or the item that only that user engaged with."""
    deletions = {deletion.key: deletion for deletion in select_successes(history, "delete")}
    for read in select_successes(history, *READ_KINDS, "example_user"):
        if read.result["deletable"] or read.kind == "deletion_peer":
            batches = deletions.keys() & read.result["deletable"]
            yield read, not any(must_reflect(read, deletions[batch]) for batch in batches)


def check_shard_isolation(history):
    """With one shard down, the remaining servers answer the other shards' users."""
    faults, responsiveness = select_faults(history, SERVING_ROLES), []
    for fault in faults:
        if "lost_slots" not in fault.result or count_overlaps(fault, faults):
            continue
        start_time, lost_slots = fault.result["injected_at"], range(*fault.result["lost_slots"])
        for read in history:
            is_served = read.endpoint in fault.result["remaining_endpoints"] and "stale_after" not in read.error
            is_during_fault = start_time < read.start and read.end < start_time + fault.result["duration"]
            if read.kind in ("u2i2i", "candidates") and is_served and is_during_fault:
                if dataset.hash_text(f"user-{read.key}-0") >> 56 not in lost_slots:
                    responsiveness.append((read, read.status != 0))
                    if read.status:
                        yield read, read.status == 200
                elif read.result:  # The remaining servers have taken the shard over.
                    is_lent = read.end > start_time + REASSIGNMENT_TIMEOUT
                    yield read, is_lent or read.result["version"] > fault.result["version"]
    yield from excuse_stalls(history, responsiveness)


def count_overlaps(fault, faults):
    return sum(other is not fault and other.start < fault.end and fault.start < other.end for other in faults)


def check_refusals(history):
    """The only error is 503 with Retry-After, apart from a refused rollback."""
    for operation in history:
        if operation.status and operation.error and (operation.kind, operation.status) != ("rollback", 409):
            yield operation, operation.status == 503 and not operation.error.startswith("no Retry-After")


def _find_unready_periods(history):
    """Yield (server name, start, end) for each server that has no lease, or that started without another shard."""
    for fault in select_successes(history, "fault"):
        for fault_name, node_name in list_targets(fault):
            if fault_name in _UNREADY_DELAYS:
                start_time = fault.result["injected_at"]
                yield node_name, start_time + _UNREADY_DELAYS[fault_name], start_time + fault.result["duration"]


def check_readiness(history):
    """/readyz fails before the first version, and in the periods of `_find_unready_periods`."""
    probes = group_by_key(history, "readiness")
    statuses = select_successes(history, "status")
    empty_statuses = itertools.takewhile(lambda status: not status.result["version"], statuses)
    empty_time = max((status.start for status in empty_statuses), default=0)
    for name, start_time, end_time in [*((name, 0, empty_time) for name in probes), *_find_unready_periods(history)]:
        for probe in probes.get(name, []):
            if probe.status and start_time < probe.start and probe.end < end_time:
                yield probe, probe.status == 503


def check_library_retries(history):
    """Only an overload lets the library give up before its timeout."""
    for call in history:
        if call.client == "library" and call.kind != "load":
            is_early = call.result is None and call.end - call.start < _MIN_LIBRARY_FAILURE_SECONDS
            yield call, not is_early or "overloaded" in call.error
