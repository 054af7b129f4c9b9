"""The reader of Parquet files."""

import re
from collections.abc import Iterator
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import CHUNK_ROWS, FileReader, match_columns

_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


def _decode_partition_value(text: str) -> pa.Scalar:
    return pa.scalar(None if text == _HIVE_NULL else unquote(text), pa.string())


class ParquetReader(FileReader):
    def read_chunks(self, options: ReadOptions) -> Iterator[pa.Table]:
        with self._file.open() as stream:
            file = pq.ParquetFile(stream, pre_buffer=False, buffer_size=1 << 22)
            names = file.schema_arrow.names
            # Hive partitioning moves a column into the path, as in `event_type=like/part-0.parquet`.
            pairs = re.findall(r"([^/=]+)=([^/]*)/", self._file.path)
            partitions = {key: _decode_partition_value(value) for key, value in pairs if key not in names}
            columns = match_columns([*names, *partitions], options)
            for batch in file.iter_batches(CHUNK_ROWS, columns=list(set(columns.values()) - set(partitions))):
                self._file.position += self._file.size * len(batch) // file.metadata.num_rows
                arrays = [
                    pa.repeat(partitions[name], len(batch)) if name in partitions else batch[name]
                    for name in columns.values()
                ]
                yield pa.table(arrays, list(columns))
