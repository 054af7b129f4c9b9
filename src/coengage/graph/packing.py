"""Byte formats of neighbor lists that are stored or sent between workers."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import NeighborLists, Rows, compute_offsets

# A stored weight is a positive float32 without its lowest SCORE_SHIFT bits: relative error below 0.4%.
SCORE_SHIFT = 15
STORED_ENTRY = np.dtype([("index", "<u4"), ("score", "<u2")])

# The right operand of a sparse product holds weights in (0, 1] as logarithmic codes: relative error below 4.5%.
OPERAND_ENTRY = np.dtype([("index", "<u4"), ("code", "u1")])
TIMED_OPERAND_ENTRY = np.dtype([("index", "<u4"), ("code", "u1"), ("time_step", "u1")])
_CODES_PER_OCTAVE = 8
CODE_WEIGHTS = np.exp2(-np.arange(256) / _CODES_PER_OCTAVE).astype(np.float32)


def pack_lists(lists: NeighborLists) -> Rows:
    entries = np.empty(len(lists.indexes), STORED_ENTRY)
    entries["index"], entries["score"] = lists.indexes, lists.weights.view(np.uint32) >> SCORE_SHIFT
    return Rows(lists.offsets * entries.itemsize, entries.view(np.uint8))


def unpack_lists(rows: Rows) -> NeighborLists:
    entries = rows.data.view(STORED_ENTRY)
    weights = np.left_shift(entries["score"], SCORE_SHIFT, dtype=np.uint32).view(np.float32)
    return NeighborLists(rows.offsets // entries.itemsize, entries["index"].copy(), weights)


def pack_operand(lists: NeighborLists, time_steps: NDArray[np.uint8] | None = None) -> Rows:
    """Pack the right operand of a sparse product. `time_steps` holds each entry's distance from the previous one."""
    entries = np.empty(len(lists.indexes), OPERAND_ENTRY if time_steps is None else TIMED_OPERAND_ENTRY)
    codes = lists.weights.clip(CODE_WEIGHTS[-1], 1)
    np.log2(codes, out=codes)
    codes *= -_CODES_PER_OCTAVE
    entries["index"], entries["code"] = lists.indexes, np.rint(codes, out=codes)
    if time_steps is not None:
        entries["time_step"] = time_steps
    return Rows(lists.offsets * entries.itemsize, entries.view(np.uint8))


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    if len(parts) <= 1:
        return parts[0] if parts else Rows.from_buffers([])
    lengths = np.concatenate([np.diff(part.offsets) for part in parts])
    return Rows(compute_offsets(lengths), np.concatenate([part.data for part in parts]))
