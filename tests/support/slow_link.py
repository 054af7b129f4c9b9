"""A TCP proxy with a round-trip time, whose traffic a test can cut."""

import asyncio
import contextlib
import threading
import time
from urllib.parse import urlsplit


class SlowLink:
    """While `is_cut`, connections stay open and pass nothing, as in a partition."""

    def __init__(self, target_url, round_trip_seconds=0.08):
        self._target, self._delay, self.is_cut = urlsplit(target_url), round_trip_seconds / 2, False

    def __enter__(self):
        self._is_listening = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._serve()], daemon=True)
        self._thread.start()
        self._is_listening.wait()
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._is_stopped.set)
        self._thread.join()

    async def _serve(self):
        self._loop, self._is_stopped = asyncio.get_running_loop(), asyncio.Event()
        server = await asyncio.start_server(self._handle_connection, "127.0.0.1", 0, limit=1 << 22)
        self.url = f"{self._target.scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        self._is_listening.set()
        await self._is_stopped.wait()
        server.close()

    async def _handle_connection(self, reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self._target.port, limit=1 << 22)
            with contextlib.closing(target_writer):
                await asyncio.gather(self._pass_bytes(reader, target_writer), self._pass_bytes(target_reader, writer))

    async def _pass_bytes(self, reader, writer):
        async def deliver_chunks():
            while True:
                due_time, chunk = await chunks.get()
                await asyncio.sleep(due_time - time.monotonic())
                while self.is_cut:
                    await asyncio.sleep(0.05)
                if not chunk or writer.is_closing():
                    return writer.close()
                writer.write(chunk)

        chunks, chunk = asyncio.Queue(), b"start"
        delivery = asyncio.create_task(deliver_chunks())
        while chunk:
            chunk = b""
            with contextlib.suppress(OSError):
                chunk = await reader.read(1 << 22)
            chunks.put_nowait((time.monotonic() + self._delay, chunk))
        await delivery
