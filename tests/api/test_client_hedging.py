"""Hedging of large batches, with the default delays. The network and the clock are simulated."""

import asyncio
import contextlib
import json
from types import SimpleNamespace

import pytest

from coengage import AsyncClient, UnavailableError
from coengage.client.connection import Endpoint, Response
from coengage.events.decoding import decode_events
from tests.support.clocks import use_virtual_time

SERVER_URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
LARGE_BATCH = [{"user_id": f"{index:0100}", "item_id": "tent", "timestamp": 1767225600} for index in range(1000)]
TICK_SECONDS = 0.01


class SimulatedNetwork:
    """Replaces `Endpoint.send`. Concurrent uploads share one link, on which LARGE_BATCH takes `upload_seconds`."""

    def __init__(self, monkeypatch, upload_seconds=0.0, is_first_upload_stalled=False, are_probes_answered=True):
        self._loop = asyncio.get_running_loop()
        self._upload_seconds = upload_seconds
        self._is_first_upload_stalled = is_first_upload_stalled
        self._are_probes_answered = are_probes_answered
        self._active_upload_count = 0
        self._upload_times = []
        clock = SimpleNamespace(monotonic=self._loop.time)
        for module in ("async_client", "connection", "failover", "write_order"):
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
            await self._transfer_body(self._upload_seconds * result["accepted"] / len(LARGE_BATCH))
        elif request.target == "/healthz" and not self._are_probes_answered:
            await asyncio.Event().wait()
        await asyncio.sleep(TICK_SECONDS)
        endpoint.received_at = self._loop.time()
        return Response(200, json.dumps(result).encode())

    async def _transfer_body(self, remaining_seconds):
        self._active_upload_count += 1
        try:
            while remaining_seconds > 0:
                await asyncio.sleep(TICK_SECONDS)
                remaining_seconds -= TICK_SECONDS / self._active_upload_count
        finally:
            self._active_upload_count -= 1


async def send_large_batch(urls=SERVER_URLS, backfill=False, **client_options):
    async with AsyncClient(urls, **client_options) as client:
        assert (await client.send_events(LARGE_BATCH, backfill=backfill)).accepted == len(LARGE_BATCH)


@pytest.mark.parametrize(
    ("faults", "timeout", "expected_delays"),
    [
        ({"upload_seconds": 3.9}, 10, [0]),
        ({"is_first_upload_stalled": True, "are_probes_answered": False}, 10, [0, 0.4]),
        ({"is_first_upload_stalled": True}, 10, [0, 4]),
        ({"is_first_upload_stalled": True}, 3, [0, 1.5]),
    ],
    ids=["slow link", "paused server", "stalled write", "short timeout"],
)
@use_virtual_time
async def test_large_live_batch_is_hedged_later_while_probes_succeed(monkeypatch, faults, timeout, expected_delays):
    network = SimulatedNetwork(monkeypatch, **faults)
    await send_large_batch(timeout=timeout)
    assert network.list_upload_delays() == pytest.approx(expected_delays, abs=TICK_SECONDS)


@pytest.mark.parametrize(
    ("faults", "expected_delays"),
    [({"upload_seconds": 55}, [0]), ({"is_first_upload_stalled": True, "are_probes_answered": False}, [0, 2.4])],
    ids=["slow link", "paused server"],
)
@use_virtual_time
async def test_large_backfill_batch_is_hedged_only_if_probes_fail(monkeypatch, faults, expected_delays):
    network = SimulatedNetwork(monkeypatch, **faults)
    await send_large_batch(backfill=True)
    assert network.list_upload_delays() == pytest.approx(expected_delays, abs=TICK_SECONDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="connectors6-1: another server answers the probes")
@pytest.mark.parametrize(("backfill", "max_delay"), [(False, 0.5), (True, 2.5)], ids=["live", "backfill"])
@use_virtual_time
async def test_large_batch_is_hedged_if_its_server_is_paused_behind_a_load_balancer(monkeypatch, backfill, max_delay):
    network = SimulatedNetwork(monkeypatch, is_first_upload_stalled=True)
    with contextlib.suppress(UnavailableError):
        await send_large_batch(SERVER_URLS[0], backfill)
    assert sum(delay <= max_delay for delay in network.list_upload_delays()) == 2


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="connectors6-2: a hedge shares the link")
@use_virtual_time
async def test_large_live_batch_passes_a_link_that_carries_it_within_the_timeout(monkeypatch):
    SimulatedNetwork(monkeypatch, upload_seconds=8)
    await send_large_batch(timeout=10)
