"""No peer keeps a version in memory."""

import asyncio
import gc
import socket
import weakref

from coengage.jit.memory import map_aligned_file
from coengage.roles.server.feed.table_sender import TABLES_PATH
from tests.server.test_live_feed import cluster  # noqa: F401
from tests.server.test_pacing import create_file, create_pacer
from tests.support.clocks import use_virtual_time
from tests.support.waiting import wait_until


async def test_paused_subscriber_does_not_retain_a_closed_sender(cluster):  # noqa: F811
    server = await cluster.start_server(1)
    reference = weakref.ref(server.feed.exchange._sender)
    with socket.create_connection(("127.0.0.1", server.http.port)) as connection:
        connection.sendall(
            f"GET {TABLES_PATH}?version=1&shard=1 HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
            f"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
        )
        (subscriber,) = await asyncio.to_thread(wait_until, lambda: reference().subscribers, "the subscription")
        subscriber.frames.append(bytes(64 << 20))  # It exceeds the buffers of a socket.
        await server.apply_log([], 1)
        await asyncio.to_thread(wait_until, subscriber.transport.get_write_buffer_size, "a blocked write")
        server.feed.pause()
        await asyncio.to_thread(wait_until, lambda: gc.collect() >= 0 and reference() is None, "the release", 20)


@use_virtual_time
async def test_mapped_file_does_not_delay_the_release_of_later_ones():
    allocator, mapped_file = create_file(await create_pacer(is_busy=True))
    memory, later_file = map_aligned_file(mapped_file.path, writable=False), allocator.create_file("later")
    later_file.path.write_bytes(b"\1" * (4 << 20))
    with later_file.path.open("rb") as later_content:
        for file in (mapped_file, later_file):
            allocator.release_file(file)
        await asyncio.sleep(10)
        assert memory.all() and not later_content.read(1)
    await allocator.finish_releases()
