"""Writes the results of a batch in the formats of its requests, optionally inside HTTP responses."""

from coengage.jit.arrays import get_array_address
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.types import Bytes
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.response_binary import write_binary_body
from coengage.retrieval.response_json import write_json_body
from coengage.retrieval.response_parts import (
    BINARY_HEAD,
    HEAD_END,
    JSON_HEAD,
    ResponseWriter,
    get_fragment,
    write_bytes,
)

_MAX_LENGTH_DIGITS = 10
_ZERO = ord("0")


@compile_helper
def _prepend_http_head(writer: ResponseWriter, head: Bytes, body_start: int, body_length: int) -> int:
    """Return the start of the response in the output."""
    head_end = get_fragment(writer.fragments, HEAD_END)
    start = body_start - len(head_end)
    write_bytes(writer.output[start:], head_end)
    while body_length > 0:
        start -= 1
        writer.output[start], body_length = _ZERO + body_length % 10, body_length // 10
    write_bytes(writer.output[start - len(head) :], head)
    return start - len(head)


@compile_entry
def write_responses(context: Context, batch: Batch, writer: ResponseWriter) -> int:
    """Return the number of degraded responses."""
    end = degraded_count = 0
    for row in range(batch.request_count):
        request = batch.requests[row]
        head = get_fragment(writer.fragments, BINARY_HEAD if request.is_binary else JSON_HEAD)
        body_start = end + len(head) + _MAX_LENGTH_DIGITS + 4
        if request.is_binary:
            rest = write_binary_body(writer.output[body_start:], context, batch, request, writer)
        else:
            rest = write_json_body(writer.output[body_start:], context, batch, request, writer)
        end = len(writer.output) - len(rest)
        start = _prepend_http_head(writer, head, body_start, end - body_start) if len(head) != 0 else body_start
        writer.vectors[2 * row], writer.vectors[2 * row + 1] = get_array_address(writer.output[start:]), end - start
        degraded_count += request.is_degraded
    return degraded_count
