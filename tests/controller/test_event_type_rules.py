"""How `events.weights` affects the quality gate and the start of builds."""

from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config import parse_config
from coengage.core.manifest import RetainedEvents
from coengage.publication.records import BuildStatus, PublicationState, VersionRecord
from coengage.roles.controller.quality_gate import QualityGate
from tests.controller.test_build_triggers import create_scheduler, list_started_builds
from tests.support.publication_simulation import create_graph


def create_summary(**counts):
    retained_events = {name: RetainedEvents(count, 0, 0) for name, count in counts.items()}
    sizes = {"event_count": sum(counts.values()), "user_count": 5000, "item_count": 6000}
    return replace(create_graph("graph", 1), retained_events=retained_events, **sizes)


@pytest.mark.parametrize(
    ("counts", "is_held"), [({"click": 60_000}, False), ({"click": 20_000, "impression": 180_000}, True)]
)
async def test_gate_compares_only_the_events_of_used_types(counts, is_held):
    driver = Mock(switch=Mock(is_shard_lost=False), has_new_retraction=False, get_newest_age=lambda: 60)
    driver.publication.current.graph = create_summary(click=60_000, impression=140_000)
    gate = QualityGate(parse_config({"events": {"weights": {"click": 1, "impression": 0}}}), None, None, driver)
    gate._has_large_import = AsyncMock(return_value=False)
    assert bool(await gate.decide_hold(create_summary(**counts), BuildStatus())) == is_held


@pytest.mark.parametrize(
    ("ignored_type", "previous_cut_ms", "build_count"), [("purchase", 1, 1), ("unknown", 1, 0), ("purchase", 3, 0)]
)
async def test_graph_without_a_used_type_is_rebuilt_unless_it_is_a_rollback(
    etcd, ignored_type, previous_cut_ms, build_count
):
    scheduler, graph = await create_scheduler(etcd), create_graph("graph", 1)
    scheduler._switch_driver.publication = PublicationState(
        VersionRecord(3, replace(graph, cut_time_ms=2, ignored_event_counts={ignored_type: 1}), {}),
        VersionRecord(2, replace(graph, cut_time_ms=previous_cut_ms), {}),
    )
    assert len(await list_started_builds(scheduler)) == build_count
