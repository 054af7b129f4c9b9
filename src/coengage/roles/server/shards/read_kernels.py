"""Kernels that send shard reads, answer those of peers and collect replies. See journal/shard-read-kernels.md."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from coengage.core.clock import CLOCK_ID
from coengage.jit.intrinsics import (
    cast_pointer,
    compile_entry,
    compile_helper,
    compile_inline,
    define_intrinsic,
    load_i64,
    view_array,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.jit.system_calls import EVENT_SIZE, clock_gettime, epoll_wait, free
from coengage.retrieval.messages import MALFORMED, OVERRUN
from coengage.roles.server.frames import FRAME, FRAME_HEADER_SIZE
from coengage.roles.server.shards.stream_kernels import CLOSED, STREAM, flush_output, receive_frame, send_frame

# Kinds of request frames. A live read needs a replica that has replayed the log, and a graph read does not.
PING, GRAPH_READ, LIVE_READ = range(3)
# Kinds of reply frames.
FRESH, LAGGING, REFUSED = range(3)

# An accepted stream's `versions` is the address of two addresses, which delimit these records. `answer` is the C
# function of `answer_message`, whose direct call would compile it again. `applied_at` points to a float64.
SERVED_VERSION = define_struct("version", "shard", "answer", "context", "output", "applied_at", max_lag=np.float64)
# A reply, or the end of a stream if `frame` is CLOSED or MALFORMED.
NOTIFICATION = define_struct("stream", "frame", "call_id", "kind", "payload_size", received_at=np.float64)
# It starts with a `struct timespec`. Fresh replies are reported only once there are `awaited_count` notifications.
POLLER = define_struct("seconds", "nanoseconds", "epoll", "events", "notifications", "count", "awaited_count")
EVENT_CAPACITY = 256
NOTIFICATION_CAPACITY = 2 * EVENT_CAPACITY
_SERVED_VERSION_SIZE, _NOTIFICATION_SIZE = SERVED_VERSION.itemsize, NOTIFICATION.itemsize


def _emit_call(builder: Any, address: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(address.type, [address.type] * len(arguments))
    return builder.call(cast_pointer(builder, address, function_type), arguments)


_call_function = define_intrinsic(types.int64(*[types.int64] * 5), _emit_call)


@compile_entry
def send_reads(cursor: int, end: int) -> None:
    """Send consecutive frames, each of which follows the address of its stream."""
    while cursor < end:
        payload = cursor + 8 + FRAME_HEADER_SIZE
        send_frame(load_i64(cursor), cursor + 8, payload)
        cursor = payload + view_struct(cursor + 8, FRAME).payload_size


@compile_entry
def free_frames(frames: int, count: int) -> None:
    for index in range(count):
        free(load_i64(frames + 8 * index))


@compile_helper
def _answer_read(stream: int, frame_address: int, now: float) -> bool:
    """Send the reply to a request frame. Return false if its message is malformed."""
    frame, versions = view_struct(frame_address, FRAME), view_struct(stream, STREAM).versions
    kind, reply, size = FRESH if frame.kind == PING else REFUSED, 0, 0
    for address in range(load_i64(versions), load_i64(versions + 8), _SERVED_VERSION_SIZE):
        served = view_struct(address, SERVED_VERSION)
        applied_at = view_array(served.applied_at, np.float64)[0]
        is_readable = frame.kind == GRAPH_READ or (frame.kind == LIVE_READ and applied_at > 0)
        if served.version == frame.version and served.shard == frame.shard and is_readable:
            kind = LAGGING if frame.kind == LIVE_READ and now - applied_at > served.max_lag else FRESH
            message, reply = frame_address + FRAME_HEADER_SIZE, served.output
            size = _call_function(served.answer, served.context, message, frame.payload_size, reply)
    if size == MALFORMED:
        return False
    frame.kind, frame.payload_size = REFUSED if size == OVERRUN else kind, max(0, size)
    send_frame(stream, frame_address, reply)
    return True


@compile_inline
def _add_notification(poller_address: int, stream: int, frame_address: int, now: float) -> bool:
    """Return whether it is that of a fresh reply."""
    poller = view_struct(poller_address, POLLER)
    notification = view_struct(poller.notifications + _NOTIFICATION_SIZE * poller.count, NOTIFICATION)
    notification.stream, notification.frame, notification.received_at = stream, frame_address, now
    poller.count += 1
    if frame_address < 0:
        return False
    frame = view_struct(frame_address, FRAME)
    notification.call_id, notification.kind, notification.payload_size = frame.call_id, frame.kind, frame.payload_size
    return frame.kind == FRESH


@compile_entry
def poll_streams(poller_address: int) -> bool:
    """Handle one frame of each readable stream. Return whether the caller must now consume the notifications."""
    poller, is_urgent = view_struct(poller_address, POLLER), False
    for index in range(epoll_wait(poller.epoll, poller.events, EVENT_CAPACITY, 0)):
        stream = load_i64(poller.events + EVENT_SIZE * (index + 1) - 8)
        frame = receive_frame(stream) if flush_output(stream) else CLOSED
        clock_gettime(CLOCK_ID, poller_address)
        now = poller.seconds + 1e-9 * poller.nanoseconds
        if frame > 0 and view_struct(stream, STREAM).versions:
            is_valid = _answer_read(stream, frame, now)
            free(frame)
            frame = 0 if is_valid else MALFORMED
        if frame:
            is_urgent |= not _add_notification(poller_address, stream, frame, now)
    return is_urgent or poller.count >= min(poller.awaited_count, EVENT_CAPACITY)
