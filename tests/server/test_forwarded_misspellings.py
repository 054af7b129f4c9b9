"""A refused request doesn't affect the others that a lagging server forwards with it."""

from unittest.mock import AsyncMock

from coengage.live.writer import LiveWriter
from coengage.roles.server.versions.loaded_version import LoadedVersion
from coengage.roles.server.versions.routes import ShardRoute
from tests.support.attribute_reference import create_attributes
from tests.support.http_socket import HttpSocket, encode_request
from tests.support.request_processes import start_server
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until


def test_misspelled_attribute_does_not_degrade_the_rest_of_its_batch(tmp_path):
    manifest = write_graph(generate_graph(seed=1), tmp_path)
    attributes = create_attributes({"item-1": {"in_stock": ["no"]}})
    targets = [f"/v1/recommendations?user_id=user-1&exclude_filter={name}:no" for name in ("in_stock", "In-Stock")] * 4
    with start_server(tmp_path / "lagging") as lagging, start_server(tmp_path / "current") as current:
        addresses = lagging.config.node.address, current.config.node.address
        for server in lagging, current:
            server._pool.load_version = load_version = AsyncMock(wraps=server._pool.load_version)
            server.set_routes({1: [ShardRoute(addresses, addresses)]})
            server.load_version(1, manifest, tmp_path)
            shard = LoadedVersion(*load_version.call_args.args, server.config.serving).local_shard
            LiveWriter(shard, {}).prepare_attributes(attributes)()
        lagging.set_state(pool_lag=1.1)
        current.set_state()

        def has_current_responses():
            with HttpSocket(lagging.port) as connection:
                connection.send_bytes(b"".join(map(encode_request, targets)))
                responses = [connection.read_response() for _ in targets]
            assert [response.status for response in responses] == [200, 400] * 4
            return not any(response.decode_json()["pool_degraded"] for response in responses[::2])

        wait_until(has_current_responses, "the answers of the current server")
