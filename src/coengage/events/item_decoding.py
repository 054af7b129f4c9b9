"""Conversion between the request bodies of `POST /v1/items` and item tables (see item_validation.py)."""

import itertools
from typing import Annotated, Any

import msgspec
import pyarrow as pa

from coengage.core.errors import InvalidInputError
from coengage.events.attributes import MAX_ATTRIBUTE_COUNT, MAX_VALUE_COUNT
from coengage.events.decoding import (
    ARROW_MEDIA_TYPE,
    JSON_MEDIA_TYPE,
    NDJSON_MEDIA_TYPE,
    build_column,
    choose_json_decoder,
)
from coengage.events.ipc import MAX_DECODED_BYTES, check_limit, read_stream
from coengage.events.item_validation import ABSENT, KEEP_NULLS, check_names, flatten_column, normalize_items
from coengage.events.schema import MAX_ID_BYTES, OPENAPI_ID

MAX_ITEM_BODY_BYTES = 8 << 20
MAX_BATCH_ITEMS = 100_000
MAX_BATCH_VALUES = 1_000_000  # An item counts at least once for each attribute of its batch.

_VALUE_SCHEMAS = [
    {"type": "string", "maxLength": MAX_ID_BYTES},
    {"type": "number"},
    {"type": "boolean"},
    {"type": "null"},
]
_LIST_SCHEMA = {"type": "array", "items": {"anyOf": _VALUE_SCHEMAS}, "maxItems": MAX_VALUE_COUNT}
_ITEM_SCHEMA = {
    "description": "Every key but item_id replaces the values of that attribute. null and [] remove them.",
    "properties": {"item_id": msgspec.json.schema(OPENAPI_ID)},
    "required": ["item_id"],
    "additionalProperties": {"anyOf": [*_VALUE_SCHEMAS, _LIST_SCHEMA]},
    "maxProperties": MAX_ATTRIBUTE_COUNT + 1,
}


def describe_item_bodies(_event_types: object) -> dict[str, Any]:
    item = Annotated[dict[str, Any], msgspec.Meta(extra_json_schema=_ITEM_SCHEMA)]
    items = Annotated[list[item], msgspec.Meta(max_length=MAX_BATCH_ITEMS)]
    return {JSON_MEDIA_TYPE: items, NDJSON_MEDIA_TYPE: item, ARROW_MEDIA_TYPE: bytes}


def decode_items(body: bytes, content_type: str) -> pa.Table:
    """Return an item table. Any invalid row refuses the whole body."""
    columns: dict[str, Any]
    if decode_rows := choose_json_decoder(content_type):
        check_limit(body.count(b"{"), 4 * MAX_BATCH_ITEMS, "opening braces")  # Bounds the memory of the dicts.
        records, keep_nulls = decode_rows(body, dict[str, Any]), False
        names = list(dict.fromkeys(itertools.chain(["item_id"], *records)))
        _check_shape(names, len(records))
        columns = {name: [record.get(name, ABSENT) for record in records] for name in names[1:]}
        columns["item_id"] = build_column([record.get("item_id") for record in records], "item_id")
    else:
        table = read_stream(body)
        _check_shape(names := table.column_names, len(table))
        # The limit precedes decoding, which repeats a dictionary's long value.
        check_limit(sum(len(flatten_column(column)[0]) for column in table.columns), MAX_BATCH_VALUES, "values")
        columns = {"item_id": pa.nulls(len(table))} | dict(zip(names, table.columns, strict=True))
        keep_nulls = KEEP_NULLS.items() <= (table.schema.metadata or {}).items()
    if not len(columns["item_id"]):
        return pa.table({"item_id": pa.array([], pa.string())})
    items = normalize_items(columns, keep_nulls=keep_nulls)
    # Each attribute record repeats the item's ID and the attribute's name.
    repeated_size = len(names) * items["item_id"].nbytes + len(items) * sum(map(len, names))
    check_limit(items.nbytes + repeated_size, MAX_DECODED_BYTES, "bytes after decoding")
    return items


def _check_shape(names: list[str], row_count: int) -> None:
    check_limit(row_count, MAX_BATCH_ITEMS, "items")
    check_names([name for name in names if name != "item_id"])
    if len(set(names)) < len(names):
        raise InvalidInputError(f"the columns must have distinct names, got {names!s:.300}")
    check_limit(row_count * len(names), MAX_BATCH_VALUES, "values")
