"""Length-prefixed frames on a stream: the wire format of shard reads and of a server's control channel."""

import asyncio
import socket
import struct
from typing import cast

import numpy as np

from coengage.core.rows import Buffer

MAX_PAYLOAD_BYTES = 1 << 30
_HEADER = struct.Struct("<IQqHH")  # Payload size, call ID, version, shard and kind.
_MIN_BUFFER_BYTES = 32 << 10
_MAX_EXPECTED_BYTES = 256 << 10


class FrameProtocol(asyncio.BufferedProtocol):
    """Received payloads are not copied, and stay valid."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self._buffer = memoryview(bytearray())
        self._start = self._end = 0  # The bounds of the received bytes of the next frame.
        self._frame_size = 0  # Of the next frame, or 0 until its header is complete.
        self._expected_size = _HEADER.size  # With this much free space, the next frame probably takes one read.

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        raise NotImplementedError

    def send_frame(self, call_id: int, version: int, shard: int, kind: int, *parts: Buffer) -> None:
        if not self.transport.is_closing():
            self.transport.writelines((_HEADER.pack(sum(map(len, parts)), call_id, version, shard, kind), *parts))

    async def attach_socket(self, sock: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=sock)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, size_hint: int) -> memoryview:
        if self._start + (self._frame_size or self._expected_size) > len(self._buffer):
            received = self._buffer[self._start : self._end]
            self._buffer = np.empty(max(self._frame_size, 2 * self._expected_size, _MIN_BUFFER_BYTES), np.uint8).data
            self._start, self._end = 0, len(received)
            self._buffer[: self._end] = received
        return self._buffer[self._end :]

    def buffer_updated(self, byte_count: int) -> None:
        self._end += byte_count
        while self._end - self._start >= _HEADER.size:
            payload_size, call_id, version, shard, kind = _HEADER.unpack_from(self._buffer, self._start)
            if payload_size > MAX_PAYLOAD_BYTES:
                self.transport.abort()
                return
            self._frame_size = _HEADER.size + payload_size
            frame_end = self._start + self._frame_size
            if frame_end > self._end:
                return
            self._expected_size = min(2 * self._frame_size, _MAX_EXPECTED_BYTES)
            self._start, self._frame_size = frame_end, 0
            self.receive_frame(call_id, version, shard, kind, self._buffer[frame_end - payload_size : frame_end])
