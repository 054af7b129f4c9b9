"""Kernels that skip the header lines which the server doesn't read."""

import functools
import string
from collections.abc import Iterable

import numpy as np

from coengage.jit.arrays import as_int64
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes
from coengage.roles.server.http.value_kernels import LOW_BITS

NAME_CHARACTERS = (string.ascii_letters + string.digits + "!#$%&'*+-.^_`|~").encode()
_LOWERCASE_NAME_BYTES = np.array(
    [bytes([byte]).lower()[0] * (byte in NAME_CHARACTERS) for byte in range(256)], np.uint8
)
_TAB, _LINE_FEED, _CARRIAGE_RETURN, _SPACE, _COLON, _DELETE = b"\t\n\r :\x7f"


def _extend_name_hash(name_hash: int, byte: int) -> int:
    return (name_hash * 31 + byte) & 0xFFFFFFFF


_extend_hash = compile_inline(_extend_name_hash)


def hash_header_names(names: Iterable[bytes]) -> Array[int]:
    """Another name with one of these hashes only causes Python to parse its request."""
    return Array.convert(int, [functools.reduce(_extend_name_hash, name, 0) for name in names])


@compile_inline
def _skip_value(text: Bytes, start: int) -> int:
    """Return the index of the first byte from `start` on that no header value may have."""
    while start + 8 <= len(text):
        word = as_int64(text[start:])[0]
        if ((word - _SPACE * LOW_BITS) | (word + LOW_BITS) | word) & (LOW_BITS << 7):  # Not all printable ASCII.
            break
        start += 8
    while start < len(text) and (text[start] >= _SPACE or text[start] == _TAB) and text[start] != _DELETE:
        start += 1
    return start


@compile_helper
def measure_unread_headers(text: Bytes, read_hashes: Array[int]) -> int:
    """Return the size of the valid header lines at the start of `text`, up to one whose name has a read hash."""
    size = 0
    while True:
        end, name_hash, is_read = size, 0, False
        while end < len(text) and _LOWERCASE_NAME_BYTES[text[end]] != 0:
            end, name_hash = end + 1, _extend_hash(name_hash, _LOWERCASE_NAME_BYTES[text[end]])
        for index in range(len(read_hashes)):
            is_read |= read_hashes[index] == name_hash
        if is_read or not size < end < len(text) or text[end] != _COLON:
            return size
        end = _skip_value(text, end + 1)
        if end + 2 > len(text) or text[end] != _CARRIAGE_RETURN or text[end + 1] != _LINE_FEED:
            return size
        size = end + 2
