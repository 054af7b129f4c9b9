"""CPU cost of file transfers and of small round trips: plain TCP, the HMAC handshake, and mutual TLS.

Both ends run in this process, so each figure is the sum for the sender and the receiver.
"""

import asyncio
import dataclasses
import json
import socket
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from coengage.config import parse_config
from coengage.core.array_file import encode_arrays
from coengage.core.files import describe_file
from coengage.core.rows import Rows
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService
from coengage.transport.peer_transport import PeerTransport
from tests.support.row_queries import create_row_request

ROW_COUNT, ROW_SIZE = 1_000_000, 256
REPLY_SIZE, ROUND_TRIP_COUNT = 16_384, 10_000


class ReplyProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(bytes(REPLY_SIZE))


class RequestProtocol(ReplyProtocol):
    def __init__(self):
        self.received_size, self.finished = 0, asyncio.Event()

    def data_received(self, data):
        self.received_size += len(data)
        if self.received_size == REPLY_SIZE * ROUND_TRIP_COUNT:
            self.finished.set()
        elif self.received_size % REPLY_SIZE == 0:
            self.transport.write(bytes(128))


async def measure_cpu_seconds(run, repeat_count=1):
    started_at = time.process_time()
    for _ in range(repeat_count):
        await run()
    return (time.process_time() - started_at) / repeat_count


async def measure_round_trip(config):
    transport, port = PeerTransport(config), config.node.port + 1
    server = await transport.listen(ReplyProtocol, socket.create_server(("127.0.0.1", port)))
    protocol = await transport.connect(RequestProtocol, "127.0.0.1", port)
    protocol.transport.write(bytes(128))
    seconds = await measure_cpu_seconds(protocol.finished.wait)
    protocol.transport.close()
    server.close()
    return {"round_trip_cpu_us": round(seconds / ROUND_TRIP_COUNT * 1e6, 1)}


async def measure_transfers(config, directory):
    generator = np.random.default_rng(0)
    rows = Rows(np.arange(ROW_COUNT + 1) * ROW_SIZE, generator.integers(256, size=ROW_COUNT * ROW_SIZE, dtype=np.uint8))
    indexes = np.flatnonzero(generator.random(ROW_COUNT) < 0.25)
    chunks = encode_arrays(rows._asdict())
    file = dataclasses.replace(describe_file("rows", chunks), addresses=(config.node.address,))
    async with FileService(config, directory), FileClient(config) as client:
        cases = {
            "put": (lambda: client.put(config.node.address, file, chunks, sync=False), file.size),
            "download": (lambda: client.download(file, directory / "copy", sync=False), file.size),
            "rows": (lambda: client.read_rows([create_row_request(file, indexes)]), len(indexes) * ROW_SIZE),
        }
        results = {}
        for name, (run, size) in cases.items():
            await run()
            results[f"{name}_cpu_s_per_gb"] = round(await measure_cpu_seconds(run, 4) / size * 1e9, 2)
        seconds = await measure_cpu_seconds(lambda: client.read_ranges([(file, 0, 4096)]), 500)
        return results | {"range_cpu_us": round(seconds * 1e6)}


@click.command(help=__doc__)
@click.option("--port", default=8700)
@click.option("--runs", default=3)
def main(port, runs):
    with tempfile.TemporaryDirectory() as name:
        write_credentials(Path(name), [])
        modes = {"plain": {}, "hmac": {"secrets_directory": name}}
        modes["tls"] = modes["hmac"] | {"encrypt_data": True}
        for _ in range(runs):
            for mode, security in modes.items():
                config = parse_config({"node": {"port": port}, "security": security})
                transfers = uvloop.run(measure_transfers(config, Path(name, "files")))
                print(json.dumps({"mode": mode} | transfers | uvloop.run(measure_round_trip(config))), flush=True)


if __name__ == "__main__":
    main()
