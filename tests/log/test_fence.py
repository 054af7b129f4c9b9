"""A write that stalls must not undo a directive that its client sent after abandoning it."""

import asyncio
import contextlib

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.events.schema import Action
from coengage.log.catalog import read_catalog
from coengage.log.epoch import Epoch, start_epoch
from coengage.log.relay import AppendRelay
from coengage.log.relay_channel import AppendRequest
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.committer import encode_segment
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import LogWriter, combine_batches
from tests.support.event_log import ALL_SLOTS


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


@pytest.mark.parametrize(("backfill", "other_id_count"), [(False, 0), (True, 0), (False, 30_000)])
async def test_stalled_events_do_not_restore_a_deleted_user(log, backfill, other_id_count):
    events = log.generate_events(3000)
    async with stall_transaction(log, lambda writer: writer.append_events(events, backfill=backfill)) as write:
        await log.writer.append_directives(Action.DELETE_USER, ["user-1", *map(str, range(other_id_count))])
    assert isinstance(write.exception(), UnavailableError)
    await log.append_events(1, user_id="user-1")
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize(
    ("stalled_action", "action"), [(Action.HIDE_ITEM, Action.UNHIDE_ITEM), (Action.DELETE_USER, Action.DELETE_USER)]
)
async def test_stalled_directive_does_not_follow_a_later_one(log, stalled_action, action):
    async with stall_transaction(log, lambda writer: writer.append_directives(stalled_action, ["a"])) as write:
        offset = await log.writer.append_directives(action, ["a"])
    assert isinstance(write.exception(), UnavailableError)
    assert [segment.last_offset for segment in (await read_catalog(log.etcd)).segments] == [offset]


async def test_directives_on_other_ids_refuse_no_write(log):
    async with stall_transaction(log, lambda writer: log.append_events(5, user_id="1", writer=writer)) as write:
        await log.delete_user("2")
        offset = await log.writer.append_directives(Action.HIDE_ITEM, ["1"])
    assert write.result() > offset
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_relay_refuses_a_request_that_arrived_before_a_deletion(log):
    segment, (block,) = encode_segment(combine_batches([log.generate_events(1, "user")]), "live", (), len(ALL_SLOTS))
    arrival_ms = (await log.clock.read_time()).earliest_ms - 1000
    request = AppendRequest(await start_epoch(log.etcd), segment, memoryview(block), arrival_ms, False)
    await log.delete_user("user")
    uploader = QuorumUploader(log.files)
    relay = AppendRelay(log.config, log.etcd, uploader, log.clock, EtcdPoller(log.config, log.etcd))
    response = await relay.handle_request(request)
    await uploader.close()
    assert response.offset is None
    assert await log.read_all_rows() == []


async def test_slow_clock_synchronization_does_not_hide_a_deletion(log, monkeypatch):
    read_node_clock, received_at = log.files.read_clock, read_clock()

    async def read_clock_late(address):
        await asyncio.sleep(2)  # As the first request after a partition, which TCP retransmits.
        return await read_node_clock(address)

    await asyncio.sleep(1)
    await log.delete_user("user")
    monkeypatch.setattr(log.files, "read_clock", read_clock_late)
    async with LogWriter(log.config, log.etcd, log.files) as writer:
        with pytest.raises(UnavailableError, match="a later deletion"):
            await writer.append_events(log.generate_events(1, "user"), received_at=received_at)
