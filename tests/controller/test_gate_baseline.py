"""A graph that was rolled back or retracted is no baseline for the quality gate."""

from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.config import Config
from coengage.core.manifest import GraphQuality
from coengage.log.read.retractions import EventRange, Retraction
from coengage.publication.records import BuildStatus, GraphFigures
from coengage.roles.controller.build_runner import BuildRunner
from coengage.roles.controller.quality_gate import exclude_retracted, list_deviations
from tests.support.publication_simulation import create_graph

GOOD, BAD = GraphQuality(0.9, 2000, 0.6, 500), GraphQuality(0.9, 2000, 0.0, 500)
SERVED = replace(create_graph("served", 1, 1000), log_offset=10, event_count=400_000)
BAD_GRAPH = replace(SERVED, quality=BAD)
RECENT_GRAPHS = [GraphFigures(1, 1000, 0, 0, 0, GOOD, 10), GraphFigures(2, 2000, 0, 0, 0, BAD, 20)]


@pytest.mark.parametrize("has_offsets", [False, True])  # Release 0.5.0 stored none.
async def test_rolled_back_graph_is_no_baseline_even_after_a_refresh(has_offsets):
    recent_graphs = [replace(figures, log_offset=figures.log_offset * has_offsets) for figures in RECENT_GRAPHS]
    assert list_deviations(SERVED, BAD_GRAPH, recent_graphs)
    assert not list_deviations(replace(BAD_GRAPH, log_offset=20, cut_time_ms=2000), BAD_GRAPH, recent_graphs)
    driver = Mock(publish_graph=AsyncMock())
    driver.publication.current.graph = SERVED
    runner = BuildRunner(Config(), Mock(), Mock(), driver)
    runner.status = BuildStatus(recent_graphs=recent_graphs)
    await runner.publish_held_graph(refreshed := replace(SERVED, log_offset=30, cut_time_ms=3000))
    assert list_deviations(refreshed, BAD_GRAPH, runner.status.recent_graphs)


@pytest.mark.parametrize(("first_offset", "is_held"), [(15, True), (25, False)])
def test_graph_with_retracted_events_is_no_baseline(first_offset, is_held):
    cut = Mock(retractions=[Retraction(EventRange(first_offset), False, 28, 0)], event_segments=[])
    recent_graphs = exclude_retracted(RECENT_GRAPHS, cut, 20)
    assert bool(list_deviations(replace(SERVED, log_offset=30), BAD_GRAPH, recent_graphs)) == is_held
