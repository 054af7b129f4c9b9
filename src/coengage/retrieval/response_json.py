"""Writes the results of a batch as JSON, optionally inside HTTP responses."""

from typing import Any

import numpy as np

from coengage.index.encoded_ids import (
    COPY_SIZE,
    ESCAPE_FLAG,
    ID_HEADER_SIZE,
    copy_id,
    get_encoded_size,
    measure_ids,
    needs_escape,
)
from coengage.index.id_cells import decode_cell, get_overflow_id, is_overflow
from coengage.index.tables import find_part, get_cell
from coengage.jit.arrays import as_int64, as_uint16, as_uint32, copy_elements, get_array_address, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Int32, Struct, UInt32
from coengage.jit.vectors import LANE_COUNT, define_record_store, load_vector, scale_lanes
from coengage.live.items import get_new_id
from coengage.retrieval.context import Batch, Context, RequestState
from coengage.retrieval.requests import ALL_SOURCES, Envelope
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT


def _pack(text: str) -> int:
    return int.from_bytes(text.encode(), "little")


_SCORE_SIZE, _store_scores = 9, define_record_store(b",0.000000", (3, 3, 3, 0, 1, 2, 4, 5, 6))
_ITEM_START, _ESCAPE_START = _pack(',"'), _pack("\\u00")
_QUOTE, _OPEN_BRACKET, _ZERO = map(ord, '"[0')
_HEX_DIGITS = np.array([_pack(f"{number:02x}") for number in range(128)])
_SOURCE_TEXTS = np.array([_pack(f",{mask}") for mask in range(ALL_SOURCES + 1)], np.uint32)
_SOURCE_SIZES = np.array([len(f",{mask}") for mask in range(ALL_SOURCES + 1)])
_HTTP_HEAD, _HEAD_END, _BODY_START, _DEGRADED_BODY_START, _SCORES_KEY, _SOURCES_KEY, _BODY_END = range(7)
_FRAGMENT_SIZE = 512
_MAX_LENGTH_DIGITS = 10
_PREFETCH_DISTANCE = 32  # Writing this many IDs takes longer than a cache miss.


class ResultId(Struct):
    data: Bytes  # A cell, or an encoded ID if `chunks` is empty.
    chunks: Bytes  # Of its CellFormat.


class ResponseWriter(Struct):
    fragments: Bytes
    output: Bytes
    vectors: Array[int]  # Receives the address and the size of each response.
    ids: Array[ResultId]  # Scratch.


def encode_fragments(envelope: Envelope) -> bytes:
    """Return the constant pieces of a response, each after its 16-bit length, at multiples of _FRAGMENT_SIZE."""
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
def _get_fragment(fragments: Bytes, number: int) -> Bytes:
    fragment = fragments[_FRAGMENT_SIZE * number :]
    return fragment[2 : 2 + as_uint16(fragment)[0]]


@compile_inline
def _write_bytes(target: Bytes, source: Bytes) -> Bytes:
    """This and the following kernels return the rest of `target`."""
    copy_elements(target, source, len(source))
    return target[len(source) :]


@compile_helper
def _write_encoded_id(target: Bytes, encoded_id: Bytes) -> Bytes:
    """Write the ID, escaped if necessary, after ID_HEADER_SIZE bytes."""
    if as_uint16(encoded_id)[0] < ESCAPE_FLAG:
        return target[copy_id(target, encoded_id) :]
    target = target[ID_HEADER_SIZE:]
    for index in range(ID_HEADER_SIZE, get_encoded_size(encoded_id)):
        byte = encoded_id[index]
        as_int64(target)[0] = _ESCAPE_START | _HEX_DIGITS[byte] << 32 if needs_escape(byte) else byte
        target = target[6 if needs_escape(byte) else 1 :]
    return target


@compile_helper
def _find_new_id(context: Context, batch: Batch, key: int) -> Bytes:
    encoded_id = batch.peer_new_ids
    if len(encoded_id) == 0:
        return get_new_id(context.live.items, key)
    batch.peer_new_ids = encoded_id[measure_ids(encoded_id, 1) :]
    return encoded_id


@compile_inline
def _locate_id(context: Context, batch: Batch, key: int, result: ResultId) -> None:
    if is_likely(key < context.graph.item_ids.row_count):
        part = find_part(context.graph.item_ids, key)
        cell, cell_format = get_cell(part, key), part.cell_format
        prefetch_element(cell, 0)
        prefetch_element(cell, cell_format.read_size - 1)  # A cell can cross a cache line.
        result.data, result.chunks = cell, cell_format.chunks
    else:
        result.data, result.chunks = _find_new_id(context, batch, key), result.chunks[:0]
        prefetch_element(result.data, 0)


@compile_inline
def _write_ids(target: Bytes, context: Context, batch: Batch, keys: Array[UInt32], ids: Array[ResultId]) -> Bytes:
    for row in range(min(_PREFETCH_DISTANCE, len(keys))):
        _locate_id(context, batch, keys[row], ids[row])
    for row in range(len(keys)):
        if row + _PREFETCH_DISTANCE < len(keys):
            _locate_id(context, batch, keys[row + _PREFETCH_DISTANCE], ids[row + _PREFETCH_DISTANCE])
        result, start = ids[row], target
        if not is_likely(len(result.chunks) != 0):
            target = _write_encoded_id(start, result.data)
        elif is_overflow(result.data):
            target = _write_encoded_id(start, get_overflow_id(result.data))
        else:
            target = target[ID_HEADER_SIZE + decode_cell(start[ID_HEADER_SIZE:], result.chunks, result.data) :]
        as_uint16(start)[0], target[0] = _ITEM_START, _QUOTE  # The comma and the opening quote replace the header.
        target = target[1:]
    return target


@compile_inline
def _split_digits(numbers: Any) -> Any:
    """Return the three decimal digits of each lane in its low bytes, most significant first."""
    hundreds, tens = numbers * 41 >> 12, numbers * 205 >> 11
    return hundreds * (1 - (10 << 8)) + tens * ((1 << 8) - (10 << 16)) + numbers * (1 << 16)


@compile_inline
def _write_scores(target: Bytes, values: Array[Int32], count: int) -> Bytes:
    for row in range(0, count, LANE_COUNT):
        scores = load_vector(values, row) >> SOURCE_BIT_COUNT
        thousands = scale_lanes(scores * 2 + 1, 1 / 2000)
        _store_scores(target, _SCORE_SIZE * row, _split_digits(thousands), _split_digits(scores - thousands * 1000))
    return target[_SCORE_SIZE * count :]


@compile_inline
def _write_sources(target: Bytes, values: Array[Int32], count: int) -> Bytes:
    for row in range(count):
        mask = values[row] & ALL_SOURCES
        as_uint32(target)[0] = _SOURCE_TEXTS[mask]
        target = target[_SOURCE_SIZES[mask] :]
    return target


@compile_inline
def _open_array(target: Bytes, fragment: Bytes) -> Bytes:
    """Write `fragment` up to its bracket. Elements start with a comma, and `_close_array` replaces the first one."""
    return _write_bytes(target, fragment[: len(fragment) - 1])


@compile_inline
def _close_array(start: Bytes, end: Bytes) -> Bytes:
    start[0] = _OPEN_BRACKET
    return start[max(len(start) - len(end), 1) :]


@compile_helper
def _write_body(target: Bytes, context: Context, batch: Batch, request: RequestState, writer: ResponseWriter) -> Bytes:
    values, count, fragments = request.result_values, request.result_count, writer.fragments
    start = _open_array(target, _get_fragment(fragments, _DEGRADED_BODY_START if request.is_degraded else _BODY_START))
    end = _write_ids(start, context, batch, request.result_keys[:count], writer.ids)
    start = _open_array(_close_array(start, end), _get_fragment(fragments, _SCORES_KEY))
    start = _open_array(
        _close_array(start, _write_scores(start, values, count)), _get_fragment(fragments, _SOURCES_KEY)
    )
    return _write_bytes(_close_array(start, _write_sources(start, values, count)), _get_fragment(fragments, _BODY_END))


@compile_helper
def _prepend_http_head(writer: ResponseWriter, body_start: int, body_length: int) -> int:
    """Return the start of the response in the output."""
    head, head_end = _get_fragment(writer.fragments, _HTTP_HEAD), _get_fragment(writer.fragments, _HEAD_END)
    start = body_start - len(head_end)
    _write_bytes(writer.output[start:], head_end)
    while body_length > 0:
        start -= 1
        writer.output[start], body_length = _ZERO + body_length % 10, body_length // 10
    _write_bytes(writer.output[start - len(head) :], head)
    return start - len(head)


@compile_entry
def write_responses(context: Context, batch: Batch, writer: ResponseWriter) -> int:
    """Return the number of degraded responses."""
    head_size, end, degraded_count = len(_get_fragment(writer.fragments, _HTTP_HEAD)), 0, 0
    for row in range(batch.request_count):
        request, body_start = batch.requests[row], end + head_size + _MAX_LENGTH_DIGITS + 4
        end = len(writer.output) - len(_write_body(writer.output[body_start:], context, batch, request, writer))
        start = _prepend_http_head(writer, body_start, end - body_start) if head_size != 0 else body_start
        writer.vectors[2 * row], writer.vectors[2 * row + 1] = get_array_address(writer.output[start:]), end - start
        degraded_count += request.is_degraded
    return degraded_count
