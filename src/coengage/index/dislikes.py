"""The serving files of dislikes. They have hashes and no indexes, because the graph may lack the users and items."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.index.formats import FORMAT_VERSION


class Dislikes(NamedTuple):
    user_hashes: NDArray[np.uint64]
    lengths: NDArray[np.uint32]  # By user.
    fingerprints: NDArray[np.uint32]  # Of each user's items, from the oldest dislike.


def get_item_fingerprints(item_hashes: NDArray[np.uint64]) -> NDArray[np.uint32]:
    return (item_hashes >> np.uint64(32)).astype(np.uint32)


def encode_dislikes(dislikes: Dislikes) -> Arrays:
    arrays = {f"dislikes.{name}": column for name, column in dislikes._asdict().items()}
    return {"format_version": np.array([FORMAT_VERSION]), **arrays}


def list_dislikes(files: Iterable[Arrays]) -> list[Dislikes]:
    names = [f"dislikes.{name}" for name in Dislikes._fields]
    return [Dislikes._make(arrays[name] for name in names) for arrays in files if names[0] in arrays]


def check_dislikes(files: Iterable[Arrays]) -> None:
    for user_hashes, lengths, fingerprints in list_dislikes(files):
        has_types = user_hashes.dtype == np.uint64 and lengths.dtype == fingerprints.dtype == np.uint32
        if not has_types or user_hashes.shape != lengths.shape or fingerprints.shape != (lengths.sum(),):
            raise ValueError("dislikes has a wrong type or length")
