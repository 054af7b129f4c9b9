"""Writes the results of a batch as JSON, optionally inside HTTP responses."""

import numpy as np

from coengage.core.intrinsics import (
    compile_entry,
    compile_helper,
    compile_inline,
    copy_bytes,
    load_u8,
    load_u16,
    prefetch,
    store_i64,
    store_u8,
    store_u16,
    to_int64,
    view_array,
    view_struct,
)
from coengage.retrieval.context import CONTEXT
from coengage.retrieval.planning import REQUEST, REQUEST_SIZE
from coengage.retrieval.requests import ALL_SOURCES, Envelope
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SOURCE_BIT_COUNT
from coengage.retrieval.tables import get_cell_text
from coengage.retrieval.texts import COPY_SIZE, ESCAPE_FLAG, TEXT_HEADER_SIZE, copy_text, get_text_size, needs_escape


def _pack(text: str) -> int:
    return int.from_bytes(text.encode(), "little")


_ITEM_START, _SCORE_START, _SOURCE_START, _ESCAPE_START = _pack(',"'), _pack(",0."), _pack(",0"), _pack("\\u00")
_QUOTE, _OPEN_BRACKET, _ZERO = map(ord, '"[0')
_THREE_DIGITS = np.array([_pack(f"{number:03}") for number in range(1000)], np.uint32)
_HEX_DIGITS = np.array([_pack(f"{number:02x}") for number in range(128)], np.uint16)
_HTTP_HEAD, _HEAD_END, _BODY_START, _DEGRADED_BODY_START, _SCORES_KEY, _SOURCES_KEY, _BODY_END = range(7)
_FRAGMENT_SIZE = 512
_MAX_LENGTH_DIGITS = 10
_PREFETCH_DISTANCE = 64 * RESULT_SIZE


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
def _write_arrays(target: int, results: int, results_end: int, fragments: int) -> int:
    bracket = target = target - 1
    for address in range(results, results_end, RESULT_SIZE):
        text, start = get_cell_text(view_struct(address, RESULT).text), target
        # The comma and the opening quote replace the text's header.
        target = copy_text(start, text) if load_u16(text) < ESCAPE_FLAG else _write_escaped(start + 2, text)
        later_text = view_struct(address + _PREFETCH_DISTANCE, RESULT).text
        prefetch(later_text)
        if target - start > 2 * COPY_SIZE:  # Cells of this size cross cache lines.
            prefetch(later_text + target - start - 1)
        store_u16(start, _ITEM_START)
        store_u8(target, _QUOTE)
        target += 1
    bracket = target = _close_array(bracket, target, fragments + _FRAGMENT_SIZE * _SCORES_KEY) - 1
    for address in range(results, results_end, RESULT_SIZE):
        score = np.uint32(view_struct(address, RESULT).score_and_sources >> SOURCE_BIT_COUNT)
        store_i64(target, _SCORE_START | (to_int64(_THREE_DIGITS[score // np.uint32(1000)]) << 24))
        store_i64(target + 6, _THREE_DIGITS[score % np.uint32(1000)])
        target += 9
    bracket = target = _close_array(bracket, target, fragments + _FRAGMENT_SIZE * _SOURCES_KEY) - 1
    for address in range(results, results_end, RESULT_SIZE):
        store_u16(target, _SOURCE_START + ((view_struct(address, RESULT).score_and_sources & ALL_SOURCES) << 8))
        target += 2
    return _close_array(bracket, target, fragments + _FRAGMENT_SIZE * _BODY_END)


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
def attach_remote_ids(context_address: int, results: int, results_end: int) -> None:
    """Point the results at their texts in the replies to `plan_id_reads`."""
    cursors = view_array(view_struct(context_address, CONTEXT).reply_cursors, np.int64)
    for address in range(results, results_end, RESULT_SIZE):
        result = view_struct(address, RESULT)
        if result.text < 0:
            shard = ~result.text
            result.text = cursors[shard]
            cursors[shard] += get_text_size(result.text)


@compile_entry
def write_responses(requests: int, request_count: int, fragments: int, output: int, bounds_address: int) -> int:
    """Store each response's start and end offset in `output` as int64, and return the number of degraded ones."""
    bounds, end, degraded_count = view_array(bounds_address, np.int64), output, 0
    head_length = load_u16(fragments + _FRAGMENT_SIZE * _HTTP_HEAD)
    for row in range(request_count):
        request = view_struct(requests + REQUEST_SIZE * row, REQUEST)
        start = end + head_length + _MAX_LENGTH_DIGITS + 4
        body_start = fragments + _FRAGMENT_SIZE * (_DEGRADED_BODY_START if request.is_degraded else _BODY_START)
        end = _write_arrays(_write_fragment(start, body_start), request.results, request.results_end, fragments)
        if head_length != 0:
            start = _prepend_http_head(start, end - start, fragments)
        bounds[2 * row], bounds[2 * row + 1] = start - output, end - output
        degraded_count += request.is_degraded
    return degraded_count
