"""Which servers a lagging server probes and chooses. The probes and the clock are simulated."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.retrieval.requests import Request
from coengage.roles.server.http.request_queue import create_batch
from coengage.roles.server.reads import failover
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.clocks import use_virtual_time

PROBE_SECONDS = 0.001
SIBLING, OTHER = "127.0.0.1:10", "127.0.0.1:20"
SIBLING_URL, OTHER_URL = (f"http://127.0.0.1:{port + failover.FAILOVER_PORT_OFFSET}" for port in (10, 20))


@contextlib.asynccontextmanager
async def open_forwarder(monkeypatch, current_urls, siblings=(SIBLING,)):
    async def probe_server(url):
        forwarder.probe_count += 1
        await asyncio.sleep(PROBE_SECONDS)
        forwarder._current_urls.update({url} & current_urls)

    monkeypatch.setattr(failover, "time", SimpleNamespace(monotonic=asyncio.get_running_loop().time))
    forwarder = failover.ReadForwarder(Config())
    forwarder._probe_server, forwarder.probe_count = probe_server, 0
    replicas = (Config().node.address, *siblings)
    forwarder.set_routes([ShardRoute(replicas, replicas), ShardRoute((OTHER,), (OTHER,))])
    async with forwarder._session:
        yield forwarder


@use_virtual_time
async def test_reads_wait_for_no_timer_while_every_server_lags_and_cause_few_probes(monkeypatch):
    loop, waits = asyncio.get_running_loop(), []
    async with open_forwarder(monkeypatch, set()) as forwarder:
        while (started_at := loop.time()) < 20:
            with pytest.raises(UnavailableError, match="no other server"):
                await forwarder._choose_url(forwarder._urls)
            waits.append(loop.time() - started_at)
            await asyncio.sleep(0.002)
    assert max(waits) < 2.1 * PROBE_SECONDS and waits.count(0) > 0.9 * len(waits)
    assert forwarder.probe_count < 2 * 600


@use_virtual_time
async def test_the_own_users_go_only_to_a_current_replica_of_their_shard(monkeypatch):
    async with open_forwarder(monkeypatch, current_urls := {OTHER_URL}) as forwarder:
        assert await forwarder._choose_url(forwarder._urls) == OTHER_URL
        with pytest.raises(UnavailableError, match="no other server"):
            await forwarder.forward_batch(create_batch([Request(b"ana")]), None, is_own_shard=True)
        current_urls.add(SIBLING_URL)
        assert {await forwarder._choose_url(forwarder._sibling_urls) for _ in range(20)} == {SIBLING_URL}


@use_virtual_time
async def test_a_sole_replica_probes_no_server_for_its_own_users(monkeypatch):
    async with open_forwarder(monkeypatch, {OTHER_URL}, siblings=()) as forwarder:
        with pytest.raises(UnavailableError, match="no other replica"):
            await forwarder.forward_batch(create_batch([Request(b"ana")]), None, is_own_shard=True)
    assert forwarder.probe_count == 0
