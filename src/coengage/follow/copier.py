"""Commits the parts of the primary's responses to the follower's log."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.etcd.client import Compare, EtcdClient, Operation
from coengage.events.attributes import list_used_names
from coengage.follow.link import Reply
from coengage.follow.messages import Cursor, FollowResponse, Part, get_record_type
from coengage.follow.parts import decode_part
from coengage.follow.state import FollowState, StoredState, encode_first_copy_end
from coengage.log.format.records import SOURCE_OFFSET_PREFIX, RecordType, keep_last_rows, replace_column
from coengage.log.format.segment import Segment, choose_block_width
from coengage.log.format.tombstones import Tombstones
from coengage.log.metadata.attribute_names import read_names
from coengage.log.metadata.hash_key import encode_hash_key, get_hash_key
from coengage.log.metadata.read_only import CopyTimes
from coengage.log.read.reader import Window
from coengage.log.read.retractions import copy_range
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.committer import Committer, encode_segment
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.write_ids import encode_write_ids
from coengage.transport.cluster_clock import ClusterClock

_IDS_PER_TRANSACTION = 2000
_ENCODER_POOL = ThreadPoolExecutor(4, "copy-encoder")  # Parquet takes most of a copy's CPU time.


class _CopyCheck(CommitCheck):
    def __init__(self, acknowledged_at: int, conditions: list[Compare], operations: list[Operation]) -> None:
        self._acknowledged_at, self._conditions, self._operations = acknowledged_at, conditions, operations

    def get_conditions(self) -> list[Compare]:
        return self._conditions

    def revise_segment(self, segment: Segment) -> Segment:
        return replace(segment, acknowledged_at=self._acknowledged_at)

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return self._operations

    async def refresh_conditions(self) -> bool:
        return False


class DecodedReply(NamedTuple):
    reply: Reply
    tables: list[pa.Table]  # By part.


def _check_continuity(state: FollowState, response: FollowResponse) -> None:
    """After a loss, the primary gives other writes the offsets that the follower has passed."""
    offset = max((max(cursor.offset, cursor.end_offset) for cursor in state.cursors.values()), default=0)
    has_new_loss = any(first <= offset for key, first in response.recoveries.items() if key not in state.recovery_keys)
    if has_new_loss or response.revision < offset or state.recovery_keys - response.recoveries.keys():
        raise CoengageError(
            "the primary may have lost writes that this follower has: run `coengage promote --force`, "
            "or create a new follower"
        )


class LogCopier:
    def __init__(self, config: Config, etcd: EtcdClient, uploader: QuorumUploader, clock: ClusterClock) -> None:
        self._etcd, self._clock, self._event_types = etcd, clock, tuple(config.events.weights)
        self._committer = Committer(etcd, uploader, config.cluster.storage_nodes, clock)
        # They need the primary's offsets, so each leader reads all deletions from it again.
        self._tombstones: Tombstones | None = None
        self.deletion_cursor = Cursor()

    async def adopt_primary(self, stored: StoredState, response: FollowResponse) -> None:
        """The first response has no parts. Its key makes the hashes of the primary's deletions valid here."""
        state = replace(stored.value, primary_id=response.primary_id, recovery_keys=frozenset(response.recoveries))
        await stored.save_state(state, [encode_hash_key(response.hash_key)])

    async def decode_reply(self, reply: Reply) -> DecodedReply:
        tombstones = self._tombstones = self._tombstones or Tombstones(await get_hash_key(self._etcd))
        tables = await asyncio.to_thread(
            lambda: [decode_part(part, tombstones.hash_key) for part in reply.response.parts]
        )
        return DecodedReply(reply, tables)

    async def commit_reply(self, stored: StoredState, decoded: DecodedReply) -> None:
        (response, sent_at), tables = decoded
        _check_continuity(stored.value, response)
        for part, rows in zip(response.parts, tables, strict=True):
            if rows:
                await self._commit_part(stored, part, rows)
        now = await self._clock.read_time()
        write_ids = list(response.write_ids.items())
        for start in range(0, len(write_ids), _IDS_PER_TRANSACTION):
            await stored.save_state(
                stored.value, encode_write_ids(write_ids[start : start + _IDS_PER_TRANSACTION], now)
            )
        state, operations, time_ms = stored.value, [], self._clock.convert_time(sent_at).earliest_ms
        state = replace(
            _advance_cursors(state, response.parts),
            recovery_keys=frozenset(response.recoveries),
            primary_version=response.last_version,
            error=response.error,
        )
        # A replaced primary lacks the writes of its successor.
        is_current = not response.successor_id or response.successor_id == await self._etcd.read_cluster_id()
        if "event" in response.complete_streams and is_current:
            state = replace(
                state, times=CopyTimes(time_ms, time_ms if response.is_complete else state.times.complete_ms)
            )
        if response.is_complete:
            state = replace(state, complete_revision=response.revision)
            if state.phase == "first_copy":
                state, operations = replace(state, phase="following"), encode_first_copy_end(response.cut_time_ms)
        if not is_current:
            state = replace(state, error="another follower has replaced the primary: create a new follower of that")
        # Before the first complete copy, the times must not be those of a primary.
        times = CopyTimes(state.times.live_ms or 1, state.times.complete_ms or 1)
        await stored.save_state(state, [times.encode_put(), *operations])
        self.deletion_cursor = next(
            (part.next_cursor for part in response.parts if part.stream == "deletion"), self.deletion_cursor
        )

    async def _commit_part(self, stored: StoredState, part: Part, rows: pa.Table) -> None:
        state, record_type = _advance_cursors(stored.value, [part]), get_record_type(part.stream)
        offset_column = SOURCE_OFFSET_PREFIX + state.primary_id
        if record_type == RecordType.RETRACTION:
            await self._commit_retractions(stored, rows, offset_column)
            return
        assert self._tombstones is not None
        if record_type == RecordType.EVENT:
            rows = await asyncio.to_thread(self._tombstones.remove_deleted, rows)
            names = {name for name in rows.column_names if name.startswith(SOURCE_OFFSET_PREFIX)}
            rows = rows.drop_columns(list(names - state.retraction_columns)).append_column(
                offset_column, rows["offset"]
            )
        elif record_type == RecordType.DELETION:
            await asyncio.to_thread(self._tombstones.add_deletions, rows)
            rows = Window(stored.value.cursors.get("deletion", Cursor()).offset).select_rows(rows).sort_by("offset")
        else:
            rows = await asyncio.to_thread(lambda: keep_last_rows(record_type, rows.sort_by("offset")))
        if rows:
            row_count = sum(segment.row_count for segment in part.segments)
            size = sum(segment.decoded_size for segment in part.segments) * len(rows) // max(row_count, 1)
            await self._commit_rows(stored, state, record_type, rows, size)

    async def _commit_retractions(self, stored: StoredState, rows: pa.Table, offset_column: str) -> None:
        """Each gets an offset of its own, because the last one that covers an event decides on it."""
        for offset in sorted(set(rows["offset"].to_pylist())):
            group = rows.filter(pc.equal(rows["offset"], offset))
            ranges = [copy_range(text, offset, offset_column) for text in group["event_range"].to_pylist()]
            texts = pa.array([msgspec.json.encode(events).decode() for events in ranges])
            columns = stored.value.retraction_columns.union(events.source_column for events in ranges)
            cursors = stored.value.cursors | {"retraction": Cursor(offset)}
            state = replace(stored.value, cursors=cursors, retraction_columns=columns)
            group = replace_column(group, "event_range", texts)
            await self._commit_rows(stored, state, RecordType.RETRACTION, group, group.nbytes)

    async def _commit_rows(
        self, stored: StoredState, state: FollowState, record_type: RecordType, rows: pa.Table, decoded_size: int
    ) -> None:
        conditions, operations = [stored.unchanged_condition], list[Operation]([state.encode_put()])
        if record_type == RecordType.ATTRIBUTE:  # As in a restore, they may exceed the limit until a build.
            names = await read_names(self._etcd)
            conditions.append(names.unchanged_condition)
            operations.append(names.value.add_names(list_used_names(rows)).encode_put())
        write = await asyncio.to_thread(
            lambda: encode_segment(
                rows.drop_columns("offset").combine_chunks(),
                record_type,
                is_live=record_type == RecordType.EVENT and not pc.all(rows["backfill"]).as_py(),
                configured_types=self._event_types if record_type == RecordType.EVENT else (),
                block_width=choose_block_width(len(rows)),
                is_copy=True,
                executor=_ENCODER_POOL,
            )
        )
        check = _CopyCheck(pc.max(rows["acknowledged_at"]).as_py(), conditions, operations)
        write = write._replace(segment=replace(write.segment, decoded_size=decoded_size), checks=[check])
        stored.value, stored.revision = state, await self._committer.save_segment(write)


def _advance_cursors(state: FollowState, parts: Sequence[Part]) -> FollowState:
    """The deletions that a new leader reads again leave their cursor where it is."""
    cursors = dict(state.cursors)
    for part in parts:
        if part.next_cursor.offset >= cursors.get(part.stream, Cursor()).offset:
            cursors[part.stream] = part.next_cursor
    return replace(state, cursors=cursors)
