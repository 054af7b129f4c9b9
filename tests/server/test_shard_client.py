import asyncio
import contextlib
import random
import socket
import struct
from types import SimpleNamespace
from unittest.mock import Mock, call, patch

import numpy as np
import pytest
import uvloop

from coengage.config import Config
from coengage.core import replica_choice
from coengage.core.errors import OverloadError, UnavailableError
from coengage.core.retry_budget import RESERVED_RETRY_COUNT, RetryBudget
from coengage.publication.records import ServerReport, ShardLoadState
from coengage.retrieval.engine import Engine
from coengage.retrieval.messages import RANK_REQUESTS, READ_USER_IDS, encode_message
from coengage.retrieval.replies import answer_message
from coengage.retrieval.shard import Shard
from coengage.roles.server.runtime.admission import MIN_CAPACITY
from coengage.roles.server.shards import call as shard_call
from coengage.roles.server.shards import client as shard_client
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.hedge_delay import HedgeDelay
from coengage.roles.server.shards.link_kernels import FRESH, OVERLOADED, READ
from coengage.roles.server.shards.peer import AVOIDED, HEALTHY, SHARD_PORT_OFFSET, UNRESPONSIVE
from coengage.roles.server.shards.service import MessageQueue, ShardService
from coengage.roles.server.versions.routes import ShardRoute, order_by_group, update_routes
from coengage.transport.credentials import write_credentials
from coengage.transport.peer_transport import PeerTransport
from tests.support.clocks import use_virtual_time
from tests.support.peer_streams import open_peer_stream
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until_async

VERSION = 7
LIVE_READ = struct.pack("<II", RANK_REQUESTS, 1)  # A message header.
FRAME = struct.Struct("<IQqHH")


class Replica:
    """A shard service whose reply is its name followed by the rest of the message, unless it raises `error`."""

    def __init__(self, name, shard, version=VERSION, is_replayed=True, is_lagging=False, error=None):
        self.name, self.error, self.read_count, self.services = name, error, 0, []
        self.loaded = SimpleNamespace(
            shard=shard,
            answer_message=self.answer,
            is_replayed=lambda: is_replayed,
            is_lagging=lambda: is_lagging,
            is_pool_degraded=lambda: is_lagging,
        )
        self.versions = {version: self.loaded}

    def answer(self, message):
        self.read_count += 1
        if self.error:
            raise self.error
        return self.name + message[len(LIVE_READ) :]

    def create_service(self):
        self.services.append(ShardService(self.versions, self.queue))
        return self.services[-1]

    async def start(self, port=0, config=None):
        self.queue = MessageQueue(max_wait=3600)
        listener = socket.create_server(("127.0.0.1", port))
        self.port = listener.getsockname()[1]
        self.server = await PeerTransport(config or Config()).listen(self.create_service, listener)

    def stop(self):
        self.server.close()
        for service in self.services:
            service.transport.abort()

    def pause(self):
        for service in self.services:
            service.transport.pause_reading()

    def resume(self):
        for service in self.services:
            service.transport.resume_reading()


@contextlib.asynccontextmanager
async def connect_client(*shards, config=None):
    replicas = [replica for shard in shards for replica in shard]
    for replica in replicas:
        await replica.start(config=config)
    addresses = [tuple(f"127.0.0.1:{replica.port - SHARD_PORT_OFFSET}" for replica in shard) for shard in shards]
    client = ShardClient(config or Config(), Mock())
    with patch.object(shard_client, "order_by_group", return_value=addresses):  # Prefers each shard's first replica.
        client.set_routes({VERSION: [ShardRoute(mapped, mapped) for mapped in addresses]})

    def read_shards(kind=LIVE_READ, message=b"?"):
        return client.read_shards(VERSION, dict.fromkeys(range(len(shards)), kind + message))

    try:
        yield read_shards
    finally:
        await asyncio.sleep(0.01)
        for replica in replicas:
            replica.stop()


async def wait_for_reply(read_shards, expected_reply):
    async def has_reply():
        return (await read_shards())[0][0] == expected_reply

    await wait_until_async(has_reply, f"the reply {expected_reply}")


def test_routes_start_with_the_replicas_in_the_own_zone():
    reports = [
        ServerReport(name, f"{name}:1", {VERSION: ShardLoadState(shard, "ready")}, zone=zone)
        for name, shard, zone in [("a", 0, "x"), ("b", 0, "y"), ("c", 1, "y"), ("d", 1, "x")]
    ]
    routes = update_routes([ShardRoute()] * 2, VERSION, reports, "a")
    assert [route.remote for route in routes] == [("b:1",), ("c:1",)]
    assert order_by_group(routes, "a:1") == [["a:1", "b:1"], ["d:1", "c:1"]]


async def test_each_shard_answers_and_a_lagging_one_is_reported():
    async with connect_client([Replica(b"a", 0)], [Replica(b"b", 1, is_lagging=True)]) as read_shards:
        assert await read_shards() == ({0: b"a?", 1: b"b?"}, True)


@pytest.mark.parametrize("options", [{"shard": 1}, {"shard": 0, "version": 8}, {"shard": 0, "is_replayed": False}])
async def test_a_replica_without_the_requested_state_is_never_used(options):
    async with connect_client([Replica(b"a", **options), Replica(b"b", 0)]) as read_shards:
        for _ in range(20):
            assert await read_shards() == ({0: b"b?"}, False)


async def test_a_failed_answer_is_repeated_on_another_replica():
    failing = Replica(b"a", 0, error=ValueError)
    async with connect_client([failing, Replica(b"b", 0)]) as read_shards:
        while failing.read_count < 2:
            assert await read_shards() == ({0: b"b?"}, False)


async def test_a_real_engine_answers_over_a_socket_as_it_does_in_its_process(tmp_path):
    engine = Engine(Shard(write_graph(generate_graph(1), tmp_path, 1), 0, tmp_path))
    message = encode_message(READ_USER_IDS, np.arange(3, dtype=np.uint32).tobytes())
    expected, replica = answer_message(engine, message), Replica(b"a", 0)
    async with connect_client([replica]) as read_shards:
        replica.loaded.answer_message = lambda message: answer_message(engine, message)
        assert await read_shards(b"", message) == ({0: expected}, False)


async def test_a_removed_version_is_refused():
    replica = Replica(b"a", 0)
    async with connect_client([replica]) as read_shards:
        await read_shards()
        replica.versions.clear()
        with pytest.raises(UnavailableError, match="shard 0"):
            await read_shards()


@pytest.mark.parametrize("security", ["none", "challenge", "tls"])
def test_concurrent_messages_of_any_size_get_their_own_replies(security, tmp_path, monkeypatch):
    monkeypatch.setattr(
        "coengage.roles.server.shards.hedge_delay._INITIAL_HEDGE_DELAY", 1000.0
    )  # No timer delivers them.
    config = Config()
    if security != "none":
        write_credentials(tmp_path, ["127.0.0.1"])
        config = Config(security={"secrets_directory": tmp_path, "encrypt_data": security == "tls"})
    messages = [random.Random(size).randbytes(size) for size in (0, 9 << 20, *range(1, 600), 70_000, 12 << 20, 5)]

    async def read_concurrently():
        async with connect_client([Replica(b"a", 0)], [Replica(b"", 1)], config=config) as read_shards:
            await read_shards()
            return await asyncio.wait_for(asyncio.gather(*(read_shards(message=data) for data in messages)), 60)

    for message, (replies, _) in zip(messages, uvloop.run(read_concurrently()), strict=True):
        assert (bytes(replies[0]), bytes(replies[1])) == (b"a" + message, message)


async def test_a_frame_may_arrive_bytewise_and_an_oversized_one_ends_the_connection():
    replica = Replica(b"a", 0)
    await replica.start()
    reader, writer = await open_peer_stream(Config(), replica.port)
    for byte in FRAME.pack(10, 9, VERSION, 0, READ) + LIVE_READ + b"??" + b"\xff" * FRAME.size:
        writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    assert await reader.read() == FRAME.pack(3, 9, VERSION, 0, FRESH) + b"a??"
    writer.close()
    replica.stop()


async def test_a_lagging_reply_is_replaced_by_a_fresh_one(monkeypatch):
    monkeypatch.setattr(shard_call, "OVERDUE_SECONDS", 1.0)
    monkeypatch.setattr("coengage.roles.server.shards.peer._AVOIDANCE_SECONDS", 0)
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
        await wait_for_reply(read_shards, b"a?")
        paused.pause()
        paused.name, paused.read_count = b"resumed", 0
        for _ in range(100):
            await read_shards()
        paused.resume()
        await wait_for_reply(read_shards, b"resumed?")
        assert paused.read_count <= 3


async def test_a_restarted_replica_is_used_again():
    restarted = Replica(b"a", 0)
    async with connect_client([restarted, Replica(b"b", 0)]) as read_shards:
        restarted.stop()
        await read_shards()
        await restarted.start(restarted.port)
        await wait_for_reply(read_shards, b"a?")


@pytest.mark.parametrize("inject_fault", [Replica.stop, Replica.pause])
async def test_a_shard_without_a_live_replica_fails_the_read(inject_fault, monkeypatch):
    failing = Replica(b"b", 1)
    async with connect_client([Replica(b"a", 0)], [failing]) as read_shards:
        await read_shards()
        monkeypatch.setattr(shard_call, "READ_TIMEOUT", 0.2)
        inject_fault(failing)
        with pytest.raises(UnavailableError, match="shard 1"):
            await read_shards()


async def test_a_replica_with_a_degraded_pool_is_used_only_if_the_others_fail(monkeypatch):
    monkeypatch.setattr("coengage.roles.server.shards.hedge_delay._INITIAL_HEDGE_DELAY", 10)
    degraded, healthy = Replica(b"a", 0), Replica(b"b", 0)
    async with connect_client([degraded, healthy]) as read_shards:
        await wait_for_reply(read_shards, b"a?")
        monkeypatch.setattr("coengage.roles.server.shards.peer._AVOIDANCE_SECONDS", 60)
        degraded.loaded.is_pool_degraded = lambda: True
        await wait_for_reply(read_shards, b"b?")
        for _ in range(20):
            assert await read_shards() == ({0: b"b?"}, False)
        healthy.stop()
        assert await read_shards() == ({0: b"a?"}, True)


async def test_a_queue_of_messages_sheds_the_oldest_and_skips_those_of_closed_connections(monkeypatch):
    monkeypatch.setattr("coengage.roles.server.runtime.admission.BURST_SECONDS", 0)
    monkeypatch.setattr("coengage.roles.server.shards.service._TURN_SECONDS", 3600)
    queue, services = MessageQueue(max_wait=0), [ShardService({}, None) for _ in range(5)]
    for index, service in enumerate(services):
        service._queue, service.send_frame, service.answer_message = queue, Mock(), Mock()
        service.transport = Mock(is_closing=Mock(return_value=index == 3))
        service.receive_frame(index, VERSION, 0, READ, struct.pack("<HHI", RANK_REQUESTS, 0, MIN_CAPACITY // 3 + 1))
    await asyncio.sleep(0)
    assert [service.answer_message.called for service in services] == [False, False, True, False, True]
    for index, service in enumerate(services):
        assert service.send_frame.call_args_list == [call(index, VERSION, 0, OVERLOADED, b"")] * (index < 2)


class SimulatedPeer(replica_choice.Replica):
    """Replies with `kind` after `seconds`, and always reports `health`."""

    def __init__(self, kind=FRESH, seconds=0.001, health=HEALTHY):
        super().__init__()
        self.kind, self.seconds, self.health, self.read_count = kind, seconds, health, 0

    def check_health(self, now):
        return self.health

    def get_rank(self, now):
        return self.health, False

    def send_read(self, version, shard, kind, message, callback):
        self.read_count += 1
        asyncio.get_running_loop().call_later(self.seconds, callback, self.kind, b"")


async def run_calls(peers, count):
    budget, finished_calls = RetryBudget(), asyncio.Queue()
    for _ in range(count):
        shard_call.ShardCall(VERSION, 0, b"", peers, budget, finished_calls.put_nowait).start(hedge_delay=0.004)
    return [await finished_calls.get() for _ in range(count)]


@pytest.mark.parametrize("options", [{"seconds": 1.0}, {"kind": OVERLOADED}], ids=["hedges", "shed"])
@use_virtual_time
async def test_repetitions_add_a_tenth_to_the_load_of_a_busy_shard(options):
    peers = [SimulatedPeer(**options) for _ in range(4)]
    calls = await run_calls(peers, 5000)
    assert 5000 < sum(peer.read_count for peer in peers) <= 5500 + RESERVED_RETRY_COUNT + 1
    assert {type(item.error) for item in calls} == {OverloadError if "kind" in options else type(None)}


@use_virtual_time
async def test_failover_from_a_silent_replica_needs_no_budget():
    silent, other = SimulatedPeer(seconds=3600), SimulatedPeer(health=AVOIDED)
    asyncio.get_running_loop().call_later(0.01, setattr, silent, "health", UNRESPONSIVE)
    assert not any(item.error for item in await run_calls([silent, other], 5000))
