"""Conversion between request bodies and validated event tables."""

import codecs
import contextlib
import functools
import re
from collections.abc import Callable, Collection, Sequence
from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec
import pyarrow as pa

from coengage.core.errors import InvalidEventError, InvalidInputError, UnsupportedMediaTypeError
from coengage.events.columns import ColumnMatcher
from coengage.events.ipc import MAX_DECODED_BYTES, check_limit, read_stream, write_stream
from coengage.events.python_values import convert_values
from coengage.events.schema import (
    EVENT_FIELDS,
    EVENT_SCHEMA,
    ID_FIELDS,
    MAX_BATCH_ROWS,
    MAX_BODY_BYTES,
    SPARSE_FIELDS,
    convert_to_client_schema,
)
from coengage.events.timestamp_parser import TimestampParser
from coengage.events.validation import MISSING_VALUE, decode_column, normalize_events, validate_id

JSON_MEDIA_TYPE = "application/json"
NDJSON_MEDIA_TYPE = "application/x-ndjson"
NDJSON_MEDIA_TYPES = NDJSON_MEDIA_TYPE, "application/ndjson", "application/jsonl"
ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"
MAX_EVENT_BYTES = 1 << 20  # Bounds the memory for the keys of an event that is searched for aliases.


def _define_event(types: dict[str, Any], required_fields: Collection[str] = ID_FIELDS, **struct_options: Any) -> Any:
    fields: list[Any] = [
        (field.name, types[field.name])
        if field.name in required_fields
        else (field.name, types[field.name] | None, None)
        for field in EVENT_FIELDS
        if field.name in types
    ]
    return msgspec.defstruct("Event", fields, gc=False, **struct_options)


_JSON_TYPES = {field.name: field.json_type for field in EVENT_FIELDS}
_JsonEvent = _define_event(_JSON_TYPES, required_fields=())
_EXACT_JSON_EVENTS = [  # Without and with the sparse fields.
    _define_event({name: _JSON_TYPES[name] for name in names}, forbid_unknown_fields=True)
    for names in (EVENT_SCHEMA.names, _JSON_TYPES)
]
_get_decoder: Callable[[Any], msgspec.json.Decoder[Any]] = functools.cache(msgspec.json.Decoder)
_JSON_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_ERROR_PATTERN = re.compile(r"(?P<cause>.*?)(?: - at `\$(?:\[(?P<row>\d+)\])?(?:\.(?P<field>\w+))?`)?", re.DOTALL)
# A sparse field's name in another case, or with punctuation around it.
_SPARSE_ALIAS_PATTERN = re.compile(
    '"(?!(?:{0})")(?i:[^"a-z0-9]*+(?:{0})(?::float|[^"a-z0-9]*+))"'.format("|".join(SPARSE_FIELDS)).encode()
)
_MISSING_FIELD_PATTERN = re.compile(r"missing required field `(\w+)`")


def get_media_type(content_type: str) -> str:
    return content_type.partition(";")[0].strip().lower() or JSON_MEDIA_TYPE


def choose_json_decoder(content_type: str) -> Callable[[bytes, Any], list[Any]] | None:
    """Return the function that decodes a body to rows of a given type, or None for an Arrow stream."""
    if (media_type := get_media_type(content_type)) == JSON_MEDIA_TYPE:
        return _decode_array
    if media_type in NDJSON_MEDIA_TYPES:
        return _decode_lines
    if media_type == ARROW_MEDIA_TYPE:
        return None
    raise UnsupportedMediaTypeError(
        f"expected Content-Type {JSON_MEDIA_TYPE}, {NDJSON_MEDIA_TYPE} or {ARROW_MEDIA_TYPE}, got {media_type!r}"
    )


def decode_events(
    body: bytes, content_type: str, event_types: Collection[str] | None, default_timestamp: int
) -> pa.Table:
    """Return the events of a request body in EVENT_SCHEMA. Any invalid row refuses the whole body."""
    check_limit(len(body), MAX_BODY_BYTES, "bytes")
    decode_rows, matcher = choose_json_decoder(content_type), ColumnMatcher()
    table = _decode_json(body, decode_rows, matcher) if decode_rows else _parse_timestamps(read_stream(body, matcher))
    events = normalize_events(table, event_types, default_timestamp)
    matcher.reject_durations(events)
    check_limit(events.get_total_buffer_size(), MAX_DECODED_BYTES, "bytes after decoding")
    return events


def encode_events(events: pa.Table) -> bytes:
    """Return `events` (EVENT_SCHEMA) as a request body of ARROW_MEDIA_TYPE."""
    return write_stream(convert_to_client_schema(events))


def describe_event_bodies(event_types: tuple[str, ...]) -> dict[str, Any]:
    """Return the type that describes a request body in the OpenAPI document, for each media type."""
    types = {field.name: field.openapi_type for field in EVENT_FIELDS} | {"event_type": Literal[event_types]}
    event = _define_event(
        {
            field.name: Annotated[types[field.name], msgspec.Meta(description=field.description)]
            for field in EVENT_FIELDS
        }
    )
    events = Annotated[list[event], msgspec.Meta(max_length=MAX_BATCH_ROWS)]  # type: ignore[valid-type]
    return {JSON_MEDIA_TYPE: events, NDJSON_MEDIA_TYPE: event, ARROW_MEDIA_TYPE: bytes}


def _parse_timestamps(table: pa.Table) -> pa.Table:
    index = table.schema.get_field_index("timestamp")
    if index < 0 or not table or pa.types.is_timestamp((column := table.column(index)).type):
        return table
    timestamps = TimestampParser().parse(decode_column(column, "timestamp").combine_chunks())
    return table.set_column(index, "timestamp", timestamps)


def _decode_array(body: bytes, row_type: Any) -> list[Any]:
    try:
        return _get_decoder(list[row_type]).decode(body.removeprefix(codecs.BOM_UTF8))
    except _JSON_ERRORS as error:
        raise _convert_json_error(error, None) from error


def _decode_lines(body: bytes, row_type: Any) -> list[Any]:
    decoder, body = _get_decoder(row_type), body.removeprefix(codecs.BOM_UTF8)
    with contextlib.suppress(*_JSON_ERRORS):
        return decoder.decode_lines(body)
    events: list[Any] = []  # decode_lines names no row, so the lines are decoded again one by one.
    for line in re.finditer(rb"\S[^\n]*", body):
        try:
            events.append(decoder.decode(line[0]))
        except _JSON_ERRORS as error:
            raise _convert_json_error(error, len(events)) from error
    return events


def _convert_json_error(error: Exception, line_index: int | None) -> InvalidInputError:
    match = _ERROR_PATTERN.fullmatch(str(error))
    assert match is not None
    row = int(match["row"]) if match["row"] else line_index
    if missing := _MISSING_FIELD_PATTERN.search(match["cause"]):
        return InvalidEventError(row, missing[1], MISSING_VALUE)
    if match["field"] or row is not None:
        return InvalidEventError(row, match["field"], match["cause"])
    return InvalidInputError(f"the body is not a JSON array of events: {match['cause']}")


def _decode_json(body: bytes, decode_rows: Callable[[bytes, Any], list[Any]], matcher: ColumnMatcher) -> pa.Table:
    for row_type in _EXACT_JSON_EVENTS:
        with contextlib.suppress(InvalidInputError):
            events = decode_rows(body, row_type)
            break
    else:
        check_limit(body.count(b"{"), 4 * MAX_BATCH_ROWS, "opening braces")  # Bounds the memory for rows without keys.
        events = decode_rows(body, row_type := _JsonEvent)
    check_limit(len(events), MAX_BATCH_ROWS, "events")
    columns = {name: list(map(attrgetter(name), events)) for name in row_type.__struct_fields__}
    if row_type is _JsonEvent and (
        any(None in columns[name] for name in EVENT_SCHEMA.names) or _SPARSE_ALIAS_PATTERN.search(body)
    ):
        _read_aliases(decode_rows(body, msgspec.Raw), columns, matcher)
    return pa.Table.from_arrays([build_column(values, name) for name, values in columns.items()], list(columns))


def _read_aliases(encoded_events: list[msgspec.Raw], columns: dict[str, list[Any]], matcher: ColumnMatcher) -> None:
    """Fill `columns` with the values that events have under other names, such as `eventType` or `created_at`."""
    match_keys = functools.cache(matcher.match)
    decoder = _get_decoder(dict[str, msgspec.Raw])
    for row, encoded_event in enumerate(encoded_events):
        check_limit(len(encoded_event), MAX_EVENT_BYTES, "bytes in one event")
        field = None
        try:
            record = decoder.decode(encoded_event)
            for field, key in match_keys(tuple(record)).items():
                if key != field:
                    columns[field][row] = _get_decoder(_JSON_TYPES[field] | None).decode(record[key])
        except _JSON_ERRORS as error:
            raise InvalidEventError(row, field, str(error)) from error
        except InvalidEventError as error:
            error.set_row(row)
            raise


def build_column(values: Sequence[object], field: str) -> pa.Array:
    array = convert_values(values, field)
    if field in ID_FIELDS and array.type == pa.string() and int in map(type, values):
        for row, value in enumerate(values):
            if isinstance(value, int):
                validate_id(value, field, row)
    return TimestampParser().parse(array) if field == "timestamp" else array
