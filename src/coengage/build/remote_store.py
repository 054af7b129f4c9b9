"""A build's files on the workers' file services, with two copies of each."""

import asyncio
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import xxhash

from coengage.build.executor import Result, RowRequest, encode_output
from coengage.cluster.file_client import FileClient
from coengage.cluster.file_store import FileStore
from coengage.core.array_file import Arrays
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.files import FileReference
from coengage.core.row_gather import locate_rows
from coengage.core.row_ranges import RowRanges, concatenate_ranges
from coengage.core.rows import Buffer, Rows

COPY_COUNT = 2
_HEDGE_DELAY = 1.0
_MIN_BYTES_PER_SECOND = 30e6  # A slower upload is hedged to another worker.
_DELETE_TIMEOUT = 10.0
_CONCURRENT_DOWNLOADS = 8
_ROW_OVERHEAD = 8  # Bytes of a row's index and length in a multi-get.


@dataclass
class FileExchange:
    """One process's access to build files. Its methods run on `loop`."""

    client: FileClient
    disk: FileStore
    address: str | None  # Of the file service that serves `disk`, if any.
    cache_limit: int = 0  # Bytes of row files that this worker may copy, instead of fetching their rows.
    cached_names: set[str] = field(default_factory=set)
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)
    _downloads: dict[str, asyncio.Task[None]] = field(default_factory=dict)

    async def upload_copies(
        self, file: FileReference, chunks: Sequence[Buffer], peers: Sequence[str], count: int
    ) -> list[str]:
        """Return the first `count` of `peers` that stored the file, or fewer if all others failed."""
        remaining_peers = list(peers)
        uploads: dict[asyncio.Task[None], str] = {}
        holders: list[str] = []
        try:
            while len(holders) < count and (remaining_peers or uploads):
                if remaining_peers:
                    peer = remaining_peers.pop(0)
                    uploads[asyncio.create_task(self.client.put(peer, file, chunks, sync=False))] = peer
                timeout = _HEDGE_DELAY + file.size / _MIN_BYTES_PER_SECOND
                finished, _ = await asyncio.wait(uploads, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                for upload in finished:
                    peer = uploads.pop(upload)
                    if upload.exception() is None:
                        holders.append(peer)
        finally:
            for upload in uploads:
                upload.cancel()
        return holders

    async def download_file(self, file: FileReference) -> None:
        """Download `file` once for all concurrent callers."""
        if file.name not in self._downloads:
            download = asyncio.create_task(self.client.download(file, self.disk.get_path(file.name), sync=False))
            self._downloads[file.name] = download
            download.add_done_callback(lambda _: self._downloads.pop(file.name))
        await self._downloads[file.name]

    async def cache_files(self, files: Sequence[FileReference]) -> None:
        """Replace the cached set by `files`."""
        self.cached_names, remaining_files = set(), iter(files)

        async def download_remaining() -> None:
            for file in remaining_files:
                await self.download_file(file)
                self.cached_names.add(file.name)

        await asyncio.gather(*(download_remaining() for _ in range(_CONCURRENT_DOWNLOADS)))

    async def delete_files(self, peers: Sequence[str], names: Sequence[str]) -> None:
        """Delete on the peers that answer in time. The others are cleaned up when the build is removed."""
        deletions = (asyncio.wait_for(self.client.delete(peer, names), _DELETE_TIMEOUT) for peer in peers)
        await asyncio.gather(*deletions, return_exceptions=True)


@dataclass
class RemoteStore:
    """The blocking `Store` of one task attempt, or of the code that drives the stages."""

    exchange: FileExchange
    build_id: str
    peers: Sequence[str]  # The file services of the responsive workers.
    network_bytes: int = 0

    def write_arrays(self, name: str, arrays: Arrays) -> FileReference:
        file, chunks = encode_output(self.build_id, name, arrays)
        holders = []
        if self.exchange.address:
            self.exchange.disk.write(file.name, chunks, sync=False)
            holders.append(self.exchange.address)
        # Rendezvous hashing spreads the copies, preferring other machines.
        hosts = {address.rpartition(":")[0] for address in holders}
        peers = sorted(
            set(self.peers) - set(holders),
            key=lambda peer: (peer.rpartition(":")[0] in hosts, xxhash.xxh3_64_intdigest((peer + name).encode())),
        )
        copies = self._run(self.exchange.upload_copies(file, chunks, peers, COPY_COUNT - len(holders)))
        if not holders + copies:
            raise UnavailableError(f"no worker stored file {file.name}")
        self.network_bytes += file.size * len(copies)
        return replace(file, addresses=tuple(holders + copies))

    def read_arrays(self, file: FileReference) -> Arrays:
        try:
            return self.exchange.disk.open_arrays(file.name, file.checksum)
        except (FileNotFoundError, CorruptFileError):
            self._run(self.exchange.download_file(self._prefer_peers(file)))
        self.network_bytes += file.size
        return self.exchange.disk.open_arrays(file.name, file.checksum)

    def cache_files(self, files: Sequence[FileReference]) -> None:
        remote_files = [self._prefer_peers(file) for file in files if not self._is_local(file)]
        if remote_files and sum(file.size for file in files) <= self.exchange.cache_limit:
            self._run(self.exchange.cache_files(remote_files))
            self.network_bytes += sum(file.size for file in remote_files)

    def read_rows(self, requests: Sequence[RowRequest]) -> RowRanges:
        is_local = [self._is_local(file) for file, _ in requests]
        local_requests = [request for request, local in zip(requests, is_local, strict=True) if local]
        remote_requests = [
            (self._prefer_peers(file), indexes)
            for (file, indexes), local in zip(requests, is_local, strict=True)
            if not local
        ]
        fetch = asyncio.run_coroutine_threadsafe(self.exchange.client.read_rows(remote_requests), self.exchange.loop)
        local_rows = locate_rows([(Rows(**self.read_arrays(file)), indexes) for file, indexes in local_requests])
        local_parts = iter(local_rows.split([len(indexes) for _, indexes in local_requests]))
        remote_parts = iter(fetch.result())
        rows = concatenate_ranges([next(local_parts if local else remote_parts) for local in is_local])
        self.network_bytes += int((rows.lengths + _ROW_OVERHEAD).sum() - (local_rows.lengths + _ROW_OVERHEAD).sum())
        return rows

    def delete_files(self, files: Sequence[FileReference]) -> None:
        deletion = self.exchange.delete_files(self.peers, [file.name for file in files])
        asyncio.run_coroutine_threadsafe(deletion, self.exchange.loop)  # No stage waits for it.

    def _prefer_peers(self, file: FileReference) -> FileReference:
        return replace(file, addresses=tuple(sorted(file.addresses, key=lambda address: address not in self.peers)))

    def _is_local(self, file: FileReference) -> bool:
        return self.exchange.address in file.addresses or file.name in self.exchange.cached_names

    def _run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        return asyncio.run_coroutine_threadsafe(coroutine, self.exchange.loop).result()
