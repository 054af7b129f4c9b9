"""Verified reads of a range of slots from many segments."""

import asyncio
import contextlib
import copy
import functools
import itertools
import math
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.slots import SLOT_COUNT, SLOTS_PER_STRIPE
from coengage.core.tasks import cancel_tasks, map_concurrently
from coengage.events.schema import concatenate_events
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.format.records import ROW_SCHEMAS, RecordType
from coengage.log.format.segment import Block, Segment, decode_blocks
from coengage.log.relay.channel import RangeContents
from coengage.migrations.directives import convert_directives
from coengage.transport.files.client import FileClient

Result = TypeVar("Result")

_GROUP_BYTES = 16 << 20
_PART_BYTES = 4 << 20  # Of a large merged segment. A server decodes a part before it can check its memory.
_MAX_INLINE_BYTES = 400 << 10  # More, or any Parquet block, is decoded in a thread.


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

    def match_rows(self, rows: pa.Table) -> NDArray[np.bool_]:
        is_later = rows["offset"].to_numpy() > self.after_offset
        return is_later if is_later.all() else is_later | (rows["acknowledged_at"].to_numpy() >= self.start_time_ms)

    def select_rows(self, rows: pa.Table) -> pa.Table:
        is_match = self.match_rows(rows)
        return rows if is_match.all() else rows.filter(is_match)


class SegmentReader:
    def __init__(
        self,
        files: FileClient,
        storage_nodes: Sequence[str],
        slots: range,
        prefetched: RangeContents | None = None,
        archive: Archive | None = None,
        max_group_bytes: float = math.inf,
    ) -> None:
        self._max_group_bytes = max_group_bytes
        self._files, self._slots, self._prefetched, self._archive = files, slots, prefetched, archive
        self._storage_nodes = storage_nodes

    @property
    def _addresses(self) -> tuple[str, ...]:
        nodes = self._storage_nodes
        first_index = (
            self._slots.start // len(self._slots) % len(nodes)
        )  # Spreads the readers of adjacent ranges evenly.
        return (*nodes[first_index:], *nodes[:first_index])

    def _estimate_size(self, segment: Segment) -> int:
        return segment.decoded_size * max(len(self._slots), segment.block_width) // SLOT_COUNT

    def _get_group_bytes(self) -> int:
        return int(min(self._max_group_bytes, _GROUP_BYTES))

    def _group_segments(self, segments: Iterable[Segment]) -> Iterator[list[Segment]]:
        """Split `segments`, in order, into groups of one format. A group has a bounded size or a single segment."""
        group: list[Segment] = []
        group_size = 0
        for segment in segments:
            size = self._estimate_size(segment)
            if group and (group_size + size > self._get_group_bytes() or _get_format(segment) != _get_format(group[0])):
                yield group
                group, group_size = [], 0
            group.append(segment)
            group_size += size
        if group:
            yield group

    def read_groups(
        self, segments: Iterable[Segment], *, is_bulk: bool = False
    ) -> AsyncGenerator[tuple[list[Segment], pa.Table], None]:
        """Yield the segments that are now complete, and their rows, each user's in log order.

        The next group is fetched meanwhile. No read fails between the parts of a segment.
        """
        return self.map_groups(segments, lambda rows: rows, is_bulk=is_bulk)

    async def map_groups(
        self, segments: Iterable[Segment], convert: Callable[[pa.Table], Result], *, is_bulk: bool, read_ahead: int = 0
    ) -> AsyncGenerator[tuple[list[Segment], Result], None]:
        """As `read_groups`, with `convert(rows)`. Threads decode and convert up to `read_ahead` further parts."""
        pending: deque[tuple[list[Segment], asyncio.Future[Result]]] = deque()
        fetch_error = None

        def decode_part(blocks: Sequence[Block], contents: Sequence[memoryview]) -> Result:
            return convert(decode_blocks(blocks, contents, self._slots))

        try:
            async with contextlib.aclosing(self._fetch_parts(segments, is_bulk)) as parts:
                async for group, blocks, contents in parts:
                    is_packed = all(block.segment.is_packed for block in blocks[:1])
                    if is_packed and not pending and sum(map(len, contents)) <= _MAX_INLINE_BYTES:
                        yield group, decode_part(blocks, contents)
                        continue
                    future = asyncio.get_running_loop().run_in_executor(None, decode_part, blocks, contents)
                    pending.append((group, future))
                    if len(pending) > read_ahead:
                        yield pending[0][0], await pending.popleft()[1]
        except UnavailableError as error:
            fetch_error = error
        while pending:
            yield pending[0][0], await pending.popleft()[1]
        if fetch_error:
            raise fetch_error

    async def _fetch_parts(
        self, segments: Iterable[Segment], is_bulk: bool
    ) -> AsyncGenerator[tuple[list[Segment], list[Block], list[memoryview]], None]:
        groups = list(self._group_segments(await self.list_members(segments)))
        next_fetch = None
        try:
            for index, group in enumerate(groups, 1):
                blocks, contents = await (next_fetch or self._fetch_blocks(group, is_bulk))
                if index < len(groups):
                    next_fetch = asyncio.create_task(self._fetch_blocks(groups[index], is_bulk))
                is_large = self._estimate_size(group[0]) > self._get_group_bytes()
                is_large &= group[0].is_merged or group[0].is_copy
                for start, end in _find_stripe_bounds(blocks) if is_large else [(0, len(blocks))]:
                    yield group if end == len(blocks) else [], blocks[start:end], contents[start:end]
        finally:
            await cancel_tasks(next_fetch)

    async def read_rows(
        self, segments: Iterable[Segment], record_type: RecordType = RecordType.EVENT, hash_key: bytes = b""
    ) -> pa.Table:
        """Return the rows of `segments`, which hold `record_type`. Deletions need `hash_key`."""
        tables = []
        for stored_type, group in itertools.groupby(segments, lambda segment: segment.record_type):
            parts = [rows async for _, rows in self.read_groups(group) if rows.num_rows]
            if stored_type == RecordType.DIRECTIVE:
                parts = [await asyncio.to_thread(convert_directives, rows, record_type, hash_key) for rows in parts]
            tables += parts
        return concatenate_events(tables) if tables else ROW_SCHEMAS[record_type].empty_table()

    async def read_blocks(self, segments: Iterable[Segment]) -> list[memoryview]:
        """Return the verified, encoded blocks of `segments` that overlap the slots."""
        return [content async for _, _, contents in self._fetch_parts(segments, False) for content in contents]

    async def read_hides(self, segments: Iterable[Segment]) -> pa.Table:
        return await self.read_rows(segments, RecordType.HIDE)

    def split_slots(self, segments: Iterable[Segment]) -> Iterator["SegmentReader"]:
        """Yield readers of consecutive slots, each with about one group's bytes of `segments`, or one slot."""
        total_bytes = max(sum(map(self._estimate_size, segments)), 1)
        slot_count = max(len(self._slots) * self._get_group_bytes() // total_bytes, 1)
        slot_count = 1 << slot_count.bit_length() - 1  # Aligned with the blocks.
        for start in range(0, len(self._slots), slot_count):
            reader = copy.copy(self)
            reader._slots = self._slots[start : start + slot_count]
            yield reader

    async def read_deletions(self, segments: Iterable[Segment], hash_key: bytes) -> pa.Table:
        return await self.read_rows(segments, RecordType.DELETION, hash_key)

    async def list_members(self, segments: Iterable[Segment]) -> list[Segment]:
        """Return `segments`, with each bundle replaced by its own segments."""
        return await expand_bundles(self._archive, segments) if self._archive else list(segments)

    async def _fetch_blocks(self, group: Sequence[Segment], is_bulk: bool) -> tuple[list[Block], list[memoryview]]:
        """Return the blocks and their contents."""
        runs = [run for segment in group if (run := segment.find_blocks(self._slots))]
        prefetched = [self._get_prefetched(run) for run in runs]
        missing_runs = [run for run, data in zip(runs, prefetched, strict=True) if data is None]
        responses = iter(await self._fetch_runs(missing_runs, is_bulk) if missing_runs else ())
        contents = []
        for run, data in zip(runs, prefetched, strict=True):
            contents += _split_run(run, data or next(responses))
        return [block for run in runs for block in run], contents

    async def _fetch_runs(self, runs: Sequence[Sequence[Block]], is_bulk: bool) -> list[memoryview]:
        """Return the verified bytes of each run of adjacent blocks. The storage nodes get one hedged request."""

        def verify_response(index: int, data: memoryview) -> None:
            _verify_run(runs[index], data)

        async def read_archived(index: int) -> memoryview:
            assert self._archive is not None
            file, start, end = requests[index]
            return await self._archive.read_range(file.name, start, end, functools.partial(verify_response, index))

        requests = [(run[0].segment.get_file(self._addresses), run[0].start, run[-1].end) for run in runs]
        if runs[0][0].segment.is_archived:
            return await map_concurrently(read_archived, range(len(runs)), CONCURRENT_REQUESTS)
        return await self._files.read_ranges(requests, verify_response, is_bulk)

    def _get_prefetched(self, run: Sequence[Block]) -> memoryview | None:
        if self._prefetched and (data := self._prefetched.get((run[0].segment.name, run[0].start, run[-1].end))):
            with contextlib.suppress(CorruptFileError):
                _verify_run(run, data)
                return data
        return None


def _get_format(segment: Segment) -> tuple[RecordType, bool, bool, bool]:
    return segment.record_type, segment.is_merged, segment.is_archived, segment.is_packed


def _find_stripe_bounds(blocks: Sequence[Block]) -> Iterator[tuple[int, int]]:
    """Split the blocks of a segment by stripe, and after about _PART_BYTES of decoded rows."""
    parts = [
        (
            block.first_slot // SLOTS_PER_STRIPE,
            block.start * block.segment.decoded_size // block.segment.size // _PART_BYTES,
        )
        for block in blocks
    ]
    starts = [index for index in range(1, len(blocks)) if parts[index] != parts[index - 1]]
    return itertools.pairwise([0, *starts, len(blocks)])


def _verify_run(run: Sequence[Block], data: memoryview) -> None:
    for block, content in zip(run, _split_run(run, data), strict=True):
        block.verify(content)


def _split_run(run: Sequence[Block], data: memoryview) -> list[memoryview]:
    """Split the bytes of adjacent blocks."""
    return [data[block.start - run[0].start : block.end - run[0].start] for block in run]
