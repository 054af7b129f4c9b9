"""The file service's client. Reads are hedged across the copies of a file."""

import asyncio
import contextlib
import dataclasses
import errno
import functools
import io
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeAlias, TypeVar

import aiohttp
import msgspec
import numpy as np

from coengage.config import Config
from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.core.files import FileReference, compute_checksum
from coengage.core.rows import Buffer
from coengage.transport.files.protocol import BLOCK_SIZE, iterate_chunks, receive_file
from coengage.transport.files.store import UNKNOWN_SIZE
from coengage.transport.hedging import PeerError, Progress, run_hedged
from coengage.transport.peer_session import create_peer_session

Result = TypeVar("Result")
# Returns one result for each of the given request indexes, from one address.
_Fetch: TypeAlias = Callable[[str, list[int], Progress], Awaitable[list[Result]]]
_Download: TypeAlias = Callable[[Progress], Awaitable[None]]
_Pace: TypeAlias = Callable[[int], Awaitable[None]]

_MAX_INLINE_BYTES = 1 << 20  # aiohttp expects larger request bodies as streams.
_BULK_HEDGE_DELAY = 1.0
_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO)
_SLOW_PEER_SECONDS = 5.0  # How long a slow or failed peer is tried last.
_MIN_BYTES_PER_SECOND = 5e6  # Extends the timeout of requests that are silent while the peer processes a whole file.
# Linux would grow the buffer to tens of MB, and a paced file would then arrive as one burst ahead of the requests.
PACED_RECEIVE_BUFFER = socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10


class CopyError(PeerError):
    """A node answered, but has no intact copy of a requested file."""


class MissingFileError(CopyError):
    """A node does not have the requested file."""


class FileClient:
    def __init__(
        self, config: Config, *, hedge_delay: float = 0.25, timeout: float = 10.0, pace_download: _Pace | None = None
    ) -> None:
        """`hedge_delay` and `timeout` are seconds without progress. Downloads await `pace_download(byte_count)`."""
        self._pace_download = pace_download
        self._own_address = config.node.address
        self._hedge_delay, self._timeout = hedge_delay, timeout
        self._session = create_peer_session(config, timeout)
        self._slow_until: dict[str, float] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    def avoid_peer(self, address: str) -> None:
        self._slow_until[address] = time.monotonic() + _SLOW_PEER_SECONDS

    async def put(self, address: str, file: FileReference, chunks: Sequence[Buffer], *, sync: bool) -> None:
        """Store `chunks`, which the receiver verifies against `file`. With `sync`, return after its fsync."""
        loop = asyncio.get_running_loop()
        file_timeout = self._get_file_timeout(file)

        async def stream_blocks() -> AsyncIterator[Buffer]:
            for chunk in chunks:
                for start in range(0, len(chunk), BLOCK_SIZE):
                    yield memoryview(chunk)[start : start + BLOCK_SIZE]
                    deadline.reschedule(loop.time() + self._timeout)
            if sync:
                deadline.reschedule(loop.time() + self._timeout + file.size / _MIN_BYTES_PER_SECOND)

        try:
            async with asyncio.timeout(self._timeout) as deadline:
                await self._call(
                    "PUT",
                    address,
                    f"files/{file.name}?checksum={file.checksum}&sync={sync:d}",
                    data=stream_blocks() if file.size > _MAX_INLINE_BYTES else b"".join(chunks),
                    headers={"Content-Length": str(sum(map(len, chunks)))},
                    timeout=file_timeout,
                )
        except TimeoutError as error:
            raise PeerError(f"file service {address}: timeout while sending {file.name}") from error

    async def replicate(self, address: str, file: FileReference, *, sync: bool = True) -> None:
        """Make the node at `address` download `file` from `file.addresses`."""
        body = msgspec.msgpack.encode((file, sync))
        await self._call("PUT", address, "replicas", data=body, timeout=self._get_file_timeout(file))

    async def verify(self, address: str, file: FileReference) -> bool:
        """Return whether the node at `address` has an intact copy of `file`."""
        try:
            checksum = await self._call("GET", address, f"checksums/{file.name}", timeout=self._get_file_timeout(file))
        except MissingFileError:
            return False
        return checksum == file.checksum

    async def list_files(self, address: str, prefix: str = "", *, include_unreadable: bool = False) -> dict[str, int]:
        """Return the size of each file whose name starts with `prefix`. Unreadable entries have UNKNOWN_SIZE."""
        sizes = await self._call("GET", address, "files", params={"prefix": prefix})
        return {name: size for name, size in sizes.items() if include_unreadable or size != UNKNOWN_SIZE}

    async def delete(self, address: str, names: Iterable[str] = (), *, prefix: str | None = None) -> None:
        await self._call("DELETE", address, "files", data=msgspec.msgpack.encode((list(names), prefix)))

    async def read_free_bytes(self, address: str, name: str) -> int:
        """Return the node's `FileStore.get_free_bytes`."""
        return await self._call("GET", address, f"space/{name}")

    async def read_clock(self, address: str) -> list[float]:
        """Return a storage node's `ClockService.report_time`."""
        return await self._call("GET", address, "clock")

    async def read_traffic(self, address: str) -> object:
        """Return the fields of a server's `ServerTraffic`."""
        return await self._call("GET", address, "traffic")

    async def read_health(self, address: str) -> object:
        """Return a storage node's `StorageHealth`, as builtin types."""
        return await self._call("GET", address, "health")

    async def give_up_nodes(self, address: str, node_names: Sequence[str]) -> None:
        """Send `coengage recover` to a storage node."""
        if refusal := await self._call("POST", address, "recovery", data=msgspec.msgpack.encode(node_names)):
            raise InvalidInputError(refusal)

    async def get(self, file: FileReference) -> memoryview:
        """Return the verified content of `file`."""

        async def fetch(address: str, _: list[int], progress: Progress) -> list[memoryview]:
            body = await self._read_body("GET", address, f"files/{file.name}", progress)
            is_small = len(body) <= BLOCK_SIZE
            checksum = compute_checksum([body]) if is_small else await asyncio.to_thread(compute_checksum, [body])
            if checksum != file.checksum:
                raise CorruptFileError(f"{file.name} has {checksum=}, expected {file.checksum}")
            return [body]

        return (await self._fetch_all([file], fetch))[0]

    async def download(
        self, file: FileReference, path: Path, *, sync: bool, other_routes: Mapping[str, _Download] = {}
    ) -> None:
        """Replace `path` with a verified copy of `file`. `other_routes` replace the file services of some addresses."""

        async def receive_response(address: str, progress: Progress) -> None:
            async with self._request("GET", address, f"files/{file.name}") as response:
                if self._pace_download and response.connection and (transport := response.connection.transport):
                    transport.get_extra_info("socket").setsockopt(*PACED_RECEIVE_BUFFER)
                await receive_file(self._track_chunks(response, progress, self._pace_download), file, path, sync=sync)

        async def fetch(address: str, _: list[int], progress: Progress) -> list[None]:
            try:
                await other_routes.get(address, functools.partial(receive_response, address))(progress)
            except PeerError as error:
                if isinstance(cause := error.__cause__, OSError) and cause.errno in _DISK_ERRORS:
                    raise PeerError(f"{self._own_address} cannot write {file.name}: {cause.strerror}") from cause
                raise
            return [None]

        await self._fetch_all([file], fetch, _BULK_HEDGE_DELAY if other_routes else None)

    async def read_ranges(
        self,
        requests: Sequence[tuple[FileReference, int, int]],
        verify: Callable[[int, memoryview], None] | None = None,
        is_bulk: bool = False,
    ) -> list[memoryview]:
        """Read each (file, start, end). If `verify(request_index, data)` raises CorruptFileError, try another copy.

        The node then replaces its copy. With `is_bulk`, the response yields to the node's other traffic.
        """
        route = "ranges?bulk" if is_bulk else "ranges"
        queries = [(file.name, int(start), int(end)) for file, start, end in requests]

        async def fetch(address: str, indexes: list[int], progress: Progress) -> list[memoryview]:
            body = await self._read_body("POST", address, route, progress, [queries[index] for index in indexes])
            results = []
            for index in indexes:
                _, start, end = queries[index]
                data, body = body[: end - start], body[end - start :]
                try:
                    if verify:
                        verify(index, data)
                except CorruptFileError:
                    await self._request_repair(address, requests[index][0])
                    raise
                results.append(data)
            return results

        return await self._fetch_all([file for file, _, _ in requests], fetch, _BULK_HEDGE_DELAY if is_bulk else None)

    async def _request_repair(self, address: str, file: FileReference) -> None:
        sources = dataclasses.replace(file, addresses=tuple(peer for peer in file.addresses if peer != address))
        with contextlib.suppress(PeerError):
            await self._call("POST", address, "repairs", data=msgspec.msgpack.encode(sources))

    async def _fetch_all(
        self, files: Sequence[FileReference], fetch: _Fetch[Result], hedge_delay: float | None = None
    ) -> list[Result]:
        """Send one request per preferred address. The files of a slow or failed request are regrouped without it."""

        async def fetch_groups(indexes: Iterable[int], excluded: frozenset[str]) -> dict[int, Result]:
            groups = defaultdict(list)
            for index in indexes:
                groups[self._choose_address(files[index], excluded)].append(index)
            if len(groups) == 1:
                return await fetch_group(*groups.popitem(), excluded)
            tasks = [asyncio.create_task(fetch_group(*group, excluded)) for group in groups.items()]
            try:
                return {index: result for group in await asyncio.gather(*tasks) for index, result in group.items()}
            finally:
                for task in tasks:
                    task.cancel()

        async def fetch_group(address: str, indexes: list[int], excluded: frozenset[str]) -> dict[int, Result]:
            async def fetch_preferred(progress: Progress) -> dict[int, Result]:
                try:
                    return dict(zip(indexes, await fetch(address, indexes, progress), strict=True))
                except CorruptFileError as error:
                    raise CopyError(f"file service {address}: {error}") from error

            async def fetch_others(_: Progress) -> dict[int, Result]:
                self.avoid_peer(address)
                return await fetch_groups(indexes, excluded | {address})

            try:
                return await run_hedged(
                    [fetch_preferred, fetch_others], hedge_delay or self._hedge_delay, _combine_errors
                )
            except CopyError:
                if len(indexes) == 1 or excluded:
                    raise
            # One bad copy fails a whole request, and each node may lack a different file.
            middle = len(indexes) // 2
            return await fetch_groups(indexes[:middle], excluded) | await fetch_groups(indexes[middle:], excluded)

        results = await fetch_groups(range(len(files)), frozenset())
        return [results[index] for index in range(len(files))]

    def _choose_address(self, file: FileReference, excluded: frozenset[str]) -> str:
        candidates = [address for address in file.addresses if address not in excluded]
        if not candidates:
            raise PeerError(f"no other copy of {file.name}")
        now = time.monotonic()
        return min(candidates, key=lambda peer: (max(self._slow_until.get(peer, now), now), peer != self._own_address))

    def _get_file_timeout(self, file: FileReference) -> aiohttp.ClientTimeout:
        read_timeout = self._timeout + file.size / _MIN_BYTES_PER_SECOND
        return aiohttp.ClientTimeout(sock_connect=self._timeout, sock_read=read_timeout)

    async def _call(self, method: str, address: str, route: str, **options: Any) -> Any:
        async with self._request(method, address, route, **options) as response:
            return msgspec.msgpack.decode(await response.read())

    async def _read_body(
        self, method: str, address: str, route: str, progress: Progress, queries: object = None
    ) -> memoryview:
        query = msgspec.msgpack.encode(queries) if queries else b""
        data = io.BytesIO(query) if len(query) > _MAX_INLINE_BYTES else query or None
        async with self._request(method, address, route, data=data) as response:
            body, position = np.empty(response.content_length or 0, np.uint8).data, 0
            async for chunk in self._track_chunks(response, progress):
                body[position : position + len(chunk)] = chunk
                position += len(chunk)
            return body

    @contextlib.asynccontextmanager
    async def _request(
        self, method: str, address: str, route: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with self._session.request(method, f"http://{address}/v1/{route}", **options) as response:
                if not response.ok:
                    error_type = {404: MissingFileError, 422: CopyError}.get(response.status, PeerError)
                    raise error_type(f"file service {address}: {await response.text() or f'{route} not found'}")
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise PeerError(f"file service {address}: {str(error) or type(error).__name__}") from error

    async def _track_chunks(
        self, response: aiohttp.ClientResponse, progress: Progress, pace: _Pace | None = None
    ) -> AsyncIterator[bytes]:
        async for chunk in iterate_chunks(response.content):
            if pace:
                progress.finish()  # This wait is no reason to hedge.
                await pace(len(chunk))
            progress.record()
            yield chunk
        progress.finish()  # The local checksum and fsync that follow are no reason to hedge.


def _combine_errors(errors: list[PeerError]) -> PeerError:
    error_types = {type(error) for error in errors}
    error_type = next((candidate for candidate in (MissingFileError, CopyError) if candidate in error_types), PeerError)
    return error_type("; ".join(map(str, errors)))
