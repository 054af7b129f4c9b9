"""No peer keeps a version in memory."""

import asyncio
import gc
import socket
import weakref

from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from coengage.core.clock import SteadyClock
from coengage.jit.memory import map_aligned_file
from coengage.roles.server.feed.activity_streams import ACTIVITIES_PATH, ActivitySender, ActivityService
from tests.server.test_pacing import create_file, create_pacer
from tests.support.clocks import use_virtual_time
from tests.support.waiting import wait_until


class LargeFrame(list):
    end_offset = 1


class LargeLog:
    """Its one frame exceeds the buffers of a socket."""

    complete_offset, is_read = 1, False

    def read_frame(self, *_):
        self.is_read = True
        return LargeFrame([bytes(64 << 20)])


async def test_paused_subscriber_does_not_retain_a_closed_senders_log():
    service, application, log = ActivityService(), web.Application(), LargeLog()
    application.router.add_get(ACTIVITIES_PATH, service.handle_subscription)
    service.senders[1, 0], reference = ActivitySender(log, SteadyClock.start()), weakref.ref(log)
    service.senders[1, 0].notify_subscribers()
    del log
    async with HttpServer(application) as server:
        with socket.create_connection(("127.0.0.1", server.port)) as subscriber:
            subscriber.sendall(
                f"GET {ACTIVITIES_PATH}?version=1&shard=0&offset=0 HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
                f"Connection: upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
            )
            await asyncio.to_thread(wait_until, lambda: reference().is_read, "the frame")
            service.senders.pop((1, 0)).close()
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
