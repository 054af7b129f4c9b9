"""Live events stay within a server's memory, and a build is requested before they reach their limit."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.resources import Memory
from coengage.publication.records import BuildStatus
from coengage.publication.store import BUILD_REQUEST_KEY
from coengage.retrieval.live.id_map import ArenaUsage
from coengage.roles.server.versions import live_memory

GIB = 1 << 30


@pytest.mark.parametrize(
    ("event_gib", "available_gib", "configured_gib", "is_requested", "is_full"),
    [
        (1, 9, 8, False, False),
        (2, 9, 8, True, False),
        (3, 9, 8, True, True),
        (1, 0.1, 8, True, True),
        (0.1, 0.1, 8, False, False),
        (0.1, 9, 0.15, True, False),
    ],
)
async def test_limit_follows_the_memory(monkeypatch, event_gib, available_gib, configured_gib, is_requested, is_full):
    """Two versions of 7 GiB leave 4 of 20 GiB for events, of which the served version gets 2.8."""
    loaded, usage, request_successor = Mock(), ArenaUsage(size=int(event_gib * GIB)), AsyncMock()
    loaded.local_shard.live.users.arena.usage = usage
    loaded.manifest.get_serving_files.return_value = [Mock(size=6 * GIB)]
    monkeypatch.setattr(live_memory, "asyncio", Mock(sleep=AsyncMock(side_effect=[None, TimeoutError])))
    monkeypatch.setattr(live_memory, "read_memory", lambda: Memory(20 * GIB, available_gib * GIB))
    monkeypatch.setattr(live_memory, "request_successor", request_successor)
    loader = Mock(versions={1: loaded}, get_live_size=lambda _: GIB + usage.size)
    with pytest.raises(TimeoutError):
        await live_memory.limit_live_memory(loader, None, configured_gib * GIB)
    assert (request_successor.called, usage.is_full) == (is_requested, is_full)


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
    monkeypatch.setattr(live_memory, "read_status", AsyncMock(return_value=Mock(current=Mock(version=2), build=build)))
    await asyncio.gather(*(live_memory.request_successor(etcd, version) for _ in range(5)))
    request = await etcd.get(BUILD_REQUEST_KEY)
    assert (request.version if request else 0) == request_count
