import asyncio
import pickle
import socket
from dataclasses import replace

import numpy as np
import pytest

from coengage.build.executor import RowFiles, encode_output
from coengage.build.executors.file_exchange import UnreadableFileError
from coengage.build.executors.remote_store import RemoteStore
from coengage.build.executors.transfer_queue import TransferQueue
from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.core.row_gather import copy_rows
from coengage.transport.files.service import FileService
from coengage.transport.transfers.protocol import PORT_OFFSET
from tests.support.transfers import open_exchange, start_holder, write_row_file

ROWS = [b"first", b"second"]
ARRAYS = {"number": np.array([7])}
OWN_ADDRESS = "127.0.0.1:1"  # Nothing connects to it.


@pytest.fixture
async def holder(tmp_path, first_port):
    async with start_holder(tmp_path / "holder", first_port) as holder:
        yield holder


@pytest.fixture
def silent_address(first_port):
    """A worker that accepts connections, but never answers."""
    with socket.create_server(("127.0.0.1", first_port + 4 + PORT_OFFSET)):
        yield f"127.0.0.1:{first_port + 4}"


async def read_second_row(store, file):
    rows = await asyncio.to_thread(store.read_rows, RowFiles([file]), np.array([1]), np.array([1]))
    return copy_rows(rows).get_row(0)


async def test_copies_go_to_another_zone(tmp_path, holder, first_port):
    async with (
        start_holder(tmp_path / "remote", first_port + 4) as (remote_address, _),
        open_exchange(tmp_path / "writer", [], OWN_ADDRESS) as exchange,
    ):
        zones = {OWN_ADDRESS: "a", holder[0]: "a", remote_address: "b"}
        exchange.set_peers(zones, zones)
        for index in range(10):
            file, chunks = encode_output("build", f"file-{index}", ARRAYS)
            copied = await exchange.add_copies(replace(file, addresses=(OWN_ADDRESS,)), chunks, 2)
            assert copied.addresses == (OWN_ADDRESS, remote_address)


async def test_rows_of_interleaved_local_and_remote_files_keep_their_order(tmp_path, holder):
    (address, disk), files = holder, []
    async with open_exchange(tmp_path / "own", [address], OWN_ADDRESS) as exchange:
        for index, addresses in enumerate([(address,), (OWN_ADDRESS, address), (address, OWN_ADDRESS)] * 4):
            is_local = OWN_ADDRESS in addresses and index != 5  # The missing copy must be downloaded.
            rows = [f"{index}-{row}".encode() for row in range(4)]
            files.append(write_row_file([disk] + [exchange.disk] * is_local, f"rows/{index}", rows, addresses))
        row_counts, store = np.arange(12) % 4, RemoteStore(exchange, "build")
        selection = [(index, 3 - row) for index, count in enumerate(row_counts) for row in range(count)]
        ranges = await asyncio.to_thread(store.read_rows, RowFiles(files), row_counts, np.array(selection)[:, 1])
    assert copy_rows(ranges).to_arrow().to_pylist() == [f"{index}-{row}".encode() for index, row in selection]


async def test_download_and_row_read_leave_a_silent_worker(tmp_path, holder, silent_address):
    addresses = silent_address, holder[0]
    file = write_row_file([holder[1]], "rows", ROWS, addresses)
    async with open_exchange(tmp_path / "reader", addresses, reads=TransferQueue(hedge_delay=0.2)) as exchange:
        store = RemoteStore(exchange, "build")
        assert (await asyncio.to_thread(store.read_arrays, file))["data"].tobytes() == b"firstsecond"
        assert await read_second_row(store, file) == b"second"


async def test_file_that_the_workers_lack_is_downloaded_from_a_server(tmp_path, holder, first_port):
    config = parse_config({"node": {"port": first_port + 4}})
    async with FileService(config, tmp_path / "server") as server, open_exchange(tmp_path, [holder[0]]) as exchange:
        file = write_row_file([server.store], "rows", ROWS, [holder[0], config.node.address])
        await exchange.download_file(file)
        assert exchange.disk.open_rows(file.name, file.checksum).get_row(0) == b"first"
        with pytest.raises(UnreadableFileError):
            await exchange.download_file(replace(file, name="build/missing"))


async def test_result_names_the_second_copies(tmp_path, holder, silent_address):
    address, disk = holder
    async with open_exchange(tmp_path / "own", [silent_address, address], OWN_ADDRESS) as exchange:
        store = RemoteStore(exchange, "build")
        files = [await asyncio.to_thread(store.write_arrays, f"numbers/{index}", ARRAYS) for index in range(8)]
        result = pickle.loads(await asyncio.to_thread(store.pickle_value, {"files": files}))
    assert result["files"] == [replace(file, addresses=(OWN_ADDRESS, address)) for file in files]
    assert list(store.files.values()) == result["files"] and disk.list_files() == exchange.disk.list_files()


async def test_file_keeps_one_copy_once_the_only_peer_is_unresponsive(tmp_path, silent_address):
    async with open_exchange(tmp_path, [silent_address], OWN_ADDRESS) as exchange:
        store = RemoteStore(exchange, "build")
        file = await asyncio.to_thread(store.write_arrays, "number", ARRAYS)
        asyncio.get_running_loop().call_later(0.1, exchange.set_peers, {}, [])
        assert pickle.loads(await asyncio.to_thread(store.pickle_value, file)).addresses == (OWN_ADDRESS,)


async def test_cancellation_ends_a_pending_transfer(tmp_path, silent_address):
    async with open_exchange(tmp_path, [silent_address]) as exchange:
        store = RemoteStore(exchange, "build")
        asyncio.get_running_loop().call_later(0.1, store.cancellation.set_result, None)
        with pytest.raises(UnavailableError, match="stage has ended"):
            await read_second_row(store, write_row_file([], "rows", ROWS, [silent_address]))


async def test_single_read_keeps_only_a_copy_that_existed(tmp_path, holder):
    file = write_row_file([holder[1]], "rows", ROWS, [holder[0]])
    async with open_exchange(tmp_path / "reader", [holder[0]]) as exchange:
        store = RemoteStore(exchange, "build")
        for expected_names in set(), {file.name}:
            arrays = await asyncio.to_thread(store.read_arrays_once, file)
            assert arrays["data"].tobytes() == b"".join(ROWS) and exchange.disk.list_files().keys() == expected_names
            await asyncio.to_thread(store.read_arrays, file)
