"""The progress of a large request's upload, which tells a slow link from a stalled server."""

import asyncio
import socket
import sys
import time
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.02
_BYTES_ACKED_FIELD = slice(120, 128)  # `tcpi_bytes_acked` in Linux's `struct tcp_info`.


def read_send_state(transport: asyncio.Transport) -> tuple[int, bytes]:
    """Return a value that changes while the peer receives data. Only Linux shows what leaves the kernel's buffer."""
    acknowledged_bytes = b""
    if sys.platform == "linux":
        connection = transport.get_extra_info("socket")
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED_FIELD.stop)
        acknowledged_bytes = info[_BYTES_ACKED_FIELD]
    return transport.get_write_buffer_size(), acknowledged_bytes


class UploadProgress:
    """All attempts of a request share this, as they share the link."""

    def __init__(self) -> None:
        self.progressed_at = 0.0
        self.upload_seconds = 0.0  # Of the longest upload.

    def record_progress(self, started_at: float) -> None:
        self.progressed_at = time.monotonic()
        self.upload_seconds = max(self.upload_seconds, self.progressed_at - started_at)

    def track_upload(self, transport: asyncio.Transport, response: asyncio.Future[Any]) -> None:
        """Sample `transport` until `response` is done."""

        def sample_state(previous_state: object) -> None:
            if not response.done() and not transport.is_closing():
                if (state := read_send_state(transport)) != previous_state:
                    self.record_progress(started_at)
                response.get_loop().call_later(SAMPLE_INTERVAL_SECONDS, sample_state, state)

        started_at = time.monotonic()
        sample_state(None)
