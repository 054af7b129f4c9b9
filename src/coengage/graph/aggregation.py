"""Deduplicates one partition's events and aggregates them into weighted U-I edges."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import hash_ids, mix_bits
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.sorting import Integers, mark_run_starts, sort_lexically
from coengage.jit.compile import compile_kernel

UNLISTED_TYPE_WEIGHT = 1.0  # For logged events whose type was since removed from the configuration.
CHECKSUM_MODULUS = 1 << 64


class Vocabulary(NamedTuple):
    """Distinct IDs in index order: by hash, then by bytes."""

    ids: Rows
    hashes: NDArray[np.uint64]


class Histories(NamedTuple):
    """Each user's distinct items, newest first. Items with equal times are in pseudorandom order."""

    offsets: NDArray[np.int64]
    items: NDArray[np.uint32]
    weights: NDArray[np.float32]  # Summed over the pair's distinct events.
    timestamps: NDArray[np.int64]  # Unix milliseconds of the pair's latest event; 0 if unknown.


class Aggregate(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    histories: Histories  # Indexes into `users` and `items`.
    event_count: int
    event_checksum: int  # The sum of the distinct events' hashes, modulo CHECKSUM_MODULUS.


@compile_kernel()
def _mix_into(hashes: NDArray[np.uint64], values: NDArray[np.uint64]) -> None:
    for index in range(len(hashes)):
        hashes[index] = mix_bits(hashes[index] ^ values[index])


def hash_columns(seed: int, *columns: Integers) -> NDArray[np.uint64]:
    hashes = np.full(len(columns[0]), (seed + 1) * 0x9E3779B97F4A7C15 % CHECKSUM_MODULUS, np.uint64)
    for column in columns:
        _mix_into(hashes, column.astype(np.uint64))
    return hashes


def encode_ids(ids: pa.ChunkedArray) -> tuple[Vocabulary, NDArray[np.uint32]]:
    """Return the vocabulary of `ids` and the index of each. IDs are compared by their bytes."""
    encoded = ids.cast(pa.large_binary()).combine_chunks().dictionary_encode()
    hashes = hash_ids(encoded.dictionary)
    order = sort_lexically(hashes)
    if not mark_run_starts(hashes[order]).all():
        table = pa.table({"hash": hashes, "id": encoded.dictionary})
        order = pc.sort_indices(table, [("hash", "ascending"), ("id", "ascending")]).to_numpy()
    ranks = np.empty(len(order), np.uint32)
    ranks[order] = np.arange(len(order), dtype=np.uint32)
    return Vocabulary(Rows.from_arrow(encoded.dictionary.take(order)), hashes[order]), ranks[encoded.indices.to_numpy()]


def aggregate_events(events: pa.Table, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate `events` (LOGGED_EVENT_SCHEMA). The result does not depend on their order."""
    users, user_indexes = encode_ids(events["user_id"])
    items, item_indexes = encode_ids(events["item_id"])
    event_types = events["event_type"].unify_dictionaries().combine_chunks()
    types, type_ranks = encode_ids(pa.chunked_array([event_types.dictionary]))
    type_indexes = type_ranks[event_types.indices.to_numpy()]
    timestamps = events["timestamp"].to_numpy()
    times = np.clip(timestamps, 0, events["acknowledged_at"].to_numpy())

    order = sort_lexically(user_indexes, item_indexes, type_indexes, timestamps - timestamps.min(initial=0))
    columns = [column[order] for column in (user_indexes, item_indexes, type_indexes, timestamps)]
    event_starts = np.flatnonzero(mark_run_starts(*columns))
    user_indexes, item_indexes, type_indexes, timestamps = (column[event_starts] for column in columns)
    times = np.minimum.reduceat(times[order], event_starts)  # A retry must not make its event newer.

    pair_hashes = hash_columns(0, users.hashes[user_indexes], items.hashes[item_indexes])
    checksum = int(hash_columns(0, pair_hashes, types.hashes[type_indexes], timestamps).sum())
    type_weights = np.array(
        [event_weights.get(name.decode(), UNLISTED_TYPE_WEIGHT) for name in types.ids.to_arrow().to_pylist()]
    )

    starts = np.flatnonzero(mark_run_starts(user_indexes, item_indexes))
    weights = np.add.reduceat(type_weights[type_indexes], starts).clip(1e-6, 1e30).astype(np.float32)
    times = np.maximum.reduceat(times, starts)
    order = sort_lexically(user_indexes[starts], times.max(initial=0) - times, pair_hashes[starts] >> 40)
    offsets = compute_offsets(np.bincount(user_indexes[starts]))
    histories = Histories(offsets, item_indexes[starts[order]], weights[order], times[order])
    return Aggregate(users, items, histories, len(event_starts), checksum)
