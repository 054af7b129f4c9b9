"""The controller's side of the version switch: a state machine without I/O or clocks.

A version is proposed, loaded by the servers, announced and committed. The commit is safe once no
server holds a lease on the old version (server/versions/lease.py). Every decision follows from an
observed snapshot, never from a write's reply, so a write that is lost or applied late is harmless.
See journal/decisions/publication/version-switch.md.
"""

from collections.abc import Collection, Hashable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from coengage.core.placement import Location
from coengage.publication.assignment import balance_assignments, extend_assignments, lend_servers
from coengage.publication.records import (
    GraphSummary,
    PublicationState,
    ServerReport,
    ShardLoadState,
    Snapshot,
    VersionRecord,
)
from coengage.publication.swap import select_unloading_servers

LEASE_SECONDS = 5.0  # Longer than an etcd election, so that one refuses no request.
LEASE_WAIT_SECONDS = LEASE_SECONDS * 1.1  # Allows for different clock rates.
EVICTION_TIMEOUT = 3.0  # For a server that is not a member, or doesn't react to a pending version.
REASSIGNMENT_TIMEOUT = 5.0  # For a shard with too few servers.
LOAD_ERROR_TIMEOUT = 5.0  # For a server whose attempts to load fail.
# Once half of each shard's replicas are ready, the others get this time, or this share of the publication's time.
SECOND_HALF_TIMEOUT, _SECOND_HALF_SHARE = 15.0, 0.2
STRAGGLER_TIMEOUT = 60.0  # For half of the replicas, at least, once each shard has a ready one.
SPARE_REPLICA_TIMEOUT = 900.0  # For a missing server, before a swap takes a shard's last replica out of service.
REJECTION_TIMEOUT = 20.0  # For a pending version with a shard that no server can load.
LOAD_TIMEOUT = 3600.0
SKIPPED_VERSION_COUNT = 1_000_000  # One version a minute takes almost two years to use them.
RETRACTED_REJECTION = "the graph may hold events that were retracted since its log cut"


@dataclass(frozen=True)
class Proposal:
    proposal_id: str
    graph: GraphSummary
    is_retracted: bool = False


@dataclass(frozen=True)
class Change:
    """One transaction, conditional on leadership, the snapshot's `publication_revision` and `retraction_offset`."""

    publication: PublicationState
    evicted_instances: tuple[str, ...] = ()


class SwitchStateMachine:
    """The decisions of one term of leadership."""

    def __init__(self) -> None:
        self.is_shard_lost = False  # The servers can't serve a shard of the current graph, so only a build helps.
        self.next_shard_count = 0  # Of the next build, if it is known.
        self.retraction_offset = 0  # The newest in the log. A version that predates it is published again.
        self._snapshot = Snapshot()
        self._servers: dict[str, ServerReport] = {}
        self._locations: dict[str, Location] = {}  # Of `_servers`.
        self._staying_locations: dict[str, Location] = {}  # Without the servers that are stopping.
        self._now = 0.0
        self._evicted_lease_deadline = float("-inf")
        self._timers: dict[Hashable, float] = {}
        self._previous_timers: dict[Hashable, float] = {}

    def decide_change(
        self, snapshot: Snapshot, members: Collection[str], proposal: Proposal | None, now: float
    ) -> Change | None:
        """Return the next write, if any. `now` is a monotonic time taken after `snapshot` was received."""
        self._observe_snapshot(snapshot, now)
        publication = snapshot.publication
        evicted = tuple(
            instance for instance, report in snapshot.reports.items() if self._should_evict(instance, report, members)
        )
        if proposal and proposal.proposal_id == publication.settled_proposal_id:
            proposal = None
        extended = replace(
            publication,
            current=self._assign_new_servers(publication.current),
            pending=self._assign_new_servers(publication.pending),
        )
        extended = self._lend_servers(extended)
        self.is_shard_lost = self._needs_fewer_shards(extended.current) or self._detect_lost_shard(extended)
        advanced = self._advance_publication(extended, proposal)
        if evicted:
            advanced = replace(advanced, eviction_count=publication.eviction_count + 1)
        return None if advanced == publication else Change(advanced, evicted)

    def _observe_snapshot(self, snapshot: Snapshot, now: float) -> None:
        # A new leader starts from eviction_count=0, so it also waits out its predecessors' evictions.
        if snapshot.publication.eviction_count != self._snapshot.publication.eviction_count:
            self._evicted_lease_deadline = now + LEASE_WAIT_SECONDS
        self._snapshot, self._now = snapshot, now
        self._servers = {name: report for name, report in snapshot.get_servers().items() if not report.leaving}
        self._locations = {name: report.location for name, report in self._servers.items()}
        self._staying_locations = {
            name: report.location for name, report in self._servers.items() if not report.stopping
        }
        self._previous_timers, self._timers = self._timers, {}

    def _measure_duration(self, *key: Hashable) -> float:
        """Return for how long consecutive decisions have called this method with `key`."""
        return self._now - self._timers.setdefault(key, self._previous_timers.get(key, self._now))

    def _should_evict(self, instance: str, report: ServerReport, members: Collection[str]) -> bool:
        if self._servers.get(report.name, report) is not report:
            return True  # The server has restarted.
        pending = self._snapshot.publication.pending
        ignores_pending = (
            pending is not None and report.name in pending.assignments and pending.version not in report.load_states
        )
        is_unresponsive = report.name not in members or ignores_pending
        return is_unresponsive and self._measure_duration("unresponsive", instance) >= EVICTION_TIMEOUT

    def _assign_new_servers(self, record: VersionRecord | None) -> VersionRecord | None:
        if record is None:
            return None
        assignments = record.assignments
        for servers in (self._staying_locations, self._locations):
            assignments = extend_assignments(assignments, servers, record.graph.shard_count)
        return replace(record, assignments=assignments)

    def _lend_servers(self, publication: PublicationState) -> PublicationState:
        """Give the shards whose servers are lost or stopping others, which unload their own shard of that version."""
        current, pending, servers = publication.current, publication.pending, self._staying_locations
        serving_names = self._list_ready_names(current) - set(publication.unloading_servers) if current else set()

        def lend(record: VersionRecord, excluded_names: Collection[str]) -> VersionRecord:
            costs = {name: name in serving_names for name in servers if name not in excluded_names}
            ready_names = self._list_ready_names(record) - set(excluded_names)
            lent = lend_servers(
                record.assignments, servers, record.graph.shard_count, ready_names=ready_names, costs=costs
            )
            is_due = lent != record.assignments and (
                self._measure_duration("unassigned", record.version) >= REASSIGNMENT_TIMEOUT
            )
            return replace(record, assignments=lent) if is_due else record

        if publication.switching:
            return publication
        current, pending = current and lend(current, publication.unloading_servers), pending and lend(pending, ())
        return replace(publication, current=current, pending=pending)

    def _list_ready_names(self, record: VersionRecord) -> set[str]:
        return {name for name, state in self._get_load_states(record).items() if state.phase == "ready"}

    def _group_load_states(
        self, record: VersionRecord, names: Collection[str] | None = None
    ) -> list[list[ShardLoadState]]:
        """Return the load states of each shard's servers, or of those among `names`."""
        groups: list[list[ShardLoadState]] = [[] for _ in range(record.graph.shard_count)]
        for name, load_state in self._get_load_states(record).items():
            if names is None or name in names:
                groups[record.assignments[name]].append(load_state)
        return groups

    def _get_load_states(self, record: VersionRecord) -> dict[str, ShardLoadState]:
        return {name: record.get_load_state(report) for name, report in self._servers.items()}

    def _detect_lost_shard(self, publication: PublicationState) -> bool:
        current = publication.current
        if current is None or self._covers_all_shards(self._group_load_states(current)):
            return False
        return any(
            group and all(load_state.error and load_state.phase == "loading" for load_state in group)
            for record in (current, publication.pending)
            if record and record.graph == current.graph
            for group in self._group_load_states(record)
        )

    def _needs_fewer_shards(self, record: VersionRecord | None) -> bool:
        return (
            record is not None
            and 0 < self.next_shard_count <= len(self._servers) < record.graph.shard_count
            and self._measure_duration("too few servers", record.version) >= REASSIGNMENT_TIMEOUT
        )

    def _needs_replay(self, record: VersionRecord) -> bool:
        return (
            record.get_retraction_bound() < self.retraction_offset or record.version < self._snapshot.site.min_version
        )

    def _advance_publication(self, publication: PublicationState, proposal: Proposal | None) -> PublicationState:
        current, pending = publication.current, publication.pending
        if proposal and proposal.is_retracted:
            return _settle_proposal(publication, proposal, RETRACTED_REJECTION)
        if proposal:
            graph = proposal.graph
        elif current and self._needs_replay(current):
            graph = current.graph
        else:
            return _drop_pending(publication)
        if pending is None or pending.graph != graph or self._needs_replay(pending):
            return self._propose_graph(publication, graph)
        if rejection := self._find_rejection(publication, pending):
            return _settle_proposal(publication, proposal, rejection)
        is_covered = self._covers_all_shards(self._group_load_states(pending))
        if not publication.switching:
            publication = self._select_unloading_servers(publication, pending)
            return replace(publication, switching=is_covered and self._should_announce(publication, pending))
        if not is_covered:  # An announcement is never withdrawn, because its acknowledgements would remain.
            return self._propose_graph(publication, graph)
        if not self._have_leases_ended(pending.version):
            return publication
        previous = publication.previous if current and current.graph == graph else current
        return _settle_proposal(replace(publication, current=pending, previous=previous), proposal, None)

    def _propose_graph(self, publication: PublicationState, graph: GraphSummary) -> PublicationState:
        # Servers keep the files of the previous version, so a rollback prefers its assignments.
        previous = publication.previous
        template = previous if previous and previous.graph == graph else publication.current
        preferred = template.assignments if template else {}
        assignments = balance_assignments(preferred, self._staying_locations, graph.shard_count)
        version = max(publication.last_version + 1, self._snapshot.site.min_version)
        pending = VersionRecord(version, graph, assignments, self.retraction_offset)
        return replace(_drop_pending(publication), pending=pending, last_version=pending.version)

    def _select_unloading_servers(self, publication: PublicationState, pending: VersionRecord) -> PublicationState:
        current, names, pending_states = (
            publication.current,
            publication.unloading_servers,
            self._get_load_states(pending),
        )
        if current is None or not any(state.needs_unload for state in pending_states.values()):
            return publication
        is_covered = self._covers_all_shards(self._group_load_states(pending))
        states = self._get_load_states(current), pending_states
        select = partial(select_unloading_servers, names, *states, self._locations, is_covered=is_covered)
        if (added_names := select(may_stop_reads=False)) is None:
            # A server that is down or is still downloading may make the interruption unnecessary.
            is_complete = current.assignments.keys() <= self._servers.keys() and all(
                state.needs_unload or state.phase != "loading" for state in pending_states.values()
            )
            is_interrupted = not self._covers_all_shards(self._group_load_states(current)) and (
                self._measure_duration("interrupted") >= STRAGGLER_TIMEOUT
            )
            is_overdue = self._measure_duration("no spare replica", pending.version) >= SPARE_REPLICA_TIMEOUT
            if is_complete or is_overdue or is_interrupted:
                added_names = select(may_stop_reads=True)
        return replace(publication, unloading_servers=(*names, *(added_names or ())))

    def _find_rejection(self, publication: PublicationState, pending: VersionRecord) -> str | None:
        version, groups = pending.version, self._group_load_states(pending)
        if self._measure_duration("pending", version) >= LOAD_TIMEOUT:
            return f"the servers did not load version={version} within {LOAD_TIMEOUT:.0f} s"
        unloading_groups = self._group_load_states(pending, publication.unloading_servers)
        for shard, group in enumerate(groups):
            if malformed := [load_state.error for load_state in group if load_state.malformed]:
                return malformed[0]
            # A version that fails on the first half must not take the other half out of service too.
            attempts = [*unloading_groups[shard], *(state for state in group if not state.needs_unload)]
            is_unloadable = all(load_state.error for load_state in (attempts if unloading_groups[shard] else group))
            is_overdue = is_unloadable and self._measure_duration("unloadable", version, shard) >= REJECTION_TIMEOUT
            if is_overdue and not any(load_state.is_error_transient for load_state in group):  # A retry can be slow.
                cause = attempts[0].error if group else f"server_count={len(self._servers)}, shard_count={len(groups)}"
                return f"no server can load shard={shard}: {cause}"
        return None

    def _covers_all_shards(self, groups: list[list[ShardLoadState]]) -> bool:
        return all(any(load_state.phase == "ready" for load_state in group) for group in groups)

    def _should_announce(self, publication: PublicationState, pending: VersionRecord) -> bool:
        """Decide whether the switch would be short and keep the servers in service. Safety doesn't depend on it."""
        version, current = pending.version, publication.current
        pending_seconds = self._measure_duration("pending", version)
        if self._measure_duration("covered", version) >= max(STRAGGLER_TIMEOUT, pending_seconds / 2):
            return True
        if current and not self._covers_all_shards(self._group_load_states(current)):
            return True
        awaited = [
            state
            for name, state in self._get_load_states(pending).items()
            if state.phase != "ready" and (name in publication.unloading_servers or not state.needs_unload)
        ]
        if not all(state.error for state in awaited):
            groups = self._group_load_states(pending)
            is_half_ready = all(2 * sum(state.phase == "ready" for state in group) >= len(group) for group in groups)
            timeout = max(SECOND_HALF_TIMEOUT, _SECOND_HALF_SHARE * pending_seconds)
            return is_half_ready and self._measure_duration("half ready", version) >= timeout
        if awaited and self._measure_duration("failing", version) < LOAD_ERROR_TIMEOUT:
            return False
        return self._now >= self._evicted_lease_deadline

    def _have_leases_ended(self, version: int) -> bool:
        # No read after the announcement grants a lease.
        if self._measure_duration("announced", version) >= LEASE_WAIT_SECONDS:
            return True
        return self._now >= self._evicted_lease_deadline and all(
            report.acknowledged_version == version for report in self._snapshot.reports.values()
        )


def compute_skipped_version(last_version: int, now_ms: int, skip_count: int = 1) -> int:
    """Return a number above all that another history can have issued after `last_version`.

    That history may include unknown recoveries and promotions. Each took over a second, so the Unix time in
    microseconds has grown by more than they skipped. It stays below 2**53 until the year 2255.
    """
    return max(last_version + SKIPPED_VERSION_COUNT * skip_count, 1000 * now_ms)


def _drop_pending(publication: PublicationState) -> PublicationState:
    return replace(publication, pending=None, switching=False, unloading_servers=())


def _settle_proposal(
    publication: PublicationState, proposal: Proposal | None, rejection: str | None
) -> PublicationState:
    if proposal:
        publication = replace(publication, settled_proposal_id=proposal.proposal_id, rejection=rejection)
    return _drop_pending(publication)
