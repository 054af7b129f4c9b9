"""Cuts a served version down to one shard with what a replay reads. See journal/decisions/ranking/large-log-tuning.md.

The excerpt has the replayed users, their events' items, the lists of the queries' seeds, and all cluster lists. Nodes
keep their order. Any other item only competes with those, so it shares an index with others: that of a placeholder.
Each step reads one file of the version and keeps no copy, so no worker needs space in proportion to the graph.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.executor import Executor, Store
from coengage.build.tables import read_columns, restore_columns, slice_ids, write_columns
from coengage.build.task_batches import run_short_tasks
from coengage.core.array_file import Arrays
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.ids import get_slots, hash_ids
from coengage.core.manifest import Manifest
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.events.schema import ID_FIELDS
from coengage.index.encoders import encode_item_ids, encode_user_ids, name_tables
from coengage.index.formats import CLUSTER_MASK, NO_INDEX, ROW_PADDING
from coengage.index.histories import locate_item_words
from coengage.index.lists import encode_lists
from coengage.index.shard_files import FilePart, get_part
from coengage.index.tables import describe_table
from coengage.retrieval.graph_reads import read_degrees, read_ids, read_lists, read_nodes

PLACEHOLDER_COUNT = 1 << 21  # Two of a query's 2,000 candidates share one about once. A smaller graph keeps all items.

Step = Callable[..., Any]  # Its first argument is the Store. A task runs a batch of steps.


class LostVersionError(Exception):
    """Unlike the errors of a stage, this one does not end the build."""


class _ReplayedIds(NamedTuple):
    """Distinct IDs in hash order."""

    ids: Rows
    slots: NDArray[np.uint8]
    is_queried: NDArray[np.bool_]  # A user may have queries, or an item is in an event of such a user.


class _Nodes(NamedTuple):
    ids: Rows
    indexes: NDArray[np.uint32]
    codes: NDArray[np.uint32]
    is_queried: NDArray[np.bool_]


class _NodeFile(NamedTuple):
    indexes: range  # Of the version's file.
    node_count: int
    file: FileReference


class _HistoryFiles(NamedTuple):
    first_index: int  # In the excerpt.
    rows: FileReference
    seeds: FileReference


class _ItemMap(NamedTuple):
    items: NDArray[np.uint32]  # The version's index of each item of the excerpt.
    is_seed: NDArray[np.bool_]
    placeholders: NDArray[np.int64]  # Indexes in the excerpt.

    def convert_items(self, items: NDArray[np.uint32]) -> NDArray[np.uint32]:
        indexes = np.searchsorted(self.items, items, "right") - 1
        is_kept = self.items[indexes] == items
        return np.where(is_kept, indexes, self.placeholders[items % len(self.placeholders)]).astype(np.uint32)

    def find_range(self, part: FilePart) -> slice:
        return slice(*np.searchsorted(self.items, np.array(part[:2], np.uint32)).tolist())


def write_replayed_ids(store: Store, events: pa.Table, is_queried: NDArray[np.bool_]) -> list[FileReference]:
    """Write the user IDs and the item IDs of `events`. `is_queried` marks all rows of the users who have queries."""
    files = []
    for name in ID_FIELDS:
        hashes = hash_ids(events[name])
        distinct, rows = np.unique(hashes, return_index=True)
        ids = Rows.from_arrow(events[name].take(rows))
        replayed = _ReplayedIds(ids, get_slots(distinct), np.isin(distinct, hashes[is_queried]))
        files.append(write_columns(store, f"tuning-{name}", 0, replayed))
    return files


def _read_part(store: Store, file: FileReference, table_name: str) -> FilePart:
    return get_part(store.read_arrays_once(file), table_name)


def _read_item_map(store: Store, file: FileReference) -> _ItemMap:
    return restore_columns(_ItemMap, store.read_arrays(file))


def _find_nodes(store: Store, file: FileReference, table_name: str, id_file: FileReference) -> _NodeFile:
    part, replayed = _read_part(store, file, table_name), restore_columns(_ReplayedIds, store.read_arrays(id_file))
    start, end = np.searchsorted(replayed.slots, np.cumsum(part.arrays["slots"]))
    ids = Rows(*map(np.array, slice_ids(replayed.ids, start, end)))
    indexes = read_nodes(describe_table([part], part.end_index), ids)["index"]
    indexes, rows = np.unique(indexes, return_index=True)
    indexes, rows = indexes[indexes != NO_INDEX], rows[indexes != NO_INDEX]
    nodes = _Nodes(
        ids.take(rows), indexes, part.arrays["codes"][indexes - part.first_index], replayed.is_queried[start + rows]
    )
    return _NodeFile(range(*part[:2]), len(rows), write_columns(store, f"tuning-{table_name}", part.first_index, nodes))


def _select_histories(store: Store, file: FileReference, users: Sequence[_NodeFile]) -> _HistoryFiles:
    part = _read_part(store, file, "histories")
    number = next(number for number, ids in enumerate(users) if part.first_index in ids.indexes)
    nodes = read_columns(store, users[number].file, _Nodes)  # An ID file covers one or more files of histories.
    start, end = np.searchsorted(nodes.indexes, part[:2]).tolist()
    rows = Rows(part.arrays["offsets"], part.arrays["data"]).take(nodes.indexes[start:end] - part.first_index)
    queried_rows = rows.take(np.flatnonzero(nodes.is_queried[start:end]))
    seeds = np.unique(queried_rows.data.view(np.uint32)[locate_item_words(queried_rows, only_seeds=True)])
    return _HistoryFiles(
        start + sum(ids.node_count for ids in users[:number]),
        write_columns(store, "tuning-histories", part.first_index, rows),
        store.write_arrays(f"tuning-seeds/{part.first_index}", {"items": seeds}),
    )


def _write_item_map(
    store: Store, file: FileReference, user_count: int, items: Sequence[_NodeFile], histories: Sequence[_HistoryFiles]
) -> tuple[FileReference, FileReference, int]:
    """Return the files of the map and of the excerpt's common arrays, and the excerpt's item count."""
    common, nodes = dict(store.read_arrays_once(file)), [read_columns(store, ids.file, _Nodes) for ids in items]
    seeds = np.concatenate([store.read_arrays(part.seeds)["items"] for part in histories])
    seeds = np.concatenate([seeds, *(part.indexes[part.is_queried] for part in nodes)])
    item_arrays = {name: common[name] for name in ("popular_items", "item_counts.items")}
    used_items = np.unique(np.concatenate([seeds, *item_arrays.values(), *(part.indexes for part in nodes)]))
    item_count = int(common["item_boundaries"][-1])
    kept = np.union1d(used_items, np.arange(0, item_count, math.ceil(item_count / PLACEHOLDER_COUNT), dtype=np.uint32))
    placeholders = np.flatnonzero(~np.isin(kept, used_items, kind="sort"))
    item_map = _ItemMap(kept, np.isin(kept, seeds, kind="sort"), np.resize(placeholders, max(len(placeholders), 1)))
    common |= {name: item_map.convert_items(array) for name, array in item_arrays.items()}
    common |= dict.fromkeys(("item_boundaries", "item_counts.range"), np.array([0, len(kept)]))
    common["user_boundaries"] = np.array([0, user_count])
    return write_columns(store, "tuning-map", 0, item_map), store.write_arrays("tuning-common", common), len(kept)


def _encode_user_ids(store: Store, file: FileReference, first_index: int) -> Arrays:
    nodes = read_columns(store, file, _Nodes)
    return encode_user_ids(first_index, nodes.ids, nodes.codes)


def _encode_histories(store: Store, files: _HistoryFiles, map_file: FileReference) -> Arrays:
    rows = read_columns(store, files.rows, Rows)
    words, positions = rows.data.view(np.uint32), locate_item_words(rows)
    words[positions] = _read_item_map(store, map_file).convert_items(words[positions])
    table: Arrays = {"offsets": rows.offsets, "data": np.pad(rows.data, (0, ROW_PADDING))}
    return name_tables(files.first_index, rows.row_count, histories=table)


def _encode_item_ids(store: Store, file: FileReference, map_file: FileReference) -> Arrays:
    part, item_map = _read_part(store, file, "item_ids"), _read_item_map(store, map_file)
    table, items = describe_table([part], part.end_index), item_map.items[indexes := item_map.find_range(part)]
    ids = Rows.from_buffers([item_id.encode() for item_id in read_ids(table, items)])
    clusters = part.arrays["codes"][items - part.first_index, 0] & CLUSTER_MASK
    return encode_item_ids(indexes.start, ids, clusters, read_degrees(table, items))


def _encode_lists(
    store: Store, file: FileReference, table_name: str, item_count: int, map_file: FileReference
) -> Arrays:
    part, item_map = _read_part(store, file, table_name), _read_item_map(store, map_file)
    if table_name == "item_lists":
        indexes = item_map.find_range(part)
        first_index, rows, is_read = indexes.start, item_map.items[indexes], item_map.is_seed[indexes]
    else:
        first_index, rows = part.first_index, np.arange(*part[:2], dtype=np.uint32)
        is_read = np.ones(len(rows), np.bool_)
    lists = read_lists(describe_table([part], part.end_index, item_count), rows[is_read])
    lengths = np.zeros(len(rows), np.int64)
    lengths[is_read] = [len(entries.indexes) for entries in lists]
    items = item_map.convert_items(np.concatenate([rows[:0], *(entries.indexes for entries in lists)]))
    weights = np.concatenate([[], *(entries.weights for entries in lists)], dtype=np.float32)
    table = encode_lists(NeighborLists(compute_offsets(lengths), items, weights), len(item_map.items))
    return name_tables(first_index, len(rows), **{table_name: table})


def _write_table(store: Store, number: int, encode: Step) -> FileReference:
    return store.write_arrays(f"tuning-excerpt/{number}", encode(store))


def _run_step(store: Store, inputs: tuple[Sequence[Step], dict[str, Any]], task: int) -> Any:
    steps, shared_arguments = inputs
    try:
        return steps[task](store, **shared_arguments)
    except UnavailableError as error:
        return LostVersionError(str(error))


def _run_steps(executor: Executor, name: str, steps: Sequence[Step], **shared_arguments: Any) -> list[Any]:
    results = run_short_tasks(executor, name, _run_step, (steps, shared_arguments), len(steps))
    for result in results:
        if isinstance(result, LostVersionError):
            raise result
    return results


def write_excerpt(executor: Executor, version: Manifest, user_ids: FileReference, item_ids: FileReference) -> Manifest:
    """The files are those of `write_replayed_ids`. Raise LostVersionError if no node has a file of `version`."""

    def list_steps(function: Step, name: str, **arguments: Any) -> list[Step]:
        return [partial(function, file=file, **arguments) for file in version.serving_files if f"/{name}/" in file.name]

    user_steps = list_steps(_find_nodes, "user-ids", table_name="user_ids", id_file=user_ids)
    item_steps = list_steps(_find_nodes, "item-ids", table_name="item_ids", id_file=item_ids)
    nodes = _run_steps(executor, "tune-ids", user_steps + item_steps)
    users, items = sorted(nodes[: len(user_steps)], key=lambda ids: ids.indexes.start), nodes[len(user_steps) :]
    histories = _run_steps(executor, "tune-histories", list_steps(_select_histories, "user-lists"), users=users)
    *first_indexes, user_count = compute_offsets([ids.node_count for ids in users]).tolist()
    steps = list_steps(_write_item_map, "common", user_count=user_count, items=items, histories=histories)
    [(map_file, common, item_count)] = _run_steps(executor, "tune-items", steps)
    copy_lists = partial(_encode_lists, item_count=version.item_count, map_file=map_file)
    steps = [
        *(partial(_encode_user_ids, file=ids.file, first_index=i) for ids, i in zip(users, first_indexes, strict=True)),
        *(partial(_encode_histories, files=files, map_file=map_file) for files in histories),
        *list_steps(_encode_item_ids, "item-ids", map_file=map_file),
        *list_steps(copy_lists, "item-lists", table_name="item_lists"),
        *list_steps(copy_lists, "cluster-lists", table_name="cluster_lists"),
    ]
    steps = [partial(_write_table, number=number, encode=step) for number, step in enumerate(steps)]
    files = _run_steps(executor, "tune-excerpt", steps)
    executor.store.delete_files(
        [map_file, *(ids.file for ids in nodes), *(file for part in histories for file in part[1:])]
    )
    update = {"user_count": user_count, "item_count": item_count, "common_files": [common], "shard_files": [files]}
    return version.model_copy(update=update)
