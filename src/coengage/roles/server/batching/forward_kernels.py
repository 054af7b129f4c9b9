"""Kernels that send requests to their users' shards, and respond from the replies.

See journal/decisions/requests/forwarding.md.
"""

import math

from coengage.core.clock import CLOCK_ID
from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import copy_elements, get_array_address
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct
from coengage.retrieval.local_responses import LocalSteps
from coengage.retrieval.messages import MAX_MESSAGE_SIZE
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.result_messages import read_results
from coengage.retrieval.routing import Router
from coengage.roles.server.batching.permit_kernels import Outlet, deliver_responses, is_valid, read_seconds
from coengage.roles.server.http.request_queue import RECORD_SIZE, REPLY_OFFSET, view_reply
from coengage.roles.server.runtime.metrics import SHARD_READ_BYTES_COLUMN, SHARD_READ_COLUMN
from coengage.roles.server.shards.link_kernels import (
    DEGRADED,
    FRAME_HEADER_SIZE,
    FRESH,
    READ,
    Links,
    choose_link,
    send_frames,
    view_frame_header,
    write_frame_header,
)

MAX_CALL_COUNT = 256
CALL_BYTES = (128 << 10) + 69 * 64  # The odd number of cache lines avoids set conflicts.
FIRST_CALL_ID = 1 << 62  # Python's calls on the same links have lower IDs.


class Call(Struct):
    """One message to one shard. The lists that its `records` point to are no longer valid."""

    call_id: int  # 0 if the entry is free. It is its index modulo MAX_CALL_COUNT.
    descriptor: int  # 0 if no link could send it.
    shard: int
    sent_at: float
    records: Bytes
    request_ids: Bytes
    message: Bytes


class Calls(Struct):
    outlet: Outlet
    links: Links
    version: int  # Of all active calls.
    table: Array[Call]
    memory: Bytes  # CALL_BYTES for each entry.
    active_count: int
    unsent_count: int
    next_id: int
    hedge_delay: float
    reply_counts: Array[int]  # By shard, since Python last chose its candidates.
    undelivered_records: Bytes  # Of the last reply, if Python must send some of its responses.


@compile_helper
def can_forward(calls: Calls, router: Router, records: Bytes) -> bool:
    """Return whether the messages that `router` has built from `records` fit into free entries."""
    size, sizes, call_count, max_size = len(records) + FRAME_HEADER_SIZE + ROW_PADDING, router.outbox.sizes, 0, 0
    for offset in range(REPLY_OFFSET, len(records), RECORD_SIZE):
        size += len(view_reply(records, offset).request_id)
    for shard in range(len(sizes)):
        if sizes[shard] and shard != router.own_shard:
            call_count, max_size = call_count + 1, max(max_size, sizes[shard])
    has_space = calls.active_count + call_count <= MAX_CALL_COUNT and size + max_size <= CALL_BYTES
    return has_space and calls.version == calls.outlet.permit.version


@compile_helper
def select_records(target: Bytes, records: Bytes, router: Router, shard: int) -> Bytes:
    """Copy the records of `shard` to the start of `target`, which may be `records`, and return the copies."""
    size = 0
    for row in range(len(records) // RECORD_SIZE):
        if router.shards[row] == shard:
            if get_array_address(target) + size != get_array_address(records) + RECORD_SIZE * row:
                copy_elements(target[size:], records[RECORD_SIZE * row :], RECORD_SIZE)
            size += RECORD_SIZE
    return target[:size]


@compile_inline
def _copy_request_ids(target: Bytes, records: Bytes) -> Bytes:
    size = 0
    for offset in range(REPLY_OFFSET, len(records), RECORD_SIZE):
        reply = view_reply(records, offset)
        copy_elements(target[size:], reply.request_id, len(reply.request_id))
        reply.request_id = target[size:][: len(reply.request_id)]
        size += len(reply.request_id)
    return target[:size]


@compile_helper
def forward_requests(calls: Calls, router: Router, records: Bytes) -> None:
    """Start a call for each other shard that has requests. `can_forward` must have allowed that."""
    links, outbox, index = calls.links, router.outbox, 0
    for shard in range(len(outbox.sizes)):
        if outbox.sizes[shard] == 0 or shard == router.own_shard:
            continue
        while calls.table[index].call_id:
            index += 1
        call, memory = calls.table[index], calls.memory[CALL_BYTES * index :]
        call.records = select_records(memory, records, router, shard)
        call.request_ids = _copy_request_ids(memory[len(call.records) :], call.records)
        frame = memory[len(call.records) + len(call.request_ids) :]
        call.message = frame[FRAME_HEADER_SIZE:][: outbox.sizes[shard] + ROW_PADDING]
        copy_elements(call.message, outbox.messages[MAX_MESSAGE_SIZE * shard :], len(call.message))
        call.call_id, call.descriptor, call.shard = calls.next_id + index, choose_link(links, shard), shard
        call.sent_at = read_seconds(calls.outlet.permit, CLOCK_ID)
        calls.next_id += MAX_CALL_COUNT
        calls.active_count += 1
        if call.descriptor:
            links.table[call.descriptor].outstanding_count += 1
            size = write_frame_header(frame, len(call.message), call.call_id, calls.version, shard, READ)
            send_frames(links, call.descriptor, frame[:size])
        else:
            calls.unsent_count += 1


@compile_helper
def accept_reply(calls: Calls, steps: LocalSteps, frame: Bytes) -> bool:
    """Respond to the requests of the frame's call from the engine of `calls.version`, or return False."""
    header, outlet, link = view_frame_header(frame, 0), calls.outlet, calls.links.table[calls.links.descriptor]
    call, is_degraded = calls.table[header.call_id & (MAX_CALL_COUNT - 1)], header.kind == DEGRADED
    is_expected = header.call_id >= FIRST_CALL_ID and header.call_id == call.call_id
    is_usable = header.kind == FRESH or (is_degraded and link.accepts_degraded)
    if not (is_expected and is_usable and calls.version == outlet.permit.version and is_valid(outlet.permit)):
        return False
    latency = read_seconds(outlet.permit, CLOCK_ID) - call.sent_at
    read_results(steps.batch, len(call.records) // RECORD_SIZE, frame[FRAME_HEADER_SIZE:])
    for row in range(steps.batch.request_count):
        steps.batch.requests[row].is_degraded |= is_degraded
    degraded_count = write_responses(steps.context, steps.batch, steps.writer)
    if not deliver_responses(outlet, call.records, steps.writer.vectors, degraded_count):
        calls.undelivered_records = call.records
    call.call_id = 0
    calls.active_count -= 1
    calls.reply_counts[call.shard] += 1
    link.outstanding_count -= 1
    link.reply_count += 1
    link.late_count += latency > calls.hedge_delay
    link.latency_sum += latency
    outlet.metrics[SHARD_READ_COLUMN] += 1
    outlet.metrics[SHARD_READ_BYTES_COLUMN] += header.payload_size
    return True


@compile_helper
def find_oldest_call(calls: Calls) -> float:
    """Return the earliest `sent_at` of the active calls, or infinity."""
    sent_at, index = math.inf, 0
    for _ in range(calls.active_count):
        while calls.table[index].call_id == 0:
            index += 1
        sent_at, index = min(sent_at, calls.table[index].sent_at), index + 1
    return sent_at
