"""Encoders of serving files (see formats.py). Each returns the arrays of one file."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.ids import get_slots, hash_rows
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.core.slots import SLOT_BITS
from coengage.graph.aggregation import EventFingerprints, Histories
from coengage.graph.float_math import compute_log1p
from coengage.index.formats import (
    CLUSTER_BITS,
    CLUSTER_MASK,
    CODE_COUNT,
    FORMAT_VERSION,
    FUSED_POPULAR_LENGTH,
    ITEM_COUNTS_NAME,
    LARGE_DEGREE,
    MAX_ITEM_COUNT,
    NO_INDEX,
    ItemCounts,
)
from coengage.index.histories import create_history_entries, encode_histories
from coengage.index.id_cells import encode_cells, get_cell_format
from coengage.index.lists import encode_lists
from coengage.jit.memory import CACHE_LINE_SIZE

VIRAL_DEGREE = 100_000  # An item with more engagers says nothing about a new user's cluster.
_MIN_IDS_PER_BUCKET = 2


def encode_item_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32], degrees: NDArray[np.uint32]) -> Arrays:
    clusters = np.where(degrees > VIRAL_DEGREE, np.uint32(NO_INDEX), codes)
    return name_tables(first_index, ids.row_count, item_ids=encode_id_table(ids) | encode_item_codes(clusters, degrees))


def encode_item_codes(clusters: NDArray[np.uint32], degrees: NDArray[np.uint32]) -> dict[str, NDArray[Any]]:
    words = np.minimum(degrees, LARGE_DEGREE).astype(np.uint32) << CLUSTER_BITS | clusters & CLUSTER_MASK
    rows = np.flatnonzero(degrees >= LARGE_DEGREE).astype(np.uint32)
    return {"codes": words[:, None], "large_degree_rows": rows, "large_degrees": degrees[rows].astype(np.uint32)}


def encode_item_lists(
    first_index: int, neighbors: NeighborLists, item_count: int, pruned_shares: NDArray[np.float32] | None = None
) -> Arrays:
    table = encode_lists(neighbors, item_count, pruned_shares)
    return name_tables(first_index, len(neighbors.offsets) - 1, item_lists=table)


def encode_item_counts(indexes: range, counts: ItemCounts) -> Arrays:
    return name_tables(indexes.start, len(indexes), **{ITEM_COUNTS_NAME: counts._asdict()})


def encode_user_ids(first_index: int, ids: Rows, codes: NDArray[np.uint32]) -> Arrays:
    table = encode_id_table(ids) | {"codes": np.ascontiguousarray(codes[:, :CODE_COUNT], np.uint32)}
    return name_tables(first_index, ids.row_count, user_ids=table)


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
    entries = create_history_entries(offsets, items, compute_log1p(weights / weight_unit), times_ms, type_masks)
    return name_tables(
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
    return name_tables(first_cluster, cluster_count, cluster_lists=encode_lists(lists, item_count))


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


def name_tables(first_index: int, row_count: int, **tables: Arrays) -> Arrays:
    arrays = {"format_version": np.array([FORMAT_VERSION])}
    for table_name, table in tables.items():
        arrays[f"{table_name}.range"] = np.array([0, row_count], np.int64) + int(first_index)
        arrays |= {f"{table_name}.{name}": array for name, array in table.items()}
    return arrays


def encode_id_table(ids: Rows) -> dict[str, NDArray[Any]]:
    """Return the arrays of an ID table, except those of the codes."""
    if ids.row_count == 0:
        return {}
    hashes = hash_rows(ids, 0)
    if np.any(hashes[1:] < hashes[:-1]):
        raise InvalidInputError("ids must be ordered by hash")
    table = encode_cells(ids)
    ids_per_bucket = max(CACHE_LINE_SIZE // get_cell_format(table).cell_size, _MIN_IDS_PER_BUCKET)
    first_slot, last_slot = get_slots(hashes[[0, -1]]).tolist()
    slot_count = last_slot - first_slot + 1
    buckets_per_slot = ids.row_count // (slot_count * ids_per_bucket) + 1
    fractions = (hashes >> np.uint64(32)).astype(np.int64) - (first_slot << (32 - SLOT_BITS))
    buckets = (fractions * buckets_per_slot) >> (32 - SLOT_BITS)
    return {
        **table,
        "slots": np.array([first_slot, slot_count], np.int64),
        "directory": compute_offsets(np.bincount(buckets, minlength=slot_count * buckets_per_slot)).astype(np.uint32),
    }
