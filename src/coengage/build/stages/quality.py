"""The stage that samples a graph's lists, and compares them with the served graph's. See docs/bad-data.md."""

from typing import NamedTuple

import numpy as np
import structlog
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.stages.edges import read_histories
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.lists import ListInputs
from coengage.build.tables import concatenate_columns, fetch_rows, read_columns, select_columns, write_columns
from coengage.core.errors import CoengageError
from coengage.core.files import FileReference
from coengage.core.ids import hash_rows
from coengage.core.manifest import GraphQuality
from coengage.core.row_gather import copy_rows
from coengage.graph.lists import get_entry_positions, get_entry_rows, take_rows
from coengage.graph.packing import unpack_lists
from coengage.graph.pagerank import NodeType
from coengage.graph.sorting import find_distinct

_SAMPLE_NAME = "list-sample-v1"  # Has the file's format version. A sample of another version is not compared.
_SAMPLE_SIZE = 2000
_LIST_LENGTH = 50
_MIN_SCANNED_USERS = 100_000
_MAX_SCANNED_PARTITIONS = 16

logger = structlog.get_logger(__name__)


class QualityInputs(NamedTuple):
    graph: ListInputs
    item_neighbors: RowFiles
    item_ids: RowFiles
    served_sample: FileReference | None


class _Users(NamedTuple):
    hashes: NDArray[np.uint64]
    newest_items: NDArray[np.uint32]
    newest_times: NDArray[np.int64]


class ListSample(NamedTuple):
    """A row for each user. Items are the hashes of their IDs, because indexes differ between graphs."""

    users: NDArray[np.uint64]
    newest_times: NDArray[np.int64]
    newest_items: NDArray[np.uint64]
    lists: NDArray[np.uint64]  # The first neighbors of the newest item, padded with 0.


def _read_users(store: Store, graph: ListInputs) -> _Users:
    """Return the users of the first partitions. They have the lowest hashes, so all graphs scan the same ones."""
    parts: list[_Users] = []
    for partition in range(min(graph.plan.partition_count, _MAX_SCANNED_PARTITIONS)):
        if graph.plan.get_first_index(NodeType.USER, partition) < _MIN_SCANNED_USERS:
            ids = read_columns(store, graph.get_node_file(NodeType.USER, partition), Nodes).ids
            histories = read_histories(store, graph.histories[partition])
            rows = np.flatnonzero(np.diff(histories.offsets))  # A user may have only events without weight.
            starts = histories.offsets[rows]
            parts.append(_Users(hash_rows(ids, 0)[rows], histories.items[starts], histories.timestamps[starts]))
    return concatenate_columns(parts)


def _read_list_block(store: Store, inputs: QualityInputs, users: _Users) -> ListSample:
    boundaries, user_count = inputs.graph.plan.boundaries[NodeType.ITEM], len(users.hashes)
    items, rows = find_distinct(users.newest_items.astype(np.int64))
    neighbors = unpack_lists(copy_rows(fetch_rows(store, inputs.item_neighbors, boundaries, items)))
    neighbors = take_rows(neighbors, rows, _LIST_LENGTH)
    items, positions = find_distinct(np.concatenate([users.newest_items, neighbors.indexes], dtype=np.int64))
    hashes = hash_rows(copy_rows(fetch_rows(store, inputs.item_ids, boundaries, items)), 0)[positions]
    lists = np.zeros((user_count, _LIST_LENGTH), np.uint64)
    lists[get_entry_rows(neighbors.offsets), get_entry_positions(neighbors.offsets)] = hashes[user_count:]
    return ListSample(users.hashes, users.newest_times, hashes[:user_count], lists)


def _read_lists(store: Store, inputs: QualityInputs, users: _Users) -> ListSample:
    user_count = len(users.hashes)
    blocks = np.array_split(np.arange(user_count), user_count * _LIST_LENGTH // inputs.graph.plan.block_size + 1)
    return concatenate_columns([_read_list_block(store, inputs, select_columns(users, rows)) for rows in blocks])


def compare_samples(served: ListSample, recent: ListSample, followed: ListSample) -> GraphQuality:
    """`recent` is the new graph's sample, and `followed` has the users of `served` in the new graph."""
    active = select_columns(recent, np.flatnonzero(recent.newest_times > served.newest_times.max(initial=0)))
    entries = active.lists[active.lists > 0]
    _, served_rows, rows = np.intersect1d(served.users, followed.users, return_indices=True)
    before, after = select_columns(served, served_rows), select_columns(followed, rows)
    is_new = (after.newest_times > before.newest_times) & (after.newest_items != before.newest_items)
    is_hit = (before.lists == after.newest_items[:, None]).any(axis=1)[is_new]
    _, item_counts = np.unique(served.lists[served.lists > 0], return_counts=True)
    return GraphQuality(
        list_overlap=float(np.isin(entries, served.lists).mean()) if len(entries) else None,
        list_count=int(np.count_nonzero(active.lists[:, 0])),
        validation_recall=float(is_hit.mean()) if len(is_hit) else None,
        validation_count=len(is_hit),
        served_overlap=float(item_counts[item_counts > 1].sum() / max(item_counts.sum(), 1)),
    )


def measure_quality(store: Store, inputs: QualityInputs, task: int) -> tuple[FileReference, GraphQuality]:
    """Write the sample of the most recently active users, and compare it with `inputs.served_sample`."""
    users = _read_users(store, inputs.graph)
    recent_rows = np.argsort(-users.newest_times, kind="stable")[:_SAMPLE_SIZE]
    recent = _read_lists(store, inputs, select_columns(users, recent_rows))
    file = write_columns(store, _SAMPLE_NAME, task, recent)
    if inputs.served_sample is None or f"/{_SAMPLE_NAME}/" not in inputs.served_sample.name:
        return file, GraphQuality()
    try:
        served = read_columns(store, inputs.served_sample, ListSample)
    except (CoengageError, OSError) as error:
        logger.warning("cannot read the served version's list sample", error=repr(error))
        return file, GraphQuality()
    followed = _read_lists(store, inputs, select_columns(users, np.flatnonzero(np.isin(users.hashes, served.users))))
    return file, compare_samples(served, recent, followed)
