"""Conversion of a reader's chunks to validated events."""

import dataclasses
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Collection
from typing import Any

import numpy as np
import pyarrow as pa

from coengage.core.errors import InvalidEventError, describe_option
from coengage.events.invalid_rows import InvalidRowsError
from coengage.events.python_values import LIST_TYPES, convert_to_python, convert_values
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import Chunk
from coengage.events.readers.cell_ids import CellIdConverter, has_any_byte, reject_matches
from coengage.events.schema import ID_FIELDS, UNKNOWN_TIMESTAMP
from coengage.events.timestamp_parser import TimestampParser
from coengage.events.validation import MISSING_VALUE, decode_column, normalize_events

_NULL_ADVICE = f" (markers such as NA, NULL and \\N are missing values, unless {describe_option('null_markers')} is '')"
_SKIP_ADVICE = f"; {describe_option('skip_invalid_rows')} skips such rows"


def simplify_column(values: pa.Array | pa.ChunkedArray | list[Any], field: str) -> pa.Array:
    """Return one array without dictionary encoding, with every kind of text as `string`."""
    if isinstance(values, list):
        return convert_values(values, field)
    column = pa.chunked_array([values]) if isinstance(values, pa.Array) else values
    column = column if column.type == pa.string() else decode_column(column, field)
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def expand_item_lists(chunk: Chunk) -> Chunk:
    """Return one row per item. Another field's list of the same length gives each item its own value."""
    items = chunk.columns["item_id"]
    if set(map(type, items)).isdisjoint(LIST_TYPES) if isinstance(items, list) else not pa.types.is_nested(items.type):
        return chunk
    lists = {
        field: values if isinstance(values, list) else convert_to_python(values)
        for field, values in chunk.columns.items()
        if isinstance(values, list) or pa.types.is_nested(values.type)
    }
    counts = [len(value) if isinstance(value, LIST_TYPES) else 1 for value in lists["item_id"]]
    expanded = dataclasses.replace(chunk, columns=chunk.columns | lists).take(np.arange(len(counts)).repeat(counts))
    for field, values in lists.items():
        expanded.columns[field] = [
            element
            for value, count in zip(values, counts, strict=True)
            for element in (value if isinstance(value, LIST_TYPES) and len(value) == count else [value] * count)
        ]
    return expanded


def locate_error(chunk: Chunk, row: int, field: str | None, cause: str) -> InvalidEventError:
    error = InvalidEventError(row, field, cause)
    error.message = error.format_message(chunk.locate_row(row))
    return error


class ChunkConverter(ABC):
    """Converts the chunks of one reader, in order."""

    def __init__(self, options: ReadOptions) -> None:
        self.options = options

    def convert(self, chunk: Chunk) -> tuple[pa.Table | None, Counter[str]]:
        """Return the valid rows if there are any, and the number of skipped rows by cause."""
        table, skipped_counts = None, Counter(chunk.malformed_rows.values())
        faults: list[tuple[int, str | None, str]] = [(row, None, cause) for row, cause in chunk.malformed_rows.items()]
        if faults:
            chunk = chunk.take(np.flatnonzero(~np.isin(chunk.rows, list(chunk.malformed_rows))))
        while len(chunk.rows) and table is None:  # Each failed attempt removes all rows with one kind of fault.
            try:
                chunk = self.expand_rows(chunk)
                table = self.convert_columns(chunk)
            except InvalidRowsError as error:
                advice = _NULL_ADVICE if chunk.has_untyped_cells and error.cause == MISSING_VALUE else ""
                faults.append((int(chunk.rows[error.row]), error.field, error.cause + advice))
                skipped_counts[f"field {error.field}: {error.summary}"] += int(error.is_invalid.sum())
                chunk = chunk.take(np.flatnonzero(~error.is_invalid))
            except InvalidEventError as error:
                if error.row is None:
                    raise
                raise locate_error(chunk, int(chunk.rows[error.row]), error.field, error.cause) from None
        if faults and not self.options.skip_invalid_rows:
            row, field, cause = min(faults, key=lambda fault: fault[0])
            raise locate_error(chunk, row, field, cause + _SKIP_ADVICE)
        return table, skipped_counts

    def expand_rows(self, chunk: Chunk) -> Chunk:
        return chunk

    @abstractmethod
    def convert_columns(self, chunk: Chunk) -> pa.Table:
        """Return the validated rows, or raise InvalidEventError."""


class EventConverter(ChunkConverter):
    def __init__(self, options: ReadOptions, event_types: Collection[str] | None, default_timestamp: int) -> None:
        super().__init__(options)
        self._event_types = event_types
        self._default_timestamp = default_timestamp
        is_history = default_timestamp == UNKNOWN_TIMESTAMP
        self._timestamp_parser = TimestampParser(options.timestamp_format, checks_units=is_history)
        self._cell_converters = {field: CellIdConverter(field, options.id_format) for field in ID_FIELDS}
        self._event_type_map = options.event_type_map

    def expand_rows(self, chunk: Chunk) -> Chunk:
        if chunk.has_untyped_cells and not isinstance(chunk.columns["item_id"], list):
            chunk.columns["item_id"] = self._cell_converters["item_id"].parse_lists(chunk.columns["item_id"])
        return expand_item_lists(chunk)

    def convert_columns(self, chunk: Chunk) -> pa.Table:
        columns = {field: simplify_column(values, field) for field, values in chunk.columns.items()}
        for field in filter(chunk.is_untyped, ID_FIELDS):
            columns[field] = self._cell_converters[field].convert_numbers(columns[field])
        if chunk.is_untyped("value") and "value" in columns and has_any_byte(columns["value"], b","):
            cause = "has a decimal comma or thousands separators; export the numbers with only a decimal point"
            reject_matches(columns["value"], r"^\d[\d.' ]*,[\d.,]+$", "value", cause)
        if "timestamp" in columns:
            columns["timestamp"] = self._timestamp_parser.parse(columns["timestamp"])
        return normalize_events(pa.table(columns), self._event_types, self._default_timestamp, self._event_type_map)
