"""Graphs that are wrongly published or held."""

import contextlib
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.log.retractions import EventRange
from coengage.log.segment import INDEX_SUFFIX
from coengage.publication.progress import BuildError
from coengage.publication.records import BuildStatus
from coengage.roles.controller.quality_gate import QualityGate
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_event_copies import create_config
from tests.controller.test_event_type_rules import create_summary
from tests.support.memory_log import MemoryCut, MemoryLog


async def decide_hold(served, graph, weights):
    driver = Mock(switch=Mock(is_shard_lost=False), has_new_retraction=False, get_newest_age=lambda: 60)
    driver.publication.current.graph = served
    gate = QualityGate(parse_config({"events": {"weights": weights}}), None, None, driver)
    gate._has_large_import = AsyncMock(return_value=False)
    return await gate.decide_hold(graph, BuildStatus())


def test_retraction_without_new_events_keeps_the_events_of_an_unavailable_archive(tmp_path, monkeypatch):
    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0)
    log.tables = {msgspec.structs.replace(key, name=key.name + INDEX_SUFFIX): rows for key, rows in log.tables.items()}
    builder.update_aggregates(config, now_ms := append_day(log, 1))
    log.retract_events(EventRange(log.offset, log.offset))
    monkeypatch.setattr(MemoryCut, "check_archive", Mock(side_effect=UnavailableError("log.archive lacks a file")))
    with contextlib.suppress(BuildError):
        builder.update_aggregates(config, now_ms, is_overdue=True)
    assert sum(part.event_count for part in builder.aggregates.parts) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="core3-2: release 0.5.0 counted items of unused types")
async def test_upgrade_does_not_hold_a_graph_without_the_items_of_unused_types():
    graph = create_summary(click=60_000, impression=60_000)
    assert not await decide_hold(replace(graph, item_count=18_000), graph, {"click": 1, "impression": 0})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="core3-3: a new weight of 0 disables the gate")
async def test_graph_that_loses_most_users_by_a_new_weight_is_held():
    served = create_summary(click=60_000, purchase=1200)
    assert await decide_hold(served, replace(served, user_count=100, item_count=120), {"click": 0, "purchase": 4})
