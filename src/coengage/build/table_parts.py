"""Row files that hold an Arrow stream for each part of a table."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from coengage.build.executor import RowFiles, Store
from coengage.build.tables import fetch_common_rows, write_columns
from coengage.core.files import FileReference
from coengage.core.row_gather import copy_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.sorting import Integers, sort_lexically

_IPC_OPTIONS = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)


def _encode_table(table: pa.Table) -> memoryview:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=_IPC_OPTIONS) as writer:
        writer.write_table(table)
    return memoryview(sink.getvalue())


def write_table_parts(
    store: Store, name: str, partition: int, table: pa.Table, parts: Integers, part_count: int
) -> FileReference:
    """Each row of `table` goes to its element of `parts`, and keeps its order there."""
    order, offsets = sort_lexically(parts), compute_offsets(np.bincount(parts, minlength=part_count))
    table = table.unify_dictionaries().combine_chunks()
    streams = Rows.from_buffers([_encode_table(table.take(order[start:end])) for start, end in pairwise(offsets)])
    return write_columns(store, name, partition, streams)


def read_table_parts(store: Store, files: Sequence[FileReference], part: int) -> list[pa.Table]:
    """Return the table of `part` in each of `files`."""
    if not files:
        return []
    streams = copy_rows(fetch_common_rows(store, RowFiles(files), [part]))
    options = pa.ipc.IpcReadOptions(use_threads=False)
    return [pa.ipc.open_stream(streams.get_row(index), options=options).read_all() for index in range(len(files))]
