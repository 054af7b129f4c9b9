"""A deleted user's ID and events leave the storage nodes, and don't return."""

import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from coengage.core.ids import hash_ids
from coengage.events.schema import UNKNOWN_TIMESTAMP
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment, decode_blocks, encode_merged_segment
from coengage.log.maintenance.compaction import Compactor
from coengage.log.maintenance.erasure import MIN_BYTES_PER_SECOND, ErasureState, read_erasure_state
from coengage.log.maintenance.erasure_monitor import ErasureMonitor
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, Catalog, read_catalog
from coengage.log.read.cut import open_cut
from tests.support.event_log import ALL_SLOTS, FUTURE_MS
from tests.support.waiting import wait_until_async

USER_ID = "jane.doe@example.com"
HOUR_MS, DAY = 3_600_000, 86_400


async def read_stored_rows(log):
    """Decode every segment, because a search of the compressed files could miss an ID."""
    segments = (await read_catalog(log.etcd)).segments
    return [row async for _, rows in log.reader.read_groups(segments) for row in rows.to_pylist()]


async def count_stored_rows(log, user_id):
    return sum(row.get("user_id") == user_id for row in await read_stored_rows(log))


async def finish_pass(log, retained_offset):
    deletion_offset = (await read_catalog(log.etcd)).deletion_segments[-1].last_offset

    async def is_purged():
        log.compactor = Compactor(log.config, log.etcd, log.leader_condition, log.clock)  # Each step has a new leader.
        await log.compact_log(retained_offset)
        return (await read_erasure_state(log.etcd)).purged_offset == deletion_offset

    await wait_until_async(is_purged, "the end of the erasure pass")


async def measure_erasure(log, node_count=3):
    listings = dict(list((await log.list_files()).items())[:node_count])
    monitor = ErasureMonitor(log.config, log.etcd, log.files, log.leader_condition)
    return await monitor.measure_erasure(await read_catalog(log.etcd), listings)


async def test_pass_rewrites_only_the_segments_with_deleted_events(log):
    for row_count, user_id in [(1000, None), (100, "user-1"), (10, "user-2")]:
        await log.append_events(row_count, user_id=user_id)
        await log.compact_log()
    unaffected_segment = (await read_catalog(log.etcd)).event_segments[-1]
    await log.append_events(3, user_id="user-1")
    await log.delete_user("user-1")
    later_offset = await log.append_events(1, user_id="user-1", timestamp=FUTURE_MS)
    await finish_pass(log, 0)
    events = [row for row in await read_stored_rows(log) if "event_type" in row]
    assert [row["offset"] for row in events if row["user_id"] == "user-1"] == [later_offset]
    assert unaffected_segment in (await read_catalog(log.etcd)).event_segments
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_deletion_is_pending_until_no_version_and_no_file_has_the_id(log):
    published_offset = await log.append_events(10, user_id=USER_ID)
    await log.compact_log()
    async with open_cut(log.config, log.etcd, log.leader_condition, 0):
        offset = await log.writer.append_deletions([USER_ID, "other"])
        await finish_pass(log, published_offset)
        assert await count_stored_rows(log, USER_ID) == 1  # A rollback needs the deletion's ID.
        status = await measure_erasure(log)
        assert status.pending_deletion_count == 2
        assert status.due_at == pytest.approx(time.time() + 28 * DAY, abs=1200)
        await log.compact_log(offset)
        assert await count_stored_rows(log, USER_ID) == 0
        await log.collect_garbage()
        assert (await measure_erasure(log)).pending_deletion_count == 2  # The cut pins a replaced file.
    await wait_until_async(log.has_only_committed_files, "removal of the replaced files")
    assert (await measure_erasure(log, node_count=2)).pending_deletion_count == 2
    status = await measure_erasure(log)
    assert (status.erased_offset, status.pending_deletion_count, status.due_at) == (offset, 0, None)
    values = b"".join(item.key.encode() + item.value for item in (await log.etcd.range("/log/", prefix=True)).items)
    unkeyed_hash = hash_ids(log.generate_events(1, USER_ID)["user_id"]).tobytes()
    assert USER_ID.encode() not in values and unkeyed_hash not in values


async def test_merged_deletions_are_erased_and_counted_one_by_one(log):
    offsets = [await log.writer.append_deletions([user_id]) for user_id in "abc"]
    await finish_pass(log, 0)
    for index, offset in enumerate(offsets, 1):
        await log.compact_log(offset)
        await wait_until_async(log.has_only_committed_files, "removal of the replaced files")
        assert "".join(row["user_id"] for row in await read_stored_rows(log)) == "abc"[index:]
        assert (await measure_erasure(log)).pending_deletion_count == 3 - index
    segments = (await read_catalog(log.etcd)).segments
    await log.compact_log(offsets[-1])
    assert (await read_catalog(log.etcd)).segments == segments


@pytest.mark.parametrize("timestamp", [UNKNOWN_TIMESTAMP, -1000, 1_700_000_000_000])
async def test_repeated_import_after_the_erasure_is_dropped_and_erased(log, timestamp):
    events = log.generate_events(10, USER_ID, timestamp=timestamp)
    await log.writer.append_events(events, backfill=True)
    offset = await log.writer.append_deletions([USER_ID])
    await finish_pass(log, offset)
    assert await log.writer.append_events(events, backfill=True) > offset
    await log.append_events(5, timestamp=FUTURE_MS)
    assert await log.read_all_rows() == log.get_expected_rows()
    await log.compact_log(offset)
    assert await count_stored_rows(log, USER_ID) == 0


async def test_segments_of_release_0_4_0_keep_their_meaning_and_are_converted(log):
    """Release 0.4.0 wrote the fixture: merged and unmerged events and directives, and a deletion with `cutoff_ms`."""
    fixture = Path(__file__).with_name("segments_v2.json").read_bytes()
    for _ in range(10):  # The offsets of unmerged segments are revisions, which must exceed the merged offsets.
        await log.etcd.put("/log/test-padding", b"")
    for segment, content in msgspec.json.decode(fixture, type=list[tuple[Segment, bytes]]):
        for address in log.addresses:
            await log.files.put(address, segment.get_file(log.addresses), [content], sync=True)
        await log.etcd.put(
            SEGMENTS_PREFIX + segment.name, msgspec.msgpack.encode(msgspec.structs.astuple(segment)[:13])
        )
    expected_events = [("other", "a"), ("returning", "after"), ("returning", "unmerged"), ("salvaged", "after")]
    for _ in range(2):
        for user_id in ("deleted", "returning", "salvaged"):
            offset = await log.append_events(1, user_id=user_id, timestamp=1_600_000_000_000)
        assert [row[:2] for row in await log.read_all_rows()] == expected_events
        assert await log.read_hides() == {"a": False, "b": True}
        await finish_pass(log, offset)
    assert RecordType.DIRECTIVE not in {segment.record_type for segment in (await read_catalog(log.etcd)).segments}
    assert await count_stored_rows(log, "deleted") == 0
    await wait_until_async(log.has_only_committed_files, "removal of the directive segments")


async def test_merged_segment_is_described_by_its_rows(log):
    offsets = [await log.append_events(600, event_types=(name,), backfill=True) for name in ("view", "save")]
    rows = await log.reader.read_rows((await read_catalog(log.etcd)).segments)
    segment, contents = encode_merged_segment("merged/name", RecordType.EVENT, rows)
    assert [segment.first_offset, segment.last_offset] == offsets and not segment.holds_live_events
    decoded_rows = decode_blocks(segment.find_blocks(ALL_SLOTS), list(filter(None, contents)), ALL_SLOTS)
    assert sorted(decoded_rows.to_pylist(), key=str) == sorted(rows.to_pylist(), key=str)


def create_segment(record_type, offset, size):
    return Segment(3, f"merged/{offset}", size, "", b"", (), record_type, False, 1, size, 0, offset, offset)


@pytest.mark.parametrize(("log_size", "period_hours"), [(34e12, 14 * 24), (MIN_BYTES_PER_SECOND * 2 * DAY, 2 * 24)])
def test_continuous_deletions_cause_one_paced_pass_per_period(log_size, period_hours):
    events = [create_segment(RecordType.EVENT, offset, int(log_size / 100)) for offset in range(1, 101)]
    state, rewrite_counts = ErasureState(), []
    for hour in range(1000, 1000 + 3 * period_hours):  # Each hour has a deletion, whose offset is `hour`.
        catalog = Catalog(hour, [*events, create_segment(RecordType.DELETION, hour, 1)])
        state = state.advance_pass(catalog, hour * HOUR_MS, 14 * DAY)
        if segments := state.select_due_segments(catalog, hour * HOUR_MS, 14 * DAY):
            state = replace(state, cursor=segments[-1].last_offset)
        rewrite_counts.append(len(segments))
        assert max(state.purged_offset, 1000) > hour - 2 * period_hours
    assert sum(rewrite_counts) == 3 * len(events)
    assert max(rewrite_counts) <= 1 + 1.25 * len(events) / period_hours
