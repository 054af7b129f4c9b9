"""Order-independent checksums of events. Segment descriptors store them, so the hash must never change."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.ids import hash_ids, mix_bits
from coengage.jit.compile import compile_kernel

CHECKSUM_MODULUS = 1 << 64  # A checksum is the sum of the events' hashes, modulo this.


@compile_kernel()
def _mix_into(hashes: NDArray[np.uint64], values: NDArray[np.uint64]) -> None:
    for index in range(len(hashes)):
        hashes[index] = mix_bits(hashes[index] ^ values[index])


def get_initial_hash(seed: int) -> np.uint64:
    return np.uint64((seed + 1) * 0x9E3779B97F4A7C15 % CHECKSUM_MODULUS)


def hash_columns(seed: int, *columns: NDArray[np.integer[Any]]) -> NDArray[np.uint64]:
    hashes = np.full(len(columns[0]), get_initial_hash(seed))
    for column in columns:
        _mix_into(hashes, column.astype(np.uint64))
    return hashes


def hash_events(events: pa.Table) -> NDArray[np.uint64]:
    """Return the hash of each row's user, item, type and timestamp."""
    types = events["event_type"].unify_dictionaries().combine_chunks()
    pair_hashes = hash_columns(0, hash_ids(events["user_id"]), hash_ids(events["item_id"]))
    type_hashes = hash_ids(types.dictionary)[types.indices.to_numpy()]
    return hash_columns(0, pair_hashes, type_hashes, events["timestamp"].to_numpy())


def format_checksum(hash_sum: int) -> str:
    return f"{hash_sum % CHECKSUM_MODULUS:016x}"
