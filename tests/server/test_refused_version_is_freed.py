"""A load is refused before it exhausts the memory, and leaves nothing mapped."""

import asyncio
import gc
import weakref
from unittest.mock import AsyncMock, Mock

from coengage.core.resources import MemoryShortageError
from coengage.core.tasks import cancel_tasks
from coengage.publication.records import ShardLoadState
from coengage.roles.server.versions import held_versions
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import MIB, set_memory  # noqa: F401

# ruff: noqa: F811


class Image:
    pass


async def test_refused_attempt_is_freed_without_an_automatic_collection(monkeypatch):
    images, has_retried = [], asyncio.Event()

    async def refuse_version(_):
        images.append(weakref.ref(image := Image()))
        image.cycle = image  # As with the traceback of a failed task.
        if len(images) == 4:
            has_retried.set()
        raise MemoryShortageError("injected failure")

    versions = held_versions.HeldVersions("server-0", None, Mock(), None, AsyncMock(), None, Mock())
    monkeypatch.setattr(versions, "_load_version", refuse_version)
    monkeypatch.setattr(held_versions, "logger", Mock())
    gc.disable()
    task = asyncio.create_task(versions._hold_version(Mock(load_state=ShardLoadState(0))))
    try:
        await has_retried.wait()
        assert images[0]() is None
    finally:
        gc.enable()
        await cancel_tasks(task)


async def test_load_checks_the_memory_before_a_peers_frame(set_memory, cluster):
    sender, receiver = await cluster.start_server(1), await cluster.start_server(0)
    receiver.feed.pause()
    await sender.apply_log([create_chunk(["new"], 1, SECOND_SHARD_USERS[:10])], 1)
    receiver.feed.account.can_refuse = lambda: True
    set_memory(10 * MIB)
    await receiver.feed._apply_remote_frame(sender.feed._writer.activity_log.read_frame(0))
    assert receiver.feed.account.refusal
