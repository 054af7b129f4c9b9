"""The blocks of merged and copied segments, and of all segments that hold no events. Each is a Parquet file."""

from collections.abc import Iterable

import pyarrow as pa
import pyarrow.parquet as pq

from coengage.core.rows import Buffer
from coengage.events.schema import SPARSE_FIELDS
from coengage.log.format.records import SOURCE_OFFSET_PREFIX

_ENCODINGS = {pa.string(): "DELTA_LENGTH_BYTE_ARRAY", pa.int64(): "DELTA_BINARY_PACKED"}


def list_optional_columns(names: Iterable[str]) -> list[str]:
    return [name for name in names if name in SPARSE_FIELDS or name.startswith(SOURCE_OFFSET_PREFIX)]


def encode_parquet(batch: pa.RecordBatch) -> Buffer:
    optional_names = list_optional_columns(batch.schema.names)
    batch = batch.drop_columns([name for name in optional_names if batch[name].null_count == len(batch)])
    schema = pa.schema(field.with_nullable(field.name in optional_names) for field in batch.schema)
    sink = pa.BufferOutputStream()
    pq.write_table(
        pa.Table.from_arrays(batch.columns, schema=schema),
        sink,
        compression="zstd",
        use_dictionary=["event_type", "slot"],
        column_encoding={field.name: _ENCODINGS[field.type] for field in schema if field.type in _ENCODINGS},
        write_statistics=False,
        store_schema=False,
    )
    return sink.getvalue().to_pybytes()


def decode_parquet(block: Buffer) -> dict[str, pa.Array]:
    table = pq.ParquetFile(pa.BufferReader(pa.py_buffer(block)), pre_buffer=False).read(use_threads=False)
    return {name: column.chunk(0) for name, column in zip(table.column_names, table.combine_chunks(), strict=True)}
