"""The simulation of the version switch with servers that hold one version, and whose loads take time.

Each run publishes two versions after the first, with at most one fault. It measures for how long some shard has no
server that can answer.
"""

import heapq
import math
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from coengage.publication.handover import is_handover_pending
from coengage.publication.records import ShardLoadState
from coengage.publication.switch import Proposal
from coengage.roles.server.versions.held_versions import UNLOAD_DELAY
from tests.support.publication_simulation import Simulation, create_graph

DOWNLOAD_SECONDS, LOAD_SECONDS = 10, 20  # The means. Each differs by up to a half.
SLOW_FACTOR = 20
MEMBERSHIP_SECONDS = 10
SAMPLE_INTERVAL = 0.25
MAX_SECONDS = 6000
FAULTS = "kill", "restart", "pause", "slow"  # Of one server, or with `zones` of one zone.


class Outcome(NamedTuple):
    unserved_seconds: float
    publication_seconds: float  # The longest time from a proposal to its commit.


class SwapSimulation(Simulation):
    def __init__(self, seed, server_count, shard_counts, fault=None, resident_count=1, zones=None, **classes):
        """`shard_counts` has one element per version, and `zones` one per server.

        Further faults act on all replicas of a shard: "stop" sends SIGTERM, and "shrink" kills all but one.
        """
        self.zones = {f"server-{index}": zone for index, zone in enumerate(zones or ())}
        self.stop_times = {}  # By server name.
        self.shard_counts, self.fault, self.resident_count = shard_counts, fault, resident_count
        self.download_ends = defaultdict(dict)  # By process instance, and by build ID and shard.
        self.load_ends = defaultdict(dict)  # By process instance, and by the version and shard in memory.
        self.pause_starts, self.slow_names = {}, set()
        self.proposal_times, self.publication_seconds, self.unserved_seconds = {}, 0, 0
        super().__init__(seed, server_count=server_count, **classes)

    def run(self):
        self.schedule_call(0, self.sample_shards)
        while not self.is_finished():
            for _ in range(50):
                self.now, _, function, arguments = heapq.heappop(self.queue)
                function(*arguments)
            assert self.now < MAX_SECONDS, "no publication"
        return Outcome(self.unserved_seconds, self.publication_seconds)

    def is_finished(self):
        is_published = self.counts["commits"] >= len(self.shard_counts)
        return is_published and self.is_settled() and not any(server.name in self.stop_times for server in self.servers)

    def is_settled(self):
        return all(self.is_ready(server) for server in self.servers if server.name not in self.slow_names)

    def is_ready(self, server):
        state = server.load_states.get(self.current_version)
        return state is not None and state.phase == "ready" and self.now >= server.paused_until

    def sample_shards(self):
        if current := self.snapshot.publication.current:
            shards = {server.load_states[current.version].shard for server in self.servers if self.is_ready(server)}
            self.unserved_seconds += SAMPLE_INTERVAL * (len(shards) < current.graph.shard_count)
        for server in [server for server in self.servers if server.name in self.stop_times]:
            if not is_handover_pending(self.snapshot, server.name, self.now - self.stop_times[server.name]):
                self.put_report(server.instance, replace(self.create_report(server), leaving=True))
                self.remove_server(server)
        self.schedule_call(SAMPLE_INTERVAL, self.sample_shards)

    def create_report(self, server):
        report = super().create_report(server)
        return replace(report, stopping=server.name in self.stop_times, zone=self.zones.get(server.name))

    def draw_proposal(self, _):
        index = self.counts["commits"]
        if index >= len(self.shard_counts) or (index and index not in self.proposal_times and not self.is_settled()):
            return None
        if index == 1 and index not in self.proposal_times and self.fault:
            self.schedule_call(self.random.uniform(0, DOWNLOAD_SECONDS + 3 * LOAD_SECONDS), self.inject_server_fault)
        self.proposal_times.setdefault(index, self.now)
        return Proposal(str(index), create_graph(str(index), self.shard_counts[index]))

    def check_commit(self, record):
        if index := self.counts["commits"]:
            self.publication_seconds = max(self.publication_seconds, self.now - self.proposal_times[index])
        super().check_commit(record)

    def inject_fault(self):
        """The base class calls this during some switches."""

    def inject_server_fault(self):
        server = self.random.choice(self.servers)
        if self.random.random() < 0.3:
            self.start_leader()
        if self.fault in ("stop", "shrink"):
            assignments = self.snapshot.publication.current.assignments
            targets = [other for other in self.servers if assignments[other.name] == assignments[server.name]]
            if self.fault == "shrink":  # The one that remains is serving.
                targets.remove(next(filter(self.is_ready, targets)))
        else:
            zone = self.zones.get(server.name)
            targets = [other for other in self.servers if other is server or (zone and self.zones[other.name] == zone)]
        for target in targets:
            self.apply_fault(target)

    def remove_server(self, server):
        self.servers.remove(server)
        server.is_alive, self.pause_starts[server.name] = False, self.now

    def apply_fault(self, server):
        if self.fault == "stop":
            self.stop_times[server.name] = self.now
        elif self.fault == "pause":
            self.pause_starts[server.name], server.paused_until = self.now, self.now + self.random.uniform(0, 60)
        elif self.fault == "slow":
            self.slow_names.add(server.name)
            for ends in (self.download_ends[server.instance], self.load_ends[server.instance]):
                ends |= {key: end + (SLOW_FACTOR - 1) * max(end - self.now, 0) for key, end in ends.items()}
        else:
            self.remove_server(server)
            if self.fault == "restart":
                self.schedule_call(
                    self.random.uniform(0, 30), lambda: self.servers.append(self.start_server(server.name))
                )

    def list_members(self):
        running_names = [server.name for server in self.servers if self.now >= server.paused_until]
        return running_names + [
            name for name, start in self.pause_starts.items() if self.now < start + MEMBERSHIP_SECONDS
        ]

    def draw_end_time(self, server, mean_seconds):
        slow_factor = SLOW_FACTOR if server.name in self.slow_names else 1
        return self.now + mean_seconds * slow_factor * self.random.uniform(0.5, 1.5)

    def update_load_states(self, server, publication):
        """Follow HeldVersions: a load starts once the files are on the disk and the memory is free."""
        records = [
            record
            for record in (publication.current, publication.pending)
            if record and server.name in record.assignments
        ]
        loadable = records[1:] if server.name in publication.unloading_servers else records
        download_ends, load_ends = self.download_ends[server.instance], self.load_ends[server.instance]
        unloaded_keys = load_ends.keys() - {(record.version, record.assignments[server.name]) for record in loadable}
        for key in unloaded_keys:
            del load_ends[key]
        server.load_states = {}
        for record in records:
            key = version, shard = record.version, record.assignments[server.name]
            if (files := (record.graph.build_id, shard)) not in download_ends:
                download_ends[files] = self.draw_end_time(server, DOWNLOAD_SECONDS)
            needs_memory = record in loadable and self.now >= download_ends[files] and key not in load_ends
            if needs_memory and len(load_ends) < self.resident_count:
                load_ends[key] = self.draw_end_time(server, LOAD_SECONDS) + UNLOAD_DELAY * bool(unloaded_keys)
            if is_ready := self.now >= load_ends.get(key, math.inf):
                self.ready_shards.add(key)
            needs_unload = needs_memory and key not in load_ends and record is publication.pending
            server.load_states[version] = ShardLoadState(
                shard, "ready" if is_ready else "loading", needs_unload=needs_unload
            )


def run_swaps(seeds, *arguments, **options):
    return [SwapSimulation(seed, *arguments, **options).run() for seed in seeds]
