"""Conversion of Arrow's time types to Unix milliseconds."""

import time

import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidEventError
from coengage.events.invalid_rows import reject_rows
from coengage.events.schema import MAX_TIMESTAMP, MIN_TIMESTAMP

_UNIT_RATIOS = {"s": (1000, 1), "ms": (1, 1), "us": (1, 1000), "ns": (1, 1_000_000)}  # (multiplier, divisor)


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def convert_timestamps(column: pa.ChunkedArray, default_timestamp: int) -> pa.Array | pa.ChunkedArray:
    """Convert `column` to int64 milliseconds, rounding down. An Arrow timestamp without a time zone is in UTC."""
    if column.null_count == len(column):
        return pa.repeat(pa.scalar(default_timestamp, pa.int64()), len(column))
    integers, multiplier, divisor = _get_integers(column)
    values = (integers.fill_null(0) if column.null_count else integers).to_numpy()
    if divisor > 1:
        values = values // divisor
    is_invalid = (values < MIN_TIMESTAMP // multiplier) | (values > MAX_TIMESTAMP // multiplier)
    reject_rows(is_invalid, "timestamp", "expected a time within the years 1 to 9999", integers)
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
    raise InvalidEventError(None, "timestamp", f"expected times, numbers or text, got a column of type {column.type}")
