"""A proxy that delays and counts HTTP requests, so that a local S3 server has a remote one's latency."""

import asyncio
import contextlib
import re
import threading
from collections import Counter
from collections.abc import Iterator

_REQUEST_LINE = re.compile(rb"(GET|HEAD|PUT|POST|DELETE) /\S* HTTP")


@contextlib.contextmanager
def run_delaying_proxy(target_port: int, delay: float, request_counts: Counter[str]) -> Iterator[int]:
    """Yield the proxy's port on loopback. `request_counts` receives the requests by method."""

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if match := _REQUEST_LINE.match(data):
                    request_counts[match[1].decode()] += 1
                    await asyncio.sleep(delay)
                writer.write(data)
                await writer.drain()

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(forward_connection, "127.0.0.1"))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        loop.call_soon_threadsafe(server.close)
