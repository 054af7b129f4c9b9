"""The state of a storage node's etcd directory: its Raft log, and a high-water mark that we keep beside it."""

import shutil
from pathlib import Path

import msgspec

from coengage.core.files import write_atomically


class HighWaterMark(msgspec.Struct, frozen=True):
    """At the Raft entry `applied_index`, the store's revision was at most the committed `revision`."""

    cluster_id: str = ""
    applied_index: int = 0
    revision: int = 1
    is_joining: bool = False
    format_version: int = 1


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

    def reset_for_joining(self) -> None:
        shutil.rmtree(self.directory / "member", ignore_errors=True)
        self.write_mark(HighWaterMark(self.mark.cluster_id, is_joining=True))
