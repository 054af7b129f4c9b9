import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.config.cluster import ClusterConfig
from coengage.roles.storage.etcd_admission import (
    MemberState,
    get_wait_reason,
    is_cluster_empty,
)
from coengage.roles.storage.etcd_wal import LogPosition


def create_state(entry_index):
    return MemberState(LogPosition(2 if entry_index else 0, entry_index))


@settings(max_examples=500)
@given(st.sampled_from([3, 5]), st.lists(st.integers(0, 6), min_size=1, max_size=5), st.randoms(use_true_random=True))
def test_members_without_the_committed_data_never_form_a_majority(node_count, entry_indexes, generator):
    cluster = ClusterConfig(storage_nodes=[f"host:{port}" for port in range(node_count)])
    states = {
        address: create_state(entry_index)
        for address, entry_index in zip(cluster.storage_nodes, entry_indexes, strict=False)
    }
    while admitted := [
        address
        for address, state in states.items()
        if not state.is_running and get_wait_reason(cluster, address, states) is None
    ]:
        for address in generator.sample(admitted, generator.randint(1, len(admitted))):
            states[address] = msgspec.structs.replace(states[address], is_running=True)
    running = [state for state in states.values() if state.is_running]
    logs = [state.position for state in states.values() if state.has_log]
    assert sum(state.position < max(logs) for state in running) < cluster.majority
    is_recoverable = len(logs) >= cluster.majority and len(states) == node_count
    assert (len(running) >= cluster.majority) == is_recoverable


def test_cluster_is_empty_only_if_every_node_says_so():
    cluster = ClusterConfig(storage_nodes=["host:1", "host:2", "host:3"])
    two_empty = {"host:1": create_state(0), "host:2": create_state(0)}
    assert not is_cluster_empty(cluster, two_empty)
    assert not is_cluster_empty(cluster, two_empty | {"host:3": create_state(5)})
    assert is_cluster_empty(cluster, two_empty | {"host:3": create_state(0)})
