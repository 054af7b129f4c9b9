"""Hedging of large batches, with the default delays. The network and the clock are simulated."""

import asyncio
import json
import socket
import sys
import time
from types import SimpleNamespace

import pytest

from coengage import AsyncClient, UnavailableError
from coengage.client.connection import Endpoint, Request, Response
from coengage.client.upload_progress import UploadProgress
from coengage.events.decoding import decode_events
from tests.support.clocks import use_virtual_time
from tests.support.waiting import wait_until_async

SERVER_URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
LARGE_BATCH = [{"user_id": f"{index:0100}", "item_id": "tent", "timestamp": 1767225600} for index in range(1000)]
TICK_SECONDS = 0.01


class SimulatedNetwork:
    """Replaces `Endpoint.send`. Concurrent uploads share one link, on which LARGE_BATCH takes `upload_seconds`."""

    def __init__(self, monkeypatch, upload_seconds=0.0, is_first_upload_stalled=False, status=200):
        self._loop = asyncio.get_running_loop()
        self._upload_seconds = upload_seconds
        self._is_first_upload_stalled = is_first_upload_stalled
        self._status = status
        self._active_upload_count = 0
        self._upload_times = []
        clock = SimpleNamespace(monotonic=self._loop.time)
        for module in ("async_client", "connection", "failover", "upload_progress", "write_order"):
            monkeypatch.setattr(f"coengage.client.{module}.time", clock)
        monkeypatch.setattr(Endpoint, "send", lambda *arguments: self._loop.create_task(self._respond(*arguments)))

    def list_upload_delays(self):
        """Return the seconds from the start of the first upload to that of each upload."""
        return [started_at - self._upload_times[0] for started_at in self._upload_times]

    async def _respond(self, endpoint, request):
        result = {"offset": 1, "time_ms": 1767225600000}
        if request.target.startswith("/v1/events"):
            self._upload_times.append(self._loop.time())
            if self._is_first_upload_stalled and len(self._upload_times) == 1:
                await asyncio.Event().wait()
            result["accepted"] = len(decode_events(request.body, request.content_type, None, 0))
            await self._transfer_body(self._upload_seconds * result["accepted"] / len(LARGE_BATCH), request.progress)
        await asyncio.sleep(TICK_SECONDS)
        endpoint.received_at = self._loop.time()
        return Response(self._status if "accepted" in result else 200, json.dumps(result).encode())

    async def _transfer_body(self, remaining_seconds, progress):
        started_at = self._loop.time()
        self._active_upload_count += 1
        try:
            while remaining_seconds > 0:
                await asyncio.sleep(TICK_SECONDS)
                remaining_seconds -= TICK_SECONDS / self._active_upload_count
                progress.record_progress(started_at)
        finally:
            self._active_upload_count -= 1


async def send_large_batch(urls=SERVER_URLS, backfill=False, **client_options):
    async with AsyncClient(urls, **client_options) as client:
        assert (await client.send_events(LARGE_BATCH, backfill=backfill)).accepted == len(LARGE_BATCH)


@pytest.mark.parametrize("urls", [SERVER_URLS, SERVER_URLS[0]], ids=["own URLs", "load balancer"])
@pytest.mark.parametrize(("backfill", "expected_delay"), [(False, 0.4), (True, 2.4)], ids=["live", "backfill"])
@use_virtual_time
async def test_large_batch_is_hedged_if_its_server_is_paused(monkeypatch, urls, backfill, expected_delay):
    network = SimulatedNetwork(monkeypatch, is_first_upload_stalled=True)
    await send_large_batch(urls, backfill)
    assert network.list_upload_delays() == pytest.approx([0, expected_delay], abs=0.05)


@pytest.mark.parametrize(("backfill", "upload_seconds"), [(False, 8), (False, 55), (True, 55)])
@use_virtual_time
async def test_advancing_upload_is_not_hedged_and_does_not_time_out(monkeypatch, backfill, upload_seconds):
    network = SimulatedNetwork(monkeypatch, upload_seconds)
    await send_large_batch(backfill=backfill, timeout=10)
    assert network.list_upload_delays() == [0]


@use_virtual_time
async def test_timeout_counts_the_time_of_all_uploads_but_one(monkeypatch):
    SimulatedNetwork(monkeypatch, upload_seconds=8, status=503)
    with pytest.raises(UnavailableError):
        await send_large_batch(timeout=10)
    assert asyncio.get_running_loop().time() == pytest.approx(18, abs=0.1)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reports the acknowledged bytes")
async def test_progress_follows_what_the_server_reads():
    async def has_stalled():
        return time.monotonic() - progress.progressed_at > 0.3

    async def has_advanced_after_read():
        await asyncio.get_running_loop().sock_recv(connection, 1 << 14)
        return progress.progressed_at > stalled_at

    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
        server.setblocking(False)
        endpoint, progress = Endpoint(f"http://127.0.0.1:{server.getsockname()[1]}", None, None), UploadProgress()
        response = endpoint.send(Request("POST", "/v1/events", bytes(1 << 20), progress=progress))
        with (connection := (await asyncio.get_running_loop().sock_accept(server))[0]):
            await asyncio.get_running_loop().sock_recv(connection, 1)
            await wait_until_async(has_stalled, "a stall")
            stalled_at = progress.progressed_at
            await wait_until_async(has_advanced_after_read, "progress")
            assert response.cancel()
        endpoint.close()
