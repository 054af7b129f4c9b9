"""Runs the SwitchStateMachine state machine against etcd."""

import asyncio
import time
import uuid
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog
from msgspec.structs import replace

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.tasks import wait_for_event
from coengage.etcd.client import Compare, Delete, Put
from coengage.etcd.membership import list_nodes
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.log.read.retractions import read_retraction_offset
from coengage.publication.ages import estimate_cut_times
from coengage.publication.polling import IDLE_POLL_INTERVAL, MIN_POLL_INTERVAL, SWITCH_DELAY, SWITCH_POLL_INTERVAL
from coengage.publication.progress import BuildError
from coengage.publication.records import GraphSummary, Hold, PublicationState
from coengage.publication.store import MARK_CHANGED, PUBLICATION_KEY, REPORTS_PREFIX, SnapshotReader, encode_record
from coengage.publication.switch import RETRACTED_REJECTION, Change, Proposal, SwitchStateMachine
from coengage.roles.controller.leadership import Leadership, LeadershipLostError
from coengage.transport.cluster_clock import ClusterClock

PUBLICATION_STAGE = "publish"
MEMBERSHIP_POLL_INTERVAL = 2.0
AGE_WRITE_INTERVAL = 10.0
CLOCK_TIMEOUT = 5.0  # A leader that reaches etcd, but not the cluster clock, resigns after this time.

logger = structlog.get_logger(__name__)


class RetractedGraphError(BuildError):
    def __init__(self) -> None:
        super().__init__(PUBLICATION_STAGE, RETRACTED_REJECTION)


class SwitchDriver:
    def __init__(
        self, leadership: Leadership, clock: ClusterClock, is_cut_retracted: Callable[[int, int], Awaitable[bool]]
    ) -> None:
        self.switch = SwitchStateMachine()
        self.publication = PublicationState()
        self.hold: Hold | None = None  # The JobScheduler stores it in the build status.
        self._leadership = leadership
        self._clock = clock
        self._reader = SnapshotReader(leadership.etcd, timeout=5.0)
        self._proposal: Proposal | None = None
        self._allows_retracted = False  # For `_proposal`.
        self._is_cut_retracted = is_cut_retracted
        self._unaffected_offsets = 0, 0  # Of a cut, and of the newest retraction that is known not to cover it.
        self._clock_failure_time: float | None = None
        self._members: set[str] = set()
        self._cut_times: dict[str, float] = {}
        self._new_cut_times: dict[str, float] = {}
        self._members_read_at = self._written_at = float("-inf")
        self._proposal_changed = asyncio.Event()
        self._snapshot_read = asyncio.Event()

    async def run(self) -> NoReturn:
        while True:
            self._proposal_changed.clear()
            is_active = False
            try:
                is_active = await self._advance_switch()
            except UnavailableError as error:
                logger.warning("cannot update the publication", cause=str(error))
            active_interval = SWITCH_POLL_INTERVAL if self.publication.switching else MIN_POLL_INTERVAL
            await wait_for_event(
                self._proposal_changed, active_interval if is_active else get_aligned_delay(IDLE_POLL_INTERVAL)
            )

    async def publish_graph(
        self, graph: GraphSummary, cut_clock_time: float | None = None, *, allow_retracted: bool = False
    ) -> None:
        """Return once a new version of `graph` is current. Cancellation withdraws the proposal.

        `cut_clock_time` is the `read_clock` time of the cut, for a graph that was never published.
        """
        self._new_cut_times = {} if cut_clock_time is None else {graph.build_id: cut_clock_time}
        self._allows_retracted, self._members_read_at = allow_retracted, float("-inf")
        self._proposal = proposal = Proposal(uuid.uuid4().hex, graph)
        self._proposal_changed.set()
        try:
            await self.wait_until(lambda publication: publication.settled_proposal_id == proposal.proposal_id)
        finally:
            self._proposal = None
        if self.publication.rejection == RETRACTED_REJECTION:
            raise RetractedGraphError
        if self.publication.rejection:
            raise BuildError(PUBLICATION_STAGE, self.publication.rejection)

    async def is_retracted(self, log_offset: int, cut_time_ms: int) -> bool:
        """Return whether a retraction between a cut and `switch.retraction_offset` may cover an event of that cut."""
        offsets = log_offset, self.switch.retraction_offset
        if log_offset < self.switch.retraction_offset and offsets != self._unaffected_offsets:
            if await self._is_cut_retracted(log_offset, cut_time_ms):
                return True
            self._unaffected_offsets = offsets
        return False

    async def wait_until(self, predicate: Callable[[PublicationState], bool]) -> None:
        """Return after the next read whose publication satisfies `predicate`."""
        while True:
            self._snapshot_read.clear()
            await self._snapshot_read.wait()
            if predicate(self.publication):
                return

    def get_published_graphs(self) -> list[GraphSummary]:
        """Return the current and the previous graph, oldest cut first. After a rollback, that is the current one."""
        graphs = [record.graph for record in (self.publication.previous, self.publication.current) if record]
        return sorted(graphs, key=lambda graph: graph.log_offset)

    @property
    def history_complete(self) -> bool:
        return all(graph.history_complete for graph in self.get_published_graphs()[-1:])

    @property
    def has_new_retraction(self) -> bool:
        """Whether a retraction follows the newest published cut."""
        return any(graph.log_offset < self.switch.retraction_offset for graph in self.get_published_graphs()[-1:])

    @property
    def is_rolled_back(self) -> bool:
        current = self.publication.current
        return current is not None and current.graph != self.get_published_graphs()[-1]

    def get_kept_graphs(self) -> list[GraphSummary]:
        """Return the graphs whose files must be kept: a held one, then the current one, then the others."""
        return [record.graph for record in (self.hold, *self.publication.get_records()) if record]

    def get_newest_age(self) -> float | None:
        """Return the seconds since the newest published cut, if there is one."""
        graphs = self.get_published_graphs()
        return read_clock() - self._cut_times[graphs[-1].build_id] if graphs else None

    async def _advance_switch(self) -> bool:
        """Read the snapshot and apply one decision. Return whether another one is expected soon."""
        if read_clock() - self._members_read_at >= MEMBERSHIP_POLL_INTERVAL:
            self._members = {node.name for node in await list_nodes(self._leadership.etcd, "server")}
            self.switch.retraction_offset = await read_retraction_offset(self._leadership.etcd)
            self._members_read_at = read_clock()
        proposal = checked_proposal = self._proposal
        if proposal and not self._allows_retracted:
            is_retracted = await self.is_retracted(proposal.graph.log_offset, proposal.graph.cut_time_ms)
            proposal = Proposal(proposal.proposal_id, proposal.graph, is_retracted)
        snapshot = await self._reader.read_snapshot()
        await self._update_cut_times(snapshot.publication)
        if self._proposal is not checked_proposal:
            return True
        now = read_clock()
        self.publication = snapshot.publication
        change = self.switch.decide_change(snapshot, self._members, proposal, now)
        self._snapshot_read.set()
        if change is None and self.publication.current and now - self._written_at >= AGE_WRITE_INTERVAL:
            change = Change(self.publication)
        if change is None:
            return self.publication.pending is not None
        for instance in change.evicted_instances:
            logger.info("evicting server process", server=snapshot.reports[instance].name, instance=instance)
        await self._write_change(change, snapshot.publication_revision)
        return True

    async def _update_cut_times(self, publication: PublicationState) -> None:
        start_time = read_clock()
        try:
            self._cut_times = await estimate_cut_times(self._new_cut_times | self._cut_times, publication, self._clock)
        except UnavailableError as error:
            self._clock_failure_time = self._clock_failure_time or start_time
            if read_clock() - self._clock_failure_time >= CLOCK_TIMEOUT:
                raise LeadershipLostError(f"resigned without the cluster clock: {error}") from error
            raise
        self._clock_failure_time = None

    async def _write_change(self, change: Change, publication_revision: int) -> None:
        self._written_at = read_clock()
        ages = {build_id: self._written_at - cut_time for build_id, cut_time in self._cut_times.items()}
        publication = replace(change.publication, ages=ages, switch_time=time.time() + SWITCH_DELAY)
        put = Put(PUBLICATION_KEY, encode_record(publication))
        evictions = [Delete(REPORTS_PREFIX + instance) for instance in change.evicted_instances]
        is_unchanged = Compare(PUBLICATION_KEY, "mod_revision", "==", publication_revision)
        has_no_retraction = Compare(NEWEST_RETRACTION_KEY, "mod_revision", "==", self.switch.retraction_offset)
        if not await self._leadership.write([put, MARK_CHANGED, *evictions], [is_unchanged, has_no_retraction]):
            self._members_read_at = float("-inf")  # The retraction offset is read with the members.
