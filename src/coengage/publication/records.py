"""The values that controllers and servers exchange through etcd. `rename` keeps the stored names of fields."""

from dataclasses import dataclass, field
from typing import Literal

import msgspec

from coengage.core.aggregates import StoredAggregates
from coengage.core.attribute_records import AttributeRecords
from coengage.core.manifest import GraphQuality, RetainedEvents, RowTotals, VersionMemory
from coengage.core.placement import Location, get_location
from coengage.publication.progress import StageProgress
from coengage.publication.site_role import SiteRole


@dataclass(frozen=True)
class GraphSummary:
    """The fields of a manifest whose size doesn't grow with the graph."""

    build_id: str
    log_offset: int
    cut_time_ms: int
    event_count: int
    event_checksum: str
    user_count: int
    item_count: int
    shard_count: int
    budget_scale: float
    ignored_event_counts: dict[str, int] = field(default_factory=dict, hash=False)
    replicated_memory: int | None = None
    replicated_list_share: float | None = None
    rows_read: RowTotals | None = None
    history_complete: bool = True
    event_budget: int | None = None
    retained_share: float = 1.0
    retained_events: dict[str, RetainedEvents] = field(default_factory=dict, hash=False)
    quality: GraphQuality = field(default_factory=GraphQuality)
    event_weights: dict[str, float] = field(default_factory=dict, hash=False)  # Empty up to release 0.5.0.
    memory: VersionMemory | None = None


class ShardLoadState(msgspec.Struct, frozen=True):
    """A server's progress on its shard of one version."""

    shard: int
    phase: Literal["loading", "mapped", "ready"] = "loading"
    error: str | None = None  # The cause of the last failed attempt, until one succeeds.
    malformed: bool = False  # The files match their checksums, but fail validation.
    is_error_transient: bool = False  # The failed attempts span less than REJECTION_TIMEOUT.
    needs_unload: bool = False  # The files are on the disk, and the version doesn't fit beside the current one.


class ServerReport(msgspec.Struct, frozen=True, rename={"load_states": "holdings"}):
    """Written by one server process. Only the controller deletes it, which is called an eviction."""

    name: str
    address: str
    load_states: dict[int, ShardLoadState] = {}  # By version.
    acknowledged_version: int = 0  # The pending version for whose switch the server gave up its lease.
    stopping: bool = False  # It still serves, but its shard needs other servers.
    leaving: bool = False  # It gets no more requests.
    zone: str | None = None
    is_retired: bool = False  # It refuses all reads, because its cluster has a successor.

    @property
    def location(self) -> Location:
        return get_location(self.address, self.zone)


class VersionRecord(msgspec.Struct, frozen=True):
    version: int
    graph: GraphSummary
    assignments: dict[str, int]  # Server name -> shard. An entry changes only by `lend_servers`.
    retraction_offset: int = 0  # The live state of this version reflects the retractions up to this log offset.

    def get_retraction_bound(self) -> int:
        """Return the offset after which a retraction outdates the live state."""
        return max(self.retraction_offset, self.graph.log_offset)

    def get_load_state(self, report: ServerReport) -> ShardLoadState:
        """Return a server's progress on its assigned shard. Its report may still describe an earlier assignment."""
        shard, state = self.assignments.get(report.name, -1), report.load_states.get(self.version)
        return state if state and state.shard == shard else ShardLoadState(shard)


class PublicationState(msgspec.Struct, frozen=True, rename={"pending": "candidate"}):
    """Written only by the leading controller, by compare-and-swap."""

    current: VersionRecord | None = None
    previous: VersionRecord | None = None  # The target of a rollback.
    pending: VersionRecord | None = None
    switching: bool = False  # The switch to `pending` is announced.
    last_version: int = 0  # The number of a dropped pending version is never reused.
    eviction_count: int = 0
    settled_proposal_id: str = ""
    rejection: str | None = None  # Why the settled proposal was not published.
    ages: dict[str, float] = {}  # Build ID -> seconds since its cut, at this write.
    switch_time: float = 0.0  # While `switching`, the Unix time at which busy servers acknowledge. Only a hint.
    unloading_servers: tuple[str, ...] = ()  # They unload `current`, because `pending` doesn't fit beside it.

    def get_records(self) -> list[VersionRecord]:
        """Return the versions whose files must be kept."""
        return [record for record in (self.current, self.previous, self.pending) if record]


@dataclass(frozen=True)
class Snapshot:
    """The publication and all reports at one etcd revision."""

    publication: PublicationState = field(default_factory=PublicationState)
    publication_revision: int = 0
    reports: dict[str, ServerReport] = field(default_factory=dict)  # By process instance ID, oldest first.
    site: SiteRole = field(default_factory=SiteRole)

    def get_servers(self) -> dict[str, ServerReport]:
        """Return the report of each server's newest process, by server name."""
        return {report.name: report for report in self.reports.values()}


@dataclass(frozen=True)
class BuildFailure:
    stage: str
    cause: str
    failed_at: float
    request_id: int


@dataclass(frozen=True)
class GraphFigures:
    """What the status keeps of an earlier graph."""

    version: int  # The first that served it.
    cut_time_ms: int
    event_count: int
    user_count: int
    item_count: int
    quality: GraphQuality
    log_offset: int = 0  # 0 for a graph of release 0.5.0.
    is_baseline: bool = True  # For the quality gate. False once it is replaced after a rollback, or retracted.


@dataclass(frozen=True)
class Hold:
    """A graph that is not published, because it is far from the served one."""

    graph: GraphSummary
    deviations: list[str]
    max_published_age: float  # The graph is published once the newest published cut is this many seconds old.
    expires_at: float  # An estimate of that Unix time.


@dataclass(frozen=True)
class BuildStatus:
    """The running build, or else the last one."""

    state: Literal["idle", "building", "publishing"] = "idle"
    build_id: str | None = None
    started_at: float | None = None
    stage: str | None = None
    progress: float = 0.0
    budget_scale: float = 1.0
    projected_seconds: float | None = None
    is_late: bool = False  # The running build is projected to miss `build.freshness_deadline`.
    isolated_workers: list[str] = field(default_factory=list)  # Addresses. They can't reach the other workers.
    last_build_seconds: float | None = None  # From the cut to the publication.
    full_budget_seconds: float | None = None  # The estimated duration of a build with budget_scale=1.
    default_event_budget: int = 0
    swap_shard_count: int = 0  # With this shard count, an unset `serving.resident_versions` is 1.
    stages: list[StageProgress] = field(default_factory=list)
    completed_request_id: int = 0
    failed_request_id: int = 0  # The newest request whose build has failed. A retry counts as a scheduled build.
    failure_count: int = 0  # Since the last success.
    last_error: BuildFailure | None = None
    recent_graphs: list[GraphFigures] = field(default_factory=list)  # Oldest first.
    hold: Hold | None = None
    shard_count: int | None = None  # The leader's `serving.shards`.

    def is_request_pending(self, request_id: int) -> bool:
        error_id = self.last_error.request_id if self.last_error else 0  # Release 0.5.0 stored no `failed_request_id`.
        return request_id > max(self.completed_request_id, self.failed_request_id, error_id)


@dataclass(frozen=True)
class BuildInputs:
    """What the stages after the merge depend on. It is stored, so that a retry or a new leader can resume them."""

    build_id: str
    attempt_id: str  # The directory of the stages' files.
    request_id: int
    failure_count: int  # Of the status, at the cut.
    context_digest: str  # Of the settings and the published graphs.
    log_offset: int
    cut_time_ms: int
    is_backdated: bool
    graph_age: float  # Of the newest published cut, at this cut.
    event_age: float  # Of the oldest unpublished event, at this cut.
    row_count: int
    rows_read: RowTotals
    must_replace_graph: bool
    previous_build_id: str | None  # From which tuning and training start.
    aggregates: StoredAggregates
    event_budget: int
    budget_scale: float
    version_memory: int | None
    attribute_records: AttributeRecords | None = None  # Unless the workers could not read them.
    served_node_counts: tuple[int, int] | None = None  # Users and items with a used event, if the summary lacks that.
    is_memory_budget: bool = False  # `event_budget` follows from `version_memory`.


@dataclass(frozen=True)
class HoldRequest:
    build_id: str  # The request applies only while this graph is held.
    action: Literal["publish", "discard"]


@dataclass(frozen=True)
class RollbackRequest:
    version: int  # The request applies only while this version is current.
    error: str | None = None
    is_forced: bool = False  # The previous graph may hold retracted events.


@dataclass(frozen=True)
class ControllerStatus:
    leader: str | None
    current: VersionRecord | None
    previous: VersionRecord | None
    build: BuildStatus
    servers: list[ServerReport]
