"""Overload on real sockets. The engine is replaced by one that slowly echoes user IDs."""

import asyncio
import time
from unittest.mock import Mock

from coengage.config.serving import ServingConfig
from coengage.jit.intrinsics import get_address
from coengage.jit.types import Array
from coengage.roles.server.app.routes import ROUTES
from coengage.roles.server.batching.batcher import Batcher
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.responder import Responder
from coengage.roles.server.http.access import AccessPolicy
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.request_queue import QUEUED_REQUEST
from coengage.roles.server.http.responses import encode_response
from coengage.roles.server.http.route import RouteTable
from coengage.roles.server.router import Router
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.waiting import wait_until_async


class EchoEngine:
    needs_rounds = False

    def respond_locally(self, records, record_size, envelope):
        time.sleep(0.005)
        self._responses = [
            encode_response(int(user_id))[0] for user_id in records.values.view(QUEUED_REQUEST)["user_id"]
        ]
        self.vectors = Array.convert(int, [(get_address(response), len(response)) for response in self._responses])
        return 0


def collect_statuses(port, pipeline_depth):
    statuses = set()
    with HttpSocket(port) as connection:
        for start in range(10_000, 10_000 + 30 * pipeline_depth, pipeline_depth):
            users = range(start, start + pipeline_depth)
            connection.send_bytes(b"".join(encode_request(f"/v1/recommendations?user_id={user}") for user in users))
            for user in users:
                response = connection.read_response()
                assert response.body == b"%d" % user if response.status == 200 else b"overloaded" in response.body
                statuses.add(response.status)
    return statuses


async def test_each_request_gets_its_own_response_or_a_refusal_in_order(monkeypatch):
    monkeypatch.setattr("coengage.roles.server.batching.batcher.MAX_BATCH_SIZE", 4)
    monkeypatch.setattr("coengage.roles.server.batching.batcher._BACKLOG_SECONDS", 0)
    snapshot = Mock(loaded=Mock(engine=EchoEngine()), is_stale=lambda: False)
    retriever, clients = (
        Mock(get_snapshot=lambda _: snapshot, is_lagging=lambda: False),
        ConnectionGroup(Mock(), ServingConfig()),
    )
    batcher = Batcher(clients, Responder(retriever, clients, Mock()), BatchInterval(0.01))
    router = Router(RouteTable(ROUTES), AccessPolicy({}), retriever, batcher, *[Mock()] * 4)
    server = await asyncio.get_running_loop().create_server(lambda: HttpConnection(clients, router), "127.0.0.1", 0)
    async with server:
        port = server.sockets[0].getsockname()[1]
        statuses = await asyncio.gather(*(asyncio.to_thread(collect_statuses, port, depth) for depth in (1, 1, 3, 40)))

        async def has_no_connections():
            return not clients.connections

        await wait_until_async(has_no_connections, "the closing of all connections")
    assert set.union(*statuses) == {200, 503}
