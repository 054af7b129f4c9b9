"""A controller that reaches etcd through one storage node, but no majority of their clocks."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import UnavailableError
from coengage.publication.store import LEADER_KEY
from coengage.roles.controller import switch_driver
from coengage.roles.controller.leadership import LeadershipLostError, acquire_leadership

read_without_majority = AsyncMock(side_effect=UnavailableError("no majority"))


async def test_controller_without_the_clock_does_not_campaign(etcd):
    with pytest.raises(UnavailableError):
        async with acquire_leadership(etcd, "controller", Mock(read_time=read_without_majority)):
            pass
    assert await etcd.get(LEADER_KEY) is None


async def test_leader_without_the_clock_resigns(etcd, monkeypatch):
    monkeypatch.setattr(switch_driver, "CLOCK_TIMEOUT", 0.5)
    monkeypatch.setattr(switch_driver, "estimate_cut_times", read_without_majority)
    async with acquire_leadership(etcd, "controller") as leadership, asyncio.timeout(60):
        with pytest.raises(LeadershipLostError, match="cluster clock"):
            await switch_driver.SwitchDriver(leadership, Mock(), AsyncMock()).run()
