import asyncio
import contextlib
import ctypes
import random
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import numpy as np
import pytest
import uvloop

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.index.formats import ITEM_IDS
from coengage.retrieval.engine import Engine
from coengage.retrieval.messages import MALFORMED, OVERRUN, READ_IDS, encode_message
from coengage.roles.server.frames import FRAME
from coengage.roles.server.shards import client as shard_client
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.hedge_delay import HedgeDelay
from coengage.roles.server.shards.read_kernels import FRESH, GRAPH_READ, LIVE_READ
from coengage.roles.server.shards.service import SHARD_PORT_OFFSET, ShardService
from coengage.roles.server.shards.streams import PeerStreams
from coengage.roles.server.versions.routes import ShardRoute
from coengage.transport.credentials import write_credentials
from coengage.transport.peer_transport import PeerTransport
from tests.support.peer_streams import open_peer_stream
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until_async

VERSION = 7
ANSWER_FUNCTION = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 5)


class Replica:
    """A shard service whose reply is its name followed by the message, or else `error_code`."""

    def __init__(self, name, shard, version=VERSION, is_replayed=True, is_lagging=False, error_code=None):
        self.name, self.error_code, self.read_count = name, error_code, 0
        self.output, self.answer_function = np.empty(32 << 20, np.uint8), ANSWER_FUNCTION(self.answer_message)
        self.loaded = SimpleNamespace(version=version, shard=shard, max_lag=0 if is_lagging else 1000, engine=Mock())
        self.loaded.applied_at = np.array([read_clock() * is_replayed])
        self.loaded.engine.shard = SimpleNamespace(context_address=0, output_address=self.output.ctypes.data)

    def answer_message(self, context, message, size, output):
        reply = self.name + ctypes.string_at(message, size)
        ctypes.memmove(output, reply, len(reply))
        self.read_count += 1
        return self.error_code or len(reply)

    async def start(self, port=0, config=None):
        self.streams = PeerStreams()
        self.service = ShardService(self.streams)
        address = ctypes.cast(self.answer_function, ctypes.c_void_p).value
        with patch("coengage.roles.server.shards.service._get_function_address", return_value=address):
            self.service.set_versions([self.loaded])
        listener = socket.create_server(("127.0.0.1", port))
        self.port = listener.getsockname()[1]
        self.server = await PeerTransport(config or Config()).listen(self.service.create_protocol, listener)

    def stop(self):
        self.server.close()
        for stream in self.streams._streams:
            self.streams.shut_down_stream(stream)

    def pause(self):
        asyncio.get_running_loop().remove_reader(self.streams._epoll.fileno())

    def resume(self):
        asyncio.get_running_loop().add_reader(self.streams._epoll.fileno(), self.streams._handle_events)


@contextlib.asynccontextmanager
async def connect_client(*shards, config=None):
    replicas = [replica for shard in shards for replica in shard]
    for replica in replicas:
        await replica.start(config=config)
    addresses = [tuple(f"127.0.0.1:{replica.port - SHARD_PORT_OFFSET}" for replica in shard) for shard in shards]
    client = ShardClient(config or Config(), Mock())
    client.set_routes({VERSION: [ShardRoute(mapped, mapped) for mapped in addresses]})

    def read_shards(kind=LIVE_READ, message=b"?"):
        return client.read_shards(VERSION, kind, dict.fromkeys(range(len(shards)), message))

    try:
        yield read_shards
    finally:
        await asyncio.sleep(0.01)
        for replica in replicas:
            replica.stop()
        await wait_until_async(AsyncMock(side_effect=lambda: not client.streams._streams), "closed streams")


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


@pytest.mark.parametrize("error_code", [MALFORMED, OVERRUN])
async def test_a_failed_answer_is_repeated_on_another_replica(error_code):
    failing = Replica(b"a", 0, error_code=error_code)
    async with connect_client([failing, Replica(b"b", 0)]) as read_shards:
        while failing.read_count < 2:
            assert await read_shards() == ({0: b"b?"}, False)


async def test_a_real_engine_answers_over_a_socket_as_it_does_in_its_process(tmp_path):
    engine = Engine(write_graph(generate_graph(1), tmp_path, 1), 0, tmp_path)
    message = encode_message(READ_IDS, ITEM_IDS, 3, np.arange(3, dtype=np.uint32).tobytes())
    expected, replica = engine.answer(message), Replica(b"a", 0)
    async with connect_client([replica]) as read_shards:
        replica.loaded.engine = engine
        replica.service.set_versions([replica.loaded])
        assert await read_shards(message=message) == ({0: expected}, False)


async def test_a_removed_version_is_refused():
    replica = Replica(b"a", 0)
    async with connect_client([replica]) as read_shards:
        await read_shards()
        replica.service.set_versions([])
        with pytest.raises(UnavailableError, match="shard 0"):
            await read_shards()


@pytest.mark.parametrize("security", ["none", "challenge", "tls"])
def test_concurrent_rounds_of_any_size_get_their_own_replies(security, tmp_path, monkeypatch):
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
    for byte in np.array((2, 9, VERSION, 0, LIVE_READ), FRAME).tobytes() + b"??" + b"\xff" * FRAME.itemsize:
        writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    assert await reader.read() == np.array((3, 9, VERSION, 0, FRESH), FRAME).tobytes() + b"a??"
    writer.close()
    replica.stop()


async def test_a_lagging_reply_is_replaced_by_a_fresh_one(monkeypatch):
    monkeypatch.setattr(shard_client, "SLOW_SECONDS", 1.0)
    monkeypatch.setattr("coengage.roles.server.shards.peer._AVOIDANCE_SECONDS", 0)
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
async def test_a_shard_without_a_live_replica_fails_the_round(inject_fault, monkeypatch):
    failing = Replica(b"b", 1)
    async with connect_client([Replica(b"a", 0)], [failing]) as read_shards:
        await read_shards()
        monkeypatch.setattr(shard_client, "READ_TIMEOUT", 0.2)
        inject_fault(failing)
        with pytest.raises(UnavailableError, match="shard 1"):
            await read_shards()
