"""The event field `value`: its 16-bit code in the aggregates, and its effect on an event's weight."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

NO_VALUE = 0
_CODE_SHIFT = 15  # A code is 1 plus the exponent and 8 mantissa bits of a float32, so codes are ordered like values.
_MIN_FACTOR, _MAX_FACTOR = 1 / 64, 16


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


def compute_median_value(codes: NDArray[np.uint16]) -> float | None:
    """Return the median of the values above 0, if there are any."""
    codes = codes[codes > NO_VALUE + 1]
    return float(np.median(decode_values(codes))) if len(codes) else None


def compute_value_factors(values: NDArray[np.float64], median_values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the factors of the events' weights. They are 1 for NaN, and don't depend on the values' unit."""
    return np.nan_to_num(np.log2(1 + values / median_values), nan=1).clip(_MIN_FACTOR, _MAX_FACTOR)
