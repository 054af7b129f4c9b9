"""Writes a request's results in the format of core/binary_results.py."""

from coengage.core.binary_results import DEGRADED_FLAG, ID_TERMINATOR, SOURCES_FLAG
from coengage.index.encoded_ids import ID_HEADER_SIZE, get_encoded_size
from coengage.index.id_cells import decode_cell, get_overflow_id, is_overflow
from coengage.jit.arrays import define_cast, define_view
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, UInt32
from coengage.retrieval.context import Batch, Context, RequestState
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.response_parts import (
    BINARY_START,
    ResponseWriter,
    ResultId,
    get_fragment,
    locate_first_ids,
    take_id,
    write_bytes,
)
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT
from coengage.retrieval.similar_items import DIGIT_BITS, POWERS_OF_TEN


class _Header(Struct):
    format_version: UInt8
    flags: UInt8
    count: UInt16
    size: UInt32


(_TERMINATOR,) = ID_TERMINATOR
_view_header, _as_float64 = define_view(_Header), define_cast(Array[float])


@compile_inline
def _write_ids(target: Bytes, context: Context, batch: Batch, keys: Array[UInt32], ids: Array[ResultId]) -> Bytes:
    locate_first_ids(context, batch, keys, ids)
    for row in range(len(keys)):
        result = take_id(context, batch, keys, ids, row)
        if is_likely(len(result.chunks) != 0 and not is_overflow(result.data)):
            target = target[decode_cell(target, result.chunks, result.data) :]
        else:
            encoded_id = get_overflow_id(result.data) if len(result.chunks) != 0 else result.data
            target = write_bytes(target, encoded_id[ID_HEADER_SIZE : get_encoded_size(encoded_id)])
        target[0] = _TERMINATOR
        target = target[1:]
    return target


@compile_helper
def write_binary_body(
    target: Bytes, context: Context, batch: Batch, request: RequestState, writer: ResponseWriter
) -> Bytes:
    values, count, header = request.result_values, request.result_count, _view_header(target, 0)
    rest = write_bytes(target, get_fragment(writer.fragments, BINARY_START))
    scores, rest = _as_float64(rest), rest[8 * count :]
    if request.is_similar:
        for row in range(count):
            scores[row] = (values[row] & (1 << DIGIT_BITS) - 1) / POWERS_OF_TEN[values[row] >> DIGIT_BITS]
    else:
        for row in range(count):
            scores[row], rest[row] = (values[row] >> SOURCE_BIT_COUNT) / 1e6, values[row] & ALL_SOURCES
        rest = rest[count:]
        header.flags |= SOURCES_FLAG
    rest = _write_ids(rest, context, batch, request.result_keys[:count], writer.ids)
    header.flags |= DEGRADED_FLAG * request.is_degraded
    header.count, header.size = count, len(target) - len(rest)
    return rest
