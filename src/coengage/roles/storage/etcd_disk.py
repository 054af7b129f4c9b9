"""The state of a storage node's etcd directory: its Raft log, and a high-water mark that we keep beside it."""

import shutil
from pathlib import Path

import msgspec

from coengage.core.files import write_atomically
from coengage.roles.storage.etcd_database import EtcdDatabase
from coengage.roles.storage.etcd_wal import read_commit_index, write_isolated_log


class HighWaterMark(msgspec.Struct, frozen=True):
    """At the Raft entry `applied_index`, the store's revision was at most the committed `revision`."""

    cluster_id: str = ""
    applied_index: int = 0
    revision: int = 1
    is_joining: bool = False
    format_version: int = 1

    def get_max_revision(self, entry_index: int) -> int:
        return self.revision + entry_index - self.applied_index  # An entry adds at most one revision.


class EtcdDisk:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._mark_path = directory / "high-water-mark.json"
        try:
            self.mark = msgspec.json.decode(self._mark_path.read_bytes(), type=HighWaterMark)
        except (OSError, ValueError, msgspec.DecodeError):
            self.mark = HighWaterMark()

    def write_mark(self, mark: HighWaterMark) -> None:
        self.mark = mark
        write_atomically(self._mark_path, [msgspec.json.encode(mark)])

    def read_commit_index(self) -> int:
        """Return the index of the last entry that etcd would refuse to overwrite."""
        return max(read_commit_index(self.directory), EtcdDatabase(self.directory).read_applied_index())

    def write_isolated_copy(self, output_directory: Path) -> None:
        shutil.rmtree(output_directory, ignore_errors=True)
        output_directory.mkdir(0o700)
        write_isolated_log(self.directory, output_directory)
        source, target = self.directory / "member", output_directory / "member"
        shutil.copytree(source, target, symlinks=True, ignore=shutil.ignore_patterns("wal*"), dirs_exist_ok=True)

    def reset_for_joining(self) -> None:
        shutil.rmtree(self.directory / "member", ignore_errors=True)
        self.write_mark(HighWaterMark(self.mark.cluster_id, is_joining=True))
