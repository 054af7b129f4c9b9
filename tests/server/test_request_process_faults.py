"""Real request processes that hang, lack records, or forward to servers whose lag changes."""

import contextlib

import psutil
import pytest

from coengage.config.serving import ServingConfig
from coengage.roles.server.processes import supervisor
from coengage.roles.server.versions.loaded_version import LoadedVersion
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until

ITEM_TARGETS = ["/v1/recommendations?user_id=user-1", "/v1/similar-items?item_id=item-1", "/v1/explain?user_id=user-1"]


@pytest.fixture(scope="module")
def running_servers(tmp_path_factory):
    manifest = write_graph(generate_graph(seed=1), directory := tmp_path_factory.mktemp("graph"))
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(start_server(tmp_path_factory.mktemp("server"), serving={"processes": count}))
            for count in (1, 2)
        ]
        addresses = tuple(server.config.node.address for server in servers)
        for server in servers:
            server.set_routes({1: [ShardRoute(addresses, addresses)]})
            server.load_version(1, manifest, directory)
        yield servers


@pytest.fixture
def servers(running_servers):
    for server in running_servers:
        server.set_state()
    return running_servers


def read_flag(server, target):
    return server.send_request(target).decode_json()["pool_degraded"]


@pytest.mark.parametrize("target", ITEM_TARGETS)
def test_every_read_of_items_reports_dropped_events(servers, target):
    status = LoadedVersion(servers[0]._pool._versions[1], ServingConfig()).local_shard.live.status
    for status.has_dropped_events in (True, False):
        assert read_flag(servers[0], target) == status.has_dropped_events


@pytest.mark.parametrize("target", ITEM_TARGETS[:2])
def test_lagging_server_forwards_as_soon_as_another_is_current(servers, target):
    """A probe that a busy machine delays beyond its timeout sets the flag, so only most trials must succeed."""
    lagging, other = servers
    lagging.set_state(pool_lag=5)
    flags = []
    for _ in range(20):
        other.set_state(pool_lag=5)
        assert read_flag(lagging, target)
        other.set_state()
        flags.append(read_flag(lagging, target))
        wait_until(lambda: not read_flag(lagging, target), "a forwarded read")
    assert sum(flags) < len(flags) / 2


def test_hung_process_gets_no_connections_and_is_replaced(servers, monkeypatch):
    server = servers[1]
    process = psutil.Process(server.metrics.list_process_ids()[0])
    process.suspend()
    try:
        wait_until(lambda: not server.accepting_flags[0], "the end of the assignments", 15)
        assert [server.send_request(ITEM_TARGETS[0]).status for _ in range(4)] == [200] * 4
        monkeypatch.setattr(supervisor, "_MAX_SILENT_INTERVALS", 5)
    finally:
        process.resume()
    wait_until(lambda: server.accepting_flags[0], "assignments to the resumed process")
    assert process.is_running()
    process.suspend()
    wait_until(lambda: not process.is_running(), "the end of the hung process")
    wait_until(lambda: server.accepting_flags[0], "a replacement", 120)
    assert [server.send_request(ITEM_TARGETS[0]).status for _ in range(4)] == [200] * 4
