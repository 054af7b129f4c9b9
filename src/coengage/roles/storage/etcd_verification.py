"""Checks that a running etcd member could restart from its log files, which etcd itself reads only at its start."""

import time
from dataclasses import dataclass, field, replace
from pathlib import Path

import xxhash

from coengage.core.clock import read_clock
from coengage.core.errors import CorruptFileError
from coengage.roles.storage.etcd_wal import (
    RESOURCE_ERRORS,
    LogCursor,
    get_first_index,
    is_snapshot_intact,
    list_log_files,
)

SNAPSHOT_DAMAGE = "the newest snapshot file is missing or fails its checksum"  # Implies intact log files.
_CPU_SHARE, _MAX_INTERVAL = 0.002, 30.0
_READ_BYTES = 1 << 20
_RETRY_DELAY = 0.5  # A file may have been in the middle of its creation or removal.


@dataclass
class _VerifiedPrefix:
    cursor: LogCursor = field(default_factory=LogCursor)
    digest: int = xxhash.xxh3_64_intdigest(b"")  # Hashing the bytes again is much faster than decoding their records.


class LogVerifier:
    """For one run of etcd. Its methods block."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory
        self._has_snapshot_file = False
        self._prefixes: dict[Path, _VerifiedPrefix] = {}
        self._required_index = 0
        self.due_time = 0.0  # A `read_clock` value.

    def verify_files(self, applied_index: int) -> None:
        """Raise CorruptFileError if a file is damaged."""
        start_cpu_time = time.thread_time()
        if self._find_damage():
            time.sleep(_RETRY_DELAY)
            if damage := self._find_damage():
                raise CorruptFileError(f"etcd's files are damaged: {damage}")
        self._required_index = applied_index  # For the next call, because etcd may apply an entry before writing it.
        self.due_time = read_clock() + min((time.thread_time() - start_cpu_time) / _CPU_SHARE, _MAX_INTERVAL)

    def _find_damage(self) -> str | None:
        try:
            paths = list_log_files(self._directory)
            self._prefixes = {path: _extend_prefix(path, self._prefixes.get(path, _VerifiedPrefix())) for path in paths}
            (self._directory / "member/snap/db").lstat()  # etcd opens it to send its database to another member.
            snapshot_path = max(self._directory.glob("member/snap/*.snap"), default=None)
            self._has_snapshot_file |= snapshot_path is not None
            lacks_snapshot = self._has_snapshot_file and not (snapshot_path and is_snapshot_intact(snapshot_path))
        except (OSError, CorruptFileError) as error:
            if isinstance(error, OSError) and error.errno in RESOURCE_ERRORS:
                raise
            return str(error)
        cursors = [prefix.cursor for prefix in self._prefixes.values()]
        first_indexes = list(map(get_first_index, paths))
        if not paths or first_indexes[0] > max(cursor.snapshot_index for cursor in cursors):
            return "no log file covers the newest snapshot"
        required_indexes = [*(index - 1 for index in first_indexes[1:]), self._required_index]
        for path, cursor, first, required in zip(paths, cursors, first_indexes, required_indexes, strict=True):
            if max(cursor.position.entry_index, first - 1) < required:
                return f"{path.name} is intact up to entry_index={cursor.position.entry_index}, expected {required}"
        return SNAPSHOT_DAMAGE if lacks_snapshot else None


def _extend_prefix(path: Path, prefix: _VerifiedPrefix) -> _VerifiedPrefix:
    with path.open("rb") as file:
        digest = xxhash.xxh3_64()
        for start in range(0, prefix.cursor.offset, _READ_BYTES):
            digest.update(file.read(min(_READ_BYTES, prefix.cursor.offset - start)))
        if digest.intdigest() != prefix.digest:
            raise CorruptFileError(f"the first {prefix.cursor.offset} bytes of {path.name} have changed")
        cursor = replace(prefix.cursor)
        for frame, _, _ in cursor.read_intact_records(file):
            digest.update(frame)
    return _VerifiedPrefix(cursor, digest.intdigest())
