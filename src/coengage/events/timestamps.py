"""Conversion of timestamps to Unix milliseconds."""

import contextlib
import math
import re
import reprlib
import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError

MIN_TIMESTAMP = -62_135_596_800_000  # The start of year 1.
MAX_TIMESTAMP = 253_402_300_799_999  # The end of year 9999.

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MILLISECOND = timedelta(milliseconds=1)
_LEAP_SECOND_PATTERN = re.compile(r"(?<=\d\d:\d\d:)60")
_UNIT_RATIOS = {"s": (1000, 1), "ms": (1, 1), "us": (1, 1000), "ns": (1, 1_000_000)}  # (multiplier, divisor)
_EXPECTED = "expected an RFC 3339 time with a UTC offset, or Unix milliseconds, within the years 1 to 9999"


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def convert_timestamp_values(values: Iterable[object]) -> pa.Array:
    """Convert Python numbers and strings to int64 milliseconds. None and NaN become null."""
    return pa.array([_convert_value(value, row) for row, value in enumerate(values)], pa.int64())


def convert_timestamps(column: pa.ChunkedArray, default_timestamp: int) -> pa.Array | pa.ChunkedArray:
    """Convert `column` to int64 milliseconds, rounding down. An Arrow timestamp without a time zone is in UTC."""
    if pa.types.is_string(column.type):
        column = _parse_strings(column)
    elif pa.types.is_floating(column.type):
        column = convert_timestamp_values(column.to_pylist())
    if column.null_count == len(column):
        return pa.repeat(pa.scalar(default_timestamp, pa.int64()), len(column))
    integers, multiplier, divisor = _get_integers(column)
    values = (integers.fill_null(0) if column.null_count else integers).to_numpy()
    if divisor > 1:
        values = values // divisor
    is_invalid = (values < MIN_TIMESTAMP // multiplier) | (values > MAX_TIMESTAMP // multiplier)
    if is_invalid.any():
        row = int(is_invalid.argmax())
        raise InvalidEventError(row, "timestamp", f"{_EXPECTED}, got {integers[row]}")
    if column.type == pa.int64() and not column.null_count:
        return column
    milliseconds = pa.array(values.astype("int64", copy=False) * multiplier)
    return pc.if_else(column.is_valid(), milliseconds, default_timestamp) if column.null_count else milliseconds


def _get_integers(column: pa.ChunkedArray) -> tuple[pa.ChunkedArray, int, int]:
    """Return the integers that `column` stores, and the multiplier and divisor that turn them into milliseconds."""
    if pa.types.is_integer(column.type):
        return column, 1, 1
    if pa.types.is_timestamp(column.type):
        return column.cast(pa.int64()), *_UNIT_RATIOS[column.type.unit]
    if pa.types.is_date32(column.type):
        return column.cast(pa.int32()), 86_400_000, 1
    if pa.types.is_date64(column.type):
        return column.cast(pa.int64()), 1, 1
    raise InvalidEventError(None, "timestamp", f"{_EXPECTED}, got a column of type {column.type}")


def _parse_strings(column: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    try:
        return column.cast(pa.timestamp("us", "UTC"))
    except pa.ArrowInvalid:  # Arrow names no row, and refuses nanoseconds, lower case and leap seconds.
        return convert_timestamp_values(column.to_pylist())


def _convert_value(value: object, row: int) -> int | None:
    milliseconds = None
    if value is None or (isinstance(value, float) and math.isnan(value)):
        return None
    if isinstance(value, str):
        with contextlib.suppress(ValueError):
            parsed = datetime.fromisoformat(_LEAP_SECOND_PATTERN.sub("59", value.upper()))
            milliseconds = (parsed - _UNIX_EPOCH) // _MILLISECOND if parsed.tzinfo else None
    elif isinstance(value, int | float) and abs(value) != math.inf:
        milliseconds = math.floor(value)
    if milliseconds is None or not MIN_TIMESTAMP <= milliseconds <= MAX_TIMESTAMP:
        raise InvalidEventError(row, "timestamp", f"{_EXPECTED}, got {reprlib.repr(value)}")
    return milliseconds
