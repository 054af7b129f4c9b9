"""How `events.weights` affects the quality gate and the start of builds."""

from dataclasses import replace
from unittest.mock import AsyncMock, Mock, patch

import pytest

from coengage.config import parse_config
from coengage.core.manifest import RetainedEvents
from coengage.publication.records import BuildStatus, PublicationState, VersionRecord
from coengage.roles.controller import quality_gate
from tests.controller.test_build_triggers import create_scheduler, list_started_builds
from tests.support.publication_simulation import create_graph

WEIGHTS = {"click": 1, "purchase": 4, "impression": 0}


def create_summary(**counts):
    retained_events = {name: RetainedEvents(count, 0, 0) for name, count in counts.items()}
    sizes = {"event_count": sum(counts.values()), "user_count": 5000, "item_count": 6000}
    return replace(create_graph("graph", 1), retained_events=retained_events, event_weights=WEIGHTS, **sizes)


async def decide_hold(served, graph):
    driver = Mock(switch=Mock(is_shard_lost=False), has_new_retraction=False, get_newest_age=lambda: 60)
    driver.publication.current.graph = served
    gate = quality_gate.QualityGate(parse_config({"events": {"weights": graph.event_weights}}), None, None, driver)
    gate._has_large_import = AsyncMock(return_value=False)
    with patch.object(quality_gate, "read_manifest", AsyncMock(return_value=Mock(event_weights=WEIGHTS))):
        return await gate.decide_hold(graph, BuildStatus())


@pytest.mark.parametrize(
    ("counts", "is_held"), [({"click": 60_000}, False), ({"click": 20_000, "impression": 180_000}, True)]
)
async def test_gate_compares_only_the_events_of_used_types(counts, is_held):
    served = create_summary(click=60_000, impression=140_000)
    assert bool(await decide_hold(served, create_summary(**counts))) == is_held


@pytest.mark.parametrize(
    ("missing_fields", "impression_count", "is_held"),
    [
        (["event_weights"], 60_000, False),
        (["event_weights", "retained_events"], 200_000, False),
        (["event_weights"], 100, True),
        ([], 60_000, True),
    ],
)
async def test_upgrade_does_not_hold_a_graph_without_the_items_of_unused_types(
    missing_fields, impression_count, is_held
):
    graph = create_summary(click=60_000, impression=impression_count)
    served = replace(graph, item_count=18_000, **{name: {} for name in missing_fields})
    assert bool(await decide_hold(served, graph)) == is_held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="core3-2: only aggregates allow a recount of the users")
async def test_first_graph_after_an_upgrade_without_aggregates_is_held_if_it_loses_most_users():
    graph = create_summary(click=60_000, impression=60_000)
    assert await decide_hold(replace(graph, event_weights={}), replace(graph, user_count=100))


@pytest.mark.parametrize("stored_weights", [WEIGHTS, {}])
async def test_graph_that_loses_most_users_by_a_new_weight_is_held(stored_weights):
    served = replace(create_summary(click=60_000, purchase=1200), event_weights=stored_weights)
    graph = replace(served, user_count=100, item_count=120, event_weights=WEIGHTS | {"click": 0})
    assert await decide_hold(served, graph)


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
