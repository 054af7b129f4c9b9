"""Kernels that turn the requests that match a pattern into queue records.

See journal/decisions/requests/request-path.md.
"""

from coengage.jit.arrays import as_int64, as_uint16, copy_elements
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct
from coengage.retrieval.requests import MAX_COUNT, MAX_EXCLUDE_ITEMS, MAX_SEED_ITEMS
from coengage.retrieval.routing import LIST_NAMES, OPTIONS_SIZE, USER_ID_OFFSET, as_spans, view_options, view_packed_ids
from coengage.roles.server.http.header_kernels import measure_unread_headers
from coengage.roles.server.http.parser import MAX_REQUEST_ID_BYTES
from coengage.roles.server.http.request_pattern import MARKER_COUNT, MAX_HEAD_BYTES, Marker
from coengage.roles.server.http.request_queue import RECORD_SIZE, REPLY_OFFSET, QueueMemory, view_reply
from coengage.roles.server.http.term_kernels import decode_json_terms, decode_query_terms
from coengage.roles.server.http.value_kernels import (
    ID_HEADER_SIZE,
    LOW_BITS,
    decode_id_list,
    decode_json_id,
    decode_query_id,
    measure_header_value,
    parse_number,
)

_SPACE, _DIGIT_ZERO, _EQUALS_SIGN = b" 0="
_SEED_ITEMS, _EXCLUDE_ITEMS, _MAX_PER_VALUE = map(LIST_NAMES.index, ("seed_items", "exclude_items", "max_per_value"))


class Form(Struct):
    pattern: Bytes
    read_header_hashes: Array[int]
    prototype: Bytes  # A queue record without IDs, from which those of the matching requests are copied.


class Template(Struct):
    forms: Array[Form]


class Client(Struct):
    """A connection that expects requests of one template."""

    connection_id: int
    descriptor: int
    request_count: int
    response_count: int
    tls_session: int  # Its address, or 0 for plain HTTP.
    template: Template


@compile_inline
def _is_literal_match(pattern: Bytes, text: Bytes) -> bool:
    """Return whether the first 8 bytes are equal, and none of them is a marker."""
    if min(len(pattern), len(text)) < 8:
        return False
    word = as_int64(text)[0]
    return (as_int64(pattern)[0] == word) & ((word - MARKER_COUNT * LOW_BITS) & ~word & (LOW_BITS << 7) == 0)


@compile_inline
def _take_id_bytes(queue: QueueMemory, size: int) -> Bytes:
    queue.id_size += size
    return queue.ids[queue.id_size - size : queue.id_size]


@compile_helper
def _decode_list(marker: int, pattern: Bytes, text: Bytes, record: Bytes, queue: QueueMemory) -> tuple[int, Bytes]:
    """Like `_decode_value`. Also return the `pattern` after the marker's arguments."""
    index, free_bytes, end = pattern[0] - _DIGIT_ZERO, queue.ids[queue.id_size :], 1
    if marker == Marker.QUERY_LIST:
        while pattern[end - 1] != _EQUALS_SIGN:
            end += 1
        size, list_size = decode_query_terms(text, pattern[1:end], index == _MAX_PER_VALUE, free_bytes)
    elif index in (_SEED_ITEMS, _EXCLUDE_ITEMS):
        max_count = MAX_SEED_ITEMS if index == _SEED_ITEMS else MAX_EXCLUDE_ITEMS
        size, list_size = decode_id_list(text, max_count, free_bytes)
    else:
        size, list_size = decode_json_terms(text, index == _MAX_PER_VALUE, free_bytes)
    as_spans(record[OPTIONS_SIZE:])[index].data = _take_id_bytes(queue, list_size)
    return size, pattern[end:]


@compile_helper
def _decode_value(marker: int, text: Bytes, record: Bytes, queue: QueueMemory) -> int:
    """Store the value at the start of `text` in `record`. Return its size in `text`, or 0 if Python must parse it."""
    ids, free_bytes = view_packed_ids(record, OPTIONS_SIZE), queue.ids[queue.id_size :]
    if marker == Marker.COUNT:
        size, count = parse_number(text)
        view_options(record, 0).count = count
        return size * (1 <= count <= MAX_COUNT)
    if marker == Marker.REQUEST_ID:
        size = measure_header_value(text)
        if not 0 < size <= MAX_REQUEST_ID_BYTES or text[0] == _SPACE:
            return 0
        copy_elements(free_bytes, text, size)
        view_reply(record, REPLY_OFFSET).request_id = _take_id_bytes(queue, size)
    else:
        node_id = free_bytes[ID_HEADER_SIZE:]
        size, length = decode_query_id(text, node_id) if marker == Marker.QUERY_ID else decode_json_id(text, node_id)
        if view_options(record, 0).is_similar:
            as_uint16(free_bytes)[0] = length
            ids.seed_items = _take_id_bytes(queue, ID_HEADER_SIZE + length)
        else:
            ids.user_id_length = length if size else 0
            copy_elements(record[USER_ID_OFFSET:], node_id, ids.user_id_length)
    return size


@compile_helper
def _match_request(form: Form, data: Bytes, record: Bytes, queue: QueueMemory) -> int:
    """Return the size of the first request in `data`, or 0 if it is incomplete or differs from `form`."""
    pattern, start, end = form.pattern, 0, min(len(data), MAX_HEAD_BYTES)
    content_length, has_body = 0, False
    while len(pattern):
        text = data[start:end]
        if _is_literal_match(pattern, text):
            pattern, start = pattern[8:], start + 8
            continue
        expected, pattern = pattern[0], pattern[1:]
        if expected == Marker.BODY_START:
            if start + content_length > len(data):
                return 0
            end, has_body = start + content_length, True
            continue
        if expected == Marker.UNREAD_HEADERS:
            start += measure_unread_headers(text, form.read_header_hashes)
            continue
        if expected >= MARKER_COUNT:
            size = int(len(text) > 0 and text[0] == expected)
        elif expected == Marker.CONTENT_LENGTH:
            size, content_length = parse_number(text)
        elif expected == Marker.JSON_LIST or expected == Marker.QUERY_LIST:
            size, pattern = _decode_list(expected, pattern, text, record, queue)
        else:
            size = _decode_value(expected, text, record, queue)
        if size == 0:
            return 0
        start += size
    ids = view_packed_ids(record, OPTIONS_SIZE)
    return start if (start == end or not has_body) and ids.user_id_length + len(ids.seed_items) > 0 else 0


@compile_helper
def match_requests(client: Client, data: Bytes, queue: QueueMemory, arrival_time: float) -> int:
    """Append the leading requests of `data` that match the client's template to `queue`, and return their size."""
    start, forms = 0, client.template.forms
    while start < len(data):
        record, id_size, size = queue.records[RECORD_SIZE * queue.end_row :], queue.id_size, 0
        for index in range(len(forms)):
            copy_elements(record, forms[index].prototype, RECORD_SIZE)
            size = _match_request(forms[index], data[start:], record, queue)
            if size != 0:
                break
            queue.id_size = id_size
        if size == 0:
            break
        reply = view_reply(record, REPLY_OFFSET)
        reply.connection_id, reply.descriptor = client.connection_id, client.descriptor
        reply.sequence, reply.arrival_time = client.request_count, arrival_time
        client.request_count += 1
        queue.end_row += 1
        start += size
    return start
