"""Converts the history rows of format versions 2 to 6. All their items up to HISTORY_LIMIT keep a detail."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import compute_offsets
from coengage.index.formats import ROW_PADDING
from coengage.index.histories import (
    HISTORY_HEADER_SIZE,
    HISTORY_LIMIT,
    WORD_SIZE,
    HistoryHeader,
    create_history_entries,
    encode_histories,
)
from coengage.jit.compile import compile_kernel
from coengage.jit.types import get_field_offset

VERSION_2_HISTORY_LIMIT = 1000
_VERSION_2_HEADER_SIZE = 6
_VERSION_2_ENTRY = np.dtype([("item", "<u4"), ("level", "u1")])
_VERSION_2_TIE_FLAG = 0x80  # The next, older entry has the same timestamp.
_VERSION_2_LEVELS_PER_STRENGTH = 24
_HEADER_LENGTH = HISTORY_HEADER_SIZE // WORD_SIZE  # In words, in all versions from 4.
_COUNTS_FLAG = 1 << 31


def _mark_truncated(histories: Arrays, is_truncated: NDArray[np.bool_]) -> None:
    histories["data"][histories["offsets"][:-1] + get_field_offset(HistoryHeader, "is_truncated")] = is_truncated


def convert_version_2_histories(arrays: dict[str, NDArray[Any]], common: Arrays) -> None:
    """Version 2 has an order but no times or types, so entries get times within the first second of 1970."""
    if "histories.data" not in arrays:
        return
    offsets, data = arrays["histories.offsets"], arrays["histories.data"]
    is_entry = np.ones(offsets[-1], np.bool_)
    is_entry[offsets[:-1, None] + np.arange(_VERSION_2_HEADER_SIZE)] = False
    entries = data[: offsets[-1]][is_entry].view(_VERSION_2_ENTRY)
    lengths = (np.diff(offsets) - _VERSION_2_HEADER_SIZE) // _VERSION_2_ENTRY.itemsize
    starts, time_steps = compute_offsets(lengths), compute_offsets(entries["level"] < _VERSION_2_TIE_FLAG)
    times_ms = 999 + np.repeat(time_steps[starts[:-1]], lengths) - time_steps[:-1]
    strengths = entries["level"] % _VERSION_2_TIE_FLAG / np.float32(_VERSION_2_LEVELS_PER_STRENGTH)
    engaged = create_history_entries(starts, entries["item"], strengths, times_ms, np.full(len(entries), 0xFF))
    histories, is_truncated = encode_histories(engaged, HISTORY_LIMIT), lengths >= VERSION_2_HISTORY_LIMIT
    _mark_truncated(histories, is_truncated)
    table = {**histories, "items": entries["item"], "full_count": np.array([np.count_nonzero(is_truncated)])}
    arrays |= {f"histories.{name}": array for name, array in table.items()}


@compile_kernel(boundscheck=True)
def _convert_rows(words: NDArray[np.uint32], offsets: NDArray[np.int64], target: NDArray[np.uint32]) -> Any:
    """Return the offsets of the new rows in `target`, in words, and whether each row is truncated.

    After the newest time, an old header has 16 bits each for the length, the highest level, an unused field and the
    number of stored items, which their details follow. From version 5, an appendix has the number of items beyond
    HISTORY_LIMIT, the item and the detail of each, and all fingerprints. With _COUNTS_FLAG in that number, a length and
    as many pairs of words precede the fingerprints.
    """
    ends, is_truncated = np.zeros_like(offsets), np.zeros(len(offsets) - 1, np.bool_)
    for row in range(len(offsets) - 1):
        source, end = words[offsets[row] : offsets[row + 1]], ends[row] + _HEADER_LENGTH
        length, max_level, stored_count = source[1] & 0xFFFF, source[1] >> 16, source[2] >> 16
        items, appendix = source[_HEADER_LENGTH:], source[_HEADER_LENGTH + 2 * stored_count :]
        older_count, fingerprints = 0, appendix
        if len(appendix):
            older_count = appendix[0] & (_COUNTS_FLAG - 1)
            fingerprints = appendix[1 + 2 * older_count :]
            if appendix[0] & _COUNTS_FLAG:
                fingerprints = fingerprints[1 + 2 * fingerprints[0] :]
        target[end - 3], target[end - 2], target[end - 1] = source[0], length + older_count, length | max_level << 16
        parts = items[stored_count:][:length], items[:length], appendix[1::2][:older_count], fingerprints
        row_words = np.concatenate(parts)
        target[end : end + len(row_words)] = row_words
        ends[row + 1], is_truncated[row] = end + len(row_words), length >= HISTORY_LIMIT and len(appendix) == 0
    return ends, is_truncated


def convert_histories(arrays: dict[str, NDArray[Any]], common: Arrays) -> None:
    """Convert versions 4 to 6. The fingerprints of future timestamps are not marked, so all fingerprints stay."""
    if "histories.data" not in arrays:
        return
    words = arrays["histories.data"].view(np.uint32)
    target = np.zeros_like(words)
    ends, is_truncated = _convert_rows(words, arrays["histories.offsets"] // WORD_SIZE, target)
    histories = {"offsets": WORD_SIZE * ends, "data": target.view(np.uint8)[: WORD_SIZE * ends[-1] + ROW_PADDING]}
    _mark_truncated(histories, is_truncated)
    arrays |= {f"histories.{name}": array for name, array in histories.items()}
