"""Requests that kernels forward get the responses of their users' shard, also when a replica fails."""

import asyncio
import contextlib
import json
import random
import socket
import struct
from unittest.mock import Mock
from urllib.parse import quote

import pytest
import uvloop

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.slots import compute_slot, get_shard_slots
from coengage.retrieval.messages import RANK_REQUESTS, encode_message
from coengage.roles.server.runtime.metrics import Counter
from coengage.roles.server.shards.link_kernels import PING, READ
from coengage.roles.server.shards.peer import HEALTHY, SHARD_PORT_OFFSET
from coengage.roles.server.versions.routes import ShardRoute
from coengage.roles.server.versions.state import ServingState
from coengage.transport.credentials import write_credentials
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.local_server import start_shard_server
from tests.support.peer_streams import open_peer_stream
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until_async

GRAPH, SHARD_COUNT = generate_graph(3), 3
USER_IDS = [
    [user_id for user_id in GRAPH.histories if compute_slot(user_id.encode()) in get_shard_slots(shard, SHARD_COUNT)]
    for shard in range(SHARD_COUNT)
]
FRAME = struct.Struct("<IQqHH")


def format_target(user_id, count=200):
    return f"/v1/recommendations?count={count}&user_id={quote(user_id, safe='')}"


def send_pipelined(server, targets):
    with HttpSocket(server.port) as connection:
        connection.send_bytes(b"".join(map(encode_request, targets)))
        return [connection.read_response().body for _ in targets]


def send_sequentially(server, targets):
    bodies = []
    with HttpSocket(server.port) as connection:
        for index, target in enumerate(targets):
            response = connection.send_request(target, headers=[f"X-Request-ID: {id(connection)}-{index}"])
            assert response.headers["x-request-id"] == f"{id(connection)}-{index}"
            bodies.append(response.body)
    return bodies


class Cluster:
    """`front` has shard 0, and `replicas` have shard 1."""

    def __init__(self, servers):
        self.servers, self.front, self.replicas = servers, servers[0], servers[1:3]
        addresses = [
            tuple(server.address for server in servers if server.loaded.shard == shard) for shard in range(SHARD_COUNT)
        ]
        for server in servers:
            server.shards.set_routes({1: [ShardRoute(mapped, mapped) for mapped in addresses]})
            server.shards.send_message = Mock(wraps=server.shards.send_message)
            server.loaded.answer_message = Mock(wraps=server.loaded.answer_message)

    def count_python_messages(self):
        mocks = [mock for server in self.servers for mock in (server.shards.send_message, server.loaded.answer_message)]
        return sum(mock.call_count for mock in mocks)

    async def read_response(self):
        return json.loads((await asyncio.to_thread(send_sequentially, self.front, [format_target(USER_IDS[1][0])]))[0])

    async def wait_for_healthy_replicas(self):
        async def are_replicas_healthy():
            await self.read_response()
            peers = self.front.shards._replicas[1][1]
            return all(peer.check_health(read_clock()) == HEALTHY and not peer.outstanding_count for peer in peers)

        await wait_until_async(are_replicas_healthy, "connections to both replicas")

    async def wait_for_kernel_response(self):
        """Return a response of shard 1 whose message Python has handled at neither end."""
        responses = []

        async def is_kernel_response():
            initial_count = self.count_python_messages()
            responses.append(await self.read_response())
            return self.count_python_messages() == initial_count

        await wait_until_async(is_kernel_response, "a response that only kernels have handled")
        return responses[-1]


@contextlib.asynccontextmanager
async def start_cluster(directory, config=None):
    manifest = write_graph(GRAPH, directory, SHARD_COUNT)
    async with contextlib.AsyncExitStack() as stack:
        contexts = [start_shard_server(directory, manifest, shard, config or Config()) for shard in (0, 1, 1, 2)]
        yield Cluster([await stack.enter_async_context(context) for context in contexts])


@pytest.fixture
async def cluster(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def disable_shedding(monkeypatch):
    monkeypatch.setattr("coengage.roles.server.runtime.admission.MIN_CAPACITY", 1 << 20)


@pytest.mark.parametrize("is_tls", [False, True])
@pytest.mark.parametrize("send_buffer_size", [None, 1], ids=["whole-writes", "partial-writes"])
def test_forwarded_responses_equal_those_of_the_users_shard(tmp_path, monkeypatch, is_tls, send_buffer_size):
    monkeypatch.setattr("coengage.roles.server.shards.call.READ_TIMEOUT", 600)
    write_credentials(tmp_path / "secrets", ["127.0.0.1"])
    config = Config(security={"secrets_directory": tmp_path / "secrets", "encrypt_data": is_tls})

    async def compare_responses():
        async with start_cluster(tmp_path, config) as cluster:
            expected_bodies = {}
            for server in cluster.servers:
                user_ids = USER_IDS[server.loaded.shard]
                targets = [format_target(user_id, count) for user_id in user_ids for count in (1, 200, 1000)]
                expected_bodies |= zip(targets, await asyncio.to_thread(send_pipelined, server, targets), strict=True)
            await cluster.wait_for_kernel_response()
            for server in cluster.servers if send_buffer_size else ():
                for link in server.links.links.values():
                    link.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)

            async def check_client(seed, server, send_requests):
                targets = random.Random(seed).choices(list(expected_bodies), k=150)
                bodies = await asyncio.to_thread(send_requests, server, targets)
                assert bodies == [expected_bodies[target] for target in targets]

            senders = [send_pipelined, send_sequentially, send_sequentially]
            clients = [(server, sender) for server in cluster.servers for sender in senders]
            await asyncio.gather(*(check_client(seed, *client) for seed, client in enumerate(clients)))
            await cluster.wait_for_kernel_response()

    uvloop.run(compare_responses())


async def test_forwarded_responses_and_their_messages_are_counted(cluster):
    await cluster.wait_for_kernel_response()
    totals = cluster.front.metrics.read_totals()
    first_attempt_count = totals.counters[Counter.SHARD_READS] - totals.counters[Counter.HEDGED_SHARD_READS]
    assert totals.responses[200] == sum(totals.latency_counts) == first_attempt_count > 1


def stop_reading(server):
    for link in server.links.links.values():
        link.set_direct(False)
        link.transport.pause_reading()


FAULTS = {
    "silent": stop_reading,
    "disconnected": lambda server: server.abort_links(),
    "unloaded": lambda server: server.versions.clear(),
    "lagging": lambda server: server.loaded.set_applied_time(1e-9),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("replica_index", [0, 1])
async def test_the_other_replica_answers_after_a_fault(cluster, monkeypatch, fault, replica_index):
    monkeypatch.setattr("coengage.roles.server.shards.call.READ_TIMEOUT", 600)
    for module in ("call", "peer"):  # No lagging reply is accepted.
        monkeypatch.setattr(f"coengage.roles.server.shards.{module}.OVERDUE_SECONDS", 600)
    expected_response = await cluster.wait_for_kernel_response()
    await cluster.wait_for_healthy_replicas()
    FAULTS[fault](cluster.replicas[replica_index])
    for _ in range(20):
        assert await cluster.read_response() == expected_response
    assert await cluster.wait_for_kernel_response() == expected_response


async def test_kernels_leave_a_slow_replica_for_the_other_one(cluster):
    await cluster.wait_for_healthy_replicas()
    peers = cluster.front.shards._replicas[1][1]
    for slow_peer, fast_peer in (peers, peers[::-1]):
        for peer in peers:
            peer.collect_replies()
            peer.mean_latency, peer.skipped_count = 0.001, 0
        link = slow_peer._connection.state
        link.reply_count, link.latency_sum = 20, 20 * 0.005
        assert cluster.front.shards.list_candidates(1, 1) == [fast_peer._connection.descriptor]


async def test_a_shard_without_the_version_fails_its_requests(cluster):
    await cluster.wait_for_kernel_response()
    for replica in cluster.replicas:
        replica.versions.clear()
    assert "no replica of shard 1" in (await cluster.read_response())["detail"]


async def test_a_response_has_the_forwarding_servers_version(cluster):
    """A replica that has switched still holds the version."""
    expected_response = await cluster.wait_for_kernel_response()
    for replica in cluster.replicas:
        replica.versions[2] = Mock(version=2, engine=replica.loaded.engine, is_replayed=lambda: True)
        replica._state.write(ServingState(version=2))
    assert await cluster.read_response() == expected_response
    cluster.front.set_state(lease_seconds=-1)
    assert "cannot confirm" in (await cluster.read_response())["detail"]


@pytest.mark.parametrize("cause", ["own pool", "replicas' pools", "age"])
async def test_kernels_flag_forwarded_responses(cluster, monkeypatch, cause):
    monkeypatch.setattr("coengage.roles.server.shards.peer._AVOIDANCE_SECONDS", 600)
    expected_response = await cluster.wait_for_kernel_response()
    for server in {"own pool": [cluster.front], "replicas' pools": cluster.replicas, "age": []}[cause]:
        server.set_lag(3600)
    cluster.front.set_state(age=1e6 * (cause == "age"))
    expected_response["stale" if cause == "age" else "pool_degraded"] = True
    assert await cluster.read_response() == await cluster.wait_for_kernel_response() == expected_response


async def test_a_malformed_message_ends_its_connection(cluster):
    port = int(cluster.front.address.rpartition(":")[2]) + SHARD_PORT_OFFSET
    reader, writer = await open_peer_stream(Config(), port)
    writer.write(FRAME.pack(0, 1, 1, 0, PING))
    await reader.readexactly(FRAME.size)
    message = encode_message(RANK_REQUESTS, b"\xff" * 100)
    writer.write(FRAME.pack(len(message), 2, 1, 0, READ) + message)
    assert await reader.read() == b""
    writer.close()
    cluster.front.loaded.answer_message.assert_not_called()
    assert (await cluster.wait_for_kernel_response())["items"]
