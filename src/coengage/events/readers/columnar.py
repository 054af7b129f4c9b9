"""Readers of Parquet files, Arrow streams and pandas tables."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from coengage.events.readers.base import CHUNK_ROWS, TIME_INDEX_NAME, Chunk, ColumnSelector
from coengage.events.readers.input_file import InputFile
from coengage.events.readers.records import read_records


def read_parquet(file: InputFile, selector: ColumnSelector) -> Iterator[Chunk]:
    with file.open(is_seekable=True) as stream:
        table = pq.ParquetFile(stream, pre_buffer=False, buffer_size=1 << 22, coerce_int96_timestamp_unit="ms")
        for chunk in read_batches(
            table.schema_arrow, lambda names: table.iter_batches(CHUNK_ROWS, columns=names), selector
        ):
            file.position = file.size * int(chunk.rows.max(initial=0) + 1) // table.metadata.num_rows
            yield chunk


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
        yield from read_records(
            (row for batch in batches for row in batch.to_pylist(maps_as_pydicts="lossy")), selector
        )
        return
    stored_names = [
        (TIME_INDEX_NAME if name == "__index_level_0__" and pa.types.is_timestamp(value_type) else name, name)
        for name, value_type in zip(schema.names, schema.types, strict=True)
    ]
    columns, sources = selector.select([name for name, _ in stored_names]), dict(stored_names)
    row_count = 0
    for batch in filter(len, read_columns(list({sources[name] for name in columns.values() if name in sources}))):
        arrays = {field: selector.get_column(batch, sources.get(name, name)) for field, name in columns.items()}
        yield Chunk(arrays, np.arange(row_count, row_count + len(batch)))
        row_count += len(batch)


def read_pandas(frame: Any, selector: ColumnSelector) -> Iterator[Chunk]:
    """Convert only the event columns, since others may hold objects that Arrow can't represent."""
    if frame.index.name is None and frame.index.dtype.kind == "M":
        frame = frame.rename_axis(TIME_INDEX_NAME)
    if levels := [name for name in frame.index.names if name is not None and name not in frame.columns]:
        frame = frame.reset_index(levels)
    if selector.parents.intersection(frame.columns):
        yield from read_records(frame.to_dict("records"), selector)
        return
    columns = selector.select(list(frame.columns))
    for start in range(0, len(frame), CHUNK_ROWS):
        arrays = {}
        for field, name in columns.items():
            series = frame[name].iloc[start : start + CHUNK_ROWS]
            arrays[field] = series.to_numpy(na_value=None).tolist() if series.dtype == object else pa.array(series)
        yield Chunk(arrays, np.arange(start, start + len(series)))
