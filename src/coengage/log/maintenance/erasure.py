"""The schedule of the passes that remove deleted users' events from merged segments.

See journal/decisions/log/user-deletion.md.
"""

import sys
from collections.abc import Iterable, Sequence
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from coengage.etcd.client import EtcdClient, Put
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import Catalog

ERASURE_KEY = "/log/erasure"
_LEGACY_PURGED_KEY = "/log/purged"  # `purged_offset` as a decimal number, up to release 0.4.0.
MIN_BYTES_PER_SECOND = 100e3  # A small log's period is the time of one pass at this rate.
_WORKING_SHARE = 0.8  # Of a period. The remainder is slack for failed merges and absent nodes.


class ErasureState(msgspec.Struct, frozen=True):
    """A state machine without I/O or clocks. It is stored in etcd, so a new leader continues the pass."""

    purged_offset: int = 0  # No merged segment holds an event that a deletion up to this offset removes.
    target_offset: int = 0  # The last pass applies the deletions up to this offset.
    cursor: int = 0  # The last pass has finished the events up to this offset.
    started_at_ms: int = 0
    has_skipped: bool = False  # The last pass has skipped a damaged segment, so it must be repeated.
    format_version: Literal[1, 2] = 2  # Version 2 introduced `has_skipped`.

    @property
    def is_running(self) -> bool:
        return self.target_offset > self.purged_offset

    def advance_pass(self, catalog: Catalog, now_ms: int, max_period: float, max_offset: int = sys.maxsize) -> Self:
        """Finish a pass that has no segment left, or start one if a deletion is pending and the period has ended."""
        segments = self._select_segments(catalog)
        if self.is_running:
            is_finished = not segments or segments[-1].last_offset <= self.cursor
            if is_finished and self.has_skipped:
                return replace(self, target_offset=self.purged_offset, has_skipped=False)
            return replace(self, purged_offset=self.target_offset) if is_finished else self
        offsets = (segment.last_offset for segment in catalog.deletion_segments if segment.first_offset <= max_offset)
        deletion_offset = min(max(offsets, default=0), max_offset)
        if deletion_offset > self.purged_offset and self._get_elapsed_share(segments, now_ms, max_period) >= 1:
            return replace(self, target_offset=deletion_offset, cursor=0, started_at_ms=now_ms)
        return self

    def skip_segments(self, segments: Iterable[Segment]) -> Self:
        is_affected = self.is_running and any(segment.first_offset < self.target_offset for segment in segments)
        return replace(self, has_skipped=True) if is_affected else self

    def select_due_segments(self, catalog: Catalog, now_ms: int, max_period: float) -> list[Segment]:
        """Return the next segments, up to the share of the pass's bytes that is due at `now_ms`."""
        segments = self._select_segments(catalog) if self.is_running else []
        due_share = self._get_elapsed_share(segments, now_ms, max_period) / _WORKING_SHARE
        due_bytes = due_share * sum(segment.size for segment in segments)
        due_segments = []
        for segment in segments:
            if due_bytes < 0 or not segment.is_merged:  # The pass waits at an unmerged segment until it is merged.
                break
            if segment.last_offset > self.cursor:
                due_segments.append(segment)
            due_bytes -= segment.size
        return due_segments

    def _select_segments(self, catalog: Catalog) -> list[Segment]:
        return [segment for segment in catalog.history_segments if segment.first_offset < self.target_offset]

    def _get_elapsed_share(self, segments: Sequence[Segment], now_ms: int, max_period: float) -> float:
        period = min(max_period, max(sum(segment.size for segment in segments), 1) / MIN_BYTES_PER_SECOND)
        return abs(now_ms - self.started_at_ms) / 1000 / period  # A start in the future was read from a wrong clock.


def encode_erasure_state(state: ErasureState) -> Put:
    return Put(ERASURE_KEY, msgspec.json.encode(replace(state, format_version=2)))


async def read_erasure_state(etcd: EtcdClient) -> ErasureState:
    if item := await etcd.get(ERASURE_KEY):
        return msgspec.json.decode(item.value, type=ErasureState)
    item = await etcd.get(_LEGACY_PURGED_KEY)
    return ErasureState(int(item.value) if item else 0)


def get_first_user_id_offset(segment: Segment) -> int:
    """Return a lower bound on the offsets of the deletions in `segment` that still have their user's ID, or 0."""
    is_tracked = segment.is_merged and segment.record_type == RecordType.DELETION
    return segment.first_user_id_offset if is_tracked else segment.first_offset
