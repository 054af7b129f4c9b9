"""Writes the results of a batch as JSON, optionally inside HTTP responses."""

from typing import Any

import numpy as np

from coengage.index.tables import get_cell_text
from coengage.index.texts import COPY_SIZE, ESCAPE_FLAG, TEXT_HEADER_SIZE, copy_text, get_text_size, needs_escape
from coengage.jit.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    is_likely,
    load_u8,
    load_u16,
    prefetch_pointers,
    store_i64,
    store_u8,
    store_u16,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.jit.vectors import LANE_COUNT, define_record_store, load_fourths, scale_lanes
from coengage.retrieval.planning import REQUEST, REQUEST_SIZE
from coengage.retrieval.requests import ALL_SOURCES, Envelope
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SOURCE_BIT_COUNT


def _pack(text: str) -> int:
    return int.from_bytes(text.encode(), "little")


_SCORE_SIZE, _store_scores = 9, define_record_store(b",0.000000", (3, 3, 3, 0, 1, 2, 4, 5, 6))
_SOURCE_SIZE, _store_sources = 2, define_record_store(b",0", (3, 0))
_ITEM_START, _ESCAPE_START = _pack(',"'), _pack("\\u00")
_QUOTE, _OPEN_BRACKET, _ZERO = map(ord, '"[0')
_HEX_DIGITS = np.array([_pack(f"{number:02x}") for number in range(128)], np.uint16)
_HTTP_HEAD, _HEAD_END, _BODY_START, _DEGRADED_BODY_START, _SCORES_KEY, _SOURCES_KEY, _BODY_END = range(7)
_FRAGMENT_SIZE = 512
_MAX_LENGTH_DIGITS = 10
_LONG_RESULT_BYTES = 2 * COPY_SIZE + 11  # From this much JSON per result, the IDs' cells cross cache lines.


# The responses of one call go from `output` to `end`. `vectors` gets the address and size of each.
WRITER = define_struct("fragments", "output", "vectors", "end", "response_count", "degraded_count", "has_long_ids")


def encode_fragments(envelope: Envelope) -> bytes:
    """Return the constant pieces of a response, as texts at multiples of _FRAGMENT_SIZE."""
    start = f'{{"version":{envelope.version},"stale":{str(envelope.stale).lower()},"pool_degraded":%s,"items":['
    fragments = [
        envelope.http_head,
        b"\r\n\r\n",
        (start % str(envelope.pool_degraded).lower()).encode(),
        (start % "true").encode(),
        b'],"scores":[',
        b'],"sources":[',
        b"]}",
    ]
    if len(envelope.http_head) > _FRAGMENT_SIZE - COPY_SIZE:
        raise ValueError(f"http_head must have at most {_FRAGMENT_SIZE - COPY_SIZE} bytes")
    return b"".join((len(text).to_bytes(2, "little") + text).ljust(_FRAGMENT_SIZE) for text in fragments)


@compile_inline
def _write_fragment(target: int, text: int) -> int:
    copy_bytes(target, text + TEXT_HEADER_SIZE, load_u16(text))
    return target + load_u16(text)


@compile_helper
def _write_escaped(target: int, text: int) -> int:
    for address in range(text + TEXT_HEADER_SIZE, text + get_text_size(text)):
        byte = load_u8(address)
        if needs_escape(byte):
            store_i64(target, _ESCAPE_START | (to_int64(_HEX_DIGITS[byte]) << 32))
            target += 6
        else:
            store_u8(target, byte)
            target += 1
    return target


@compile_inline
def _close_array(bracket: int, end: int, next_fragment: int) -> int:
    """Elements start with a comma. Replace the first one, which overwrote `bracket`."""
    store_u8(bracket, _OPEN_BRACKET)
    return _write_fragment(max(end, bracket + 1), next_fragment)


@compile_helper
def _write_long_id(start: int, cell: int) -> int:
    text = get_cell_text(cell)
    return copy_text(start, text) if load_u16(text) < ESCAPE_FLAG else _write_escaped(start + TEXT_HEADER_SIZE, text)


@compile_inline
def _write_ids(target: int, results: int, results_end: int) -> int:
    for address in range(results, results_end, RESULT_SIZE):
        cell, start = view_struct(address, RESULT).text, target
        length = load_u16(cell)
        if is_likely((length > 0) & (length <= COPY_SIZE - TEXT_HEADER_SIZE)):
            copy_bytes(start, cell, COPY_SIZE)
            target += TEXT_HEADER_SIZE + length
        else:
            target = _write_long_id(start, cell)
        store_u16(start, _ITEM_START)  # The comma and the opening quote replace the text's header.
        store_u8(target, _QUOTE)
        target += 1
    return target


@compile_inline
def _split_digits(numbers: Any) -> Any:
    """Return the three decimal digits of each lane in its low bytes, most significant first."""
    hundreds, tens = numbers * 41 >> 12, numbers * 205 >> 11
    return hundreds * (1 - (10 << 8)) + tens * ((1 << 8) - (10 << 16)) + numbers * (1 << 16)


@compile_helper
def _write_arrays(target: int, results: int, results_end: int, fragments: int) -> int:
    count, bracket = (results_end - results) // RESULT_SIZE, target - 1
    end = _write_ids(bracket, results, results_end)
    bracket = _close_array(bracket, end, fragments + _FRAGMENT_SIZE * _SCORES_KEY) - 1
    for row in range(0, count, LANE_COUNT):
        scores = load_fourths(results + RESULT_SIZE * row) >> SOURCE_BIT_COUNT
        thousands = scale_lanes(scores * 2 + 1, 1 / 2000)
        _store_scores(bracket + _SCORE_SIZE * row, _split_digits(thousands), _split_digits(scores - thousands * 1000))
    bracket = _close_array(bracket, bracket + _SCORE_SIZE * count, fragments + _FRAGMENT_SIZE * _SOURCES_KEY) - 1
    for row in range(0, count, LANE_COUNT):
        sources = load_fourths(results + RESULT_SIZE * row) & ALL_SOURCES
        _store_sources(bracket + _SOURCE_SIZE * row, sources, sources)
    return _close_array(bracket, bracket + _SOURCE_SIZE * count, fragments + _FRAGMENT_SIZE * _BODY_END)


@compile_helper
def _prepend_http_head(body: int, body_length: int, fragments: int) -> int:
    start = body - load_u16(fragments + _FRAGMENT_SIZE * _HEAD_END)
    _write_fragment(start, fragments + _FRAGMENT_SIZE * _HEAD_END)
    while body_length > 0:
        start -= 1
        store_u8(start, _ZERO + body_length % 10)
        body_length //= 10
    start -= load_u16(fragments + _FRAGMENT_SIZE * _HTTP_HEAD)
    _write_fragment(start, fragments + _FRAGMENT_SIZE * _HTTP_HEAD)
    return start


@compile_entry
def attach_remote_ids(reply_cursors: int, results: int, results_end: int) -> None:
    """Point the results at their texts in the replies to `plan_id_reads`."""
    cursors = view_array(reply_cursors, np.int64)
    for address in range(results, results_end, RESULT_SIZE):
        result = view_struct(address, RESULT)
        if result.text < 0:
            shard = ~result.text
            result.text = cursors[shard]
            cursors[shard] += get_text_size(result.text)


@compile_inline
def reset_writer(writer_address: int) -> None:
    writer = view_struct(writer_address, WRITER)
    writer.end, writer.response_count, writer.degraded_count = writer.output, 0, 0


@compile_helper
def prefetch_ids(writer_address: int, request_address: int) -> None:
    request = view_struct(request_address, REQUEST)
    prefetch_pointers(request.results, request.results_end, RESULT_SIZE, 0)
    if view_struct(writer_address, WRITER).has_long_ids:
        prefetch_pointers(request.results, request.results_end, RESULT_SIZE, 2 * COPY_SIZE)


@compile_helper
def write_response(writer_address: int, request_address: int) -> None:
    writer, request = view_struct(writer_address, WRITER), view_struct(request_address, REQUEST)
    fragments, vector = writer.fragments, view_array(writer.vectors + 16 * writer.response_count, np.int64)
    head_length = load_u16(fragments + _FRAGMENT_SIZE * _HTTP_HEAD)
    body = writer.end + head_length + _MAX_LENGTH_DIGITS + 4
    body_start = fragments + _FRAGMENT_SIZE * (_DEGRADED_BODY_START if request.is_degraded else _BODY_START)
    writer.end = end = _write_arrays(_write_fragment(body, body_start), request.results, request.results_end, fragments)
    writer.has_long_ids = end - body > (request.results_end - request.results) // RESULT_SIZE * _LONG_RESULT_BYTES
    vector[0] = _prepend_http_head(body, end - body, fragments) if head_length != 0 else body
    vector[1] = end - vector[0]
    writer.response_count += 1
    writer.degraded_count += request.is_degraded


@compile_entry
def write_responses(writer: int, requests: int, start: int, end: int) -> None:
    """Write the responses of the ranked requests from row `start` to `end`."""
    reset_writer(writer)
    for row in range(start, end + 1):
        if row < end:
            prefetch_ids(writer, requests + REQUEST_SIZE * row)
        if row > start:
            write_response(writer, requests + REQUEST_SIZE * (row - 1))
