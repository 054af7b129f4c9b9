"""Decides, without I/O, whether a stopped etcd member may start while the others have no quorum.

A node can't tell whether its own disk is old. Committed data is lost only if members that lack it form a majority,
so the most advanced log starts first, and only as many members follow as a majority needs: every election then
requires that log's vote. See journal/old-disk-recovery.md.
"""

from collections.abc import Mapping

import msgspec

from coengage.config.cluster import ClusterConfig
from coengage.roles.storage.etcd_forks import Fork, ForkReport, unite_forks
from coengage.roles.storage.etcd_wal import LogPosition

# Every running node reports its highest revision within this time after the quorum is lost.
REPORT_GRACE_SECONDS = 5.0
# After a restart of all machines nobody is left to report, and the node with the newest log may still be booting.
RESTART_GRACE_SECONDS = 30.0
_BOOTSTRAP_TERM = 1  # The first leader has term 2.


class MemberState(msgspec.Struct, frozen=True):
    """What a storage node tells its peers about its etcd member."""

    position: LogPosition
    max_revision: int  # An upper bound of the revisions in its log.
    witnessed_revision: int  # The highest revision that it knows to be committed.
    is_running: bool = False
    is_joining: bool = False  # It may still be a learner, which doesn't vote.
    has_crashed: bool = False  # etcd failed on this disk within the last seconds.
    needs_space: bool = False  # etcd is stopped, and its disk is too full to start it.
    has_run: bool = False  # etcd has answered since the node started.
    min_revision: int = 0  # A committed revision that its log has.
    forks: frozenset[Fork] = frozenset()
    is_reconcilable: bool = True  # If its log passes a fork: that part is saved, and Raft can overwrite it.

    @property
    def has_log(self) -> bool:
        return self.position.entry_index > 0 and not self.has_crashed and not self.needs_space


def is_cluster_empty(cluster: ClusterConfig, states: Mapping[str, MemberState]) -> bool:
    """Return whether all storage nodes answered, and none has ever seen a leader."""
    return len(states) == len(cluster.storage_nodes) and all(
        state.position.term <= _BOOTSTRAP_TERM for state in states.values()
    )


def collect_forks(cluster: ClusterConfig, states: Mapping[str, MemberState]) -> set[Fork]:
    return unite_forks({cluster.storage_nodes.index(peer): ForkReport(state.forks) for peer, state in states.items()})


def find_passed_forks(cluster: ClusterConfig, address: str, states: Mapping[str, MemberState]) -> list[Fork]:
    """Return the forks that the node at `address` has missed, and beyond which its log continues."""
    state, index = states[address], cluster.storage_nodes.index(address)
    unknown_forks = collect_forks(cluster, states) - state.forks
    return [fork for fork in unknown_forks if index in fork.absent_indexes and state.position > fork.position]


def is_diverged(position: LogPosition, commit_index: int, fork: Fork) -> bool:
    """Decide for a log that ends beyond `fork`. The quorum may have used a later term for other entries."""
    return position.term > fork.position.term or commit_index > fork.position.entry_index


def describe_fork(cluster: ClusterConfig, states: Mapping[str, MemberState]) -> Fork | None:
    """Return the record of a quorum that forms from `states`, or None if it knows every node's log."""
    logs = _select_usable_logs(cluster, states)
    absent_indexes = tuple(index for index, address in enumerate(cluster.storage_nodes) if address not in logs)
    if not absent_indexes:
        return None
    position = max(state.position for state in logs.values())
    return Fork(position, max(state.min_revision for state in logs.values()), absent_indexes)


def _select_usable_logs(cluster: ClusterConfig, states: Mapping[str, MemberState]) -> dict[str, MemberState]:
    return {
        address: state
        for address, state in states.items()
        if state.has_log and (state.is_reconcilable or not find_passed_forks(cluster, address, states))
    }


def get_wait_reason(
    cluster: ClusterConfig,
    address: str,
    states: Mapping[str, MemberState],
    waited_seconds: float,
    has_silent_node: bool = False,
) -> str | None:
    """Return why the member at `address` must not start, or None. `states` has the nodes that answered.

    A silent node neither answers nor refuses the connection, so its etcd may be running.
    """
    logs = _select_usable_logs(cluster, states)
    if address not in logs:
        return "its disk is empty, corrupt or diverged, and the other storage nodes have no quorum"
    if len(logs) < cluster.majority:
        return f"{len(logs)} storage nodes with data answer, and {cluster.majority} are required"
    if len(logs) < len(cluster.storage_nodes) and waited_seconds < REPORT_GRACE_SECONDS:
        return "an absent storage node may have newer data"
    witnessed_revision = max(state.witnessed_revision for state in states.values())
    max_revision = max(state.max_revision for state in states.values() if state.has_log)  # A diverged log is salvaged.
    if len(cluster.storage_nodes) > 1 and max_revision < witnessed_revision:
        return f"no storage node that answers has the committed revision {witnessed_revision}: a disk is old"
    is_full_restart = not any(state.is_running or state.has_run for state in states.values())
    if is_full_restart and len(states) < len(cluster.storage_nodes) and waited_seconds < RESTART_GRACE_SECONDS:
        return "an absent storage node may still be starting, and have newer data"
    if has_silent_node and waited_seconds < RESTART_GRACE_SECONDS:
        return "an absent storage node may still be running, and have newer data"
    if logs[address].position == max(state.position for state in logs.values()):
        return None
    voter_count = sum(state.is_running and not state.is_joining for state in logs.values())
    _, next_address = max((state.position, peer) for peer, state in logs.items() if not state.is_running)
    if address == next_address and voter_count < cluster.majority:
        return None
    return "storage nodes with newer logs form the quorum first"
