"""The intervals of cluster time that no monotonic clock has confirmed: steps, and changes of the leader's machine.

They don't count toward an event's age, so that no step of the clocks makes log.retention delete it early.
"""

from typing import Literal, Self

import msgspec

from coengage.core.clock import read_boot_id, read_clock
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.transport.cluster_clock import ClusterClock

CLOCK_GAPS_KEY = "/log/clock-gaps"
_TOLERANCE_MS = 1000  # For the round trips of the cluster clock, and for drift between two writes.
_WRITE_INTERVAL = 30.0
_MAX_GAP_COUNT = 256


class ClockGaps(msgspec.Struct, frozen=True):
    time_ms: int  # The cluster time at `clock_time`.
    boot_id: str
    clock_time: float  # Of `read_clock`, on the machine with `boot_id`.
    gaps: tuple[tuple[int, int], ...] = ()  # (start_ms, end_ms), ascending and disjoint.
    format_version: Literal[1] = 1

    def advance_time(self, time_ms: int, boot_id: str, clock_time: float) -> Self:
        elapsed_ms = max(int(1000 * (clock_time - self.clock_time)), 0) if boot_id == self.boot_id else 0
        confirmed_ms = self.time_ms + elapsed_ms
        gaps = [(start, min(end, time_ms)) for start, end in self.gaps if start < time_ms]
        if time_ms > confirmed_ms + _TOLERANCE_MS:
            gaps.append((confirmed_ms, time_ms))
        if len(gaps) > _MAX_GAP_COUNT:
            gaps[:2] = [(gaps[0][0], gaps[1][1])]
        return type(self)(time_ms, boot_id, clock_time, tuple(gaps))

    def subtract_age(self, age_ms: float) -> float:
        """Return the cluster time since which `age_ms` of confirmed time have passed."""
        start_time_ms = self.time_ms - age_ms
        for start, end in reversed(self.gaps):
            if end > start_time_ms:
                start_time_ms -= end - start
        return start_time_ms


async def update_clock_gaps(etcd: EtcdClient, leader_condition: Compare, clock: ClusterClock) -> ClockGaps:
    """Return the current state. The first call in a cluster trusts the clock."""
    item = await etcd.get(CLOCK_GAPS_KEY)
    reading = (await clock.read_time()).expiry_ms, read_boot_id(), read_clock()
    stored = msgspec.json.decode(item.value, type=ClockGaps) if item else ClockGaps(*reading)
    current = stored.advance_time(*reading)
    has_changed = (current.gaps, current.boot_id) != (stored.gaps, stored.boot_id)
    is_set_back = current.time_ms - stored.time_ms < 1000 * (current.clock_time - stored.clock_time) - _TOLERANCE_MS
    if not item or has_changed or is_set_back or current.clock_time - stored.clock_time >= _WRITE_INTERVAL:
        is_unchanged = Compare(CLOCK_GAPS_KEY, "mod_revision", "==", item.mod_revision if item else 0)
        put = Put(CLOCK_GAPS_KEY, msgspec.json.encode(current))
        await etcd.txn([leader_condition, is_unchanged], [put], idempotent=True)
    return current
