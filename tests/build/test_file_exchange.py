import asyncio
import socket
from dataclasses import replace

import numpy as np
import pytest

from coengage.build.executor import RowFiles, encode_output
from coengage.build.executors.file_exchange import FileExchange, UnreadableFileError
from coengage.build.executors.remote_store import RemoteStore
from coengage.config import Config, parse_config
from coengage.core.errors import UnavailableError
from coengage.core.row_gather import copy_rows
from coengage.core.rows import Rows
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.files.store import FileStore
from tests.support.row_queries import create_row_request

FILE, CHUNKS = encode_output("build", "rows", Rows.from_buffers([b"first", b"second"])._asdict())


@pytest.fixture
async def exchange(tmp_path):
    async with FileClient(Config(), hedge_delay=3600, timeout=3600) as client:
        yield FileExchange(client, FileStore(tmp_path / "reader", 0, {}), None)


@pytest.fixture
async def file(exchange, tmp_path, first_port):
    """A file whose first holder accepts connections, but never answers."""
    config = parse_config({"node": {"port": first_port}})
    addresses = f"127.0.0.1:{first_port + 1}", config.node.address
    exchange.peers.set_peers(addresses, addresses)
    with socket.create_server(("127.0.0.1", first_port + 1)):
        async with FileService(config, tmp_path / "holder"):
            await exchange.upload_copies(FILE, CHUNKS, addresses[1:], 1)
            yield replace(FILE, addresses=addresses)


async def test_pending_reads_report_a_stalled_peer_and_leave_it_once_it_is_quarantined(exchange, file):
    exchange.peers.report_slow_peers(exchange.client.received_bytes)
    reads = asyncio.gather(exchange.read_rows([create_row_request(file, [1])]), exchange.download_file(file))
    for expected in {}, {file.addresses[0]: 0}:
        await asyncio.sleep(0.3)
        assert exchange.peers.report_slow_peers(exchange.client.received_bytes) == expected
    exchange.peers.set_peers(file.addresses, file.addresses[1:])
    [rows], _ = await asyncio.wait_for(reads, 60)
    assert copy_rows(rows).get_row(0) == b"second"
    assert exchange.disk.open_rows(file.name, file.checksum).get_row(0) == b"first"


async def test_quarantined_peer_is_read_if_no_other_has_the_file(exchange, file, first_port):
    file = replace(file, addresses=(f"127.0.0.1:{first_port + 2}", file.addresses[1]))
    exchange.peers.set_peers(file.addresses, file.addresses[:1])
    [rows] = await exchange.read_rows([create_row_request(file, [0])])
    assert copy_rows(rows).get_row(0) == b"first"
    with pytest.raises(UnreadableFileError):
        await exchange.download_file(replace(file, name="build/missing"))


async def test_cancellation_ends_a_pending_transfer(exchange, file):
    store = RemoteStore(exchange, "build")
    asyncio.get_running_loop().call_later(0.1, store.cancellation.set_result, None)
    with pytest.raises(UnavailableError, match="stage has ended"):
        await asyncio.to_thread(store.read_rows, RowFiles([file]), np.array([1]), np.array([1]))
