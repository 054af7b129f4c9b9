"""Which storage nodes may vote, and the changes of etcd's members that enforce it: a state machine without I/O.

etcd has one voting member per storage node, so its quorum is a majority of the configured nodes. An exclusion
replaces a node's member with one that has never started. etcd then rejects the node's old disk, and the node starts
the new member only after its readmission. See journal/decisions/storage/storage-recovery.md.
"""

from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from coengage.roles.storage.etcd_wal import LogPosition


class Member(NamedTuple):
    node_index: int  # In `cluster.storage_nodes`, like every index in this package.
    member_id: int
    has_started: bool


class VoterRecord(msgspec.Struct, frozen=True):
    """Changed in etcd by compare-and-swap. Every storage node keeps the newest record that it has seen on its disk."""

    recovery_count: int = 0  # Of `coengage recover`, which creates a record without a quorum.
    change_count: int = 0  # Since the last recovery.
    excluded: frozenset[int] = frozenset()
    abandoned: frozenset[int] = frozenset()  # Given up by an operator, and not excluded yet.
    removal: Member | None = None  # The member of the one exclusion that is in progress.
    exclusion_position: LogPosition = LogPosition()  # A log that reaches it has every exclusion.
    cluster_id: str = ""
    format_version: Literal[1] = 1

    @property
    def version(self) -> tuple[int, int]:
        return self.recovery_count, self.change_count

    @property
    def nonvoters(self) -> frozenset[int]:
        return self.excluded | self.abandoned

    @property
    def is_uncommitted_recovery(self) -> bool:
        return self.recovery_count > 0 and self.change_count == 0

    def is_removing(self, node_index: int) -> bool:
        return self.removal is not None and self.removal.node_index == node_index

    def create_successor(self, **changes: object) -> "VoterRecord":
        return replace(self, change_count=self.change_count + 1, **changes)


class AddMember(NamedTuple):
    node_index: int


class RemoveMember(NamedTuple):
    member_id: int


def plan_exclusion_step(
    record: VoterRecord,
    members: Mapping[int, Member],
    position: LogPosition,
    node_count: int,
    own_index: int,
    requested_indexes: Collection[int],
) -> VoterRecord | AddMember | RemoveMember | None:
    """Return the next step of any exclusion. `members` and the committed `position` were read after `record`.

    Any node may execute a step, late or repeatedly: a removal names a member ID, and etcd refuses a second member
    for one node.
    """
    if missing_indexes := set(range(node_count)) - members.keys():
        return AddMember(min(missing_indexes))
    if removal := record.removal:
        if members[removal.node_index].member_id == removal.member_id:
            return RemoveMember(removal.member_id)
        excluded = record.excluded | {removal.node_index}
        return record.create_successor(
            excluded=excluded, abandoned=record.abandoned - excluded, removal=None, exclusion_position=position
        )
    for index in (*record.abandoned, *requested_indexes):
        # A readmitted node that has not started its member yet would start the replacement instead.
        can_replace = members[index].has_started or index == own_index or index in record.abandoned
        if can_replace and index not in record.excluded and len(record.excluded) < (node_count - 1) // 2:
            return record.create_successor(removal=members[index])
    return None


def plan_readmission(record: VoterRecord, own_index: int) -> VoterRecord:
    return record.create_successor(excluded=record.excluded - {own_index})
