"""A server requests the version that frees replaced attribute values and unhidden IDs."""

import functools

import pytest

from coengage.config.serving import ServingConfig
from coengage.log.tail.tailer import LogChunk
from tests.server import test_live_feed
from tests.server.test_live_feed import cluster  # noqa: F401
from tests.server.test_live_memory import list_requests, set_memory  # noqa: F401
from tests.support.attribute_reference import create_attributes
from tests.support.live_events import create_hides

# ruff: noqa: F811


async def test_server_requests_a_version_once_replaced_values_fill_its_memory(set_memory, cluster, monkeypatch):
    monkeypatch.setattr(test_live_feed, "ServingConfig", functools.partial(ServingConfig, live_memory="64MiB"))
    server = await cluster.start_server(1)
    for offset in range(1, 100):
        items = {f"item-{index}": {"offer": [f"{offset}-{index:0240}"]} for index in range(10_000)}
        await server.apply_log([LogChunk(attributes=create_attributes(items))], offset)
        requests, totals = await list_requests(server), server.loaded.local_shard.live.attributes.totals
        if requests or totals.incomplete_attributes:
            break
    assert requests or not totals.incomplete_attributes


@pytest.fixture
async def small_server(set_memory, cluster, monkeypatch):
    monkeypatch.setattr(
        test_live_feed, "ServingConfig", lambda: ServingConfig().model_copy(update={"live_memory": 1 << 20})
    )
    return await cluster.start_server(1)


async def set_offers(server, indexes, prefix):
    items = {f"item-{index}": {"offer": [f"{prefix}-{index:0240}"] if prefix else []} for index in indexes}
    await server.apply_log([LogChunk(attributes=create_attributes(items))], 1)


async def test_large_catalog_gets_a_replay_before_replaced_values_fill_the_rest(small_server):
    await set_offers(small_server, range(2400), "a")
    assert await list_requests(small_server) == []
    await set_offers(small_server, range(500), "b")
    assert await list_requests(small_server) == ["replay"]
    assert not small_server.loaded.local_shard.live.attributes.totals.incomplete_attributes


@pytest.mark.parametrize("cleared_indexes", [range(10), range(3990, 4000)])
async def test_oversized_catalog_gets_a_replay_only_once_it_has_shrunk(small_server, cleared_indexes):
    await set_offers(small_server, range(4000), "a")
    assert small_server.loaded.local_shard.live.attributes.totals.incomplete_attributes
    assert await list_requests(small_server) == []
    await set_offers(small_server, cleared_indexes, None)
    assert await list_requests(small_server) == ["replay"]


@pytest.mark.parametrize(("has_new_ids", "expected_requests"), [(True, ["replay"]), (False, [])])
async def test_unhidden_ids_get_a_replay(small_server, has_new_ids, expected_requests):
    for number in range(10):
        item_ids = [f"{number * has_new_ids}-{index:0240}" for index in range(300)]
        await small_server.apply_log([LogChunk(hides=create_hides(item_ids, value)) for value in (True, False)], 1)
    assert await list_requests(small_server) == expected_requests
