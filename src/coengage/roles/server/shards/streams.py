"""The connections of one process to and from its peers, which kernels read and write."""

import array
import asyncio
import ctypes
import select
import socket
import struct
from collections.abc import Callable
from typing import Protocol

import numpy as np
import structlog

from coengage.core.rows import Buffer
from coengage.jit.intrinsics import get_address
from coengage.jit.memory import fill_struct
from coengage.jit.system_calls import EVENT_SIZE
from coengage.retrieval.messages import MALFORMED, RawReplies
from coengage.roles.server.frames import FRAME_FORMAT
from coengage.roles.server.shards.read_kernels import (
    EVENT_CAPACITY,
    NOTIFICATION,
    NOTIFICATION_CAPACITY,
    POLLER,
    free_frames,
    poll_streams,
    send_reads,
)
from coengage.roles.server.shards.stream_kernels import CLOSED, STREAM

_LIBC = ctypes.PyDLL(None, use_errno=True)
_LIBC.free.argtypes, _LIBC.free.restype = [ctypes.c_void_p], None
_EPOLL_CTL_ADD = 1
_pack_read_header = struct.Struct(f"<q{FRAME_FORMAT}").pack
_unpack_notifications = struct.Struct("5qd").iter_unpack  # NOTIFICATION
_logger = structlog.get_logger(__name__)


class ReceivedReplies(RawReplies):
    """Frees `frames` when it is no longer referenced."""

    def __init__(self) -> None:
        super().__init__()
        self.frames = array.array("q")

    def __del__(self) -> None:
        free_frames(*self.frames.buffer_info())


class ReplyReceiver(Protocol):
    def receive_reply(self, call_id: int, kind: int, frame: int, payload_size: int, received_at: float) -> None:
        """Take over the allocation at the address `frame`."""

    def fail_calls(self) -> None:
        """Handle the end of the stream."""


class PeerStreams:
    """A stream is identified by the address of its STREAM."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._events = np.zeros(EVENT_CAPACITY * EVENT_SIZE, np.uint8)
        self._notifications = np.zeros(NOTIFICATION_CAPACITY, NOTIFICATION).data
        addresses = {"events": self._events.ctypes.data, "notifications": np.asarray(self._notifications).ctypes.data}
        poller = fill_struct(POLLER, epoll=self._epoll.fileno(), awaited_count=1, **addresses)
        self._poller_address = poller.ctypes.data
        self._notification_count, self._awaited_count = poller["count"].data, poller["awaited_count"].data
        self._streams: dict[int, tuple[np.void, socket.socket, ReplyReceiver | None]] = {}
        self._queued_reads: list[Buffer] = []
        self.waiters: set[Callable[[], int]] = set()  # Each returns the number of replies that it still needs.
        # Calls without work compile the kernels before the first request.
        poll_streams(self._poller_address)
        send_reads(0, 0)
        free_frames(0, 0)
        asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._handle_events)

    def add_stream(self, sock: socket.socket, receiver: ReplyReceiver | None = None, versions: int = 0) -> int:
        """Take over `sock`. Its frames are either replies for `receiver`, or reads of the SERVED_VERSION `versions`."""
        state = fill_struct(STREAM, descriptor=sock.fileno(), epoll=self._epoll.fileno(), versions=versions)
        stream = state.ctypes.data
        sock.setblocking(False)
        event = struct.pack(f"=I{EVENT_SIZE - 12}xq", select.EPOLLIN, stream)  # `register` can't set the data.
        if _LIBC.epoll_ctl(self._epoll.fileno(), _EPOLL_CTL_ADD, sock.fileno(), event):
            raise OSError(ctypes.get_errno(), f"cannot add descriptor {sock.fileno()} to the epoll set")
        self._streams[stream] = state[0], sock, receiver
        return stream

    def shut_down_stream(self, stream: int) -> None:
        """End a stream. Its receiver is told later."""
        _LIBC.shutdown(self._streams[stream][1].fileno(), socket.SHUT_RDWR)

    def queue_read(self, stream: int, call_id: int, version: int, shard: int, kind: int, message: Buffer) -> None:
        """`send_queued_reads` must follow before the event loop continues."""
        self._queued_reads += _pack_read_header(stream, len(message), call_id, version, shard, kind), message

    def send_queued_reads(self) -> None:
        """Send the reads, and let fresh replies accumulate until they could satisfy one of `waiters`."""
        self._awaited_count[0] = min(filter(None, [count_missing() for count_missing in self.waiters]), default=1)
        if self._queued_reads:
            frames = b"".join(self._queued_reads)
            self._queued_reads.clear()
            send_reads(address := get_address(frames), address + len(frames))

    def deliver_replies(self) -> None:
        if not (count := self._notification_count[0]):
            return
        self._notification_count[0] = 0
        for stream, frame, call_id, kind, size, received_at in list(_unpack_notifications(self._notifications[:count])):
            if frame == MALFORMED:
                _logger.warning("closing a peer's connection after a malformed shard read")
            if frame in (CLOSED, MALFORMED):
                self._remove_stream(stream)
            elif receiver := self._streams[stream][2]:
                receiver.receive_reply(call_id, kind, frame, size, received_at)
        self.send_queued_reads()

    def _handle_events(self) -> None:
        if poll_streams(self._poller_address):
            self.deliver_replies()

    def _remove_stream(self, stream: int) -> None:
        self.send_queued_reads()  # They may refer to the stream.
        state, sock, receiver = self._streams.pop(stream)
        self._epoll.unregister(sock)
        sock.close()
        for name in ("input", "output"):
            _LIBC.free(int(state[name]))
        if receiver:
            receiver.fail_calls()
