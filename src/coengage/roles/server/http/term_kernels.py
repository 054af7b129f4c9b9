"""Kernels that decode `filter`, `exclude_filter` and `max_per_value` to a list of PackedIds, like value_kernels.py."""

from coengage.events.attributes import MAX_NAME_BYTES
from coengage.jit.arrays import as_uint16, copy_elements
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Bytes
from coengage.retrieval.requests import MAX_COUNT, MAX_TERM_COUNT
from coengage.roles.server.http.value_kernels import (
    ID_HEADER_SIZE,
    decode_json_id,
    decode_query_id,
    parse_number,
    skip_whitespace,
)

_QUOTE, _COMMA, _COLON, _LEFT_BRACKET, _RIGHT_BRACKET, _LEFT_BRACE, _RIGHT_BRACE = b'",:[]{}'


@compile_helper
def _has_prefix(text: Bytes, prefix: Bytes) -> bool:
    length = 0
    while length < min(len(text), len(prefix)) and text[length] == prefix[length]:
        length += 1
    return length == len(prefix)


@compile_helper
def _find_token(text: Bytes, start: int) -> tuple[int, int]:
    """Return the index and the value of the next byte that is not whitespace. The value is 0 at the end."""
    start = skip_whitespace(text, start)
    return start, text[start] if start < len(text) else 0


@compile_inline
def _is_limit(digits: Bytes) -> bool:
    size, limit = parse_number(digits)
    return size == len(digits) and 1 <= limit <= MAX_COUNT


@compile_helper
def decode_query_terms(text: Bytes, separator: Bytes, are_limits: bool, target: Bytes) -> tuple[int, int]:
    """Decode the values of adjacent query parameters, between which is `separator`. The result is the list's size."""
    size = list_size = 0
    for _ in range(MAX_TERM_COUNT):
        term, name_length = target[list_size + ID_HEADER_SIZE :], 0
        term_size, length = decode_query_id(text[size:], term)
        while name_length < length and term[name_length] != _COLON:
            name_length += 1
        if term_size == 0 or not 0 < name_length <= min(MAX_NAME_BYTES, length - 2):
            break
        if are_limits and not _is_limit(term[name_length + 1 : length]):
            break
        as_uint16(target[list_size:])[0] = length
        size, list_size = size + term_size, list_size + ID_HEADER_SIZE + length
        if not _has_prefix(text[size:], separator):
            return size, list_size
        size += len(separator)
    return 0, 0


@compile_helper
def _decode_name(text: Bytes, target: Bytes, list_size: int) -> tuple[int, int]:
    """Start a term with an object's key and a colon. The result is their length. A repeated key is refused."""
    name, start = target[list_size + ID_HEADER_SIZE :], 0
    size, length = decode_json_id(text, name)
    if size == 0 or text[0] != _QUOTE or length > MAX_NAME_BYTES:
        return 0, 0
    for index in range(length):
        size *= name[index] != _COLON
    name[length] = _COLON
    while start < list_size:
        size *= not _has_prefix(target[start + ID_HEADER_SIZE :], name[: length + 1])
        start += ID_HEADER_SIZE + as_uint16(target[start:])[0]
    return size, length + 1


@compile_helper
def _decode_values(text: Bytes, prefix_length: int, max_count: int, target: Bytes) -> tuple[int, int, int]:
    """Decode a value or an array of them. `target` starts with their prefix. The results are their size and number."""
    if len(text) == 0 or text[0] != _LEFT_BRACKET:
        size, length = decode_json_id(text, target[ID_HEADER_SIZE + prefix_length :])
        as_uint16(target)[0] = prefix_length + length
        return size, ID_HEADER_SIZE + prefix_length + length, 1
    (size, token), list_size = _find_token(text, 1), 0
    if token == _RIGHT_BRACKET:
        as_uint16(target)[0] = prefix_length
        return size + 1, ID_HEADER_SIZE + prefix_length, 1
    for index in range(max_count):
        term = target[list_size + ID_HEADER_SIZE :]
        copy_elements(term, target[ID_HEADER_SIZE:], prefix_length if index else 0)
        value_size, length = decode_json_id(text[size:], term[prefix_length:])
        as_uint16(target[list_size:])[0] = prefix_length + length
        list_size += ID_HEADER_SIZE + prefix_length + length
        size, token = _find_token(text, size + value_size)
        if value_size == 0 or token != _COMMA:
            return size + 1 if value_size and token == _RIGHT_BRACKET else 0, list_size, index + 1
        size, _ = _find_token(text, size + 1)
    return 0, 0, 0


@compile_helper
def decode_json_terms(text: Bytes, are_limits: bool, target: Bytes) -> tuple[int, int]:
    """Decode a JSON object. The result is the list's size."""
    if len(text) == 0 or text[0] != _LEFT_BRACE:
        return 0, 0
    (size, token), list_size, term_count = _find_token(text, 1), 0, 0
    while token != _RIGHT_BRACE:
        name_size, prefix_length = _decode_name(text[size:], target, list_size)
        size, token = _find_token(text, size + name_size)
        if name_size == 0 or token != _COLON or term_count == MAX_TERM_COUNT:
            return 0, 0
        start, _ = _find_token(text, size + 1)
        size, added_size, count = _decode_values(
            text[start:], prefix_length, MAX_TERM_COUNT - term_count, target[list_size:]
        )
        if size == 0 or (are_limits and not _is_limit(text[start : start + size])):
            return 0, 0
        (size, token), list_size = _find_token(text, start + size), list_size + added_size
        term_count += count
        if token == _COMMA:
            size, _ = _find_token(text, size + 1)
        elif token != _RIGHT_BRACE:
            return 0, 0
    return size + 1, list_size
