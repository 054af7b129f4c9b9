"""Workers that reach the controller, but not each other."""

import asyncio
import contextlib

import numpy as np
import pytest

from coengage.build.executors.connectivity import select_isolated_workers
from coengage.build.executors.dask_executor import DaskExecutor, FilesLostError
from coengage.etcd.membership import Registration
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.hedging import PeerError
from coengage.transport.peer_transport import PeerTransport
from coengage.transport.transfers import client as transfer_client
from coengage.transport.transfers.protocol import PORT_OFFSET
from tests.support.publication_cluster import cancel_task, create_node_config
from tests.support.workers import start_workers


@pytest.mark.parametrize(
    ("unreachable_peers", "expected_workers"),
    [
        ({"a": "", "b": ""}, ""),
        ({"a": "", "b": "a"}, "a"),
        ({"a": "de", "b": "de", "c": "de", "d": "abc", "e": "abc"}, "de"),
        ({"a": "bd", "b": "ac", "c": "bd", "d": "ac"}, "ac"),
    ],
)
def test_the_largest_side_remains(unreachable_peers, expected_workers):
    assert select_isolated_workers(unreachable_peers) == set(expected_workers)


@pytest.mark.parametrize(
    ("unreachable_peers", "expected_workers"),
    [
        ({"a": "ST", "b": ""}, ""),
        ({"a": "b", "b": "aS"}, "b"),
        ({"a": "b"}, "b"),
        ({"a": "bc", "b": "aST", "c": "aST"}, "bc"),
        ({"a": "bc", "b": "aX", "c": "aX"}, "bc"),
        ({"a": "bc", "b": "aS", "c": "aS"}, "a"),
    ],
)
def test_remaining_workers_reach_servers_and_storage(unreachable_peers, expected_workers):
    assert select_isolated_workers(unreachable_peers, [{"S", "T"}, {"X"}]) == set(expected_workers)


def write_number(store, _, index):
    return store.write_arrays(f"numbers/{index}", {"number": np.array([index + 1])})


def sum_numbers(store, files, _):
    return sum(int(store.read_arrays(file)["number"][0]) for file in files)


def run_shuffle(executor):
    return executor.run_stage("sum", sum_numbers, executor.run_stage("write", write_number, None, 2), 1)


async def test_restart_uses_one_side_until_the_partition_ends(etcd_config, etcd, tmp_path, first_port, monkeypatch):
    def send_request(client, method, address, *arguments, **options):
        if {client._own_address, address} in (separated_workers, separated_from_server):
            raise PeerError(f"{address} is unreachable")
        return original_request(client, method, address, *arguments, **options)

    def connect_transfer(connection, transport, host, port):
        if {transport.own_address, f"{host}:{port - PORT_OFFSET}"} == separated_workers:
            raise ConnectionRefusedError
        original_connect(connection, transport, host, port)

    def create_transport(config):
        transport = PeerTransport(config)
        transport.own_address = config.node.address
        return transport

    async def run_build(build_id):
        await scheduler.wait_for_workers()
        return await DaskExecutor(scheduler, build_id, lambda _: None).run_build(run_shuffle)

    names, original_request = ("controller", "server", "first", "second"), FileClient._request
    original_connect = transfer_client.Connection.connect
    controller, server, *workers = (
        create_node_config(etcd_config, tmp_path, name, first_port + 10 * index) for index, name in enumerate(names)
    )
    separated_workers = {worker.node.address for worker in workers}
    faulty_worker = max(separated_workers)  # Without the server, a tie removes the lowest address.
    separated_from_server = {faulty_worker, server.node.address}
    monkeypatch.setattr(FileClient, "_request", send_request)
    monkeypatch.setattr(transfer_client.Connection, "connect", connect_transfer)
    monkeypatch.setattr(transfer_client, "PeerTransport", create_transport)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(200):
        scheduler, _ = await start_workers(stack, controller, workers, etcd, monkeypatch)
        await stack.enter_async_context(FileService(server, tmp_path / "server"))
        registration = Registration(etcd, server, "server")
        stack.push_async_callback(cancel_task, asyncio.create_task(registration.run()))
        await registration.is_registered.wait()
        with pytest.raises(FilesLostError):
            await run_build("first")
        assert await run_build("second") == [3] and scheduler.isolated_workers == {faulty_worker}
        separated_workers.clear()
        assert await run_build("third") == [3] and not scheduler.isolated_workers
