"""Single requests to the workers' transfer ports. They raise PeerError, and a cancellation aborts them."""

import asyncio
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from coengage.config import Config
from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, write_atomically
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Buffer
from coengage.transport.files.client import PACED_RECEIVE_BUFFER, CopyError
from coengage.transport.files.store import RowQuery, verify_chunks
from coengage.transport.hedging import PeerError
from coengage.transport.peer_transport import PeerTransport
from coengage.transport.transfers.connection import Connection
from coengage.transport.transfers.protocol import (
    PORT_OFFSET,
    ReadFile,
    ReadRows,
    Request,
    Response,
    WriteFile,
    decode_rows,
)

Result = TypeVar("Result")

_MAX_THREAD_COUNT = 4096
_PACED_NICENESS = 10  # Per thread on Linux.


@dataclass(eq=False)
class Meter:
    """Measures one request's progress."""

    connection: Connection | None = None  # While the request runs.
    counted_bytes: int = 0  # Of `connection`.
    pending_bytes: int = 0

    def set_connection(self, connection: Connection | None) -> None:
        self.pending_bytes = self.take_new_bytes()
        self.connection, self.counted_bytes = connection, connection.count_transferred_bytes() if connection else 0

    def take_new_bytes(self) -> int:
        """Return the bytes that were transferred since the last call."""
        total = max(self.connection.count_transferred_bytes() if self.connection else 0, self.counted_bytes)
        new_bytes = self.pending_bytes + total - self.counted_bytes
        self.counted_bytes, self.pending_bytes = total, 0
        return new_bytes


def _send_request(connection: Connection, request: Request, chunks: Sequence[Buffer] = ()) -> int:
    """Return the size of the response's body."""
    with connection.combine_packets():
        connection.send_message(request)
        for chunk in filter(len, chunks):
            connection.send_bytes(chunk)
    response: Response = connection.receive_message(Response)
    if response.error is not None:
        raise CopyError(response.error)
    return response.size


class TransferClient:
    def __init__(self, config: Config, timeout: float = 10.0, *, is_paced: bool = False) -> None:
        """A request fails after `timeout` seconds without progress."""
        self._is_paced, niceness = is_paced, _PACED_NICENESS if is_paced else 0
        self._transport, self._timeout = PeerTransport(config), timeout
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "transfer-client", os.nice, (niceness,))
        self._idle_connections: dict[str, list[Connection]] = defaultdict(list)

    def close(self) -> None:
        """Close the idle connections. Running requests end with their cancellation."""
        for connections in self._idle_connections.values():
            while connections:
                connections.pop().close()

    async def read_rows(self, address: str, meter: Meter, queries: Sequence[RowQuery]) -> list[RowRanges]:
        def receive_rows(connection: Connection) -> list[RowRanges]:
            body = connection.receive_bytes(_send_request(connection, ReadRows(queries)))
            return decode_rows(body, [len(query.rows) for query in queries])

        return await self._run_request(address, meter, receive_rows)

    async def download_file(
        self,
        address: str,
        meter: Meter,
        file: FileReference,
        path: Path,
        *,
        sync: bool = False,
        track_blocks: Callable[[Iterable[memoryview]], Iterable[memoryview]] = iter,
    ) -> None:
        """Replace `path` with a verified copy of `file`. Its blocks pass through `track_blocks`, in a thread."""

        def receive_file(connection: Connection) -> None:
            blocks = connection.receive_blocks(_send_request(connection, ReadFile(file.name)))
            write_atomically(path, verify_chunks(track_blocks(blocks), file), sync=sync)

        await self._run_request(address, meter, receive_file)

    async def upload_file(self, address: str, meter: Meter, file: FileReference, chunks: Sequence[Buffer]) -> None:
        """Store `chunks`, which the receiver verifies against `file`."""
        await self._run_request(address, meter, lambda connection: _send_request(connection, WriteFile(file), chunks))

    async def _run_request(self, address: str, meter: Meter, run: Callable[[Connection], Result]) -> Result:
        def connect_and_run(connection: Connection) -> Result:
            connection.connect(self._transport, host, port)
            return run(connection)

        host, _, file_port = address.rpartition(":")
        port = int(file_port) + PORT_OFFSET
        try:
            while idle_connections := self._idle_connections[address]:
                try:
                    return await self._run_in_thread(address, idle_connections.pop(), meter, run)
                except TimeoutError:
                    raise
                except OSError:  # The peer may have restarted, or closed the idle connection.
                    continue
            tcp_socket = socket.socket()
            if self._is_paced:
                tcp_socket.setsockopt(*PACED_RECEIVE_BUFFER)
            return await self._run_in_thread(address, Connection(tcp_socket, self._timeout), meter, connect_and_run)
        except (CopyError, CorruptFileError) as error:
            raise CopyError(f"worker {address}: {error}") from error
        except OSError as error:
            raise PeerError(f"transfer port {host}:{port}: {error}") from error

    async def _run_in_thread(
        self, address: str, connection: Connection, meter: Meter, run: Callable[[Connection], Result]
    ) -> Result:
        def close_connection(thread: asyncio.Future[Result]) -> None:
            thread.exception()  # Marks it as retrieved.
            connection.close()

        meter.set_connection(connection)
        thread = asyncio.get_running_loop().run_in_executor(self._executor, run, connection)
        try:
            await asyncio.wait([thread])
            result = thread.result()
        except BaseException:
            connection.abort()
            thread.add_done_callback(close_connection)
            raise
        finally:
            meter.set_connection(None)
        self._idle_connections[address].append(connection)
        return result
