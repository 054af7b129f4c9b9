"""Readers of dicts, pandas tables and Arrow streams."""

import datetime
import decimal
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import pyarrow as pa

from coengage.core.errors import InvalidEventError, InvalidInputError
from coengage.events.id_text import format_id
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import CHUNK_ROWS, ID_FIELDS, Reader, match_columns

MAX_EXACT_FLOAT = 2**53


def convert_to_text(value: object, row_index: int, field: str) -> str | None:
    if value is None or (
        isinstance(value, float | datetime.date) and value != value
    ):  # NaN and NaT mark missing values.
        return None
    if isinstance(value, float) and value.is_integer() and abs(value) < MAX_EXACT_FLOAT:
        return str(int(value))
    if isinstance(value, decimal.Decimal) or (field not in ID_FIELDS and isinstance(value, float | datetime.date)):
        return str(value)
    try:
        return format_id(value)
    except InvalidInputError as error:
        raise InvalidEventError(row_index, field, f"unsupported {type(value).__name__} value {value!r:.100}") from error


def convert_values(values: Sequence[object], field: str) -> pa.Array:
    """Convert Python values without loss. Mixed types become text, because Arrow would coerce them."""
    value_types = set(map(type, values)) - {type(None)}
    if value_types in ({str}, {int}) or (value_types == {float} and field == "timestamp"):
        try:
            return pa.array(values, from_pandas=True)
        except (OverflowError, UnicodeError):
            pass
    return pa.array([convert_to_text(value, index, field) for index, value in enumerate(values)], pa.string())


def convert_records(records: Sequence[Any], names: set[str], options: ReadOptions) -> pa.Table:
    """Convert one chunk. `names` accumulates the keys of all chunks so far."""
    if set(map(type, records)) != {dict}:
        for index, record in enumerate(records):
            if not isinstance(record, Mapping):
                raise InvalidEventError(index, "", f"expected a mapping of fields, got {record!r:.100}")
    names.update(*records)
    columns = match_columns(sorted(names, key=str), options)
    return pa.table(
        {field: convert_values([record.get(name) for record in records], field) for field, name in columns.items()}
    )


class RecordReader(Reader):
    def __init__(self, records: Iterable[Any]) -> None:
        self._records = iter(records)

    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        names: set[str] = set()
        while records := list(itertools.islice(self._records, CHUNK_ROWS)):
            yield convert_records(records, names, options)


class PandasReader(Reader):
    """Converts only the event columns, since others may hold objects that Arrow can't represent."""

    def __init__(self, frame: Any) -> None:
        self._frame = frame

    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        columns = match_columns(list(self._frame.columns), options)
        for start in range(0, len(self._frame), CHUNK_ROWS):
            arrays = {}
            for field, name in columns.items():
                series = self._frame[name].iloc[start : start + CHUNK_ROWS]
                if series.dtype == object:
                    arrays[field] = convert_values(series.to_numpy(na_value=None).tolist(), field)
                else:
                    arrays[field] = pa.array(series)
            yield pa.table(arrays)


class ArrowReader(Reader):
    """Reads any object with the Arrow stream protocol, such as a PyArrow, Polars or DuckDB table."""

    def __init__(self, stream: object) -> None:
        self._stream = stream

    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        stream = pa.RecordBatchReader.from_stream(self._stream)
        columns = match_columns(stream.schema.names, options)
        batches, row_count = [], 0
        for batch in stream:
            selected = batch.select(list(columns.values())).rename_columns(list(columns))
            for start in range(0, len(selected), CHUNK_ROWS):
                batches.append(selected.slice(start, CHUNK_ROWS))
                row_count += len(batches[-1])
                if row_count >= CHUNK_ROWS:
                    yield pa.Table.from_batches(batches)
                    batches, row_count = [], 0
        if batches:
            yield pa.Table.from_batches(batches)
