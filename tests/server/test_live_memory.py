"""A version stays within a server's memory, and a build or a replay is requested exactly when it helps."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.resources import Memory
from coengage.log.tail.tailer import LogChunk
from coengage.publication.records import BuildStatus
from coengage.publication.store import SERVER_BUILD_REQUEST_KEY
from coengage.retrieval.requests import U2U2I
from coengage.roles.server.versions import available_memory, live_memory
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import NOW_MS, create_hides

# ruff: noqa: F811
MIB, GIB = 1 << 20, 1 << 30


@pytest.fixture
def set_memory(monkeypatch):
    def set_available_bytes(available_bytes, total_bytes=20 * GIB):
        monkeypatch.setattr(available_memory, "read_memory", lambda: Memory(total_bytes, int(available_bytes)))

    monkeypatch.setattr(available_memory, "_MAX_SAMPLE_AGE", -1)
    monkeypatch.setattr(live_memory, "_CHECK_INTERVAL", 0)
    monkeypatch.setattr(live_memory, "request_successor", AsyncMock())
    set_available_bytes(9 * GIB)
    return set_available_bytes


def create_host(server):
    host = Mock(get_feed=lambda _: server.feed, get_shared_bytes=server.feed.account.get_shared_bytes, refusal_time=0)
    host.has_refused_next_graph.return_value = False
    return host


async def list_requests(server):
    """Return what a check of the server's memory requests."""
    host = create_host(server)
    request_replay, request_build = Mock(), live_memory.request_successor
    request_build.reset_mock()
    await live_memory.LiveMemoryMonitor(host, None, available_memory.AvailableMemory(), request_replay).check_version(1)
    return ["build"] * request_build.called + ["replay"] * (request_replay.call_args.args == (1,))


@pytest.mark.parametrize(
    ("event_gib", "available_gib", "configured_gib", "is_requested", "is_dropped"),
    [
        (1, 9, 8, False, False),
        (2, 10, 8, True, False),
        (3, 9, 8, True, True),
        (1, 0.1, 8, True, False),
        (1, 0.05, 8, True, True),
        (0.1, 0.1, 8, False, False),
        (0.1, 9, 0.15, True, False),
    ],
)
async def test_limit_follows_the_memory(
    set_memory, cluster, event_gib, available_gib, configured_gib, is_requested, is_dropped
):
    """Two versions of 7 GiB leave 4 of 20 GiB for events, of which the served version gets 2.8."""
    set_memory(available_gib * GIB)
    server, event_bytes = await cluster.start_server(1), int(event_gib * GIB)
    server.feed._loaded.live_memory = int(configured_gib * GIB)
    server.feed.account.get_event_bytes = lambda: event_bytes
    server.feed.account.get_shared_bytes = lambda: 7 * GIB + event_bytes
    await server.apply_log([create_chunk(["new"], 1, SECOND_SHARD_USERS[:1])], 1)
    assert (await list_requests(server), server.feed.has_dropped_rows()) == (["build"] * is_requested, is_dropped)


@pytest.mark.parametrize(("later_bytes", "expected_request"), [(9 * GIB, "replay"), (100 * MIB, "build")])
async def test_server_resumes_after_a_shortage_and_requests_a_complete_version(
    set_memory, cluster, later_bytes, expected_request
):
    server, users = await cluster.start_server(1), SECOND_SHARD_USERS
    await server.apply_log([create_chunk(["seed", "hidden"], 1, users[:1])], 1)
    set_memory(10 * MIB)
    await server.apply_log(
        [create_chunk(["seed", "dropped"], 2, users[1:2])._replace(hides=create_hides(["hidden"]))], 2
    )
    assert "only 10 of 20480 MiB of memory were available" in ";".join(server.feed.list_degradations())
    set_memory(later_bytes)
    await server.apply_log([create_chunk(["seed", "later"], 3, users[2:3])], 3)
    assert server.recommend(users[3], seed_items=[b"seed"], sources=U2U2I)["items"] == ["later"]
    assert await list_requests(server) == [expected_request]


async def test_refused_replay_is_followed_by_a_build_request_and_another_replay(set_memory, cluster, monkeypatch):
    monkeypatch.setattr(live_memory, "_MIN_REPAIR_INTERVAL", 0)
    server = await cluster.start_server(1)
    set_memory(10 * MIB)
    await server.apply_log([create_chunk(["dropped"], 1, SECOND_SHARD_USERS[:1])], 1)
    set_memory(9 * GIB)
    host = create_host(server)
    monitor = live_memory.LiveMemoryMonitor(host, None, available_memory.AvailableMemory(), request_replay := Mock())
    for replay_version, build_count in (1, 0), (0, 1), (1, 1):
        await monitor.check_version(1)
        request_replay.assert_called_with(replay_version)
        assert live_memory.request_successor.call_count == build_count
        host.refusal_time = float("inf")


@pytest.mark.parametrize(("item_count", "is_admitted"), [(1_000_000, True), (2_000_000, False)])
async def test_margin_covers_a_deletion_in_a_large_catalog(set_memory, cluster, item_count, is_admitted):
    account = (await cluster.start_server(1)).feed.account
    account._live.items.totals.new_count = item_count
    set_memory(70 * MIB)
    chunk = await account.admit_chunk(create_chunk(["new"], 1, SECOND_SHARD_USERS[:1]))
    assert len(chunk.events) == is_admitted


@pytest.mark.parametrize(("item_count", "is_admitted"), [(1_000_000, True), (2_000_000, False)])
async def test_loading_margin_predicts_a_refusal(set_memory, cluster, item_count, is_admitted):
    account = (await cluster.start_server(1)).feed.account
    account._live.items.totals.new_count, account.can_refuse = item_count, lambda: True
    set_memory(134 * MIB)
    await account.admit_chunk(create_chunk(["new"], 1, SECOND_SHARD_USERS[:1]))
    assert (account.refusal is None) == (account.compute_loading_margin() <= 134 * MIB) == is_admitted


async def test_dropped_upsert_sets_the_flag(set_memory, cluster):
    server = await cluster.start_server(1)
    set_memory(10 * MIB)
    await server.apply_log([LogChunk(attributes=create_attributes({"tent": {"category": ["camping"]}}))], 1)
    assert server.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]


@pytest.mark.parametrize("has_complete_replica", [True, False])
async def test_peer_is_degraded_only_if_every_replica_has_dropped_events(set_memory, cluster, has_complete_replica):
    incomplete, chunks = await cluster.start_server(1), [create_chunk(["seed", "new"], 1, SECOND_SHARD_USERS[:1])]
    set_memory(10 * MIB)
    await incomplete.apply_log(chunks, 1)
    set_memory(9 * GIB)
    if has_complete_replica:
        await (await cluster.start_server(1)).apply_log(chunks, 1)
    await (peer := await cluster.start_server(0)).wait_for_streams(1)
    response = peer.recommend(seed_items=[b"seed"], sources=U2U2I)
    assert (response["items"], response["pool_degraded"]) == (["new"] * has_complete_replica, not has_complete_replica)
    assert await list_requests(peer) == []

    await incomplete.feed.close()
    await (await cluster.start_server(1)).apply_log(chunks, 2)
    await peer.wait_for_streams(2)
    assert await list_requests(peer) == ([] if has_complete_replica else ["replay"])


async def test_registered_and_hidden_ids_are_not_event_bytes(set_memory, cluster):
    server, ids = await cluster.start_server(1), [f"{number:0200}" for number in range(2000)]
    server.feed._loaded.live_memory = 100_000
    attributes = create_attributes({item_id: {"category": ["camping"]} for item_id in ids[:1000]})
    await server.apply_log([LogChunk(hides=create_hides(ids[1000:]), attributes=attributes)], 1)
    await server.apply_log([create_chunk(["new"], 2, SECOND_SHARD_USERS[:1])], 2)
    assert (await list_requests(server), server.feed.has_dropped_rows()) == ([], False)


async def test_activity_log_shrinks_to_its_share_and_counts_once_a_build_would_free_it(set_memory, cluster):
    set_memory(9 * GIB, total_bytes=16_000)
    server = await cluster.start_server(1)
    await server.apply_log([create_chunk(["seed"], 1, SECOND_SHARD_USERS[:1600])], 1)
    log, event_bytes = server.feed._writer.activity_log, server.feed.account.get_event_bytes()
    complete_size, server.now_ms = log.get_size(), NOW_MS + 62_000
    await server.apply_log([], 2)
    assert 0 < log.get_size() < complete_size / 10 and server.feed.account.get_event_bytes() == event_bytes
    server.now_ms = NOW_MS + 1_000_000
    await server.apply_log([], 3)
    assert server.feed.account.get_event_bytes() == event_bytes + log.get_size()


@pytest.mark.parametrize(
    ("version", "build", "request_count"),
    [
        (2, BuildStatus(), 1),
        (1, BuildStatus(), 0),
        (2, BuildStatus(state="building"), 0),
        (2, BuildStatus(failure_count=1), 0),
    ],
)
async def test_all_servers_together_request_at_most_one_build(etcd, monkeypatch, version, build, request_count):
    monkeypatch.setattr(
        live_memory, "read_status", AsyncMock(return_value=Mock(current=Mock(version=2), previous=None, build=build))
    )
    await asyncio.gather(*(live_memory.request_successor(etcd, version) for _ in range(5)))
    request = await etcd.get(SERVER_BUILD_REQUEST_KEY)
    assert (request.version if request else 0) == request_count
