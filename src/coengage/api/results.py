"""What the clients and `Recommender` return. `scores` and `sources` are parallel to the IDs, best first."""

from msgspec import Struct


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
    items: list[str]
    scores: list[float]


class SimilarUsers(Struct, frozen=True):
    version: int
    stale: bool
    users: list[str]
    scores: list[float]


class Acknowledgement(Struct, frozen=True):
    accepted: int
    offset: int
    """A version holds the accepted events if its `log_offset` is at least this."""
