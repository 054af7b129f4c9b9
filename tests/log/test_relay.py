import asyncio
import copy

import msgspec
import pytest

from coengage.log.commit_pacing import CommitPacer
from coengage.log.relay_channel import APPEND_PATH, AppendResponse, RelayChannel
from coengage.log.writer import LogWriter
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def delay_every_commit(monkeypatch):
    monkeypatch.setattr(CommitPacer, "get_delay", lambda *_: 0.001)


@pytest.mark.parametrize("is_paced", [True, False])
async def test_servers_share_a_paced_or_slow_commit(log, monkeypatch, is_paced):
    if not is_paced:
        monkeypatch.setattr(CommitPacer, "get_delay", lambda *_: 0.0)
        monkeypatch.setattr("coengage.log.writer._SLOW_COMMIT_SECONDS", 0.0)
    async with LogWriter(log.config, log.etcd, log.files) as second_writer:

        async def is_commit_shared():
            second_append = log.append_events(400, writer=second_writer, event_types=("view", "like"))
            return len(set(await asyncio.gather(log.append_events(400), second_append))) == 1

        await wait_until_async(is_commit_shared, "a commit through the relay")
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_delayed_relay_cannot_restore_a_deleted_user(log, monkeypatch):
    delayed_requests = []

    async def delay_request(_channel, request, _timeout):
        delayed_requests.append(msgspec.structs.replace(request, epoch=copy.copy(request.epoch)))

    async def append_until_relayed():
        await log.append_events(1, user_id="user")
        return delayed_requests

    async def is_connected():
        return channel.ensure_connection()

    with monkeypatch.context() as patch:
        patch.setattr(RelayChannel, "send_request", delay_request)
        await wait_until_async(append_until_relayed, "a request to the relay")
    assert await log.read_all_rows() == log.get_expected_rows()
    await log.delete_user("user")
    channel = RelayChannel(log.config, APPEND_PATH, AppendResponse)
    await wait_until_async(is_connected, "a connection")
    response = await channel.send_request(delayed_requests[0], 30)
    await channel.close()
    assert response is None
    assert await log.read_all_rows() == []
