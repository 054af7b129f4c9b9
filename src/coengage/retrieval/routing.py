"""Requests as records of fixed size, which a socket kernel can fill."""

import numpy as np

from coengage.events.schema import MAX_ID_BYTES
from coengage.jit.arrays import define_view
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt16, get_dtype, get_size
from coengage.retrieval.requests import Request


class RequestOptions(Struct):
    """The scalar fields of a Request."""

    count: UInt16
    sources: UInt8
    exclude_seen: bool


class PackedIds(Struct):
    """Each ID of a list is a 16-bit length and that many bytes. The user's ID follows this struct."""

    seed_items: Bytes
    exclude_items: Bytes
    user_id_length: UInt16


OPTIONS_SIZE = get_size(RequestOptions)
USER_ID_OFFSET = OPTIONS_SIZE + get_size(PackedIds)
# A request as a record of fixed size, which a socket kernel can fill.
PACKED_REQUEST = np.dtype(
    [*get_dtype(RequestOptions).descr, *get_dtype(PackedIds).descr, ("user_id", f"S{MAX_ID_BYTES}")]
)
view_options, view_packed_ids = define_view(RequestOptions), define_view(PackedIds)


def pack_request(request: Request, buffers: list[Bytes]) -> tuple[object, ...]:
    """Return the field values of a PACKED_REQUEST. They point into memory that is appended to `buffers`."""
    spans = []
    for ids in (request.seed_items, request.exclude_items):
        if ids:
            buffers.append(Array(UInt8, b"".join([len(item_id).to_bytes(2, "little") + item_id for item_id in ids])))
        spans.append(buffers[-1].span if ids else (0, 0))
    options = [getattr(request, name) for name in RequestOptions.__annotations__]
    return *options, *spans, len(request.user_id), request.user_id
