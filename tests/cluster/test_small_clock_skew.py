"""A storage clock that is wrong by under a second doesn't set the cluster's time, even if its node answers first."""

import asyncio
from types import SimpleNamespace

import pytest

from coengage.config import parse_config
from coengage.transport import cluster_clock
from tests.support.clocks import use_virtual_time


@pytest.mark.parametrize("node_errors", [[0.8, 0, 0], [0, -0.8, 0], [0.5, 0.6, 0, 0, 0]])
@use_virtual_time
async def test_time_is_the_median_of_all_nodes(node_errors, monkeypatch):
    async def read_node_clock(address):
        index = addresses.index(address)
        await asyncio.sleep(0.001 * index)
        return get_loop_time() + node_errors[index], 0

    addresses = [f"127.0.0.1:{1000 + 10 * index}" for index in range(len(node_errors))]
    monkeypatch.setattr(cluster_clock, "read_clock", get_loop_time := asyncio.get_running_loop().time)
    config = parse_config({"cluster": {"storage_nodes": addresses}})
    now = await cluster_clock.ClusterClock(config, SimpleNamespace(read_clock=read_node_clock)).read_time()
    assert list(now) == pytest.approx(3 * [1000 * get_loop_time()], abs=10)
