"""Makes room for a build's downloads on a disk that holds fewer builds than the server would keep.

A loaded version is served from its image, so its files only shorten a restart or a rollback, and back up the workers'.
"""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from pathlib import Path

import structlog

from coengage.core.files import FileReference

_WAIT_INTERVAL = 0.2

logger = structlog.get_logger(__name__)


class DiskSpace:
    def __init__(
        self,
        directory: Path,
        reserved_bytes: int = 0,
        read_free_bytes: Callable[[Path], int] = lambda directory: shutil.disk_usage(directory).free,
    ) -> None:
        """`directory` has one subdirectory per build."""
        self.directory, self._reserved_bytes, self._read_free_bytes = directory, reserved_bytes, read_free_bytes
        self._claims: list[Sequence[FileReference]] = []
        self._loaded_files: list[Sequence[FileReference]] = []
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def claim_files(self, files: Sequence[FileReference]) -> AsyncIterator[None]:
        """Delete other builds' files until `files` fit. If only other claims prevent that, wait for their end."""
        while True:
            async with self._lock:
                claimed = {file for claim in (*self._claims, files) for file in claim}
                loaded_builds = {_get_build_id(file) for loaded in self._loaded_files for file in loaded}
                if await asyncio.to_thread(self._evict_files, claimed, loaded_builds) or not self._claims:
                    self._claims.append(files)
                    break
            await asyncio.sleep(_WAIT_INTERVAL)
        try:
            yield
        finally:
            self._claims.remove(files)

    @contextlib.contextmanager
    def mark_loaded(self, files: Sequence[FileReference]) -> Iterator[None]:
        """Evict the build of `files` last, because a restart needs it."""
        self._loaded_files.append(files)
        try:
            yield
        finally:
            self._loaded_files.remove(files)

    def has_unclaimed_space(self, size: int) -> bool:
        return not self._claims and self._read_free_bytes(self.directory) >= size + self._reserved_bytes

    def _evict_files(self, claimed: Collection[FileReference], loaded_builds: Collection[str]) -> bool:
        """Return whether all `claimed` files fit. If they can't, delete nothing."""
        missing_bytes = sum(file.size for file in claimed if not (self.directory / file.name).exists())
        shortage = missing_bytes + self._reserved_bytes - self._read_free_bytes(self.directory)
        if not missing_bytes or shortage <= 0:
            return True
        builds = {path.name for path in self.directory.glob("*/")} - set(map(_get_build_id, claimed))
        sizes: dict[Path, int] = {}
        for build_id in sorted(builds, key=lambda build_id: build_id in loaded_builds):
            with contextlib.suppress(FileNotFoundError):  # An unused build is being deleted.
                sizes |= {
                    path: path.stat().st_size for path in (self.directory / build_id).rglob("*") if path.is_file()
                }
        if sum(sizes.values()) < shortage - self._reserved_bytes:
            return False
        logger.info("deleting other builds' files to make room", missing_bytes=missing_bytes, shortage=shortage)
        for path, size in sizes.items():
            if shortage > 0:
                path.unlink(missing_ok=True)
                shortage -= size
        return True


def _get_build_id(file: FileReference) -> str:
    return file.name.partition("/")[0]
