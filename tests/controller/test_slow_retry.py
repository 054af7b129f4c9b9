"""A version is rejected for attempts that keep failing, but not for the duration of an attempt after an error."""

import asyncio

import pytest

from coengage.publication import switch
from coengage.publication.progress import BuildError
from tests.controller.test_publication import cluster, start_servers, wait_for, wait_for_version  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("does_retry_fail", [False, True])
async def test_rejection_waits_for_a_slow_retry(cluster, does_retry_fail):
    (server,) = await start_servers(cluster, "a", shard_count=1)
    loader, machine = server.reconciler._loader, cluster.loop.switch
    load_shard, errors, is_retry_allowed = loader.load_shard, [OSError("transient")], asyncio.Event()

    async def load_after_error(*arguments):
        if errors:
            raise errors.pop()
        await is_retry_allowed.wait()
        if does_retry_fail:
            raise OSError("permanent")
        return await load_shard(*arguments)

    def has_exceeded_timeout():
        return machine._now - machine._timers.get(("unloadable", 2, 0), machine._now) > switch.REJECTION_TIMEOUT

    loader.load_shard = load_after_error
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: publication.done() or has_exceeded_timeout(), "REJECTION_TIMEOUT")
    is_retry_allowed.set()
    if does_retry_fail:
        with pytest.raises(BuildError, match="permanent"):
            await publication
    else:
        await wait_for_version([server], await publication)
