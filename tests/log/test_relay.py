import asyncio
import copy
import math
from unittest.mock import AsyncMock

import aiohttp
import msgspec
import pyarrow as pa
import pytest

from coengage.core.errors import UnavailableError
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import start_epoch
from coengage.log.relay.channel import APPEND_PATH, AppendResponse, RelayChannel
from coengage.log.relay.service import AppendRelay
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.commit_queue import BACKLOG_BYTES, MAX_QUEUED_BYTES, Group
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import LogWriter
from coengage.transport.cluster_clock import ClusterClock
from tests.support.event_log import FUTURE_MS
from tests.support.waiting import wait_until_async


async def test_servers_share_a_commit(log):
    async with LogWriter(log.config, log.etcd, log.files) as second_writer:

        async def is_commit_shared():
            second_append = log.append_events(400, writer=second_writer, event_types=("view", "like"))
            return len(set(await asyncio.gather(log.append_events(400), second_append))) == 1

        await wait_until_async(is_commit_shared, "a commit through the relay")
    assert await log.read_all_rows() == log.get_expected_rows()


async def capture_request(log, monkeypatch, **options):
    """Append an event, and return its request to the relay."""
    with monkeypatch.context() as patch:
        patch.setattr(
            log.writer._relay, "send_request", send_request := AsyncMock(wraps=log.writer._relay.send_request)
        )
        await log.append_events(1, **options)
    return send_request.call_args.args[0]


@pytest.mark.parametrize("lost_count", [1, 4])
async def test_group_is_saved_once_if_responses_are_lost(log, monkeypatch, lost_count):
    receive_bytes, lost_responses = aiohttp.ClientWebSocketResponse.receive_bytes, []

    async def lose_response(socket, **options):
        if (response := await receive_bytes(socket, **options)) and len(lost_responses) < lost_count:
            lost_responses.append(msgspec.msgpack.decode(response, type=tuple[AppendResponse, float])[0])
            raise ConnectionResetError
        return response

    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "receive_bytes", lose_response)
    assert [await log.append_events(10)] * lost_count == [response.offset for response in lost_responses]
    await log.append_events(10)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_group_is_saved_after_its_epoch_has_ended(log, monkeypatch):
    request = await capture_request(log, monkeypatch)
    await log.etcd.txn([], request.epoch.end_operations)
    await log.append_events(10)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_refusal_by_all_relays_names_its_cause(log, monkeypatch):
    request = await capture_request(log, monkeypatch)
    corrupt_request = msgspec.structs.replace(request, block=memoryview(bytes(len(request.block))))
    with pytest.raises(UnavailableError, match="fail their checksum"):
        await log.writer._relay.send_request(corrupt_request, math.inf)
    await log.append_events(10)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_relayed_commit_of_a_failed_group_does_not_acknowledge_the_next(log, monkeypatch):
    await capture_request(log, monkeypatch)
    send_request = RelayChannel.send_request

    async def fail_after_commit(*arguments):
        assert await send_request(*arguments)
        raise MemoryError

    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(RelayChannel, "send_request", fail_after_commit)
        await log.append_events(10)
    await log.append_events(10)
    assert set(await log.read_all_rows()) > set(log.get_expected_rows())


async def test_obsolete_request_does_not_fail_the_others_of_its_commit(log, monkeypatch):
    obsolete_request = await capture_request(log, monkeypatch)
    current_request = msgspec.structs.replace(obsolete_request, epoch=await start_epoch(log.etcd))
    uploader = QuorumUploader(log.files)
    relay = AppendRelay(
        log.config, log.etcd, uploader, ClusterClock(log.config, log.files), EtcdPoller(log.config, log.etcd)
    )
    requests = map(relay.handle_request, (obsolete_request, current_request))
    repetition, response = await asyncio.gather(*requests)
    await uploader.close()
    assert repetition.offset == max(row[4] for row in log.get_expected_rows())
    assert [row[4] for row in set(await log.read_all_rows()) - set(log.get_expected_rows())] == [response.offset]


async def test_commit_carries_the_waiting_poll(log, monkeypatch):
    request = msgspec.structs.replace(await capture_request(log, monkeypatch), epoch=await start_epoch(log.etcd))
    uploader, poller = QuorumUploader(log.files), EtcdPoller(log.config, log.etcd)
    relay = AppendRelay(log.config, log.etcd, uploader, ClusterClock(log.config, log.files), poller)
    revision, poller.interval = (await poller.read_poll(0)).catalog.revision, 600
    other_offset = await log.append_events(1)
    async with asyncio.timeout(30):
        poll, response = await asyncio.gather(poller.read_poll(revision), relay.handle_request(request))
    await uploader.close()
    assert [segment.last_offset for segment in poll.catalog.segments] == [other_offset, response.offset]


async def test_delayed_relay_cannot_restore_a_deleted_user(log, monkeypatch):
    delayed_request = await capture_request(log, monkeypatch, user_id="user", timestamp=FUTURE_MS)
    assert await log.read_all_rows() == log.get_expected_rows()
    own_offset = max(row[4] for row in log.get_expected_rows())
    await log.delete_user("user")
    channel = RelayChannel(log.config, APPEND_PATH, AppendResponse)
    response, _ = await channel.send_request(delayed_request, math.inf)
    await channel.close()
    assert response.offset == own_offset
    assert await log.read_all_rows() == []


async def test_request_of_a_disconnected_sender_is_not_committed(log, monkeypatch):
    template = msgspec.structs.replace(await capture_request(log, monkeypatch), waited_seconds=0.1)
    requests = [msgspec.structs.replace(template, epoch=await start_epoch(log.etcd)) for _ in range(2)]
    uploader = QuorumUploader(log.files)
    relay = AppendRelay(log.config, log.etcd, uploader, log.clock, EtcdPoller(log.config, log.etcd))
    abandoned, awaited = (asyncio.create_task(relay.handle_request(request)) for request in requests)
    await asyncio.sleep(0)
    abandoned.cancel()
    offset = (await awaited).offset
    await uploader.close()
    assert [row[4] for row in await log.read_all_rows()].count(offset) == 1


async def test_backlog_passes_a_slow_request_through_another_relay(log, monkeypatch):
    async def delay_request(*arguments):
        is_delayed.set()
        await is_released.wait()
        return await send_request(*arguments)

    is_delayed, is_released, send_request = asyncio.Event(), asyncio.Event(), log.writer._relay.send_request
    monkeypatch.setattr(log.writer._relay, "send_request", delay_request)
    delayed_append = asyncio.create_task(log.append_events(1))
    await is_delayed.wait()
    events = log.generate_events(100).take([index % 100 for index in range(BACKLOG_BYTES // 20)])
    offsets = [await log.writer.append_events(events) for _ in range(3)]
    is_released.set()
    assert offsets == sorted(set(offsets)) and offsets[-1] < await delayed_append
    assert [segment.row_count for segment in (await read_catalog(log.etcd)).event_segments] == [len(events)] * 3 + [1]


async def test_large_request_on_a_slow_network_is_sent_to_one_relay(log, monkeypatch):
    await log.append_events(1)
    send_bytes, sizes = aiohttp.ClientWebSocketResponse.send_bytes, []

    async def send_slowly(socket, message):
        if message:
            sizes.append(len(message))
            await asyncio.sleep(2)
        await send_bytes(socket, message)

    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "send_bytes", send_slowly)
    await log.append_events(30_000)
    assert len(sizes) == 1
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_queue_admits_less_after_a_slow_commit_and_recovers(log, monkeypatch):
    events, send_request = pa.table({}), RelayChannel.send_request

    def count_admitted_bytes():
        queue = copy.copy(log.writer._live_queue)
        queue._group = Group()
        with pytest.raises(UnavailableError, match="overloaded"):
            while True:
                queue.append(events, range(0), 1 << 20, WriteOrigin())
        return queue._group.byte_count

    async def send_slowly(*arguments):
        await asyncio.sleep(1.1)
        return await send_request(*arguments)

    assert count_admitted_bytes() == MAX_QUEUED_BYTES
    with monkeypatch.context() as patch:
        patch.setattr(RelayChannel, "send_request", send_slowly)
        await log.append_events(10)
    assert count_admitted_bytes() == BACKLOG_BYTES

    async def has_recovered():
        await log.append_events(10)
        return count_admitted_bytes() == MAX_QUEUED_BYTES

    await wait_until_async(has_recovered, "the full queue")
