"""Converts the arrays of a serving file of an earlier format version, in memory, when it is loaded.

Release 0.4.0 wrote version 2, 0.5.0 version 4, and 0.5.1 version 6. Each conversion changes one file's arrays in place,
and skips the tables that the file doesn't have.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import CorruptFileError
from coengage.core.rows import Rows
from coengage.index.encoders import encode_hot_lists
from coengage.index.formats import FORMAT_VERSION, FUSED_POPULAR_LENGTH
from coengage.index.lists import WIDE_INDEX_BITS, decode_list
from coengage.migrations.history_rows import VERSION_2_HISTORY_LIMIT, convert_histories, convert_version_2_histories

FileArrays = dict[str, NDArray[Any]]


def _convert_version_2(arrays: FileArrays, common: Arrays) -> None:
    if "popular" in arrays:
        items, weights = decode_list(arrays.pop("popular").data, 0, WIDE_INDEX_BITS)
        arrays |= {"popular_items": items, "popular_weights": weights[:FUSED_POPULAR_LENGTH].astype(np.float32)}
        arrays["history_limit"] = np.array([VERSION_2_HISTORY_LIMIT])
        arrays["index_bits"] = np.array([WIDE_INDEX_BITS, WIDE_INDEX_BITS])
        hot_items, hot_rows = arrays.pop("hot_items"), Rows(arrays.pop("hot_offsets"), arrays.pop("hot_data"))
        order = np.argsort(hot_items)
        arrays |= encode_hot_lists(range(arrays["item_boundaries"][-1]), hot_items[order], hot_rows.take(order))


# In order: the format versions to which a conversion applies, and the conversion.
_CONVERSIONS: list[tuple[range, Callable[[FileArrays, Arrays], None]]] = [
    (range(2, 3), _convert_version_2),
    (range(2, 3), convert_version_2_histories),
    (range(4, 7), convert_histories),
]


def convert_file(name: str, arrays: FileArrays, common: Arrays) -> None:
    """`common` is the file with the common arrays, which must be converted first."""
    format_version = arrays["format_version"].tolist() if "format_version" in arrays else None
    if format_version not in ([2], [4], [5], [6], [FORMAT_VERSION]):
        raise CorruptFileError(f"serving file {name} has {format_version=}, expected {FORMAT_VERSION}")
    for versions, convert in _CONVERSIONS:
        if arrays["format_version"][0] in versions:
            convert(arrays, common)
    arrays["format_version"] = np.array([FORMAT_VERSION])


def count_history_items(files: Sequence[Arrays], item_count: int) -> NDArray[np.uint32]:
    """Return how many histories of the converted `files` have each item, and then how many may be truncated."""
    counts = np.zeros(item_count + 1, np.uint32)
    for arrays in files:
        if "histories.items" in arrays:
            np.add.at(counts, arrays["histories.items"], np.uint32(1))
            counts[-1] += arrays["histories.full_count"][0]
    return counts
