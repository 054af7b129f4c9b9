"""The rule by which user deletions remove events. See journal/decisions/log/user-deletion.md.

A deletion outlives its user's ID as a tombstone: a keyed BLAKE2b hash of the ID, with the deletion's offset and time.
A 32-bit fingerprint, which is much cheaper to compute, selects the few events whose IDs need that hash.
"""

import hashlib
import secrets
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.ids import hash_ids
from coengage.core.rows import compute_offsets
from coengage.events.checksum import hash_events
from coengage.log.format.records import AMENDMENT_CUTOFF, NO_CUTOFF, USER_HASH_SIZE, replace_column, unite_future_events

_HASH_KEY_SIZE = 32
_TOMBSTONE_COLUMNS = [
    "user_hash",
    "fingerprint",
    "cutoff_ms",
    "future_hashes",
    "max_timestamp",
    "offset",
    "acknowledged_at",
]
_RUN_SIZE_RATIO = 16


def generate_hash_key() -> bytes:
    return secrets.token_bytes(_HASH_KEY_SIZE)


def create_deletions(user_ids: Sequence[str] | pa.ChunkedArray, hash_key: bytes) -> pa.Table:
    """Return deletion records without the columns that a commit adds."""
    ids = user_ids.combine_chunks() if isinstance(user_ids, pa.ChunkedArray) else pa.array(user_ids, pa.string())
    hashes = {"user_hash": _compute_hashes(ids, hash_key), "fingerprint": _compute_fingerprints(ids, hash_key)}
    future_events = {"future_hashes": pa.repeat(b"", len(ids)), "max_timestamp": pa.repeat(0, len(ids))}
    return pa.table({"user_id": ids, **hashes, "cutoff_ms": np.full(len(ids), NO_CUTOFF), **future_events})


def add_future_events(deletions: pa.Table, events: pa.Table, hash_key: bytes) -> pa.Table:
    """Make `deletions` remove all later copies of their users' `events`, whose timestamps would let them count."""
    if not events:
        return deletions
    sources = {
        "user_hash": _compute_hashes(events["user_id"].combine_chunks(), hash_key),
        "future_hashes": pa.array(_hash_future_events(events)).view(pa.binary(4)).cast(pa.binary()),
        "max_timestamp": events["timestamp"],
    }
    return unite_future_events(deletions, pa.concat_tables([pa.table(sources), deletions.select(list(sources))]))


def create_amendments(deletions: pa.Table) -> pa.Table:
    """Return a record for each of the saved `deletions`, which removes nothing until it lists events."""
    constants = {"user_id": "", "cutoff_ms": AMENDMENT_CUTOFF, "future_hashes": b"", "max_timestamp": 0}
    columns = {name: pa.repeat(value, len(deletions)) for name, value in constants.items()}
    return pa.table(columns | {name: deletions[name] for name in ("user_hash", "fingerprint", "slot")})


def limit_to_listed_events(deletions: pa.Table, after_offset: int) -> pa.Table:
    """Make the `deletions` above `after_offset` remove only the events whose copies they would also remove."""
    offsets = deletions["offset"]
    return replace_column(deletions, "offset", pc.if_else(pc.greater(offsets, after_offset), 0, offsets))


def erase_user_ids(deletions: pa.Table, up_to_offset: int) -> pa.Table:
    user_ids = pc.if_else(pc.greater(deletions["offset"], up_to_offset), deletions["user_id"], "")
    return replace_column(deletions, "user_id", user_ids)


class Tombstones:
    """An index of deletions. A shallow copy is independent of the original."""

    def __init__(self, hash_key: bytes, deletions: pa.Table | None = None) -> None:
        self.hash_key = hash_key
        # Each run is sorted by fingerprint, and is at least _RUN_SIZE_RATIO times as long as the next.
        self._runs: list[pa.Table] = []
        if deletions is not None:
            self.add_deletions(deletions)

    def add_deletions(self, deletions: pa.Table) -> None:
        if deletions.num_rows == 0:
            return
        runs, new_run = list(self._runs), deletions.select(_TOMBSTONE_COLUMNS)
        while runs and len(runs[-1]) < _RUN_SIZE_RATIO * len(new_run):
            new_run = pa.concat_tables([runs.pop(), new_run])
        self._runs = [*runs, new_run.take(np.argsort(new_run["fingerprint"].to_numpy())).combine_chunks()]

    def remove_deleted(self, events: pa.Table) -> pa.Table:
        """Keep a deleted user's event only if it follows the deletion by offset and timestamp, and is no copy."""
        runs = self._runs
        if not runs or events.num_rows == 0:
            return events
        fingerprints = _compute_fingerprints(events["user_id"], self.hash_key)
        is_kept = np.ones(len(events), np.bool_)
        for run in runs:
            event_indexes, run_indexes = _join_sorted(fingerprints, run["fingerprint"].to_numpy())
            if len(event_indexes):
                is_kept[event_indexes[self._match_pairs(events.take(event_indexes), run, run_indexes)]] = False
        return events if is_kept.all() else events.filter(is_kept)

    def _match_pairs(self, events: pa.Table, run: pa.Table, run_indexes: NDArray[np.intp]) -> NDArray[np.intp]:
        """Return the indexes at which the deletion in `run_indexes` removes the event."""
        deletions = run.drop_columns("future_hashes").take(run_indexes)
        cutoffs = deletions["cutoff_ms"].to_numpy()
        has_cutoff = cutoffs != NO_CUTOFF
        is_saved_later = events["offset"].to_numpy() > deletions["offset"].to_numpy()
        is_saved_later |= has_cutoff & (events["acknowledged_at"].to_numpy() > cutoffs)
        deletion_times = np.where(has_cutoff, cutoffs, deletions["acknowledged_at"].to_numpy())
        timestamps = events["timestamp"].to_numpy()  # UNKNOWN_TIMESTAMP is 0, so it is never later.
        is_new = timestamps > deletion_times
        if "is_legacy" in events.column_names:
            is_new |= events["is_legacy"].to_numpy()
        if "item_id" in events.column_names:  # Otherwise each row stands for all of a user's events.
            candidates = np.flatnonzero(is_saved_later & is_new & (timestamps <= deletions["max_timestamp"].to_numpy()))
            if len(candidates):
                is_new[candidates] = ~_find_copies(
                    events.take(candidates), run["future_hashes"], run_indexes[candidates]
                )
        indexes = np.flatnonzero(~(is_saved_later & is_new))
        hashes = _compute_hashes(events["user_id"].take(indexes).combine_chunks(), self.hash_key)
        return indexes[pc.equal(deletions["user_hash"].take(indexes), hashes).to_numpy()]


def _hash_future_events(events: pa.Table) -> NDArray[np.uint32]:
    return hash_events(events).astype(np.uint32)  # Enough among one user's events, and too short to identify one.


def _find_copies(events: pa.Table, future_hashes: pa.ChunkedArray, indexes: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Return whether each event is listed in the element of `future_hashes` at its element of `indexes`."""
    listed = {
        index: set(np.frombuffer(future_hashes[index].as_py(), np.uint32).tolist()) for index in set(indexes.tolist())
    }
    pairs = zip(_hash_future_events(events).tolist(), indexes.tolist(), strict=True)
    return np.array([event_hash in listed[index] for event_hash, index in pairs])


def _compute_hashes(user_ids: pa.Array, hash_key: bytes) -> pa.Array:
    encoded_ids = user_ids.cast(pa.binary()).dictionary_encode()
    digests = [
        hashlib.blake2b(user_id, digest_size=USER_HASH_SIZE, key=hash_key).digest()
        for user_id in encoded_ids.dictionary.to_pylist()
    ]
    return pa.array(digests, pa.binary(USER_HASH_SIZE)).take(encoded_ids.indices)


def _compute_fingerprints(user_ids: pa.Array | pa.ChunkedArray, hash_key: bytes) -> NDArray[np.uint32]:
    seed = int.from_bytes(hashlib.blake2b(digest_size=4, key=hash_key).digest(), "little") >> 1
    return hash_ids(user_ids, seed).astype(np.uint32)


def _join_sorted(
    values: NDArray[np.uint32], sorted_values: NDArray[np.uint32]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the indexes in `values` and in `sorted_values` of every pair of equal elements."""
    order = values.argsort()  # Ascending searches hit the cache, and take a third of the time.
    values = values[order]
    starts = sorted_values.searchsorted(values)
    indexes = np.flatnonzero(sorted_values.take(starts, mode="clip") == values)
    match_counts = sorted_values.searchsorted(values[indexes], "right") - starts[indexes]
    pair_offsets = compute_offsets(match_counts)
    sorted_indexes = (starts[indexes] - pair_offsets[:-1]).repeat(match_counts) + np.arange(pair_offsets[-1])
    return order[indexes].repeat(match_counts), sorted_indexes
