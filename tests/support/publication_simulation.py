"""A seeded discrete-event simulation of the production SwitchStateMachine and VersionLease state machines.

A thread of a simulated process is a generator that yields a delay, or an etcd operation whose result
it receives (None after a timeout, in which case the operation may be applied later).
"""

import heapq
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

from coengage.publication.lease import VersionLease
from coengage.publication.records import GraphSummary, ServerReport, ShardLoadState, Snapshot
from coengage.publication.switch import Proposal, SwitchStateMachine

FAULT_SECONDS = 25
MAX_FAULT_DURATION = 12
RECOVERY_TIMEOUT = 60
PROCESS_FAULTS = ["paused_until", "requests_lost_until", "replies_lost_until", "reports_lost_until", "slow_until"]


def create_graph(build_id, shard_count, cut_time_ms=0):
    return GraphSummary(build_id, 1, cut_time_ms, 1, "", 1, 1, shard_count, 1.0, event_weights={"click": 1.0})


@dataclass
class Process:
    name: str
    instance: str
    clock_rate: float
    clock_offset: float
    is_alive: bool = True
    paused_until: float = 0
    requests_lost_until: float = 0
    replies_lost_until: float = 0
    reports_lost_until: float = 0
    slow_until: float = 0
    lease: VersionLease | None = None
    load_states: dict = field(default_factory=dict)


class Simulation:
    def __init__(self, seed, switch_class=SwitchStateMachine, lease_class=VersionLease, server_count=None):
        self.random = random.Random(seed)
        self.switch_class, self.lease_class = switch_class, lease_class
        self.counts = Counter()
        self.now = 0.0
        self.queue, self.sequence = [], itertools.count()
        self.snapshot = Snapshot()
        self.current_version = 0
        self.graphs = {}  # By version, published or not.
        self.published_versions = set()
        self.ready_shards = set()
        self.members_lost_until = 0
        server_count = server_count or self.random.randint(2, 4)
        self.servers = [self.start_server(f"server-{index}") for index in range(server_count)]
        self.replaced_servers = []
        self.start_leader()

    def run(self):
        """Run until the cluster has recovered from all faults. Raises AssertionError on a violation."""
        for _ in range(self.random.randint(2, 8)):
            self.schedule_call(self.random.uniform(0, FAULT_SECONDS), self.inject_fault)
        self.is_recovered = False
        self.schedule_call(FAULT_SECONDS, self.check_recovery, None)
        while not self.is_recovered:
            self.now, _, function, arguments = heapq.heappop(self.queue)
            function(*arguments)
        return self.counts

    def schedule_call(self, delay, function, *arguments):
        heapq.heappush(self.queue, (self.now + delay, next(self.sequence), function, arguments))

    def create_process(self, name):
        return Process(name, str(next(self.sequence)), self.random.uniform(0.96, 1.04), self.random.uniform(0, 1e6))

    def read_clock(self, process):
        return process.clock_offset + self.now * process.clock_rate

    def resume_thread(self, process, thread, value=None):
        if not process.is_alive:
            return
        if self.now < process.paused_until:
            self.schedule_call(process.paused_until - self.now + 1e-6, self.resume_thread, process, thread, value)
        elif not callable(step := thread.send(value)):
            self.schedule_call(step, self.resume_thread, process, thread)
        elif self.now < process.requests_lost_until:
            self.schedule_call(3, self.resume_thread, process, thread)
        elif self.now < process.replies_lost_until:
            self.schedule_call(self.random.uniform(0, MAX_FAULT_DURATION), step)
            self.schedule_call(3, self.resume_thread, process, thread)
        else:
            self.schedule_call(self.draw_latency(process), self.apply_operation, process, thread, step)

    def apply_operation(self, process, thread, operation):
        self.schedule_call(self.draw_latency(process), self.resume_thread, process, thread, operation())

    def draw_latency(self, process):
        return self.random.random() * (3 if self.now < process.slow_until else 0.02)

    def start_server(self, name):
        server = self.create_process(name)
        server.lease = self.lease_class(server.instance)
        self.resume_thread(server, self.run_server(server))
        return server

    def run_server(self, server):
        while True:
            waiters = server.lease.start_read(self.read_clock(server))
            if snapshot := (yield lambda: self.snapshot):
                server.lease.finish_read(snapshot)
                for min_version in waiters + server.lease.take_leased_waiters(self.read_clock(server)):
                    self.check_response(server, min_version, "confirmed responses")
                self.update_load_states(server, snapshot.publication)
                report = self.create_report(server)
                if snapshot.reports.get(server.instance) != report and self.now >= server.reports_lost_until:
                    yield lambda report=report: self.put_report(server.instance, report)
            yield self.random.random()

    def create_report(self, server):
        return ServerReport(
            server.name, f"{server.name}:1", dict(server.load_states), server.lease.acknowledged_version
        )

    def update_load_states(self, server, publication):
        for record in (publication.current, publication.pending):
            if record and server.name in record.assignments:
                self.advance_load_state(server, record.version, record.assignments[server.name])

    def advance_load_state(self, server, version, shard):
        if self.random.random() < 0.7:
            server.load_states[version] = ShardLoadState(shard, "ready")
            self.ready_shards.add((version, shard))
        server.load_states.setdefault(version, ShardLoadState(shard))

    def put_report(self, instance, report):
        snapshot = self.snapshot
        reports = snapshot.reports | {instance: report}
        self.snapshot = Snapshot(snapshot.publication, snapshot.publication_revision, reports)

    def start_leader(self):
        """Start a term. The previous leader doesn't notice, as when etcd revokes its lease early."""
        self.leader = self.create_process("controller")
        self.resume_thread(self.leader, self.run_controller(self.leader))

    def run_controller(self, controller):
        switch, proposal = self.switch_class(), None
        while True:
            if snapshot := (yield lambda: self.snapshot):
                if proposal is None or proposal.proposal_id == snapshot.publication.settled_proposal_id:
                    proposal = self.draw_proposal(snapshot.publication.previous)
                if change := switch.decide_change(snapshot, self.list_members(), proposal, self.read_clock(controller)):
                    yield lambda base=snapshot, change=change: self.apply_change(controller, base, change)
                    controller.is_alive = controller is self.leader
                    continue
            yield self.random.random()

    def draw_proposal(self, previous):
        identifier = str(next(self.sequence))
        if previous and self.random.random() < 0.2:
            return Proposal(identifier, previous.graph)
        return Proposal(identifier, create_graph(identifier, self.random.randint(1, 2)))

    def list_members(self):
        if self.now < self.members_lost_until:
            return []
        return [server.name for server in self.servers if self.now >= server.requests_lost_until]

    def apply_change(self, controller, base, change):
        if controller is not self.leader or base.publication_revision != self.snapshot.publication_revision:
            self.counts["refused writes"] += 1
            return
        reports = {key: report for key, report in self.snapshot.reports.items() if key not in change.evicted_instances}
        publication = change.publication
        self.snapshot = Snapshot(publication, base.publication_revision + 1, reports)
        self.counts["evictions"] += len(change.evicted_instances)
        for record in publication.get_records():
            assert self.graphs.setdefault(record.version, record.graph) == record.graph, "version number reused"
        if publication.switching and self.now < FAULT_SECONDS and self.random.random() < 0.3:
            self.inject_fault()
        if publication.current and publication.current.version != self.current_version:
            self.check_commit(publication.current)

    def check_commit(self, record):
        assert record.version > self.current_version, "version went backward"
        shards = {(record.version, shard) for shard in range(record.graph.shard_count)}
        assert shards <= self.ready_shards, "incomplete version published"
        self.current_version = record.version
        self.published_versions.add(record.version)
        self.counts["commits"] += 1
        # The worst case for promise 3: a client sees the new version at once, and then asks every server.
        # A paused server is asked too, because its request processes may still run.
        for server in self.servers + self.replaced_servers:
            if self.read_clock(server) < server.lease.deadline:
                self.check_response(server, record.version, "leased responses")
            else:
                server.lease.waiters.append(record.version)

    def check_response(self, server, min_version, kind):
        if version := server.lease.get_serving_version(server.load_states):
            assert version >= min_version, "version went backward"
            assert version in self.published_versions, "unpublished version served"
            assert server.load_states[version].phase == "ready", "unready version served"
            self.counts[kind] += 1

    def check_recovery(self, min_version):
        """Require that every server gets a lease on a version that was published after the last fault began."""
        assert self.now < FAULT_SECONDS + RECOVERY_TIMEOUT, "no recovery"
        min_version = min_version or self.current_version + 1
        self.is_recovered = all(
            server.lease.get_serving_version(server.load_states) >= min_version
            and self.read_clock(server) < server.lease.deadline
            for server in self.servers
        )
        self.schedule_call(0.25, self.check_recovery, min_version)

    def inject_fault(self):
        kind = self.random.choice(["process", "process", "process", "restart", "replace", "leader", "etcd", "leases"])
        self.counts["faults"] += 1
        end_time = self.now + self.random.uniform(0, MAX_FAULT_DURATION)
        if kind == "process":
            attribute = self.random.choice(PROCESS_FAULTS)
            setattr(self.random.choice([*self.servers, self.leader]), attribute, end_time)
        elif kind == "leader":
            self.start_leader()
        elif kind == "etcd":
            for process in [*self.servers, self.leader]:
                process.replies_lost_until = end_time
        elif kind == "leases":
            self.members_lost_until = end_time
            self.start_leader()
        else:
            server = self.servers.pop(self.random.randrange(len(self.servers)))
            self.servers.append(self.start_server(server.name))
            self.replaced_servers.append(server)
            # A replaced process runs on for a while, beside its successor of the same name.
            self.schedule_call(end_time - self.now if kind == "replace" else 0, self.kill_server, server)

    def kill_server(self, server):
        server.is_alive = False
        self.replaced_servers.remove(server)


def run_schedules(seeds, **classes):
    """Return the summed event counts of one simulation per seed."""
    counts = Counter()
    for seed in seeds:
        try:
            counts += Simulation(seed, **classes).run()
        except AssertionError as error:
            raise AssertionError(f"seed={seed}: {error}") from error
    return counts
