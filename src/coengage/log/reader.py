"""Verified reads of a range of slots from many segments."""

import asyncio
import contextlib
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa

from coengage.cluster.file_client import FileClient
from coengage.core.errors import CorruptFileError
from coengage.core.slots import SLOT_COUNT
from coengage.log.directives import decode_directives, select_deletions
from coengage.log.relay_channel import RangeContents
from coengage.log.segment import ROW_SCHEMA, Block, Segment, decode_blocks

_GROUP_BYTES = 16 << 20
_MAX_INLINE_BYTES = 1 << 20  # More, or any compressed block, is decoded in a thread.


class Window(NamedTuple):
    """The events that have an offset above `after_offset`, or were acknowledged at `start_time_ms` or later."""

    after_offset: int
    start_time_ms: float = math.inf

    def select_segments(self, segments: Iterable[Segment]) -> list[Segment]:
        return [
            segment
            for segment in segments
            if segment.last_offset > self.after_offset or segment.acknowledged_at >= self.start_time_ms
        ]

    def select_rows(self, rows: pa.Table) -> pa.Table:
        is_later = rows["offset"].to_numpy() > self.after_offset
        if is_later.all():
            return rows
        return rows.filter(is_later | (rows["acknowledged_at"].to_numpy() >= self.start_time_ms))


class SegmentReader:
    def __init__(
        self, files: FileClient, storage_nodes: Sequence[str], slots: range, prefetched: RangeContents | None = None
    ) -> None:
        self._files, self._slots, self._prefetched = files, slots, prefetched
        # Readers are spread over all nodes but the first, which runs the relay.
        self._addresses = (*random.sample(storage_nodes[1:], len(storage_nodes) - 1), storage_nodes[0])

    def group_segments(self, segments: Iterable[Segment]) -> Iterator[list[Segment]]:
        """Split `segments`, in order, into groups of one format. A group has a bounded size or a single segment."""
        group: list[Segment] = []
        group_size = 0
        for segment in segments:
            size = segment.decoded_size * max(len(self._slots), segment.block_width) // SLOT_COUNT
            if group and (group_size + size > _GROUP_BYTES or segment.is_merged != group[0].is_merged):
                yield group
                group, group_size = [], 0
            group.append(segment)
            group_size += size
        if group:
            yield group

    async def read_group(self, group: Sequence[Segment]) -> pa.Table:
        """Read a group with one hedged request. Return ROW_SCHEMA, with each user's rows in log order."""
        runs = [run for segment in group if (run := segment.find_blocks(self._slots))]
        responses = await self._fetch_runs(runs)
        blocks = [block for run in runs for block in run]
        contents = [content for run, data in zip(runs, responses, strict=True) for content in _split_run(run, data)]
        if group[0].is_merged or sum(map(len, contents)) > _MAX_INLINE_BYTES:
            return await asyncio.to_thread(decode_blocks, blocks, contents, self._slots)
        return decode_blocks(blocks, contents, self._slots)

    async def read_rows(self, segments: Iterable[Segment]) -> pa.Table:
        tables = [await self.read_group(group) for group in self.group_segments(segments)]
        return pa.concat_tables(tables) if tables else ROW_SCHEMA.empty_table()

    async def read_deletions(self, directive_segments: Iterable[Segment]) -> pa.Table:
        rows = await self.read_rows(segment for segment in directive_segments if segment.holds_deletions)
        return select_deletions(decode_directives(rows))

    async def _fetch_runs(self, runs: Sequence[Sequence[Block]]) -> list[memoryview]:
        def verify_run(index: int, data: memoryview) -> None:
            for block, content in zip(runs[index], _split_run(runs[index], data), strict=True):
                block.verify(content)

        if self._prefetched:
            with contextlib.suppress(KeyError, CorruptFileError):
                responses = [self._prefetched[run[0].segment.name, run[0].start, run[-1].end] for run in runs]
                for index, data in enumerate(responses):
                    verify_run(index, data)
                return responses
        requests = [(run[0].segment.get_file(self._addresses), run[0].start, run[-1].end) for run in runs]
        return await self._files.read_ranges(requests, verify_run)


def _split_run(run: Sequence[Block], data: memoryview) -> list[memoryview]:
    """Split the bytes of adjacent blocks."""
    return [data[block.start - run[0].start : block.end - run[0].start] for block in run]
