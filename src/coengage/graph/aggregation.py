"""Deduplicates one partition's events and aggregates them into weighted U-I edges."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.config.events import get_type_mask
from coengage.core.ids import hash_ids, mix_bits
from coengage.core.rows import Rows, compute_offsets
from coengage.graph.influence import compute_influence
from coengage.graph.lists import repeat_weights
from coengage.graph.sorting import Integers, mark_run_starts, sort_lexically
from coengage.jit.compile import compile_kernel

_MIN_WEIGHT, _MAX_WEIGHT = 1e-30, 1e30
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
    # A bit for each type of the pair's events, by position in the sorted configured types. Later types share bit 7.
    event_types: NDArray[np.uint8] = np.empty(0, np.uint8)
    # The pair's weight in other users' candidates, in [0, 1]: that of its heaviest event relative to the heaviest
    # configured type, times the user's influence.
    strengths: NDArray[np.float32] = np.empty(0, np.float32)
    hashes: NDArray[np.uint32] = np.empty(0, np.uint32)  # Of both IDs, so that samples don't depend on other IDs.

    def select_entries(self, is_selected: NDArray[np.bool_]) -> "Histories":
        if is_selected.all():
            return self
        return Histories._make(
            [compute_offsets(is_selected)[self.offsets], *(field[is_selected] for field in self[1:])]
        )


class Aggregate(NamedTuple):
    users: Vocabulary
    items: Vocabulary
    histories: Histories  # Indexes into `users` and `items`.
    ignored_event_counts: dict[str, int]  # The distinct events of each type that is not configured.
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


def _remove_unlisted_types(events: pa.Table, type_names: list[str]) -> tuple[pa.Table, dict[str, int]]:
    """Return the events of `type_names`, and the number of distinct events of each other type."""
    if {name for chunk in events["event_type"].chunks for name in chunk.dictionary.to_pylist()}.issubset(type_names):
        return events, {}
    is_listed = pc.is_in(events["event_type"], pa.array(type_names, pa.string()))
    unlisted = events.filter(pc.invert(is_listed)).unify_dictionaries()
    distinct = unlisted.group_by(["user_id", "item_id", "event_type", "timestamp"], use_threads=False).aggregate([])
    counts = distinct["event_type"].value_counts().to_pylist()
    return events.filter(is_listed), {row["values"]: row["counts"] for row in counts}


def aggregate_events(events: pa.Table, event_weights: Mapping[str, float]) -> Aggregate:
    """Aggregate the `events` (LOGGED_EVENT_SCHEMA) whose type has a weight. Their order doesn't affect the result."""
    type_names = sorted(event_weights)
    events, ignored_event_counts = _remove_unlisted_types(events, type_names)
    users, user_indexes = encode_ids(events["user_id"])
    items, item_indexes = encode_ids(events["item_id"])
    event_types = events["event_type"].unify_dictionaries().combine_chunks()
    types, type_ranks = encode_ids(pa.chunked_array([event_types.dictionary]))
    type_indexes = type_ranks[event_types.indices.to_numpy()]
    timestamps = events["timestamp"].to_numpy()
    times = np.clip(timestamps, 0, events["acknowledged_at"].to_numpy())

    order = sort_lexically(user_indexes, item_indexes, type_indexes, timestamps - timestamps.min(initial=0))
    columns = [column[order] for column in (user_indexes, item_indexes, type_indexes, timestamps)]
    event_starts, times = np.flatnonzero(mark_run_starts(*columns)), times[order]
    if len(event_starts) < len(order):
        columns = [column[event_starts] for column in columns]
        times = np.minimum.reduceat(times, event_starts)  # A retry must not make its event newer.
    user_indexes, item_indexes, type_indexes, timestamps = columns

    pair_hashes = hash_columns(0, users.hashes[user_indexes], items.hashes[item_indexes])
    checksum = int(hash_columns(0, pair_hashes, types.hashes[type_indexes], timestamps).sum())
    names = [name.decode() for name in types.ids.to_arrow().to_pylist()]  # With unused values of the dictionary.
    positions = np.array([type_names.index(name) if name in event_weights else 0 for name in names], np.int64)
    type_weights = np.array([event_weights[name] for name in type_names])[positions]
    type_bits = np.array([get_type_mask(name, event_weights) for name in names], np.uint8)

    is_pair_start = mark_run_starts(user_indexes, item_indexes)
    starts, pairs = np.flatnonzero(is_pair_start), np.cumsum(is_pair_start) - 1

    def reduce_pairs(function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
        results = np.zeros(len(starts), values.dtype)
        function.at(results, pairs, values)  # `reduceat` is several times slower for short runs.
        return results

    pair_times, weights = reduce_pairs(np.maximum, times), type_weights[type_indexes]
    order = sort_lexically(user_indexes[starts], times.max(initial=0) - pair_times, pair_hashes[starts] >> 40)
    offsets = compute_offsets(np.bincount(user_indexes[starts]))
    influence = repeat_weights(compute_influence(offsets, np.append(starts, len(times))[offsets], times), offsets)
    strengths = (reduce_pairs(np.maximum, weights) / max(event_weights.values())).clip(_MIN_WEIGHT) * influence
    histories = Histories(
        offsets,
        item_indexes[starts[order]],
        reduce_pairs(np.add, weights).clip(_MIN_WEIGHT, _MAX_WEIGHT).astype(np.float32)[order],
        pair_times[order],
        reduce_pairs(np.bitwise_or, type_bits[type_indexes])[order],
        strengths.astype(np.float32)[order],
        pair_hashes[starts[order]].astype(np.uint32),
    )
    return Aggregate(users, items, histories, ignored_event_counts, len(event_starts), checksum)
