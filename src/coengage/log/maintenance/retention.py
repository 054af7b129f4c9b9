"""The rule of log.retention."""

import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Literal, TypeAlias

import msgspec

from coengage.config import Config
from coengage.config.build import EPOCHS_PER_WINDOW
from coengage.core.aggregates import StoredAggregates
from coengage.core.clock import read_clock
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Put
from coengage.log.format.segment import Segment
from coengage.log.maintenance.clock_gaps import CLOCK_GAPS_KEY, update_clock_gaps
from coengage.log.read.cut import get_epoch_ms
from coengage.log.read.reader import Window
from coengage.transport.cluster_clock import ClusterClock

AggregateReader: TypeAlias = Callable[[], Awaitable[StoredAggregates | None]]  # Of the newest published cut.


_EXPIRY_KEY = "/log/expiry"


class _Expiry(msgspec.Struct):
    time_ms: float  # No retention has deleted an event that was acknowledged at this time or later.
    format_version: Literal[1] = 1


def _decode_expiry_time(item: KeyValue | None) -> float:
    return msgspec.json.decode(item.value, type=_Expiry).time_ms if item else -math.inf


async def read_expiry_time(etcd: EtcdClient) -> float:
    """Return the latest `start_time_ms` that was passed to `Retention.record_expiry`."""
    return _decode_expiry_time(await etcd.get(_EXPIRY_KEY))


def get_max_age(config: Config) -> float | None:
    """Return the seconds after which events are deleted, or None if they stay."""
    retention, history_window = config.log.retention, config.build.history_window
    if retention is None or history_window is None:
        return None
    replayed_ages = config.serving.pool_window, config.events.get_seen_window()
    return max(retention, history_window * (1 + 1 / EPOCHS_PER_WINDOW), *replayed_ages)


def select_expired_segments(window: Window | None, segments: Sequence[Segment]) -> list[Segment]:
    return [segment for segment in segments if not window.select_segments([segment])] if window else []


class Retention:
    """A segment may span any time, so the oldest one is trimmed once per 1/EPOCHS_PER_WINDOW of the retention."""

    def __init__(
        self,
        config: Config,
        etcd: EtcdClient,
        leader_condition: Compare,
        clock: ClusterClock,
        read_aggregates: AggregateReader | None,
    ) -> None:
        self._etcd, self._leader_condition, self._clock = etcd, leader_condition, clock
        self._max_age, self._epoch_ms = get_max_age(config), get_epoch_ms(config)
        self._read_aggregates = read_aggregates
        self._trim_time = -math.inf
        self._has_cleared_gaps = False

    async def read_window(self, retained_offset: int) -> Window | None:
        """Return the events that are within the retention, or that a build or replay from `retained_offset` reads."""
        if self._max_age is not None:
            gaps = await update_clock_gaps(self._etcd, self._leader_condition, self._clock)
            return await self._include_published_window(
                Window(retained_offset, gaps.subtract_age(1000 * self._max_age))
            )
        if retained_offset and not self._has_cleared_gaps:  # A storage node passes 0, and may lack log.retention.
            if await self._etcd.get(CLOCK_GAPS_KEY):  # It would be outdated at its next use.
                await self._etcd.txn([self._leader_condition], [Delete(CLOCK_GAPS_KEY)], idempotent=True)
            self._has_cleared_gaps = True
        return None

    async def _include_published_window(self, window: Window) -> Window:
        """A backdated build rereads the newest graph's window. Lowering build.history_window releases that."""
        stored = await self._read_aggregates() if self._read_aggregates else None
        if stored is None or not 0 < (rule := stored.rule).epoch_ms <= self._epoch_ms:
            return window
        after_offset = min(window.after_offset, rule.after_offset or 0)
        return Window(after_offset, min(window.start_time_ms, rule.first_epoch * rule.epoch_ms))

    async def record_expiry(self, window: Window) -> None:
        """Call this before the deletion of events outside `window`, so that a backup can tell that from a loss."""
        put = Put(_EXPIRY_KEY, msgspec.json.encode(_Expiry(window.start_time_ms)))
        while _decode_expiry_time(item := await self._etcd.get(_EXPIRY_KEY)) < window.start_time_ms:
            is_unchanged = Compare(_EXPIRY_KEY, "mod_revision", "==", item.mod_revision if item else 0)
            await self._etcd.txn([is_unchanged], [put], idempotent=True)

    def is_trim_due(self) -> bool:
        return self._max_age is not None and read_clock() >= self._trim_time + self._max_age / EPOCHS_PER_WINDOW

    def record_trim(self) -> None:
        self._trim_time = read_clock()
