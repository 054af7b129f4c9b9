"""Kernels that decode a request's values. They refuse some valid spellings, which Python then parses.

Each reads from the start of `text`, and returns the number of bytes that it consumed, or 0 to refuse, and its result.
"""

from coengage.events.schema import MAX_ID_BYTES
from coengage.jit.arrays import as_int64, as_uint16, copy_elements
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Bytes, UInt16, get_size
from coengage.jit.vectors import find_first_lane

LOW_BITS = 0x0101010101010101  # Of each byte of a word.
ID_HEADER_SIZE = get_size(UInt16)
_MAX_CHARACTER_BYTES = 4
DECODED_ID_CAPACITY = ID_HEADER_SIZE + MAX_ID_BYTES + _MAX_CHARACTER_BYTES  # Also for an ID that proves too long.
_MAX_DIGIT_COUNT = 19  # Any such number is a valid ID.
_MAX_NUMBER = 1 << 32
_NOT_HEXADECIMAL = 1 << 21  # Above every code point.
_HIGH_SURROGATE, _LOW_SURROGATE, _SURROGATE_END, _CODE_POINT_END = 0xD800, 0xDC00, 0xE000, 0x110000
_SPACE, _QUOTE, _HASH, _PERCENT, _AMPERSAND, _PLUS, _COMMA, _BACKSLASH, _TILDE = b' "#%&+,\\~'
_LEFT_BRACKET, _RIGHT_BRACKET, _MINUS, _DIGIT_ZERO, _LETTER_A, _LETTER_U = b"[]-0au"
_SELF_ESCAPES, _WHITESPACE = tuple(b'"\\/'), tuple(b" \t\r\n")
_MIN_CODE_POINTS = (0, 0, 0x80, 0x800, 0x10000)  # By the length of a UTF-8 sequence.


@compile_inline
def _decode_hexadecimal(text: Bytes, start: int, digit_count: int) -> int:
    """Return the value of the digits at `start`, or at least _NOT_HEXADECIMAL."""
    if start + digit_count > len(text):
        return _NOT_HEXADECIMAL
    value = 0
    for index in range(start, start + digit_count):
        digit, letter = text[index] - _DIGIT_ZERO, (text[index] | 0x20) - _LETTER_A
        value = 16 * value + (digit if 0 <= digit < 10 else 10 + letter if 0 <= letter < 6 else _NOT_HEXADECIMAL)
    return value


@compile_helper
def _is_valid_id(node_id: Bytes) -> bool:
    """Return whether `node_id` is UTF-8 of a permitted length."""
    start = 0
    while start < len(node_id):
        first = node_id[start]
        if first < 0x80:
            start += 1
            continue
        length = 2 + (first >= 0xE0) + (first >= 0xF0)
        if not 0xC0 <= first < 0xF8 or start + length > len(node_id):
            return False
        code_point = first & (0x7F >> length)
        for index in range(start + 1, start + length):
            if node_id[index] >> 6 != 2:
                return False
            code_point = code_point << 6 | node_id[index] & 0x3F
        is_surrogate = _HIGH_SURROGATE <= code_point < _SURROGATE_END
        if is_surrogate or not _MIN_CODE_POINTS[length] <= code_point < _CODE_POINT_END:
            return False
        start += length
    return 0 < len(node_id) <= MAX_ID_BYTES


@compile_inline
def _encode_utf8(code_point: int, target: Bytes) -> int:
    """Return the number of bytes written."""
    length = 1 + (code_point >= 0x80) + (code_point >= 0x800) + (code_point >= 0x10000)
    for index in range(length - 1, 0, -1):
        target[index], code_point = 0x80 | code_point & 0x3F, code_point >> 6
    target[0] = code_point | (0xFF00 >> length & 0xFF if length > 1 else 0)
    return length


@compile_inline
def measure_header_value(text: Bytes) -> int:
    size = 0
    while size < len(text) and _SPACE <= text[size] <= _TILDE:
        size += 1
    return size


@compile_inline
def parse_number(text: Bytes) -> tuple[int, int]:
    """The result is the value, up to _MAX_NUMBER, of digits without a leading zero."""
    size = value = 0
    while size < min(len(text), _MAX_DIGIT_COUNT) and 0 <= text[size] - _DIGIT_ZERO < 10:
        size, value = size + 1, min(10 * value + text[size] - _DIGIT_ZERO, _MAX_NUMBER)
        if value == 0:
            break
    return size, value


@compile_helper
def decode_query_id(text: Bytes, target: Bytes) -> tuple[int, int]:
    """Percent-decode an ID into `target`. The result is its length."""
    size = length = 0
    while size < len(text) and text[size] not in (_SPACE, _AMPERSAND) and length <= MAX_ID_BYTES:
        value = text[size]
        if not _SPACE < value <= _TILDE or value == _HASH:
            return 0, 0
        if value == _PERCENT:
            size, value = size + 2, _decode_hexadecimal(text, size + 1, 2)
            if value >= _NOT_HEXADECIMAL:
                return 0, 0
        elif value == _PLUS:
            value = _SPACE
        target[length] = value
        size, length = size + 1, length + 1
    return size * _is_valid_id(target[:length]), length


@compile_helper
def _decode_escape(text: Bytes) -> tuple[int, int]:
    """The result is the code point of a JSON escape sequence, or of a pair of them."""
    if len(text) > 1 and text[1] in _SELF_ESCAPES:
        return 2, text[1]
    first, second = _decode_hexadecimal(text, 2, 4), _decode_hexadecimal(text, 8, 4)
    if first >= _NOT_HEXADECIMAL or text[1] != _LETTER_U:
        return 0, 0
    is_pair = _HIGH_SURROGATE <= first < _LOW_SURROGATE <= second < _SURROGATE_END
    if is_pair and text[6] == _BACKSLASH and text[7] == _LETTER_U:
        return 12, 0x10000 + ((first - _HIGH_SURROGATE) << 10) + second - _LOW_SURROGATE
    return 6, first


@compile_inline
def _measure_integer(text: Bytes) -> int:
    if len(text) == 0 or text[0] != _MINUS:
        return parse_number(text)[0]
    digit_count, value = parse_number(text[1:])
    # "-0" is not its own decimal string, and -2**63 starts with a 9.
    return 1 + digit_count if value and (digit_count < _MAX_DIGIT_COUNT or text[1] < _DIGIT_ZERO + 9) else 0


@compile_inline
def _copy_plain_characters(text: Bytes, target: Bytes) -> int:
    """Copy the start of a JSON string by words, up to a control character, quote, backslash or non-ASCII byte."""
    length = 0
    while length + 8 <= min(len(text), MAX_ID_BYTES):
        as_int64(target[length:])[0] = word = as_int64(text[length:])[0]
        quotes, backslashes = word ^ _QUOTE * LOW_BITS, word ^ _BACKSLASH * LOW_BITS
        found = (word | word - _SPACE * LOW_BITS | quotes - LOW_BITS | backslashes - LOW_BITS) & LOW_BITS << 7
        if found != 0:
            return length + (find_first_lane(found) >> 3)
        length += 8
    return length


@compile_helper
def decode_json_id(text: Bytes, target: Bytes) -> tuple[int, int]:
    """Decode a JSON string or integer into `target`. The result is the ID's length."""
    if len(text) == 0 or text[0] != _QUOTE:
        size = _measure_integer(text)
        copy_elements(target, text, size)
        return size, size
    length = _copy_plain_characters(text[1:], target)
    size = 1 + length
    if size < len(text) and text[size] == _QUOTE:
        return (size + 1) * (0 < length <= MAX_ID_BYTES), length
    while size < len(text) and text[size] >= _SPACE and length <= MAX_ID_BYTES:
        if text[size] == _QUOTE:
            return (size + 1) * _is_valid_id(target[:length]), length
        if text[size] != _BACKSLASH:
            target[length] = text[size]
            size, length = size + 1, length + 1
            continue
        escape_size, code_point = _decode_escape(text[size:])
        if escape_size == 0:
            break
        size, length = size + escape_size, length + _encode_utf8(code_point, target[length:])
    return 0, 0


@compile_inline
def skip_whitespace(text: Bytes, start: int) -> int:
    while start < len(text) and text[start] in _WHITESPACE:
        start += 1
    return start


@compile_helper
def decode_id_list(text: Bytes, max_count: int, target: Bytes) -> tuple[int, int]:
    """Decode a JSON array into `target`, as a list of PackedIds. The result is that list's size."""
    if len(text) < 2 or text[0] != _LEFT_BRACKET:
        return 0, 0
    if text[1] == _RIGHT_BRACKET:
        return 2, 0
    size = list_size = 0
    for _ in range(max_count):
        size = skip_whitespace(text, size + 1)
        id_size, length = decode_json_id(text[size:], target[list_size + ID_HEADER_SIZE :])
        as_uint16(target[list_size:])[0] = length
        size, list_size = skip_whitespace(text, size + id_size), list_size + ID_HEADER_SIZE + length
        if id_size == 0 or size == len(text) or text[size] not in (_COMMA, _RIGHT_BRACKET):
            break
        if text[size] == _RIGHT_BRACKET:
            return size + 1, list_size
    return 0, 0
