"""The ingest process's service and channel in the test's event loop, on a real log."""

import asyncio
import contextlib
import gc
import json
import socket
import tracemalloc
from unittest.mock import AsyncMock

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import OverloadError, UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.events.timestamps import get_time_ms
from coengage.log.write.committer import load_segment_kernels
from coengage.roles.server.app.body_decoders import CostQueue
from coengage.roles.server.app.context import IngestContext
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.http.event_bodies import decode_json_bodies
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.ingest.channel import IngestClient, WriteHead, accept_connections
from coengage.roles.server.ingest.service import IngestService
from coengage.roles.server.runtime.metrics import INGEST_ROW, METRICS_ROW_BYTES, Counter, SharedMetrics
from coengage.roles.server.runtime.shared_memory import SharedFile

MAX_BODY_BYTES = 2 << 20


@pytest.fixture
def metrics():
    with contextlib.closing(SharedFile("metrics", METRICS_ROW_BYTES)) as file:
        return SharedMetrics(file.path, INGEST_ROW)


@pytest.fixture
async def post_events(log, metrics):
    """Yield a function that sends a body, and returns a future of the status and the decoded response."""

    def post_events(events, headers=(), age=0.0, query=b""):
        body, received_at = bytearray(json.dumps(events).encode()), read_clock() - age
        request = HttpRequest("POST", "/v1/events", query, dict(headers), [], True, body, (), received_at, received_at)
        result = asyncio.Future()

        def receive_response(response):
            result.set_result((response.status, json.loads(response.data.partition(b"\r\n\r\n")[2])))

        client.submit_write(request, WriteHead.from_request(request), receive_response)
        return result

    def handle_write(connection, write):
        connections.add(connection)
        service.handle_write(connection, write)

    load_segment_kernels()  # As in the ingest process. A compilation could outlast a batch's deadline.
    decode_json_bodies([], tuple(log.config.events.weights))
    context, connections = IngestContext(log.config, log.writer), set()
    service = IngestService(RouteTable(ROUTES), context, metrics, AsyncMock(return_value=None), MAX_BODY_BYTES)
    client_connector, service_connector = socket.socketpair(type=socket.SOCK_DGRAM)
    with service_connector, (client := IngestClient(client_connector.detach()))._connector:
        accept_connections(service_connector, handle_write)
        yield post_events
        asyncio.get_running_loop().remove_reader(service_connector)
        for transport in (client._protocol.transport, *(connection.transport for connection in connections)):
            transport.close()


def create_event(user_id, **fields):
    return {"user_id": user_id, "item_id": "item", **fields}


async def test_bad_body_gets_its_own_error_and_fails_no_other(log, post_events, metrics):
    results = await asyncio.gather(
        post_events([create_event("a"), create_event("b", value=2.5)]),
        post_events([create_event("lost"), create_event("lost", event_type="unknown")]),
        post_events([create_event("c", eventType="like")]),  # Only Python decodes an alias.
        post_events([create_event("lost")], [(b"coengage-write-id", b"invalid")]),
        post_events([create_event("d")]),
    )
    outcomes = [(status, body.get("accepted"), body.get("row"), body.get("field")) for status, body in results]
    assert outcomes == [
        (200, 2, None, None),
        (400, None, 1, "event_type"),
        (200, 1, None, None),
        (400, None, None, None),
        (200, 1, None, None),
    ]
    offsets = dict(zip("abcd", (results[index][1]["offset"] for index in (0, 0, 2, 4)), strict=True))
    assert sorted((row[0], row[4]) for row in await log.read_all_rows()) == sorted(offsets.items())
    assert metrics.read_totals().counters[Counter.SAVED_EVENTS] == 4


async def test_each_body_gets_its_own_default_timestamp(log, post_events):
    queries = {"given": b"default_timestamp=5", "unknown": b"backfill=true", "now": b"", "lost": b"default_timestamp=x"}
    results = await asyncio.gather(*(post_events([create_event(user)], query=query) for user, query in queries.items()))
    assert [status for status, _ in results] == [200, 200, 200, 400]
    assert {row[0]: (row[3], row[5]) for row in await log.read_all_rows()} == {
        "given": (5, False),
        "unknown": (0, True),
        "now": (pytest.approx(get_time_ms(), abs=600_000), False),
    }


async def test_batch_that_conflicts_with_a_deletion_fails_no_other_of_its_table(log, post_events, metrics):
    await log.delete_user("user")
    future_ms = get_time_ms() + 86_400_000
    posts = (post_events([create_event(user_id, timestamp=future_ms)], age=1) for user_id in ("a", "user", "b"))
    assert [status for status, _ in await asyncio.gather(*posts)] == [200, 503, 200]
    assert sorted(row[0] for row in await log.read_all_rows()) == ["a", "b"]
    assert metrics.read_totals().counters[Counter.INGEST_FAILURES] == 1


async def test_copies_of_a_small_body_with_a_write_id_are_saved_once(log, post_events):
    headers = [(b"coengage-write-id", generate_write_id(get_time_ms() + 60_000).encode())]
    posts = (post_events([create_event("user")], headers), post_events([create_event("other")]))
    first, _, copy = await asyncio.gather(*posts, post_events([create_event("user")], headers))
    assert first[0] == 200 and first == copy == await post_events([create_event("user")], headers)
    assert sorted(row[0] for row in await log.read_all_rows()) == ["other", "user"]


def create_large_batch(size):
    return [create_event(f"{number:0200}") for number in range(size // 235)]


async def test_bodies_in_progress_are_limited_and_leave_room_for_small_ones(log, post_events, monkeypatch):
    async def send_when_resumed(*arguments):
        await is_resumed.wait()
        return await send_request(*arguments)

    is_resumed, send_request = asyncio.Event(), log.writer._relay.send_request
    monkeypatch.setattr(log.writer._relay, "send_request", send_when_resumed)
    batches = [create_large_batch(size) for size in (1_000_000, 1_000_000, 300_000, 200_000, 400_000)]
    posts = list(map(post_events, batches))
    await posts[-1]
    is_resumed.set()
    assert [status for status, _ in await asyncio.gather(*posts)] == [200, 200, 503, 200, 503]
    assert (await post_events(oversized := create_large_batch(2 * MAX_BODY_BYTES)))[0] == 200
    assert len(await log.read_all_rows()) == sum(map(len, (*batches[:2], batches[3], oversized)))


@pytest.mark.parametrize("size", [200_000, 400_000])
async def test_failed_writes_free_their_memory_without_a_garbage_collection(log, post_events, monkeypatch, size):
    """Large writes create few objects, so they don't start a collection."""

    async def refuse_request(*_):
        try:
            raise TimeoutError
        except TimeoutError as error:
            raise UnavailableError("no relay answers") from error

    assert (await post_events(batch := create_large_batch(size)))[0] == 200
    monkeypatch.setattr(log.writer._relay, "send_request", refuse_request)
    with contextlib.ExitStack() as stack:
        stack.callback(gc.enable)
        stack.callback(tracemalloc.stop)
        gc.disable()
        tracemalloc.start()
        assert [(await post_events(batch))[0] for _ in range(40)] == [503] * 40
        assert tracemalloc.get_traced_memory()[0] < 20 * size


async def test_cheap_work_passes_expensive_work_which_is_refused_first():
    async def run_work(cost):
        async with queue.admit_work(cost):
            costs.append(cost)
            if cost == 33:
                await asyncio.wait(tasks[:1])

    queue, costs = CostQueue(concurrency=1, timeout=0.2), []
    tasks = [asyncio.create_task(run_work(cost)) for cost in (1000, 40, 33, 1)]
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert isinstance(results[0], OverloadError) and results[1:] == [None] * 3
    await run_work(1000)
    assert costs == [1, 40, 33, 1000]
