"""A live state stays within its fixed memory, flags what it drops, and requests a build exactly when that helps."""

import asyncio
import contextlib
import itertools
from unittest.mock import AsyncMock, Mock, patch

import pytest

from coengage.core.manifest import VersionMemory
from coengage.core.memory_division import LiveLimits
from coengage.live.version_size import estimate_version_bytes
from coengage.log.tail.subscription import LogChunk
from coengage.publication.records import BuildStatus
from coengage.publication.store import SERVER_BUILD_REQUEST_KEY, encode_record
from coengage.retrieval.requests import U2U2I
from coengage.retrieval.shard import Shard
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions import build_requests
from tests.server.test_live_feed import GRAPH, SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.support.attribute_columns import add_attribute_columns
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import NOW_MS, create_hides
from tests.support.serving_files import write_graph
from tests.support.waiting import wait_until_async

# ruff: noqa: F811
MIB = 1 << 20


async def requests_build(server, last_build_seconds=None):
    status = Mock(value=encode_record(BuildStatus(last_build_seconds=last_build_seconds)))
    with patch.object(build_requests, "request_successor", AsyncMock()) as request_successor:
        await build_requests.check_live_state(Mock(get=AsyncMock(return_value=status)), 1, server.feed)
    return request_successor.called


def create_long_ids(start, count):
    return [f"{number:0256}" for number in range(start, start + count)]


def get_allocated_bytes(server):
    return 512 * server.live_path.stat().st_blocks


async def test_ring_requests_a_build_before_it_wraps(cluster):
    cluster.live_limits = LiveLimits(max_ring_bytes=MIB)
    server, states = await cluster.start_server(1), []
    for offset in range(1, 80):
        users = SECOND_SHARD_USERS[:100] if offset % 2 else [f"{offset}-{number}" for number in range(200)]
        await server.apply_log([create_chunk(GRAPH.items[:10], offset, users, timestamp=NOW_MS - offset)], offset)
        states.append((await requests_build(server), server.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]))
    assert list(dict.fromkeys(states)) == [(False, False), (True, False), (True, True)] and states == sorted(states)
    assert not server.recommend(SECOND_SHARD_USERS[100])["pool_degraded"]
    assert "oldest events since the cut were overwritten" in ";".join(server.feed.list_degradations())


@pytest.mark.parametrize("build_minutes", [1, 15, 25])
async def test_ring_requests_a_build_that_ends_before_it_wraps(cluster, build_minutes):
    """Each step is a minute. The events double when the build starts."""
    cluster.live_limits = LiveLimits(max_ring_bytes=8 * MIB)
    server, steps = await cluster.start_server(1), itertools.count(1)

    async def apply_step(user_count):
        step = next(steps)
        server.now_ms = NOW_MS + 60_000 * step
        users = [f"{step}-{number}" for number in range(user_count)]
        await server.apply_log([create_chunk(["seed"], step, users, acknowledged_at=server.now_ms)], step)
        return step

    while not await requests_build(server, 60 * build_minutes):
        request_minute = await apply_step(1000)
    for _ in range(build_minutes):
        await apply_step(2000)
    assert not server.feed.fill_monitor.has_lost_events()
    assert request_minute > {1: 60, 15: 45, 25: 25}[build_minutes]  # The ring holds about 100 minutes.


async def test_ring_requests_a_build_although_users_fill_its_parts_in_turn(cluster):
    cluster.live_limits = LiveLimits(max_ring_bytes=MIB)
    server, offset = await cluster.start_server(1), 0
    while not await requests_build(server):
        users = SECOND_SHARD_USERS[(offset := offset + 1) :][:1]
        await server.apply_log([create_chunk(GRAPH.items[:29], offset, users)], offset)
        assert not server.recommend(SECOND_SHARD_USERS[1])["pool_degraded"]


async def test_new_items_request_a_build_before_their_events_are_dropped(cluster):
    cluster.live_limits = LiveLimits(16 * MIB)
    server, states = await cluster.start_server(1), []
    for offset in range(1, 20):
        chunk = create_chunk(create_long_ids(1000 * offset, 1000), offset, SECOND_SHARD_USERS[offset:][:1])
        await server.apply_log([chunk], offset)
        states.append((await requests_build(server), server.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]))
    assert list(dict.fromkeys(states)) == [(False, False), (True, False), (True, True)] and states == sorted(states)
    assert "events were dropped" in ";".join(server.feed.list_degradations())


async def test_hides_in_a_full_state_take_no_more_memory_and_all_apply(cluster):
    cluster.live_limits = LiveLimits(16 * MIB)
    server, user_ids = await cluster.start_server(1), SECOND_SHARD_USERS
    await server.apply_log([create_chunk(["seed", "shown", "hidden"], 1, user_ids[:1])], 1)
    item_ids, initial_size = [*create_long_ids(0, 40_000), "hidden"], get_allocated_bytes(server)
    for start in range(0, len(item_ids), 5000):
        await server.apply_log([LogChunk(hides=create_hides(item_ids[start : start + 5000]))], 2)
    assert get_allocated_bytes(server) - initial_size < 4 * MIB
    await server.apply_log([create_chunk(["seed", item_ids[0], item_ids[-2]], 3, user_ids[1:2])], 3)
    response = server.recommend(user_ids[2], seed_items=[b"seed"], sources=U2U2I)
    assert (response["items"], response["pool_degraded"]) == (["shown"], True)
    assert not await requests_build(server)  # The next version would hold the same IDs.


@pytest.mark.parametrize("free_bytes", [8 * MIB, 128 * MIB])
async def test_registered_items_of_a_version_stay_within_its_memory(cluster, tmp_path, free_bytes):
    table = create_attributes({item_id: {"category": ["camping"]} for item_id in create_long_ids(0, 100_000)})
    cluster.manifest = add_attribute_columns(cluster.manifest, tmp_path, [table])
    cluster.live_limits = LiveLimits(free_bytes)
    server = await cluster.start_server(1)
    await server.apply_log([], 1)
    response = server.recommend(SECOND_SHARD_USERS[0], filter=[b"category:camping"])
    assert (len(response["items"]), response["pool_degraded"]) == (200, free_bytes < 128 * MIB)
    assert get_allocated_bytes(server) < free_bytes + estimate_version_bytes(cluster.manifest, 1)


async def test_dropped_upsert_sets_the_flag_and_requests_a_build(cluster):
    cluster.live_limits = LiveLimits(4 * MIB)
    server = await cluster.start_server(1)
    await server.apply_log([LogChunk(hides=create_hides(create_long_ids(0, 5000)))], 1)
    assert not await requests_build(server)
    await server.apply_log([LogChunk(attributes=create_attributes({"tent": {"category": ["camping"]}}))], 2)
    assert server.recommend(SECOND_SHARD_USERS[0], filter=[b"category:camping"])["pool_degraded"]
    assert await requests_build(server)


@pytest.mark.parametrize("has_complete_replica", [True, False])
async def test_peer_is_degraded_only_if_every_replica_has_dropped_events(cluster, has_complete_replica):
    incomplete, chunks = await cluster.start_server(1), [create_chunk(["seed", "new"], 1, SECOND_SHARD_USERS[:1])]
    incomplete.loaded.local_shard.live.items.new_keys.arena.usage.is_full = True
    await incomplete.apply_log(chunks, 1)
    if has_complete_replica:
        await (await cluster.start_server(1)).apply_log(chunks, 1)
    await (peer := await cluster.start_server(0)).wait_for_streams(1)

    async def has_expected_response():
        await peer.apply_log([], 1)
        response = peer.recommend(seed_items=[b"seed"], sources=U2U2I)
        assert response["items"] or response["pool_degraded"]
        return (response["items"], response["pool_degraded"]) == (
            ["new"] * has_complete_replica,
            not has_complete_replica,
        )

    await wait_until_async(has_expected_response, "the best replica's tables")


async def test_registered_and_hidden_ids_are_not_event_bytes(cluster):
    cluster.live_limits = LiveLimits(max_ring_bytes=0)
    server, ids = await cluster.start_server(1), create_long_ids(0, 2000)
    attributes = create_attributes({item_id: {"category": ["camping"]} for item_id in ids[:1000]})
    await server.apply_log([LogChunk(hides=create_hides(ids[1000:]), attributes=attributes)], 1)
    await server.apply_log([create_chunk(["new"], 2, SECOND_SHARD_USERS[:1])], 2)
    assert not await requests_build(server) and not server.recommend(SECOND_SHARD_USERS[0])["pool_degraded"]


@pytest.mark.parametrize("has_new_ids", [True, False])
async def test_unhidden_ids_request_a_build(cluster, has_new_ids):
    cluster.live_limits = LiveLimits(4 * MIB)
    server = await cluster.start_server(1)
    for number in range(10):
        item_ids = create_long_ids(300 * number * has_new_ids, 300)
        await server.apply_log([LogChunk(hides=create_hides(item_ids, value)) for value in (True, False)], 1)
    assert await requests_build(server) == has_new_ids


async def test_changed_attribute_values_request_a_build_before_they_fill_their_arena(cluster):
    cluster.live_limits = LiveLimits(64 * MIB)
    server, offset = await cluster.start_server(1), 0
    while not await requests_build(server):
        items = {f"item-{index}": {"offer": [f"{offset}-{index:0240}"]} for index in range(1000)}
        await server.apply_log([LogChunk(attributes=create_attributes(items))], offset := offset + 1)
        assert not server.loaded.local_shard.live.attributes.totals.incomplete_attributes


@pytest.mark.parametrize("attribute_offset", [0, 1])
async def test_attributes_request_no_build_if_the_last_one_could_not_hold_them(cluster, attribute_offset):
    fields = {"log_offset": 1, "attribute_offset": attribute_offset, "memory": VersionMemory(0, 0, 0, None)}
    cluster.manifest, cluster.live_limits = cluster.manifest.model_copy(update=fields), LiveLimits(4 * MIB)
    server = await cluster.start_server(1)
    items = {f"item-{index}": {"offer": [f"{index:0240}"]} for index in range(2000)}
    await server.apply_log([LogChunk(attributes=create_attributes(items))], 2)
    assert await requests_build(server) == bool(attribute_offset)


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
    status = Mock(current=Mock(version=2), previous=None, build=build)
    monkeypatch.setattr(build_requests, "read_status", AsyncMock(return_value=status))
    await asyncio.gather(*(build_requests.request_successor(etcd, version) for _ in range(5)))
    request = await etcd.get(SERVER_BUILD_REQUEST_KEY)
    assert (request.version if request else 0) == request_count


def test_item_queues_are_allocated_with_the_live_state(tmp_path):
    with contextlib.closing(SharedFile("live")) as live_file:
        shard = Shard(write_graph(GRAPH, tmp_path), 0, tmp_path, live_file.path)
        initial_size = live_file.get_allocated_size()
        shard.live.item_queues.words.values.fill(1)
        assert live_file.get_allocated_size() == initial_size
