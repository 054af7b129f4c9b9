"""Which requests of a connection Python must validate, after it has validated the first."""

import asyncio
import json
import uuid
from unittest.mock import Mock

import pytest

from coengage.retrieval.requests import MAX_EXCLUDE_ITEMS
from coengage.roles.server.http import route
from coengage.roles.server.http.access import AccessPolicy
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.local_server import start_local_server

PATH = "/v1/recommendations"
KEY = "read-0123456789abcdef"


@pytest.fixture
async def server(tmp_path, monkeypatch):
    for name in ("parse_query", "parse_body"):
        monkeypatch.setattr(route, name, Mock(wraps=getattr(route, name)))
    async with start_local_server(tmp_path) as server:
        yield server


async def exchange_requests(server, requests):
    def send_requests():
        with HttpSocket(server.port) as connection:
            for request in requests:
                connection.send_bytes(request)
                yield connection.read_response()

    return await asyncio.to_thread(list, send_requests())


def encode_get(host, agent, *headers):
    request = encode_request(f"{PATH}?user_id=reader", headers=[f"User-Agent: {agent}", "Empty: ", *headers])
    return request.replace(b"localhost", host.encode(), 1)


@pytest.mark.parametrize(("host", "api_keys"), [("localhost:8400", {}), ("shop.example", {"read": (KEY,)})])
async def test_headers_that_the_server_does_not_read_may_vary(server, host, api_keys):
    server.router.access = AccessPolicy(api_keys)
    requests = [
        encode_get(host, f"Mozilla/{number}", f"Accept-Language: {number}", f"Authorization: Bearer {KEY}")
        for number in range(5)
    ]
    assert [response.status for response in await exchange_requests(server, requests)] == [200] * 5
    assert route.parse_query.call_count == 1


@pytest.mark.parametrize(
    ("api_keys", "valid_request", "changed_request", "expected_status"),
    [
        ({}, encode_get("shop.example", "curl"), encode_get("shop.example", "Mozilla/5.0"), 403),
        ({}, encode_get("localhost", "Mozilla/5.0"), encode_get("shop.example", "Mozilla/5.0"), 403),
        ({}, *(encode_get("localhost", "a", f"Origin: http://{host}") for host in ("localhost", "a.example")), 403),
        ({"read": (KEY,)}, *(encode_get("a", "b", f"Authorization: Bearer {key}") for key in (KEY, "x")), 401),
    ],
    ids=["user-agent", "host", "origin", "authorization"],
)
async def test_headers_that_decide_the_access_are_checked_when_they_change(
    server, api_keys, valid_request, changed_request, expected_status
):
    server.router.access = AccessPolicy(api_keys)
    responses = await exchange_requests(server, [valid_request] * 3 + [changed_request])
    assert [response.status for response in responses] == [200] * 3 + [expected_status]


async def test_a_kernel_decodes_long_exclusion_lists_that_arrive_in_parts(server):
    def encode_post(number, item_ids):
        body = json.dumps({"user_id": "reader", "exclude_items": item_ids}).encode()
        return encode_request(PATH, "POST", body, [f"X-Request-ID: id-{number}"])

    other_ids = [str(uuid.UUID(int=number)) for number in range(MAX_EXCLUDE_ITEMS)]
    items = (await exchange_requests(server, [encode_post(0, [])]))[0].decode_json()["items"]
    requests = [encode_post(count, other_ids[count:] + items[:count]) for count in range(4)]
    route.parse_body.reset_mock()
    with HttpSocket(server.port) as connection:
        for count, request in enumerate(requests):
            await asyncio.to_thread(connection.send_bytes, request[:100])
            await asyncio.sleep(0.01)
            await asyncio.to_thread(connection.send_bytes, request[100:])
            response = await asyncio.to_thread(connection.read_response)
            assert response.headers.get_all("x-request-id") == [f"id-{count}"]
            assert response.decode_json()["items"][:10] == items[count:][:10]
    assert route.parse_body.call_count == 1
    responses = await exchange_requests(server, [requests[0], encode_post(1, [*other_ids, "one too many"])])
    assert [response.status for response in responses] == [200, 400]
