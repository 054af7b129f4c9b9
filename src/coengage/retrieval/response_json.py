"""Writes a request's results as JSON."""

from typing import Any

import numpy as np

from coengage.index.encoded_ids import (
    ESCAPE_FLAG,
    ID_HEADER_SIZE,
    copy_id,
    get_encoded_size,
    needs_escape,
)
from coengage.index.id_cells import decode_cell, get_overflow_id, is_overflow
from coengage.jit.arrays import as_int64, as_uint16, as_uint32
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Int32, UInt32
from coengage.jit.vectors import LANE_COUNT, define_record_store, load_vector, scale_lanes
from coengage.retrieval.context import Batch, Context, RequestState
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.response_parts import (
    DEGRADED_JSON_START,
    JSON_END,
    JSON_START,
    SCORES_KEY,
    SOURCES_KEY,
    ResponseWriter,
    ResultId,
    get_fragment,
    locate_first_ids,
    take_id,
    write_bytes,
)
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT
from coengage.retrieval.similar_items import DIGIT_BITS, POWERS_OF_TEN


def _pack(text: str) -> int:
    return int.from_bytes(text.encode(), "little")


_SCORE_SIZE, _store_scores = 9, define_record_store(b",0.000000", (3, 3, 3, 0, 1, 2, 4, 5, 6))
_ITEM_START, _ESCAPE_START = _pack(',"'), _pack("\\u00")
_QUOTE, _OPEN_BRACKET = b'"['
_HEX_DIGITS = np.array([_pack(f"{number:02x}") for number in range(128)])
_LEADING_DIGITS = _pack(",0.000")
_EXPONENT_TEXTS = np.array([_pack(f"e{3 - exponent:+03}") for exponent in range(len(POWERS_OF_TEN))], np.uint32)
_SOURCE_TEXTS = np.array([_pack(f",{mask}") for mask in range(ALL_SOURCES + 1)], np.uint32)
_SOURCE_SIZES = np.array([len(f",{mask}") for mask in range(ALL_SOURCES + 1)])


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


@compile_inline
def _write_ids(target: Bytes, context: Context, batch: Batch, keys: Array[UInt32], ids: Array[ResultId]) -> Bytes:
    locate_first_ids(context, batch, keys, ids)
    for row in range(len(keys)):
        result, start = take_id(context, batch, keys, ids, row), target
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
def _write_similarities(target: Bytes, values: Array[Int32], count: int) -> Bytes:
    """Write each value of similar_items.py like `,1.234e-05`."""
    for row in range(count):
        first_digit, other_digits = divmod(values[row] & (1 << DIGIT_BITS) - 1, 1000)
        as_int64(target)[0] = _LEADING_DIGITS + (first_digit << 8) + (_split_digits(other_digits) << 24)
        as_uint32(target[6:])[0] = _EXPONENT_TEXTS[values[row] >> DIGIT_BITS]
        target = target[10:]
    return target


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
    return write_bytes(target, fragment[: len(fragment) - 1])


@compile_inline
def _close_array(start: Bytes, end: Bytes) -> Bytes:
    start[0] = _OPEN_BRACKET
    return start[max(len(start) - len(end), 1) :]


@compile_helper
def write_json_body(
    target: Bytes, context: Context, batch: Batch, request: RequestState, writer: ResponseWriter
) -> Bytes:
    values, count, fragments = request.result_values, request.result_count, writer.fragments
    start = _open_array(target, get_fragment(fragments, DEGRADED_JSON_START if request.is_degraded else JSON_START))
    end = _write_ids(start, context, batch, request.result_keys[:count], writer.ids)
    start = _open_array(_close_array(start, end), get_fragment(fragments, SCORES_KEY))
    if request.is_similar:
        end = _close_array(start, _write_similarities(start, values, count))
        return write_bytes(end, get_fragment(fragments, JSON_END))
    start = _open_array(_close_array(start, _write_scores(start, values, count)), get_fragment(fragments, SOURCES_KEY))
    return write_bytes(_close_array(start, _write_sources(start, values, count)), get_fragment(fragments, JSON_END))
