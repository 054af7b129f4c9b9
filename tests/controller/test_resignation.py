"""A controller that resigns leaves the next election to a standby."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from coengage.config import Config
from coengage.roles.controller import node
from coengage.roles.controller.leadership import RENEWAL_INTERVAL, LeadershipLostError


@pytest.mark.parametrize("controller_count", [1, 2])
async def test_former_leader_waits_for_several_polls_of_a_standby(monkeypatch, controller_count):
    for name in "EtcdClient", "FileClient", "ClusterClock", "acquire_leadership":
        monkeypatch.setattr(node, name, MagicMock())
    sleep = AsyncMock()
    monkeypatch.setattr(node, "_accept_probes", MagicMock())
    monkeypatch.setattr(node, "asyncio", Mock(TaskGroup=asyncio.TaskGroup, sleep=sleep))
    monkeypatch.setattr(node, "Registration", lambda *_: AsyncMock())
    monkeypatch.setattr(node, "list_nodes", AsyncMock(return_value=[Mock()] * controller_count), raising=False)
    monkeypatch.setattr(node, "_run_term", AsyncMock(side_effect=[LeadershipLostError("resigned"), EOFError]))
    with pytest.raises(ExceptionGroup) as errors:
        await node.run_node(Config())
    assert errors.group_contains(EOFError)
    delay_seconds = sum(call.args[0] for call in sleep.await_args_list)
    assert (delay_seconds > 2 * RENEWAL_INTERVAL) == (controller_count > 1)
