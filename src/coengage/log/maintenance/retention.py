"""The rule of log.retention."""

import math
from collections.abc import Sequence

from coengage.config import Config
from coengage.config.build import EPOCHS_PER_WINDOW
from coengage.core.clock import read_clock
from coengage.etcd.client import Compare, Delete, EtcdClient
from coengage.log.maintenance.clock_gaps import CLOCK_GAPS_KEY, update_clock_gaps
from coengage.log.reader import Window
from coengage.log.segment import Segment
from coengage.transport.cluster_clock import ClusterClock


def get_max_age(config: Config) -> float | None:
    """Return the seconds after which events are deleted, or None if they stay."""
    retention, history_window = config.log.retention, config.build.history_window
    if retention is None or history_window is None:
        return None
    return max(retention, history_window * (1 + 1 / EPOCHS_PER_WINDOW), config.serving.pool_window)


def select_expired_segments(window: Window | None, segments: Sequence[Segment]) -> list[Segment]:
    return [segment for segment in segments if not window.select_segments([segment])] if window else []


class Retention:
    """A segment may span any time, so the oldest one is trimmed once per 1/EPOCHS_PER_WINDOW of the retention."""

    def __init__(self, config: Config, etcd: EtcdClient, leader_condition: Compare, clock: ClusterClock) -> None:
        self._etcd, self._leader_condition, self._clock = etcd, leader_condition, clock
        self._max_age = get_max_age(config)
        self._trim_time = -math.inf
        self._has_cleared_gaps = False

    async def read_window(self, retained_offset: int) -> Window | None:
        """Return the events that are within the retention, or that a build or replay from `retained_offset` reads."""
        if self._max_age is not None:
            gaps = await update_clock_gaps(self._etcd, self._leader_condition, self._clock)
            return Window(retained_offset, gaps.subtract_age(1000 * self._max_age))
        if retained_offset and not self._has_cleared_gaps:  # A storage node passes 0, and may lack log.retention.
            if await self._etcd.get(CLOCK_GAPS_KEY):  # It would be outdated at its next use.
                await self._etcd.txn([self._leader_condition], [Delete(CLOCK_GAPS_KEY)], idempotent=True)
            self._has_cleared_gaps = True
        return None

    def is_trim_due(self) -> bool:
        return self._max_age is not None and read_clock() >= self._trim_time + self._max_age / EPOCHS_PER_WINDOW

    def record_trim(self) -> None:
        self._trim_time = read_clock()
