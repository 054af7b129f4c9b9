"""A build's files on the workers' file services, with COPY_COUNT copies of each but those of SINGLE_COPY_TABLES."""

import asyncio
import copyreg
import io
import pickle
from collections.abc import Coroutine, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field, replace
from itertools import compress
from pathlib import Path
from typing import Any

from coengage.build.executor import Result, RowFetcher, RowFiles, encode_output
from coengage.build.executors.file_exchange import FileExchange
from coengage.build.executors.file_groups import FileGroups, GroupRequest
from coengage.build.executors.lineage import has_single_copy
from coengage.core.array_file import Arrays, map_arrays, map_file
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.files import FileReference
from coengage.core.row_ranges import RowRanges, concatenate_ranges
from coengage.graph.sorting import Integers

COPY_COUNT = 2
_MAX_DOWNLOAD_DISK_SHARE = 0.5  # Of the free space.
_ROW_OVERHEAD = 8  # Bytes of a row's index and length in a multi-get.


@dataclass
class RemoteStore:
    """The blocking `Store` of one task attempt, or of the code that drives the stages."""

    exchange: FileExchange
    build_id: str
    cancellation: Future[None] = field(default_factory=Future)  # Once it is done, transfers raise UnavailableError.
    copies_all_files: bool = False  # Also those of SINGLE_COPY_TABLES.
    files: dict[str, FileReference] = field(default_factory=dict)  # Written and not deleted, by name.
    network_bytes: int = 0
    _uploads: dict[str, Future[FileReference]] = field(default_factory=dict)  # By file name.

    def write_arrays(self, name: str, arrays: Arrays) -> FileReference:
        """A worker returns before the second copy exists, so the result lacks its address: see `pickle_value`."""
        file, chunks = encode_output(self.build_id, name, arrays)
        self._check_cancellation()
        if address := self.exchange.address:
            self.exchange.disk.write(file.name, chunks, sync=False)
            file = self.files[file.name] = replace(file, addresses=(address,))
            if self.copies_all_files or not has_single_copy(file):
                upload = self.exchange.add_copies(file, [map_file(self.exchange.disk.get_path(file.name))], COPY_COUNT)
                self._uploads[file.name] = asyncio.run_coroutine_threadsafe(upload, self.exchange.loop)
            return file
        if not (file := self._run(self.exchange.add_copies(file, chunks, COPY_COUNT))).addresses:
            raise UnavailableError(f"no worker stored file {file.name}")
        self.files[file.name] = file
        return file

    def pickle_value(self, value: object) -> bytes:
        """Wait for the second copies, and pickle `value` with the current addresses of `files`."""
        for name in self._uploads.keys() & self.files.keys():
            file = self.files[name] = self._wait_for_result(self._uploads[name])
            self.network_bytes += file.size * (len(file.addresses) - 1)
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.dispatch_table = copyreg.dispatch_table | {FileReference: self._reduce_file}
        pickler.dump(value)
        return buffer.getvalue()

    def cancel_uploads(self) -> None:
        for upload in self._uploads.values():
            upload.cancel()

    def read_arrays(self, file: FileReference) -> Arrays:
        try:
            return self.exchange.disk.open_arrays(file.name, file.checksum)
        except (FileNotFoundError, CorruptFileError):
            self._run(self.exchange.download_file(file))
        self.network_bytes += file.size
        return self.exchange.disk.open_arrays(file.name, file.checksum)

    def read_arrays_once(self, file: FileReference) -> Arrays:
        if (path := self.exchange.disk.get_path(file.name)).exists():
            return self.read_arrays(file)
        self._run(self.exchange.download_file(file))
        self.network_bytes += file.size
        arrays = map_arrays(path)
        path.unlink()
        return arrays

    def download_files(self, files: Sequence[FileReference]) -> Path:
        size, free_bytes = sum(file.size for file in files), self.exchange.disk.get_free_bytes()
        if size > _MAX_DOWNLOAD_DISK_SHARE * free_bytes:
            raise UnavailableError(f"files of {size=} need more than half of {free_bytes=}")
        for file in files:
            self.read_arrays(file)
        return self.exchange.disk.get_path(self.build_id).parent

    def cache_rows(self, table: RowFiles, row_count: int, fetch_rows: RowFetcher) -> RowFetcher:
        is_local = all(map(self._is_local, table.files))
        return fetch_rows if is_local else self.exchange.row_cache.wrap_fetcher(table, row_count, fetch_rows)

    def read_rows(self, table: RowFiles, row_counts: Integers, rows: Integers) -> RowRanges:
        if (groups := self.exchange.file_groups.get(table)) is None:
            groups = self.exchange.file_groups[table] = FileGroups(table.files)
        requests, positions = groups.split_request(row_counts, rows)
        is_local = [self.exchange.address in request.addresses for request in requests]
        local_requests = list(compress(requests, is_local))
        remote_requests = [request for request, local in zip(requests, is_local, strict=True) if not local]
        fetch = asyncio.run_coroutine_threadsafe(self.exchange.read_rows(remote_requests), self.exchange.loop)
        local_rows = self._read_local_rows(table.files, local_requests)
        local_parts = iter(local_rows.split([len(request.query.rows) for request in local_requests]))
        remote_parts = iter(self._wait_for_result(fetch))
        ranges = concatenate_ranges([next(local_parts if local else remote_parts) for local in is_local])
        self.network_bytes += int((ranges.lengths + _ROW_OVERHEAD).sum() - (local_rows.lengths + _ROW_OVERHEAD).sum())
        return ranges.select(positions)

    def delete_files(self, files: Sequence[FileReference]) -> None:
        for file in files:
            self.files.pop(file.name, None)
        deletion = self.exchange.delete_files([file.name for file in files])
        asyncio.run_coroutine_threadsafe(deletion, self.exchange.loop)  # No stage waits for it.

    def _reduce_file(self, file: FileReference) -> tuple[type[FileReference], tuple[Any, ...]]:
        return FileReference, (file.name, file.size, file.checksum, self.files.get(file.name, file).addresses)

    def _read_local_rows(self, files: Sequence[FileReference], requests: Sequence[GroupRequest]) -> RowRanges:
        queries = [request.query for request in requests]
        try:
            return self.exchange.disk.locate_rows(queries)
        except (FileNotFoundError, CorruptFileError):
            for file in filter(self._is_local, files):
                self.read_arrays(file)  # Replaces a bad copy.
        return self.exchange.disk.locate_rows(queries)

    def _is_local(self, file: FileReference) -> bool:
        return self.exchange.address in file.addresses

    def _run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        return self._wait_for_result(asyncio.run_coroutine_threadsafe(coroutine, self.exchange.loop))

    def _wait_for_result(self, transfer: Future[Result]) -> Result:
        futures: list[Future[Any]] = [transfer, self.cancellation]
        wait(futures, return_when=FIRST_COMPLETED)
        transfer.cancel()
        self._check_cancellation()
        return transfer.result()

    def _check_cancellation(self) -> None:
        if self.cancellation.done():
            raise UnavailableError("the attempt's stage has ended")
