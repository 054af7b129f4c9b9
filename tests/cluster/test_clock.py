import asyncio
import time
from types import SimpleNamespace

import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.transport import cluster_clock as clock
from coengage.transport.cluster_clock import ClockService, ClusterClock


async def read_errors(node_errors, forward_steps=()):
    """Return the error in seconds of each field of the cluster's time. A node is "down", "paused" or has an error."""
    errors = {f"127.0.0.1:{1000 + 10 * index}": error for index, error in enumerate(node_errors)}

    async def read_clock(address):
        if errors[address] == "down":
            raise UnavailableError("connection refused")
        if errors[address] == "paused":
            await asyncio.Event().wait()
        if forward_steps and address == list(errors)[-1]:
            await asyncio.sleep(0.05)  # The other nodes form the first majority.
        return time.time() + errors[address], dict(zip(errors, forward_steps, strict=False)).get(address, 0)

    config = parse_config({"cluster": {"storage_nodes": list(errors)}})
    cluster_time = await ClusterClock(config, SimpleNamespace(read_clock=read_clock)).read_time()
    return [time_ms / 1000 - time.time() for time_ms in cluster_time]


@pytest.mark.parametrize(
    ("node_errors", "earliest", "latest"),
    [
        ([9000, 0, 0], 0, 0),
        ([0, -9000, 0], 0, 0),
        ([9000, 9000, 0, 0, 0], 0, 0),
        (["paused", 0, 0], 0, 0),
        (["paused", -9000, 0], -9000, 0),
        ([9000, 0, "down"], 0, 9000),
    ],
)
async def test_bounds_contain_the_true_time(node_errors, earliest, latest):
    assert await read_errors(node_errors) == pytest.approx([earliest, latest, earliest], abs=3)


@pytest.mark.parametrize(
    ("node_errors", "forward_steps"),
    [
        ([0, 0, 0], [9000, 0, 0]),
        ([0, 0, "down"], [9000, 0, 0]),
        ([0, 0, 0, "down", "down"], [9000, 9000, 0, 0, 0]),
        ([9000, 0, "down"], [0, 0, 0]),
        ([9000, 9000, "down"], [9000, 9000, 0]),
        ([9000, 9000, 9000], [9000, 0, 9000]),  # The second node has restarted since the step.
    ],
)
async def test_expiry_ignores_only_a_step_of_a_majority(monkeypatch, node_errors, forward_steps):
    monkeypatch.setattr(clock, "_DISAGREEMENT_TIMEOUT", 60)
    assert (await read_errors(node_errors, forward_steps))[2] == pytest.approx(0, abs=3)


async def test_corrected_clock_does_not_delay_expiry_while_another_is_behind(monkeypatch):
    monkeypatch.setattr(clock, "_DISAGREEMENT_TIMEOUT", 60)
    assert await read_errors([0, -7200, 0], forward_steps=[3600, -7200, 0]) == pytest.approx([0, 0, 0], abs=60)


async def test_a_minority_gives_no_time():
    with pytest.raises(UnavailableError, match="no majority"):
        await read_errors([0, "down", "down"])


def test_net_step_is_reported_for_two_minutes(monkeypatch):
    service, clocks = ClockService(), SimpleNamespace()
    monkeypatch.setattr(clock, "time", clocks)
    for now, offset, expected_step in [
        (0, 1000, 0),
        (10, 400, -600),
        (20, 1000, 0),
        (129, 1500, 1100),
        (131, 1500, 500),
    ]:
        monkeypatch.setattr(clock, "read_clock", iter([now]).__next__)
        clocks.time = iter([now + offset]).__next__
        assert service.report_time() == (now + offset, expected_step)
