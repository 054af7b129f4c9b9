"""The files at log.archive, and the cluster that owns them."""

import asyncio
import errno
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import pyarrow as pa

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.directory_owner import CLAIM_FILE_NAME, OWNER_FILE_NAME, DirectoryOwner, decode_owner, encode_owner
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import TEMPORARY_SUFFIX, compute_checksum
from coengage.core.identity import ClusterIdentity, are_related
from coengage.core.rows import Buffer
from coengage.log.archive.location import Location
from coengage.log.metadata.running_writes import RunningWrites
from coengage.transport.files.client import CopyError, MissingFileError

Result = TypeVar("Result")

CONCURRENT_REQUESTS = 16
_OWNER_TIMEOUT = 10.0  # PyArrow itself retries a request to a stalled S3 server for 100 s.
CALL_TIMEOUT = 20.0  # Plus the time of a transfer at MIN_BYTES_PER_SECOND.
MIN_BYTES_PER_SECOND = 0.3e6  # All concurrent transfers may share one S3 server.
_DIRECTORY_BYTES = 16 << 20  # A listing or deletion of a directory may take as long as a transfer of this size.
_DEADLINE_POLL_INTERVAL = 0.5
# A stalled archive must not occupy asyncio's default threads, in which a storage node saves new events.
_THREAD_POOL = ThreadPoolExecutor(CONCURRENT_REQUESTS, "archive")
_open_location = functools.cache(Location)
_running_deadlines: dict[object, float] = {}  # Of the calls that occupy a thread.


class ForeignArchiveError(UnavailableError):
    """The archive's owner file names another cluster."""


class Archive:
    """Every failure or timeout raises UnavailableError: CopyError if a file is damaged, or MissingFileError."""

    def __init__(self, config: Config, url: str | None = None) -> None:
        self._url = url or config.log.archive
        self.running_writes = RunningWrites()

    async def check_owner(self, cluster_id: str) -> None:
        if not await self.has_owner(cluster_id):
            raise UnavailableError(
                f"log.archive has no valid {OWNER_FILE_NAME}: every node must reach the same directory or bucket"
            )

    async def has_owner(self, cluster_id: str) -> bool:
        """Return whether the owner file is valid, and raise ForeignArchiveError if it names another cluster."""
        read = self._call(lambda location: decode_owner(location.read_file(OWNER_FILE_NAME), OWNER_FILE_NAME))
        try:
            async with asyncio.timeout(_OWNER_TIMEOUT):
                owner = await read
        except TimeoutError as error:
            raise UnavailableError(f"log.archive has not answered within {_OWNER_TIMEOUT:.0f} s") from error
        if owner and (owner_id := owner.identity.cluster_id) != cluster_id:
            remedy = "choose an empty location"
            if are_related(owner_id, cluster_id):
                remedy = f"give a copy of a cluster its own copy of the archive, without {OWNER_FILE_NAME}"
            raise ForeignArchiveError(
                f"log.archive belongs to cluster {owner_id}, not to this cluster {cluster_id}: {remedy}"
            )
        return owner is not None

    async def write_owner(self, cluster_id: str) -> None:
        await self.write_file(OWNER_FILE_NAME, encode_owner(DirectoryOwner(ClusterIdentity(cluster_id))))

    async def is_empty(self) -> bool:
        names = [entry.base_name for entry in await self._call(Location.list_entries)]
        return all(name in ("lost+found", CLAIM_FILE_NAME) or name.endswith(TEMPORARY_SUFFIX) for name in names)

    async def write_file(self, name: str, content: Buffer, checksum: str | None = None) -> None:
        """Return once the file is durable, and a read of the whole file matches `checksum`, or else `content`."""

        def write_content(location: Location) -> str:
            location.write_file(name, content)
            return checksum or compute_checksum([content])

        size = memoryview(content).nbytes
        await self.read_file(name, await self._call(write_content, size, written_name=name), size)

    async def replace_file(self, name: str, content: bytes) -> None:
        """Write a small file that others may replace at any time, so it is not read back."""
        await self._call(lambda location: location.write_file(name, content))

    async def read_file(self, name: str, checksum: str | None = None, size: int = 0) -> bytes:
        """The expected `size` extends the timeout."""

        def read_content(location: Location) -> bytes:
            content = location.read_range(name)
            if checksum is not None and compute_checksum([content]) != checksum:
                raise CorruptFileError(f"{name} fails its checksum")
            return content

        return await self._call(read_content, size)

    async def read_range(self, name: str, start: int, end: int, verify: Callable[[memoryview], None]) -> memoryview:
        def read_content(location: Location) -> memoryview:
            verify(content := memoryview(location.read_range(name, start, end)))
            return content

        return await self._call(read_content, end - start)

    async def list_directories(self) -> list[str]:
        entries = await self._call(Location.list_entries, _DIRECTORY_BYTES)
        return [entry.base_name for entry in entries if not entry.is_file]

    async def list_files(self, directory: str) -> dict[str, int]:
        """Return the sizes of the files directly in `directory`, by their names from the archive's root."""
        entries = await self._call(lambda location: location.list_entries(directory), _DIRECTORY_BYTES)
        return {f"{directory}/{entry.base_name}": entry.size for entry in entries if entry.is_file}

    async def delete_file(self, name: str) -> None:
        await self._call(lambda location: location.delete_file(name))

    async def delete_directory(self, name: str) -> None:
        await self._call(lambda location: location.delete_directory(name), _DIRECTORY_BYTES)

    async def _call(self, function: Callable[[Location], Result], size: int = 0, written_name: str = "") -> Result:
        if (url := self._url) is None:
            raise UnavailableError("the log has archived segments, but this node's configuration lacks log.archive")
        timeout = CALL_TIMEOUT + size / MIN_BYTES_PER_SECOND

        def run_function() -> Result:
            _running_deadlines[run_function] = read_clock() + timeout
            try:
                return function(_open_location(url))
            finally:
                del _running_deadlines[run_function]

        future = _THREAD_POOL.submit(run_function)
        if written_name:  # Neither a timeout nor a cancellation stops a running thread.
            self.running_writes.names.append(written_name)
            future.add_done_callback(lambda _: self.running_writes.names.remove(written_name))
        result = asyncio.wrap_future(future)
        try:
            while not (await asyncio.wait([result], timeout=_DEADLINE_POLL_INTERVAL))[0]:
                if not future.done() and _is_overdue(run_function):
                    raise TimeoutError(f"it has not answered within {timeout:.0f} s")
            return result.result()
        except FileNotFoundError as error:
            raise MissingFileError(f"log.archive lacks a file: {error}") from error
        except InvalidInputError:  # Its message quotes the URL, which may hold a secret key.
            raise UnavailableError("log.archive is not a valid S3 URL") from None
        except (OSError, pa.ArrowException, CoengageError) as error:
            is_damaged = isinstance(error, CorruptFileError) or getattr(error, "errno", None) == errno.EIO
            raise (CopyError if is_damaged else UnavailableError)(f"cannot use log.archive: {error}") from error
        finally:
            result.cancel()


def has_running_calls() -> bool:
    """An orderly exit of the process would wait for them, also after their callers' timeouts."""
    return bool(_running_deadlines)


def _is_overdue(call: object) -> bool:
    """A call that waits for a thread is overdue once all threads' calls are."""
    deadlines = _running_deadlines.copy()
    if call in deadlines:
        return read_clock() > deadlines[call]
    return len(deadlines) == CONCURRENT_REQUESTS and read_clock() > max(deadlines.values())
