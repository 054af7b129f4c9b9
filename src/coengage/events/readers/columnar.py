"""Readers of Parquet files, parts of tables, Arrow streams and pandas tables."""

import datetime
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coengage.events.readers.base import CHUNK_ROWS, TIME_INDEX_NAME, Chunk, ColumnSelector
from coengage.events.readers.input_file import InputFile, TablePart
from coengage.events.readers.nested_columns import LazyColumn, flatten_columns
from coengage.events.readers.records import read_records

_INDEX_NAME = "__index_level_0__"  # Of an unnamed pandas index.


def read_parquet(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    with file.open(is_seekable=True) as stream:
        table = pq.ParquetFile(stream, pre_buffer=False, buffer_size=1 << 22, coerce_int96_timestamp_unit="ms")
        schema, index_ranges = table.schema_arrow, _list_range_indexes(table)
        for name in index_ranges:
            schema = schema.append(pa.field(name, pa.int64()))

        def read_columns(names: list[str]) -> Iterator[pa.RecordBatch]:
            start = 0
            for batch in table.iter_batches(CHUNK_ROWS, columns=[name for name in names if name not in index_ranges]):
                for name, values in index_ranges.items():
                    batch = batch.append_column(name, pa.array(values[start : start + len(batch)], pa.int64()))
                start += len(batch)
                yield batch

        for chunk in read_batches(schema, read_columns, selector):
            file.position = file.size * int(chunk.rows.max(initial=0) + 1) // table.metadata.num_rows
            yield chunk


def _list_range_indexes(file: pq.ParquetFile) -> dict[str, range]:
    """pandas stores an index of evenly spaced integers only as metadata, which is void once rows are removed."""
    schema = file.schema_arrow
    ranges = {
        str(index["name"]): range(index["start"], index["stop"], index["step"])
        for index in (schema.pandas_metadata or {}).get("index_columns", ())
        if isinstance(index, dict) and index["name"] not in (None, *schema.names)
    }
    return {name: values for name, values in ranges.items() if len(values) == file.metadata.num_rows}


def read_table_part(part: TablePart, selector: ColumnSelector) -> Iterator[Chunk]:
    yield from read_batches(part.schema, lambda names: _resize_batches(part.read_columns(names)), selector)
    part.position = part.size


def read_arrow_stream(source: object, selector: ColumnSelector) -> Iterator[Chunk]:
    """Read any object with the Arrow stream protocol, such as a PyArrow, Polars or DuckDB table."""
    stream = pa.RecordBatchReader.from_stream(source)
    return read_batches(stream.schema, lambda names: _resize_batches(batch.select(names) for batch in stream), selector)


def _resize_batches(source: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    batches, row_count = [], 0
    for batch in source:
        for start in range(0, len(batch), CHUNK_ROWS):
            batches.append(batch.slice(start, CHUNK_ROWS))
            row_count += len(batches[-1])
            if row_count >= CHUNK_ROWS:
                yield pa.Table.from_batches(batches)
                batches, row_count = [], 0
    if batches:
        yield pa.Table.from_batches(batches)


def read_batches(
    schema: pa.Schema, read_columns: Callable[[list[str]], Iterable[pa.Table]], selector: ColumnSelector
) -> Iterator[Chunk]:
    """Read only the columns that give a field. The fields of a map are known only with the first rows."""
    has_time_index = _INDEX_NAME in schema.names and pa.types.is_timestamp(schema.field(_INDEX_NAME).type)
    stored_names = {TIME_INDEX_NAME: _INDEX_NAME} if has_time_index else {}
    parents = selector.parents.intersection(schema.names)
    names = [TIME_INDEX_NAME if has_time_index and name == _INDEX_NAME else name for name in schema.names]
    names = [name for name in names if name not in parents]

    def flatten_table(table: pa.Table) -> tuple[list[str], dict[str, LazyColumn], NDArray[np.int64]]:
        columns, rows = flatten_columns(table, selector.parents)
        columns |= {name: columns.pop(stored) for name, stored in stored_names.items() if stored in columns}
        return [*names, *(name for name in columns if name not in names)], columns, rows

    def check_columns(table: pa.Table) -> None:
        flat_names, columns, _ = flatten_table(table)
        selector.select(flat_names)
        types = dict(zip(schema.names, schema.types, strict=True))
        types |= {name: column().type for name, column in columns.items() if name not in names}
        time_names = [
            name
            for name, value_type in types.items()
            if pa.types.is_timestamp(value_type) or pa.types.is_date(value_type)
        ]
        selector.check_first_row(dict.fromkeys(time_names, datetime.date.min))

    empty_table = pa.Table.from_batches([], schema)
    if not (has_map := any("map<" in str(schema.field(name).type) for name in parents)):
        check_columns(empty_table)
    used_names = {stored_names.get(name, name) for name in selector.match(flatten_table(empty_table)[0]).values()}
    row_count = 0
    for batch in filter(len, read_columns([name for name in schema.names if name in used_names | parents])):
        if has_map and not row_count:
            check_columns(batch)
        flat_names, columns, rows = flatten_table(batch)
        arrays = {field: pa.nulls(len(rows)) for field in selector.id_fields}
        for field, name in selector.match(flat_names).items():
            arrays[field] = columns[name]() if name in columns else selector.repeat_partition(name, len(rows))
        yield Chunk(arrays, rows + row_count)
        row_count += len(batch)


def read_pandas(frame: Any, selector: ColumnSelector) -> Iterator[Chunk]:
    """Convert only the event columns, since others may hold objects that Arrow can't represent."""
    if frame.index.name is None and frame.index.dtype.kind == "M":
        frame = frame.rename_axis(TIME_INDEX_NAME)
    if levels := [name for name in frame.index.names if name is not None and name not in frame.columns]:
        frame = frame.reset_index(levels)
    if selector.parents.intersection(frame.columns):
        lists = [series.to_numpy() if series.dtype == np.float32 else series.tolist() for _, series in frame.items()]
        records = [dict(zip(frame.columns, row, strict=True)) for row in zip(*lists, strict=True)]
        yield from read_records(records, selector)
        return
    columns = selector.select(list(frame.columns))
    selector.check_first_row({name: series.iloc[0] for name, series in frame.items() if len(series)})
    for start in range(0, len(frame), CHUNK_ROWS):
        arrays = {}
        for field, name in columns.items():
            series = frame[name].iloc[start : start + CHUNK_ROWS]
            arrays[field] = series.to_numpy(na_value=None).tolist() if series.dtype == object else pa.array(series)
        yield Chunk(arrays, np.arange(start, start + len(series)))
