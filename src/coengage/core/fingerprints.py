"""The fingerprints by which a server recognizes the retry of an event."""

import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray


def compute_fingerprints(
    item_hashes: NDArray[np.uint64],
    type_names: Sequence[str],
    types: NDArray[np.integer],
    timestamps: NDArray[np.int64],
) -> NDArray[np.uint32]:
    """Return 32 bits per event, which are distinct for one item and type within 49 days. Serving files store some."""
    type_hashes = np.array([zlib.crc32(name.encode()) for name in type_names], np.uint32)
    return item_hashes.astype(np.uint32) + type_hashes[types] + timestamps.astype(np.uint32)
