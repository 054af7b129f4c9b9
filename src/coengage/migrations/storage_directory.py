"""Converts the storage directory of a release before 0.5.0. Nothing else writes etcd's files.

0.4.0 kept etcd's database in memory, and a checkpoint of it in `member/checkpoint`. 0.3.0 and 0.4.0 could continue
without an absent node, which they recorded as a fork, and later salvaged that node's writes.
"""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from coengage.core.errors import CoengageError, CorruptFileError
from coengage.core.files import TEMPORARY_SUFFIX, compute_checksum, sync_directory, write_atomically
from coengage.roles.storage.etcd_wal import LogPosition

_MARK_NAME, _FORKS_NAME = "high-water-mark.json", "forks.json"
_CHECKSUM_BYTES = 16
_SALVAGE_INSTRUCTIONS = (
    "run all storage nodes with the previous release until `coengage status` shows them as up and no data directory "
    "has a file in salvage/, then upgrade again"
)


class Fork(msgspec.Struct, frozen=True):
    position: LogPosition  # The end of the log from which a quorum continued.
    absent_indexes: tuple[int, ...]


class _Mark(msgspec.Struct):
    is_joining: bool = False


class _Checkpoint(msgspec.Struct):
    snapshot: tuple[LogPosition, bytes]  # The position and the content of one of etcd's snapshot files.
    database: memoryview  # Has applied at least the entries up to `snapshot`.
    format_version: Literal[1]


def check_salvage(data_directory: Path) -> None:
    if any((directory := data_directory / "salvage").glob("*.history")):
        raise CoengageError(
            f"{directory} holds acknowledged writes that the log lacks: {_SALVAGE_INSTRUCTIONS}. "
            "To give those writes up, delete that directory"
        )


def read_forks(etcd_directory: Path) -> frozenset[Fork] | None:
    """Return None if the directory was not last used by an earlier release."""
    if not (etcd_directory / _MARK_NAME).exists():
        return None
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode((etcd_directory / _FORKS_NAME).read_bytes(), type=frozenset[Fork])
    return frozenset()


def check_forks(logs: Mapping[int, tuple[LogPosition, frozenset[Fork]]], node_names: Mapping[int, str]) -> None:
    """Raise CoengageError if a node's log continues beyond a fork that the node has not salvaged."""
    all_forks = {fork for _, forks in logs.values() for fork in forks}
    for index, (position, known_forks) in logs.items():
        if any(index in fork.absent_indexes and position > fork.position for fork in all_forks - known_forks):
            raise CoengageError(
                f"{node_names[index]} may hold acknowledged writes that the log lacks: {_SALVAGE_INSTRUCTIONS}. "
                f"To give those writes up, empty the data directory of {node_names[index]}"
            )


def was_learner(etcd_directory: Path) -> bool:
    """Return whether an earlier release stopped while this member was catching up without a vote."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode((etcd_directory / _MARK_NAME).read_bytes(), type=_Mark).is_joining
    return False


def restore_database_file(etcd_directory: Path) -> None:
    """Turn a checkpoint into etcd's ordinary files. etcd replays its log from there. A crash may interrupt this."""
    checkpoint_path, database_path = etcd_directory / "member/checkpoint", etcd_directory / "member/snap/db"
    has_database = database_path.is_file() and not database_path.is_symlink()
    was_in_memory = database_path.is_symlink() or checkpoint_path.exists() or (etcd_directory / _MARK_NAME).exists()
    if was_in_memory and not has_database:
        # Without a checkpoint, the log is complete.
        checkpoint = _read_checkpoint(checkpoint_path) if checkpoint_path.exists() else None
        for path in database_path.parent.glob("*.snap"):
            # A snapshot from the leader has its own database, whose installation etcd finishes.
            if not path.with_name(f"{path.stem.partition('-')[2]}.snap.db").exists():
                path.unlink()
        if checkpoint:
            (term, entry_index), content = checkpoint.snapshot
            if content:
                write_atomically(database_path.with_name(f"{term:016x}-{entry_index:016x}.snap"), [content])
            write_atomically(database_path, [checkpoint.database])
        else:
            database_path.unlink(missing_ok=True)
    if checkpoint_path.exists():
        for path in (*checkpoint_path.parent.rglob(f"*{TEMPORARY_SUFFIX}"), checkpoint_path):
            path.unlink()
        sync_directory(checkpoint_path.parent)


def remove_obsolete_files(etcd_directory: Path) -> None:
    for name in (_MARK_NAME, _FORKS_NAME):
        (etcd_directory / name).unlink(missing_ok=True)


def _read_checkpoint(path: Path) -> _Checkpoint:
    content = memoryview(path.read_bytes())
    if compute_checksum([content[_CHECKSUM_BYTES:]]).encode() != content[:_CHECKSUM_BYTES]:
        raise CorruptFileError(f"{path} fails its checksum")
    return msgspec.msgpack.decode(content[_CHECKSUM_BYTES:], type=_Checkpoint)
