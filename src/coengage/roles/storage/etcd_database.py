"""Keeps an etcd member's database in private memory, and a checksummed checkpoint of it on disk.

etcd would serve any bytes that its database file contains. It therefore gets a verified copy of the checkpoint, and
replays its write-ahead log from there. See journal/etcd-database.md.
"""

import asyncio
import contextlib
import os
import shutil
import time
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

import msgspec
import structlog

from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.files import TEMPORARY_SUFFIX, compute_checksum, create_directory, sync_directory, write_atomically
from coengage.core.rows import Buffer
from coengage.roles.storage.etcd_bbolt import copy_live_database, find_applied_index
from coengage.roles.storage.etcd_wal import RaftSnapshot, list_snapshot_files, read_newest_snapshot, remove_log_prefix

_CHECKSUM_BYTES = 16

logger = structlog.get_logger(__name__)


class _Schedule(NamedTuple):
    min_interval: float
    max_interval: float
    bytes_per_second: int

    def get_interval(self, size: int) -> float:
        return min(max(size / self.bytes_per_second, self.min_interval), self.max_interval)


_CHECK_SCHEDULE, _WRITE_SCHEDULE = _Schedule(2.5, 30.0, 2 << 20), _Schedule(60.0, 300.0, 1 << 20)


class _Checkpoint(msgspec.Struct):
    snapshot: RaftSnapshot
    database: memoryview  # Has applied at least the entries up to `snapshot`.
    format_version: Literal[1] = 1


class EtcdDatabase:
    """For one run of etcd."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory
        self._path, self._checkpoint_path = etcd_directory / "member/snap/db", etcd_directory / "member/checkpoint"
        self._size = 0
        self.snapshot = RaftSnapshot()  # A restart replays the log from here.

    def is_on_disk(self) -> bool:
        """Return whether etcd has its own database file, as it does after it receives a snapshot from the leader."""
        return not self._path.is_symlink() and self._path.is_file()

    def load_checkpoint(self) -> BinaryIO:
        """Return a memory file with the database, and reset etcd's snapshot directory to match. This blocks."""
        try:
            self._convert_database_file()
            checkpoint = self._read_checkpoint()
            self.snapshot, self._size = checkpoint.snapshot, len(checkpoint.database)
            self._reset_snapshot_directory()
            self._memory_file = os.fdopen(os.memfd_create("etcd-database"), "wb")
            self._memory_file.write(checkpoint.database)
            self._memory_file.flush()
        except OSError as error:
            raise CorruptFileError(f"cannot load etcd's checkpoint: {error}") from error
        return self._memory_file

    def link_memory_file(self) -> None:
        """Call this in etcd's process. The link resolves only there, so no other program writes through it."""
        self._path.symlink_to(f"/proc/self/task/{os.getpid()}/fd/{self._memory_file.fileno()}")

    def remove_link(self) -> None:
        if self._path.is_symlink():
            self._path.unlink(missing_ok=True)

    def read_applied_index(self) -> int:
        with contextlib.suppress(OSError):
            return find_applied_index((self._path if self.is_on_disk() else self._checkpoint_path).read_bytes())
        return 0

    async def maintain_checkpoint(self) -> None:
        """Replace the checkpoint when it is damaged or old."""
        due_time = 0.0
        while True:
            try:
                is_old = any(position > self.snapshot.position for position in list_snapshot_files(self._directory))
                if is_old and time.monotonic() > due_time:
                    due_time = time.monotonic() + _WRITE_SCHEDULE.get_interval(self._size)
                    await self._replace_checkpoint()
                elif not await asyncio.to_thread(self._is_intact):
                    await self._replace_checkpoint()
            except (UnavailableError, OSError) as error:
                logger.warning("cannot write etcd's checkpoint", cause=str(error))
            await asyncio.sleep(_CHECK_SCHEDULE.get_interval(self._size))

    async def _replace_checkpoint(self) -> None:
        def save_database() -> None:
            # The memory file lags behind a snapshot from the leader, whose own database then takes precedence.
            snapshot = max(self.snapshot, read_newest_snapshot(self._directory))
            self._write_checkpoint(snapshot, copy_live_database(self._memory_file.fileno()))

        task = asyncio.create_task(asyncio.to_thread(save_database))
        try:
            await asyncio.shield(task)
        finally:
            await asyncio.wait([task])  # After a cancellation, the directory may be reset for another member.

    def _convert_database_file(self) -> None:
        """Make a database file that etcd wrote the checkpoint. The log may lack the entries that lead to it."""
        if not self.is_on_disk() and not any(self._path.parent.glob("*.snap.db")):
            return
        snapshot = read_newest_snapshot(self._directory)
        with contextlib.suppress(FileNotFoundError):  # It exists if etcd stopped while it installed a snapshot.
            self._path.with_name(f"{snapshot.position.entry_index:016x}.snap.db").replace(self._path)
        if self.is_on_disk():
            self._write_checkpoint(snapshot, self._path.read_bytes())
            self._path.unlink()
            sync_directory(self._path.parent)

    def _reset_snapshot_directory(self) -> None:
        for path in self._checkpoint_path.parent.glob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._path.parent)
        create_directory(self._path.parent)
        self._checkpoint_path.parent.chmod(0o700)
        self._path.parent.chmod(0o700)
        if self.snapshot.content:
            self._path.with_name(self.snapshot.file_name).write_bytes(self.snapshot.content)

    def _write_checkpoint(self, snapshot: RaftSnapshot, database: Buffer) -> None:
        content = msgspec.msgpack.encode(_Checkpoint(snapshot, memoryview(database)))
        write_atomically(self._checkpoint_path, [compute_checksum([content]).encode(), content])
        self.snapshot, self._size = snapshot, len(database)
        remove_log_prefix(self._directory, snapshot.position.entry_index)

    def _read_checkpoint(self) -> _Checkpoint:
        if not self._checkpoint_path.exists():  # etcd then starts only if its log is complete.
            return _Checkpoint(RaftSnapshot(), memoryview(b""))
        content = memoryview(self._checkpoint_path.read_bytes())
        if compute_checksum([content[_CHECKSUM_BYTES:]]).encode() != content[:_CHECKSUM_BYTES]:
            raise CorruptFileError(f"{self._checkpoint_path} fails its checksum")
        return msgspec.msgpack.decode(content[_CHECKSUM_BYTES:], type=_Checkpoint)

    def _is_intact(self) -> bool:
        with contextlib.suppress(OSError, CorruptFileError):
            return self._checkpoint_path.exists() and self._read_checkpoint().snapshot == self.snapshot
        return False
