"""The reply to RANK_REQUESTS, from which the server that received the requests writes their responses.

It has a uint32 per request (its result count, and two flags), all keys, all values, and the IDs of the new items.
"""

from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import as_int32, as_uint32, copy_elements, fill_array
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Bytes
from coengage.live.items import write_new_ids
from coengage.retrieval.context import Batch, Context
from coengage.retrieval.requests import MAX_COUNT

_DEGRADED_FLAG, _BINARY_FLAG = 1 << 31, 1 << 30


@compile_entry
def write_results(context: Context, batch: Batch, start_row: int, request_count: int, reply: Bytes) -> int:
    """Write the reply for `request_count` of the batch's requests, and return its size."""
    words, first_request, total_count = as_uint32(reply), batch.requests[start_row], 0
    for row in range(request_count):
        request = batch.requests[start_row + row]
        words[row] = request.result_count | _DEGRADED_FLAG * request.is_degraded | _BINARY_FLAG * request.is_binary
        total_count += request.result_count
    copy_elements(words[request_count:], first_request.result_keys, total_count)
    copy_elements(as_int32(reply)[request_count + total_count :], first_request.result_values, total_count)
    size = 4 * (request_count + 2 * total_count)
    size += write_new_ids(context.live.items, first_request.result_keys[:total_count], reply[size:])
    fill_array(reply[size : size + ROW_PADDING], 0)
    return size + ROW_PADDING


@compile_entry
def read_results(batch: Batch, request_count: int, reply: Bytes) -> None:
    """Point the batch's requests at their results in `reply`."""
    words, total_count = as_uint32(reply), 0
    for row in range(min(request_count, len(words))):
        request = batch.requests[row]
        request.result_count = min(words[row] % _BINARY_FLAG, MAX_COUNT)
        request.is_degraded, request.is_binary = words[row] & _DEGRADED_FLAG != 0, words[row] & _BINARY_FLAG != 0
        request.is_similar = False  # Similar items need no user, so no other server ranks them.
        total_count += request.result_count
    if 4 * (request_count + 2 * total_count) + ROW_PADDING > len(reply):
        raise ValueError("a reply is truncated")
    batch.request_count, batch.peer_new_ids, words = (
        request_count,
        reply[4 * (request_count + 2 * total_count) :],
        words[request_count:],
    )
    for row in range(request_count):
        request = batch.requests[row]
        request.result_keys, request.result_values = words, as_int32(words[total_count:])
        words = words[request.result_count :]
