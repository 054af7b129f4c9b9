"""Overload of one request process. A request's `count` identifies its response."""

import asyncio
import json

import pytest

from coengage.core.errors import OverloadError
from coengage.retrieval.requests import Request
from coengage.roles.server.http.request_queue import MAX_QUEUE_LENGTH, ReplyAddress
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.local_server import start_local_server
from tests.support.waiting import wait_until_async


@pytest.fixture
async def server(tmp_path, monkeypatch):
    monkeypatch.setattr("coengage.roles.server.batching.batcher.MAX_BATCH_SIZE", 4)
    monkeypatch.setattr("coengage.roles.server.batching.batcher._BACKLOG_SECONDS", 0)
    async with start_local_server(tmp_path) as server:
        yield server


def collect_statuses(port, pipeline_depth):
    statuses = set()
    with HttpSocket(port) as connection:
        for start in range(10, 40):
            counts = range(start, start + pipeline_depth)
            targets = [f"/v1/recommendations?user_id=reader&count={count}" for count in counts]
            connection.send_bytes(b"".join(map(encode_request, targets)))
            for count in counts:
                response = connection.read_response()
                if response.status == 200:
                    assert len(json.loads(response.body)["items"]) == count
                else:
                    assert b"overloaded" in response.body
                statuses.add(response.status)
    return statuses


async def test_each_request_gets_its_own_response_or_a_refusal_in_order(server):
    clients = (asyncio.to_thread(collect_statuses, server.port, depth) for depth in (1, 1, 3, 40, 200))
    assert set.union(*await asyncio.gather(*clients)) == {200, 503}


async def test_a_full_queue_refuses_more_and_answers_or_sheds_each_request_once(server):
    for sequence in range(MAX_QUEUE_LENGTH):
        server.batcher.submit_request(ReplyAddress(1, 1, sequence), Request(), None)
    with pytest.raises(OverloadError):
        server.batcher.submit_request(ReplyAddress(1, 1, MAX_QUEUE_LENGTH), Request(), None)

    async def is_finished():
        return server.metrics.read_totals().responses.total() >= MAX_QUEUE_LENGTH

    await wait_until_async(is_finished, "all responses")
    responses = server.metrics.read_totals().responses
    assert set(responses) == {200, 503} and responses.total() == MAX_QUEUE_LENGTH
    assert server.clients.sockets.queue.length == 0
