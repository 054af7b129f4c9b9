"""Typed access to a build's files: named tuples of arrays, shuffles, and rows that span partitions."""

import random
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.core.array_file import Arrays, decode_arrays, encode_arrays
from coengage.core.files import FileReference
from coengage.core.row_gather import copy_rows
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import NeighborLists, Rows
from coengage.graph.bit_packing import pack_arrays, pack_slices, unpack_arrays, unpack_slices
from coengage.graph.gather import Columns
from coengage.graph.packing import concatenate_rows, pack_lists, unpack_lists
from coengage.graph.sorting import Integers

_PIECE_SIZE = 1 << 20
_CONCURRENT_DOWNLOADS = 32  # Each waits in the worker's queue of reads, behind those of other tasks.


def flatten_columns(columns: NamedTuple, prefix: str = "") -> dict[str, NDArray[Any]]:
    arrays: dict[str, NDArray[Any]] = {}
    for name, value in columns._asdict().items():
        arrays.update(
            flatten_columns(value, f"{prefix}{name}.") if hasattr(value, "_fields") else {prefix + name: value}
        )
    return arrays


def restore_columns(columns_type: type[Columns], arrays: Arrays, prefix: str = "") -> Columns:
    return columns_type._make(
        restore_columns(field_type, arrays, f"{prefix}{name}.")
        if hasattr(field_type, "_fields")
        else arrays[prefix + name]
        for name, field_type in columns_type.__annotations__.items()
    )


def concatenate_columns(parts: Sequence[Columns]) -> Columns:
    return parts[0]._make(map(np.concatenate, zip(*parts, strict=True)))


def select_columns(columns: Columns, selection: slice | Integers) -> Columns:
    return columns._make(column[selection] for column in columns)


def slice_ids(ids: Rows, start: int, end: int) -> Rows:
    offsets = ids.offsets[start : end + 1]
    return Rows(offsets - offsets[0], ids.data[offsets[0] : offsets[-1]])


def write_columns(store: Store, name: str, partition: int, columns: NamedTuple) -> FileReference:
    return store.write_arrays(f"{name}/{partition}", flatten_columns(columns))


def read_columns(store: Store, file: FileReference, columns_type: type[Columns]) -> Columns:
    """Return writable copies, because kernels are compiled anew for read-only arrays."""
    return restore_columns(columns_type, {name: array.copy() for name, array in store.read_arrays(file).items()})


def write_lists(store: Store, name: str, partition: int, lists: NeighborLists) -> FileReference:
    return write_columns(store, name, partition, pack_lists(lists))


def read_lists(store: Store, file: FileReference) -> NeighborLists:
    return unpack_lists(Rows(**store.read_arrays(file)))


def write_messages(store: Store, name: str, partition: int, messages: Iterable[NamedTuple]) -> FileReference:
    """Write a row file with one packed row for each of `messages`."""
    return write_columns(store, name, partition, pack_arrays([flatten_columns(message) for message in messages]))


def fetch_common_rows(store: Store, table: RowFiles, rows: Sequence[int]) -> RowRanges:
    """Fetch the same `rows` of each file."""
    file_count = len(table.files)
    return store.read_rows(table, np.full(file_count, len(rows)), np.tile(np.array(rows, np.uint32), file_count))


def write_shuffle(
    store: Store, name: str, partition: int, columns: NamedTuple, offsets: Integers, **column_offsets: Integers
) -> FileReference:
    """Write the rows from `offsets[i]` to `offsets[i + 1]` for task `i`. A column may have its own offsets."""
    arrays = flatten_columns(columns)
    slices = pack_slices(list(arrays.values()), np.stack([column_offsets.get(key, offsets) for key in arrays], axis=1))
    templates = pack_arrays([{key: array[:0] for key, array in arrays.items()}])
    return write_columns(store, name, partition, concatenate_rows([templates, slices]))


def read_shuffle(
    store: Store, table: RowFiles, task: int, columns_type: type[Columns]
) -> tuple[Columns, NDArray[np.int64]]:
    """Return the concatenated rows for `task`, and the offsets of each file's rows."""
    [templates] = unpack_arrays(
        copy_rows(fetch_common_rows(store, RowFiles([table.files[task % len(table.files)]]), [0]))
    )
    arrays, offsets = unpack_slices(copy_rows(fetch_common_rows(store, table, [task + 1])), list(templates.values()))
    return restore_columns(columns_type, dict(zip(templates, arrays, strict=True))), offsets


def _unpack_messages(rows: RowRanges, message_type: type[Columns]) -> list[Columns]:
    return [restore_columns(message_type, arrays) for arrays in unpack_arrays(copy_rows(rows))]


def read_messages(
    store: Store, files: Sequence[FileReference], index: int, message_type: type[Columns]
) -> list[Columns]:
    """Return message `index` of each of `files`."""
    return _unpack_messages(fetch_common_rows(store, RowFiles(files), [index]), message_type)


def iterate_messages(
    store: Store, files: Sequence[FileReference], index: int, message_type: type[Columns]
) -> Iterator[Columns]:
    """Like `read_messages`, but unpack one message at a time."""
    for row in fetch_common_rows(store, RowFiles(files), [index]).split([1] * len(files)):
        yield from _unpack_messages(row, message_type)


def write_pieces(store: Store, name: str, arrays: Arrays) -> list[FileReference]:
    """Split a file that every worker reads. The pieces' second copies are on many workers, which share the load."""
    content = np.frombuffer(b"".join(encode_arrays(arrays)), np.uint8)
    pieces = np.split(content, range(_PIECE_SIZE, len(content), _PIECE_SIZE))
    return [store.write_arrays(f"{name}/{index}", {"content": piece}) for index, piece in enumerate(pieces)]


def read_pieces(store: Store, files: Sequence[FileReference]) -> Arrays:
    pieces = read_shared_files(store, [replace(file, addresses=file.addresses[::-1]) for file in files])
    return decode_arrays(np.concatenate([piece["content"] for piece in pieces]).data)


def read_shared_files(store: Store, files: Sequence[FileReference]) -> list[Arrays]:
    """Read in a random order, so that concurrent tasks download from different workers."""
    order = random.sample(files, len(files))
    with ThreadPoolExecutor(_CONCURRENT_DOWNLOADS) as pool:
        contents = dict(zip(order, pool.map(store.read_arrays, order), strict=True))
    return [contents[file] for file in files]


def split_rows(rows: Integers, boundaries: NDArray[np.int64]) -> list[tuple[int, NDArray[np.uint32]]]:
    """Group sorted `rows` by part, relative to the part's start. Part `i` starts at row `boundaries[i]`."""
    offsets = np.searchsorted(rows, boundaries)
    relative_rows = (rows - np.repeat(boundaries[:-1], np.diff(offsets))).astype(np.uint32)
    ranges = enumerate(pairwise(offsets.tolist()))
    return [(part, relative_rows[start:end]) for part, (start, end) in ranges if end > start]


def fetch_rows(store: Store, table: RowFiles, boundaries: NDArray[np.int64], rows: Integers) -> RowRanges:
    """Fetch the sorted `rows` of `table`, whose file `i` starts at row `boundaries[i]`."""
    row_counts = np.diff(np.searchsorted(rows, boundaries))
    return store.read_rows(table, row_counts, rows - np.repeat(boundaries[:-1], row_counts))
