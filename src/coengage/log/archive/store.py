"""The files at log.archive, and the cluster that owns them."""

import asyncio
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import pyarrow as pa

from coengage.config import Config
from coengage.core.directory_owner import OWNER_FILE_NAME, DirectoryOwner, decode_owner, encode_owner
from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.core.files import TEMPORARY_SUFFIX, compute_checksum
from coengage.core.identity import ClusterIdentity
from coengage.core.rows import Buffer
from coengage.log.location import Location
from coengage.transport.files.client import MissingFileError

Result = TypeVar("Result")

CONCURRENT_REQUESTS = 16
_OWNER_TIMEOUT = 10.0  # PyArrow itself retries a request to a stalled S3 server for 100 s.
# A stalled archive must not occupy asyncio's default threads, in which a storage node saves new events.
_THREAD_POOL = ThreadPoolExecutor(CONCURRENT_REQUESTS, "archive")
_open_location = functools.cache(Location)


class Archive:
    """Every failure raises UnavailableError: MissingFileError if a file does not exist."""

    def __init__(self, config: Config) -> None:
        self._url = config.log.archive

    async def check_owner(self, cluster_id: str) -> None:
        if not await self.has_owner(cluster_id):
            raise UnavailableError(
                f"log.archive has no valid {OWNER_FILE_NAME}: every node must reach the same directory or bucket"
            )

    async def has_owner(self, cluster_id: str) -> bool:
        """Return whether the owner file is valid, and raise UnavailableError if it names another cluster."""
        read = self._call(lambda location: decode_owner(location.read_file(OWNER_FILE_NAME), OWNER_FILE_NAME))
        try:
            async with asyncio.timeout(_OWNER_TIMEOUT):
                owner = await read
        except TimeoutError as error:
            raise UnavailableError(f"log.archive has not answered within {_OWNER_TIMEOUT:.0f} s") from error
        if owner and owner.identity.cluster_id != cluster_id:
            raise UnavailableError(
                f"log.archive belongs to cluster {owner.identity.cluster_id}, not to this cluster {cluster_id}: "
                "choose an empty location"
            )
        return owner is not None

    async def write_owner(self, cluster_id: str) -> None:
        await self.write_file(OWNER_FILE_NAME, encode_owner(DirectoryOwner(ClusterIdentity(cluster_id))))

    async def is_empty(self) -> bool:
        names = [entry.base_name for entry in await self._call(Location.list_entries)]
        return all(name == "lost+found" or name.endswith(TEMPORARY_SUFFIX) for name in names)

    async def write_file(self, name: str, content: Buffer, checksum: str | None = None) -> None:
        """Return once the file is durable, and a read of the whole file matches `checksum`, or else `content`."""

        def write_content(location: Location) -> str:
            location.write_file(name, content)
            return checksum or compute_checksum([content])

        await self.read_file(name, await self._call(write_content))

    async def read_file(self, name: str, checksum: str | None = None) -> bytes:
        def read_content(location: Location) -> bytes:
            content = location.read_range(name)
            if checksum is not None and compute_checksum([content]) != checksum:
                raise UnavailableError(f"{name} fails its checksum")
            return content

        return await self._call(read_content)

    async def read_range(self, name: str, start: int, end: int, verify: Callable[[memoryview], None]) -> memoryview:
        def read_content(location: Location) -> memoryview:
            verify(content := memoryview(location.read_range(name, start, end)))
            return content

        return await self._call(read_content)

    async def list_directories(self) -> list[str]:
        return [entry.base_name for entry in await self._call(Location.list_entries) if not entry.is_file]

    async def list_files(self, directory: str) -> dict[str, int]:
        """Return the sizes of the files directly in `directory`, by their names from the archive's root."""
        entries = await self._call(lambda location: location.list_entries(directory))
        return {f"{directory}/{entry.base_name}": entry.size for entry in entries if entry.is_file}

    async def delete_file(self, name: str) -> None:
        await self._call(lambda location: location.delete_file(name))

    async def delete_directory(self, name: str) -> None:
        await self._call(lambda location: location.delete_directory(name))

    async def _call(self, function: Callable[[Location], Result]) -> Result:
        if (url := self._url) is None:
            raise UnavailableError("the log has archived segments, but this node's configuration lacks log.archive")
        try:
            return await asyncio.get_running_loop().run_in_executor(_THREAD_POOL, lambda: function(_open_location(url)))
        except FileNotFoundError as error:
            raise MissingFileError(f"log.archive lacks a file: {error}") from error
        except InvalidInputError:  # Its message quotes the URL, which may hold a secret key.
            raise UnavailableError("log.archive is not a valid S3 URL") from None
        except (OSError, pa.ArrowException, CoengageError) as error:
            raise UnavailableError(f"cannot use log.archive: {error}") from error
