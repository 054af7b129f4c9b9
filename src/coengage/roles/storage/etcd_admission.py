"""Decides, without I/O, whether a stopped etcd member may start while the others have no quorum.

A node can't tell whether its own disk is old. Committed data is lost only if members that lack it form a majority,
so the most advanced log starts first, and only as many members follow as a majority needs: every election then
requires that log's vote. See journal/old-disk-recovery.md.
"""

from collections.abc import Mapping

import msgspec

from coengage.config.cluster import ClusterConfig
from coengage.roles.storage.etcd_wal import LogPosition

_BOOTSTRAP_TERM = 1  # The first leader has term 2.


class MemberState(msgspec.Struct, frozen=True):
    """What a storage node tells its peers about its etcd member."""

    position: LogPosition
    is_running: bool = False
    is_joining: bool = False  # It may still be a learner, which doesn't vote.
    has_crashed: bool = False  # etcd failed on this disk within the last seconds.
    needs_space: bool = False  # etcd is stopped, and its disk is too full to start it.

    @property
    def has_log(self) -> bool:
        return self.position.entry_index > 0 and not self.has_crashed and not self.needs_space


def is_cluster_empty(cluster: ClusterConfig, states: Mapping[str, MemberState]) -> bool:
    """Return whether all storage nodes answered, and none has ever seen a leader."""
    return len(states) == len(cluster.storage_nodes) and all(
        state.position.term <= _BOOTSTRAP_TERM for state in states.values()
    )


def get_wait_reason(cluster: ClusterConfig, address: str, states: Mapping[str, MemberState]) -> str | None:
    """Return why the member at `address` must not start, or None. `states` has the nodes that answered."""
    logs = {peer: state for peer, state in states.items() if state.has_log}
    if address not in logs:
        return "its disk is empty, corrupt or diverged, and the other storage nodes have no quorum"
    if len(logs) < cluster.majority:
        return f"{len(logs)} storage nodes with data answer, and {cluster.majority} are required"
    if len(states) < len(cluster.storage_nodes):
        return "an absent storage node may have newer data"
    if logs[address].position == max(state.position for state in logs.values()):
        return None
    voter_count = sum(state.is_running and not state.is_joining for state in logs.values())
    _, next_address = max((state.position, peer) for peer, state in logs.items() if not state.is_running)
    if address == next_address and voter_count < cluster.majority:
        return None
    return "storage nodes with newer logs form the quorum first"
