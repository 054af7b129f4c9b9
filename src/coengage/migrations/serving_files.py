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
from coengage.core.rows import Rows, compute_offsets
from coengage.index.encoders import encode_hot_lists
from coengage.index.formats import FORMAT_VERSION, FUSED_POPULAR_LENGTH
from coengage.index.histories import create_history_entries, encode_histories
from coengage.index.lists import LIST_HEADER_SIZE, WIDE_INDEX_BITS, decode_list

FileArrays = dict[str, NDArray[Any]]

VERSION_2_HISTORY_LIMIT = 1000
_ENTRY = np.dtype([("item", "<u4"), ("level", "u1")])
_TIE_FLAG = 0x80  # The next, older entry has the same timestamp.
_LEVELS_PER_STRENGTH = 24


def _convert_histories(offsets: NDArray[np.int64], data: NDArray[np.uint8]) -> Arrays:
    """Version 2 has an order but no times or types, so entries get times within the first second of 1970."""
    is_entry = np.ones(offsets[-1], np.bool_)
    is_entry[offsets[:-1, None] + np.arange(LIST_HEADER_SIZE)] = False
    entries, lengths = data[: offsets[-1]][is_entry].view(_ENTRY), (np.diff(offsets) - LIST_HEADER_SIZE) // 5
    starts, time_steps = compute_offsets(lengths), compute_offsets(entries["level"] < _TIE_FLAG)
    times_ms = 999 + np.repeat(time_steps[starts[:-1]], lengths) - time_steps[:-1]
    strengths = entries["level"] % _TIE_FLAG / np.float32(_LEVELS_PER_STRENGTH)
    engaged = create_history_entries(starts, entries["item"], strengths, times_ms, np.full(len(entries), 0xFF))
    full_count = np.count_nonzero(lengths >= VERSION_2_HISTORY_LIMIT)
    return {**encode_histories(engaged), "items": entries["item"], "full_count": np.array([full_count])}


def _convert_version_2(arrays: FileArrays, common: Arrays) -> None:
    if "histories.data" in arrays:
        histories = _convert_histories(arrays["histories.offsets"], arrays["histories.data"])
        arrays |= {f"histories.{name}": array for name, array in histories.items()}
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
