"""The cluster's time while the storage clocks that answer have no majority."""

import asyncio
import time

import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.transport.cluster_clock import ClusterClock
from tests.support.clocks import emulate_suspend


class StorageClocks:
    """Each error is in seconds, or None for a node that is down."""

    def __init__(self, *errors):
        self.errors, self.has_agreed, self.request_count = errors, False, 0
        self.forward_steps = [0] * len(errors)
        self._addresses = [f"127.0.0.1:{1000 + 10 * index}" for index in range(len(errors))]
        self.clock = ClusterClock(parse_config({"cluster": {"storage_nodes": self._addresses}}), self)

    async def read_clock(self, address):
        self.request_count += 1
        if (error := self.errors[index := self._addresses.index(address)]) is None:
            raise UnavailableError("connection refused")
        return time.time() + error, self.forward_steps[index], *[time.time()] * self.has_agreed


def check_time(cluster_time):
    assert [time_ms / 1000 for time_ms in cluster_time] == pytest.approx([time.time()] * 3, abs=60)


@pytest.mark.parametrize(
    ("first_errors", "later_errors"),
    [
        ([0, 0, 9000], [0, None, 9000]),
        ([0, 0, -9000], [0, None, -9000]),
        ([0, 0, 0], [0, None, 9000]),
        ([-9000, 0, 9000], [-9000, None, 9000]),
        ([0, 0, 0, 9000, 9000], [0, None, None, 9000, 9000]),
    ],
)
async def test_tie_continues_the_earlier_synchronization(monkeypatch, first_errors, later_errors):
    nodes = StorageClocks(*first_errors)
    check_time(await nodes.clock.read_time())
    nodes.errors = later_errors
    emulate_suspend(monkeypatch, 20)
    check_time(await nodes.clock.read_time())
    check_time(await nodes.clock.read_agreed_time())


@pytest.mark.parametrize("forward_steps", [[3600, 0, 0], [3600, 0, 9000]])
async def test_corrected_clock_that_breaks_a_tie_does_not_delay_expiry(monkeypatch, forward_steps):
    nodes = StorageClocks(0, 0, 0)
    check_time(await nodes.clock.read_time())
    nodes.errors, nodes.forward_steps = [0, None, 9000], forward_steps
    emulate_suspend(monkeypatch, 20)
    check_time(await nodes.clock.read_time())


async def test_tie_after_a_step_of_all_clocks_does_not_advance_expiry(monkeypatch):
    nodes = StorageClocks(9000, 9000, 9000)
    nodes.forward_steps = [9000] * 3
    await nodes.clock.read_time()
    nodes.errors, nodes.forward_steps = [9000, None, 20_000], [9000, 0, 20_000]
    emulate_suspend(monkeypatch, 20)
    assert (await nodes.clock.read_time()).expiry_ms / 1000 == pytest.approx(time.time(), abs=60)


async def test_new_process_needs_a_storage_nodes_earlier_synchronization():
    nodes = StorageClocks(0, None, 9000)
    with pytest.raises(UnavailableError, match=r"the clocks of the storage nodes that answer differ by 900\d"):
        await nodes.clock.read_agreed_time()
    nodes.has_agreed = True
    check_time(await nodes.clock.read_agreed_time())


async def test_reads_during_an_outage_share_one_synchronization():
    nodes = StorageClocks(0, None, None)
    errors = await asyncio.gather(*(nodes.clock.read_time() for _ in range(10)), return_exceptions=True)
    assert all(isinstance(error, UnavailableError) for error in errors) and nodes.request_count == 3
