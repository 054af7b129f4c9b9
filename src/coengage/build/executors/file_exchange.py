"""Transfers of build files between workers. They avoid the workers that are not healthy."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field, replace
from weakref import WeakKeyDictionary

from coengage.build.executor import Result, RowFiles
from coengage.build.executors.file_groups import FileGroups
from coengage.build.executors.peer_monitor import PeerMonitor
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Buffer
from coengage.core.tasks import get_path_lock, map_concurrently
from coengage.transport.files.client import FileClient
from coengage.transport.files.protocol import RowQuery
from coengage.transport.files.store import FileStore
from coengage.transport.hedging import PeerError

_HEDGE_DELAY = 1.0
_MIN_BYTES_PER_SECOND = 30e6  # A slower upload is hedged to another worker.
_DELETE_TIMEOUT = 10.0
_CONCURRENT_DOWNLOADS = 8


class UnreadableFileError(UnavailableError):
    """No holder of a build file returned it."""


@dataclass
class FileExchange:
    """One process's access to build files. Its methods run on `loop`."""

    client: FileClient
    disk: FileStore
    address: str | None  # Of the file service that serves `disk`, if any.
    cache_limit: int = 0  # Bytes of row files that this worker may copy, instead of fetching their rows.
    cached_names: set[str] = field(default_factory=set)
    file_groups: WeakKeyDictionary[RowFiles, FileGroups] = field(default_factory=WeakKeyDictionary)
    peers: PeerMonitor = field(default_factory=PeerMonitor)
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)

    async def upload_copies(
        self, file: FileReference, chunks: Sequence[Buffer], peers: Sequence[str], count: int
    ) -> list[str]:
        """Return the first `count` of `peers` that stored the file, or fewer if all others failed."""

        async def upload_copy(peer: str) -> None:
            async with self.peers.track_request(peer, is_read=False):
                await self.client.put(peer, file, chunks, sync=False)

        remaining_peers = list(peers)
        uploads: dict[asyncio.Task[None], str] = {}
        holders: list[str] = []
        try:
            while len(holders) < count and (remaining_peers or uploads):
                if remaining_peers:
                    peer = remaining_peers.pop(0)
                    uploads[asyncio.create_task(upload_copy(peer))] = peer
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
        path = self.disk.get_path(file.name)
        lock = get_path_lock(path)
        has_waited = lock.locked()
        async with lock:
            if not (has_waited and path.exists()):
                await self._read_files([file], lambda files: self.client.download(files[0], path, sync=False))

    async def read_rows(self, requests: Sequence[tuple[FileReference, RowQuery]]) -> list[RowRanges]:
        """Like `FileClient.read_rows`, with one request per peer."""
        groups, rows = defaultdict(list), dict[int, RowRanges]()
        for index, (file, _) in enumerate(requests):
            groups[next(filter(self.peers.healthy.__contains__, file.addresses), None)].append(index)

        async def read_group(indexes: list[int]) -> None:
            files, queries = zip(*(requests[index] for index in indexes), strict=True)
            parts = await self._read_files(
                files, lambda files: self.client.read_rows(list(zip(files, queries, strict=True)))
            )
            rows.update(zip(indexes, parts, strict=True))

        await map_concurrently(read_group, list(groups.values()), len(groups))
        return [rows[index] for index in range(len(requests))]

    async def cache_files(self, files: Sequence[FileReference]) -> None:
        """Replace the cached set by `files`."""

        async def cache_file(file: FileReference) -> None:
            if file.name not in self.cached_names:  # A worker may also run the task that was meant for another.
                await self.download_file(file)
                self.cached_names.add(file.name)

        self.cached_names &= {file.name for file in files}
        await map_concurrently(cache_file, files, _CONCURRENT_DOWNLOADS)

    async def delete_files(self, names: Sequence[str]) -> None:
        """Delete on the peers that answer in time. The controller's cleanup covers the others."""
        peers = self.peers.responsive
        deletions = (asyncio.wait_for(self.client.delete(peer, names), _DELETE_TIMEOUT) for peer in peers)
        await asyncio.gather(*deletions, return_exceptions=True)

    async def _read_files(
        self, files: Sequence[FileReference], read: Callable[[Sequence[FileReference]], Awaitable[Result]]
    ) -> Result:
        """Call `read` with the healthy holders of `files`, again if the set of healthy peers changes, then with all."""
        healthy = None
        while healthy != self.peers.healthy:
            healthy = self.peers.healthy
            healthy_files = [_select_holders(file, healthy) for file in files]
            with contextlib.suppress(PeerError):
                async with self.peers.track_request(healthy_files[0].addresses[0], is_read=True):
                    return await read(healthy_files)
        try:
            return await read(files)
        except PeerError as error:
            raise UnreadableFileError(str(error)) from error


def _select_holders(file: FileReference, peers: frozenset[str]) -> FileReference:
    """Return `file` with only its addresses in `peers`, unless it has none there."""
    if peers.issuperset(file.addresses) or peers.isdisjoint(file.addresses):
        return file
    return replace(file, addresses=tuple(address for address in file.addresses if address in peers))
