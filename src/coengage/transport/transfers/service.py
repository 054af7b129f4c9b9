"""A worker's transfer port, with one thread per connection."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, pairwise
from typing import NoReturn, Self

import msgspec
import numpy as np

from coengage.config import Config
from coengage.core.array_file import map_file
from coengage.core.errors import CoengageError
from coengage.core.files import FileReference, write_atomically
from coengage.core.row_gather import copy_rows
from coengage.core.rows import Buffer, compute_offsets
from coengage.core.tasks import cancel_tasks
from coengage.transport.addresses import bind_port
from coengage.transport.files.store import FileStore, RowQuery, verify_chunks
from coengage.transport.peer_transport import PeerTransport
from coengage.transport.security import resolve_bind_address
from coengage.transport.transfers.connection import BLOCK_SIZE, Connection, load_kernel
from coengage.transport.transfers.protocol import PORT_OFFSET, ReadFile, ReadRows, Request, Response

_MAX_CONNECTION_COUNT = 4096  # Further connections wait for a thread.
_IDLE_TIMEOUT = 60.0
_ACCEPT_RETRY_DELAY = 0.1
_MIN_MEASURED_SECONDS = 0.5  # A shorter interval could measure a burst.


class TransferService:
    """Serves `store` inside `async with`. The node must have joined its cluster, whose files `store` then holds."""

    def __init__(self, config: Config, store: FileStore) -> None:
        self._config, self._store = config, store
        self._transport = PeerTransport(config)
        self._executor = ThreadPoolExecutor(_MAX_CONNECTION_COUNT, "transfer-service")
        self._connections: dict[asyncio.Future[None], Connection] = {}
        self._unmeasured_bytes = 0  # The connections' transferred bytes, plus this, are those since `_measured_at`.
        self._measured_at, self._peak_rate = time.monotonic(), 0.0

    async def __aenter__(self) -> Self:
        if self._transport.server_context:
            await asyncio.to_thread(load_kernel)
        self._listener = bind_port(resolve_bind_address(self._config), self._config.node.port + PORT_OFFSET)
        self._listener.listen(_MAX_CONNECTION_COUNT)
        self._listener.setblocking(False)
        self._accept_task = asyncio.create_task(self._accept_connections())
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks(self._accept_task)
        self._listener.close()
        for connection in self._connections.values():
            connection.abort()
        self._executor.shutdown(wait=False)

    def measure_rates(self) -> tuple[float, float]:
        """Return the bytes per second since the last call, and the highest such rate."""
        byte_count = sum(connection.count_transferred_bytes() for connection in self._connections.values())
        start_time, self._measured_at = self._measured_at, time.monotonic()
        rate = (byte_count + self._unmeasured_bytes) / max(self._measured_at - start_time, _MIN_MEASURED_SECONDS)
        self._unmeasured_bytes, self._peak_rate = -byte_count, max(self._peak_rate, rate)
        return rate, self._peak_rate

    async def _accept_connections(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        while True:
            try:
                self._start_thread((await loop.sock_accept(self._listener))[0])
            except OSError:  # Such as a shortage of descriptors.
                await asyncio.sleep(_ACCEPT_RETRY_DELAY)

    def _start_thread(self, tcp_socket: socket.socket) -> None:
        connection = Connection(tcp_socket, _IDLE_TIMEOUT)
        thread = asyncio.get_running_loop().run_in_executor(self._executor, self._serve_connection, connection)
        self._connections[thread] = connection
        thread.add_done_callback(self._close_connection)

    def _close_connection(self, thread: asyncio.Future[None]) -> None:
        connection = self._connections.pop(thread)
        self._unmeasured_bytes += connection.count_transferred_bytes()
        connection.close()

    def _serve_connection(self, connection: Connection) -> None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            connection.accept(self._transport)
            while self._answer_request(connection, connection.receive_message(Request)):
                pass

    def _answer_request(self, connection: Connection, request: Request) -> bool:
        """Return whether the request has succeeded."""
        size = 0
        blocks: Iterable[Buffer] = ()
        try:
            if isinstance(request, ReadRows):
                size, blocks = self._gather_rows(request.queries)
            elif isinstance(request, ReadFile):
                content = map_file(self._store.get_path(request.name))
                size, blocks = len(content), [content]
            else:
                self._receive_file(connection, request.file)
        except (CoengageError, OSError) as error:
            connection.send_message(Response(error=str(error)))
            return False
        with connection.combine_packets():
            connection.send_message(Response(size))
            for block in blocks:
                connection.send_bytes(block)
        return True

    def _gather_rows(self, queries: Sequence[RowQuery]) -> tuple[int, Iterator[Buffer]]:
        """Return the response's size and its blocks, which are gathered on demand so that memory stays bounded."""
        rows = self._store.locate_rows(queries)
        lengths, offsets = rows.lengths.astype(np.uint32), compute_offsets(rows.lengths)
        starts = np.searchsorted(offsets, np.arange(0, offsets[-1], BLOCK_SIZE))
        blocks = (copy_rows(rows.select(slice(*bounds))).data.data for bounds in pairwise([*starts, len(lengths)]))
        return lengths.nbytes + int(offsets[-1]), filter(len, chain([lengths.data], blocks))

    def _receive_file(self, connection: Connection, file: FileReference) -> None:
        def iterate_blocks() -> Iterator[Buffer]:
            yield from verify_chunks(connection.receive_blocks(file.size), file)
            self._store.check_upload(file.name)

        self._store.check_upload(file.name)
        with self._store.claim_space(file.name, file.size):
            write_atomically(self._store.get_path(file.name), iterate_blocks(), sync=False)
