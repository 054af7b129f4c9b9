"""Kernels that decode JSON bodies of events. They refuse every invalid body, and valid ones in rarer spellings.

Like those of value_kernels.py, a helper returns the number of bytes that it consumed, or 0 to refuse, and its result.
"""

import math

from coengage.events.schema import MAX_BATCH_ROWS
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Int32, Struct
from coengage.roles.server.http.value_kernels import decode_json_id, skip_whitespace

FIELD_NAMES = "user_id", "item_id", "event_type", "timestamp", "value"
MIN_EVENT_BYTES = len('{"user_id":1,"item_id":1}')
_USER_ID, _ITEM_ID, _EVENT_TYPE, _TIMESTAMP, _VALUE = range(len(FIELD_NAMES))
_REQUIRED_FIELDS = 1 << _USER_ID | 1 << _ITEM_ID
_LEFT_BRACE, _RIGHT_BRACE, _LEFT_BRACKET, _RIGHT_BRACKET, _COMMA, _COLON, _NEWLINE = b"{}[],:\n"
_QUOTE, _DOT, _PLUS, _MINUS, _DIGIT_ZERO, _LETTER_Z = b'".+-0Z'
_NULL, _TIME_FORM = tuple(b"null"), tuple(b'"0000-00-00T00:00:00')
_MAX_EXACT_DIGITS = 15  # A float64 holds any such integer, so one division rounds a decimal correctly.
_MAX_SECONDS = 1_900_000_000  # A larger number may be a date with an hour.
_MONTH_STARTS = (0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365)


class Literals(Struct):
    """JSON strings, with their quotes."""

    offsets: Array[int]
    data: Bytes


class EventColumns(Struct):
    user_offsets: Array[Int32]
    user_data: Bytes
    item_offsets: Array[Int32]
    item_data: Bytes
    type_indexes: Array[Int32]
    timestamps: Array[int]
    values: Array[float]  # NaN if missing.


class EventSyntax(Struct):
    keys: Literals  # Of FIELD_NAMES.
    event_types: Literals
    default_type_index: int  # Negative if every event needs a type.


@compile_inline
def _get_byte(text: Bytes, index: int) -> int:
    return text[index] if index < len(text) else 0


@compile_inline
def _find_literal(text: Bytes, literals: Literals) -> tuple[int, int]:
    for index in range(len(literals.offsets) - 1):
        literal, size = literals.data[literals.offsets[index] : literals.offsets[index + 1]], 0
        while size < min(len(literal), len(text)) and text[size] == literal[size]:
            size += 1
        if size == len(literal):
            return size, index
    return 0, 0


@compile_helper
def _parse_digits(text: Bytes, start: int) -> tuple[int, int]:
    size = value = 0
    while size < min(_MAX_EXACT_DIGITS, len(text) - start) and 0 <= text[start + size] - _DIGIT_ZERO < 10:
        size, value = size + 1, 10 * value + text[start + size] - _DIGIT_ZERO
    return size, value


@compile_helper
def _parse_rfc_3339(text: Bytes) -> tuple[int, int]:
    """The result is in Unix milliseconds, for the years 2001 to 2099."""
    for index in range(len(_TIME_FORM)):
        byte = _get_byte(text, index)
        if (_DIGIT_ZERO if 0 <= byte - _DIGIT_ZERO < 10 else byte) != _TIME_FORM[index]:
            return 0, 0
    year, month, day = _parse_digits(text, 1)[1], _parse_digits(text, 6)[1], _parse_digits(text, 9)[1]
    hour, minute, second = _parse_digits(text, 12)[1], _parse_digits(text, 15)[1], _parse_digits(text, 18)[1]
    if not (2000 < year < 2100 and 1 <= month <= 12 and hour < 24 and minute < 60 and second < 60):
        return 0, 0
    if not 1 <= day <= _MONTH_STARTS[month] - _MONTH_STARTS[month - 1] + (month == 2 and year % 4 == 0):
        return 0, 0
    days = 365 * (year - 1970) + (year - 1969 + (month > 2)) // 4 + _MONTH_STARTS[month - 1] + day - 1
    size, milliseconds = len(_TIME_FORM), 0
    fraction_size, fraction = _parse_digits(text, size + 1)
    if _get_byte(text, size) == _DOT and fraction_size:
        size, milliseconds = size + 1 + fraction_size, 1000 * fraction // 10**fraction_size
    sign = _get_byte(text, size)
    if sign in (_PLUS, _MINUS):
        (hour_size, hours), (minute_size, minutes) = _parse_digits(text, size + 1), _parse_digits(text, size + 4)
        if hour_size != 2 or minute_size != 2 or text[size + 3] != _COLON or hours > 23 or minutes > 59:
            return 0, 0
        size, minute = size + 5, minute + (60 * hours + minutes) * (1 if sign == _MINUS else -1)
    elif sign != _LETTER_Z:
        return 0, 0
    seconds = ((24 * days + hour) * 60 + minute) * 60 + second
    return (size + 2) * (_get_byte(text, size + 1) == _QUOTE), 1000 * seconds + milliseconds


@compile_inline
def _parse_timestamp(text: Bytes) -> tuple[int, int]:
    size, number = _parse_digits(text, 0)
    if size == 13 and number >= 10**12:
        return size, number
    if size == 10 and 10**9 <= number < _MAX_SECONDS:
        return size, 1000 * number
    return _parse_rfc_3339(text)


@compile_helper
def _parse_value(text: Bytes) -> tuple[int, float]:
    size, number = _parse_digits(text, 0)
    if size == 0 or (size > 1 and text[0] == _DIGIT_ZERO):
        return 0, 0.0
    if _get_byte(text, size) != _DOT:
        return size, float(number)
    fraction_size, fraction = _parse_digits(text, size + 1)
    if fraction_size == 0 or size + fraction_size > _MAX_EXACT_DIGITS:
        return 0, 0.0
    return size + 1 + fraction_size, (number * 10**fraction_size + fraction) / 10**fraction_size


@compile_inline
def _decode_id(text: Bytes, offsets: Array[Int32], data: Bytes, row: int) -> int:
    size, length = decode_json_id(text, data[offsets[row] :])
    offsets[row + 1] = offsets[row] + length
    return size


@compile_inline
def _decode_field(field: int, text: Bytes, syntax: EventSyntax, columns: EventColumns, row: int) -> int:
    if field == _USER_ID:
        return _decode_id(text, columns.user_offsets, columns.user_data, row)
    if field == _ITEM_ID:
        return _decode_id(text, columns.item_offsets, columns.item_data, row)
    if len(text) >= len(_NULL) and (text[0], text[1], text[2], text[3]) == _NULL:
        return len(_NULL)
    if field == _EVENT_TYPE:
        size, columns.type_indexes[row] = _find_literal(text, syntax.event_types)
    elif field == _TIMESTAMP:
        size, columns.timestamps[row] = _parse_timestamp(text)
    else:
        size, columns.values[row] = _parse_value(text)
    return size


@compile_helper
def _decode_event(text: Bytes, syntax: EventSyntax, columns: EventColumns, row: int, default_timestamp: int) -> int:
    if len(text) < MIN_EVENT_BYTES or text[0] != _LEFT_BRACE:
        return 0
    columns.type_indexes[row], columns.timestamps[row] = syntax.default_type_index, default_timestamp
    columns.values[row] = math.nan
    end = fields = 0
    while end == 0 or _get_byte(text, end) == _COMMA:
        end = skip_whitespace(text, end + 1)
        size, field = _find_literal(text[end:], syntax.keys)
        end = skip_whitespace(text, end + size)
        if size == 0 or fields >> field & 1 or _get_byte(text, end) != _COLON:
            return 0
        end, fields = skip_whitespace(text, end + 1), fields | 1 << field
        size = _decode_field(field, text[end:], syntax, columns, row)
        if size == 0:
            return 0
        end = skip_whitespace(text, end + size)
    is_complete = fields & _REQUIRED_FIELDS == _REQUIRED_FIELDS and columns.type_indexes[row] >= 0
    return (end + 1) * (is_complete and _get_byte(text, end) == _RIGHT_BRACE)


@compile_helper
def _decode_body(
    text: Bytes, has_lines: bool, syntax: EventSyntax, columns: EventColumns, first_row: int, default_timestamp: int
) -> int:
    """Return the row count, or 0 to refuse."""
    end = -1 if has_lines else skip_whitespace(text, 0)
    if not has_lines and _get_byte(text, end) != _LEFT_BRACKET:
        return 0
    for row_count in range(1, MAX_BATCH_ROWS + 1):
        end = skip_whitespace(text, end + 1)
        size = _decode_event(text[end:], syntax, columns, first_row + row_count - 1, default_timestamp)
        if size == 0:
            break
        end, next_start = end + size, skip_whitespace(text, end + size)
        if has_lines and next_start == len(text):
            return row_count
        end = end if has_lines else next_start
        if _get_byte(text, end) != (_NEWLINE if has_lines else _COMMA):
            is_last = not has_lines and _get_byte(text, end) == _RIGHT_BRACKET
            return row_count * (is_last and skip_whitespace(text, end + 1) == len(text))
    return 0


@compile_entry
def decode_bodies(
    data: Bytes, arguments: Array[int], syntax: EventSyntax, columns: EventColumns, row_bounds: Array[int]
) -> None:
    """Decode consecutive bodies. `arguments` has each one's size, whether it is NDJSON, and its default timestamp.

    Body `i` gets the rows from `row_bounds[i]` to `row_bounds[i + 1]`, which are none if it is refused.
    """
    row_bounds[0] = columns.user_offsets[0] = columns.item_offsets[0] = 0
    for index in range(len(row_bounds) - 1):
        size, has_lines, default_timestamp = arguments[3 * index], arguments[3 * index + 1], arguments[3 * index + 2]
        row_count = _decode_body(data[:size], has_lines != 0, syntax, columns, row_bounds[index], default_timestamp)
        data, row_bounds[index + 1] = data[size:], row_bounds[index] + row_count
