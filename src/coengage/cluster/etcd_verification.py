"""Checks that a running etcd member could restart from its files. etcd itself reads most of them only at its start."""

import time
from dataclasses import dataclass, field, replace
from pathlib import Path

import xxhash

from coengage.cluster.etcd_wal import LogCursor, LogPosition, is_snapshot_intact
from coengage.core.errors import CorruptFileError

_CPU_SHARE, _MAX_INTERVAL = 0.002, 30.0
_READ_BYTES = 1 << 20
_RETRY_DELAY = 0.5  # etcd may have been replacing a file.


@dataclass
class _VerifiedPrefix:
    cursor: LogCursor = field(default_factory=LogCursor)
    digest: int = xxhash.xxh3_64_intdigest(b"")  # Hashing the bytes again is much faster than decoding their records.


class DiskVerifier:
    """For one run of etcd. Its methods block."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory / "member"
        self._prefixes: dict[Path, _VerifiedPrefix] = {}
        self._required_index = 0
        self.due_time = 0.0  # Monotonic.

    def verify_files(self, applied_index: int) -> None:
        """Raise CorruptFileError if a file is damaged."""
        start_cpu_time = time.thread_time()
        if self._find_damage():
            time.sleep(_RETRY_DELAY)
            if damage := self._find_damage():
                raise CorruptFileError(f"etcd's files are damaged: {damage}")
        self._required_index = applied_index  # For the next call, because etcd may apply an entry before writing it.
        self.due_time = time.monotonic() + min((time.thread_time() - start_cpu_time) / _CPU_SHARE, _MAX_INTERVAL)

    def _find_damage(self) -> str | None:
        try:
            (self._directory / "snap/db").stat()
            paths = sorted((self._directory / "wal").glob("*.wal"))
            self._prefixes = {path: _extend_prefix(path, self._prefixes.get(path, _VerifiedPrefix())) for path in paths}
            cursors = [prefix.cursor for prefix in self._prefixes.values()]
            snapshot = max((cursor.snapshot for cursor in cursors), default=LogPosition())
            snapshot_path = self._directory / f"snap/{snapshot.term:016x}-{snapshot.entry_index:016x}.snap"
            if snapshot.entry_index and not is_snapshot_intact(snapshot_path.read_bytes()):
                return f"{snapshot_path.name} fails its checksum"
        except (OSError, CorruptFileError) as error:
            return str(error)
        first_indexes = [int(path.stem.partition("-")[2], 16) for path in paths]
        if not paths or first_indexes[0] > snapshot.entry_index:
            return f"no log file covers the snapshot at entry_index={snapshot.entry_index}"
        required_indexes = [*(index - 1 for index in first_indexes[1:]), self._required_index]
        for path, cursor, first, required in zip(paths, cursors, first_indexes, required_indexes, strict=True):
            if max(cursor.position.entry_index, first - 1) < required:
                return f"{path.name} is intact up to entry_index={cursor.position.entry_index}, expected {required}"
        return None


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
