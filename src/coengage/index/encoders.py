"""Encoders of serving files (see formats.py). Each returns the arrays of one file."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import SLOT_BITS
from coengage.graph.aggregation import Histories
from coengage.graph.lists import get_entry_positions
from coengage.index.formats import (
    CODE_COUNT,
    ENTRY_SIZE,
    FORMAT_VERSION,
    FUSED_POPULAR_LENGTH,
    HISTORY_LIMIT,
    LEVEL_OFFSET,
    MAX_ITEM_COUNT,
    MAX_LEVEL,
    MAX_ROW_LENGTH,
    NO_INDEX,
    ROW_HEADER,
    ROW_HEADER_SIZE,
    ROW_PADDING,
    TIE_FLAG,
    compute_seed_levels,
)
from coengage.index.texts import COPY_SIZE, TEXT_HEADER_SIZE, write_text
from coengage.jit.intrinsics import compile_entry, get_address, store_i64, store_u8, store_u32, view_struct

REPLICATED_ID_BYTES = 1 << 30
VIRAL_DEGREE = 100_000  # An item with more engagers says nothing about a new user's cluster.
_INLINE_ID_SHARE = 0.95
_IDS_PER_BUCKET = 2


def encode_item_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32], degrees: NDArray[np.uint32]) -> Arrays:
    informative_codes = np.where(degrees > VIRAL_DEGREE, np.uint32(NO_INDEX), codes)
    return _name_tables(first_index, ids.row_count, item_ids=_encode_ids(ids, informative_codes[:, None]))


def encode_item_lists(first_index: int, neighbors: NeighborLists) -> Arrays:
    return _name_tables(first_index, len(neighbors.offsets) - 1, item_lists=_encode_lists(neighbors))


def encode_users(
    first_index: int, ids: Rows, codes: NDArray[np.uint32], histories: Histories, user_neighbors: NeighborLists
) -> Arrays:
    return {**encode_user_ids(first_index, ids, codes), **encode_user_lists(first_index, histories, user_neighbors)}


def encode_user_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32]) -> Arrays:
    return _name_tables(first_index, ids.row_count, user_ids=_encode_ids(ids, codes[:, :CODE_COUNT]))


def encode_user_lists(first_index: int, histories: Histories, user_neighbors: NeighborLists) -> Arrays:
    return _name_tables(
        first_index,
        len(histories.offsets) - 1,
        histories=_encode_histories(histories),
        user_lists=_encode_lists(user_neighbors),
    )


def encode_cluster_lists(first_cluster: int, top_items: NeighborLists) -> Arrays:
    lists = _encode_lists(_normalize_lists(top_items, MAX_ROW_LENGTH))
    return _name_tables(first_cluster, len(top_items.offsets) - 1, cluster_lists=lists)


def encode_common(
    *,
    user_boundaries: ArrayLike,
    item_boundaries: ArrayLike,
    cluster_count: int,
    branch_count: int,
    popular: NeighborLists,
    hot_items: NDArray[np.uint32],
    hot_lists: NeighborLists,
) -> Arrays:
    """Encode what every server needs. The boundaries are each shard's first index, then the node count."""
    item_boundaries = np.asarray(item_boundaries, np.int64)
    if item_boundaries[-1] > MAX_ITEM_COUNT:
        raise InvalidInputError(f"item_count must be at most {MAX_ITEM_COUNT}, got {item_boundaries[-1]}")
    hot_rows = _encode_lists(hot_lists)
    return {
        "format_version": np.array([FORMAT_VERSION]),
        "user_boundaries": np.asarray(user_boundaries, np.int64),
        "item_boundaries": item_boundaries,
        "cluster_shape": np.array([cluster_count, branch_count], np.int64),
        "popular": _encode_lists(_normalize_lists(popular, FUSED_POPULAR_LENGTH))["data"],
        "hot_items": hot_items.astype(np.uint32),
        "hot_offsets": hot_rows["offsets"],
        "hot_data": hot_rows["data"],
    }


def _name_tables(first_index: int, row_count: int, **tables: Arrays) -> Arrays:
    arrays = {"format_version": np.array([FORMAT_VERSION])}
    for table_name, table in tables.items():
        arrays[f"{table_name}.range"] = np.array([0, row_count], np.int64) + int(first_index)
        arrays |= {f"{table_name}.{name}": array for name, array in table.items()}
    return arrays


def _freeze(array: ArrayLike, dtype: type) -> NDArray[Any]:
    """Return a read-only, contiguous view, so that a kernel has a single specialization."""
    view: NDArray[Any] = np.ascontiguousarray(array, dtype).view()
    view.flags.writeable = False
    return view


def _normalize_lists(lists: NeighborLists, prefix_length: int) -> NeighborLists:
    """Scale each row so that its first `prefix_length` weights sum to 1."""
    rows = np.repeat(np.arange(len(lists.offsets) - 1), np.diff(lists.offsets))
    totals = np.bincount(rows, lists.weights * (get_entry_positions(lists.offsets) < prefix_length))
    return lists._replace(weights=(lists.weights / np.where(totals == 0, 1, totals)[rows]).astype(np.float32))


@compile_entry
def _quantize_weights(
    offsets: NDArray[np.int64], weights: NDArray[np.float32], scales: NDArray[np.float32], levels: NDArray[np.uint8]
) -> None:
    for row in range(len(scales)):
        maximum, total = np.float32(0), np.float32(0)
        for entry in range(offsets[row], offsets[row + 1]):
            maximum = max(maximum, weights[entry])
            total += weights[entry]
        # A non-finite weight makes the scale NaN, which validation rejects.
        scales[row] = maximum / MAX_LEVEL**2 + (total - total)
        factor = MAX_LEVEL**2 / maximum if maximum > 0 else 0.0
        for entry in range(offsets[row], offsets[row + 1]):
            levels[entry] = max(1.0, np.sqrt(weights[entry] * factor) + 0.5)


@compile_entry
def _pack_rows(
    target: int,
    offsets: NDArray[np.int64],
    scales: NDArray[np.float32],
    indexes: NDArray[np.uint32],
    levels: NDArray[np.uint8],
) -> None:
    for row in range(len(scales)):
        header = view_struct(target, ROW_HEADER)
        header.scale, header.length = scales[row], offsets[row + 1] - offsets[row]
        target += ROW_HEADER_SIZE
        for entry in range(offsets[row], offsets[row + 1]):
            store_u32(target, indexes[entry])
            store_u8(target + LEVEL_OFFSET, levels[entry])
            target += ENTRY_SIZE


def _encode_rows(
    offsets: NDArray[np.int64], scales: NDArray[np.float32], indexes: NDArray[np.uint32], levels: NDArray[np.uint8]
) -> Arrays:
    lengths = np.diff(offsets)
    if lengths.max(initial=0) > MAX_ROW_LENGTH:
        raise InvalidInputError(f"a list's length must be at most {MAX_ROW_LENGTH}, got {lengths.max()}")
    byte_offsets = compute_offsets(ROW_HEADER_SIZE + ENTRY_SIZE * lengths)
    data = np.zeros(byte_offsets[-1] + ROW_PADDING, np.uint8)
    _pack_rows(get_address(data.data), _freeze(offsets, np.int64), scales, _freeze(indexes, np.uint32), levels)
    return {"offsets": byte_offsets, "data": data}


def _encode_lists(lists: NeighborLists) -> Arrays:
    scales, levels = np.empty(len(lists.offsets) - 1, np.float32), np.empty(len(lists.indexes), np.uint8)
    _quantize_weights(_freeze(lists.offsets, np.int64), _freeze(lists.weights, np.float32), scales, levels)
    return _encode_rows(lists.offsets, scales, lists.indexes, levels)


def _encode_histories(histories: Histories) -> Arrays:
    lengths = np.diff(histories.offsets)
    kept = (
        get_entry_positions(histories.offsets) < HISTORY_LIMIT
        if lengths.max(initial=0) > HISTORY_LIMIT
        else slice(None)
    )
    offsets = compute_offsets(np.minimum(lengths, HISTORY_LIMIT))
    is_tied = np.diff(histories.timestamps[kept], append=0) == 0
    is_tied[offsets[1:][lengths > 0] - 1] = False
    levels = compute_seed_levels(histories.weights[kept]) | (is_tied * np.uint8(TIE_FLAG))
    return _encode_rows(offsets, np.zeros(len(lengths), np.float32), histories.items[kept], levels)


@compile_entry
def _pack_cells(cells: int, cell_size: int, offsets: NDArray[np.int64], data: int) -> None:
    overflow = cells + cell_size * (len(offsets) - 1)
    for row in range(len(offsets) - 1):
        cell, length = cells + cell_size * row, offsets[row + 1] - offsets[row]
        if TEXT_HEADER_SIZE + length <= cell_size:
            write_text(cell, data + offsets[row], length)
        else:
            store_i64(cell, (overflow - cell) << 16)
            overflow = write_text(overflow, data + offsets[row], length)


def _encode_ids(ids: Rows, codes: NDArray[np.uint32]) -> Arrays:
    if ids.row_count == 0:
        return {}
    hashes = hash_rows(ids, 0)
    if np.any(hashes[1:] < hashes[:-1]):
        raise InvalidInputError("ids must be ordered by hash")
    sizes = TEXT_HEADER_SIZE + np.diff(ids.offsets)
    cell_size = -(-int(np.quantile(sizes, _INLINE_ID_SHARE)) // COPY_SIZE) * COPY_SIZE
    cells = np.zeros(cell_size * ids.row_count + sizes[sizes > cell_size].sum() + COPY_SIZE, np.uint8)
    _pack_cells(get_address(cells.data), cell_size, _freeze(ids.offsets, np.int64), get_address(ids.data.data))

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
