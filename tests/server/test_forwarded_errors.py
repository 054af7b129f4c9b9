"""A server without a version passes on its peer's errors, each only to the request that caused it."""

import contextlib
import json
import time
from unittest.mock import AsyncMock

import pytest

from coengage.events.schema import MAX_BODY_BYTES, MAX_ID_BYTES
from coengage.live.writer import LiveWriter
from coengage.retrieval.requests import MAX_EXCLUDE_ITEMS, Request
from coengage.roles.server.http.request_queue import create_batch
from coengage.roles.server.http.responses import decode_status
from coengage.roles.server.reads import failover
from coengage.roles.server.versions.loaded_version import LoadedVersion
from coengage.roles.server.versions.routes import ShardRoute
from coengage.roles.server.versions.state import ServingState
from tests.support.attribute_reference import create_attributes
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import ControlledServer, start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    directory = tmp_path_factory.mktemp("servers")
    manifest = write_graph(generate_graph(seed=1), directory)
    attributes = create_attributes({f"item-{index}": {"in_stock": ["yes"]} for index in range(100)})
    with start_server(directory / "forwarding") as forwarding, start_server(directory / "current") as current:
        current._pool.load_version = load_version = AsyncMock(wraps=current._pool.load_version)
        current.load_version(1, manifest, directory)
        shard = LoadedVersion(*load_version.call_args.args, current.config.serving).local_shard
        LiveWriter(shard, {}).prepare_attributes(attributes)()
        addresses = (current.config.node.address,)
        for server in forwarding, current:
            server.set_routes({1: [ShardRoute(addresses, addresses)]})
        current.set_state()
        forwarding._state.write(ServingState(is_between_versions=True))
        yield forwarding, current


def read_responses(server, targets):
    with HttpSocket(server.port) as connection:
        connection.send_bytes(b"".join(map(encode_request, targets)))
        return [(response.status, response.decode_json()) for response in (connection.read_response() for _ in targets)]


def wait_for_equal_responses(servers, targets):
    """A forwarded read has a short timeout, so a loaded machine can need several attempts."""
    forwarding, current = servers
    expected = read_responses(current, targets)
    wait_until(lambda: read_responses(forwarding, targets) == expected, "the responses of the peer")
    return expected


@pytest.mark.parametrize(
    "target",
    [
        "/v1/recommendations?user_id=user-1",
        "/v1/explain?user_id=user-1",
        "/v1/similar-items?item_id=item-1",
    ],
)
@pytest.mark.parametrize("names", [("in_stock", "In-Stock", "in_stock", "INSTOCK"), ("In-Stock",)])
def test_only_the_misspelled_request_is_refused(servers, target, names):
    responses = wait_for_equal_responses(servers, [f"{target}&exclude_filter={name}:no" for name in names])
    assert [status for status, _ in responses] == [200 if name == "in_stock" else 400 for name in names]


def test_lost_shard_fails_only_its_own_users_in_a_forwarded_batch(tmp_path):
    manifest = write_graph(generate_graph(seed=1), tmp_path, 2)
    with start_server(tmp_path / "forwarding") as forwarding, start_server(tmp_path / "current") as current:
        current.load_version(1, manifest, tmp_path)
        addresses = (current.config.node.address,)
        for server in forwarding, current:
            server.set_routes({1: [ShardRoute(addresses, addresses), ShardRoute()]})
        current.set_state()
        forwarding._state.write(ServingState(is_between_versions=True))
        targets = [f"/v1/recommendations?user_id=user-{index}" for index in range(20)]
        expected = [status for status, _ in read_responses(current, targets)]
        assert set(expected) == {200, 503}
        wait_until(lambda: [status for status, _ in read_responses(forwarding, targets)] == expected, "the statuses")


def set_servers(forwarder, peers):
    forwarder.set_routes([ShardRoute(ready=tuple(peer.config.node.address for peer in peers))])


@contextlib.asynccontextmanager
async def open_forwarder(monkeypatch, first_peers, other_peers=()):
    """The last probes have found only `first_peers`."""
    for name in "_TIMEOUT", "_READ_TIMEOUT", "_PROBE_INTERVAL":
        monkeypatch.setattr(failover, name, 120)
    forwarder = failover.ReadForwarder(first_peers[0].config)
    forwarder._own_address = ""
    async with forwarder._session:
        set_servers(forwarder, first_peers)
        await forwarder._probe_servers(forwarder._urls)
        assert len(forwarder._current_urls) == len(first_peers)
        forwarder._probed_at = time.monotonic()
        set_servers(forwarder, [*first_peers, *other_peers])
        yield forwarder


async def test_requests_that_together_exceed_the_body_limit_are_answered(servers, monkeypatch):
    item_ids = [b"%0*d" % (MAX_ID_BYTES, index) for index in range(MAX_EXCLUDE_ITEMS)]
    request_count = MAX_BODY_BYTES // (MAX_ID_BYTES * MAX_EXCLUDE_ITEMS)
    requests = [Request(b"user-1", count, exclude_items=item_ids) for count in range(1, request_count + 1)]
    async with open_forwarder(monkeypatch, servers[1:]) as forwarder:
        result = await forwarder.forward_batch(create_batch(requests), None, is_own_shard=False)
    bodies = [json.loads(response.partition(b"\r\n\r\n")[2]) for response in result.responses]
    assert [len(body["items"]) for body in bodies] == [request.count for request in requests]


@pytest.mark.parametrize("max_attempt_count", [1, failover._MAX_ATTEMPT_COUNT])
async def test_read_leaves_a_peer_that_loses_its_version_at_a_switch(servers, monkeypatch, tmp_path, max_attempt_count):
    """Any number of peers can lack the next version, so their answers don't count as failed attempts."""
    monkeypatch.setattr(failover, "_MAX_ATTEMPT_COUNT", max_attempt_count)

    async def switch_to_unloaded_version(server):
        server._state.write(ServingState(is_between_versions=True))
        return False

    monkeypatch.setattr(ControlledServer, "_confirm_version", switch_to_unloaded_version)
    with start_server(tmp_path) as switching:
        switching._state.write(ServingState(version=1))  # It has no lease, so a read waits for the switch.
        async with open_forwarder(monkeypatch, [switching], servers[1:]) as forwarder:
            result = await forwarder.forward_batch(create_batch([Request(b"user-1")]), None, is_own_shard=False)
    assert [decode_status(response)[0] for response in result.responses] == [200]
