"""Decides when a live state's fixed memory needs a build. See journal/decisions/live/event-ring.md."""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.manifest import Manifest
from coengage.core.memory_division import BUILD_FILL, BUILD_MARGIN
from coengage.live.feedback.state import measure_dislike_fill
from coengage.live.state import LiveState
from coengage.live.users import PARTITION_COUNT, read_ring_ends

_MARKS_PER_LAP = 64
_MAX_MARK_COUNT = PARTITION_COUNT * _MARKS_PER_LAP + 1  # They span at least a lap of one ring.
_MIN_FREED_SHARE = 1 / 16  # Of the item IDs' arena. A build for less would be repeated.


class _Mark(NamedTuple):
    """A run of events."""

    start_ends: NDArray[np.int64]  # The rings' ends before it.
    last_offset: int  # The highest up to its end.
    last_time_ms: int  # Of its last acknowledgement.


class FillMonitor:
    """Create it once the version's registered items are loaded. Any thread may call its queries during a write."""

    def __init__(self, live: LiveState, manifest: Manifest) -> None:
        self._live, self._log_offset, self._item_arena = live, manifest.log_offset, live.items.new_keys.arena
        self._ring_size = int(live.users.rings.values["size"][0])
        self._marks = deque([_Mark(read_ring_ends(live.users), 0, 0)], _MAX_MARK_COUNT)
        self._kept_bytes = self._item_arena.usage.size  # Of item IDs that the next version needs there too.
        # If this version could not hold the attribute records or the registered IDs, the next probably can't.
        lacks_records = manifest.memory is not None and manifest.attribute_offset < manifest.log_offset
        self._can_build_upserts = not lacks_records and not self._item_arena.usage.is_full
        self._dropped_offset, self._has_dropped_upsert = 0, False

    def record_events(self, last_offset: int, last_time_ms: int, ends: NDArray[np.int64]) -> None:
        """`ends` are those of the rings before the events' write."""
        start_ends, offset, _ = self._marks[-1]
        if (ends - start_ends).max() >= self._ring_size // _MARKS_PER_LAP:
            self._marks.append(_Mark(ends, max(offset, last_offset), last_time_ms))
        else:
            self._marks[-1] = _Mark(start_ends, max(offset, last_offset), last_time_ms)

    def record_dropped_event(self, offset: int) -> None:
        self._live.status.has_dropped_events, self._dropped_offset = True, max(self._dropped_offset, offset)

    def record_upserts(self, write: Callable[[], bool]) -> None:
        """Call `write`, which returns whether an item got no key."""
        previous_size = self._item_arena.usage.size
        self._has_dropped_upsert |= write()
        self._kept_bytes += 0 if self._can_build_upserts else self._item_arena.usage.size - previous_size

    def may_lose_events(self, offset: int) -> bool:
        """Return whether the events after `offset` fill most of a ring, or one of them was dropped."""
        return self._get_ring_fill(offset) >= BUILD_FILL or self._dropped_offset > offset

    def needs_build(self) -> bool:
        """Return whether some part is nearly full, and the next version would have more room in it."""
        arena, attribute_arena = self._item_arena, self._live.attributes.terms.arena
        kept_bytes = self._kept_bytes + self._live.items.totals.hidden_bytes
        min_freed_bytes = max(BUILD_FILL * (len(arena.data) - kept_bytes), _MIN_FREED_SHARE * len(arena.data))
        has_full_attributes = 2 * attribute_arena.usage.size >= len(attribute_arena.data) or self._has_dropped_upsert
        return (
            self._get_ring_fill(self._log_offset) >= BUILD_FILL
            or measure_dislike_fill(self._live.feedback) >= BUILD_FILL
            or arena.usage.size - kept_bytes >= min_freed_bytes
            or (self._can_build_upserts and has_full_attributes)
        )

    def may_wrap_during_build(self, build_seconds: float) -> bool:
        """Return whether a ring lacks room for BUILD_MARGIN times the events of the last `build_seconds`."""
        recent_fill = self._get_ring_fill(self._log_offset, self._live.clock.now_ms - 1000 * build_seconds)
        return self._get_ring_fill(self._log_offset) + BUILD_MARGIN * recent_fill >= 1

    def has_lost_events(self) -> bool:
        return self._get_ring_fill(self._log_offset) >= 1

    def _get_ring_fill(self, offset: int, time_ms: float = 0) -> float:
        """Return the fullest ring's share that was allocated since the first event after `offset` and `time_ms`."""
        ends = read_ring_ends(self._live.users)
        starts = (
            mark.start_ends for mark in [*self._marks] if mark.last_offset > offset and mark.last_time_ms >= time_ms
        )
        return float((ends - next(starts, ends)).max()) / self._ring_size
