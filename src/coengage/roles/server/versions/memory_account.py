"""All memory that a server holds for one version, and what the version may add.

See journal/decisions/memory/server-memory.md.
"""

import array
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from coengage.core.clock import read_clock
from coengage.core.resources import LOADING_MARGIN, SERVING_MARGIN, compute_version_memory
from coengage.live.activity_log import ActivityFrame, ActivityLog
from coengage.log.tail.tailer import LogChunk
from coengage.roles.server.versions.available_memory import AvailableMemory
from coengage.roles.server.versions.loaded_version import LoadedVersion

_MAX_LIMIT_FLOOR, _LIMIT_FLOOR_SHARE = 512 << 20, 1 / 8
_SERVED_SHARE = 0.7  # Of two versions' memory for events. The next version gets the events that follow its log cut.
_COMPLETE_ACTIVITY_SHARE = 1 / 16  # Of the server's memory.
_VERSION_ACTIVITY_SHARE, _MIN_ACTIVITY_BYTES = 1 / 4, 16 << 20  # Of a version's memory. It binds below 2.3 GiB.
_MIN_REPLACED_SHARE = 1 / 16  # Of the attributes' arena, for a replay that only prevents it from filling.
_TABLE_COPY_COUNT, _BYTES_PER_ROW = 3, 200  # Upper bounds on what applying a table takes, buffers included.
_MAX_UNRESERVED_HIDE_BYTES = SERVING_MARGIN // 4
_DELETION_BYTES_PER_COUNTER = 24  # Of ItemReferences. One deletion can allocate all of their pages.


def compute_limit_floor(total_bytes: int) -> int:
    return min(int(_LIMIT_FLOOR_SHARE * total_bytes), _MAX_LIMIT_FLOOR)


def compute_event_limit(total_bytes: int, other_bytes: int) -> int:
    """Return the limit on the event bytes of a version that holds `other_bytes` beside them."""
    limit = int(2 * _SERVED_SHARE * (compute_version_memory(total_bytes) - other_bytes))
    return max(limit, compute_limit_floor(total_bytes))


def _compute_activity_limit(total_bytes: int) -> int:
    version_limit = max(_VERSION_ACTIVITY_SHARE * compute_version_memory(total_bytes), _MIN_ACTIVITY_BYTES)
    return int(min(_COMPLETE_ACTIVITY_SHARE * total_bytes, version_limit))


def _estimate_size(table: pa.Table) -> int:
    return _TABLE_COPY_COUNT * table.nbytes + _BYTES_PER_ROW * len(table) if len(table) else 0


class MemoryAccount:
    def __init__(self, loaded: LoadedVersion, activity_log: ActivityLog, memory: AvailableMemory) -> None:
        self.can_refuse: Callable[[], bool] = lambda: False  # True while the version loads beside an older one.
        self.refusal: str | None = None  # Why the load must fail.
        self.keeps_events = True  # False if the version only replaces a full one, to make room for the next graph.
        self.dropped_bytes = 0  # An estimate of what the dropped rows need.
        self.has_dropped_unread_events = False
        self.shortage_time = 0.0  # The last `read_clock` time at which too little memory was available.
        self._loaded, self._live, self._log, self._memory = loaded, loaded.local_shard.live, activity_log, memory
        self._arenas = self._live.users.arena.usage, self._live.items.new_keys.arena.usage
        self._image_bytes = sum(file.size for file in loaded.manifest.get_serving_files(loaded.shard))
        self._unread_bytes = self._kept_event_count = 0  # After the log cut.
        self._chunk_offsets, self._chunk_lengths = array.array("q"), array.array("q")  # Of all events after it.
        self._max_chunk_size = 0  # In this read of the log. The tailer decodes the next chunk before it is admitted.
        self._unreserved_hide_bytes = 0  # An estimate for the hides since memory was last available.
        self._drop_cause: str | None = None
        activity_log.limit_complete_size(_compute_activity_limit(memory.total_bytes))

    def get_shared_bytes(self) -> int:
        """Return the size of the image and of the live state, with its attributes and registered IDs."""
        return self._image_bytes + 512 * self._loaded.live_path.stat().st_blocks

    def get_total_bytes(self) -> int:
        return self.get_shared_bytes() + self._log.get_size()

    def get_event_bytes(self) -> int:
        """Return the bytes that the next build frees."""
        return self._unread_bytes + self._log.get_expired_size()

    def get_event_limit(self) -> int:
        if not self.keeps_events:
            return 0
        other_bytes = self.get_total_bytes() - self.get_event_bytes()
        return min(self._loaded.live_memory, compute_event_limit(self._memory.total_bytes, other_bytes))

    def compute_loading_margin(self) -> int:
        """Return the bytes that must stay available, or a version with as many items is refused."""
        return LOADING_MARGIN + self._compute_deletion_margin()

    def get_replaced_bytes(self) -> int:
        """Return the bytes of replaced attribute values and of unhidden IDs, which any new version frees."""
        return self._live.attributes.totals.replaced_bytes + max(self._live.items.totals.unhidden_bytes, 0)

    def has_excess_replaced_bytes(self, limit: int) -> bool:
        """Return whether they take half of `limit`, or more of the attributes' arena than is still free."""
        arena, attribute_bytes = self._live.attributes.terms.arena, self._live.attributes.totals.replaced_bytes
        max_attribute_bytes = max(len(arena.data) - arena.usage.size, _MIN_REPLACED_SHARE * len(arena.data))
        return 2 * self.get_replaced_bytes() >= limit or attribute_bytes >= max_attribute_bytes

    def has_repairable_attributes(self) -> bool:
        """Return whether attributes are incomplete, and a new version would need less memory for them."""
        totals = self._live.attributes.totals
        is_incomplete = totals.incomplete_attributes != 0 or totals.has_dropped_names
        return is_incomplete and (totals.replaced_bytes > 0 or totals.has_replaced_unknown_cell)

    def has_many_events_after(self, offset: int) -> bool:
        """Return whether the events after `offset`, kept or dropped, are at least half as many as all kept ones."""
        later_count = np.array(self._chunk_lengths)[np.array(self._chunk_offsets) > offset].sum()
        return 2 * int(later_count) >= self._kept_event_count > 0

    def get_drop_cause(self) -> str | None:
        """Return why this server has left rows out of the live state, if it has."""
        if self._drop_cause is None and any(usage.is_full for usage in self._arenas):
            return _describe_limit(self._loaded.live_memory)
        return self._drop_cause

    def count_write(self, write: Callable[[], None], last_offset: int) -> None:
        """Call `write`, which applies events or activities up to `last_offset`."""
        previous_size = sum(usage.size for usage in self._arenas)
        write()
        if last_offset > self._loaded.manifest.log_offset:
            self._unread_bytes += sum(usage.size for usage in self._arenas) - previous_size

    async def admit_chunk(self, chunk: LogChunk) -> LogChunk:
        """Return `chunk` without the events and attributes that don't fit. A refused version gets no rows."""
        size = sum(map(_estimate_size, (chunk.events, chunk.attributes, chunk.hides)))
        tables = {"events": chunk.events, "attributes": chunk.attributes}
        self._max_chunk_size = max(self._max_chunk_size, size) if chunk.read_at is None else size
        hide_bytes = self._unreserved_hide_bytes + _estimate_size(chunk.hides)
        has_excess_hides = len(chunk.hides) > 0 and hide_bytes > _MAX_UNRESERVED_HIDE_BYTES
        cause = await self._reserve_memory(size, has_excess_hides or any(map(len, tables.values())))
        if self.refusal:
            return LogChunk()
        self._unreserved_hide_bytes = hide_bytes if cause else 0
        if cause and has_excess_hides:
            # No further ID gets a key, and an item without a key is never served.
            self._record_drop(cause, _estimate_size(chunk.hides))
            self._live.items.new_keys.arena.usage.is_full = True
        if cause is None and self.get_event_bytes() >= (limit := self.get_event_limit()):
            cause, tables = _describe_limit(limit), {"events": chunk.events}
        self._live.status.refuses_new_items = cause is not None
        if len(chunk.events):
            self._count_events(chunk.events, cause is None and not any(usage.is_full for usage in self._arenas))
        if cause is None or not any(map(len, tables.values())):
            return chunk
        self._record_drop(cause, sum(map(_estimate_size, tables.values())))
        if len(chunk.events):
            self._log.lacks_events = True
            self.has_dropped_unread_events |= chunk.events["offset"][-1].as_py() > self._loaded.manifest.log_offset
        return chunk._replace(**{name: table[:0] for name, table in tables.items()})

    def admit_frame(self, frame: ActivityFrame) -> bool:
        """Return False if the version is refused. Any other version needs the removals of every frame."""
        size = _TABLE_COPY_COUNT * (len(frame.activities) + len(frame.keys) + len(frame.new_ids))
        if not self.refusal and self.can_refuse() and not self._memory.reserve_free_bytes(size, LOADING_MARGIN):
            self.refusal = self._describe_shortage()
        return self.refusal is None

    async def _reserve_memory(self, size: int, may_drop_rows: bool) -> str | None:
        """Return the cause if `size` bytes don't fit. A version that loads beside an older one is then refused."""
        can_refuse = self.can_refuse()
        margin = (LOADING_MARGIN if can_refuse else SERVING_MARGIN) + self._max_chunk_size - size
        margin += self._compute_deletion_margin()
        # An incomplete version must not interrupt the load of the version that replaces it.
        has_priority = may_drop_rows and not can_refuse and not self._live.status.has_dropped_events
        reserve = self._memory.reserve_with_priority if has_priority else self._memory.reserve_bytes
        if self.refusal or await reserve(size, margin):
            return self.refusal
        self.shortage_time, cause = read_clock(), self._describe_shortage()
        if can_refuse and self.can_refuse():
            self.refusal = cause
        return cause

    def _compute_deletion_margin(self) -> int:
        """Return the bytes that a deletion can allocate beyond half of SERVING_MARGIN."""
        items = self._live.items
        counter_count = min(items.known_count + items.totals.new_count, len(self._live.counters.items))
        return max(_DELETION_BYTES_PER_COUNTER * counter_count - SERVING_MARGIN // 2, 0)

    def _describe_shortage(self) -> str:
        return (
            f"only {self._memory.available_bytes >> 20} of {self._memory.total_bytes >> 20} MiB of memory "
            f"were available, with {self.get_total_bytes() >> 20} MiB in this version"
        )

    def _record_drop(self, cause: str, size: int) -> None:
        self._drop_cause, self._live.status.has_dropped_events = self.get_drop_cause() or cause, True
        self.dropped_bytes += size

    def _count_events(self, events: pa.Table, are_kept: bool) -> None:
        offsets = events["offset"].to_numpy()
        if len(offsets := offsets[offsets.searchsorted(self._loaded.manifest.log_offset, "right") :]):
            self._chunk_offsets.append(offsets[len(offsets) // 2])
            self._chunk_lengths.append(len(offsets))
            self._kept_event_count += are_kept * len(offsets)


def _describe_limit(limit: int) -> str:
    return f"live events reached their limit of {limit >> 20} MiB" if limit else "the next graph needs their memory"
