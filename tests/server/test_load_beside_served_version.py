"""A load takes no memory that it has not checked, and yields its memory to the served version."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.publication.records import ShardLoadState
from coengage.retrieval.shard import Shard
from coengage.roles.server.runtime.shared_memory import SharedFile
from coengage.roles.server.versions import available_memory, held_versions
from tests.server.test_live_feed import GRAPH, SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import GIB, MIB, set_memory  # noqa: F401
from tests.support.live_events import NOW_MS
from tests.support.serving_files import write_graph
from tests.support.waiting import wait_until_async

# ruff: noqa: F811
CHUNK = create_chunk(["new"], 1, SECOND_SHARD_USERS[:10])


def test_item_queues_are_allocated_with_the_live_state(tmp_path):
    with contextlib.closing(SharedFile("live")) as live_file:
        shard = Shard(write_graph(GRAPH, tmp_path), 0, tmp_path, live_file.path)
        initial_size = live_file.get_allocated_size()
        for array in (shard.live.item_queues.words, shard.live.item_queues.stamps):
            array.values.fill(1)
        assert live_file.get_allocated_size() == initial_size


@contextlib.asynccontextmanager
async def load_second_version(server, set_memory, monkeypatch):
    """Yield HeldVersions whose first attempt to load version 2 leaves 10 MiB, and ends only if it is interrupted."""
    has_started = asyncio.Event()

    async def replay_version(version):
        if version == 2 and not has_started.is_set():
            set_memory(10 * MIB)
            has_started.set()
            await asyncio.Event().wait()

    async def load_shard(*_):
        return Mock(shard=0, resources=contextlib.AsyncExitStack(), restoration=asyncio.Future())

    monkeypatch.setattr(held_versions, "read_manifest", AsyncMock())
    monkeypatch.setattr(available_memory, "_RELEASE_TIMEOUT", 120)
    host = AsyncMock(replay=replay_version, record_refusal=Mock())
    host.unload.side_effect = lambda _: set_memory(9 * GIB)
    async with asyncio.TaskGroup() as tasks:
        versions = held_versions.HeldVersions(
            "server-0", None, host, Mock(load_shard=load_shard), AsyncMock(), tasks, Mock()
        )
        current, pending = (
            Mock(version=version, assignments={"server-0": 0}, graph=Mock(shard_count=1)) for version in (1, 2)
        )
        publication = Mock(current=current, pending=pending, previous=None, get_records=list, unloading_servers=())
        host.set_routes = Mock()
        versions.apply_snapshot(Mock(publication=publication, get_servers=dict))
        server.feed._resources.memory.load_interrupters.append(versions.interrupt_loads)
        await has_started.wait()
        yield versions, host
        for held in versions._held.values():
            held.task.cancel()


@pytest.mark.parametrize("is_complete", [True, False])
async def test_only_a_complete_version_interrupts_a_load(set_memory, cluster, monkeypatch, is_complete):
    server = await cluster.start_server(1)
    server.loaded.local_shard.live.status.has_dropped_events = not is_complete
    async with load_second_version(server, set_memory, monkeypatch) as (versions, host):
        await server.apply_log([CHUNK], 1)
        assert server.feed.has_dropped_rows() != is_complete
        assert host.unload.called == is_complete

        async def is_loaded():
            return versions.get_load_states()[2] == ShardLoadState(0, "ready")

        if is_complete:
            await wait_until_async(is_loaded, "the second attempt")
            host.record_refusal.assert_called_once()


async def test_large_reservation_ignores_an_earlier_sample(set_memory, monkeypatch):
    monkeypatch.setattr(available_memory, "_MAX_SAMPLE_AGE", float("inf"))
    memory = available_memory.AvailableMemory()
    set_memory(100 * MIB)
    assert not await memory.reserve_bytes(50 * MIB, 64 * MIB)


async def test_refused_version_reports_no_dropped_events_to_its_peers(set_memory, cluster):
    server = await cluster.start_server(1)
    server.feed.account.can_refuse = lambda: True
    set_memory(10 * MIB)
    await server.apply_log([CHUNK], 1)
    frame = server.feed._writer.activity_log.read_frame(0)
    assert server.feed.account.refusal and (frame.end_offset, frame.has_dropped_events) == (0, False)


async def test_small_server_samples_its_activities_earlier(set_memory, cluster):
    set_memory(9 * GIB, total_bytes=GIB)
    server = await cluster.start_server(1)
    await server.apply_log([create_chunk([f"new-{index}"], 1, SECOND_SHARD_USERS[:1600]) for index in range(300)], 1)
    assert server.feed._writer.activity_log.get_size() > 16 * MIB
    server.now_ms = NOW_MS + 62_000
    await server.apply_log([], 2)
    assert server.feed._writer.activity_log.get_size() < 16 * MIB
