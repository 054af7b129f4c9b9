"""The description of one build's output."""

from typing import Literal

from pydantic import BaseModel

from coengage.config.ranking import StoredRanking
from coengage.core.files import FileReference


class Manifest(BaseModel, frozen=True):
    """A graph's files and provenance. A version number is assigned only at publication."""

    format_version: Literal[1] = 1
    build_id: str
    log_offset: int
    cut_time_ms: int
    event_count: int  # Distinct events, before sampling and caps.
    event_checksum: str  # Independent of the events' order.
    ignored_event_counts: dict[str, int] = {}  # Distinct events left out, by their type that is not configured.
    user_count: int
    item_count: int
    event_weights: dict[str, float]
    ranking: StoredRanking
    established_degree: int = 1  # The history length from which a user has full influence.
    budget_scale: float = 1.0  # Below 1 if deadline control lowered the sampling and PageRank budgets.
    replicated_memory: int | None = None  # The budget for `common_files`, if the build had one.
    replicated_list_share: float | None = None  # Of the item lists' bytes. Unknown for a graph of release 0.4.0.
    common_files: list[FileReference]  # Loaded by every server.
    shard_files: list[list[FileReference]]
    export_files: list[FileReference]  # Read only by `coengage export`.

    @property
    def serving_files(self) -> list[FileReference]:
        return [file for files in (self.common_files, *self.shard_files) for file in files]

    @property
    def shard_count(self) -> int:
        return len(self.shard_files)

    def get_serving_files(self, shard: int) -> list[FileReference]:
        return self.common_files + self.shard_files[shard]
