"""Encoders of serving files (see formats.py). Each returns the arrays of one file."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import SLOT_BITS
from coengage.graph.aggregation import EventFingerprints, Histories
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, write_id
from coengage.index.formats import (
    CODE_COUNT,
    FORMAT_VERSION,
    FUSED_POPULAR_LENGTH,
    ITEM_COUNTS_NAME,
    MAX_ITEM_COUNT,
    NO_INDEX,
    ItemCounts,
)
from coengage.index.histories import create_history_entries, encode_histories
from coengage.index.lists import encode_lists
from coengage.jit.arrays import as_int64
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8

VIRAL_DEGREE = 100_000  # An item with more engagers says nothing about a new user's cluster.
_INLINE_ID_SHARE = 0.95
_IDS_PER_BUCKET = 2


def encode_item_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32], degrees: NDArray[np.uint32]) -> Arrays:
    columns = np.stack([np.where(degrees > VIRAL_DEGREE, np.uint32(NO_INDEX), codes), degrees], axis=1)
    return _name_tables(first_index, ids.row_count, item_ids=_encode_id_table(ids, columns))


def encode_item_lists(
    first_index: int, neighbors: NeighborLists, item_count: int, pruned_shares: NDArray[np.float32] | None = None
) -> Arrays:
    table = encode_lists(neighbors, item_count, pruned_shares)
    return _name_tables(first_index, len(neighbors.offsets) - 1, item_lists=table)


def encode_item_counts(indexes: range, counts: ItemCounts) -> Arrays:
    return _name_tables(indexes.start, len(indexes), **{ITEM_COUNTS_NAME: counts._asdict()})


def encode_user_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32]) -> Arrays:
    return _name_tables(first_index, ids.row_count, user_ids=_encode_id_table(ids, codes[:, :CODE_COUNT]))


def encode_user_lists(
    first_index: int,
    histories: Histories,
    user_neighbors: NeighborLists,
    user_count: int,
    weight_unit: float,
    seed_rank_limit: int,
    fingerprints: EventFingerprints | None = None,
) -> Arrays:
    offsets, items, weights, times_ms, type_masks, *_ = histories
    entries = create_history_entries(offsets, items, np.log1p(weights / weight_unit), times_ms, type_masks)
    return _name_tables(
        first_index,
        len(histories.offsets) - 1,
        histories=encode_histories(entries, seed_rank_limit, fingerprints),
        user_lists=encode_lists(user_neighbors, user_count),
    )


def encode_cluster_lists(first_cluster: int, top_items: NeighborLists, item_count: int) -> Arrays:
    """Each list is scaled to a sum of 1."""
    cluster_count = len(top_items.offsets) - 1
    rows = np.repeat(np.arange(cluster_count), np.diff(top_items.offsets))
    totals = np.bincount(rows, top_items.weights)
    lists = top_items._replace(weights=(top_items.weights / np.where(totals == 0, 1, totals)[rows]).astype(np.float32))
    return _name_tables(first_cluster, cluster_count, cluster_lists=encode_lists(lists, item_count))


def encode_common(
    *,
    user_boundaries: ArrayLike,
    item_boundaries: ArrayLike,
    cluster_count: int,
    branch_count: int,
    popular: NeighborLists,
) -> Arrays:
    """Encode what every server needs. Boundaries are the first index, for users of each shard, then the count."""
    users, items = np.asarray(user_boundaries, np.int64), np.asarray(item_boundaries, np.int64)
    if items[-1] > MAX_ITEM_COUNT:
        raise InvalidInputError(f"item_count must be at most {MAX_ITEM_COUNT}, got {items[-1]}")
    fused_weights = popular.weights[:FUSED_POPULAR_LENGTH]
    return {
        "format_version": np.array([FORMAT_VERSION]),
        "user_boundaries": users,
        "item_boundaries": items,
        "cluster_shape": np.array([cluster_count, branch_count], np.int64),
        "popular_items": popular.indexes,
        "popular_weights": fused_weights / (fused_weights.sum() or 1),
    }


def _name_tables(first_index: int, row_count: int, **tables: Arrays) -> Arrays:
    arrays = {"format_version": np.array([FORMAT_VERSION])}
    for table_name, table in tables.items():
        arrays[f"{table_name}.range"] = np.array([0, row_count], np.int64) + int(first_index)
        arrays |= {f"{table_name}.{name}": array for name, array in table.items()}
    return arrays


@compile_entry
def _pack_cells(cells: Bytes, cell_size: int, offsets: Array[int], data: Bytes) -> None:
    overflow = cell_size * (len(offsets) - 1)
    for row in range(len(offsets) - 1):
        cell, id_bytes = cells[cell_size * row :], data[offsets[row] : offsets[row + 1]]
        if ID_HEADER_SIZE + len(id_bytes) <= cell_size:
            write_id(cell, id_bytes)
        else:
            as_int64(cell)[0] = (overflow - cell_size * row) << 16
            overflow += write_id(cells[overflow:], id_bytes)


def _choose_cell_size(ids: Rows) -> tuple[int, int]:
    """Return the size of a cell, and that of all cells and of the IDs that don't fit theirs."""
    sizes = ID_HEADER_SIZE + np.diff(ids.offsets)
    cell_size = -(-int(np.quantile(sizes, _INLINE_ID_SHARE)) // COPY_SIZE) * COPY_SIZE
    return cell_size, cell_size * ids.row_count + int(sizes[sizes > cell_size].sum())


def _encode_id_table(ids: Rows, codes: NDArray[np.uint32]) -> Arrays:
    if ids.row_count == 0:
        return {}
    hashes = hash_rows(ids, 0)
    if np.any(hashes[1:] < hashes[:-1]):
        raise InvalidInputError("ids must be ordered by hash")
    cell_size, total_size = _choose_cell_size(ids)
    cells = np.zeros(total_size + COPY_SIZE, np.uint8)
    _pack_cells(Array(UInt8, cells), cell_size, Array.convert(int, ids.offsets), Array(UInt8, ids.data))

    first_slot, last_slot = get_slots(hashes[[0, -1]]).tolist()
    slot_count = last_slot - first_slot + 1
    buckets_per_slot = ids.row_count // (slot_count * _IDS_PER_BUCKET) + 1
    fractions = (hashes >> np.uint64(32)).astype(np.int64) - (first_slot << (32 - SLOT_BITS))
    buckets = (fractions * buckets_per_slot) >> (32 - SLOT_BITS)
    return {
        "shape": np.array([cell_size, first_slot, slot_count], np.int64),
        "cells": cells,
        "directory": compute_offsets(np.bincount(buckets, minlength=slot_count * buckets_per_slot)).astype(np.uint32),
        "codes": np.ascontiguousarray(codes, np.uint32),
    }
