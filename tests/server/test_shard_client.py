import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.server.shards import client as shard_client
from coengage.server.shards.client import ShardClient
from coengage.server.shards.hedge_delay import HedgeDelay
from coengage.server.shards.service import GRAPH_READ, LIVE_READ, SHARD_PORT_OFFSET, ShardService
from coengage.server.versions.routes import ShardRoute
from tests.support.waiting import wait_until_async

VERSION = 7


class Replica:
    """A shard service whose reply is its name followed by the message."""

    def __init__(self, name, shard, version=VERSION, is_replayed=True, is_lagging=False):
        engine = SimpleNamespace(answer=lambda message: name + bytes(message))
        loaded = SimpleNamespace(
            shard=shard, engine=engine, is_replayed=lambda: is_replayed, is_lagging=lambda: is_lagging
        )
        self.versions = {version: loaded}
        self.connections = []

    def create_protocol(self):
        self.connections.append(ShardService(self.versions))
        return self.connections[-1]

    async def start(self, port=0):
        self.server = await asyncio.get_running_loop().create_server(self.create_protocol, "127.0.0.1", port)
        self.port = self.server.sockets[0].getsockname()[1]

    def stop(self):
        self.server.close()
        for connection in self.connections:
            connection.transport.abort()

    def pause(self):
        for connection in self.connections:
            connection.transport.pause_reading()


@contextlib.asynccontextmanager
async def connect_client(*shards):
    replicas = [replica for shard in shards for replica in shard]
    for replica in replicas:
        await replica.start()
    addresses = [tuple(f"127.0.0.1:{replica.port - SHARD_PORT_OFFSET}" for replica in shard) for shard in shards]
    client = ShardClient(Config(), Mock())
    client.set_routes({VERSION: [ShardRoute(mapped, mapped) for mapped in addresses]})
    try:
        yield lambda kind=LIVE_READ: client.read_shards(VERSION, kind, dict.fromkeys(range(len(shards)), b"?"))
    finally:
        await asyncio.sleep(0.01)
        for replica in replicas:
            replica.stop()


async def wait_for_reply(read_shards, expected_reply):
    async def has_reply():
        return (await read_shards())[0][0] == expected_reply

    await wait_until_async(has_reply, f"the reply {expected_reply}")


async def test_each_shard_answers_and_a_lagging_one_is_reported():
    async with connect_client([Replica(b"a", 0)], [Replica(b"b", 1, is_lagging=True)]) as read_shards:
        assert await read_shards() == ({0: b"a?", 1: b"b?"}, True)


@pytest.mark.parametrize("options", [{"shard": 1}, {"shard": 0, "version": 8}, {"shard": 0, "is_replayed": False}])
async def test_a_replica_without_the_requested_state_is_never_used(options):
    async with connect_client([Replica(b"a", **options), Replica(b"b", 0)]) as read_shards:
        for _ in range(20):
            assert await read_shards() == ({0: b"b?"}, False)


async def test_a_lagging_reply_is_replaced_by_a_fresh_one(monkeypatch):
    monkeypatch.setattr(shard_client, "SLOW_SECONDS", 1.0)
    monkeypatch.setattr("coengage.server.shards.peer._AVOIDANCE_SECONDS", 0)
    monkeypatch.setattr(shard_client, "_REORDER_INTERVAL", 0)
    fresh = Replica(b"b", 0)
    async with connect_client([Replica(b"a", 0, is_lagging=True), fresh]) as read_shards:
        await wait_for_reply(read_shards, b"b?")
        for _ in range(100):
            assert await read_shards() == ({0: b"b?"}, False)
        fresh.pause()
        assert await read_shards() == ({0: b"a?"}, True)


@pytest.mark.parametrize("max_latency", [0.01, 0.1])
def test_the_hedge_delay_converges_to_the_95th_percentile(max_latency):
    delay, generator = HedgeDelay(), random.Random(0)
    for _ in range(5000):
        delay.observe_latency(generator.uniform(0, max_latency))
    assert delay.seconds == pytest.approx(0.95 * max_latency, rel=0.1)


async def test_graph_reads_need_no_replayed_log():
    async with connect_client([Replica(b"a", 0, is_replayed=False)]) as read_shards:
        assert await read_shards(GRAPH_READ) == ({0: b"a?"}, False)


@pytest.mark.parametrize("inject_fault", [Replica.stop, Replica.pause])
async def test_reads_continue_when_a_replica_fails(inject_fault):
    failing = Replica(b"a", 0)
    async with connect_client([failing, Replica(b"b", 0)]) as read_shards:
        await wait_for_reply(read_shards, b"a?")
        inject_fault(failing)
        for _ in range(50):
            assert await read_shards() == ({0: b"b?"}, False)


async def test_a_paused_replica_is_avoided_until_it_resumes():
    paused = Replica(b"a", 0)
    async with connect_client([paused, Replica(b"b", 0)]) as read_shards:
        for reply in (b"a?", b"b?"):
            await wait_for_reply(read_shards, reply)
        paused.pause()
        answer = paused.versions[VERSION].engine.answer = Mock(return_value=b"resumed")
        for _ in range(100):
            await read_shards()
        paused.connections[0].transport.resume_reading()
        await wait_for_reply(read_shards, b"resumed")
        assert answer.call_count <= 3


async def test_a_restarted_replica_is_used_again():
    restarted = Replica(b"a", 0)
    async with connect_client([restarted, Replica(b"b", 0)]) as read_shards:
        restarted.stop()
        await read_shards()
        await restarted.start(restarted.port)
        await wait_for_reply(read_shards, b"a?")


@pytest.mark.parametrize("inject_fault", [Replica.stop, Replica.pause])
async def test_a_shard_without_a_live_replica_fails_the_round(inject_fault, monkeypatch):
    failing = Replica(b"b", 1)
    async with connect_client([Replica(b"a", 0)], [failing]) as read_shards:
        await read_shards()
        monkeypatch.setattr(shard_client, "READ_TIMEOUT", 0.2)
        inject_fault(failing)
        with pytest.raises(UnavailableError, match="shard 1"):
            await read_shards()
