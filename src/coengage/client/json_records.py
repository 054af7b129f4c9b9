"""Conversion of Python records to the JSON that a server reads as the full client reads the records."""

import datetime
import math
import numbers
from collections.abc import Mapping
from typing import Any

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import (
    format_name,
    format_value,
    is_fractional,
    is_list,
    is_missing,
    is_time,
    normalize_name,
)

_UNSUPPORTED: object = {}  # A server refuses an object in a field, naming the row, and ignores one elsewhere.
_ID_NAMES = ("userid", "itemid")


def convert_event(event: Mapping[Any, object]) -> dict[str, object]:
    return {format_name(key): _convert_field(key, value) for key, value in event.items()}


def convert_item(item: Mapping[Any, object]) -> dict[str, object]:
    return {
        format_name(key): _convert_field(key, value) if key == "item_id" else _convert_attribute(value)
        for key, value in item.items()
    }


def _convert_field(key: object, value: Any) -> object:
    if is_missing(value):
        return None
    if isinstance(value, datetime.timedelta):
        return _UNSUPPORTED if normalize_name(key) in (*_ID_NAMES, "timestamp") else value.total_seconds()
    if is_time(value) and normalize_name(key) in _ID_NAMES:
        return _UNSUPPORTED
    if type(value) is int:
        return value
    if type(value).__name__ in ("bool", "bool_"):  # Of Python or NumPy.
        return bool(value)
    if isinstance(value, float) and math.isfinite(value):
        return float(value)
    text = _convert_attribute(value)
    if isinstance(text, str) and (isinstance(value, numbers.Integral) or is_fractional(value)):
        # Only a number is refused as a fractional ID, and only text can be an ID of over 64 bits.
        return float(text) if "." in text else int(text) if abs(int(text)) < 2**63 else text
    return text


def _convert_attribute(value: Any) -> object:
    try:
        return list(map(format_value, value)) if is_list(value) else format_value(value)
    except InvalidInputError:
        return _UNSUPPORTED
