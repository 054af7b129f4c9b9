"""The event field `value`: its 16-bit code in the aggregates, and its effect on an event's weight."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

NO_VALUE = 0
_CODE_SHIFT = 15  # A code is 1 plus the exponent and 8 mantissa bits of a float32, so codes are ordered like values.
_MIN_FACTOR, MAX_FACTOR = 1 / 64, 16


def encode_values(events: pa.Table) -> NDArray[np.uint16]:
    if "value" not in events.schema.names:
        return np.zeros(len(events), np.uint16)
    values = events["value"].to_numpy().astype(np.float32)
    return np.where(np.isnan(values), NO_VALUE, (values.view(np.uint32) >> _CODE_SHIFT) + 1).astype(np.uint16)


def decode_values(codes: NDArray[np.uint16]) -> NDArray[np.float64]:
    """NO_VALUE gives NaN."""
    return ((codes.astype(np.uint32) - np.uint32(1)) << _CODE_SHIFT).view(np.float32).astype(np.float64)


def append_values(events: pa.Table, codes: NDArray[np.uint16]) -> pa.Table:
    return events.append_column("value", pa.array(decode_values(codes), from_pandas=True)) if codes.any() else events


def count_value_codes(codes: NDArray[np.uint16]) -> dict[int, int]:
    """Return the number of values above 0, by code."""
    counts = np.bincount(codes[codes > NO_VALUE + 1])
    return dict(zip(np.flatnonzero(counts).tolist(), counts[counts > 0].tolist(), strict=True))


def compute_median_value(code_counts: Mapping[int, int]) -> float | None:
    if not code_counts:
        return None
    codes, counts = zip(*sorted(code_counts.items()), strict=True)
    totals = np.cumsum(counts)
    middle_indexes = np.searchsorted(totals, [(totals[-1] - 1) // 2, totals[-1] // 2], "right")
    return float(decode_values(np.array(codes, np.uint16)[middle_indexes]).mean())


def compute_value_factors(
    codes: NDArray[np.uint16],
    type_indexes: NDArray[np.integer[Any]],
    type_names: Sequence[str],
    median_values: Mapping[str, float | None],
) -> NDArray[np.float64]:
    """Return the factors of the events' weights. They are 1 for NO_VALUE. A type without a median has the median 1."""
    medians = np.array([median_values.get(name) or 1 for name in type_names], np.float64)[type_indexes]
    return np.nan_to_num(np.log2(1 + decode_values(codes) / medians), nan=1).clip(_MIN_FACTOR, MAX_FACTOR)
