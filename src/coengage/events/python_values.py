"""Lossless conversion of Python values to Arrow arrays."""

import contextlib
import datetime
import decimal
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import format_id
from coengage.events.invalid_rows import reject_rows
from coengage.events.schema import ID_FIELDS

MAX_EXACT_FLOAT = 2**53
LIST_TYPES = (list, tuple, set, np.ndarray)
_ARROW_TYPES = {str: pa.string(), int: pa.int64(), float: pa.float64()}


def convert_values(values: Sequence[object], field: str) -> pa.Array:
    """Mixed types become text, because Arrow would coerce them."""
    value_types = set(map(type, values)) - {type(None)}
    if not value_types:
        return pa.nulls(len(values))
    if len(value_types) == 1 and (arrow_type := _ARROW_TYPES.get(next(iter(value_types)))):
        with contextlib.suppress(OverflowError, UnicodeError):
            return pa.array(values, arrow_type, from_pandas=arrow_type == pa.float64())  # Turns NaN into null.
    texts, is_invalid = [], np.zeros(len(values), bool)
    for row, value in enumerate(values):
        try:
            texts.append(_convert_to_text(value, field))
        except InvalidInputError:
            is_invalid[row] = True
    advice = "name a nested field as parent.child, and write pandas tables with orient='records'" * (
        dict in value_types
    )
    reject_rows(is_invalid, field, "expected UTF-8 text or an exact integer", values, advice)
    return pa.array(texts, pa.string())


def _convert_to_text(value: object, field: str) -> str | None:
    if isinstance(value, float | decimal.Decimal | datetime.date | np.datetime64):
        if value != value:  # NaN and NaT mark missing values.
            return None
        if isinstance(value, float) and value.is_integer() and abs(value) < MAX_EXACT_FLOAT:
            return str(int(value))
        if field not in ID_FIELDS:
            return str(value)
    return None if value is None else format_id(value)
