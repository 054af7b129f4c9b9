"""An event that was saved before its user's deletion never counts again, whatever its timestamp."""

import json
from types import SimpleNamespace

import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.core.clock import read_clock
from coengage.core.write_ids import generate_write_id
from coengage.events.schema import MAX_TIMESTAMP, add_log_columns
from coengage.events.timestamps import get_time_ms
from coengage.events.validation import normalize_events
from coengage.log.archive.bundle import describe_bundle
from coengage.log.format.records import RecordType, remove_superseded
from coengage.log.format.tombstones import Tombstones, add_future_events, create_deletions
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.user_scan import UserScan
from coengage.roles.server.app.event_routes import EventsQuery, send_events
from coengage.roles.server.http.parser import HttpRequest
from tests.support.clocks import emulate_suspend, shift_clock
from tests.support.event_log import FUTURE_MS


@pytest.mark.parametrize("backfill", [False, True])
@pytest.mark.parametrize("is_merged", [False, True])
async def test_copy_is_dropped_but_a_new_event_with_its_timestamp_counts(log, backfill, is_merged):
    batches = [log.generate_events(3, "user", timestamp=timestamp) for timestamp in (FUTURE_MS, MAX_TIMESTAMP)]
    for events in batches:  # The second deletion supersedes the first.
        await log.writer.append_events(events, backfill=backfill)
        if is_merged:
            await log.compact_log()
        await log.delete_user("user")
    if is_merged:
        await log.compact_log()
    for events in batches:
        await log.writer.append_events(events, backfill=backfill)
    await log.append_events(1, user_id="user", timestamp=FUTURE_MS, event_types=["purchase"])
    assert await log.read_all_rows() == log.get_expected_rows() != []


@pytest.mark.xfail(strict=True, reason="known-2: a copy counts until the controller has completed the deletion")
async def test_copy_of_an_event_beyond_the_scan_limit_is_dropped(log, monkeypatch):
    monkeypatch.setattr("coengage.log.write.user_scan.MAX_SCAN_BYTES", 1)
    events = log.generate_events(1, "user", timestamp=FUTURE_MS)
    await log.writer.append_events(events)
    await log.append_events(1, user_id="other", timestamp=FUTURE_MS)
    await log.delete_user("user")
    await log.writer.append_events(events)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_copy_of_an_event_that_was_saved_during_the_deletion_is_dropped(log, monkeypatch):
    async def append_after_scan(*arguments):
        found_events = await find_events(*arguments)
        monkeypatch.setattr(UserScan, "find_events", find_events)
        await log.writer.append_events(events)
        return found_events

    events, find_events = log.generate_events(1, "user", timestamp=FUTURE_MS), UserScan.find_events
    monkeypatch.setattr(UserScan, "find_events", append_after_scan)
    await log.writer.append_deletions(["user"], origin=WriteOrigin(write_id=generate_write_id(get_time_ms() + 60_000)))
    await log.writer.append_events(events)
    assert await log.read_all_rows() == []


async def test_server_with_a_wrong_clock_keeps_a_returning_users_event_after_a_pause(log, monkeypatch):
    await log.delete_user("user")
    with monkeypatch.context() as patch:
        emulate_suspend(patch, 20)
        shift_clock(patch, -3600)
        body = bytearray(json.dumps([{"user_id": "user", "item_id": "item"}]).encode())
        request = HttpRequest("POST", "/v1/events", b"", {}, [], True, body, received_at=read_clock())
        await send_events(SimpleNamespace(config=log.config, log_writer=log.writer), request, EventsQuery())
    assert [row[3] for row in await log.read_all_rows()] == [pytest.approx(get_time_ms(), abs=600_000)]


def test_repeated_deletion_keeps_the_future_events_of_the_first():
    records = [{"user_id": "user", "item_id": item_id, "timestamp": FUTURE_MS} for item_id in "abc"]
    events, hash_key = add_log_columns(normalize_events(pa.Table.from_pylist(records), None, 0), 9, 9), b"key"
    rows = pa.concat_tables(
        add_future_events(create_deletions(["user"], hash_key), events[row : row + 1], hash_key) for row in range(2)
    )
    rows = rows.append_column("offset", [[1, 2]]).append_column("acknowledged_at", [[1, 2]])
    tombstones = Tombstones(hash_key, remove_superseded(RecordType.DELETION, rows))
    assert tombstones.remove_deleted(events)["item_id"].to_pylist() == ["c"]


async def test_first_merge_erases_a_copy(log):
    events = log.generate_events(3, "user", timestamp=FUTURE_MS)
    await log.writer.append_events(events)
    await log.compact_log()
    await log.delete_user("user")
    offset = await log.writer.append_events(events)
    await log.compact_log()
    segment = (await log.collect_garbage()).event_segments[-1]
    assert (segment.last_offset, segment.row_count) == (offset, 0)


async def test_descriptors_let_a_deletion_skip_segments_without_future_timestamps(log):
    for backfill, timestamp in (False, 10**12), (True, FUTURE_MS):
        await log.append_events(3, backfill=backfill, timestamp=timestamp)
    assert [segment.max_timestamp for segment in (await log.collect_garbage()).segments] == [10**12, FUTURE_MS]
    await log.compact_log()
    segments = (await log.collect_garbage()).segments
    assert segments[0].max_timestamp == describe_bundle("bundle", segments).max_timestamp == FUTURE_MS


def test_recommender_drops_a_copy():
    recommender = Recommender.fit([{"user_id": user, "item_id": item} for user in "xyz" for item in "abc"])
    events = [{"user_id": "user", "item_id": item_id, "timestamp": get_time_ms() + 3_600_000} for item_id in "ab"]
    recommender.send_events(events[:1])
    recommender.delete_users("user")
    recommender.send_events(events)
    assert recommender.explain("user")["seeds"] == ["b"]
