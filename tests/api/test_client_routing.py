"""Which servers get a user's reads. Servers 0 to 3 own the user's shard. The network and the clock are simulated."""

import asyncio
import json
from collections import Counter
from types import SimpleNamespace

import pytest

from coengage import AsyncClient
from coengage.client.connection import Endpoint, Response
from coengage.core.errors import OverloadError
from coengage.core.retry_budget import RESERVED_RETRY_COUNT
from tests.support.clocks import use_virtual_time

URLS = [f"http://127.0.0.1:{port}" for port in range(1, 7)]
OWNERS, RATE = range(4), 1000
RESULT = {"version": 1, "stale": False, "pool_degraded": False, "items": [], "scores": [], "sources": []}
SHED = Response(503, json.dumps({"type": OverloadError.problem_type, "detail": "overloaded"}).encode())


class SimulatedServers:
    """Replaces `Endpoint.send`. A server answers a read with its entry of `responses` after that of `latencies`."""

    def __init__(self, monkeypatch):
        self._loop = asyncio.get_running_loop()
        self.latencies, self.responses = [0.002] * len(URLS), [Response(200, json.dumps(RESULT).encode())] * len(URLS)
        for module in ("async_client", "connection", "failover", "routing"):
            monkeypatch.setattr(f"coengage.client.{module}.time", SimpleNamespace(monotonic=self._loop.time))
        monkeypatch.setattr(Endpoint, "send", lambda *arguments: self._loop.create_task(self._respond(*arguments)))
        self.client = AsyncClient(URLS)

    async def _respond(self, endpoint, request):
        index = URLS.index(endpoint.url)
        response = Response(200, json.dumps({"status": "ok", "slots": [0, 256 * (index in OWNERS)]}).encode())
        if request.target != "/readyz":
            self.counts[index] += 1
            response = self.responses[index]
        await asyncio.sleep(self.latencies[index])
        if isinstance(response, OSError):
            raise response
        endpoint.received_at = self._loop.time()
        return response

    async def run_load(self, seconds):
        """Set `counts` to each server's reads, and return the number of failed calls."""
        self.counts, tasks = Counter(), []
        for _ in range(seconds * RATE):
            tasks.append(asyncio.create_task(self.client.recommend("ana")))
            await asyncio.sleep(1 / RATE)
        return sum(isinstance(result, Exception) for result in await asyncio.gather(*tasks, return_exceptions=True))


async def start_servers(monkeypatch):
    servers = SimulatedServers(monkeypatch)
    await servers.run_load(1)
    return servers


@use_virtual_time
async def test_a_slow_replica_loses_its_reads_within_a_second(monkeypatch):
    servers = await start_servers(monkeypatch)
    servers.latencies[0] *= 5
    await servers.run_load(1)
    assert await servers.run_load(2) == 0
    assert servers.counts[0] < 0.01 * 2 * RATE and servers.counts.keys() == set(OWNERS)


@pytest.mark.parametrize("is_shedding", [False, True], ids=["hedges", "retries"])
@use_virtual_time
async def test_a_busy_shard_gets_a_tenth_more_reads_and_none_through_other_servers(monkeypatch, is_shedding):
    servers = await start_servers(monkeypatch)
    for index in OWNERS:
        servers.latencies[index], servers.responses[index] = (
            (0.002, SHED) if is_shedding else (0.19, servers.responses[0])
        )
    if not is_shedding:
        monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_FACTOR", 0)  # Keeps the hedge delay at 15 ms.
    assert await servers.run_load(6) == 6 * RATE * is_shedding
    assert 6 * RATE < servers.counts.total() <= 6 * RATE + 0.1 * 7 * RATE + 1.3 * RESERVED_RETRY_COUNT
    assert min(servers.counts.values()) > RATE
    assert servers.counts.keys() == set(OWNERS)


@pytest.mark.parametrize("fault", [ConnectionRefusedError(), Response(503, b""), None], ids=["down", "503", "silent"])
@use_virtual_time
async def test_other_servers_answer_while_all_owners_are_down(monkeypatch, fault):
    servers = await start_servers(monkeypatch)
    for index in OWNERS:
        servers.latencies[index], servers.responses[index] = 0.002 if fault else 3600, fault
    assert await servers.run_load(3) == 0
    for index in OWNERS:
        servers.latencies[index], servers.responses[index] = 0.002, servers.responses[-1]
    await servers.run_load(6)
    assert await servers.run_load(1) == 0 and servers.counts.keys() == set(OWNERS)
