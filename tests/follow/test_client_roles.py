"""The client's choice between two clusters. The servers and the clock are simulated."""

import asyncio
import json
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from coengage import AsyncClient
from coengage.client.connection import Endpoint, Response
from coengage.config import parse_config
from coengage.core.errors import NotPrimaryError
from coengage.follow.link import PrimaryLink
from coengage.follow.messages import FollowRequest, FollowResponse
from tests.support.clocks import use_virtual_time

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3, 4)]  # Never contacted.
REFUSAL = json.dumps({"type": NotPrimaryError.problem_type, "detail": "not the primary"}).encode()


@pytest.fixture
def simulate_servers(monkeypatch):
    """`roles` has a role by URL. Return the counts of requests and of answers, by URL."""

    def install_servers(roles):
        requests, answers, clock = Counter(), Counter(), SimpleNamespace(monotonic=asyncio.get_running_loop().time)
        for module in "async_client", "connection", "failover":
            monkeypatch.setattr(f"coengage.client.{module}.time", clock)

        async def respond(endpoint, requires_primary):
            requests[endpoint.url] += 1
            if (role := roles[endpoint.url]) == "down":
                raise ConnectionRefusedError
            await asyncio.sleep({"paused": 3600, "slow": 2}.get(role, 0.001))
            endpoint.received_at = clock.monotonic()
            if role == "retired" or (role == "follower" and requires_primary):
                return Response(503, REFUSAL)
            answers[endpoint.url] += 1
            return Response(200, b'{"version": 1, "stale": false, "pool_degraded": false, "items": [], "scores": []}')

        def send_request(endpoint, _request):
            return asyncio.ensure_future(respond(endpoint, endpoint.requires_primary))

        monkeypatch.setattr(Endpoint, "send", send_request)
        return requests, answers

    return install_servers


@use_virtual_time
async def test_client_avoids_a_follower_and_then_uses_all_its_servers(simulate_servers):
    roles = dict(zip(URLS, ["primary", "primary", "follower", "follower"], strict=True))
    requests, answers = simulate_servers(roles)
    async with AsyncClient(URLS) as client:
        for _ in range(40):
            await client.get_status()
        assert (answers.keys(), requests[URLS[2]], requests[URLS[3]]) == ({*URLS[:2]}, 1, 1)
        roles.update(zip(URLS, ["retired", "retired", "primary", "primary"], strict=True))
        answers.clear()
        for _ in range(40):
            await client.get_status()
    assert answers.keys() == {*URLS[2:]}


@use_virtual_time
async def test_slow_primary_does_not_send_the_client_to_a_follower(simulate_servers):
    _, answers = simulate_servers({URLS[0]: "slow", URLS[1]: "follower"})
    async with AsyncClient(URLS[:2]) as client:
        await client.get_similar_items("tent")
    assert answers.keys() == {URLS[0]}


@pytest.mark.parametrize("other_role", ["follower", "down", "paused"])
@use_virtual_time
async def test_list_without_a_primary_reads_from_the_follower(simulate_servers, other_role):
    simulate_servers({URLS[0]: other_role, URLS[1]: "follower"})
    async with AsyncClient(URLS[:2]) as client:
        assert (await client.get_similar_items("tent")).version == 1


async def test_link_with_several_urls_reaches_a_retired_primary(monkeypatch):
    """Such a server refuses only the follower's requests that require a primary."""
    expected = FollowResponse(primary_id="old", revision=1, hash_key=b"", recoveries={}, last_version=1, cut_time_ms=0)
    responses, requirements = [Response(200, msgspec.msgpack.encode(expected)), Response(503, REFUSAL)], []

    def send_request(endpoint, _request):
        requirements.append(endpoint.requires_primary)
        return asyncio.ensure_future(asyncio.sleep(0, responses[endpoint.requires_primary]))

    monkeypatch.setattr(Endpoint, "send", send_request)
    link = PrimaryLink(parse_config({"log": {"follow": ",".join(URLS)}}))
    assert (await link.send_request(FollowRequest(1, "new", "old", 1, {}, "retire"), 60)).response == expected
    assert not any(requirements)
    link.close()
