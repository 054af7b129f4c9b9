"""A failed load of the current graph's next version is a lost shard only if the current version lacks one."""

import pytest

from coengage.publication.records import PublicationState, ServerReport, ShardLoadState, Snapshot, VersionRecord
from coengage.publication.switch import SwitchStateMachine
from tests.support.publication_simulation import create_graph


@pytest.mark.parametrize(("served_shard", "is_shard_lost"), [(1, False), (0, True)])
def test_failed_version_of_a_served_graph_is_no_lost_shard(served_shard, is_shard_lost):
    graph, switch = create_graph("first", 2), SwitchStateMachine()
    publication = PublicationState(
        current=VersionRecord(1, graph, {"a": 0, "b": served_shard}), pending=VersionRecord(2, graph, {"a": 0, "b": 1})
    )
    load_states = {
        "a": {1: ShardLoadState(0, "ready"), 2: ShardLoadState(0, "ready")},
        "b": {1: ShardLoadState(served_shard, "ready"), 2: ShardLoadState(1, error="the disk is full")},
    }
    reports = {name: ServerReport(name, "", states) for name, states in load_states.items()}
    switch.decide_change(Snapshot(publication, 1, reports), list(reports), None, 0)
    assert switch.is_shard_lost == is_shard_lost
