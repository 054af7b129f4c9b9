"""Conversion of the IDs that Python callers pass to their text."""

import decimal
import numbers
import uuid
from collections.abc import Iterable

from coengage.core.errors import InvalidInputError

Id = str | int | uuid.UUID
ID_TYPES = (str, int, numbers.Integral, uuid.UUID)  # NumPy integers are Integral, but not int.


def format_id(value: object) -> str:
    if isinstance(value, ID_TYPES) and not isinstance(value, bool):
        text = str(value)
        if text.isascii() or text.encode(errors="ignore").decode() == text:  # UTF-8 has no lone surrogates.
            return text
    if isinstance(value, decimal.Decimal) and value.is_finite() and value == value.to_integral_value():
        return f"{value.to_integral_value():f}"
    raise InvalidInputError(f"an ID must be a Unicode string or an integer, got {value!r:.100}")


def format_ids(values: Id | Iterable[Id]) -> list[str]:
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        return [format_id(values)]
    return list(map(format_id, values))
