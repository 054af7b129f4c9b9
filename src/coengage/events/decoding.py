"""Conversion between request bodies and validated event tables."""

import codecs
import contextlib
import re
from collections.abc import Collection, Sequence

import msgspec
import pyarrow as pa

from coengage.core.errors import InvalidEventError, InvalidInputError, UnsupportedMediaTypeError
from coengage.events.ipc import MAX_DECODED_BYTES, check_limit, read_event_stream
from coengage.events.schema import EVENT_SCHEMA, MAX_BATCH_ROWS, MAX_BODY_BYTES
from coengage.events.timestamps import convert_timestamp_values
from coengage.events.validation import normalize_events, validate_id

JSON_MEDIA_TYPE = "application/json"
NDJSON_MEDIA_TYPE = "application/x-ndjson"
ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"


class _JsonEvent(msgspec.Struct, gc=False):
    user_id: str | int
    item_id: str | int
    event_type: str | None = None
    timestamp: int | float | str | None = None


_ARRAY_DECODER = msgspec.json.Decoder(list[_JsonEvent])
_LINE_DECODER = msgspec.json.Decoder(_JsonEvent)
_JSON_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_ERROR_PATTERN = re.compile(r"(?P<cause>.*?)(?: - at `\$(?:\[(?P<row>\d+)\])?(?:\.(?P<field>\w+))?`)?", re.DOTALL)
_MISSING_FIELD_PATTERN = re.compile(r"missing required field `(\w+)`")


def decode_events(
    body: bytes, content_type: str, event_types: Collection[str] | None, default_timestamp: int
) -> pa.Table:
    """Return the events of a request body in EVENT_SCHEMA. Any invalid row refuses the whole body."""
    check_limit(len(body), MAX_BODY_BYTES, "bytes")
    media_type = content_type.partition(";")[0].strip().lower()
    if media_type in (JSON_MEDIA_TYPE, ""):
        table = _convert_json_events(_decode_array(body.removeprefix(codecs.BOM_UTF8)))
    elif media_type in (NDJSON_MEDIA_TYPE, "application/ndjson", "application/jsonl"):
        table = _convert_json_events(_decode_lines(body.removeprefix(codecs.BOM_UTF8)))
    elif media_type == ARROW_MEDIA_TYPE:
        table = read_event_stream(body)
    else:
        raise UnsupportedMediaTypeError(
            f"expected Content-Type {JSON_MEDIA_TYPE}, {NDJSON_MEDIA_TYPE} or {ARROW_MEDIA_TYPE}, got {media_type!r}"
        )
    events = normalize_events(table, event_types, default_timestamp)
    check_limit(events.get_total_buffer_size(), MAX_DECODED_BYTES, "bytes after decoding")
    return events


def encode_events(events: pa.Table) -> bytes:
    """Return `events` as a request body of ARROW_MEDIA_TYPE."""
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, events.schema) as writer:
        writer.write_table(events.combine_chunks())
    return sink.getvalue().to_pybytes()


def _decode_array(body: bytes) -> list[_JsonEvent]:
    try:
        return _ARRAY_DECODER.decode(body)
    except _JSON_ERRORS as error:
        raise _convert_json_error(error, None) from error


def _decode_lines(body: bytes) -> list[_JsonEvent]:
    with contextlib.suppress(*_JSON_ERRORS):
        return _LINE_DECODER.decode_lines(body)
    events: list[_JsonEvent] = []  # decode_lines names no row, so the lines are decoded again one by one.
    for line in re.finditer(rb"\S[^\n]*", body):
        try:
            events.append(_LINE_DECODER.decode(line[0]))
        except _JSON_ERRORS as error:
            raise _convert_json_error(error, len(events)) from error
    return events


def _convert_json_error(error: Exception, line_index: int | None) -> InvalidInputError:
    match = _ERROR_PATTERN.fullmatch(str(error))
    assert match is not None
    row = int(match["row"]) if match["row"] else line_index
    if missing := _MISSING_FIELD_PATTERN.search(match["cause"]):
        return InvalidEventError(row, missing[1], "a value is required")
    if match["field"]:
        return InvalidEventError(row, match["field"], match["cause"])
    location = "the body is not a JSON array of events" if row is None else f"row {row}"
    return InvalidInputError(f"{location}: {match['cause']}")


def _convert_json_events(events: Sequence[_JsonEvent]) -> pa.Table:
    check_limit(len(events), MAX_BATCH_ROWS, "events")
    return _build_table(
        [
            [event.user_id for event in events],
            [event.item_id for event in events],
            [event.event_type for event in events],
            [event.timestamp for event in events],
        ]
    )


def _build_table(columns: Sequence[Sequence[object]]) -> pa.Table:
    return pa.Table.from_arrays(list(map(_build_column, columns, EVENT_SCHEMA.names)), EVENT_SCHEMA.names)


def _build_column(values: Sequence[object], field: str) -> pa.Array:
    value_types = set(map(type, values)) - {type(None)}
    if not value_types:
        return pa.nulls(len(values))
    if value_types in ({str}, {int}):
        with contextlib.suppress(OverflowError, UnicodeEncodeError):
            return pa.array(values, pa.string() if str in value_types else pa.int64())
    if field == "timestamp":
        return convert_timestamp_values(values)
    strings = [None if value is None else validate_id(value, field, row) for row, value in enumerate(values)]
    return pa.array(strings, pa.string())
