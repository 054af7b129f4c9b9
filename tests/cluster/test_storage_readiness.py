"""A storage node is not up, and relays no commit, before it has loaded its kernels."""

import asyncio
import threading
from unittest.mock import Mock

import msgspec
from aiohttp import test_utils, web

from coengage.config import Config
from coengage.log.metadata.status import StorageHealth
from coengage.log.relay.channel import APPEND_PATH
from coengage.roles.storage import health_routes


async def test_health_and_relay_wait_for_the_kernels(monkeypatch):
    async def accept_connection(_):
        return web.Response(text=str(is_loaded.is_set()))

    async def read_pending_step():
        return msgspec.msgpack.decode(await (await client.get("/v1/health")).read(), type=StorageHealth).pending_step

    is_loaded, application = threading.Event(), web.Application()
    monkeypatch.setattr(health_routes, "load_merge_kernels", lambda: is_loaded.wait(30))
    member = Mock(supervisor=Mock(damage=None), describe_outage=lambda: None)
    repairer = Mock(get_measurement=lambda: (None, 0), free_bytes=0, get_unrestorable_names=list)
    health_routes.HealthRoutes(Config(), Mock(), member, repairer).add_routes(application)
    application.router.add_get(APPEND_PATH, accept_connection)
    async with test_utils.TestClient(test_utils.TestServer(application)) as client:
        connection = asyncio.create_task(client.get(APPEND_PATH))
        assert [await read_pending_step() for _ in range(3)] == ["loading kernels"] * 3
        is_loaded.set()
        assert await (await connection).text() == "True"
        assert await read_pending_step() is None
