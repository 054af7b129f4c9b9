"""Transfers of build files between workers. They avoid the workers that are not healthy."""

import asyncio
import random
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from weakref import WeakKeyDictionary

import xxhash

from coengage.build.executor import RowFiles
from coengage.build.executors.file_groups import FileGroups, GroupRequest
from coengage.build.executors.row_cache import RowCache
from coengage.build.executors.transfer_queue import POLL_INTERVAL, Transfer, TransferQueue
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.placement import Location, count_colocated, get_location
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Buffer
from coengage.core.tasks import get_path_lock
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore
from coengage.transport.hedging import PeerError
from coengage.transport.transfers.client import Meter, TransferClient

_UPLOAD_CANDIDATE_COUNT = 4
_DELETE_TIMEOUT = 10.0


class UnreadableFileError(UnavailableError):
    """No holder of a build file returned it."""

    def __init__(self, message: str, holders: Collection[str] = ()) -> None:
        super().__init__(message)
        self.holders = holders


@dataclass
class FileExchange:
    """One process's access to build files. Its methods run on `loop`."""

    client: FileClient
    transfers: TransferClient
    disk: FileStore
    address: str | None  # Of the file service that serves `disk`, if any.
    row_cache: RowCache = field(default_factory=RowCache)
    file_groups: WeakKeyDictionary[RowFiles, FileGroups] = field(default_factory=WeakKeyDictionary)
    responsive_peers: Mapping[str, str | None] = field(default_factory=dict)  # Their `node.zone`, by address.
    healthy_peers: frozenset[str] = frozenset()  # Responsive, and not quarantined.
    reads: TransferQueue = field(default_factory=TransferQueue)
    uploads: TransferQueue = field(default_factory=TransferQueue)
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)

    def set_peers(self, responsive: Mapping[str, str | None], healthy: Collection[str]) -> None:
        """Apply the controller's decision. Pending transfers leave the peers that are no longer healthy."""
        self.responsive_peers = responsive
        self.healthy_peers = self.reads.healthy = self.uploads.healthy = frozenset(healthy)

    async def add_copies(self, file: FileReference, chunks: Sequence[Buffer], copy_count: int) -> FileReference:
        """Return `file` with `copy_count` addresses, spread over zones and hosts. It has fewer if peers fail."""
        failed_peers: set[str] = set()
        while len(file.addresses) < copy_count and (peers := self.healthy_peers - {*failed_peers, *file.addresses}):
            holders = list(map(self._get_location, file.addresses))
            ranks = {peer: count_colocated(self._get_location(peer), holders) for peer in peers}
            best_rank = min(ranks.values())
            candidates = [peer for peer in peers if ranks[peer] == best_rank]
            # Rendezvous hashing spreads the copies.
            candidates.sort(key=lambda peer: xxhash.xxh3_64_intdigest((peer + file.name).encode()))
            del candidates[_UPLOAD_CANDIDATE_COUNT:]
            try:
                file = replace(file, addresses=(*file.addresses, await self._upload_copy(file, chunks, candidates)))
            except PeerError:
                failed_peers.update(candidates)
        return file

    async def download_file(self, file: FileReference) -> None:
        """Download `file` once for all concurrent callers."""
        lock = get_path_lock(path := self.disk.get_path(file.name))
        has_waited = lock.locked()
        async with lock:
            if not (has_waited and path.exists()):
                await self._download_file(file)

    async def read_rows(self, requests: Sequence[GroupRequest]) -> list[RowRanges]:
        transfers = [
            Transfer(self.transfers.read_rows, request.query, request.addresses, request.size, is_batched=True)
            for request in requests
        ]
        try:
            await self.reads.run_transfers(random.sample(transfers, len(transfers)))  # Spreads the peers' load.
        except PeerError as error:
            raise UnreadableFileError(str(error), {peer for part in transfers for peer in part.errors}) from error
        return [transfer.result.result() for transfer in transfers]

    async def delete_files(self, names: Sequence[str]) -> None:
        """Delete on the peers that answer in time. The controller's cleanup covers the others."""
        peers = self.responsive_peers
        deletions = (asyncio.wait_for(self.client.delete(peer, names), _DELETE_TIMEOUT) for peer in peers)
        await asyncio.gather(*deletions, return_exceptions=True)

    def _get_location(self, address: str) -> Location:
        return get_location(address, self.responsive_peers.get(address))

    async def _upload_copy(self, file: FileReference, chunks: Sequence[Buffer], candidates: list[str]) -> str:
        """Return the one of `candidates` that has stored `file`."""

        async def send_file(address: str, meter: Meter, _: object) -> list[str]:
            await self.transfers.upload_file(address, meter, file, chunks)
            return [address]

        transfer = Transfer(send_file, None, candidates, file.size)
        upload = asyncio.create_task(self.uploads.run_transfers([transfer]))
        try:
            while not (await asyncio.wait([upload], timeout=POLL_INTERVAL))[0]:
                if self.healthy_peers.isdisjoint(candidates - transfer.errors.keys()):
                    raise PeerError(f"workers {candidates} have failed, or are unresponsive or quarantined")
        finally:
            upload.cancel()
        return str(upload.result()[0])

    async def _download_file(self, file: FileReference) -> None:
        async def receive_file(address: str, meter: Meter, _: object) -> list[None]:
            await self.transfers.download_file(address, meter, file, path)
            return [None]

        path, errors = self.disk.get_path(file.name), []
        if workers := [address for address in file.addresses if address in self.responsive_peers]:
            try:
                await self.reads.run_transfers([Transfer(receive_file, None, workers, file.size)])
                return
            except PeerError as error:
                errors.append(str(error))
        # A server also holds some files, and has no transfer port.
        others = tuple(address for address in file.addresses if address not in workers)
        try:
            await self.client.download(replace(file, addresses=others), path, sync=False)
        except PeerError as error:
            raise UnreadableFileError("; ".join([*errors, str(error)]), workers) from error
