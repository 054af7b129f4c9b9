import asyncio
import socket

import pytest

from coengage.transport import send_window
from coengage.transport.send_window import CHUNK_BYTES, LARGE_WINDOW_BYTES, SMALL_WINDOW_BYTES, ByteRate, SendWindow
from tests.support.waiting import wait_until_async


class StalledTransport(asyncio.Transport):
    """Keeps all written bytes in its buffer until the test raises `sent_size`."""

    def __init__(self, idle_socket):
        super().__init__({"socket": idle_socket})
        self.content, self.sent_size = bytearray(), 0

    async def write_chunk(self, data):
        self.content += data

    def get_write_buffer_size(self):
        return max(len(self.content) - self.sent_size, 0)

    def is_closing(self):
        return False


@pytest.mark.parametrize(("priority_bytes", "window_bytes"), [(0, LARGE_WINDOW_BYTES), (10**18, SMALL_WINDOW_BYTES)])
async def test_transfers_share_a_window_that_depends_on_priority_traffic(monkeypatch, priority_bytes, window_bytes):
    monkeypatch.setattr(send_window, "CHUNK_TIMEOUT", 600)
    traffic, body = ByteRate(), memoryview(bytes(range(251)) * 50_000)
    traffic.record_bytes(priority_bytes)
    with socket.socket() as idle_socket:
        window, transports = SendWindow(traffic), [StalledTransport(idle_socket) for _ in range(2)]
        transfers = asyncio.gather(*(window.send_body(peer, peer.write_chunk, body) for peer in transports))

        async def is_window_full():
            return sum(len(transport.content) for transport in transports) >= window_bytes

        await wait_until_async(is_window_full, "a full window")
        await asyncio.sleep(0.05)
        assert [len(transport.content) for transport in transports] == [window_bytes // 2] * 2
        for transport in transports:
            transport.sent_size = len(body)
        await transfers
    assert all(transport.content == body for transport in transports)


async def test_chunks_of_a_paused_receiver_leave_the_window():
    body = memoryview(bytes(LARGE_WINDOW_BYTES + CHUNK_BYTES))
    with socket.socket() as idle_socket:
        transport = StalledTransport(idle_socket)
        await asyncio.wait_for(SendWindow(ByteRate()).send_body(transport, transport.write_chunk, body), 30)
    assert len(transport.content) == len(body)
