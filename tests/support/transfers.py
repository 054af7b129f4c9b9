"""Workers' transfer ports and exchanges, without a cluster."""

import contextlib
from dataclasses import replace

from coengage.build.executor import encode_output
from coengage.build.executors.file_exchange import FileExchange
from coengage.config import Config, parse_config
from coengage.core.rows import Rows
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore
from coengage.transport.transfers.client import TransferClient
from coengage.transport.transfers.service import TransferService


@contextlib.asynccontextmanager
async def start_holder(directory, port, security=None):
    """Yield the address and the store of a worker that serves transfers."""
    config, store = parse_config({"node": {"port": port}, "security": security or {}}), FileStore(directory, 0, {})
    async with TransferService(config, store):
        yield config.node.address, store


@contextlib.asynccontextmanager
async def open_exchange(directory, peers, address=None, **options):
    async with FileClient(Config()) as client:
        with contextlib.closing(TransferClient(Config(), timeout=3600)) as transfers:
            exchange = FileExchange(client, transfers, FileStore(directory, 0, {}), address, **options)
            exchange.set_peers(dict.fromkeys(peers), peers)
            yield exchange


def write_row_file(stores, name, rows, addresses=()):
    file, chunks = encode_output("build", name, Rows.from_buffers(rows)._asdict())
    for store in stores:
        store.write(file.name, chunks, sync=False)
    return replace(file, addresses=tuple(addresses))
