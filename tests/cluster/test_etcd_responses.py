"""Responses of etcd that the client must not pass on, and requests that must not cost a connection."""

import asyncio
import base64
import contextlib

import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from coengage.core.errors import UnavailableError
from coengage.core.identity import process_membership
from coengage.etcd.checksums import DamagedValueError
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.etcd.messages import decode_txn
from coengage.roles.storage.etcd_wal import list_log_files
from tests.support.cluster_storage import StorageCluster, restore_old_disk, save_disk
from tests.support.waiting import wait_until_async


@pytest.fixture(scope="module")
def single_node(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("storage"), node_count=1) as cluster:
        yield cluster


@pytest.mark.parametrize("field", ["create_revision", "mod_revision", "version"])
def test_any_flipped_bit_in_the_offset_of_a_descriptor_is_detected(field):
    def decode_item(item):
        response = {"succeeded": True, "responses": [{"response_range": {"kvs": [item]}}]}
        return decode_txn(response, [Range("/key", keys_only=True)], [], 0).ranges[0].items[0]

    item = {"key": base64.b64encode(b"/key"), "create_revision": 1025, "mod_revision": 1025, "version": 1}
    assert decode_item(item).mod_revision == 1025
    for bit_index in range(63):
        with pytest.raises(DamagedValueError):
            decode_item(item | {field: item[field] ^ 1 << bit_index})


async def test_process_restarts_if_etcd_lacks_a_revision_that_it_has_seen(single_node, monkeypatch):
    monkeypatch.setattr(process_membership, "is_restart_requested", asyncio.Event())
    save_disk(single_node, 0)
    async with EtcdClient(single_node.config) as client:
        for _ in range(100):
            await client.put("/key", b"", timeout=30)
        single_node.kill_node(0)
        restore_old_disk(single_node.get_data_directory(0))
        single_node.start_node(0)
        single_node.wait_until_ready()
        with pytest.raises(UnavailableError, match="must restart"):
            await client.get("/key", timeout=30)
    assert process_membership.is_restart_requested.is_set()


async def test_sole_member_has_logged_each_acknowledged_write(single_node):
    """The unexecuted branch makes an entry slow to log and quick to apply."""
    (process,) = psutil.Process(single_node.nodes[0].process.pid).children()
    (log_path,) = list_log_files(single_node.get_data_directory(0) / "etcd")
    async with EtcdClient(single_node.config) as client:

        async def read_applied_index():
            return int((await client.call("maintenance/status", {}, timeout=30))["raftIndex"])

        for index in range(10):
            value, first_index = b"acknowledged value %d" % index, await read_applied_index()
            is_absent = Compare("/absent", "version", "==", 0)
            await client.txn([is_absent], [Put("/key", value)], [Range("/" * 4_000_000)], idempotent=True, timeout=30)
            process.suspend()
            try:
                is_logged = value in log_path.read_bytes()
            finally:
                process.resume()
            assert is_logged
            assert await read_applied_index() >= first_index + 2  # Only a later entry proves the sync.


async def test_reads_that_time_out_keep_their_connection(etcd_config, first_port):
    client_ports, may_respond = [], asyncio.Event()

    async def handle_request(request):
        client_ports.append(request.transport.get_extra_info("peername")[1])
        await may_respond.wait()
        return web.json_response({})

    async def has_received_request():
        return bool(client_ports)

    async def is_idle():
        return not client._session.connector._acquired

    async with (
        RawTestServer(handle_request, port=first_port + 1),
        EtcdClient(etcd_config, [f"127.0.0.1:{first_port}"]) as client,
    ):
        call = asyncio.create_task(client.call("maintenance/status", {}, timeout=60))
        await wait_until_async(has_received_request, "the first request")
        call.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await call
        may_respond.set()
        await wait_until_async(is_idle, "the end of the cancelled requests")
        earlier_ports = list(client_ports)
        await client.call("maintenance/status", {}, timeout=60)
        assert client_ports[len(earlier_ports)] in earlier_ports
