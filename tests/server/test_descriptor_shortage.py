"""A server's periodic memory checks tolerate a lack of file descriptors."""

import asyncio
import errno
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, Mock

from coengage.core.resources import Memory
from coengage.roles.server.versions import available_memory, shard_loader

DESCRIPTOR_ERROR = OSError(errno.EMFILE, "Too many open files")


def test_failed_sample_keeps_the_previous_one_and_its_reservations(monkeypatch):
    read_memory = Mock(return_value=Memory(1000, 100))
    monkeypatch.setattr(available_memory, "read_memory", read_memory)
    memory = available_memory.AvailableMemory()
    read_memory.side_effect = DESCRIPTOR_ERROR
    assert [memory.reserve_free_bytes(60, margin=0) for _ in range(2)] == [True, False]
    read_memory.side_effect = None
    assert memory.reserve_free_bytes(60, margin=0)


async def test_standby_is_released_if_the_memory_is_unknown(monkeypatch):
    monkeypatch.setattr(shard_loader, "read_memory", Mock(side_effect=DESCRIPTOR_ERROR))
    monkeypatch.setattr(shard_loader, "_MEMORY_CHECK_INTERVAL", 0)
    loader = shard_loader.ShardLoader(Mock(), Mock(), Mock(), AsyncMock(), standby_duration=900)
    is_released, resources = asyncio.Event(), AsyncExitStack()
    resources.callback(is_released.set)
    await loader.keep_standby(shard_loader.LoadedShard(Mock(), 0, Mock(), Mock(), resources, 0))
    await asyncio.wait_for(is_released.wait(), 20)
