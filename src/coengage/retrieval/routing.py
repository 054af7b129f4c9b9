"""Encodes requests into one RANK_REQUESTS message per shard of their users.

A request in a message is RequestOptions, a uint16 length for each of LIST_NAMES, and the encoded user ID and lists.
"""

from collections.abc import Sequence
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from coengage.events.schema import MAX_ID_BYTES
from coengage.index.encoded_ids import ID_HEADER_SIZE, MAX_ENCODED_SIZE, copy_id, hash_id, needs_escape, write_id
from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import as_uint16, copy_elements, define_cast, define_view
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt16, UInt32, get_dtype, get_size
from coengage.retrieval.attributes.conditions import Conditions, has_unknown_name
from coengage.retrieval.messages import MAX_MESSAGE_SIZE, Outbox, append_request, get_shard, reset_outbox
from coengage.retrieval.requests import MAX_LISTED_ITEMS, MAX_TERM_BYTES, MAX_TERM_COUNT, Request


class RequestOptions(Struct):
    """The scalar fields of a Request."""

    count: UInt16
    sources: UInt8
    exclude_seen: bool
    scenario: UInt32
    u2i2i_weight: Float32
    u2u2i_weight: Float32
    fallback_weight: Float32
    is_binary: bool
    is_similar: bool


class PackedIds(Struct):
    """The lists of a Request, whose elements are a 16-bit length and that many bytes. The user's ID follows this."""

    seed_items: Bytes
    exclude_items: Bytes
    filter: Bytes
    exclude_filter: Bytes
    scenario_exclude_filter: Bytes
    max_per_value: Bytes
    user_id_length: UInt16


class Span(Struct):
    data: Bytes


class Router(Struct):
    own_shard: int
    own_count: int  # Of the routed requests.
    outbox: Outbox
    shards: Array[UInt8]  # Of each routed request.
    encoded_user_id: Bytes
    conditions: Conditions
    has_unknown_name: bool  # Set if a routed request names an attribute that no item has. The caller clears it.


OPTIONS_SIZE = get_size(RequestOptions)
LIST_NAMES = tuple(name for name, field in PackedIds.__annotations__.items() if field == Bytes)
LIST_COUNT = len(LIST_NAMES)
REQUEST_HEADER_SIZE = OPTIONS_SIZE + get_size(UInt16) * LIST_COUNT
USER_ID_OFFSET = OPTIONS_SIZE + get_size(PackedIds)
# A request as a record of fixed size, which a socket kernel can fill.
PACKED_REQUEST = np.dtype(
    [*get_dtype(RequestOptions).descr, *get_dtype(PackedIds).descr, ("user_id", f"S{MAX_ID_BYTES}")]
)
_MAX_REQUEST_SIZE = REQUEST_HEADER_SIZE + MAX_ENCODED_SIZE * (1 + MAX_LISTED_ITEMS)
_MAX_REQUEST_SIZE += LIST_COUNT * MAX_TERM_COUNT * (ID_HEADER_SIZE + MAX_TERM_BYTES)
assert 2 * _MAX_REQUEST_SIZE < MAX_MESSAGE_SIZE
view_options, view_packed_ids = define_view(RequestOptions), define_view(PackedIds)
_LENGTH_PREFIXES = [length.to_bytes(ID_HEADER_SIZE, "little") for length in range(MAX_TERM_BYTES + 1)]
as_spans = define_cast(Array[Span])
_get_options, _get_lists = attrgetter(*RequestOptions.__annotations__), attrgetter(*LIST_NAMES)


def pack_request(request: Request, buffers: list[Bytes]) -> tuple[object, ...]:
    """Return the field values of a PACKED_REQUEST. They point into memory that is appended to `buffers`."""
    spans = []
    for ids in _get_lists(request):
        if ids:
            buffers.append(Array(UInt8, b"".join([_LENGTH_PREFIXES[len(item_id)] + item_id for item_id in ids])))
        spans.append(buffers[-1].span if ids else (0, 0))
    return *_get_options(request), *spans, len(request.user_id), request.user_id


def pack_requests(requests: Sequence[bytes | Request], buffers: list[Bytes]) -> NDArray[np.void]:
    """Validate `requests`, of which `bytes` are user IDs with default options."""
    records, default_fields = [], pack_request(Request(), buffers)[:-2]
    for value in requests:
        if isinstance(value, bytes) and len(value) <= MAX_ID_BYTES:
            records.append((*default_fields, len(value), value))
            continue
        request = value if isinstance(value, Request) else Request(value)
        request.validate()
        records.append(pack_request(request, buffers))
    return np.array(records, PACKED_REQUEST)


@compile_helper
def _encode_list(target: Bytes, packed_ids: Bytes) -> int:
    """Return the number of IDs. Those without a byte to escape, which one pass over all counts, are already encoded."""
    count = start = escape_count = 0
    copy_elements(target, packed_ids, len(packed_ids))
    for index in range(len(packed_ids)):
        escape_count += needs_escape(packed_ids[index])
    while start < len(packed_ids):
        escape_count -= needs_escape(packed_ids[start]) + needs_escape(packed_ids[start + 1])
        count, start = count + 1, start + ID_HEADER_SIZE + as_uint16(packed_ids[start:])[0]
    start = 0
    while escape_count != 0 and start < len(packed_ids):
        start += write_id(target[start:], packed_ids[start + ID_HEADER_SIZE :][: as_uint16(packed_ids[start:])[0]])
    return count


@compile_entry
def route_requests(router: Router, records: Bytes, record_size: int, start: int) -> int:
    """Encode the records from row `start` on, each of which begins with a PACKED_REQUEST. Return how many fit."""
    outbox, count = router.outbox, min(len(records) // record_size - start, len(router.shards))
    reset_outbox(outbox)
    router.own_count = 0
    for row in range(count):
        record = records[record_size * (start + row) :]
        ids, user_id = view_packed_ids(record, OPTIONS_SIZE), router.encoded_user_id
        size = REQUEST_HEADER_SIZE + write_id(user_id, record[USER_ID_OFFSET:][: min(ids.user_id_length, MAX_ID_BYTES)])
        shard = get_shard(hash_id(user_id), len(outbox.sizes)) if ids.user_id_length else router.own_shard
        lists, total_size, router.shards[row] = as_spans(record[OPTIONS_SIZE:]), size, shard
        for index in range(LIST_COUNT):
            total_size += len(lists[index].data)
        for terms in (ids.filter, ids.exclude_filter, ids.scenario_exclude_filter, ids.max_per_value):
            router.has_unknown_name |= len(terms) != 0 and has_unknown_name(router.conditions, terms)
        target = append_request(outbox, shard, total_size)
        router.own_count += shard == router.own_shard
        copy_elements(target, record, OPTIONS_SIZE)
        copy_id(target[REQUEST_HEADER_SIZE:], user_id)
        for index in range(LIST_COUNT):
            as_uint16(target[OPTIONS_SIZE:])[index] = _encode_list(target[size:], lists[index].data)
            size += len(lists[index].data)
        if outbox.sizes[shard] + _MAX_REQUEST_SIZE + ROW_PADDING > MAX_MESSAGE_SIZE:
            return row + 1
    return count
