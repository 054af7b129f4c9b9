"""The fixed limit on one version's live state, and the rows that are dropped beyond it."""

import array
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from coengage.core.memory_division import EVENT_SHARE
from coengage.live.activity_log import ActivityLog
from coengage.live.version_size import PRIVATE_BYTES_PER_ITEM, compute_image_bytes
from coengage.log.tail.subscription import LogChunk
from coengage.roles.server.versions.loaded_version import LoadedVersion

_COMPLETE_ACTIVITY_SHARE = 1 / 4  # Of the live memory. Beyond it, the log keeps a sample of the older activities.
_MIN_FREED_SHARE = 1 / 16  # Of the live memory. A build for less would be repeated.


class LiveBudget:
    """The live memory of a version is what its image and its tables leave of `version_limit`."""

    def __init__(self, loaded: LoadedVersion, activity_log: ActivityLog, version_limit: int) -> None:
        self._loaded, self._live, self._log = loaded, loaded.local_shard.live, activity_log
        self._limit = version_limit - compute_image_bytes(loaded.manifest, loaded.shard)
        self._limit -= PRIVATE_BYTES_PER_ITEM * loaded.manifest.item_count
        self._arenas = self._live.users.arena.usage, self._live.items.new_keys.arena.usage
        self._unread_bytes = self._kept_event_count = 0  # After the log cut.
        self._chunk_offsets, self._chunk_lengths = array.array("q"), array.array("q")  # Of all events after it.
        self._drop_cause: str | None = None
        self._live_memory = self.get_free_bytes()
        activity_log.limit_complete_size(int(_COMPLETE_ACTIVITY_SHARE * self._live_memory))

    def get_free_bytes(self) -> int:
        return self._limit - 512 * self._loaded.live_path.stat().st_blocks - self._log.get_size()

    def get_event_bytes(self) -> int:
        """Return the bytes of the events after the log cut, and of the activities before the pool window."""
        return self._unread_bytes + self._log.get_expired_size()

    def get_event_limit(self) -> int:
        return min(self._loaded.live_bytes, max(int(EVENT_SHARE * (self.get_free_bytes() + self.get_event_bytes())), 0))

    def get_freeable_bytes(self) -> int:
        """Return the bytes that the next build frees: events, changes of attributes and unhidden IDs."""
        return self.get_event_bytes() + self._get_attribute_bytes() + max(self._live.items.totals.unhidden_bytes, 0)

    def _get_attribute_bytes(self) -> int:
        """Return 0 if the version's build could not hold the attribute records, because the next probably can't."""
        manifest = self._loaded.manifest
        lacks_records = manifest.memory is not None and manifest.attribute_offset < manifest.log_offset
        return 0 if lacks_records else self._live.attributes.terms.arena.usage.size

    def needs_build(self) -> bool:
        """Return whether a build would free half of the event limit, or of the attributes' arena."""
        if 2 * self._get_attribute_bytes() >= len(self._live.attributes.terms.arena.data):
            return True
        min_bytes = _MIN_FREED_SHARE * min(self._live_memory, self._loaded.live_bytes)
        return self.get_freeable_bytes() >= max(self.get_event_limit() / 2, min_bytes)

    def has_many_events_after(self, offset: int) -> bool:
        """Return whether the events after `offset`, kept or dropped, are at least half as many as all kept ones."""
        later_count = np.array(self._chunk_lengths)[np.array(self._chunk_offsets) > offset].sum()
        return 2 * int(later_count) >= self._kept_event_count > 0

    def get_drop_cause(self) -> str | None:
        """Return why this server has left rows out of the live state, if it has."""
        if self._drop_cause is None and any(usage.is_full for usage in self._arenas):
            return _describe_event_limit(self._loaded.live_bytes)
        return self._drop_cause

    def count_write(self, write: Callable[[], None], last_offset: int) -> None:
        """Call `write`, which applies events or activities up to `last_offset`."""
        previous_size = sum(usage.size for usage in self._arenas)
        write()
        if last_offset > self._loaded.manifest.log_offset:
            self._unread_bytes += sum(usage.size for usage in self._arenas) - previous_size

    def admit_chunk(self, chunk: LogChunk) -> LogChunk:
        """Return `chunk` without the events and attributes that don't fit. Hides and deletions always apply."""
        tables, cause = {"events": chunk.events}, None
        if self.get_free_bytes() < chunk.hides.nbytes + chunk.attributes.nbytes:
            tables["attributes"] = chunk.attributes
            cause = f"the live state fills its memory of {self._live_memory >> 20} MiB"
            if len(chunk.hides):  # No further ID gets a key, and an item without a key is never served.
                self._record_drop(cause)
                self._live.items.new_keys.arena.usage.is_full = True
        elif self.get_event_bytes() >= (limit := self.get_event_limit()):
            cause = _describe_event_limit(limit)
        self._live.status.refuses_new_items = cause is not None
        if len(chunk.events):
            self._count_events(chunk.events, cause is None and not any(usage.is_full for usage in self._arenas))
        if cause is None or not any(map(len, tables.values())):
            return chunk
        self._record_drop(cause)
        self._log.lacks_events |= len(chunk.events) > 0
        return chunk._replace(**{name: table[:0] for name, table in tables.items()})

    def _record_drop(self, cause: str) -> None:
        self._drop_cause, self._live.status.has_dropped_events = self.get_drop_cause() or cause, True

    def _count_events(self, events: pa.Table, are_kept: bool) -> None:
        offsets = events["offset"].to_numpy()
        if len(offsets := offsets[offsets.searchsorted(self._loaded.manifest.log_offset, "right") :]):
            self._chunk_offsets.append(offsets[len(offsets) // 2])
            self._chunk_lengths.append(len(offsets))
            self._kept_event_count += are_kept * len(offsets)


def _describe_event_limit(limit: int) -> str:
    return f"live events reached their limit of {limit >> 20} MiB"
