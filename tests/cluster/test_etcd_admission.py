import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.config.cluster import ClusterConfig
from coengage.roles.storage.etcd_admission import (
    REPORT_GRACE_SECONDS,
    RESTART_GRACE_SECONDS,
    MemberState,
    describe_fork,
    find_passed_forks,
    get_wait_reason,
    is_cluster_empty,
    is_diverged,
)
from coengage.roles.storage.etcd_wal import LogPosition

COMMITTED_REVISION = 4


def create_state(entry_index, witnessed_revision=1):
    return MemberState(LogPosition(2 if entry_index else 0, entry_index), entry_index, witnessed_revision)


@settings(max_examples=500)
@given(st.sampled_from([3, 5]), st.lists(st.integers(0, 6), min_size=1, max_size=5), st.randoms(use_true_random=True))
def test_members_without_the_committed_data_never_form_a_majority(node_count, entry_indexes, generator):
    cluster = ClusterConfig(storage_nodes=[f"host:{port}" for port in range(node_count)])
    states = {
        address: create_state(entry_index, COMMITTED_REVISION)
        for address, entry_index in zip(cluster.storage_nodes, entry_indexes, strict=False)
    }
    while admitted := [
        address
        for address, state in states.items()
        if not state.is_running and get_wait_reason(cluster, address, states, RESTART_GRACE_SECONDS) is None
    ]:
        for address in generator.sample(admitted, generator.randint(1, len(admitted))):
            states[address] = msgspec.structs.replace(states[address], is_running=True)
    running = [state for state in states.values() if state.is_running]
    assert sum(state.max_revision < COMMITTED_REVISION for state in running) < cluster.majority
    logs = [state.max_revision for state in states.values() if state.has_log]
    is_recoverable = len(logs) >= cluster.majority and max(logs) >= COMMITTED_REVISION
    assert (len(running) >= cluster.majority) == is_recoverable


def test_cluster_is_empty_only_if_every_node_says_so():
    cluster = ClusterConfig(storage_nodes=["host:1", "host:2", "host:3"])
    two_empty = {"host:1": create_state(0), "host:2": create_state(0)}
    assert not is_cluster_empty(cluster, two_empty)
    assert not is_cluster_empty(cluster, two_empty | {"host:3": create_state(5)})
    assert is_cluster_empty(cluster, two_empty | {"host:3": create_state(0)})


def test_only_a_full_restart_or_a_silent_node_causes_the_long_wait():
    cluster = ClusterConfig(storage_nodes=["host:1", "host:2", "host:3"])
    states = {"host:1": create_state(6), "host:2": create_state(5)}
    assert "still be starting" in get_wait_reason(cluster, "host:1", states, REPORT_GRACE_SECONDS)
    assert get_wait_reason(cluster, "host:1", states, RESTART_GRACE_SECONDS) is None
    assert get_wait_reason(cluster, "host:1", states | {"host:3": create_state(0)}, REPORT_GRACE_SECONDS) is None
    states["host:2"] = msgspec.structs.replace(states["host:2"], is_running=True)
    assert get_wait_reason(cluster, "host:1", states, REPORT_GRACE_SECONDS) is None
    assert "still be running" in get_wait_reason(cluster, "host:1", states, REPORT_GRACE_SECONDS, has_silent_node=True)


def test_log_beyond_a_fork_votes_only_if_raft_can_reconcile_it():
    cluster = ClusterConfig(storage_nodes=["host:1", "host:2", "host:3"])
    fork = describe_fork(cluster, {"host:1": create_state(5), "host:3": create_state(4)})
    assert (fork.position, fork.absent_indexes) == ((2, 5), (1,))
    assert not is_diverged(LogPosition(2, 7), 5, fork)
    assert is_diverged(LogPosition(2, 7), 6, fork) and is_diverged(LogPosition(3, 6), 5, fork)
    for is_reconcilable in (False, True):
        states = {
            "host:1": msgspec.structs.replace(create_state(9), position=LogPosition(3, 9), forks={fork}),
            "host:2": msgspec.structs.replace(create_state(7), is_reconcilable=is_reconcilable),
        }
        assert (get_wait_reason(cluster, "host:1", states, RESTART_GRACE_SECONDS) is None) == is_reconcilable


def test_fork_of_the_abandoned_side_excludes_nobody():
    cluster = ClusterConfig(storage_nodes=["host:1", "host:2", "host:3"])
    lost_fork = describe_fork(cluster, {"host:1": create_state(5), "host:2": create_state(5)})
    fork = describe_fork(cluster, {"host:1": create_state(5), "host:3": create_state(5)})
    states = {
        address: msgspec.structs.replace(create_state(9), forks={known_fork})
        for address, known_fork in zip(cluster.storage_nodes, (fork, lost_fork, fork), strict=True)
    }
    assert [find_passed_forks(cluster, address, states) for address in states] == [[], [fork], []]
    states["host:1"] = create_state(0)  # Nothing shows which side is later.
    assert [find_passed_forks(cluster, address, states) for address in states] == [[], [fork], [lost_fork]]
