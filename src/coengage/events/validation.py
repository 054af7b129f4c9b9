"""Validation of events, and their normalization to EVENT_SCHEMA."""

import numbers
import reprlib
from collections.abc import Collection, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError, describe_option
from coengage.events.id_text import format_name
from coengage.events.invalid_rows import reject_rows
from coengage.events.python_values import EXACT_FLOAT_LIMITS
from coengage.events.schema import (
    CLIENT_EVENT_SCHEMA,
    DEFAULT_EVENT_TYPE,
    EVENT_SCHEMA,
    MAX_ID_BYTES,
    MAX_TIMESTAMP,
    MAX_VALUE,
    MIN_TIMESTAMP,
    list_sparse_columns,
)
from coengage.events.timestamps import convert_timestamps

_VIEW_TYPES = (pa.string_view(), pa.binary_view())
_TEXT_TYPES = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), *_VIEW_TYPES)
_INTEGER_ID_RANGE = range(-(2**63), 2**64)
_INVALID_LENGTH = f"expected 1 to {MAX_ID_BYTES} UTF-8 bytes"
_NUMBER_PATTERN = r"^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?$"
MISSING_VALUE = "a value is required"


def normalize_events(
    table: pa.Table, event_types: Collection[str] | None, default_timestamp: int, event_type_map: Mapping[str, str] = {}
) -> pa.Table:
    """Return `table` in EVENT_SCHEMA, or raise InvalidEventError. If `event_types` is None, every type is valid.

    Integer timestamps are milliseconds. TimestampParser converts the other spellings beforehand.
    """
    if table.num_rows == 0:
        return EVENT_SCHEMA.empty_table()
    if sparse_names := list_sparse_columns(table):
        events = normalize_events(table.drop_columns(sparse_names), event_types, default_timestamp, event_type_map)
        for name in sparse_names:
            if (column := _SPARSE_NORMALIZERS[name](table[name], name)).null_count < len(column):
                events = events.append_column(name, column)
        return events
    if event_types and not event_type_map and (events := _accept_client_batch(table, event_types)):
        return events
    columns = {
        "user_id": normalize_ids(_get_column(table, "user_id"), "user_id"),
        "item_id": normalize_ids(_get_column(table, "item_id"), "item_id"),
        "event_type": _normalize_event_types(_get_column(table, "event_type"), event_types, event_type_map),
        "timestamp": convert_timestamps(_get_column(table, "timestamp"), default_timestamp),
    }
    return pa.Table.from_arrays([columns[name] for name in EVENT_SCHEMA.names], schema=EVENT_SCHEMA)


def validate_id(value: object, field: str, row: int | None = None) -> str:
    """Return the string form of a string or integer ID."""
    if isinstance(value, str):
        try:
            byte_count = len(value.encode())
        except UnicodeEncodeError as error:
            raise InvalidEventError(row, field, f"expected valid Unicode, got {reprlib.repr(value)}") from error
        if not 1 <= byte_count <= MAX_ID_BYTES:
            raise InvalidEventError(row, field, f"{_INVALID_LENGTH}, got {byte_count}")
        return value
    if isinstance(value, numbers.Integral) and not isinstance(value, bool) and int(value) in _INTEGER_ID_RANGE:
        return str(int(value))
    cause = f"expected a string or an integer of at most 64 bits, got {reprlib.repr(value)}"
    raise InvalidEventError(row, field, MISSING_VALUE if value is None else cause)


def _get_column(table: pa.Table, field: str) -> pa.ChunkedArray:
    index = table.schema.get_field_index(field)
    return table.column(index) if index >= 0 else pa.chunked_array([pa.nulls(table.num_rows)])


def _get_byte_lengths(array: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(array.type):
        return _get_byte_lengths(array.dictionary).take(array.indices)
    if array.type in _VIEW_TYPES:  # Arrow has no length kernel for views. A view is four int32, the length first.
        views = np.frombuffer(array.buffers()[1] or b"", np.int32, 4 * len(array), 16 * array.offset)
        return pc.if_else(array.is_valid(), views[::4], None)
    return pc.binary_length(array)


def is_text_type(column_type: pa.DataType) -> bool:
    return (column_type.value_type if pa.types.is_dictionary(column_type) else column_type) in _TEXT_TYPES


def decode_column(column: pa.ChunkedArray, field: str) -> pa.ChunkedArray:
    """Remove dictionary encoding, and convert every text type to `string`."""
    is_dictionary = pa.types.is_dictionary(column.type)
    value_type = column.type.value_type if is_dictionary else column.type
    if value_type not in _TEXT_TYPES:
        return column.cast(value_type) if is_dictionary and pa.types.is_primitive(value_type) else column
    # Lengths are checked first, because decoding repeats a long dictionary value or view in every row.
    lengths = pa.chunked_array([_get_byte_lengths(chunk) for chunk in column.chunks])
    if (pc.max(lengths).as_py() or 0) > MAX_ID_BYTES:
        reject_rows(pc.greater(lengths, MAX_ID_BYTES), field, _INVALID_LENGTH, lengths)
    if column.type == pa.string():
        return column
    if is_dictionary:
        column = pa.chunked_array([chunk.dictionary.cast(pa.binary()).take(chunk.indices) for chunk in column.chunks])
    try:
        return column.cast(pa.string())
    except pa.ArrowInvalid:
        values = column.cast(pa.large_binary()).fill_null(b"").to_pylist()
        is_invalid = np.array([value.decode(errors="ignore").encode() != value for value in values])
        are_uuids = all(len(value) in (0, 16) for value in values)
        advice = "if the values are binary UUIDs, convert them to text" if are_uuids else "save the input as UTF-8"
        reject_rows(is_invalid, field, "expected valid UTF-8", column, advice)
        raise


def _accept_client_batch(table: pa.Table, event_types: Collection[str]) -> pa.Table | None:
    """Convert a valid table as the client library sends it, with as few calls as possible. Return None for others."""
    if not table.schema.equals(CLIENT_EVENT_SCHEMA) or len(batches := table.to_batches()) != 1:
        return None
    user_ids, item_ids, types, timestamps = batches[0].columns
    if user_ids.null_count or item_ids.null_count or types.null_count or timestamps.null_count:
        return None
    values = np.frombuffer(timestamps.buffers()[1], np.int64, len(timestamps), 8 * timestamps.offset)
    if values[values.argmin()] < MIN_TIMESTAMP or values[values.argmax()] > MAX_TIMESTAMP:
        return None
    if _has_valid_lengths(user_ids) and _has_valid_lengths(item_ids) and _has_only_types(types.dictionary, event_types):
        return pa.Table.from_arrays([user_ids, item_ids, types, timestamps.view(pa.int64())], schema=EVENT_SCHEMA)
    return None


def _has_valid_lengths(array: pa.StringArray) -> bool:
    """Check the offsets. An Arrow kernel call, and even NumPy's `max`, would cost more than all of this."""
    offsets = np.frombuffer(array.buffers()[1], np.uint32, len(array) + 1, 4 * array.offset)
    lengths = offsets[1:] - offsets[:-1]
    return lengths[lengths.argmin()] > 0 and lengths[lengths.argmax()] <= MAX_ID_BYTES


def is_plain_decimal(value_type: pa.DataType) -> bool:
    """Arrow's casts don't check the scale, which a request body can set to any value."""
    return pa.types.is_decimal(value_type) and 0 <= value_type.scale <= value_type.precision


def _format_ids(ids: pa.ChunkedArray, field: str) -> pa.ChunkedArray:
    """Return strings. Tools turn integers into floats and decimals, which are valid unless they may be rounded."""
    if ids.type == pa.uuid():
        return pa.chunked_array([list(map(str, ids.to_pylist()))])
    if is_plain_decimal(ids.type):
        integers = ids.cast(pa.decimal256(76, 0), safe=False)
        reject_rows(pc.not_equal(integers.cast(ids.type, safe=False), ids), field, "expected a whole number", ids)
        ids = integers
    elif pa.types.is_floating(ids.type):
        limit, ids = EXACT_FLOAT_LIMITS[ids.type.bit_width], ids.cast(pa.float64())
        is_inexact = pc.or_(pc.not_equal(pc.floor(ids), ids), pc.greater_equal(pc.abs(ids), limit))
        reject_rows(is_inexact, field, "expected a float that is an exact integer", ids, "use strings or integers")
        ids = ids.cast(pa.int64())
    elif ids.type == pa.string():
        reject_rows(pc.equal(pc.binary_length(ids), 0), field, f"{_INVALID_LENGTH}, got an empty string")
    elif not pa.types.is_integer(ids.type):
        raise InvalidEventError(None, field, f"expected strings or integers, got a column of type {ids.type}")
    return ids.cast(pa.string())


def normalize_ids(column: pa.ChunkedArray, field: str) -> pa.ChunkedArray:
    if (
        column.type == pa.string()
        and column.num_chunks == 1
        and not column.null_count
        and _has_valid_lengths(column.chunk(0))
    ):
        return column
    if (column := decode_column(column, field)).null_count:
        reject_rows(column.is_null(), field, MISSING_VALUE)
    return _format_ids(column, field)


def _normalize_event_types(
    column: pa.ChunkedArray, event_types: Collection[str] | None, event_type_map: Mapping[str, str]
) -> pa.DictionaryArray:
    """A name that matches no type and no key of `event_type_map` exactly is compared without case and padding."""
    if event_types and not event_type_map and column.type in (pa.string(), pa.null()) and column.num_chunks == 1:
        texts = (
            column.chunk(0).cast(pa.string()).fill_null(DEFAULT_EVENT_TYPE) if column.null_count else column.chunk(0)
        )
        if _has_only_types((encoded := texts.dictionary_encode()).dictionary, event_types):
            return encoded
    column = decode_column(column, "event_type")
    is_scalar = pa.types.is_primitive(column.type) or is_plain_decimal(column.type)
    if not is_scalar and column.type not in (pa.string(), pa.null()):
        advice = f"set {describe_option('event_type_column')}, as parent.child for a nested field"
        raise InvalidEventError(None, "event_type", f"expected text, got a column of type {column.type}", advice)
    encoded = column.cast(pa.string()).dictionary_encode(null_encoding="encode")
    indexes = pa.concat_arrays([chunk.indices for chunk in encoded.chunks])  # The chunks share one dictionary.
    renames = {name: name for name in event_types or ()} | {
        format_name(name): new for name, new in event_type_map.items()
    }
    renames = {name.casefold(): new for name, new in renames.items()} | renames
    names = [
        renames.get(name) or renames.get(name.strip().casefold(), name)
        for name in encoded.chunk(0).dictionary.fill_null(DEFAULT_EVENT_TYPE).to_pylist()
    ]
    # Report all unknown types at once, so that the user needs one more run rather than one per type.
    if event_types is not None and (unknown_names := [name for name in names if name not in event_types]):
        note = f" (a missing type is {DEFAULT_EVENT_TYPE})" * (DEFAULT_EVENT_TYPE in unknown_names)
        reject_rows(
            pa.array([name not in event_types for name in names]).take(indexes),
            "event_type",
            f"unknown types {sorted(unknown_names)[:100]!s:.300}{note}",
            advice=f"use one of {', '.join(event_types)}, or add each to [events.weights]",
            option_advice="to import, set --event-type SOURCE=TYPE (event_type_map in Python) "
            "or --event-type-column (- for none)",
        )
    return pa.array(names, pa.string()).dictionary_encode().take(indexes)


def _has_only_types(dictionary: pa.Array, event_types: Collection[str]) -> bool:
    return len(dictionary) <= len(event_types) and all(name in event_types for name in dictionary.to_pylist())


def _normalize_numbers(column: pa.ChunkedArray, field: str) -> pa.ChunkedArray:
    """Return float64 numbers from 0 to MAX_VALUE. NaN and empty text are missing values."""
    summary = f"expected a number from 0 to {MAX_VALUE:g}"
    advice = f"to import without it, set {describe_option(f'{field}_column')} to -"
    column = decode_column(column, field)
    if column.type == pa.string():
        texts = pc.utf8_trim_whitespace(column)
        column = pc.if_else(pc.is_in(pc.utf8_lower(texts), pa.array(["", "nan"])), None, texts)
        reject_rows(
            pc.invert(pc.match_substring_regex(column, _NUMBER_PATTERN)), field, summary, column, option_advice=advice
        )
    elif pa.types.is_duration(column.type):  # In seconds, because tools save the same durations in different units.
        column = pa.chunked_array([column.to_numpy() / np.timedelta64(1, "s")])
    is_number = pa.types.is_integer(column.type) or pa.types.is_floating(column.type) or is_plain_decimal(column.type)
    if not is_number and column.type not in (pa.string(), pa.null()):
        raise InvalidEventError(None, field, f"{summary}, got a column of type {column.type}", advice)
    column = column.cast(pa.float64(), safe=False)
    reject_rows(pc.or_(pc.less(column, 0), pc.greater(column, MAX_VALUE)), field, summary, column, option_advice=advice)
    return pc.if_else(pc.is_nan(column), None, pc.abs(column))  # `abs` turns -0.0 into 0.0.


_SPARSE_NORMALIZERS = {"value": _normalize_numbers}
