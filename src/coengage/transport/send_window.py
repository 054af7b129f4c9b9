"""A limit on the unacknowledged bytes of all bulk responses, which bounds the network queue that other traffic meets.

A window needs no estimate of the bandwidth, and leaves none unused. See journal/decisions/log/log-priority.md.
"""

import asyncio
import fcntl
import math
import sys
import termios
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

CHUNK_BYTES = 256 << 10
LARGE_WINDOW_BYTES, SMALL_WINDOW_BYTES = 16 << 20, 3 << 20
PRIORITY_BYTE_RATE = 4e6  # Priority traffic above this rate selects SMALL_WINDOW_BYTES.
CHUNK_TIMEOUT = 0.25  # A chunk then leaves the window, so that a paused receiver doesn't block the others.
_DELAYED_ACK_BYTES = 64 << 10  # A receiver may delay the acknowledgement of one packet.
_POLL_INTERVAL = 0.001
_AVERAGING_SECONDS = 3.0


def read_unacknowledged_bytes(socket_descriptor: int) -> int:
    return int.from_bytes(fcntl.ioctl(socket_descriptor, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


class ByteRate:
    """An exponentially weighted average of bytes per second."""

    def __init__(self) -> None:
        self._rate = self._updated_at = 0.0

    def get_rate(self) -> float:
        return self._rate * math.exp((self._updated_at - time.monotonic()) / _AVERAGING_SECONDS)

    def record_bytes(self, byte_count: int) -> None:
        self._rate, self._updated_at = self.get_rate() + byte_count / _AVERAGING_SECONDS, time.monotonic()


@dataclass
class _Transfer:
    transport: asyncio.Transport
    position: int = 0

    def is_acknowledged(self, position: int) -> bool:
        if self.transport.is_closing():
            return True
        descriptor = self.transport.get_extra_info("socket").fileno()
        queued_bytes = self.transport.get_write_buffer_size() + read_unacknowledged_bytes(descriptor)
        return self.position - queued_bytes >= position - _DELAYED_ACK_BYTES


class SendWindow:
    def __init__(self, priority_traffic: ByteRate) -> None:
        self._priority_traffic = priority_traffic
        self._lock = asyncio.Lock()  # It is fair, so the transfers take turns.
        self._chunks: list[tuple[_Transfer, int, float]] = []  # With the end position and the expiry time.

    async def send_body(
        self, transport: asyncio.Transport, write: Callable[[memoryview], Awaitable[None]], body: memoryview
    ) -> None:
        transfer = _Transfer(transport)
        for start in range(0, len(body), CHUNK_BYTES):
            async with self._lock:
                while self._is_full():
                    await asyncio.sleep(_POLL_INTERVAL)
                transfer.position = min(start + CHUNK_BYTES, len(body))
                self._chunks.append((transfer, transfer.position, time.monotonic() + CHUNK_TIMEOUT))
            await write(body[start : transfer.position])
            await asyncio.sleep(0)  # `write` returns at once while the socket's buffer has room.

    def _is_full(self) -> bool:
        has_priority_traffic = self._priority_traffic.get_rate() > PRIORITY_BYTE_RATE
        limit = (SMALL_WINDOW_BYTES if has_priority_traffic else LARGE_WINDOW_BYTES) // CHUNK_BYTES
        if len(self._chunks) >= limit:
            now = time.monotonic()
            self._chunks = [
                (transfer, end, expiry)
                for transfer, end, expiry in self._chunks
                if now < expiry and not transfer.is_acknowledged(end)
            ]
        return len(self._chunks) >= limit
