"""Random fault schedules for the storage nodes' state machines, on a model of Raft with membership changes.

Each node runs generators that yield between any two requests, so every observation can be outdated.
"""

import random
from collections import Counter
from typing import NamedTuple

from coengage.roles.storage import admission, voters
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.voters import Member, VoterRecord

PHASE_COUNT = 14
HEALING_STEP_COUNT = 6000


class Entry(NamedTuple):
    """A log entry, with the state that results from it. A log is its last entry."""

    position: LogPosition
    member_ids: tuple  # By node index. None: the node has no member.
    record: VoterRecord
    history: tuple  # A unique number for each entry up to this one.
    removed_ids: frozenset = frozenset()


class Disk(NamedTuple):
    record: VoterRecord = VoterRecord()
    member_id: int | None = None
    term: int = 0
    log: Entry | None = None
    applied: Entry | None = None  # As in etcd, a change of the members takes effect when it is applied.
    is_corrupt: bool = False
    is_joining: bool = False

    @property
    def position(self):
        return self.log.position if self.log else LogPosition()

    def has_removed(self, member_id):
        return self.applied is not None and member_id in self.applied.removed_ids

    def postpone_removal(self, index):
        member_ids = (*self.applied.member_ids[:index], self.member_id, *self.applied.member_ids[index + 1 :])
        removed_ids = self.applied.removed_ids - {self.member_id}
        return self._replace(applied=self.applied._replace(member_ids=member_ids, removed_ids=removed_ids))

    def has_history(self, history):
        return self.log is not None and self.log.history[: len(history)] == history


class Node:
    def __init__(self, index, disk):
        self.index, self.disk, self.snapshots = index, disk, [disk]
        self.is_lost = False  # Its disk is old, empty, corrupt or given up, and has not caught up.
        self.stop_process()

    def stop_process(self):
        self.tasks = []
        self.is_paused = self.is_supervisor_paused = False
        self.stop_member()

    def stop_member(self):
        self.is_running = self.is_voting = self.is_leader = self.has_crashed = self.lacks_own_removal = False

    def record_failure(self):
        disk, is_removing = self.disk, self.disk.record.is_removing(self.index)
        if is_removing and disk.has_removed(disk.member_id):
            self.disk = disk.postpone_removal(self.index)
        else:
            self.has_crashed = True
            self.lacks_own_removal = is_removing and not (disk.log and disk.member_id in disk.log.removed_ids)


class Simulation:
    def __init__(self, seed, admission_module, voters_module):
        self.admission, self.voters = admission_module, voters_module
        self.random, self.counts = random.Random(seed), Counter()
        self.node_count = 5 if seed % 4 == 0 else 3
        self.majority = self.node_count // 2 + 1
        self.committed = Entry(LogPosition(2, 1), tuple(range(self.node_count)), VoterRecord(), (0,))
        self.nodes = [
            Node(index, Disk(VoterRecord(), index, 2, self.committed, self.committed))
            for index in range(self.node_count)
        ]
        self.started_ids, self.last_number = set(range(self.node_count)), self.node_count
        self.has_lost_majority = self.has_changed = False
        self.cut_links, self.loss_rate = set(), self.random.choice([0, 0, 0.05, 0.2])

    def run(self):
        for node in self.nodes:
            self.start_process(node)
        if self.node_count == 3 and self.random.random() < 0.3:
            scripts = self.hide_readmission, self.resume_excluded_member, self.pause_readmitted_node
            self.random.choice(scripts)(*self.random.sample(self.nodes, 3))
        for _ in range(PHASE_COUNT):
            self.run_steps(self.random.choice([3, 20, 100, 200]))
            for _ in range(self.random.choice([1, 1, 2, 4])):
                self.inject_fault(self.random.choice(self.nodes))
        self.cut_links, self.loss_rate = set(), 0
        for node in self.nodes:
            self.heal_node(node)
        for step_index in range(0, HEALING_STEP_COUNT, 20):
            self.run_steps(20)
            if all(node.is_voting and node.disk.has_history(self.committed.history) for node in self.nodes):
                return
            for node in self.nodes:
                node.has_crashed &= step_index % 1000 != 500
            if step_index % 2000 == 1000 and self.committed.record.removal:
                self.counts["final recoveries"] += 1
                self.counts["avoidable recoveries"] += any(
                    node.disk.log and not node.disk.is_corrupt for node in self.nodes
                )
                self.recover(self.nodes[0])
        assert self.has_lost_majority, "stuck: the cluster did not recover although all nodes run"

    def run_steps(self, step_count):
        """Stop early at some changes of the record or of the running members, so that a fault follows at once."""
        stop_rate = self.random.choice([0, 0.3])
        for _ in range(step_count):
            node, self.has_changed = self.random.choice(self.nodes), False
            if node.tasks and not node.is_paused:
                if node.is_voting and self.random.random() < 0.1:
                    self.counts["writes"] += self.commit_entry(node) is not None
                    self.exit_if_removed(node)
                elif not node.is_supervisor_paused:
                    next(node.tasks[node.is_voting])
            if self.has_changed and self.random.random() < stop_rate:
                return

    def create_number(self):
        self.last_number += 1
        return self.last_number

    def can_reach(self, node, peer):
        is_cut = frozenset((node.index, peer.index)) in self.cut_links or self.random.random() < self.loss_rate
        return node is peer or (bool(peer.tasks) and not peer.is_paused and not is_cut)

    def run_until(self, predicate):
        for _ in range(400):
            if not predicate():
                self.run_steps(1)

    # Sequences of faults that random schedules are too unlikely to contain

    def hide_readmission(self, old_node, lagging_node, returning_node):
        self.run_until(lambda: all(node.is_voting for node in self.nodes))
        returning_node.stop_process()
        self.run_until(lambda: old_node.disk.record.excluded and lagging_node.disk.record.excluded)
        old_disk = old_node.disk
        self.start_process(returning_node)
        self.run_until(lambda: not self.committed.record.excluded)
        lagging_node.is_supervisor_paused = True
        self.run_until(lambda: returning_node.is_voting)
        lagging_node.stop_process()
        self.run_until(lambda: returning_node.disk.log)
        returning_node.stop_process()
        self.replace_disk(old_node, old_disk)
        self.start_process(lagging_node)

    def resume_excluded_member(self, old_node, current_node, excluded_node):
        self.run_until(lambda: all(node.is_voting for node in self.nodes))
        old_disk, excluded_node.is_paused = old_node.disk, True
        self.run_until(lambda: current_node.disk.record.excluded)
        self.replace_disk(old_node, old_disk)
        self.run_until(lambda: old_node.is_voting)
        current_node.stop_process()
        excluded_node.is_paused, excluded_node.is_supervisor_paused = False, True

    def pause_readmitted_node(self, node, *_):
        self.run_until(lambda: all(peer.is_voting for peer in self.nodes))
        self.replace_disk(node, Disk())
        self.run_until(lambda: node.is_running)
        self.run_steps(self.random.randrange(30))
        node.is_paused = True
        self.run_until(lambda: self.committed.record.excluded)
        node.is_paused = False

    # Faults

    def replace_disk(self, node, disk):
        node.disk, node.is_lost = disk, True
        self.counts["lost disks"] += 1
        self.start_process(node)

    def inject_fault(self, node):
        self.counts["faults"] += 1
        node.snapshots.append(node.disk)
        if not node.tasks or node.is_paused or node.is_supervisor_paused:
            self.heal_node(node)
            return
        faults = "kill", "restart", "pause", "pause supervisor", "cut link", "lose disk", "recover"
        match self.random.choices(faults, (4, 2, 2, 1, 1, 5, 1))[0]:
            case "kill":
                node.stop_process()
            case "restart":
                self.start_process(node)
            case "pause":
                node.is_paused = True
            case "pause supervisor":
                node.is_supervisor_paused = True
            case "cut link":
                self.cut_links = set() if self.cut_links else {frozenset(self.random.sample(range(self.node_count), 2))}
            case "lose disk" if sum(peer.is_lost or peer is node for peer in self.nodes) < self.majority:
                old_disks = self.random.choice(node.snapshots), self.random.choice(node.snapshots[-3:])
                self.replace_disk(
                    node, self.random.choice([*old_disks * 2, Disk(), node.disk._replace(is_corrupt=True)])
                )
            case "recover":
                self.recover(node)

    def heal_node(self, node):
        node.is_paused = node.is_supervisor_paused = False
        if not node.tasks:
            self.start_process(node)

    def start_process(self, node):
        node.stop_process()
        node.tasks = [self.admit_member(node), self.exclude_absent_nodes(node)]

    def recover(self, node):
        """Give up the awaited nodes, which the operator has stopped. Only the writes that they alone have are lost."""
        peers = [peer for peer in self.nodes if peer.tasks]
        if any(peer.is_paused or peer.is_supervisor_paused for peer in peers) or self.commit_entry(node):
            return
        states = {peer.index: self.get_state(peer) for peer in peers}
        observation = self.admission.Observation(self.node_count, node.index, states)
        awaited_indexes = self.admission.find_awaited_nodes(observation)
        if not self.admission.can_recover(observation):
            return
        if record := self.admission.plan_recovery(observation):
            self.counts["recoveries"] += 1
            for index in {*awaited_indexes, *filter(record.is_removing, states)}:
                self.nodes[index].is_lost |= index not in states or self.nodes[index].disk.log is not None
            if sum(peer.is_lost for peer in self.nodes) >= self.majority:
                self.committed, self.has_lost_majority = self.committed._replace(history=()), True
            self.committed = self.committed._replace(record=record)
            for peer in peers:
                self.adopt_record(peer, record)

    # Raft

    def find_followers(self, leader, member_ids):
        return [
            peer
            for peer in self.nodes
            if peer.is_voting
            and peer.disk.member_id in member_ids
            and self.can_reach(leader, peer)
            and not peer.disk.has_removed(leader.disk.member_id)
        ]

    def elect_leader(self, node):
        if not node.disk.log or node.disk.member_id not in (member_ids := node.disk.applied.member_ids):
            return
        peers = self.find_followers(node, member_ids)
        if sum(peer.disk.position <= node.disk.position for peer in peers) > len(set(member_ids) - {None}) // 2:
            term = max(peer.disk.term for peer in peers) + 1
            for peer in peers:
                peer.disk, peer.is_leader = peer.disk._replace(term=term), peer is node

    def append_entry(self, leader, **changes):
        log, term, applied = leader.disk.log, leader.disk.term, leader.disk.applied
        position, history = LogPosition(term, log.position.entry_index + 1), (*log.history, self.create_number())
        entry = log._replace(position=position, history=history, **changes)
        followers = [peer for peer in self.find_followers(leader, applied.member_ids) if peer.disk.term <= term]
        for peer in {leader, *followers}:
            peer.disk, peer.is_leader = peer.disk._replace(term=term, log=entry, applied=applied), False
        if len(followers) <= len(set(applied.member_ids) - {None}) // 2:
            return None
        assert leader.disk.has_history(self.committed.history), "lost: a quorum lacks a committed write"
        assert len(followers) >= self.majority, "minority: a write has fewer copies than a majority of all nodes"
        if entry.record.recovery_count == leader.disk.record.recovery_count:
            assert not any(peer.index in entry.record.excluded for peer in followers), "excluded: such a node votes"
        leader.is_leader, self.committed = leader.disk.member_id in entry.member_ids, entry
        for peer in followers:
            peer.disk = peer.disk._replace(applied=entry)
            self.started_ids.add(peer.disk.member_id)
            peer.is_lost &= peer.disk.record.version < entry.record.version
        return entry

    def exit_if_removed(self, node):
        peers = [peer for peer in self.nodes if peer.is_voting and self.can_reach(node, peer)]
        if any(peer.disk.has_removed(node.disk.member_id) for peer in peers):
            self.start_process(node)
            node.record_failure()

    def commit_entry(self, client, get_changes=lambda entry: {}):
        """Return the committed entry, or None if the outcome is unknown or `get_changes` returns None."""
        peers = [peer for peer in self.nodes if peer.is_voting and self.can_reach(client, peer)]
        if not peers:
            return None
        leader = self.random.choice([peer for peer in peers if peer.is_leader] or peers)
        if not leader.is_leader:
            self.elect_leader(leader)
        if not leader.is_leader or not (entry := self.append_entry(leader)) or (changes := get_changes(entry)) is None:
            return None
        return self.append_entry(leader, **changes) if changes else entry

    # A storage node, as in etcd_member.py and etcd_admin.py

    def get_state(self, node):
        disk = node.disk
        return self.admission.MemberState(
            disk.record,
            disk.position,
            node.is_running,
            node.has_crashed,
            is_joining=disk.is_joining and not disk.log,
            lacks_own_removal=node.lacks_own_removal,
        )

    def adopt_record(self, node, record):
        if record.version > node.disk.record.version:
            node.snapshots.append(node.disk)
            has_recovered = record.recovery_count > node.disk.record.recovery_count
            node.disk = node.disk._replace(record=record)
            if has_recovered or (node.is_voting and node.index in record.nonvoters):
                self.start_process(node)

    def collect_states(self, node):
        states = {}
        for peer in self.nodes:
            if peer is not node and self.can_reach(node, peer) and not peer.is_supervisor_paused:
                states[peer.index] = self.get_state(peer)
                self.adopt_record(node, peer.disk.record)
                yield
        return states | {node.index: self.get_state(node)}

    def replace_record(self, node, old, new):
        self.has_changed = True
        if is_replaced := self.commit_entry(node, lambda entry: {"record": new} if entry.record == old else None):
            self.adopt_record(node, new)
        return is_replaced

    def advance_exclusions(self, node, requested_indexes):
        while entry := self.commit_entry(node):
            self.adopt_record(node, entry.record)
            yield
            if entry.record.recovery_count < node.disk.record.recovery_count:
                step = node.disk.record.create_successor(removal=None)
            else:
                members = {
                    index: Member(index, member_id, member_id in self.started_ids)
                    for index, member_id in enumerate(entry.member_ids)
                    if member_id is not None
                }
                step = self.voters.plan_exclusion_step(
                    entry.record, members, entry.position, self.node_count, node.index, requested_indexes
                )
            if step is None:
                return
            yield
            if hasattr(step, "version"):
                self.counts["exclusions"] += step.excluded > entry.record.excluded
                self.replace_record(node, entry.record, step)
            else:
                states = yield from self.collect_states(node)
                if hasattr(step, "member_id") and not self.admission.can_remove_member(
                    entry.record, entry.position, states, self.majority
                ):
                    return
                self.commit_entry(node, lambda entry, step=step: self.change_members(entry, step))
            yield

    def change_members(self, entry, step):
        member_ids = entry.member_ids
        if hasattr(step, "member_id"):
            return {
                "member_ids": tuple(None if value == step.member_id else value for value in member_ids),
                "removed_ids": entry.removed_ids | {step.member_id},
            }
        index = step.node_index
        member_id = self.create_number() if member_ids[index] is None else member_ids[index]
        return {"member_ids": (*member_ids[:index], member_id, *member_ids[index + 1 :])}

    def exclude_absent_nodes(self, node):
        """Any node that misses one request counts as absent: safety must not depend on the timeout."""
        while True:
            states = yield from self.collect_states(node)
            yield from self.advance_exclusions(node, set(range(self.node_count)) - states.keys())
            if (entry := self.commit_entry(node)) and entry.record.is_removing(node.index):
                self.start_process(node)
            yield

    def admit_member(self, node):
        has_segments, readmission = False, None
        while True:
            was_running = node.is_running
            states = yield from self.collect_states(node)
            if entry := self.commit_entry(node):
                self.adopt_record(node, entry.record)
                states[node.index] = self.get_state(node)
            yield
            observation = self.admission.Observation(
                self.node_count, node.index, states, entry is not None, has_segments, readmission
            )
            action = self.admission.decide_action(observation).action.name
            node.is_running = action == "START"
            if observation.record.is_uncommitted_recovery and not node.disk.log:
                node.disk = node.disk._replace(is_joining=True)
            yield
            match action:
                case "START" if was_running:
                    self.start_member(node, states[node.index].has_log)
                    has_segments, readmission = False, None
                case "EXCLUDE_SELF":
                    yield from self.advance_exclusions(node, [node.index])
                case "DISCARD_LOG":
                    node.disk, node.has_crashed = Disk(node.disk.record), False
                case "REPEAT_RECOVERY":
                    self.adopt_record(node, self.admission.plan_recovery(observation))
                case "COPY_SEGMENTS":
                    has_segments = True
                case "READMIT_SELF":
                    node.disk = node.disk._replace(is_joining=True)
                    record = self.voters.plan_readmission(observation.record, node.index)
                    readmission = record if self.replace_record(node, observation.record, record) else None
                    self.counts["readmissions"] += readmission is not None
                case "CREATE_CLUSTER":
                    assert not self.committed.history, "lost: a new cluster replaces the committed writes"
            yield

    def start_member(self, node, has_log):
        if not has_log:  # An empty member asks any running peer for its ID.
            peers = [peer for peer in self.nodes if peer.is_voting and peer.disk.log and self.can_reach(node, peer)]
            member_id = self.random.choice(peers).disk.applied.member_ids[node.index] if peers else None
            node.disk = Disk(node.disk.record, member_id, is_joining=self.get_state(node).is_joining)
        node.has_crashed = node.lacks_own_removal = False
        node.is_running = node.is_voting = not node.disk.is_corrupt and node.disk.member_id is not None
        if not node.is_running:
            node.record_failure()
        self.has_changed = True


def run_schedules(seeds, admission_module=admission, voters_module=voters):
    counts = Counter()
    for seed in seeds:
        simulation = Simulation(seed, admission_module, voters_module)
        try:
            simulation.run()
        except AssertionError as error:
            raise AssertionError(f"{seed=}: {error}") from error
        counts += simulation.counts
    return counts
