"""Kernels that send and receive frames (frames.py) on a non-blocking socket."""

import errno
import select
import socket

import numpy as np

from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    copy_bytes,
    load_u32,
    store_i64,
    store_u32,
    to_int64,
    view_array,
    view_struct,
)
from coengage.jit.memory import define_struct
from coengage.jit.system_calls import (
    EVENT_SIZE,
    SEND_FLAGS,
    epoll_ctl,
    free,
    locate_errno,
    realloc,
    recv,
    send,
    shutdown,
    writev,
)
from coengage.roles.server.frames import FRAME, FRAME_HEADER_SIZE, MAX_PAYLOAD_BYTES

# A frame is received at the stream's own address until its header is complete, and then in the allocation `input`.
# `output` is an allocation with the bytes that the socket has not accepted yet, or 0.
_FIELDS = define_struct(
    *("descriptor", "epoll", "versions", "input", "input_size", "output", "output_start", "output_end"), scratch="S32"
)
STREAM = np.dtype(FRAME.descr + _FIELDS.descr)
_SCRATCH_OFFSET = STREAM.itemsize - 32
_READABLE, _WRITABLE, _EPOLL_CTL_MOD = select.EPOLLIN, select.EPOLLOUT, 3
_WOULD_BLOCK, _BOTH_DIRECTIONS = errno.EAGAIN, int(socket.SHUT_RDWR)
CLOSED = -3  # Distinct from the error codes of messages.py.


@compile_inline
def _would_block(result: int) -> bool:
    return result < 0 and load_u32(locate_errno()) == _WOULD_BLOCK


@compile_helper
def receive_frame(stream_address: int) -> int:
    """Return the next frame, which the caller must free, or 0 if it is incomplete, or CLOSED."""
    stream = view_struct(stream_address, STREAM)
    while True:
        size = FRAME_HEADER_SIZE + (stream.payload_size if stream.input else 0)
        if stream.input_size < size:
            target = (stream.input or stream_address) + stream.input_size
            result = recv(stream.descriptor, target, size - stream.input_size, 0)
            if result <= 0:
                return 0 if _would_block(result) else CLOSED
            stream.input_size += result
        elif stream.input:
            frame, stream.input, stream.input_size = stream.input, 0, 0
            return frame
        else:
            if stream.payload_size <= MAX_PAYLOAD_BYTES:
                stream.input = realloc(0, FRAME_HEADER_SIZE + stream.payload_size)
            if stream.input == 0:
                return CLOSED
            copy_bytes(stream.input, stream_address, FRAME_HEADER_SIZE)


@compile_inline
def _select_events(stream_address: int, mask: int) -> None:
    stream, event = view_struct(stream_address, STREAM), stream_address + _SCRATCH_OFFSET
    store_u32(event, mask)
    store_i64(event + EVENT_SIZE - 8, stream_address)
    epoll_ctl(stream.epoll, _EPOLL_CTL_MOD, stream.descriptor, event)


@compile_helper
def send_frame(stream_address: int, header: int, payload: int) -> None:
    """Send a frame, and buffer what the socket doesn't accept. `flush_output` detects a failure."""
    stream, payload_size = view_struct(stream_address, STREAM), to_int64(view_struct(header, FRAME).payload_size)
    if stream.output == 0:
        vectors = view_array(stream_address + _SCRATCH_OFFSET, np.int64)
        vectors[0], vectors[1], vectors[2], vectors[3] = header, FRAME_HEADER_SIZE, payload, payload_size
        sent_size = writev(stream.descriptor, stream_address + _SCRATCH_OFFSET, 2)
        if sent_size == FRAME_HEADER_SIZE + payload_size:
            return
        stream.output_start, stream.output_end = max(0, sent_size), 0
        _select_events(stream_address, to_int64(_READABLE | _WRITABLE))
    elif 2 * stream.output_start >= stream.output_end:
        copy_bytes(stream.output, stream.output + stream.output_start, stream.output_end - stream.output_start)
        stream.output_start, stream.output_end = 0, stream.output_end - stream.output_start
    output = realloc(stream.output, stream.output_end + FRAME_HEADER_SIZE + payload_size)
    if output == 0:
        shutdown(stream.descriptor, _BOTH_DIRECTIONS)
        return
    copy_bytes(output + stream.output_end, header, FRAME_HEADER_SIZE)
    copy_bytes(output + stream.output_end + FRAME_HEADER_SIZE, payload, payload_size)
    stream.output = output
    stream.output_end += FRAME_HEADER_SIZE + payload_size


@compile_helper
def flush_output(stream_address: int) -> bool:
    """Send what the socket accepts of the buffered bytes. Return false if it has failed."""
    stream = view_struct(stream_address, STREAM)
    if stream.output == 0:
        return True
    result = send(
        stream.descriptor, stream.output + stream.output_start, stream.output_end - stream.output_start, SEND_FLAGS
    )
    if result < 0:
        return _would_block(result)
    stream.output_start += result
    if stream.output_start == stream.output_end:
        free(stream.output)
        stream.output = 0
        _select_events(stream_address, to_int64(_READABLE))
    return True
