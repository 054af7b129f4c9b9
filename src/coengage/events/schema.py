"""Schemas of validated events, hides and deletions."""

from collections.abc import Iterable, Iterator
from datetime import datetime
from typing import Annotated, Any, NamedTuple, Protocol

import pyarrow as pa
from msgspec import Meta

MAX_ID_BYTES = 256
MAX_BODY_BYTES = 32 << 20
MAX_BATCH_ROWS = 500_000
DEFAULT_EVENT_TYPE = "click"
UNKNOWN_TIMESTAMP = 0
MIN_TIMESTAMP = -62_135_596_800_000  # The start of year 1. All stored times are Unix milliseconds.
MAX_TIMESTAMP = 253_402_300_799_999  # The end of year 9999.
MAX_UNIX_NUMBER = 1e19  # The year 2286, in nanoseconds.
MAX_VALUE = 1e30


class EventField(NamedTuple):
    name: str
    arrow_type: pa.DataType  # After validation.
    json_type: Any  # What the JSON decoder passes on to validation.
    openapi_type: Any
    description: str
    column_option: str  # The option of `import` and `send_events` that names the field's column.
    is_required: bool = False
    alias_pattern: str = "(?!)"  # Matches the other usual column names, in lower case and without punctuation.
    is_sparse: bool = False  # A table has this nullable column, after all others, only if one of its events needs it.


_JSON_ID = str | int | float
OPENAPI_ID = (
    Annotated[str, Meta(min_length=1, max_length=MAX_ID_BYTES)]
    | Annotated[int, Meta(extra_json_schema={"minimum": -(2**63), "maximum": 2**64 - 1})]
)

# Generates the Arrow, JSON and OpenAPI schemas, and the column options. `normalize_events` has each field's checks.
EVENT_FIELDS = (
    EventField("user_id", pa.string(), _JSON_ID, OPENAPI_ID, "The user's ID.", "user_column", is_required=True),
    EventField("item_id", pa.string(), _JSON_ID, OPENAPI_ID, "The item's ID.", "item_column", is_required=True),
    EventField(
        "event_type",
        pa.dictionary(pa.int32(), pa.string()),
        str,
        str,
        f"A key of [events.weights]. Defaults to {DEFAULT_EVENT_TYPE}.",
        "event_type_column",
        alias_pattern="(user)?(event|evt|verb|(inter)?action|engagement|activity|behaviou?r|feedback)(type|name|kind)?|type",
    ),
    EventField(
        "timestamp",
        pa.int64(),
        int | float | str,
        Annotated[float, Meta(ge=MIN_TIMESTAMP, le=MAX_UNIX_NUMBER)] | Annotated[datetime, Meta(tz=True)],
        "RFC 3339, or a Unix time in any unit. A number whose unit is ambiguous is refused. "
        "Defaults to now, or to unknown for backfill. Retries need it.",
        "timestamp_column",
        alias_pattern=(
            "(unix|utc|epoch)?"
            "(event|action|interaction|activity|created?|creation|occurred|recorded|log|logged|sent|received|server"
            "|client|click|clicked|viewed|played|watched|purchased?|order|ordered|invoice|transaction|rating|rated"
            "|review|visited|listened)?"
            "(timestamp|tstamp|datetime|time|date|ts|dt|epoch|(?<=ed)(at|on))"
            "(utc|gmt|unix|epoch|iso|[mun]?s|sec|seconds|millis|micros|created|(of)?event)?|created(utc)?|when"
        ),
    ),
    EventField(
        "value",
        pa.float64(),
        float | str,
        Annotated[float, Meta(ge=0, le=MAX_VALUE)],
        "A number, such as watch time or price, by which the engagement's strength grows.",
        "value_column",
        is_sparse=True,
    ),
)
ID_FIELDS = ("user_id", "item_id")
SPARSE_FIELDS = tuple(field.name for field in EVENT_FIELDS if field.is_sparse)
# A table in one of these event schemas may have columns of SPARSE_FIELDS too.
EVENT_SCHEMA = pa.schema({field.name: field.arrow_type for field in EVENT_FIELDS if not field.is_sparse})
# The client library sends typed timestamps, because a server infers the unit of a plain number from its size.
CLIENT_EVENT_SCHEMA = EVENT_SCHEMA.set(EVENT_SCHEMA.names.index("timestamp"), pa.field("timestamp", pa.timestamp("ms")))
LOGGED_EVENT_SCHEMA = pa.schema(
    [*EVENT_SCHEMA, ("offset", pa.int64()), ("acknowledged_at", pa.int64()), ("backfill", pa.bool_())]
)
HIDE_SCHEMA = pa.schema({"item_id": pa.string(), "is_hidden": pa.bool_(), "offset": pa.int64()})
DELETION_SCHEMA = pa.schema({"user_id": pa.string(), "offset": pa.int64()})


class EventSource(Protocol):
    """A build's input. It is picklable, and every read returns the same events."""

    @property
    def row_count(self) -> int:
        """An upper bound on the number of events, duplicates included."""

    @property
    def id_bytes(self) -> int:
        """The summed lengths of those events' user and item IDs."""

    def read_events(self, slots: range) -> Iterator[pa.Table]:
        """Yield the events of the users in `slots`, in LOGGED_EVENT_SCHEMA, without those of deleted users."""


def list_sparse_columns(events: pa.Table) -> list[str]:
    return [name for name in SPARSE_FIELDS if events.schema.get_field_index(name) >= 0]


def select_event_columns(events: pa.Table, names: Iterable[str]) -> pa.Table:
    """Return the columns `names`, and the sparse columns."""
    return events.select([*names, *list_sparse_columns(events)])


def copy_sparse_columns(source: pa.Table, target: pa.Table) -> pa.Table:
    for name in list_sparse_columns(source):
        target = target.append_column(name, source[name])
    return target


def concatenate_events(tables: Iterable[pa.Table]) -> pa.Table:
    """A sparse column is null in the rows of the tables that lack it."""
    return pa.concat_tables(tables, promote_options="default")


def convert_to_client_schema(events: pa.Table) -> pa.Table:
    """Return `events` (EVENT_SCHEMA) in CLIENT_EVENT_SCHEMA."""
    columns = events.columns[: len(EVENT_SCHEMA)]
    return copy_sparse_columns(events, pa.Table.from_arrays(columns, schema=CLIENT_EVENT_SCHEMA))


def add_log_columns(
    events: pa.Table, offset: int, acknowledged_at: int | pa.ChunkedArray, *, backfill: bool = False
) -> pa.Table:
    """Return `events` (EVENT_SCHEMA) in LOGGED_EVENT_SCHEMA, as if the log had saved them in one commit."""
    times = acknowledged_at if isinstance(acknowledged_at, pa.ChunkedArray) else pa.repeat(acknowledged_at, len(events))
    log_columns = [pa.repeat(offset, len(events)), times, pa.repeat(backfill, len(events))]
    columns = events.columns[: len(EVENT_SCHEMA)] + log_columns
    return copy_sparse_columns(events, pa.table(columns, schema=LOGGED_EVENT_SCHEMA))
