"""The earlier paths of a storage node's directories. A copy differs from a move in that the original remains."""

import contextlib
from pathlib import Path
from typing import Literal

import msgspec

from coengage.config import read_config_values
from coengage.core.directory_owner import read_owner
from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.core.files import write_atomically
from coengage.core.identity import ClusterIdentity

HISTORY_FILE_NAME = "paths.json"


class DirectoryHistory(msgspec.Struct, frozen=True):
    data_directories: tuple[str, ...] = ()  # Oldest first. The last is the path at which this directory last ran.
    merged_directories: tuple[str, ...] = ()  # Earlier ones, in which copies of segments were left.
    inode: tuple[int, int] | None = None  # The device and inode number at the last of `data_directories`.
    format_version: Literal[1] = 1


def read_history(directory: Path) -> DirectoryHistory:
    """A missing or damaged file gives an empty history."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode((directory / HISTORY_FILE_NAME).read_bytes(), type=DirectoryHistory)
    return DirectoryHistory()


def update_history(directory: Path, **changes: tuple[str, ...] | tuple[int, int]) -> None:
    stored = read_history(directory)
    if (history := msgspec.structs.replace(stored, **changes)) != stored and directory.exists():
        write_atomically(directory / HISTORY_FILE_NAME, [msgspec.json.encode(history)])


def import_history(directory: Path, config_path: Path) -> None:
    """Releases before 0.5.1 wrote no history, but `up` left the last path of `directory` in the node's file."""
    with contextlib.suppress(InvalidInputError, KeyError, OSError):
        if not read_history(directory).data_directories:
            update_history(directory, data_directories=(read_config_values(config_path)["node"]["data_directory"],))


def list_original_directories(directory: Path, identity: ClusterIdentity, storage_index: int | None) -> list[str]:
    """Return the earlier paths of `directory` that may still have this node's data, oldest first."""
    own_path, history = str(directory.resolve()), read_history(directory)

    def is_original(path: str) -> bool:
        if read_history(Path(path)).data_directories[-1:] == (own_path,):  # A second path to `directory`.
            return False
        try:
            owner = read_owner(Path(path))
        except (OSError, CorruptFileError):  # Another user or a later release may run it, unless it was renamed.
            return path != history.data_directories[-1] or history.inode != _read_inode(directory)
        return bool(owner and owner.storage_index == storage_index and not owner.identity.conflicts_with(identity))

    return [path for path in history.data_directories if path != own_path and is_original(path)]


def track_original_directory(directory: Path, identity: ClusterIdentity, storage_index: int | None) -> str:
    """Record the path of `directory`. Return the last earlier one that still has this node's data, or ""."""
    paths = list_original_directories(directory, identity, storage_index)
    with contextlib.suppress(OSError):  # A full or failing disk must not stop the node.
        update_history(directory, data_directories=(*paths, str(directory.resolve())), inode=_read_inode(directory))
    return next(reversed(list_original_directories(directory, identity, storage_index)), "")


def _read_inode(directory: Path) -> tuple[int, int]:
    status = directory.stat()
    return status.st_dev, status.st_ino
