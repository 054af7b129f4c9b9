"""Writes a server's impressions."""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.events import EventsConfig, get_expiry_step
from coengage.core.ids import hash_ids
from coengage.events.schema import EVENT_SCHEMA
from coengage.events.type_values import map_event_types, match_event_types
from coengage.index.dislikes import get_item_fingerprints
from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_huge_pages
from coengage.live.feedback.list_updates import (
    MAX_EXPIRY_TIME,
    append_entries,
    clear_lists,
    hash_users,
    read_oldest_expiry_time,
)
from coengage.live.feedback.lists import BLOCK_SIZE, FeedbackRing

_EXTENT_SIZE = 16 * HUGE_PAGE_SIZE


def select_impressions(events: pa.Table, config: EventsConfig, now_ms: int) -> pa.Table:
    """Return the impressions of a history that may not have expired, from the oldest, dated up to `now_ms`."""
    if not config.seen_durations:
        return EVENT_SCHEMA.empty_table()
    is_recent = events["timestamp"].to_numpy() > now_ms - 1000 * config.get_seen_window()
    rows = events.select(EVENT_SCHEMA.names).filter(match_event_types(events, config.seen_durations) & is_recent)
    times = pa.array(np.minimum(rows["timestamp"].to_numpy(), now_ms))
    return rows.set_column(EVENT_SCHEMA.names.index("timestamp"), "timestamp", times).sort_by("timestamp")


def _align_memory(memory: NDArray[np.uint8]) -> NDArray[np.uint8]:
    memory = memory[-memory.ctypes.data % HUGE_PAGE_SIZE :]
    return memory[: len(memory) - len(memory) % HUGE_PAGE_SIZE]


class ImpressionWriter:
    """Its calls must not overlap."""

    def __init__(self, ring: FeedbackRing, seen_durations: Mapping[str, float]) -> None:
        self._ring, self._type_numbers = ring, {name: number for number, name in enumerate(seen_durations)}
        self._durations_ms = np.array([round(1000 * duration) for duration in seen_durations.values()])
        self._steps = np.array(list(map(get_expiry_step, seen_durations.values())))
        self._huge_size = 0  # Of the start of the blocks that has huge pages.
        self.lost_seconds = 0  # How long before their expiry the last write's overwritten impressions left.

    def apply_events(self, events: pa.Table, now_ms: int) -> None:
        """Apply the impressions among `events` (LOGGED_EVENT_SCHEMA)."""
        numbers = map_event_types(events, self._type_numbers, -1)
        acknowledged_at = np.minimum(events["acknowledged_at"].to_numpy(), now_ms)
        end_times_ms = np.minimum(events["timestamp"].to_numpy(), acknowledged_at) + self._durations_ms[numbers]
        if not len(rows := np.flatnonzero((numbers >= 0) & (end_times_ms > acknowledged_at))):
            return
        steps = self._steps[numbers[rows]]
        expiry_times = np.minimum(-(-end_times_ms[rows] // (1000 * steps)) * steps, MAX_EXPIRY_TIME)
        fingerprints = get_item_fingerprints(hash_ids(events["item_id"])[rows])
        append_entries(self._ring, hash_users(events)[rows] + numbers[rows], fingerprints, expiry_times, may_wrap=True)
        self.lost_seconds = max(read_oldest_expiry_time(self._ring) - now_ms // 1000, 0)
        self._allocate_pages()

    def apply_deletions(self, deletions: pa.Table) -> None:
        clear_lists(self._ring, np.add.outer(hash_users(deletions), list(self._type_numbers.values())).ravel())

    def _allocate_pages(self) -> None:
        """Once the ring is no longer small, give it huge pages ahead of its end."""
        data, used_size = self._ring.data.values, BLOCK_SIZE * self._ring.end.number
        if used_size > _EXTENT_SIZE and self._huge_size < min(used_size + _EXTENT_SIZE // 2, len(data)):
            end = used_size - used_size % HUGE_PAGE_SIZE + _EXTENT_SIZE
            if self._huge_size == 0:
                allocate_huge_pages(_align_memory(self._ring.buckets.values.view(np.uint8)))
            allocate_huge_pages(_align_memory(data)[self._huge_size : end])
            self._huge_size = end
