from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from coengage.core.placement import Location
from coengage.publication.assignment import balance_assignments, extend_assignments, lend_servers
from coengage.publication.records import PublicationState, ServerReport, Snapshot, VersionRecord
from coengage.publication.switch import Proposal, SwitchStateMachine
from tests.support.publication_simulation import create_graph

names = st.sampled_from("abcdefghijkl")
locations = st.builds(Location, st.sampled_from("xyz"), st.sampled_from("123"))


def place_separately(servers):
    return {name: Location(name, name) for name in servers}


@given(st.dictionaries(names, st.integers(0, 5)), st.sets(names), st.integers(1, 5), st.booleans())
def test_balance_is_even_and_moves_the_fewest_servers(preferred, servers, shard_count, has_one_host):
    placed = dict.fromkeys(servers, Location("x", "x")) if has_one_host else place_separately(servers)
    assignments = balance_assignments(preferred, placed, shard_count)
    assert assignments.keys() == servers
    sizes = sorted(Counter(assignments.values())[shard] for shard in range(shard_count))
    assert sum(sizes) == len(servers) and sizes[-1] - sizes[0] <= 1
    preferred_sizes = sorted(Counter(map(preferred.get, servers))[shard] for shard in range(shard_count))
    assert sum(assignments[name] == preferred.get(name) for name in servers) == sum(map(min, sizes, preferred_sizes))


@given(st.dictionaries(names, st.integers(0, 5)), st.dictionaries(names, locations, min_size=4), st.integers(1, 4))
def test_balance_spreads_each_zone_and_host_evenly_and_is_stable(preferred, servers, shard_count):
    assignments = balance_assignments(preferred, servers, shard_count)
    groups = [[servers[name] for name in servers if assignments[name] == shard] for shard in range(shard_count)]
    for location in servers.values():
        for prefix_length in range(3):  # All servers, those of the zone, and those of the host.
            counts = [sum(other[:prefix_length] == location[:prefix_length] for other in group) for group in groups]
            assert max(counts) - min(counts) <= 1
    largest_zone_count = max(Counter(location.zone for location in servers.values()).values())
    if len(servers) >= 2 * shard_count and len(servers) - largest_zone_count >= shard_count:
        assert all(len({location.zone for location in group}) > 1 for group in groups)
    assert balance_assignments(assignments, servers, shard_count) == assignments


def test_joining_server_gets_the_shard_with_the_fewest_live_replicas():
    assignments = {"a": 0, "b": 0, "c": 1, "down-1": 1, "down-2": 1}
    assert extend_assignments(assignments, place_separately(["a", "b", "c", "new"]), 2) == assignments | {"new": 1}


def test_new_version_needs_no_stopping_server():
    """Otherwise, frequent publications would undo each handover."""
    current = VersionRecord(1, create_graph("first", 2), {"a": 0, "b": 0, "c": 1, "d": 1})
    reports = {name: ServerReport(name, f"{name}:1", stopping=name in "ab") for name in "abcd"}
    snapshot, proposal = Snapshot(PublicationState(current, last_version=1), 1, reports), Proposal("id", current.graph)
    pending = SwitchStateMachine().decide_change(snapshot, reports, proposal, 0).publication.pending
    assert {pending.assignments[name] for name in "cd"} == {0, 1}


def test_joining_server_avoids_the_shard_in_its_zone():
    servers = {"a": Location("x", "a"), "b": Location("y", "b"), "new": Location("x", "new")}
    assert extend_assignments({"a": 0, "b": 1}, servers, 2)["new"] == 1


@given(st.dictionaries(names, st.tuples(st.integers(0, 3), locations, st.booleans())), st.integers(1, 4))
def test_lending_moves_only_the_missing_servers_and_stops_no_shard(rows, shard_count):
    assignments = {name: shard % shard_count for name, (shard, _, _) in rows.items()}
    servers, ready_names = {name: row[1] for name, row in rows.items()}, {name for name in rows if rows[name][2]}
    lent = lend_servers(assignments, servers, shard_count, ready_names=ready_names, costs=dict.fromkeys(rows, 0))
    min_count, old_counts = min(len(rows) // shard_count, 2), Counter(assignments.values())
    assert all(Counter(lent.values())[shard] >= min_count for shard in range(shard_count))
    moved_names = {name for name in rows if lent[name] != assignments[name]}
    assert len(moved_names) == sum(max(min_count - old_counts[shard], 0) for shard in range(shard_count))
    assert {assignments[name] for name in ready_names - moved_names} == {assignments[name] for name in ready_names}
