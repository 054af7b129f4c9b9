"""The description of the aggregates: the distinct events that workers keep between builds. See docs/history.md."""

from dataclasses import dataclass, field

from coengage.core.files import FileReference

FORMAT_VERSION = 2  # Of this description and of the files. Aggregates of another version are recomputed.
RANK_VERSION = 2  # Version 1 counted copies of events, and so may have evicted too many.
MAX_LEVEL = 511  # An event's level grows with the logarithm of its cost: see graph/retention.py.
MAX_USED_LEVEL = MAX_LEVEL - 1  # The last level has the types with a lifetime of 0, which change no response.


@dataclass(frozen=True)
class RetentionRule:
    """The parameters of the events' levels."""

    cut_time_ms: int
    lifetimes: dict[str, float]
    epoch_ms: int = 0  # The step of the history window, or 0 without a window.
    first_epoch: int = 0  # The window starts at `first_epoch * epoch_ms`, in acknowledgement time.
    last_epoch: int | None = None  # By the descriptors. A row has a later one if release 0.5.0 dated it in the future.
    after_offset: int | None = None  # The window also has all later offsets. None up to release 0.5.0.
    omitted_types: tuple[str, ...] = ()  # Those of impressions, which the aggregates never hold.


@dataclass(frozen=True)
class AggregatePart:
    """The events of one range of user hashes."""

    file: FileReference | None = None
    event_count: int = 0
    unread_offset: int = 0  # The part may lack the events up to this offset.


@dataclass(frozen=True)
class StoredAggregates:
    rule: RetentionRule
    log_offset: int = 0
    parts: tuple[AggregatePart, ...] = (AggregatePart(),)  # A power of two of equal hash ranges.
    max_level: int = MAX_LEVEL  # Events of higher levels may have been evicted.
    level_counts: tuple[int, ...] = ()  # Events of the configured types, by level up to `max_level`.
    # By `last_offset`: the row checksums of the read segments whose descriptors have none.
    segment_checksums: dict[int, int] = field(default_factory=dict)
    rank_version: int = 1  # Of the rule that has set `max_level`.
    # Like `level_counts`, these are recomputed by the first merge of every build.
    level_id_bytes: tuple[int, ...] = ()  # The summed lengths of the counted events' user and item IDs.
    has_values: bool = False
    # The removed types whose events are no longer stored, with their stored counts at that time.
    evicted_type_counts: dict[str, int] = field(default_factory=dict)

    @property
    def files(self) -> list[FileReference]:
        return [part.file for part in self.parts if part.file]

    @property
    def event_count(self) -> int:
        return sum(part.event_count for part in self.parts)

    @property
    def used_event_count(self) -> int:
        """The events whose type has a positive weight."""
        return sum(self.level_counts[: MAX_USED_LEVEL + 1])

    @property
    def unread_offset(self) -> int:
        return max(part.unread_offset for part in self.parts)
