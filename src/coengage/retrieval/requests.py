"""Requests and results of the engine."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from coengage.core.errors import InvalidInputError
from coengage.events.attributes import MAX_NAME_BYTES
from coengage.events.schema import MAX_ID_BYTES

U2I2I, U2U2I, FALLBACK = 1, 2, 4
SOURCE_BITS = {"u2i2i": U2I2I, "u2u2i": U2U2I, "fallback": FALLBACK}
ALL_SOURCES = sum(SOURCE_BITS.values())

DEFAULT_COUNT = 200
MAX_COUNT = 1000
MAX_SEED_ITEMS = 256
MAX_EXCLUDE_ITEMS = 4096
MAX_BATCH_SIZE = 512
MAX_LISTED_ITEMS = MAX_SEED_ITEMS + MAX_EXCLUDE_ITEMS
MAX_TERM_COUNT = 256  # Of `filter`, `exclude_filter` or `max_per_value`.
MAX_TERM_BYTES = MAX_NAME_BYTES + len(":") + MAX_ID_BYTES


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{name} must be between {minimum} and {maximum}, got {value}")


def parse_sources(sources: str | Iterable[str] | None) -> int:
    """Return the bit mask of a list of names, or of comma-separated names. None selects all sources."""
    if sources is None:
        return ALL_SOURCES
    names = set(sources.split(",") if isinstance(sources, str) else sources)
    if not names or not names <= SOURCE_BITS.keys():
        raise InvalidInputError(f"sources must be among {', '.join(SOURCE_BITS)}, got {sorted(names)}")
    return sum(SOURCE_BITS[name] for name in names)


class Request(NamedTuple):
    """A recommendation request. IDs are UTF-8, and an empty `user_id` is an anonymous visitor."""

    user_id: bytes = b""
    count: int = DEFAULT_COUNT  # type: ignore[assignment]
    sources: int = ALL_SOURCES
    exclude_seen: bool = True
    seed_items: Sequence[bytes] = ()
    exclude_items: Sequence[bytes] = ()
    # Terms "name:value" and "name:limit", which options.py validates.
    filter: Sequence[bytes] = ()
    exclude_filter: Sequence[bytes] = ()
    scenario_exclude_filter: Sequence[bytes] = ()  # It applies in addition to `exclude_filter`.
    max_per_value: Sequence[bytes] = ()
    # Of the scenario: the hash of its name, and the factors of the sources' weights.
    scenario: int = 0
    u2i2i_weight: float = 1.0
    u2u2i_weight: float = 1.0
    fallback_weight: float = 1.0
    is_binary: bool = False  # The format of the response.
    is_similar: bool = False  # See `create_similar_request`.

    def list_terms(self) -> tuple[Sequence[bytes], Sequence[bytes], Sequence[bytes]]:
        """Return the included values, the excluded values and the limits."""
        return self.filter, (*self.exclude_filter, *self.scenario_exclude_filter), self.max_per_value

    def validate(self) -> None:
        check_range("byte length of user_id", len(self.user_id), 0, MAX_ID_BYTES)
        check_range("count", self.count, 1, MAX_COUNT)
        check_range("bit mask of sources", self.sources, 1, ALL_SOURCES)
        check_range("hash of scenario", self.scenario, 0, 2**32 - 1)
        check_range("length of seed_items", len(self.seed_items), 0, MAX_SEED_ITEMS)
        check_range("length of exclude_items", len(self.exclude_items), 0, MAX_EXCLUDE_ITEMS)
        for length in {*map(len, self.seed_items), *map(len, self.exclude_items)}:
            check_range("byte length of an ID in seed_items or exclude_items", length, 1, MAX_ID_BYTES)


def create_similar_request(item_id: bytes, **fields: Any) -> Request:
    """Return the request for an item's similar items. Of `fields`, the count, the terms and the format apply."""
    check_range("byte length of item_id", len(item_id), 1, MAX_ID_BYTES)
    return Request(**fields)._replace(seed_items=(item_id,), sources=U2I2I, is_similar=True)


class Envelope(NamedTuple):
    """What all responses of a batch share."""

    version: int
    stale: bool = False
    pool_degraded: bool = False
    http_head: bytes = b""  # A JSON response up to the value of its last header, Content-Length.


class Responses(NamedTuple):
    bodies: list[bytes]
    degraded_count: int


class Neighbors(NamedTuple):
    ids: list[str]
    scores: list[float]
