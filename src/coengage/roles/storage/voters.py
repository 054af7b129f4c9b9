"""Which storage nodes may vote, and the changes of etcd's members that enforce it: a state machine without I/O.

etcd has one voting member per node of the storage set, so its quorum is a majority of that set. An exclusion
replaces a node's member with one that has never started. etcd then rejects the node's old disk, and the node starts
the new member only after its readmission. A replacement is an exclusion whose new member belongs to another node.
See journal/decisions/storage/storage-recovery.md and storage-set.md.
"""

from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from coengage.roles.storage.etcd_wal import LogPosition


class Member(NamedTuple):
    node_index: int  # In `VoterRecord.addresses`, like every index in this package. No index is used twice.
    member_id: int
    has_started: bool


class SetChange(msgspec.Struct, frozen=True):
    """The addition, removal or replacement of one node."""

    joining_index: int | None
    leaving_index: int | None
    # The joining node copies the log. Then etcd's members and the set change. Then a majority gets each segment.
    stage: Literal["copying", "switching", "settling"]


class VoterRecord(msgspec.Struct, frozen=True):
    """Changed in etcd by compare-and-swap. Every storage node keeps the newest record that it has seen on its disk."""

    recovery_count: int = 0  # Of `coengage recover`, which creates a record without a quorum.
    change_count: int = 0  # Since the last recovery.
    excluded: frozenset[int] = frozenset()
    abandoned: frozenset[int] = frozenset()  # Given up by an operator, and not excluded yet.
    removal: Member | None = None  # The member of the one exclusion that is in progress.
    exclusion_position: LogPosition = LogPosition()  # A log that reaches it has every exclusion.
    cluster_id: str = ""
    # The first change of the set raises the format version to 2, which introduced the following fields.
    addresses: tuple[str, ...] = ()  # Of every past and present node. Empty: the set is `cluster.storage_nodes`.
    outside: frozenset[int] = frozenset()  # Not in the set: removed, or still joining.
    change: SetChange | None = None
    set_version: tuple[int, int] = (0, 0)  # The `version` with which the set last changed.
    set_position: LogPosition = LogPosition()  # A log that ends before it may have another quorum.
    format_version: Literal[1, 2] = 1

    @property
    def version(self) -> tuple[int, int]:
        return self.recovery_count, self.change_count

    @property
    def nonvoters(self) -> frozenset[int]:
        return self.excluded | self.abandoned

    @property
    def is_uncommitted_recovery(self) -> bool:
        return self.recovery_count > 0 and self.change_count == 0

    @property
    def switching_change(self) -> SetChange | None:
        return self.change if self.change and self.change.stage == "switching" else None

    def get_indexes(self, configured_count: int) -> frozenset[int]:
        """Return the storage set."""
        return frozenset(range(len(self.addresses) or configured_count)) - self.outside

    def find_uncertain_index(self, configured_count: int) -> int | None:
        """Return the node whose member etcd may or may not have, if that decides the size of its quorum."""
        change = self.switching_change
        if len(self.get_indexes(configured_count)) % 2:
            return change.joining_index if change and change.leaving_index is None else None
        if self.removal:
            return self.removal.node_index
        return change.leaving_index if change else None

    def is_obsolete(self, position: LogPosition) -> bool:
        """The term alone doesn't show it, because a member with an earlier set may have elected itself."""
        return 0 < position.entry_index < self.set_position.entry_index or LogPosition() < position < self.set_position

    def has_missed_recovery(self, newer: "VoterRecord") -> bool:
        """A log beside this record may then belong to the history that was given up, and have a higher term."""
        return newer.recovery_count > self.recovery_count and not newer.is_uncommitted_recovery

    def is_changing(self, node_index: int) -> bool:
        return self.change is not None and node_index in (self.change.joining_index, self.change.leaving_index)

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
    """Return the next step of any exclusion or switch. `members` and the committed `position` belong to `record`.

    Any node may execute a step, and repeatedly: a removal names a member ID, and etcd refuses a second member for one
    node. An addition is dropped if the record has changed since.
    """
    indexes = record.get_indexes(node_count)
    if change := record.switching_change:
        return _plan_switch_step(record, change, members, position, len(indexes), own_index, requested_indexes)
    if missing_indexes := indexes - members.keys():
        return AddMember(min(missing_indexes))
    if stray_indexes := members.keys() - indexes:
        return RemoveMember(members[min(stray_indexes)].member_id)
    if removal := record.removal:
        if members[removal.node_index].member_id == removal.member_id:
            return RemoveMember(removal.member_id)
        excluded = record.excluded | {removal.node_index}
        return record.create_successor(
            excluded=excluded,
            abandoned=record.abandoned - excluded,
            removal=None,
            exclusion_position=position,
            set_position=record.set_position if len(indexes) % 2 else position,
        )
    for index in filter(indexes.__contains__, (*record.abandoned, *requested_indexes)):
        # A readmitted node that has not started its member yet would start the replacement instead.
        can_replace = members[index].has_started or index == own_index or index in record.abandoned
        if can_replace and index not in record.excluded and len(record.excluded) < (len(indexes) - 1) // 2:
            return record.create_successor(removal=members[index])
    return None


def _plan_switch_step(
    record: VoterRecord,
    change: SetChange,
    members: Mapping[int, Member],
    position: LogPosition,
    set_size: int,
    own_index: int,
    absent_indexes: Collection[int],
) -> VoterRecord | AddMember | RemoveMember | None:
    joining, leaving = change.joining_index, change.leaving_index
    if leaving is not None and leaving in members:
        is_recorded = record.removal is not None and record.removal.member_id == members[leaving].member_id
        return (
            RemoveMember(members[leaving].member_id)
            if is_recorded
            else record.create_successor(removal=members[leaving])
        )
    # A member that enlarges the quorum is added by its own node, which starts it at once. Any other starts excluded.
    enlarges_quorum = leaving is None and set_size % 2 == 1
    if joining is not None and joining not in members:
        can_add = not enlarges_quorum or own_index == joining or (joining in absent_indexes and set_size > 1)
        return AddMember(joining) if can_add else None
    joining_indexes, leaving_indexes = ({index} if index is not None else set() for index in (joining, leaving))
    return record.create_successor(
        outside=record.outside - joining_indexes | leaving_indexes,
        excluded=record.excluded - leaving_indexes | (set() if enlarges_quorum else joining_indexes),
        abandoned=record.abandoned - leaving_indexes,
        removal=None,
        change=replace(change, stage="settling"),
        set_version=record.create_successor().version,
        set_position=position,
    )


def plan_change(
    record: VoterRecord, addresses: tuple[str, ...], joining_address: str | None, leaving_index: int | None
) -> VoterRecord:
    """Return the record that starts a change. `addresses` are those of all past and present nodes."""
    record = record.create_successor(addresses=addresses, format_version=2)
    if joining_address is None:
        return replace(record, change=SetChange(None, leaving_index, "switching"))
    change = SetChange(len(addresses), leaving_index, "copying")
    return replace(
        record, addresses=(*addresses, joining_address), outside=record.outside | {len(addresses)}, change=change
    )


def plan_switch(record: VoterRecord) -> VoterRecord:
    assert record.change is not None
    return record.create_successor(change=replace(record.change, stage="switching"))


def plan_recovery_commit(record: VoterRecord, members: Mapping[int, Member], node_count: int) -> VoterRecord:
    """The node under removal votes again, unless the quorum has shrunk without its member."""
    if (change := record.switching_change) and change.leaving_index in members:  # The exclusions come first.
        record = replace(record, change=None if change.joining_index is None else replace(change, stage="copying"))
    removal, member_ids = record.removal, {member.member_id for member in members.values()}
    has_shrunk = removal and removal.member_id not in member_ids and record.find_uncertain_index(node_count) is not None
    return record.create_successor(removal=removal if has_shrunk else None)


def plan_readmission(record: VoterRecord, own_index: int) -> VoterRecord:
    return record.create_successor(excluded=record.excluded - {own_index})
