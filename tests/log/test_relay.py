import asyncio
import copy

import msgspec
import pytest

from coengage.log.epoch import start_epoch
from coengage.log.relay import AppendRelay
from coengage.log.relay_channel import APPEND_PATH, AppendResponse, RelayChannel
from coengage.log.tail.poller import EtcdPoller
from coengage.log.write.commit_pacing import CommitPacer
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import LogWriter
from coengage.transport.cluster_clock import ClusterClock
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def delay_every_commit(monkeypatch):
    monkeypatch.setattr(CommitPacer, "get_delay", lambda *_: 0.001)


@pytest.mark.parametrize("is_paced", [True, False])
async def test_servers_share_a_paced_or_slow_commit(log, monkeypatch, is_paced):
    if not is_paced:
        monkeypatch.setattr(CommitPacer, "get_delay", lambda *_: 0.0)
        monkeypatch.setattr("coengage.log.write.writer._SLOW_COMMIT_SECONDS", 0.0)
    async with LogWriter(log.config, log.etcd, log.files) as second_writer:

        async def is_commit_shared():
            second_append = log.append_events(400, writer=second_writer, event_types=("view", "like"))
            return len(set(await asyncio.gather(log.append_events(400), second_append))) == 1

        await wait_until_async(is_commit_shared, "a commit through the relay")
    assert await log.read_all_rows() == log.get_expected_rows()


async def wait_for_relay(log, monkeypatch, writer=None):
    """Append until a commit uses the relay. Return its request."""
    send_request, requests = RelayChannel.send_request, []

    async def record_request(channel, request):
        requests.append(msgspec.structs.replace(request, epoch=copy.copy(request.epoch)))
        return await send_request(channel, request)

    async def append_events():
        await log.append_events(1, writer=writer)
        return requests

    with monkeypatch.context() as patch:
        patch.setattr(RelayChannel, "send_request", record_request)
        return (await wait_until_async(append_events, "a request to the relay"))[0]


async def test_group_is_saved_once_if_the_relay_answers_too_late(log, monkeypatch):
    await wait_for_relay(log, monkeypatch)
    send_request, relay_offsets = RelayChannel.send_request, []

    async def lose_response(channel, request):
        relay_offsets.append((await send_request(channel, request))[0].offset)

    monkeypatch.setattr(RelayChannel, "send_request", lose_response)
    assert [await log.append_events(10) for _ in range(2)] == relay_offsets
    assert await log.read_all_rows() == log.get_expected_rows()
    await wait_until_async(log.has_only_committed_files, "removal of the server's own copies")


async def test_relayed_commit_of_a_failed_group_does_not_acknowledge_the_next(log, monkeypatch):
    await wait_for_relay(log, monkeypatch)
    send_request = RelayChannel.send_request

    async def fail_after_commit(channel, request):
        assert await send_request(channel, request)
        raise MemoryError

    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(RelayChannel, "send_request", fail_after_commit)
        await log.append_events(10)
    await log.append_events(10)
    assert set(await log.read_all_rows()) > set(log.get_expected_rows())


async def test_obsolete_request_does_not_fail_the_others_of_its_commit(log, monkeypatch):
    obsolete_request = await wait_for_relay(log, monkeypatch)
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
    request = msgspec.structs.replace(await wait_for_relay(log, monkeypatch), epoch=await start_epoch(log.etcd))
    uploader, poller = QuorumUploader(log.files), EtcdPoller(log.config, log.etcd)
    relay = AppendRelay(log.config, log.etcd, uploader, ClusterClock(log.config, log.files), poller)
    revision, poller.interval = (await poller.read_poll(0)).catalog.revision, 600
    other_offset = await log.append_events(1)
    async with asyncio.timeout(30):
        poll, response = await asyncio.gather(poller.read_poll(revision), relay.handle_request(request))
    await uploader.close()
    assert [segment.last_offset for segment in poll.catalog.segments] == [other_offset, response.offset]


async def test_delayed_relay_cannot_restore_a_deleted_user(log, monkeypatch):
    delayed_requests = []

    async def delay_request(_channel, request):
        delayed_requests.append(msgspec.structs.replace(request, epoch=copy.copy(request.epoch)))

    async def append_until_relayed():
        await log.append_events(1, user_id="user")
        return delayed_requests

    async def is_connected():
        return channel.is_connected()

    with monkeypatch.context() as patch:
        patch.setattr(RelayChannel, "send_request", delay_request)
        await wait_until_async(append_until_relayed, "a request to the relay")
    assert await log.read_all_rows() == log.get_expected_rows()
    own_offset = max(row[4] for row in log.get_expected_rows())
    await log.delete_user("user")
    channel = RelayChannel(log.config, APPEND_PATH, AppendResponse)
    await wait_until_async(is_connected, "a connection")
    response, _ = await channel.send_request(delayed_requests[0])
    await channel.close()
    assert response.offset == own_offset
    assert await log.read_all_rows() == []


async def test_request_of_a_disconnected_sender_is_not_committed(log, monkeypatch):
    template = await wait_for_relay(log, monkeypatch)
    requests = [msgspec.structs.replace(template, epoch=await start_epoch(log.etcd)) for _ in range(2)]
    uploader = QuorumUploader(log.files)
    relay = AppendRelay(log.config, log.etcd, uploader, log.clock, EtcdPoller(log.config, log.etcd))
    abandoned, awaited = (asyncio.create_task(relay.handle_request(request)) for request in requests)
    await asyncio.sleep(0)
    abandoned.cancel()
    offset = (await awaited).offset
    await uploader.close()
    assert [row[4] for row in await log.read_all_rows()].count(offset) == 1
