import asyncio
import gc
import weakref

import pytest

from coengage.roles.server.versions.loaded_version import release_version


class Version:
    pass


@pytest.mark.parametrize("request_seconds", [0, 0.2])
async def test_release_returns_only_once_a_version_in_a_reference_cycle_is_freed(request_seconds):
    versions = {1: Version()}
    versions[1].traceback, reference, requests = versions[1], weakref.ref(versions[1]), [versions[1]]
    asyncio.get_running_loop().call_later(request_seconds, requests.clear)
    gc.disable()
    try:
        await release_version(versions, 1)
        assert reference() is None
    finally:
        gc.enable()
