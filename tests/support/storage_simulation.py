"""Random fault schedules for the storage nodes' state machines, on a model of Raft with membership changes.

Each node runs generators that yield between any two requests, so every observation can be outdated.
"""

import random
from collections import Counter
from typing import NamedTuple

from coengage.config.storage_nodes import compute_majority
from coengage.roles.storage import admission, voters
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.voters import Member, VoterRecord

PHASE_COUNT = 14
HEALING_STEP_COUNT = 6000
HOST_COUNT = 10  # Of a schedule that changes the storage set.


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
    def __init__(self, seed, admission_module, voters_module, node_count=None):
        self.admission, self.voters = admission_module, voters_module
        self.random, self.counts = random.Random(seed), Counter()
        self.node_count = node_count or (5 if seed % 4 == 0 else 3)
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
        if len(self.nodes) == 3 and self.random.random() < 0.3:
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
            if self.is_healed():
                return
            for node in self.nodes:
                node.has_crashed &= step_index % 1000 != 500
            if step_index % 2000 == 1000 and self.may_need_recovery():
                self.counts["final recoveries"] += 1
                self.counts["avoidable recoveries"] += any(
                    node.disk.log and not node.disk.is_corrupt for node in self.get_set_nodes()
                )
                self.recover(self.get_set_nodes()[0])
        assert self.has_lost_majority, "stuck: the cluster did not recover although all nodes run"

    @property
    def majority(self):
        return self.get_majority(self.committed.record)

    def get_majority(self, record):
        return compute_majority(
            len(record.get_indexes(self.node_count) - {record.find_uncertain_index(self.node_count)})
        )

    def get_set_nodes(self):
        return [self.nodes[index] for index in sorted(self.committed.record.get_indexes(self.node_count))]

    def is_healed(self):
        nodes = self.get_set_nodes()
        are_voting = all(node.is_voting and node.disk.has_history(self.committed.history) for node in nodes)
        return are_voting and not self.committed.record.change

    def may_need_recovery(self):
        return self.committed.record.removal

    def can_lose_disk(self, node, _disk):
        return sum(peer.is_lost or peer is node for peer in self.nodes) < self.majority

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
                self.cut_links = set() if self.cut_links else {frozenset(self.random.sample(range(len(self.nodes)), 2))}
            case "lose disk" if self.can_lose_disk(node, node.disk):
                old_disks = self.random.choice(node.snapshots), self.random.choice(node.snapshots[-3:])
                disk = self.random.choice([*old_disks * 2, Disk(), node.disk._replace(is_corrupt=True)])
                if self.can_lose_disk(node, disk):
                    self.replace_disk(node, disk)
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
            is_quorum_forced = observation.uncertain_index in record.abandoned
            if is_quorum_forced or sum(peer.is_lost for peer in self.get_set_nodes()) >= self.majority:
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
        majority = self.get_majority(log.record)
        assert len(followers) >= majority, "minority: a write has fewer copies than a majority of all nodes"
        outside = log.record.outside - {log.record.find_uncertain_index(self.node_count)}
        assert not any(peer.index in outside for peer in followers), "outside: such a node votes"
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
            is_outdated = node.disk.record.has_missed_recovery(record)
            node.disk = Disk(record) if is_outdated else node.disk._replace(record=record)
            if has_recovered or (node.is_voting and node.index in record.nonvoters):
                self.start_process(node)

    def collect_states(self, node):
        states = {}
        for peer in self.list_peers(node):
            if peer is not node and self.can_reach(node, peer) and not peer.is_supervisor_paused:
                self.receive_request(peer, node.disk.record)
                states[peer.index] = self.get_state(peer)
                self.adopt_record(node, peer.disk.record)
                yield
        return states | {node.index: self.get_state(node)}

    def list_peers(self, _node):
        return self.nodes

    def receive_request(self, node, record):
        """A node of a fixed set also learns each record by its own requests."""

    def replace_record(self, node, old, new):
        self.has_changed = True
        if is_replaced := self.commit_entry(node, lambda entry: {"record": new} if entry.record == old else None):
            self.adopt_record(node, new)
        return is_replaced

    def advance_exclusions(self, node, requested_indexes):
        while entry := self.commit_entry(node):
            self.adopt_record(node, entry.record)
            yield
            members = {
                index: Member(index, member_id, member_id in self.started_ids)
                for index, member_id in enumerate(entry.member_ids)
                if member_id is not None
            }
            if entry.record.recovery_count < node.disk.record.recovery_count:
                step = self.voters.plan_recovery_commit(node.disk.record, members, self.node_count)
            else:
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
                if node.disk.record.addresses and node.disk.record.version != entry.record.version:
                    return
                majority = self.admission.Observation(self.node_count, node.index, states).removal_majority
                is_removal = hasattr(step, "member_id") and entry.record.removal
                if is_removal and not self.admission.can_remove_member(entry.record, entry.position, states, majority):
                    return
                is_applied = self.commit_entry(node, lambda entry, step=step: self.change_members(entry, step))
                if is_applied and step == (node.index,) and node.index in entry.record.outside and node.is_running:
                    return True
            yield

    def change_members(self, entry, step):
        member_ids = entry.member_ids
        if hasattr(step, "member_id"):
            return {
                "member_ids": tuple(None if value == step.member_id else value for value in member_ids),
                "removed_ids": entry.removed_ids | {step.member_id},
            }
        index = step.node_index
        member_ids += (None,) * (index + 1 - len(member_ids))
        member_id = self.create_number() if member_ids[index] is None else member_ids[index]
        return {"member_ids": (*member_ids[:index], member_id, *member_ids[index + 1 :])}

    def exclude_absent_nodes(self, node):
        """Any node that misses one request counts as absent: safety must not depend on the timeout."""
        while True:
            states = yield from self.collect_states(node)
            yield from self.advance_exclusions(node, set(range(len(self.nodes))) - states.keys())
            entry, record = self.commit_entry(node), node.disk.record
            observation = self.admission.Observation(
                self.node_count, node.index, states | {node.index: self.get_state(node)}
            )
            if entry and entry.record.is_removing(node.index) and self.admission.must_stop_for_removal(observation):
                self.start_process(node)
            is_outside = node.index in record.outside and node.index != record.find_uncertain_index(self.node_count)
            if is_outside or (not entry and record.is_obsolete(node.disk.position)):
                self.start_process(node)
            yield

    def admit_member(self, node):
        has_segments, readmission = False, None
        while True:
            while node.index >= (len(node.disk.record.addresses) or self.node_count):
                yield from self.collect_states(node)
                yield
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
            node.is_running = action in ("START", "ADD_SELF")
            if observation.record.is_uncommitted_recovery and not node.disk.log:
                node.disk = node.disk._replace(is_joining=True)
            yield
            match action:
                case "START" if was_running:
                    self.start_member(node, states[node.index].has_log)
                    has_segments, readmission = False, None
                case "ADD_SELF" if was_running:
                    node.disk = node.disk._replace(is_joining=True)
                    if (yield from self.advance_exclusions(node, [])):
                        self.start_member(node, has_log=False)
                case "SWITCH_SET":
                    self.replace_record(node, observation.record, self.voters.plan_switch(observation.record))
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
            member_ids = self.random.choice(peers).disk.applied.member_ids if peers else ()
            member_id = dict(enumerate(member_ids)).get(node.index)
            node.disk = Disk(node.disk.record, member_id, is_joining=self.get_state(node).is_joining)
        node.has_crashed = node.lacks_own_removal = False
        node.is_running = node.is_voting = not node.disk.is_corrupt and node.disk.member_id is not None
        if not node.is_running:
            node.record_failure()
        self.has_changed = True


class ChangeSimulation(Simulation):
    """An operator also adds, removes and replaces nodes, from a set of 1, 3 or 5."""

    def __init__(self, seed, admission_module, voters_module):
        super().__init__(seed, admission_module, voters_module, node_count=(1, 3, 3, 5)[seed % 4])
        self.nodes.append(Node(self.node_count, Disk()))  # The last node waits for its addition.

    def run_steps(self, step_count):
        step_count = step_count * len(self.nodes) // 3  # Removed nodes take steps too.
        for _ in range(0, step_count, 50):
            self.finish_change()
            super().run_steps(min(step_count, 50))
            if self.has_changed and self.random.random() < 0.3:
                return

    def may_need_recovery(self):
        return True

    def inject_fault(self, node):
        if self.random.random() < 0.4:
            self.start_change()
            self.run_steps(self.random.choice([0, 20, 50, 200]))
        candidates = [
            *self.get_set_nodes(),
            *(peer for peer in self.nodes if self.committed.record.is_changing(peer.index)),
        ]
        super().inject_fault(self.random.choice([*candidates, node]))

    def can_lose_disk(self, node, disk):
        """A minority or one of two may be lost: of the current set, and of any earlier one that a disk still has."""
        record = self.committed.record
        records = [disk.record, *(peer.disk.record for peer in self.nodes if peer.is_lost)]
        sets = {other.get_indexes(self.node_count) for other in (record, *records)}
        if record.change:
            sets.add(record.get_indexes(self.node_count) - {record.change.leaving_index})
        lost_indexes = {node.index, *record.outside, *(peer.index for peer in self.nodes if peer.is_lost)}
        return all(len(indexes & lost_indexes) < len(indexes) / 2 + (len(indexes) == 2) for indexes in sets)

    def list_peers(self, node):
        record = node.disk.record
        indexes = record.get_indexes(self.node_count)
        return [peer for peer in self.nodes if peer.index in indexes or record.is_changing(peer.index)]

    def receive_request(self, node, record):
        self.adopt_record(node, record)

    def observe_set(self):
        """Return a voting node and its observation, as in set_changes.py."""
        node = self.random.choice(self.get_set_nodes())
        if not node.is_voting or node.is_paused or not (entry := self.commit_entry(node)):
            return None, None
        self.adopt_record(node, entry.record)
        peers = [peer for peer in self.list_peers(node) if self.can_reach(node, peer) and not peer.is_supervisor_paused]
        states = {peer.index: self.get_state(peer) for peer in (*peers, node)}
        return node, self.admission.Observation(self.node_count, node.index, states)

    def start_change(self):
        node, observation = self.observe_set()
        if not node or (record := observation.record).change or any(peer.is_lost for peer in self.get_set_nodes()):
            return
        indexes = sorted(record.get_indexes(self.node_count))
        kinds = ["add"] * (len(indexes) < 6) + ["remove"] * (len(indexes) > 1) + ["replace"] * (len(indexes) > 2)
        kind = self.random.choice(kinds)
        leaving_index = None if kind == "add" else self.random.choice(indexes)
        if self.admission.find_obstacle(observation, kind != "remove", leaving_index):
            return
        addresses = record.addresses or ("",) * self.node_count
        if kind != "remove" and len(addresses) >= HOST_COUNT:
            return
        self.replace_record(
            node, record, self.voters.plan_change(record, addresses, None if kind == "remove" else "", leaving_index)
        )
        self.counts[kind] += 1
        if len(self.nodes) < len(addresses) + 2:
            self.nodes.append(Node(len(self.nodes), Disk()))
            self.start_process(self.nodes[-1])

    def finish_change(self):
        if (change := self.committed.record.change) and change.stage == "settling":
            node, observation = self.observe_set()
            if node and observation.record.change == change and self.admission.is_settled(observation):
                successor = observation.record.create_successor(change=None)
                self.counts["changes"] += bool(self.replace_record(node, observation.record, successor))


def run_schedules(seeds, admission_module=admission, voters_module=voters, simulation_type=Simulation):
    counts = Counter()
    for seed in seeds:
        simulation = simulation_type(seed, admission_module, voters_module)
        try:
            simulation.run()
        except AssertionError as error:
            raise AssertionError(f"{seed=}: {error}") from error
        counts += simulation.counts
    return counts
