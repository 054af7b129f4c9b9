"""What the HTTP API, the clients and `Recommender` return. `scores` and `sources` are parallel to the IDs."""

from msgspec import Struct

MAX_BATCH_USERS = 1000
MAX_DIRECTIVE_IDS = 10_000


class Recommendations(Struct, frozen=True):
    version: int
    stale: bool
    pool_degraded: bool
    items: list[str]
    scores: list[float]
    sources: list[int]
    """A bit mask per item: 1 for U2I2I, 2 for U2U2I, 4 for the fallback."""


class SimilarItems(Struct, frozen=True):
    version: int
    stale: bool
    pool_degraded: bool
    items: list[str]
    scores: list[float]


class SimilarUsers(Struct, frozen=True):
    version: int
    stale: bool
    pool_degraded: bool
    users: list[str]
    scores: list[float]


class Item(Struct, frozen=True):
    item_id: str
    attributes: dict[str, list[str]]
    registered: bool
    """Whether any upsert has named the item."""
    hidden: bool


class HiddenItems(Struct, frozen=True):
    item_ids: list[str]
    next_after: str | None
    """The `after` of the next page, or None on the last."""


class Acknowledgement(Struct, frozen=True):
    accepted: int
    offset: int
    """A version holds the accepted events if its `log_offset` is at least this."""

    def combine(self, other: "Acknowledgement") -> "Acknowledgement":
        return Acknowledgement(self.accepted + other.accepted, max(self.offset, other.offset))


class CurrentTime(Struct, frozen=True):
    time_ms: int
    """Unix milliseconds."""


class ImportResult(Acknowledgement, frozen=True):
    skipped: int
    """The invalid rows that `skip_invalid_rows` left out."""
    skipped_causes: dict[str, int]
    columns: list[dict[str, str]]
    """The column that each field was read from, once for each distinct layout among the inputs."""


class RecommendationBatch(Struct, frozen=True):
    results: list[Recommendations]


class ImportProgress(Struct, frozen=True):
    accepted: int
    read_bytes: int
    total_bytes: int
    """The size of all files, or 0 if the events are in memory."""
    columns: list[dict[str, str]]


class Readiness(Struct):
    """`slots` is the first slot and the exclusive end of the slots whose users the server's shard holds."""

    status: str
    slots: tuple[int, int]
