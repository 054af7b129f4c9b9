"""Readers of Parquet files, Arrow streams and pandas tables."""

import datetime
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from coengage.events.python_values import convert_to_python
from coengage.events.readers.base import CHUNK_ROWS, TIME_INDEX_NAME, Chunk, ColumnSelector
from coengage.events.readers.input_file import InputFile
from coengage.events.readers.records import read_records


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


def _replace_view_types(column_type: pa.DataType) -> pa.DataType:
    """Arrow can't select rows of the view types, in which Polars exports text."""
    if pa.types.is_dictionary(column_type):
        return pa.dictionary(column_type.index_type, _replace_view_types(column_type.value_type), column_type.ordered)
    if isinstance(column_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        value_type = _replace_view_types(column_type.field(0).type)
        return column_type if value_type == column_type.field(0).type else pa.large_list(value_type)
    if pa.types.is_string_view(column_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(column_type) else column_type


def read_arrow_stream(source: object, selector: ColumnSelector) -> Iterator[Chunk]:
    """Read any object with the Arrow stream protocol, such as a PyArrow, Polars or DuckDB table."""
    stream = pa.RecordBatchReader.from_stream(source)

    def resize_batches(names: list[str]) -> Iterator[pa.Table]:
        batches, row_count = [], 0
        for batch in stream:
            for start in range(0, len(batch), CHUNK_ROWS):
                batches.append(batch.select(names).slice(start, CHUNK_ROWS))
                row_count += len(batches[-1])
                if row_count >= CHUNK_ROWS:
                    yield pa.Table.from_batches(batches)
                    batches, row_count = [], 0
        if batches:
            yield pa.Table.from_batches(batches)

    return read_batches(stream.schema, resize_batches, selector)


def read_batches(
    schema: pa.Schema, read_columns: Callable[[list[str]], Iterable[pa.Table]], selector: ColumnSelector
) -> Iterator[Chunk]:
    if selector.parents.intersection(schema.names):
        batches = read_columns(schema.names)
        rows = (row for batch in batches for row in zip(*map(convert_to_python, batch.columns), strict=True))
        yield from read_records((dict(zip(schema.names, row, strict=True)) for row in rows), selector)
        return
    stored_names = [
        (TIME_INDEX_NAME if name == "__index_level_0__" and pa.types.is_timestamp(value_type) else name, name)
        for name, value_type in zip(schema.names, schema.types, strict=True)
    ]
    columns, sources = selector.select([name for name, _ in stored_names]), dict(stored_names)
    time_fields = [field for field in schema if pa.types.is_timestamp(field.type) or pa.types.is_date(field.type)]
    selector.check_first_row({field.name: datetime.date.min for field in time_fields})
    row_count = 0
    for batch in filter(len, read_columns(list({sources[name] for name in columns.values() if name in sources}))):
        arrays = {field: selector.get_column(batch, sources.get(name, name)) for field, name in columns.items()}
        arrays = {field: array.cast(_replace_view_types(array.type)) for field, array in arrays.items()}
        yield Chunk(arrays, np.arange(row_count, row_count + len(batch)))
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
