"""Values that upserts have replaced stay in a live state until the next version."""

import functools

import pytest

from coengage.config.serving import ServingConfig
from coengage.log.tail.tailer import LogChunk
from tests.server import test_live_feed
from tests.server.test_live_feed import cluster  # noqa: F401
from tests.server.test_live_memory import list_requests, set_memory  # noqa: F401
from tests.support.attribute_reference import create_attributes

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limits1-2: replaced values cause no build or replay")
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
