"""The throughput of the transfer port with TLS, with and without its kernel, beside threads that hold the GIL.

Both ends run in this process. Usage: taskset -c 0-3 python journal/experiments/tls_receivers.py PORT
"""

import asyncio
import contextlib
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np

from coengage.build.executor import encode_output
from coengage.config import parse_config
from coengage.core.rows import Rows
from coengage.transport.credentials import write_credentials
from coengage.transport.files.store import FileStore, RowQuery, encode_listing
from coengage.transport.transfers import connection
from coengage.transport.transfers.client import Meter, TransferClient
from coengage.transport.transfers.service import TransferService

ROW_SIZE, ROW_COUNT, CONNECTION_COUNT, REQUEST_COUNT = 256, 16_384, 8, 10


def hold_gil(is_finished):
    values = np.ones(20_000)
    while not is_finished.is_set():
        for _ in range(3000):
            pass
        np.sort(values)


async def measure_rate(config, store, query, busy_thread_count):
    async def read_rows():
        for _ in range(REQUEST_COUNT):
            await client.read_rows(config.node.address, Meter(), [query])

    async with TransferService(config, store):
        is_finished, start_time = threading.Event(), time.monotonic()
        for _ in range(busy_thread_count):
            threading.Thread(target=hold_gil, args=[is_finished]).start()
        with contextlib.closing(TransferClient(config)) as client:
            await asyncio.gather(*(read_rows() for _ in range(CONNECTION_COUNT)))
        is_finished.set()
        return ROW_SIZE * ROW_COUNT * CONNECTION_COUNT * REQUEST_COUNT / (time.monotonic() - start_time) / 1e6


async def main(directory):
    write_credentials(directory / "secrets", ["localhost"])
    security = {"secrets_directory": directory / "secrets", "encrypt_data": True}
    config, store = (
        parse_config({"node": {"port": int(sys.argv[1])}, "security": security}),
        FileStore(directory, 0, {}),
    )
    file, chunks = encode_output("build", "rows", Rows.from_buffers([bytes(ROW_SIZE)] * ROW_COUNT)._asdict())
    store.write(file.name, chunks, sync=False)
    row_counts, rows = np.array([ROW_COUNT], np.uint32), np.arange(ROW_COUNT, dtype=np.uint32)
    query = RowQuery(encode_listing([file]), row_counts.data, rows.data)
    for busy_thread_count in 0, 0, 3, 0, 3, 0, 3:
        kernel_rate = await measure_rate(config, store, query, busy_thread_count)
        with patch.object(connection, "capture_session", lambda create_session: (create_session(), 0)):
            python_rate = await measure_rate(config, store, query, busy_thread_count)
        print(f"{busy_thread_count=}: {kernel_rate:.0f} MB/s with the kernel, {python_rate:.0f} without")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(main(Path(name)))
