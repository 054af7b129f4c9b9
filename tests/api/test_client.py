"""The client against scripted servers. test_end_to_end.py runs it against a cluster."""

import asyncio
import contextlib
import multiprocessing
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from coengage import AsyncClient, Client, CoengageError, InvalidInputError, UnavailableError
from coengage.core.errors import OverloadError
from coengage.core.ids import get_slots, hash_ids
from coengage.core.retry_budget import RetryBudget
from coengage.core.slots import compute_slot
from coengage.events.decoding import decode_events
from tests.support.waiting import wait_until_async

EVENT = {"user_id": "a", "item_id": "b"}


class ScriptedServer:
    """Echoes user IDs as items. Each entry of `faults` replaces one response, except those of the probes."""

    def __init__(self):
        self.server = RawTestServer(self.handle_request, host="127.0.0.1")
        self.version = 1
        self.faults = []
        self.requests = []
        self.batches = []
        self.build = {}
        self.slots = None
        self.is_degraded = False

    @property
    def url(self):
        return f"http://127.0.0.1:{self.server.port}"

    async def handle_request(self, request):
        if request.path == "/healthz":
            return web.json_response({})
        if request.path == "/v1/time":
            return web.json_response({"time_ms": time.time_ns() // 1_000_000})
        if request.path == "/v1/writes/cancel":
            return web.json_response({})
        if request.path == "/readyz":
            return web.json_response({"status": "ok", "slots": self.slots})
        self.requests.append(request)
        if request.path == "/v1/events":
            events = decode_events(await request.content.read(), request.content_type, None, -1)
            self.batches.append(events)
        match self.faults.pop(0) if self.faults else None:
            case "hang":
                await asyncio.Event().wait()
            case "slow":
                await asyncio.sleep(0.03)
            case float(delay):
                await asyncio.sleep(delay)
            case "reset":
                request.transport.abort()
            case "garbage":
                request.transport.write(b"not HTTP\r\n\r\n")
            case "overload":
                return web.json_response({"type": OverloadError.problem_type, "detail": "overloaded"}, status=503)
            case int(status):
                return web.json_response({"detail": f"scripted {status}"}, status=status)
        if request.path == "/v1/events":
            return web.json_response({"accepted": len(events), "offset": len(self.batches)})
        if request.path == "/v1/status":
            return web.json_response({"version": self.version, "event_types": ["click"], "build": self.build})
        parameters = await request.json() if request.body_exists else request.query
        if "user_ids" in parameters:
            return web.json_response({"results": [self.create_result([user_id]) for user_id in parameters["user_ids"]]})
        return web.json_response(self.create_result(parameters.get("seed_items") or [parameters.get("user_id")]))

    def create_result(self, items):
        flags = {"stale": False, "pool_degraded": self.is_degraded}
        return {"version": self.version, **flags, "items": items, "scores": [], "sources": []}


@pytest.fixture
async def servers():
    servers = [ScriptedServer() for _ in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        for server in servers:
            await stack.enter_async_context(server.server)
        yield servers


@pytest.fixture
async def client(servers):
    async with AsyncClient([server.url for server in servers]) as client:
        yield client


def share_faults(servers, faults):
    for server in servers:
        server.faults = faults


def count_requests(servers):
    return sum(len(server.requests) for server in servers)


async def test_ids_arrive_unchanged(client):
    ids = ["007", 2**64 - 1, np.int64(-1), np.str_("x"), 'a/b?c="d"&count=1#+ %41\r\nHost: x', "Zoë 商品"]
    expected = list(map(str, ids))
    assert [(await client.recommend(user_id)).items[0] for user_id in ids] == expected
    assert (await client.recommend(np.str_("x"), np.int64(5), seed_items=ids)).items == expected
    assert (await client.recommend(seed_items="sku-1")).items == ["sku-1"]
    for user_id in (7.0, "\ud800"):
        with pytest.raises(InvalidInputError, match="an ID must be"):
            await client.recommend(user_id)


async def test_tables_share_one_status_request(client, servers):
    for _ in range(3):
        await client.send_events(pa.Table.from_pylist([EVENT]))
    assert count_requests(servers) == 3 + 1


async def test_count_cannot_add_parameters(client, servers):
    with pytest.raises(TypeError):
        await client.recommend("a", count="5&user_id=b")
    assert count_requests(servers) == 0


async def test_highest_version_is_sent_as_min_version(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)  # A hedge would add a request.
    server = servers[0]
    async with AsyncClient(server.url, api_key="secret") as client:
        for server.version in (3, 9, 4, 4):
            await client.recommend("a")
    assert [request.query.get("min_version") for request in server.requests] == [None, "3", "9", "9"]
    assert {request.headers["Authorization"] for request in server.requests} == {"Bearer secret"}
    assert len({request.protocol for request in server.requests}) == 1


@pytest.mark.parametrize("fault", ["hang", "reset", "garbage", "overload", 503])
async def test_requests_succeed_while_one_server_works(client, servers, fault):
    for server in servers[1:]:
        server.faults = [fault] * 1000
    results = await asyncio.gather(*map(client.recommend, range(50)))
    assert [result.items for result in results] == [[str(user_id)] for user_id in range(50)]


@pytest.mark.parametrize("fault", ["overload", 429])
async def test_spent_retry_budget_fails_only_shed_reads(servers, monkeypatch, fault):
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)
    monkeypatch.setattr("coengage.core.retry_budget.DECAY_SECONDS", 1e9)
    async with AsyncClient([server.url for server in servers], timeout=1000) as client:
        share_faults(servers, [fault] * 1000)
        errors = await asyncio.gather(*map(client.recommend, range(205)), return_exceptions=True)
        assert all(isinstance(error, UnavailableError) for error in errors)
        assert count_requests(servers) == 205 + 21 + 100
        share_faults(servers, [503, "reset", 503, 503])
        assert (await client.recommend("a")).items == ["a"]
        share_faults(servers, [fault] * 4)
        assert (await client.send_events([EVENT])).accepted == 1


async def test_reads_do_not_queue_while_the_retry_budget_is_spent(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)
    monkeypatch.setattr("coengage.core.retry_budget.RETRIES_PER_READ", 0)
    monkeypatch.setattr("coengage.core.retry_budget.DECAY_SECONDS", 1e9)
    async with AsyncClient(servers[0].url, timeout=1000) as client:
        servers[0].faults = ["overload"] * 1000
        await asyncio.gather(*map(client.recommend, range(100)), return_exceptions=True)
        servers[0].faults.clear()
        results = await asyncio.gather(*map(client.recommend, range(150)), return_exceptions=True)
    assert [isinstance(result, UnavailableError) for result in results] == [False] * 100 + [True] * 50


def test_retry_budget_allows_a_burst_and_then_a_tenth_of_the_reads():
    budget, read_rate, sustained_count = RetryBudget(), 1000, 0
    for index in range(200 * read_rate):
        budget.record_read(index / read_rate)
    assert sum(iter(budget.acquire_retry, False)) == pytest.approx(2 * read_rate + 100, abs=2)
    for index in range(10 * read_rate):
        budget.record_read(200 + index / read_rate)
        sustained_count += budget.acquire_retry()
    assert sustained_count / 10 == pytest.approx(read_rate / 10 + 5, abs=1)


async def test_burst_reuses_connections_while_the_pool_grows(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.connection.CONNECT_INTERVAL_SECONDS", 1000)
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)
    async with AsyncClient(servers[0].url) as client:
        results = await asyncio.gather(*map(client.recommend, range(50)))
    assert [result.items for result in results] == [[str(user_id)] for user_id in range(50)]
    assert len({request.protocol for request in servers[0].requests}) == 1


async def test_unresponsive_server_is_avoided(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.connection.MIN_AVOID_SECONDS", 1000)
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1.0)
    monkeypatch.setattr("coengage.core.replica_choice.SLOW_MARGIN_SECONDS", 1000)  # Noise makes no server slow.
    servers[0].faults = ["hang"] * 100
    async with AsyncClient([server.url for server in servers]) as client:
        for user_id in range(150):  # The choice is random, so a fair share needs many requests.
            await client.recommend(user_id)
    assert len(servers[0].requests) == 1
    assert min(len(server.requests) for server in servers[1:]) >= 45


@pytest.mark.parametrize(("fault", "expected"), [("hang", "timeout=0.5"), (503, "scripted 503")])
async def test_timeout_names_the_cause_and_bounds_the_attempts(servers, fault, expected):
    share_faults(servers, [fault] * 1000)
    async with AsyncClient([server.url for server in servers], timeout=0.5) as client:
        with pytest.raises(UnavailableError, match=expected):
            await client.recommend("a")
    assert count_requests(servers) <= 24


async def test_one_request_tests_a_server_that_failed(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.connection.MIN_AVOID_SECONDS", 0.5)
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)
    servers[0].faults = [503] * 100
    async with AsyncClient([server.url for server in servers]) as client:
        while not servers[0].requests:  # The choice is random.
            await client.recommend("a")
        await asyncio.sleep(0.6)
        await asyncio.gather(*map(client.recommend, range(30)))
    assert len(servers[0].requests) == 2


async def test_outstanding_reads_do_not_block_writes(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.failover.MAX_CONNECTIONS", 2)
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)
    servers[0].faults = ["hang"]

    async def has_request():
        return servers[0].requests

    async with AsyncClient(servers[0].url) as client:
        read = asyncio.create_task(client.recommend("a"))
        await wait_until_async(has_request, "the read")
        assert (await client.send_events([EVENT])).accepted == 1
        assert read.cancel()


def test_the_client_computes_the_same_slots_as_the_servers():
    ids = [f"{number}ë" * (number % 40) for number in range(1000)]
    assert [compute_slot(user_id.encode()) for user_id in ids] == get_slots(hash_ids(pa.array(ids))).tolist()


@pytest.fixture
def wait_for_counts(client, servers, monkeypatch):
    """Returns a function that waits until 30 requests for one user reach `servers` in the expected numbers."""
    monkeypatch.setattr("coengage.client.routing.REFRESH_SECONDS", 0.2)
    monkeypatch.setattr("coengage.client.async_client.READ_HEDGE_SECONDS", 1000)

    async def has_counts(expected_counts):
        for server in servers:
            server.requests.clear()
        for _ in range(30):
            await client.recommend("a")
        return [len(server.requests) for server in servers] == expected_counts

    return lambda counts: wait_until_async(lambda: has_counts(counts), f"request counts {counts}")


async def test_requests_follow_the_users_shard_and_avoid_a_degraded_replica(servers, wait_for_counts):
    slots = [compute_slot(b"a"), compute_slot(b"a") + 1]
    servers[0].slots = slots
    await wait_for_counts([30, 0, 0])
    servers[0].slots, servers[1].slots, servers[2].slots = [0, slots[0]], slots, slots
    servers[1].is_degraded = True
    await wait_for_counts([0, 0, 30])


async def test_a_burst_avoids_a_degraded_replica(client, servers, wait_for_counts, monkeypatch):
    monkeypatch.setattr("coengage.client.connection.DEGRADED_AVOID_SECONDS", 1000)
    servers[0].slots = servers[1].slots = [0, 256]
    servers[1].is_degraded = True
    await wait_for_counts([30, 0, 0])
    await asyncio.gather(*map(client.recommend, "a" * 120))
    assert [len(server.requests) for server in servers] == [150, 0, 0]


async def test_a_hot_user_stays_in_the_shard(client, servers, wait_for_counts):
    servers[0].slots = [0, 256]
    await wait_for_counts([30, 0, 0])
    await asyncio.gather(*map(client.recommend, "a" * 120))
    assert [len(server.requests) for server in servers] == [150, 0, 0]


async def test_wrong_url_fails_without_retries(servers):
    url = servers[0].url
    await servers[0].server.close()
    with pytest.raises(UnavailableError, match=f"cannot reach {url}"):
        await AsyncClient(url, timeout=10_000).get_status()


@pytest.mark.parametrize("endpoints", ["127.0.0.1:8400", "http://", "http://127.0.0.1:port", []])
def test_invalid_endpoints_are_refused(endpoints):
    with pytest.raises(InvalidInputError, match="URL"):
        Client(endpoints)


async def test_caller_error_is_not_retried(client, servers):
    share_faults(servers, [400])
    with pytest.raises(InvalidInputError, match="scripted 400"):
        await client.send_request("GET", "/v1/status")
    assert count_requests(servers) == 1


@pytest.mark.parametrize("fault", ["reset", 503])
async def test_rollback_is_not_retried(client, servers, fault):
    share_faults(servers, [fault])
    with pytest.raises(UnavailableError):
        await client.rollback()
    assert count_requests(servers) == 1


async def test_small_backfill_batch_is_hedged_like_a_live_one(client, servers, monkeypatch):
    monkeypatch.setattr("coengage.client.async_client.BULK_HEDGE_SECONDS", 1000)
    share_faults(servers, ["hang"])
    assert (await client.send_events([EVENT], backfill=True)).accepted == 1
    assert count_requests(servers) >= 2


async def test_writes_stop_hedging_when_all_servers_are_slow(servers, monkeypatch):
    monkeypatch.setattr("coengage.client.async_client.WRITE_HEDGE_SECONDS", 0.02)
    share_faults(servers, ["slow"] * 1000)
    async with AsyncClient([server.url for server in servers]) as client:
        for _ in range(40):
            await client.send_events([EVENT])
    assert 40 <= count_requests(servers) < 60


async def test_directive_is_not_hedged(servers):
    share_faults(servers, ["hang"])
    async with AsyncClient([server.url for server in servers], timeout=1) as client:
        with pytest.raises(UnavailableError):
            await client.hide_items("sku-1")
    assert count_requests(servers) == 1


async def test_retried_events_keep_their_timestamp(client, servers):
    share_faults(servers, ["hang", "reset"])
    assert (await client.send_events([EVENT])).accepted == 1
    timestamps = [batch["timestamp"][0].as_py() for server in servers for batch in server.batches]
    assert timestamps == [timestamps[0]] * 3 and timestamps[0] / 1000 == pytest.approx(time.time(), abs=60)


async def test_large_input_is_split_within_the_server_limits(client, servers):
    row_count = 140_000
    events = pa.table({"user_id": np.arange(row_count), "item_id": pa.repeat("x" * 256, row_count)})
    assert (await client.send_events(events, backfill=True)).accepted == row_count
    received = pa.concat_tables(batch for server in servers for batch in server.batches)
    assert len(received["user_id"].unique()) == row_count and received["timestamp"].unique().to_pylist() == [0]


async def test_batch_keeps_the_order_across_requests(client):
    results = await client.recommend_batch(np.arange(2345))
    assert [result.items[0] for result in results] == list(map(str, range(2345)))


async def test_failed_build_names_its_stage(servers):
    servers[0].create_result = lambda _: {"request_id": 7}
    servers[0].build = {"completed_request_id": 6, "last_error": {"request_id": 7, "stage": "sample", "cause": "full"}}
    async with AsyncClient(servers[0].url) as client:
        with pytest.raises(CoengageError, match="stage sample: full"):
            await client.build()


@pytest.mark.filterwarnings("ignore:.*fork")
async def test_blocking_client_is_shared_by_threads_and_forked_processes(servers):
    def check_requests(prefix):
        user_ids = [f"{prefix}-{index}" for index in range(100)]
        with ThreadPoolExecutor(4) as executor:
            assert [result.items[0] for result in executor.map(client.recommend, user_ids)] == user_ids

    with Client([server.url for server in servers]) as client:
        await asyncio.to_thread(check_requests, "parent")
        child = multiprocessing.get_context("fork").Process(target=check_requests, args=["child"])
        child.start()
        await asyncio.to_thread(check_requests, "parent")
        await asyncio.to_thread(child.join)
    assert child.exitcode == 0


def test_client_and_status_command_load_no_heavy_library():
    code = "import sys, coengage.cli.status; from coengage import AsyncClient, Client; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"numba", "dask", "distributed", "numpy", "pyarrow", "pydantic"} & set(modules)


async def test_write_fails_if_a_proxy_lacks_the_time_route():
    async def handle_request(request):
        paths.append(request.path)
        return (
            web.Response(status=404) if request.path == "/v1/time" else web.json_response({"accepted": 1, "offset": 1})
        )

    paths = []
    async with RawTestServer(handle_request, host="127.0.0.1") as proxy, AsyncClient(str(proxy.make_url(""))) as client:
        with pytest.raises(CoengageError, match="/v1/time returned 404"):
            await client.hide_items("tent")
    assert set(paths) == {"/v1/time"}
