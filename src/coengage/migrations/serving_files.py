"""Converts the arrays of a serving file of an earlier format version when it is loaded.

Release 0.4.0 wrote version 2, 0.5.0 version 4, and 0.5.1 version 6. Each conversion changes one file's arrays in place,
and skips the tables that the file doesn't have.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import CorruptFileError
from coengage.index.formats import FORMAT_VERSION, FUSED_POPULAR_LENGTH
from coengage.migrations.history_rows import VERSION_2_HISTORY_LIMIT, convert_histories, convert_version_2_histories
from coengage.migrations.id_tables import convert_id_tables
from coengage.migrations.list_tables import convert_list_tables, decode_old_list

FileArrays = dict[str, NDArray[Any]]


def _convert_version_2(arrays: FileArrays, common: Arrays) -> None:
    if "popular" in arrays:
        items, weights = decode_old_list(arrays.pop("popular"))
        arrays |= {"popular_items": items, "popular_weights": weights[:FUSED_POPULAR_LENGTH]}
        arrays["history_limit"] = np.array([VERSION_2_HISTORY_LIMIT])


# In order: the format versions to which a conversion applies, and the conversion.
_CONVERSIONS: list[tuple[range, Callable[[FileArrays, Arrays], None]]] = [
    (range(2, 3), _convert_version_2),
    (range(2, 3), convert_version_2_histories),
    (range(4, 7), convert_histories),
    (range(2, 7), convert_id_tables),
    (range(2, 7), convert_list_tables),
]


def convert_file(name: str, arrays: FileArrays, common: Arrays) -> None:
    """`common` is the file with the common arrays. Conversions read only those that none of them changes."""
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
