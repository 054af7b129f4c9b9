"""Conversion of Python records to the JSON that a server reads as the full client reads the records."""

import datetime
import math
import numbers
from collections.abc import Mapping
from typing import Any

from coengage.core.errors import InvalidInputError
from coengage.events.id_text import format_name, format_value, is_fractional, is_list, is_missing

_UNSUPPORTED: object = {}  # A server refuses an object in a field, naming the row, and ignores one elsewhere.


def convert_event(event: Mapping[Any, object]) -> dict[str, object]:
    return {format_name(key): _convert_field(value) for key, value in event.items()}


def convert_item(item: Mapping[Any, object]) -> dict[str, object]:
    return {
        format_name(key): _convert_field(value) if key == "item_id" else _convert_attribute(value)
        for key, value in item.items()
    }


def _convert_field(value: Any) -> object:
    if is_missing(value):
        return None
    if isinstance(value, datetime.timedelta):
        return value.total_seconds()
    if type(value) in (bool, int):
        return value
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
