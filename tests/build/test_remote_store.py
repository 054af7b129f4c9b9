import asyncio
from dataclasses import replace

import numpy as np
import pytest

from coengage.build.executor import RowFiles, encode_output
from coengage.build.executors.file_exchange import FileExchange
from coengage.build.executors.remote_store import RemoteStore
from coengage.config import Config, parse_config
from coengage.core.errors import UnavailableError
from coengage.core.row_gather import copy_rows
from coengage.core.rows import Rows
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.files.store import FileStore


@pytest.mark.parametrize("missing_bytes", [0, 1])
async def test_row_files_are_cached_only_within_the_limit(tmp_path, first_port, missing_bytes):
    config = parse_config({"node": {"port": first_port}})
    file, chunks = encode_output("build", "rows", Rows.from_buffers([b"first", b"second"])._asdict())
    file = replace(file, addresses=(config.node.address,))
    async with FileClient(Config()) as client:
        exchange = FileExchange(client, FileStore(tmp_path / "reader", 0, {}), None, file.size - missing_bytes)
        store = RemoteStore(exchange, "build")
        async with FileService(config, tmp_path / "holder"):
            await client.put(config.node.address, file, chunks, sync=False)
            await asyncio.to_thread(store.cache_files, [file])

        read = asyncio.to_thread(store.read_rows, RowFiles([file]), np.array([1]), np.array([1]))
        if missing_bytes:
            with pytest.raises(UnavailableError):
                await read
        else:
            assert copy_rows(await read).get_row(0) == b"second"
            await asyncio.to_thread(store.cache_files, [file])  # The holder has stopped, so a download would fail.
            assert store.network_bytes == file.size


async def test_rows_of_interleaved_local_and_remote_files_keep_their_order(tmp_path, first_port):
    config, own_address = parse_config({"node": {"port": first_port}}), f"127.0.0.1:{first_port + 1}"
    holder_lists = [(config.node.address,), (own_address, config.node.address), (config.node.address, own_address)]
    async with FileClient(Config()) as client, FileService(config, tmp_path / "holder"):
        store, files = RemoteStore(FileExchange(client, FileStore(tmp_path / "own", 0, {}), own_address), "build"), []
        for index, addresses in enumerate(holder_lists * 4):
            rows = Rows.from_buffers([f"{index}-{row}".encode() for row in range(4)])
            file, chunks = encode_output("build", f"rows/{index}", rows._asdict())
            files.append(replace(file, addresses=addresses))
            await client.put(config.node.address, file, chunks, sync=False)
            if own_address in addresses and index != 5:  # The missing copy must be downloaded.
                store.exchange.disk.write(file.name, chunks, sync=False)
        row_counts = np.arange(12) % 4
        selection = [(index, 3 - row) for index, count in enumerate(row_counts) for row in range(count)]
        ranges = await asyncio.to_thread(store.read_rows, RowFiles(files), row_counts, np.array(selection)[:, 1])
    assert copy_rows(ranges).to_arrow().to_pylist() == [f"{index}-{row}".encode() for index, row in selection]


async def test_worker_caches_the_files_that_fit(tmp_path, first_port):
    config, files = parse_config({"node": {"port": first_port}}), []
    async with FileClient(Config()) as client, FileService(config, tmp_path / "holder"):
        for index in range(5):
            file, chunks = encode_output("build", f"rows/{index}", Rows.from_buffers([b"row"])._asdict())
            await client.put(config.node.address, file, chunks, sync=False)
            files.append(replace(file, addresses=(config.node.address,)))
        exchange = FileExchange(client, FileStore(tmp_path / "reader", 0, {}), None, 4 * file.size - 1)
        await asyncio.to_thread(RemoteStore(exchange, "build").cache_files, files)
    assert len(exchange.cached_names) == 3 and exchange.disk.list_files().keys() == exchange.cached_names
