"""Decides when a stopped etcd member may start: a state machine without I/O or clocks.

A restarted node can't tell whether its disk is old. A committed write is lost only if running members that lack it
form a majority. So a member starts either after the others have committed without it, or, if they have no quorum,
in the order of the logs of all nodes that may have voted. See journal/decisions/storage/storage-recovery.md.

While etcd's quorum has one of two sizes, these rules apply to the smaller set, and the further node votes in addition.
"""

import enum
from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeAlias

import msgspec

from coengage.config.storage_nodes import compute_majority
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.voters import SetChange, VoterRecord

BOOTSTRAP_TERM = 1  # The first leader has term 2.


class DiscardedLog(NamedTuple):
    """A log that a node has moved aside. If no other log remains, `coengage recover` continues from the greatest."""

    is_intact: bool
    position: LogPosition


class MemberState(msgspec.Struct, frozen=True):
    """What a storage node tells its peers about its etcd member."""

    record: VoterRecord
    position: LogPosition
    is_running: bool = False  # Also while the node confirms its decision to start.
    has_crashed: bool = False  # etcd failed on this disk within the last seconds.
    needs_space: bool = False  # etcd is stopped, and its disk is too full to start it.
    is_joining: bool = False  # The member is new, and has never had a log. So it lags, but has lost nothing.
    discarded_log: DiscardedLog | None = None
    lacks_own_removal: bool = False  # etcd failed on a log without the entry that removes its member.

    @property
    def has_log(self) -> bool:
        return self.position.entry_index > 0 and not self.has_crashed

    @property
    def usable_position(self) -> LogPosition:
        return self.position if self.has_log else LogPosition()


States: TypeAlias = Mapping[int, MemberState]  # Of the nodes that answered, by node index.


class Observation(NamedTuple):
    node_count: int  # Of `cluster.storage_nodes`, which applies until the set first changes.
    own_index: int
    states: States  # The own state has the newest of their records.
    has_quorum: bool = False  # The other members have committed an entry since the own state last changed.
    has_segments: bool = False  # The node has copied the committed segments since its member stopped.
    readmission: VoterRecord | None = None  # Committed by this node since its member stopped.

    @property
    def uncertain_index(self) -> int | None:
        return self.record.find_uncertain_index(self.node_count)

    @property
    def node_indexes(self) -> frozenset[int]:
        return self.record.get_indexes(self.node_count) - {self.uncertain_index}

    @property
    def majority(self) -> int:
        return compute_majority(len(self.node_indexes))

    @property
    def removal_majority(self) -> int:
        """The number of other members that must run for the removal of one. Of two, that one votes too."""
        set_size = len(self.record.get_indexes(self.node_count))
        return min(compute_majority(set_size), set_size - 1)

    @property
    def running_indexes(self) -> frozenset[int]:
        """Of the other nodes."""
        indexes = (index for index, state in self.states.items() if state.is_running)
        return self.node_indexes.intersection(indexes) - {self.own_index}

    @property
    def record(self) -> VoterRecord:
        return self.states[self.own_index].record

    @property
    def voters(self) -> States:
        voter_indexes = self.node_indexes - self.record.nonvoters
        return {index: state for index, state in self.states.items() if index in voter_indexes}

    @property
    def absent_indexes(self) -> frozenset[int]:
        return self.node_indexes.difference(self.states)


class Action(enum.Enum):
    WAIT = enum.auto()
    CREATE_CLUSTER = enum.auto()
    EXCLUDE_SELF = enum.auto()
    DISCARD_LOG = enum.auto()
    RESTORE_LOG = enum.auto()
    REPEAT_RECOVERY = enum.auto()
    COPY_SEGMENTS = enum.auto()
    READMIT_SELF = enum.auto()
    SWITCH_SET = enum.auto()  # The joining node has copied the log.
    ADD_SELF = enum.auto()  # Announced like START. The node adds its member, and starts it unless it existed.
    # The node first reports `is_running`, and starts only if a later observation gives START again. Of two nodes that
    # decide at once, one then sees the other. A node without a usable log starts an empty member.
    START = enum.auto()


class Decision(NamedTuple):
    action: Action
    reason: str = ""  # Of WAIT. "{nodes}" stands for the names of `node_indexes`.
    node_indexes: frozenset[int] = frozenset()
    is_recoverable: bool = False  # Giving up `node_indexes` ends the wait.


def decide_action(observation: Observation) -> Decision:
    states, record = observation.states, observation.record
    own_state = states[observation.own_index]
    is_uncertain = observation.own_index == observation.uncertain_index
    is_outside = observation.own_index in record.outside and not is_uncertain
    if (observation.own_index in record.nonvoters or is_outside) and own_state.position.entry_index:
        return Decision(Action.DISCARD_LOG)
    if record.is_obsolete(own_state.position):
        return Decision(Action.DISCARD_LOG)
    if own_state.needs_space:
        return _wait_for_space({observation.own_index})
    has_had_leader = record.version > (0, 0) or any(
        state.position.term > BOOTSTRAP_TERM or state.discarded_log for state in states.values()
    )
    if not has_had_leader and not observation.absent_indexes and not own_state.has_crashed:
        return Decision(Action.CREATE_CLUSTER)
    if not has_had_leader and observation.absent_indexes:
        return Decision(
            Action.WAIT, "waiting for {nodes}: the other storage nodes are empty", observation.absent_indexes
        )
    if behind := {index for index, state in states.items() if state.record.recovery_count < record.recovery_count}:
        return Decision(Action.WAIT, "{nodes} must restart after `coengage recover`", frozenset(behind))
    if is_outside:
        return _prepare_joining(observation)
    if is_uncertain:
        return _assist_quorum(observation)
    readmission = observation.readmission
    if readmission and not _is_synced(readmission, states, observation.majority, observation.own_index):
        return Decision(
            Action.WAIT, "no majority has saved the readmission without {nodes}", observation.absent_indexes
        )
    return _join_quorum(observation) if observation.has_quorum else _form_quorum(observation)


def find_awaited_nodes(observation: Observation) -> frozenset[int]:
    """Return the nodes that may hold, or may have held, a committed write that no answering node has."""
    record, voters, absent_indexes = observation.record, observation.voters, observation.absent_indexes
    awaited_indexes = absent_indexes - record.nonvoters
    if sum(_knows_exclusions(observation, state) for state in voters.values()) < observation.majority:
        awaited_indexes |= absent_indexes
    if record.is_uncommitted_recovery:
        return awaited_indexes
    empty_indexes = {index for index, state in voters.items() if not (state.has_log or state.is_joining)}
    has_any_log = any(state.has_log for state in voters.values())
    if len(empty_indexes) >= observation.majority or not has_any_log:
        awaited_indexes |= empty_indexes
    # A member exits when it is removed, although its log is intact.
    for index in filter(record.is_removing, voters):
        is_newest = voters[index].position > max(state.usable_position for state in voters.values())
        if is_newest and not voters[index].lacks_own_removal:
            awaited_indexes |= {index}
    return awaited_indexes


def can_recover(observation: Observation) -> bool:
    has_log = any(state.has_log for state in observation.voters.values())
    has_log |= any(state.discarded_log for state in observation.states.values())
    return has_log and len(observation.node_indexes - observation.absent_indexes) >= observation.majority


def plan_recovery(observation: Observation) -> VoterRecord | None:
    """Return the record with which all answering nodes vote, or None until they have acted on the current record."""
    record = observation.record
    for index, state in observation.states.items():
        if state.record.version != record.version or (index in record.nonvoters and state.position.entry_index):
            return None
    abandoned = observation.absent_indexes
    is_blocked = len(observation.node_indexes) > 1 and not find_awaited_nodes(observation)
    if (uncertain_index := observation.uncertain_index) is not None and is_blocked:
        abandoned |= {uncertain_index} - record.outside
    newest_position = max((state.usable_position for state in observation.voters.values()), default=LogPosition())
    return msgspec.structs.replace(
        record,
        recovery_count=record.recovery_count + 1,
        change_count=0,
        excluded=frozenset(),
        abandoned=abandoned,
        exclusion_position=LogPosition(),
        set_position=min(record.set_position, newest_position),
    )


def find_obstacle(observation: Observation, is_adding: bool, leaving_index: int | None) -> str | None:
    """Return why etcd's members must not change now."""
    record, indexes = observation.record, observation.record.get_indexes(observation.node_count)
    if record.removal or record.abandoned or record.is_uncommitted_recovery:
        return "an exclusion or a recovery of a storage node is in progress"
    remaining_indexes = indexes - {leaving_index}
    voter_count = sum(observation.voters[index].is_running for index in remaining_indexes & observation.voters.keys())
    largest_size = max(len(indexes), len(remaining_indexes) + is_adding)
    if voter_count < (required_count := min(compute_majority(largest_size), max(len(remaining_indexes), 1))):
        return f"{required_count} of the remaining storage nodes must be up, but only {voter_count} are"
    return None


def is_settled(observation: Observation) -> bool:
    """Return whether a majority of the new set has saved it, so that no minority of old disks can hide it."""
    record = observation.record
    knowing_count = sum(state.record.set_version == record.set_version for state in observation.voters.values())
    return knowing_count >= observation.majority


def can_remove_member(record: VoterRecord, position: LogPosition, states: States, majority: int) -> bool:
    """Return whether a majority without `record.removal` runs, and has the log up to the committed `position`."""
    running_states = {
        index: state for index, state in states.items() if state.is_running and state.position >= position
    }
    return record.removal is not None and _is_synced(record, running_states, majority, record.removal.node_index)


def must_stop_for_removal(observation: Observation) -> bool:
    """Return whether the own member, which is being removed, must stop. A node without a log can then start.

    A leaving node is intact, so it keeps voting for as long as the others can't remove it. One of two always does.
    """
    if len(observation.record.get_indexes(observation.node_count)) <= 2:
        return False
    can_remove = len(observation.running_indexes) >= observation.removal_majority
    has_empty_node = any(not (state.has_log or state.is_running) for state in observation.voters.values())
    return can_remove or has_empty_node or not observation.record.switching_change


def can_stop_during_removal(observation: Observation) -> bool:
    """Return whether the quorum would form again by itself if the own, damaged member stopped during an exclusion.

    A damaged log prevents `can_remove_member`, and the node under removal doesn't start while the others have a quorum.
    """
    removal, states, own_index = observation.record.removal, observation.states, observation.own_index
    if removal is None or removal.node_index not in states or states[removal.node_index].is_running:
        return False
    own_state = msgspec.structs.replace(states[own_index], is_running=False, has_crashed=True)
    return not find_awaited_nodes(observation._replace(states={**states, own_index: own_state}))


def _is_synced(record: VoterRecord, states: States, majority: int, changed_index: int) -> bool:
    """Return whether a majority without `changed_index` has saved `record`, so that no old minority can hide it."""
    peer_indexes = states.keys() - record.nonvoters - record.outside - {changed_index}
    return sum(states[index].record.version >= record.version for index in peer_indexes) >= majority


def _prepare_joining(observation: Observation) -> Decision:
    change: SetChange | None = observation.record.change
    if change is None or change.joining_index != observation.own_index:
        return Decision(Action.WAIT, "this node is not in the storage set")
    if not observation.has_quorum:
        return Decision(Action.WAIT, "the storage set has no quorum")
    if change.stage == "switching":
        return Decision(Action.EXCLUDE_SELF)  # That first finishes the switch.
    if not observation.has_segments:
        return Decision(Action.COPY_SEGMENTS)
    obstacle = find_obstacle(observation, True, change.leaving_index)
    return Decision(Action.WAIT, obstacle) if obstacle else Decision(Action.SWITCH_SET)


def _assist_quorum(observation: Observation) -> Decision:
    """The uncertain node counts only toward the larger quorum, which still needs a majority of the other nodes."""
    own_index, record = observation.own_index, observation.record
    if observation.has_quorum:
        if own_index not in record.outside or observation.states[own_index].position.entry_index:
            return Decision(Action.EXCLUDE_SELF)
        return Decision(Action.ADD_SELF if observation.has_segments else Action.COPY_SEGMENTS)
    has_member = observation.states[own_index].has_log or record.switching_change  # Or it would take its replacement.
    if has_member and own_index not in record.nonvoters and len(observation.running_indexes) >= observation.majority:
        return Decision(Action.START)
    return Decision(Action.WAIT, "the other storage nodes form the quorum first")


def _join_quorum(observation: Observation) -> Decision:
    own_index, record = observation.own_index, observation.record
    is_leaving = own_index in record.abandoned or record.is_removing(own_index)
    has_unused_member = own_index in record.excluded or observation.readmission
    if is_leaving or not (observation.states[own_index].has_log or has_unused_member):
        return Decision(Action.EXCLUDE_SELF)
    if not observation.has_segments:
        return Decision(Action.COPY_SEGMENTS)
    return Decision(Action.READMIT_SELF if own_index in record.excluded else Action.START)


def _form_quorum(observation: Observation) -> Decision:
    """Start the most advanced log first, and others only up to a majority. Every election then needs its vote."""
    if awaited_indexes := find_awaited_nodes(observation):
        reason = "waiting for {nodes}, whose data may include acknowledged writes that the other storage nodes lack"
        return Decision(Action.WAIT, reason, awaited_indexes, can_recover(observation))
    own_index, record, voters = observation.own_index, observation.record, observation.voters
    # etcd can't commit a recovery if a member of its majority was already removed. No write has been acknowledged
    # since that recovery, so one that includes the returned nodes gives up nothing more.
    if record.is_uncommitted_recovery and record.abandoned and not observation.absent_indexes:
        has_failed = any(voters[index].has_crashed for index in filter(record.is_removing, voters))
        if has_failed and plan_recovery(observation):
            return Decision(Action.REPEAT_RECOVERY)
    best_position = max(state.usable_position for state in voters.values())
    if record.is_uncommitted_recovery and not best_position.entry_index:
        discarded_logs = [(state.discarded_log, index) for index, state in voters.items() if state.discarded_log]
        if discarded_logs and max(discarded_logs)[1] == own_index:
            return Decision(Action.RESTORE_LOG)
    best_indexes = {index for index, state in voters.items() if state.usable_position == best_position}
    best_indexes = {index for index in best_indexes if not record.is_removing(index)} or best_indexes
    if all(voters[index].needs_space for index in best_indexes):
        return _wait_for_space(best_indexes)
    startable = [
        (not record.is_removing(index), state.usable_position, index)
        for index, state in voters.items()
        if (index == own_index or not state.is_running)
        and not state.needs_space
        and _knows_exclusions(observation, state)
    ]
    running_indexes = observation.running_indexes
    if any(record.is_obsolete(observation.states[index].position) for index in running_indexes):
        startable = []
    if (uncertain_index := observation.uncertain_index) is not None:
        # The larger quorum may need every equal log. If an operator gave that node up, it may need all logs.
        running_indexes = frozenset() if uncertain_index in record.abandoned else running_indexes - best_indexes
    voter_count = len(running_indexes - best_indexes) + max(len(running_indexes & best_indexes), 1)
    is_next = bool(startable) and max(startable)[-1] == own_index and voter_count < observation.majority
    if best_position.entry_index and (own_index in best_indexes or is_next):
        return Decision(Action.START)
    if uncertain_index is not None and len(observation.running_indexes) >= observation.majority:
        reason = "waiting for {nodes}, without which a quorum could omit the newest acknowledged writes"
        return Decision(Action.WAIT, reason, frozenset([uncertain_index]), uncertain_index not in record.outside)
    return Decision(Action.WAIT, "the storage nodes with the newest logs form the quorum first")


def _knows_exclusions(observation: Observation, state: MemberState) -> bool:
    """Return False if the member in `state` could elect an excluded member whose process still runs."""
    states, record = observation.states, observation.record
    are_stopped = all(index in states and not states[index].is_running for index in record.excluded)
    return are_stopped or state.usable_position >= record.exclusion_position


def _wait_for_space(node_indexes: Collection[int]) -> Decision:
    return Decision(Action.WAIT, "the disk of {nodes} is too full to start etcd", frozenset(node_indexes))
