"""Kernels that receive requests from sockets and send responses to them. See journal/request-path.md."""

import select

import numpy as np

from coengage.events.schema import MAX_ID_BYTES
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    load_i64,
    load_u8,
    load_u32,
    store_u8,
    view_array,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.jit.system_calls import EVENT_SIZE, SEND_FLAGS, epoll_wait, recv, send, writev
from coengage.retrieval.requests import MAX_COUNT
from coengage.roles.server.http.request_pattern import (
    BODY_START_MARKER,
    CONTENT_LENGTH_MARKER,
    COUNT_MARKER,
    HEADER_VALUE_MARKER,
    INTEGER_ID_MARKER,
    MARKER_COUNT,
    MAX_MATCH_BYTES,
    QUERY_ID_MARKER,
    STRING_ID_MARKER,
)
from coengage.roles.server.http.request_queue import QUEUED_REQUEST, RECORD_SIZE, USER_ID_END, USER_ID_OFFSET

DESCRIPTOR_LIMIT = 1 << 16
RECEIVE_BYTES = 128 << 10
EVENT_CAPACITY = 2048

# One per file descriptor. `prototype` is the address of a QUEUED_REQUEST with the options of the pattern.
SOCKET = define_struct("connection_id", "request_count", "response_count", "pattern", "pattern_size", "prototype")
# `next_event` and `event_count` delimit the events that remain from the last epoll_wait call.
POLLER = define_struct(
    "epoll",
    "sockets",
    "events",
    "next_event",
    "event_count",
    "buffer",
    "unmatched_descriptor",
    "unmatched_start",
    "unmatched_end",
)
_SOCKET_SIZE = SOCKET.itemsize
_MAX_VECTOR_COUNT = 1024  # IOV_MAX
_LOW_BITS = 0x0101010101010101
_READABLE = select.EPOLLIN
_SPACE, _QUOTE, _HASH, _PERCENT, _AMPERSAND, _PLUS, _BACKSLASH, _TILDE, _DIGIT_ZERO, _LETTER_A = b' "#%&+\\~0a'
_MAX_DIGIT_COUNT = 19  # Any such number is a valid ID.


@compile_inline
def _decode_hex_digit(character: int) -> int:
    """Return the digit's value, or 256 if `character` is not a hexadecimal digit."""
    digit, letter = character - _DIGIT_ZERO, (character | 0x20) - _LETTER_A
    return digit if 0 <= digit < 10 else 10 + letter if 0 <= letter < 6 else 256


@compile_helper
def _decode_query_id(cursor: int, end: int, record_address: int) -> int:
    """Percent-decode an ASCII ID into the record. Return the address after it, or 0 if Python must parse it."""
    length = 0
    while cursor + 2 < end:
        character = load_u8(cursor)
        if character in (_SPACE, _AMPERSAND):
            view_struct(record_address, QUEUED_REQUEST).user_id_length = length
            return cursor if length else 0
        if length == MAX_ID_BYTES or character < _SPACE or character == _HASH:
            break
        if character == _PERCENT:
            character = 16 * _decode_hex_digit(load_u8(cursor + 1)) + _decode_hex_digit(load_u8(cursor + 2))
            cursor += 2
        elif character == _PLUS:
            character = _SPACE
        if character > _TILDE:
            break
        store_u8(record_address + USER_ID_OFFSET + length, character)
        length += 1
        cursor += 1
    return 0


@compile_inline
def _copy_user_id(start: int, end: int, record_address: int) -> int:
    """Return `end`, or 0 if the ID's length is out of range."""
    if not 0 < end - start <= MAX_ID_BYTES:
        return 0
    copy_bytes(record_address + USER_ID_OFFSET, start, end - start)
    view_struct(record_address, QUEUED_REQUEST).user_id_length = end - start
    return end


@compile_inline
def _skip_text(cursor: int, end: int, is_json_string: bool) -> int:
    while cursor < end and _SPACE <= load_u8(cursor) <= _TILDE:
        if is_json_string and load_u8(cursor) in (_QUOTE, _BACKSLASH):
            break
        cursor += 1
    return cursor


@compile_inline
def _parse_number(start: int, end: int) -> tuple[int, int]:
    """Return the address after a number without leading zeros, or 0, and its value up to RECEIVE_BYTES."""
    cursor, value = start, 0
    while cursor < min(end, start + _MAX_DIGIT_COUNT) and 0 <= load_u8(cursor) - _DIGIT_ZERO < 10:
        cursor, value = cursor + 1, min(10 * value + load_u8(cursor) - _DIGIT_ZERO, RECEIVE_BYTES)
        if value == 0:
            break
    return cursor * (cursor > start), value


@compile_inline
def _is_literal_match(pattern_word: int, word: int) -> bool:
    """Return whether 8 bytes are equal, and none of them is a marker."""
    return (pattern_word == word) & ((word - MARKER_COUNT * _LOW_BITS) & ~word & (_LOW_BITS << 7) == 0)


@compile_helper
def _match_request(pattern: int, pattern_end: int, cursor: int, end: int, record_address: int) -> int:
    """Return the address after the request at `cursor`, or 0 if it is incomplete or differs from the pattern."""
    content_length = body_start = 0
    while pattern < pattern_end and cursor:
        if pattern + 8 <= pattern_end and cursor + 8 <= end and _is_literal_match(load_i64(pattern), load_i64(cursor)):
            pattern, cursor = pattern + 8, cursor + 8
            continue
        expected, start = load_u8(pattern), cursor
        pattern += 1
        if expected >= MARKER_COUNT:
            cursor = cursor + 1 if cursor < end and load_u8(cursor) == expected else 0
        elif expected == QUERY_ID_MARKER:
            cursor = _decode_query_id(start, end, record_address)
        elif expected in (STRING_ID_MARKER, HEADER_VALUE_MARKER):
            cursor = _skip_text(start, end, expected == STRING_ID_MARKER)
        elif expected == BODY_START_MARKER:
            body_start = start
        else:
            cursor, value = _parse_number(start, end)
            if expected == CONTENT_LENGTH_MARKER:
                content_length = value
            elif expected == COUNT_MARKER:
                view_struct(record_address, QUEUED_REQUEST).count = value
                cursor *= 1 <= value <= MAX_COUNT
        if expected in (STRING_ID_MARKER, INTEGER_ID_MARKER):
            cursor = _copy_user_id(start, cursor, record_address)
    return cursor if body_start == 0 or cursor - body_start == content_length else 0


@compile_entry
def receive_requests(poller_address: int, records: int, free_count: int, arrival_time: float) -> int:
    """Append the requests of readable sockets at `records` until `free_count` is reached, and return their number.

    It stops at a socket that has failed, has closed or has sent anything else, and sets the `unmatched_` fields.
    """
    poller = view_struct(poller_address, POLLER)
    poller.unmatched_descriptor = -1
    if poller.next_event >= poller.event_count:
        poller.next_event, poller.event_count = 0, epoll_wait(poller.epoll, poller.events, EVENT_CAPACITY, 0)
    count = 0
    while poller.next_event < poller.event_count and count < free_count:
        poller.next_event += 1
        descriptor = load_u32(poller.events + EVENT_SIZE * poller.next_event - 8)
        flags = load_u32(poller.events + EVENT_SIZE * (poller.next_event - 1))
        state = view_struct(poller.sockets + _SOCKET_SIZE * descriptor, SOCKET)
        if state.connection_id == 0:  # It was removed after the epoll_wait call.
            continue
        size = max(0, recv(descriptor, poller.buffer, RECEIVE_BYTES, 0))
        cursor, end = poller.buffer, poller.buffer + size
        while cursor < end:
            record_address = records + RECORD_SIZE * count
            copy_bytes(record_address, state.prototype, USER_ID_OFFSET)
            match_end = min(end, cursor + MAX_MATCH_BYTES)
            request_end = _match_request(
                state.pattern, state.pattern + state.pattern_size, cursor, match_end, record_address
            )
            if request_end == 0:
                break
            copy_bytes(record_address + USER_ID_END, state.prototype + USER_ID_END, RECORD_SIZE - USER_ID_END)
            record = view_struct(record_address, QUEUED_REQUEST)
            record.connection_id, record.descriptor = state.connection_id, descriptor
            record.sequence, record.arrival_time = state.request_count, arrival_time
            state.request_count += 1
            count += 1
            cursor = request_end
        # Events are edge-triggered, so a socket that may have more to read, or its end, must be handed over.
        if cursor < end or size in (0, RECEIVE_BYTES) or flags != _READABLE:
            poller.unmatched_descriptor = descriptor
            poller.unmatched_start, poller.unmatched_end = cursor - poller.buffer, size
            break
    return count


@compile_helper
def _count_sendable(state_address: int, records: int, max_count: int) -> int:
    """Return the number of leading records that are the next responses of the socket."""
    state = view_struct(state_address, SOCKET)
    for row in range(max_count):
        record = view_struct(records + RECORD_SIZE * row, QUEUED_REQUEST)
        if record.connection_id != state.connection_id or record.sequence != state.response_count + row:
            return row
    return max_count


@compile_entry
def send_responses(sockets: int, records: int, count: int, vectors_address: int) -> int:
    """Send each record's response, which one `struct iovec` describes, and advance that past the sent bytes.

    Return the number of complete responses. One that is out of order, or not for one of `sockets`, is skipped.
    """
    row = sent_count = 0
    while row < count:
        record_address, vector_address = records + RECORD_SIZE * row, vectors_address + 16 * row
        descriptor = view_struct(record_address, QUEUED_REQUEST).descriptor
        state_address = sockets + _SOCKET_SIZE * (descriptor % DESCRIPTOR_LIMIT)
        vector_count = _count_sendable(state_address, record_address, min(count - row, _MAX_VECTOR_COUNT))
        row += max(1, vector_count)
        if vector_count == 0:
            continue
        if vector_count == 1:
            size = send(descriptor, load_i64(vector_address), load_i64(vector_address + 8), SEND_FLAGS)
        else:
            size = writev(descriptor, vector_address, vector_count)
        complete_count = _advance_vectors(vector_address, vector_count, max(0, size))
        view_struct(state_address, SOCKET).response_count += complete_count
        sent_count += complete_count
    return sent_count


@compile_helper
def _advance_vectors(vectors_address: int, vector_count: int, size: int) -> int:
    """Remove the first `size` bytes from the vectors, and return how many became empty."""
    vectors = view_array(vectors_address, np.int64)
    for index in range(vector_count):
        step = min(size, vectors[2 * index + 1])
        vectors[2 * index] += step
        vectors[2 * index + 1] -= step
        size -= step
        if vectors[2 * index + 1]:
            return index
    return vector_count
