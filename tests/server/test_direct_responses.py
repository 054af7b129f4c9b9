"""The kernel that answers from socket to socket must stop as soon as the server's health ends."""

import asyncio
import json

import pytest

from coengage.config.serving import ServingConfig
from coengage.core.clock import read_clock
from tests.support.http_socket import HttpSocket
from tests.support.local_server import start_local_server

TARGET = "/v1/recommendations?user_id=reader"
HEALTHY_SECONDS = 0.1  # Less than the longest permit.
CONFIG = ServingConfig()


@pytest.fixture
async def server(tmp_path):
    async with start_local_server(tmp_path) as server:
        yield server


def send_until(connection, deadline):
    """Keep the process busy, and return the response to a request that is sent after `deadline`."""
    while read_clock() <= deadline:
        connection.send_request(TARGET)
    return connection.send_request(TARGET)


@pytest.mark.parametrize(
    ("limit_health", "expected_text"),
    [
        (lambda server: server.set_state(lease_seconds=HEALTHY_SECONDS), b"cannot confirm"),
        (lambda server: server.set_state(age=CONFIG.stale_after - HEALTHY_SECONDS), b'"stale":true'),
        (lambda server: server.set_lag(CONFIG.pool_max_lag - HEALTHY_SECONDS), b'"pool_degraded":true'),
    ],
    ids=["lease", "age", "lag"],
)
async def test_a_permit_ends_with_the_health_although_nothing_is_written(server, limit_health, expected_text):
    with HttpSocket(server.port) as connection:
        limit_health(server)
        response = await asyncio.to_thread(send_until, connection, read_clock() + HEALTHY_SECONDS)
    assert expected_text in response.body


async def test_a_withdrawn_lease_ends_the_permit_at_once(server):
    def send_requests():
        with HttpSocket(server.port) as connection:
            assert send_until(connection, read_clock() + 0.02).status == 200
            server.set_state(lease_seconds=-1)
            return connection.send_request(TARGET)

    assert (await asyncio.to_thread(send_requests)).status == 503


async def test_a_flag_ends_as_soon_as_the_pool_has_caught_up(server):
    def send_requests():
        with HttpSocket(server.port) as connection:
            server.set_lag(3600)
            assert send_until(connection, read_clock() + 0.02).decode_json()["pool_degraded"]
            server.set_lag(-3600)
            return connection.send_request(TARGET).decode_json()

    assert not (await asyncio.to_thread(send_requests))["pool_degraded"]


async def test_direct_responses_equal_the_others_and_are_counted(server):
    def send_requests():
        with HttpSocket(server.port) as connection:
            return {connection.send_request(f"{TARGET}&min_version=1").body for _ in range(50)}

    direct_bodies = await asyncio.to_thread(send_requests)
    server.set_state(lease_seconds=-1)
    (body,) = direct_bodies | await asyncio.to_thread(send_requests)
    assert json.loads(body)["items"][:2] == ["item-0", "item-1"]
    totals = server.metrics.read_totals()
    assert totals.responses == {200: 100} and sum(totals.latency_counts) == 100
