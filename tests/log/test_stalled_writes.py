"""A write that stalls must not undo a deletion, hide or unhide that its client sent after abandoning it."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.events.schema import UNKNOWN_TIMESTAMP
from coengage.events.timestamps import get_time_ms
from coengage.log.format.records import add_slots
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import Epoch, start_epoch
from coengage.log.relay.channel import AppendRequest
from coengage.log.relay.service import AppendRelay
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.committer import encode_segment
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import LogWriter
from coengage.roles.server.app.event_routes import EventsQuery, send_events
from tests.support.clocks import shift_clock
from tests.support.event_log import ALL_SLOTS, FUTURE_MS


@contextlib.asynccontextmanager
async def stall_transaction(log, send_write):
    """Yield the task of `send_write(writer)`. Its prepared transaction reaches etcd only on exit."""
    commit_segment, is_stalled, is_resumed = Epoch.commit_segment, asyncio.Event(), asyncio.Event()

    async def commit_late(*arguments):
        is_stalled.set()
        await is_resumed.wait()
        return await commit_segment(*arguments)

    async with LogWriter(log.config, log.etcd, log.files) as writer:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Epoch, "commit_segment", commit_late)
            task = asyncio.create_task(send_write(writer))
            await is_stalled.wait()
        await asyncio.sleep(1)  # Longer than the client's hedge delay.
        yield task
        is_resumed.set()
        await asyncio.wait([task])


@pytest.mark.parametrize("other_id_count", [0, 30_000])
@pytest.mark.parametrize("timestamp", ["now", UNKNOWN_TIMESTAMP])
async def test_stalled_backfill_does_not_restore_a_deleted_user(log, other_id_count, timestamp):
    options = {"backfill": True, "timestamp": get_time_ms() if timestamp == "now" else timestamp}
    async with stall_transaction(log, lambda writer: log.append_events(3000, writer=writer, **options)) as write:
        offset = await log.writer.append_deletions(["user-1", *map(str, range(other_id_count))])
    assert write.result() > offset
    expected_rows = [row for row in log.get_expected_rows() if row[0] != "user-1"]
    assert await log.read_all_rows() == expected_rows and len(expected_rows) < 3000


async def test_stalled_backfill_with_future_timestamps_is_refused_after_a_deletion(log):
    options = {"backfill": True, "timestamp": FUTURE_MS}
    async with stall_transaction(log, lambda writer: log.append_events(3000, writer=writer, **options)) as write:
        await log.delete_user("user-1")
    assert isinstance(write.exception(), UnavailableError)
    assert await log.read_all_rows() == []


@pytest.mark.parametrize("other_id_count", [0, 30_000])
@pytest.mark.parametrize("backfill", [False, True])
async def test_delayed_event_with_a_future_timestamp_does_not_restore_a_deleted_user(log, backfill, other_id_count):
    options = {"backfill": backfill, "origin": WriteOrigin(read_clock() - 1)}
    await log.writer.append_deletions(["user", *map(str, range(other_id_count))])
    with pytest.raises(UnavailableError, match="was deleted while the request waited"):
        await log.writer.append_events(log.generate_events(1, "user", timestamp=FUTURE_MS), **options)
    await log.writer.append_events(log.generate_events(1, "other", timestamp=FUTURE_MS), **options)
    assert [row[0] for row in await log.read_all_rows()] == ["other"]


@pytest.mark.parametrize(("decrease_ms", "is_saved"), [(100, True), (4000, False)])
async def test_default_timestamp_is_no_future_one_after_a_synchronization(log, monkeypatch, decrease_ms, is_saved):
    """The clock's upper bound falls by `decrease_ms` after the request was dated. A step back still conflicts."""

    async def append_after_deletion(*arguments, **options):
        monkeypatch.setattr(clock, "convert_time", convert_time)
        await log.delete_user("user")
        return await log.writer.append_events(*arguments, **options)

    def convert_with_error(clock_time):
        return (time := convert_time(clock_time))._replace(latest_ms=time.earliest_ms + decrease_ms)

    clock = log.writer.clock
    convert_time, received_at = clock.convert_time, read_clock() - 5
    monkeypatch.setattr(clock, "convert_time", convert_with_error)
    monkeypatch.setattr(log.writer._live_queue, "_max_batch_age", 120)
    writer, body = Mock(clock=clock, append_events=append_after_deletion), b'[{"user_id": "user", "item_id": "a"}]'
    request = Mock(received_at=received_at, concurrent_until=received_at, headers={}, body=body)
    request.decode_body.return_value, request.is_compressed.return_value = body, False
    with contextlib.nullcontext() if is_saved else pytest.raises(UnavailableError, match="a future timestamp"):
        await send_events(Mock(config=log.config, log_writer=writer), request, EventsQuery())
    assert await log.read_all_rows() == []


async def test_delayed_deletion_does_not_erase_a_later_event(log):
    origin = WriteOrigin(read_clock() - 1)
    await log.append_events(1, user_id="user", timestamp=get_time_ms())
    await log.writer.append_deletions(["other"], origin=origin)
    with pytest.raises(UnavailableError, match="a later event of the user"):
        await log.writer.append_deletions(["user"], origin=origin)


@pytest.mark.parametrize(
    ("method_name", "options", "other_id_count"),
    [("append_hides", {"is_hidden": False}, 0), ("append_deletions", {}, 0), ("append_deletions", {}, 30_000)],
)
async def test_stalled_record_does_not_follow_a_later_one(log, method_name, options, other_id_count):
    async with stall_transaction(log, lambda writer: getattr(writer, method_name)(["a"])) as write:
        offset = await getattr(log.writer, method_name)(["a", *map(str, range(other_id_count))], **options)
    assert isinstance(write.exception(), UnavailableError)
    assert [segment.last_offset for segment in (await read_catalog(log.etcd)).segments] == [offset]


async def test_records_of_other_ids_refuse_no_write(log):
    async with stall_transaction(log, lambda writer: writer.append_deletions(["1"])) as write:
        await log.delete_user("2")
        offset = await log.writer.append_hides(["1"])
    assert write.result() > offset


async def test_relayed_request_from_before_a_deletion_does_not_restore_the_user(log):
    rows = add_slots(log.generate_events(1, "user", timestamp=get_time_ms()).combine_chunks())
    segment, block, _ = encode_segment(rows, is_live=True, block_width=len(ALL_SLOTS))
    request = AppendRequest(await start_epoch(log.etcd), segment, memoryview(block))
    await log.delete_user("user")
    uploader = QuorumUploader(log.files)
    relay = AppendRelay(log.config, log.etcd, uploader, log.clock, EtcdPoller(log.config, log.etcd))
    response = await relay.handle_request(request)
    await uploader.close()
    assert response.offset
    assert await log.read_all_rows() == []


@pytest.mark.parametrize("clock_error", [-36_000, 36_000])
async def test_deletion_and_default_timestamps_ignore_a_servers_wrong_clock(log, monkeypatch, clock_error):
    retry = log.generate_events(1, "user", timestamp=get_time_ms() - 5000)
    shift_clock(monkeypatch, clock_error)
    await log.delete_user("user")
    await log.writer.append_events(retry)
    default_timestamp = (await log.writer.clock.read_agreed_time()).latest_ms
    monkeypatch.undo()
    timestamps = [default_timestamp, get_time_ms() + 5000]
    for timestamp in timestamps:
        await log.append_events(1, user_id="user", timestamp=timestamp)
    assert sorted(row[3] for row in await log.read_all_rows()) == timestamps


async def test_slow_clock_synchronization_does_not_hide_a_deletion(log, monkeypatch):
    read_node_clock, received_at = log.files.read_clock, read_clock()

    async def read_clock_late(address):
        await asyncio.sleep(2)  # As the first request after a partition, which TCP retransmits.
        return await read_node_clock(address)

    await asyncio.sleep(1)
    await log.delete_user("user")
    monkeypatch.setattr(log.files, "read_clock", read_clock_late)
    async with LogWriter(log.config, log.etcd, log.files) as writer:
        with pytest.raises(UnavailableError, match="a later change of the same ID"):
            await writer.append_deletions(["user"], origin=WriteOrigin(received_at))
