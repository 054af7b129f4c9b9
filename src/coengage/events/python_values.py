"""Lossless conversion between Python values and Arrow arrays."""

import contextlib
import datetime
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import format_id, format_value, is_fractional, is_missing, is_time
from coengage.events.invalid_rows import reject_rows
from coengage.events.schema import ID_FIELDS

EXACT_FLOAT_LIMITS = {16: 2.0**11, 32: 2.0**24, 64: 2.0**53}  # By bit width. Larger integers may be rounded.
LIST_TYPES = (list, tuple, set, frozenset, np.ndarray)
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


def convert_to_python(array: pa.Array | pa.ChunkedArray) -> list[Any]:
    """Return Python values. A float32 keeps its type, whose limit on exact integers is lower."""
    values = array.to_pylist(maps_as_pydicts="lossy")
    return [_restore_floats(value, array.type) for value in values] if "float" in str(array.type) else values


def _restore_floats(value: Any, value_type: pa.DataType) -> Any:
    if isinstance(value, list) and hasattr(value_type, "value_type"):
        return [_restore_floats(element, value_type.value_type) for element in value]
    if value and pa.types.is_struct(value_type):
        return {field.name: _restore_floats(value[field.name], field.type) for field in value_type}
    return np.float32(value) if value and value_type == pa.float32() else value


def _convert_to_text(value: object, field: str) -> str | None:
    if isinstance(value, str | int):
        return format_id(value)
    if is_missing(value):
        return None
    if field == "value" and isinstance(value, datetime.timedelta):
        return str(value.total_seconds())
    if field == "value" and is_fractional(value):  # It need not be exact.
        return str(value)
    if field not in ID_FIELDS and (
        is_time(value) or (isinstance(value, float) and abs(value) >= EXACT_FLOAT_LIMITS[64])
    ):
        return str(value)
    if is_fractional(value) and ("." not in (text := format_value(value)) or field not in ID_FIELDS):
        return text
    return format_id(value)
