"""What both response formats are written from: the envelope's constant fragments, and the results' IDs."""

from coengage.core.binary_results import (
    BINARY_MEDIA_TYPE,
    DEGRADED_FLAG,
    FORMAT_VERSION,
    HEADER,
    STALE_FLAG,
)
from coengage.events.decoding import JSON_MEDIA_TYPE
from coengage.index.encoded_ids import COPY_SIZE, measure_ids
from coengage.index.tables import find_part, get_cell
from coengage.jit.arrays import as_uint16, copy_elements, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.items import get_new_id
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.requests import Envelope

JSON_HEAD, BINARY_HEAD, HEAD_END, BINARY_START = range(4)
JSON_START, DEGRADED_JSON_START, SCORES_KEY, SOURCES_KEY, JSON_END = range(4, 9)
_FRAGMENT_SIZE = 512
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
    flags = STALE_FLAG * envelope.stale | DEGRADED_FLAG * envelope.pool_degraded
    fragments = [
        envelope.http_head,
        envelope.http_head.replace(JSON_MEDIA_TYPE.encode(), BINARY_MEDIA_TYPE.encode()),
        b"\r\n\r\n",
        HEADER.pack(FORMAT_VERSION, flags, 0, 0, envelope.version),
        (start % str(envelope.pool_degraded).lower()).encode(),
        (start % "true").encode(),
        b'],"scores":[',
        b'],"sources":[',
        b"]}",
    ]
    if len(fragments[BINARY_HEAD]) > _FRAGMENT_SIZE - COPY_SIZE:
        raise ValueError(f"http_head must have at most {_FRAGMENT_SIZE - COPY_SIZE} bytes")
    return b"".join((len(text).to_bytes(2, "little") + text).ljust(_FRAGMENT_SIZE) for text in fragments)


@compile_inline
def get_fragment(fragments: Bytes, number: int) -> Bytes:
    fragment = fragments[_FRAGMENT_SIZE * number :]
    return fragment[2 : 2 + as_uint16(fragment)[0]]


@compile_inline
def write_bytes(target: Bytes, source: Bytes) -> Bytes:
    """Return the rest of `target`, like all kernels that write a part of a response."""
    copy_elements(target, source, len(source))
    return target[len(source) :]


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
def locate_first_ids(context: Context, batch: Batch, keys: Array[UInt32], ids: Array[ResultId]) -> None:
    for row in range(min(_PREFETCH_DISTANCE, len(keys))):
        _locate_id(context, batch, keys[row], ids[row])


@compile_inline
def take_id(context: Context, batch: Batch, keys: Array[UInt32], ids: Array[ResultId], row: int) -> ResultId:
    """Return the ID at `row`, and prefetch a later one. Call this for each row in order, after `locate_first_ids`."""
    if row + _PREFETCH_DISTANCE < len(keys):
        _locate_id(context, batch, keys[row + _PREFETCH_DISTANCE], ids[row + _PREFETCH_DISTANCE])
    return ids[row]
