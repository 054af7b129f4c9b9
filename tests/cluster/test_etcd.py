import asyncio
import socket
import time

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import (
    CompactedRevisionError,
    Compare,
    Delete,
    EtcdClient,
    LeaseExpiredError,
    Put,
    Range,
    UnknownOutcomeError,
)
from coengage.etcd.connector import MAX_CONNECTIONS, MAX_CONNECTIONS_PER_SECOND
from coengage.etcd.membership import NODES_PREFIX, Registration, list_nodes
from tests.support.waiting import wait_until_async


@pytest.fixture
def paused_address(first_port):
    """A storage node whose etcd port accepts connections and never answers."""
    with socket.create_server(("127.0.0.1", first_port + 1)):
        yield f"127.0.0.1:{first_port}"


async def test_range_options(etcd):
    revisions = [await etcd.put(key, key.encode() + b"\xff") for key in ("/a/1", "/a/2", "/a/é", "/a0")]
    result = await etcd.range("/a/", prefix=True)
    assert [item.key for item in result.items] == ["/a/1", "/a/2", "/a/é"]
    assert (result.revision, result.items[0].value) == (revisions[-1], b"/a/1\xff")
    limited = await etcd.range("/a/", prefix=True, limit=1, keys_only=True)
    assert limited.more and [item.value for item in limited.items] == [b""]
    assert len((await etcd.range("/a/", prefix=True, min_mod_revision=revisions[1])).items) == 2
    await etcd.delete("/a/", prefix=True)
    assert await etcd.get("/a/1") is None
    assert len((await etcd.range("/a/1", end="/a/2", revision=revisions[-1])).items) == 1
    await etcd.call("kv/compaction", {"revision": revisions[-1]}, "write")
    with pytest.raises(CompactedRevisionError):
        await etcd.range("/a/1", revision=revisions[0])


async def test_txn_runs_the_branch_that_its_compares_select(etcd):
    arguments = [Compare("/key", "create_revision", "==", 0)], [Put("/key", b"first")], [Range("/key")]
    created, repeated = await etcd.txn(*arguments), await etcd.txn(*arguments)
    assert created.succeeded and not repeated.succeeded
    assert repeated.ranges[0].items[0].mod_revision == created.revision
    compares = [
        Compare("/key", "value", "==", b"first"),
        Compare("/key", "version", "<", 2),
        Compare("/key", "mod_revision", ">", created.revision - 1),
        Compare("/key", "lease", "!=", 2**62 + 1),
    ]
    deleted = await etcd.txn(compares, [Delete("/key"), Range("/key")])
    assert deleted.succeeded and deleted.ranges[0].items == []


async def test_stalled_read_is_repeated_through_the_raft_log(etcd, monkeypatch):
    revision, send_call = await etcd.put("/stalled", b"value"), etcd._send_request

    async def stall_reads(path, request, *options):
        if "delete" not in str(request):
            await asyncio.Event().wait()
        return await send_call(path, request, *options)

    monkeypatch.setattr("coengage.etcd.client._STALLED_READ_SECONDS", 0.01)
    monkeypatch.setattr(etcd, "_send_request", stall_reads)
    result = await etcd.range("/stalled")
    assert (result.revision, result.items[0].value) == (revision, b"value")
    txn_result = await etcd.txn([Compare("/stalled", "version", "==", 0)], [], [Range("/stalled")])
    assert (txn_result.succeeded, txn_result.ranges) == (False, [result])


async def test_revoked_lease_deletes_its_keys(etcd):
    lease = await etcd.grant_lease(60)
    await etcd.put("/key", b"", lease=lease)
    assert await etcd.renew_lease(lease) and (await etcd.get("/key")).lease == lease
    await etcd.revoke_lease(lease)
    assert await etcd.get("/key") is None and not await etcd.renew_lease(lease)
    with pytest.raises(LeaseExpiredError):
        await etcd.put("/key", b"", lease=lease)


async def test_idempotent_write_is_hedged_past_a_paused_member(etcd_config, paused_address):
    async with EtcdClient(etcd_config, [paused_address, *etcd_config.cluster.storage_nodes]) as client:
        assert (await client.txn([], [Put("/key", b"1")], idempotent=True)).succeeded


async def test_other_write_is_not_repeated_after_an_unknown_outcome(etcd_config, paused_address):
    async with EtcdClient(etcd_config, [paused_address, *etcd_config.cluster.storage_nodes]) as client:
        with pytest.raises(UnknownOutcomeError):
            await client.txn([], [Put("/key", b"1")], timeout=1)
        assert (await client.txn([Compare("/key", "version", "==", 0)], [Put("/key", b"2")])).succeeded


async def test_refused_connection_is_a_known_outcome(etcd_config, first_port):
    async with EtcdClient(etcd_config, [f"127.0.0.1:{first_port}"]) as client:
        with pytest.raises(UnavailableError) as raised:
            await client.txn([], [Put("/key", b"1")], timeout=0.04)
    assert not isinstance(raised.value, UnknownOutcomeError)


async def test_registration_survives_lease_loss(etcd, etcd_config):
    async def is_registered():
        return [node.address for node in await list_nodes(etcd, "worker")] == [etcd_config.node.address]

    task = asyncio.create_task(Registration(etcd, etcd_config, "worker").run())
    await wait_until_async(is_registered, "the registration")
    assert await list_nodes(etcd, "server") == []
    await etcd.revoke_lease((await etcd.get(NODES_PREFIX + etcd_config.node.name)).lease)
    await wait_until_async(is_registered, "the registration under a new lease")
    task.cancel()
    await asyncio.wait([task])
    assert await list_nodes(etcd) == []


async def test_call_opens_at_most_two_connections_to_a_silent_member(etcd_config, first_port):
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", first_port + 1)
    async with server, EtcdClient(etcd_config, [f"127.0.0.1:{first_port}"]) as client:
        with pytest.raises(UnavailableError):
            await client.get("/key", timeout=2)
        for writer in writers:
            writer.close()
    assert len(writers) == 2


async def test_calls_that_time_out_open_connections_at_a_limited_rate(etcd_config, first_port):
    writers, start_time = [], time.monotonic()
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", first_port + 1)
    async with server, EtcdClient(etcd_config, [f"127.0.0.1:{first_port}"]) as client:
        calls = [client.get("/key", timeout=index / 100) for index in range(200)]
        errors = await asyncio.gather(*calls, return_exceptions=True)
        for writer in writers:
            writer.close()
    assert set(map(type, errors)) == {UnavailableError}
    assert 0 < len(writers) <= MAX_CONNECTIONS + 1 + MAX_CONNECTIONS_PER_SECOND * (time.monotonic() - start_time)


async def test_concurrent_calls_share_the_connections(etcd):
    assert await asyncio.gather(*(etcd.get("/key", timeout=60) for _ in range(300))) == [None] * 300
