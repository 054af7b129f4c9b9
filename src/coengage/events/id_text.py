"""Conversion of the IDs and values that Python callers pass to their text. Both clients use it, so it has no NumPy."""

import datetime
import decimal
import io
import numbers
import re
import reprlib
import uuid
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from coengage.core.errors import InvalidInputError

Id = str | int | uuid.UUID
Value = Id | bool | float | decimal.Decimal | datetime.date
_MAX_EXPONENT = 400  # Bounds the digits of a Decimal's text. That of a float is lower.
_IGNORED_CHARACTERS = re.compile(r":(token|float)(_seq)?$|[\W_]")  # RecBole's headers end with a type.
_REPR = reprlib.Repr()
_REPR.maxstring = _REPR.maxother = 100


def describe_value(value: object) -> str:
    """Return a short `repr`, even of a value that is nested to the recursion limit."""
    return _REPR.repr(value)[:100]


def format_name(name: object) -> str:
    """`str` gives the member's name for a (str, Enum), instead of its text."""
    return str.__str__(name) if isinstance(name, str) else str(name)


def normalize_name(name: object) -> str:
    return _IGNORED_CHARACTERS.sub("", format_name(name)).casefold()


def format_id(value: object) -> str:
    if isinstance(value, str | uuid.UUID):
        text = format_name(value)
        if text.isascii() or text.encode(errors="ignore").decode() == text:  # UTF-8 has no lone surrogates.
            return text
    elif isinstance(value, numbers.Integral) and hasattr(value, "__index__") and not isinstance(value, bool):
        return str(int(value))  # NumPy's timedelta64 is Integral, but has no __index__.
    elif isinstance(value, decimal.Decimal) and value.is_finite() and value == value.to_integral_value():
        return _format_number(value)
    raise InvalidInputError(f"an ID must be a Unicode string or an integer, got {describe_value(value)}")


def list_elements(values: object) -> list[Any]:
    """Return a scalar as its only element. Refuse the iterables whose elements are not what they hold."""
    if isinstance(values, str | bytes | bytearray) or not isinstance(values, Iterable):
        return [values]
    if hasattr(type(values), "columns") or isinstance(values, io.IOBase):
        raise InvalidInputError(f"expected a list or one column of a table, got a {type(values).__name__}")
    return values.to_pylist() if hasattr(values, "to_pylist") and not _has_arrow_floats(values) else list(values)


def _has_arrow_floats(column: Any) -> bool:
    """`to_pylist` would widen a float32, which changes its shortest digits."""
    return "float" in str(column.type)


def format_ids(values: Id | Iterable[Id]) -> list[str]:
    elements = list_elements(values)
    types = set(map(type, elements))
    is_plain = types == {int} or (types == {str} and "".join(elements).isascii())  # Then it takes a tenth of the time.
    return list(map(str if is_plain else format_id, elements))


def format_directive_ids(values: Id | Iterable[Id]) -> list[str]:
    """Return the IDs of a hide, an unhide or a deletion."""
    if isinstance(values, Mapping):
        raise InvalidInputError(
            f"expected a list of IDs, got a mapping, whose keys may be names: {describe_value(values)}"
        )
    return format_ids(values)


def is_list(value: object) -> bool:
    return not isinstance(value, str | bytes | bytearray | Mapping) and isinstance(value, Collection)


def is_missing(value: Any) -> bool:
    """Recognize None, NaN, NaT and pandas' NA."""
    if value is None or type(value).__name__ == "NAType":
        return True
    return (is_fractional(value) or is_time(value)) and bool(value != value)


def is_fractional(value: object) -> bool:
    """Return whether the type of `value` is a float of any width, or Decimal."""
    return isinstance(value, float | decimal.Decimal | numbers.Real) and not isinstance(value, numbers.Rational)


def is_time(value: object) -> bool:
    return isinstance(value, datetime.date) or type(value).__name__ == "datetime64"


def format_value(value: object) -> str:
    """Return the text of an attribute's value, in an upsert or a filter. A missing value has the empty text."""
    if isinstance(value, str):
        return format_id(value)
    if is_missing(value):
        return ""
    if type(value).__name__ in ("bool", "bool_"):  # Of Python or NumPy.
        return str(value).lower()
    if is_fractional(value):
        return _format_number(value)
    return str(value) if is_time(value) else format_id(value)


def _format_number(value: Any) -> str:
    """Return the shortest digits that identify a float or a Decimal, without an exponent."""
    number = decimal.Decimal(str(float(value) if isinstance(value, float) else value))
    if number.is_finite() and abs(number.adjusted()) < _MAX_EXPONENT:
        text = f"{number:f}" if number else "0"
        text = text.rstrip("0").removesuffix(".") if "." in text else text
        if "." in text or isinstance(value, decimal.Decimal) or (abs(value) + 1) - abs(value) == 1:
            return text
    raise InvalidInputError(f"a number must be finite and exact in its type, got {describe_value(value)}")
