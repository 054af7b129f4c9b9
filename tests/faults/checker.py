"""Checks a history against docs/guarantees.md, using only the recorder's clock.

Each check yields (operation, is_valid) for every operation that its guarantee constrains.
"""

import bisect
import itertools
import math
from typing import NamedTuple

from tests.faults import dataset
from tests.faults.history import group_by_key, select_successes

_RECOMMENDATION_KINDS = ("u2i2i", "candidates", "pool", "hideable", "deleted_user")
READ_KINDS = (*_RECOMMENDATION_KINDS, "similar", "batch_neighbors")
WRITE_KINDS = ("base", "batch", "live", "delete", "hide", "unhide")
_ACTIVE_SECONDS = 60
_MAX_WRITE_DELAY = 60  # A failed directive is assumed to take effect within this time, or never.
_CHECKSUM_MODULUS = 1 << 64


class Verdict(NamedTuple):
    checked_count: int
    violations: list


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


def get_statuses(history):
    return [status for status in select_successes(history, "status") if status.result["version"]]


def _get_log_offsets(history):
    return {status.result["version"]: status.result["log_offset"] for status in get_statuses(history)}


def _compute_effect(kind, key):
    """Return what a write adds to `event_count` and `event_checksum`."""
    if kind == "delete":
        events = dataset.generate_batch_events(key, user_count=1)
        return -len(events), -dataset.compute_checksum(events)
    generators = {"batch": dataset.generate_batch_events, "live": dataset.generate_live_events}
    events = dataset.generate_base_events() if kind == "base" else generators[kind](key)
    return len(events), dataset.compute_checksum(events)


def _get_offset_range(attempts, offsets):
    """Return bounds on the offset at which a write was first saved. The library can send several attempts."""
    highest = attempts[-1].result["offset"] if attempts[-1].result else math.inf
    is_exact = len(attempts) == 1 and attempts[0].client == "plain" and attempts[0].result
    return highest if is_exact else offsets.get_value(attempts[0].start) + 1, highest


def _add_effects(effects):
    return sum(count for count, _ in effects), sum(checksum for _, checksum in effects) % _CHECKSUM_MODULUS


def check_saved_events(history):
    """A version holds each write acknowledged up to its offset once, and each ambiguous write whole or not at all."""
    offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset")
    unsaved = {("batch", read.key) for read in select_successes(history, "abandoned_batch") if not read.result["count"]}
    writes = [
        (*_get_offset_range(attempts, offsets), _compute_effect(kind, key))
        for kind in ("base", "batch", "live", "delete")
        for key, attempts in group_by_key(history, kind).items()
        if (kind, key) not in unsaved
    ]
    for status in {tuple(status.result.values()): status for status in get_statuses(history)}.values():
        log_offset = status.result["log_offset"]
        totals = {_add_effects([effect for _, highest, effect in writes if highest <= log_offset])}
        remainders = {(status.result["event_count"], int(status.result["event_checksum"], 16))}
        ambiguous_effects = [effect for lowest, highest, effect in writes if lowest <= log_offset < highest]
        # Meet-in-the-middle search for a subset of the ambiguous writes.
        for effect in ambiguous_effects[::2]:
            totals |= {_add_effects([total, effect]) for total in totals}
        for count, checksum in ambiguous_effects[1::2]:
            remainders |= {_add_effects([remainder, (-count, -checksum)]) for remainder in remainders}
        yield status, not totals.isdisjoint(remainders)


def check_offsets(history):
    """Offsets grow in real time, and the last version has read every acknowledged event."""
    writes = select_successes(history, *WRITE_KINDS)
    offsets, last_log_offset = RunningMaximum(writes, "offset"), max(_get_log_offsets(history).values(), default=0)
    for write in writes:
        yield write, offsets.get_value(write.start) < write.result["offset"] <= last_log_offset


def check_single_version(history):
    """A list stays within its group, and is the same in every response of its version."""
    first_results = {}
    for read in select_successes(history, "u2i2i", "similar"):
        digest = first_results.setdefault((read.kind, read.key, read.result["version"]), read.result["digest"])
        yield read, read.result["groups"] == [read.key] and read.result["digest"] == digest
    for status in get_statuses(history):
        yield status, status.result == first_results.setdefault(status.result["version"], status.result)


def check_full_responses(history):
    for read in select_successes(history, "candidates"):
        yield read, read.result["count"] == 200


def check_version_tags(history):
    """A batch's item has neighbors exactly if the tagged version has read that batch."""
    offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset")
    log_offsets, batches = _get_log_offsets(history), group_by_key(history, "batch")
    for read in select_successes(history, "batch_neighbors"):
        lowest, highest = _get_offset_range(batches[read.key], offsets)
        log_offset = log_offsets.get(read.result["version"])
        if log_offset is not None and not lowest <= log_offset < highest:
            yield read, read.result["groups"] == ([read.key % dataset.GROUP_COUNT] if highest <= log_offset else [])


def check_monotonic_versions(history):
    """A plain request gets at least the version that any client has seen, and the library at least its own."""
    reads = select_successes(history, *READ_KINDS) + get_statuses(history)
    seen_versions = {
        "plain": RunningMaximum(reads + select_successes(history, "rollback"), "version"),
        "library": RunningMaximum([read for read in reads if read.client == "library"], "version"),
    }
    for read in reads:
        yield read, read.result["version"] >= seen_versions[read.client].get_value(read.start)


def _must_reflect(read, write):
    return read.start > write.end + dataset.POOL_MAX_LAG and not read.result["pool_degraded"]


def check_pool(history):
    writes = group_by_key(history, "live")
    for read in select_successes(history, "pool"):
        attempts = writes[read.key]
        if _must_reflect(read, attempts[-1]) and read.end < attempts[-1].start + _ACTIVE_SECONDS:
            yield read, read.result["has_item"]


def check_staleness(history):
    """A version's cut precedes the acknowledgement of any higher offset, which bounds its age from below."""
    offsets, log_offsets = RunningMaximum(select_successes(history, *WRITE_KINDS), "offset"), _get_log_offsets(history)
    for read in select_successes(history, *READ_KINDS):
        latest_cut_time = offsets.find_time_above(log_offsets.get(read.result["version"], math.inf))
        if read.start > latest_cut_time + dataset.STALE_AFTER:
            yield read, read.result["stale"]


def _find_directive_in_force(directives, read):
    """Return the kind of the last directive before `read`, or None if an opposite one could be in force."""
    count = bisect.bisect_left(directives, read.end, key=lambda directive: directive.start)
    last = directives[count - 1]
    if count == 0 or not last.result or not _must_reflect(read, last):
        return None
    recent = itertools.takewhile(lambda other: other.end > last.start - _MAX_WRITE_DELAY, directives[count - 1 :: -1])
    return None if any(other.kind != last.kind and not other.result for other in recent) else last.kind


def check_hidden_items(history):
    directives = group_by_key(history, "hide", "unhide")
    for read in select_successes(history, "hideable", "candidates"):
        present_items = set(read.result["hideable"])
        # Only the "hideable" request lists every item that is not hidden.
        for item in directives.keys() if read.kind == "hideable" else directives.keys() & present_items:
            if kind := _find_directive_in_force(directives[item], read):
                yield read, (item in present_items) == (kind == "unhide")


def check_deleted_users(history):
    deletions = group_by_key(history, "delete")
    for read in select_successes(history, "deleted_user"):
        if _must_reflect(read, deletions[read.key][-1]):
            yield read, read.result["count"] == 0


def check_refusals(history):
    """The only error is 503 with Retry-After, apart from a refused rollback."""
    for operation in history:
        if operation.status >= 400 and (operation.kind, operation.status) != ("rollback", 409):
            yield operation, operation.status == 503 and not operation.error.startswith("no Retry-After")


_CHECKS = (
    *(check_saved_events, check_offsets, check_single_version, check_version_tags, check_monotonic_versions),
    *(check_full_responses, check_pool, check_staleness, check_hidden_items, check_deleted_users, check_refusals),
)


def check_history(history):
    """Return a Verdict for each check, by name."""
    verdicts = {}
    for check in _CHECKS:
        outcomes = list(check(history))
        violations = [operation for operation, is_valid in outcomes if not is_valid]
        verdicts[check.__name__.removeprefix("check_")] = Verdict(len(outcomes), violations)
    return verdicts
