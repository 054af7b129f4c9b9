"""`send_events` against a server that validates as a cluster does, behind a proxy's body limit."""

import asyncio
from types import SimpleNamespace

import msgspec
import pyarrow as pa
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from coengage import AsyncClient, AuthenticationError, InvalidEventError, InvalidInputError, PermissionDeniedError
from coengage.events.decoding import decode_events

EVENT = {"user_id": "a", "item_id": "b"}
EVENT_TYPES = ["click", "like"]
PROXY_BODY_LIMIT = 20_000


@pytest.fixture
async def server():
    saved_events = []

    async def handle_request(request):
        status = {"Bearer write": 200, "Bearer read": 403}.get(request.headers.get("Authorization"), 401)
        if status != 200 or request.path == "/v1/status":
            return web.json_response({"detail": "refused", "version": 1, "event_types": EVENT_TYPES}, status=status)
        if request.path == "/v1/time":
            return web.json_response({"time_ms": 1})
        if len(body := await request.read()) > PROXY_BODY_LIMIT:
            return web.Response(status=413, text="<html>")
        try:
            events = decode_events(body, request.content_type, EVENT_TYPES, 0)
        except InvalidInputError as error:
            return web.Response(status=error.status, body=msgspec.json.encode(error.to_problem()))
        saved_events.extend(events.to_pylist())
        return web.json_response({"accepted": len(events), "offset": 1})

    async with RawTestServer(handle_request, host="127.0.0.1") as http_server:
        url = f"http://127.0.0.1:{http_server.port}"
        async with AsyncClient(url, api_key="write") as client:
            yield SimpleNamespace(url=url, client=client, saved_events=saved_events)


@pytest.mark.parametrize(
    ("key", "error_type", "status"), [("", AuthenticationError, 401), ("read", PermissionDeniedError, 403)]
)
async def test_key_errors_are_not_input_errors(server, monkeypatch, key, error_type, status):
    monkeypatch.setenv("COENGAGE_API_KEY", key)
    async with AsyncClient(server.url) as client:
        with pytest.raises(error_type) as raised:
            await client.send_events([EVENT])
    assert raised.value.status == status and not isinstance(raised.value, InvalidInputError)


@pytest.mark.parametrize("convert", [list, pa.Table.from_pylist])
@pytest.mark.parametrize(("field", "value"), [("user_id", ""), ("event_type", "view")])
async def test_invalid_row_is_located_or_skipped(server, convert, field, value):
    events = convert([EVENT | {"event_type": "LIKE"}, EVENT | {field: value}])
    with pytest.raises(InvalidEventError) as raised:
        await server.client.send_events(events)
    assert (raised.value.status, raised.value.row, raised.value.field) == (400, 1, field)
    result = await server.client.send_events(events, skip_invalid_rows=True)
    assert (result.accepted, result.skipped) == (1, 1) and field in str(result.skipped_causes)
    assert [event["event_type"] for event in server.saved_events] == ["like"]


async def test_batches_shrink_to_the_limit_of_a_proxy(server):
    result = await server.client.send_events(pa.table({"user_id": range(10_000), "item_id": range(10_000)}))
    assert result.accepted == 10_000
    assert sorted(int(event["user_id"]) for event in server.saved_events) == list(range(10_000))


async def test_type_map_is_the_same_for_every_input(server):
    records = [EVENT | {"event_type": "like"}]
    for events in (records, pa.Table.from_pylist(records)):
        await server.client.send_events(events, event_type_map={"Click": "like", "Like": "click"})
    assert server.saved_events[0] == server.saved_events[1]


async def test_item_import_outlasts_refusals_beyond_the_timeout_of_a_call():
    async def handle_request(request):
        if request.path == "/v1/items" and not is_available.is_set():
            asyncio.get_running_loop().call_later(1.2, is_available.set)
            await request.read()
            return web.json_response({"detail": "not confirmed"}, status=503)
        return web.json_response({"time_ms": 1, "accepted": 10_000, "offset": 1})

    is_available = asyncio.Event()
    items = pa.table({"item_id": list(map(str, range(10_000))), "color": ["red"] * 10_000})
    async with (
        RawTestServer(handle_request, host="127.0.0.1") as http_server,
        AsyncClient(f"http://127.0.0.1:{http_server.port}", timeout=1) as client,
    ):
        assert (await client.upsert_items(items)).accepted == 10_000
