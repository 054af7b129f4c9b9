"""A server's copies of graph files, in one directory per build."""

import asyncio
import contextlib
import random
import shutil
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog

from coengage.core.clock import read_boot_id
from coengage.core.errors import CoengageError, CorruptFileError
from coengage.core.files import TEMPORARY_SUFFIX, FileReference, compute_file_checksum, write_atomically
from coengage.core.manifest import Manifest
from coengage.core.tasks import get_path_lock, map_concurrently
from coengage.index.shard_files import map_files
from coengage.publication.store import decode_record, encode_record
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.download_plan import choose_relays
from coengage.roles.server.versions.downloader import Downloader
from coengage.roles.server.versions.image import CheckFile

CONCURRENT_DOWNLOADS = 8
_CONCURRENT_COPIES = 32  # Files that are being downloaded or copied, or wait for either.
MODIFICATION_CHECK_INTERVAL = 2.0
_FILES_PER_INTERVAL = 50  # A version with more files is checked less often.
_SAMPLE_RETRY_INTERVAL = 30.0

logger = structlog.get_logger(__name__)


async def verify_file(path: Path, file: FileReference) -> bool:
    return await asyncio.to_thread(_is_intact, path, file)


async def _has_size(path: Path, file: FileReference) -> bool:
    return path.is_file() and path.stat().st_size == file.size


class VersionFiles:
    def __init__(
        self, disk: DiskSpace, downloader: Downloader, own_address: str, list_servers: Callable[[], list[str]]
    ) -> None:
        self._own_address, self._list_servers = own_address, list_servers
        self._disk = disk
        self.directory = directory = disk.directory
        self._downloader = downloader
        self._cut_times_path = directory / "cut-times.json"
        self._boot_id = read_boot_id()
        directory.mkdir(parents=True, exist_ok=True)
        for path in directory.rglob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()

    async def fetch_files(
        self, manifest: Manifest, shard: int, peers: Sequence[str], check_file: CheckFile = _has_size
    ) -> None:
        """Download each of the shard's files that fails `check_file`, and check it again beside the other downloads.

        The default reads no content, because a download is verified, and so is the later copy into the image.
        """
        files = manifest.get_serving_files(shard)
        relays = choose_relays(manifest.common_files, self._list_servers(), self._own_address)
        pending_counts: Counter[str] = Counter()  # By holder, so that a slow one does not get all downloads.
        downloads = asyncio.Semaphore(CONCURRENT_DOWNLOADS)

        async def download_file(path: Path, file: FileReference) -> None:
            async with downloads:
                holders = sorted(random.sample(file.addresses, len(file.addresses)), key=pending_counts.__getitem__)
                holders = [relays[file.name], *holders] if file.name in relays else holders
                pending_counts.update(holders[:1])
                await self._downloader.download_file(file, path, [*holders, *peers])
                pending_counts.subtract(holders[:1])

        async def fetch_file(file: FileReference) -> None:
            path = self.directory / file.name
            async with get_path_lock(path):  # A prefetch and a publication can need the same file.
                if not await check_file(path, file):
                    await download_file(path, file)
                    if not await check_file(path, file):
                        raise CorruptFileError(f"file {file.name} does not have checksum={file.checksum}")

        # In a random order, so that all servers don't read from the same worker at once.
        ordered_files = sorted(random.sample(files, len(files)), key=lambda file: file.name in relays)
        async with self._disk.claim_files(files):
            await map_concurrently(fetch_file, ordered_files, _CONCURRENT_COPIES)

    async def fetch_list_sample(self, manifest: Manifest, peers: Sequence[str]) -> None:
        """Keep a copy for the quality gate, in case the workers lose theirs. Serving doesn't need it."""
        while manifest.models and (file := manifest.models.list_sample):
            with contextlib.suppress(CoengageError, OSError):
                async with get_path_lock(path := self.directory / file.name):
                    if not await verify_file(path, file):
                        await self._downloader.download_file(file, path, [*file.addresses, *peers])
                return
            await asyncio.sleep(_SAMPLE_RETRY_INTERVAL)

    async def restore_files(self, files: Sequence[FileReference], image_path: Path) -> NoReturn:
        """Rewrite each deleted or modified file from the image while the disk has room, for peers and restarts."""
        modification_times = {file: _get_modification_time(self.directory / file.name) for file in files}

        def restore_modified_files() -> None:
            for index, file in enumerate(files):
                path = self.directory / file.name
                modification_time = _get_modification_time(path)
                if not modification_time and not self._disk.has_unclaimed_space(file.size):
                    continue
                if not modification_time or modification_time != modification_times[file]:
                    if not _is_intact(path, file):  # Another version may have the same files.
                        write_atomically(path, [map_files(files, image_path)[index]])
                        logger.warning("restored a missing or corrupt file", name=file.name)
                    modification_times[file] = modification_time

        with self._disk.mark_loaded(files):
            while True:
                await asyncio.sleep(MODIFICATION_CHECK_INTERVAL * max(len(files) / _FILES_PER_INTERVAL, 1))
                with contextlib.suppress(OSError):  # A full disk must not stop serving.
                    await asyncio.to_thread(restore_modified_files)

    def delete_builds(self, keep: Collection[str]) -> None:
        """Start to remove the files of all builds but those in `keep`."""
        for path in self.directory.glob("*/"):
            if path.name not in keep:
                asyncio.get_running_loop().run_in_executor(None, shutil.rmtree, path, True)

    def load_cut_times(self) -> dict[str, float]:
        """Return what `save_cut_times` stored since this machine booted."""
        try:
            saved = decode_record(self._cut_times_path.read_bytes(), dict[str, dict[str, float]])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError, CorruptFileError):
            return {}
        return saved.get(self._boot_id, {})

    def save_cut_times(self, cut_times: dict[str, float]) -> None:
        with contextlib.suppress(OSError):  # A full disk must not stop serving.
            write_atomically(self._cut_times_path, [encode_record({self._boot_id: cut_times})], sync=False)


def _get_modification_time(path: Path) -> int:
    return path.stat().st_mtime_ns if path.exists() else 0


def _is_intact(path: Path, file: FileReference) -> bool:
    try:
        return compute_file_checksum(path) == file.checksum
    except OSError:
        return False
