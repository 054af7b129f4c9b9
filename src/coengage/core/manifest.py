"""The description of one build's output."""

from dataclasses import dataclass
from typing import Literal

from pydantic import BaseModel

from coengage.config.ranking import StoredRanking
from coengage.config.scenarios import ScenarioConfig
from coengage.core.files import FileReference

# Version 1, up to release 0.5.1, stores the PageRank lists, and the embeddings with their codes. Version 2 stores the
# codes alone, and only a custom encoder's embeddings. An export computes the rest from the edges and the encoder.
EXPORT_FORMAT_VERSION = 2


@dataclass(frozen=True)
class RowTotals:
    """The saved rows from `first_offset` to a version's `log_offset`, as committed: with copies and deleted users."""

    first_offset: int
    count: int
    checksum: str  # Like `event_checksum`.
    lost_count: int = 0  # The further saved rows of the history window that `coengage recover` has given up.


@dataclass(frozen=True)
class RetainedEvents:
    """A graph's events of one type. Ages count from the log cut, and cover the events with a known timestamp."""

    event_count: int
    median_age_seconds: int | None
    max_age_seconds: int | None
    median_value: float | None = None  # Of the values above 0. An event with this value has its type's weight.


@dataclass(frozen=True)
class GraphQuality:
    """A graph's comparison with the one that was served during its build. A share is None if its count is 0."""

    list_overlap: float | None = None  # The share of the sampled lists' entries that are in the served graph's sample.
    list_count: int = 0
    validation_recall: float | None = None  # The share of returning users whose newest item was in their served list.
    validation_count: int = 0
    served_overlap: float = 1.0  # The share of the served sample's entries that are in another of its lists.


@dataclass(frozen=True)
class ModelFiles:
    """The encoder and the quantizer, from which the next build starts, and the lists with which it is compared."""

    fingerprint: str  # The files' format version, and a checksum of the settings that define the encoder.
    encoder: list[FileReference]
    first_level: FileReference
    second_level: list[FileReference]  # For consecutive ranges of first-level centroids.
    list_sample: FileReference | None = None


@dataclass(frozen=True)
class Tuning:
    """The build that tuned a version's ranking. Later builds of a similar log reuse its result."""

    data: Literal["log", "sample", "version"]  # The whole log, a sample of its users, or a served version.
    fingerprint: str  # A checksum of the configured ranking values and the event weights.
    event_count: int
    cut_time_ms: int


@dataclass(frozen=True)
class VersionMemory:
    """The bytes that a version takes on a server of its largest shard."""

    table_bytes: int  # See `estimate_table_bytes`.
    item_list_bytes: int
    unprunable_bytes: int  # Of all other files.
    limit: int | None  # What the smallest server had for the version.
    limits_events: bool = False  # The event budget binds, and follows from `limit`.

    @property
    def total_bytes(self) -> int:
        return self.table_bytes + self.item_list_bytes + self.unprunable_bytes


class Manifest(BaseModel, frozen=True):
    """A graph's files and provenance. A version number is assigned only at publication."""

    format_version: Literal[1] = 1
    serving_format_version: int | None = None  # Of the serving files. Unknown up to release 0.5.1.
    export_format_version: int = 1  # Of `export_files`. See EXPORT_FORMAT_VERSION.
    build_id: str
    log_offset: int
    cut_time_ms: int
    event_count: int  # Distinct events within the event budget, before sampling and caps.
    event_checksum: str  # Independent of the events' order.
    ignored_event_counts: dict[str, int] = {}  # Distinct events left out, by their type that is not configured.
    user_count: int
    item_count: int
    event_weights: dict[str, float]
    seen_durations: dict[str, float] = {}  # A Recommender uses them. Servers read their own configuration.
    dislike_block_count: int = 0  # Of all shards. See live/feedback/lists.py.
    ranking: StoredRanking
    scenarios: dict[str, ScenarioConfig] = {}  # Only of a Recommender. Servers read their own configuration.
    tuning: Tuning | None = None
    established_degree: int = 1  # The history length from which a user has full influence.
    budget_scale: float = 1.0  # Below 1 if deadline control lowered the sampling and PageRank budgets.
    replicated_memory: int | None = None  # The budget for `common_files`, if the build had one.
    replicated_list_share: float | None = None  # The unpruned share of the item lists' entries. Unknown in 0.4.0.
    rows_read: RowTotals | None = None  # Unknown for `Recommender.fit`, and for a graph of release 0.4.0.
    memory: VersionMemory | None = None  # Unknown up to release 0.5.1.
    history_complete: bool = True  # If False, events before `rows_read.first_offset` may be missing.
    event_budget: int | None = None
    is_budget_binding: bool = False
    retained_events: dict[str, RetainedEvents] = {}  # By type.
    quality: GraphQuality = GraphQuality()
    attribute_offset: int = 0  # The files have the attribute records up to it: `log_offset`, or 0 if they have none.
    attribute_names: list[str] = []  # Those with a value at `attribute_offset`.
    common_files: list[FileReference]  # Loaded by every server.
    shard_files: list[list[FileReference]]
    export_files: list[FileReference]  # Read only by `coengage export`.
    models: ModelFiles | None = None  # Absent in a graph of release 0.4.0.
    record_files: dict[Literal["attribute", "hide", "impression"], FileReference] = {}  # Of `Recommender.save`.

    @property
    def trained_files(self) -> list[FileReference]:
        if (models := self.models) is None:
            return []
        return [*models.encoder, models.first_level, *models.second_level, *filter(None, [models.list_sample])]

    @property
    def serving_files(self) -> list[FileReference]:
        return [file for files in (self.common_files, *self.shard_files) for file in files]

    @property
    def retained_share(self) -> float:
        """The share of the read rows that the event budget retains. If it binds, copies count as not retained."""
        return (
            min(self.event_count / max(self.rows_read.count, 1), 1)
            if self.rows_read and self.is_budget_binding
            else 1.0
        )

    @property
    def shard_count(self) -> int:
        return len(self.shard_files)

    def get_serving_files(self, shard: int) -> list[FileReference]:
        return self.common_files + self.shard_files[shard]
