"""Kernels that read all links in one turn: they respond from replies, and merge the peers' requests into one batch."""

from coengage.index.formats import ROW_PADDING
from coengage.jit.arrays import copy_elements, get_array_address
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.system_calls import EVENT_SIZE, epoll_wait
from coengage.jit.types import Array, Bytes, Struct
from coengage.retrieval.local_responses import LocalSteps
from coengage.retrieval.messages import HEADER_SIZE, RANK_REQUESTS, view_message_header
from coengage.retrieval.result_messages import write_results
from coengage.roles.server.batching.forward_kernels import Calls, accept_reply, find_oldest_call
from coengage.roles.server.batching.slice_kernels import SLICE_LENGTH
from coengage.roles.server.http.socket_kernels import decode_event
from coengage.roles.server.shards.link_kernels import (
    FRAME_HEADER_SIZE,
    READ,
    measure_frame,
    read_link,
    send_frames,
    view_frame_header,
    write_frame_header,
)

MAX_MERGED_COUNT = 128  # Of requests, and so of messages.
ALL_HANDLED, NEEDS_PYTHON, HAS_FULL_BATCH, HAS_LAST_BATCH = range(4)


class MergedCall(Struct):
    descriptor: int
    call_id: int
    request_count: int


class PeerTurn(Struct):
    calls: Calls
    events: Bytes
    next_event: int
    event_count: int
    oldest_sent_at: float  # Of the active calls, at the end of the last turn.
    # The merged message, and the calls whose requests it has.
    message: Bytes
    message_size: int  # Without the padding.
    merged_calls: Array[MergedCall]
    merged_count: int


@compile_helper
def _merge_message(turn: PeerTurn, frame: Bytes, version: int, shard: int) -> bool:
    """Append the frame's requests to the merged message, or return False."""
    header, message, merged = (
        view_frame_header(frame, 0),
        frame[FRAME_HEADER_SIZE:],
        view_message_header(turn.message, 0),
    )
    body_size = len(message) - HEADER_SIZE - ROW_PADDING
    if header.kind != READ or header.version != version or header.shard != shard or body_size <= 0:
        return False
    if turn.merged_count == 0:
        merged.kind, merged.count, turn.message_size = RANK_REQUESTS, 0, HEADER_SIZE
    kind, count = view_message_header(message, 0).kind, view_message_header(message, 0).count
    has_space = 0 < count <= MAX_MERGED_COUNT - merged.count and turn.message_size + len(message) <= len(turn.message)
    if kind != RANK_REQUESTS or not has_space:
        return False
    copy_elements(turn.message[turn.message_size :], message[HEADER_SIZE:], body_size)
    call = turn.merged_calls[turn.merged_count]
    call.descriptor, call.call_id, call.request_count = turn.calls.links.descriptor, header.call_id, count
    turn.message_size += body_size
    turn.merged_count += 1
    merged.count += count
    return True


@compile_helper
def _handle_frames(turn: PeerTurn, steps: LocalSteps, version: int, accepts_requests: bool) -> bool:
    """Return whether that leaves nothing of the link's input or of its responses to Python."""
    calls, links = turn.calls, turn.calls.links
    is_service, size = links.table[links.descriptor].is_service, measure_frame(links.unhandled_input)
    while size != 0 and len(calls.undelivered_records) == 0:
        frame = links.unhandled_input[:size]
        if is_service:
            is_handled = accepts_requests and _merge_message(turn, frame, version, steps.router.own_shard)
        else:
            is_handled = calls.version == version and accept_reply(calls, steps, frame)
        if not is_handled:
            return False
        links.unhandled_input = links.unhandled_input[size:]
        size = measure_frame(links.unhandled_input)
    return links.is_intact and len(links.unhandled_input) + len(calls.undelivered_records) == 0


@compile_entry
def receive_frames(turn: PeerTurn, steps: LocalSteps, version: int, is_start: bool, accepts_requests: bool) -> int:
    """Read each readable link once, with the engine of `version`. Call it again until the turn has ended.

    After NEEDS_PYTHON, the caller must handle `undelivered_records`, and then `unhandled_input`. After HAS_FULL_BATCH
    and HAS_LAST_BATCH, it must rank the merged message and call `send_replies`.
    """
    links = turn.calls.links
    turn.calls.undelivered_records = turn.message[:0]
    if is_start:
        count = epoll_wait(links.epoll, get_array_address(turn.events), len(turn.events) // EVENT_SIZE, 0)
        turn.next_event, turn.event_count, turn.merged_count = 0, count, 0
    while turn.next_event < turn.event_count:
        if turn.merged_count and view_message_header(turn.message, 0).count >= SLICE_LENGTH:
            return HAS_FULL_BATCH
        descriptor = decode_event(turn.events[EVENT_SIZE * turn.next_event :])[1]
        turn.next_event += 1
        if links.table[descriptor].is_direct:
            read_link(links, descriptor)
            if not _handle_frames(turn, steps, version, accepts_requests):
                return NEEDS_PYTHON
    turn.oldest_sent_at = find_oldest_call(turn.calls)
    return HAS_LAST_BATCH if turn.merged_count else ALL_HANDLED


@compile_entry
def send_replies(turn: PeerTurn, steps: LocalSteps, version: int, kind: int) -> None:
    """Reply to the merged calls from the ranked batch. A link's calls are adjacent, and share one write."""
    output, size, row = steps.writer.output, 0, 0
    for index in range(turn.merged_count):
        call, frame = turn.merged_calls[index], output[size:]
        payload_size = write_results(steps.context, steps.batch, row, call.request_count, frame[FRAME_HEADER_SIZE:])
        size += write_frame_header(frame, payload_size, call.call_id, version, steps.router.own_shard, kind)
        row += call.request_count
        if index + 1 == turn.merged_count or turn.merged_calls[index + 1].descriptor != call.descriptor:
            send_frames(turn.calls.links, call.descriptor, output[:size])
            output, size = output[size:], 0
    turn.merged_count = 0
