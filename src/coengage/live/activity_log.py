"""The activities of one shard by log offset, from which servers read frames.

See journal/decisions/live/live-broadcast.md.
"""

import array
import bisect
import threading
from collections import Counter
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE
from coengage.index.formats import NO_INDEX
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, UInt8, UInt32, get_dtype, get_size
from coengage.live.activities import (
    KEYS_PER_ACTIVITY,
    ONLY_OF_SHARD,
    REMOVAL,
    SAMPLED,
    SAMPLING_STEP,
    Activity,
)
from coengage.live.activity_summary import summarize_activities
from coengage.live.items import write_new_ids
from coengage.live.pool import PROTECTED_SECONDS
from coengage.live.state import LiveState

MAX_FRAME_LENGTH = 100_000  # A frame ends with the offset of this activity.
MAX_FRAME_ID_BYTES = 10 << 20  # Lowers that length if the IDs of new items are long.
MAX_FRAME_BLOCK_COUNT = 1000  # A quiet log has one small block per read, and each takes about 10 µs of the event loop.
# Activities of all shards that are kept complete however old they are. Beyond them and PROTECTED_SECONDS, a sample
# remains, for the counters only. That bounds what a server must apply when it loads a version.
COMPLETE_ACTIVITY_COUNT = 16_000_000
ACTIVITY_BYTES = np.dtype((np.void, get_size(Activity)))  # NumPy copies these faster than records with fields.
ROW_SIZE = get_size(int) + KEYS_PER_ACTIVITY * get_size(UInt32) + get_size(Activity)
_BLOCK_OVERHEAD = 600  # The bytes of a block's Python objects.


class ActivityBlock(NamedTuple):
    offsets: NDArray[np.int64]
    keys: NDArray[np.uint32]  # A row of KEYS_PER_ACTIVITY for each activity.
    activities: NDArray[np.void]

    def select_rows(self, rows: slice | NDArray[np.int64]) -> "ActivityBlock":
        return ActivityBlock(self.offsets[rows], self.keys[rows], self.activities[rows])

    def get_size(self) -> int:
        return ROW_SIZE * len(self.keys) + _BLOCK_OVERHEAD if len(self.keys) else 0


class ActivityFrame(msgspec.Struct, array_like=True):
    """All activities after the reader's offset, up to `end_offset`."""

    end_offset: int
    is_last: bool  # The sender has no later complete offset.
    has_dropped_events: bool
    has_unknown_types: bool
    # Of the activities up to the reader's offset, and up to `end_offset`. Replicas with equal ones are interchangeable.
    start_checksum: int
    end_checksum: int
    activities: bytes
    keys: bytearray
    new_ids: bytes  # The encoded ID for each key of a new item.
    clock_difference: int = 0  # The receiver's time minus the sender's, in seconds. The receiver sets it.


def _sample_block(block: ActivityBlock) -> ActivityBlock:
    """Keep all removals, and the activities that tell which items have live users."""
    flags = block.activities.view(get_dtype(Activity))["flags"]
    is_counted = (flags & REMOVAL != 0) | ((np.arange(len(flags)) + block.offsets) % SAMPLING_STEP == 0)
    sample = block.select_rows(rows := np.flatnonzero(is_counted | (flags & ONLY_OF_SHARD != 0)))
    fields, is_sampled = sample.activities.view(get_dtype(Activity)), flags[rows] & REMOVAL == 0
    fields["flags"][is_sampled] |= SAMPLED
    fields["pool_level"][is_sampled] = 0
    fields["count_level"][~is_counted[rows]] = 0
    return sample


class ActivityLog:
    """One thread may append while others read."""

    def __init__(self, live: LiveState, shard_count: int) -> None:
        self.complete_offset = 0  # All activities up to this offset have been appended.
        self.has_unknown_types = False  # The writer has skipped such events after the log cut.
        self._live = live
        self._event_counts = allocate_array(UInt32, live.items.known_count + len(live.items.new_positions))
        self._max_complete_count = COMPLETE_ACTIVITY_COUNT // shard_count
        self._lock = threading.Lock()
        self.clear_blocks()

    def clear_blocks(self) -> None:
        self._blocks: list[ActivityBlock] = []
        self._newest_times: list[int] = []  # Each block's latest acknowledgement, in Unix seconds.
        self._sampled_block_count = self._complete_count = 0
        self._checksum_offsets, self._checksums = array.array("q"), array.array("q", [0])  # 0 precedes all offsets.
        self._sizes = Counter[int]()  # In bytes, by the minute of the blocks' newest time.

    def limit_complete_size(self, size: int) -> None:
        self._max_complete_count = min(self._max_complete_count, size // ROW_SIZE)

    def get_size(self) -> int:
        with self._lock:
            return self._sizes.total()

    def append_block(self, block: ActivityBlock) -> None:
        """Append activities that are ordered by offset. Those without an effect are dropped."""
        fields = block.activities.view(get_dtype(Activity))
        rows = np.flatnonzero(fields["flags"] | fields["pool_level"] | fields["count_level"])
        if len(rows) == 0:
            return
        # Always a copy, because a view would retain the writer's whole buffer.
        block = block.select_rows(rows) if len(rows) < len(fields) else ActivityBlock(*map(np.array, block))
        terms, activities = np.zeros(len(rows), np.int64), Array[Activity](Activity, block.activities.data)
        terms[0] = self._checksums[-1]
        summarize_activities(
            self._live.items, self._event_counts, activities, Array(UInt32, block.keys), Array(int, terms)
        )
        last_rows = np.append(np.flatnonzero(np.diff(block.offsets)), -1)
        fields = block.activities.view(get_dtype(Activity))
        newest_time = int((fields["acknowledged_at"] * (fields["flags"] & REMOVAL == 0)).max())
        with self._lock:
            self._checksum_offsets.extend(block.offsets[last_rows].tolist())
            self._checksums.extend(terms.cumsum()[last_rows].tolist())
            self._blocks.append(block)
            self._newest_times.append(newest_time)
            self._complete_count += len(block.keys)
            self._sizes[self._newest_times[-1] // 60] += block.get_size()
        self.sample_old_blocks()

    def needs_sampling(self) -> bool:
        min_time = self._live.clock.now_ms // 1000 - PROTECTED_SECONDS
        with self._lock:
            is_large = self._complete_count > self._max_complete_count
            return is_large and self._newest_times[self._sampled_block_count] < min_time

    def sample_old_blocks(self) -> None:
        """This must not overlap `append_block`."""
        while self.needs_sampling():
            index = self._sampled_block_count
            sample = _sample_block(block := self._blocks[index])
            with self._lock:
                self._complete_count -= len(block.keys)
                self._sizes[self._newest_times[index] // 60] += sample.get_size() - block.get_size()
                if len(sample.keys):
                    self._blocks[index], self._sampled_block_count = sample, index + 1
                else:
                    del self._blocks[index], self._newest_times[index]

    def read_frame(self, after_offset: int) -> ActivityFrame:
        end_offset, parts, length = self.complete_offset, list[ActivityBlock](), 0
        mean_id_size = self._live.items.new_keys.arena.usage.size // max(self._live.items.totals.new_count, 1)
        max_length = min(MAX_FRAME_LENGTH, MAX_FRAME_ID_BYTES // max(KEYS_PER_ACTIVITY * mean_id_size, 1))
        with self._lock:
            first_index = bisect.bisect(self._blocks, after_offset, key=lambda block: block.offsets[-1])
            for index in range(first_index, len(self._blocks)):
                offsets = self._blocks[index].offsets
                start = offsets.searchsorted(after_offset, "right")
                if offsets[start] > end_offset:
                    break
                if len(parts) + 1 == MAX_FRAME_BLOCK_COUNT:
                    end_offset = min(end_offset, int(offsets[-1]))
                if length + len(offsets) - start > max_length:
                    end_offset = min(end_offset, int(offsets[start + max(max_length - length, 0)]))
                parts.append(self._blocks[index].select_rows(slice(start, offsets.searchsorted(end_offset, "right"))))
                length += len(parts[-1].keys)
            start_checksum, end_checksum = (
                self._checksums[bisect.bisect(self._checksum_offsets, offset)] for offset in (after_offset, end_offset)
            )
        live, keys = self._live, bytearray().join(part.keys.ravel().data for part in parts)
        key_values = np.frombuffer(keys, np.uint32)
        new_count = np.count_nonzero((key_values >= live.items.known_count) & (key_values != NO_INDEX))
        new_ids = np.empty(MAX_ENCODED_SIZE * new_count + COPY_SIZE, np.uint8)
        size = write_new_ids(live.items, Array(UInt32, keys), Array(UInt8, new_ids))
        return ActivityFrame(
            end_offset=max(end_offset, after_offset),
            is_last=end_offset == self.complete_offset,
            has_dropped_events=live.status.has_dropped_events and live.items.new_keys.arena.usage.is_full,
            has_unknown_types=self.has_unknown_types,
            start_checksum=start_checksum,
            end_checksum=end_checksum,
            activities=b"".join(part.activities.tobytes() for part in parts),
            keys=keys,
            new_ids=new_ids[:size].tobytes() + bytes(COPY_SIZE),
        )
