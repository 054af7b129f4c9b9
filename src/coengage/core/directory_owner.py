"""The files that give a directory to one cluster, one storage node and one process."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from coengage.core.errors import CoengageError, CorruptFileError
from coengage.core.files import compute_checksum, create_directory, sync_directory, write_atomically
from coengage.core.identity import ClusterIdentity, derive_copy_id

OWNER_FILE_NAME = "owner.json"
LOCK_FILE_NAME = "lock"
CLAIM_FILE_NAME = "claim"  # Of log.archive. Release 0.5.1 also wrote one to log.merged_directory.
OWNERSHIP_FILE_NAMES = (OWNER_FILE_NAME, LOCK_FILE_NAME, CLAIM_FILE_NAME)


class DirectoryOwner(msgspec.Struct, frozen=True):
    identity: ClusterIdentity
    storage_nodes: tuple[str, ...] = ()
    storage_index: int | None = None  # A storage node's index in `storage_nodes`. Unlike its name, it never changes.
    merged_directory: str | None = None  # Where a storage node keeps merged segments, if log.merged_directory is set.
    # Format version 2 introduced the following fields, for the data directory of a storage node. Empty means unknown.
    path: str = ""  # See get_real_path.
    machine_id: str = ""
    original_id: str = ""  # The cluster ID that the etcd of a declared copy still has. The node's join clears it.
    format_version: Literal[1, 2] = 2

    @property
    def storage_node(self) -> str | None:
        return None if self.storage_index is None else self.storage_nodes[self.storage_index]


class _OwnerFile(msgspec.Struct):
    owner: msgspec.Raw
    checksum: str


def encode_owner(owner: DirectoryOwner) -> bytes:
    data = msgspec.json.encode(owner)
    return msgspec.json.encode(_OwnerFile(msgspec.Raw(data), compute_checksum([data])))


def decode_owner(data: bytes, path: Path | str) -> DirectoryOwner | None:
    """Return None if `data`, the content of the owner file at `path`, is damaged."""
    try:
        content = msgspec.json.decode(data, type=_OwnerFile)
    except (ValueError, msgspec.DecodeError):
        return None
    if compute_checksum([bytes(content.owner)]) != content.checksum:
        return None
    try:
        return replace(msgspec.json.decode(content.owner, type=DirectoryOwner), format_version=2)
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"{path} has an unsupported format: {error}") from error


def read_owner(directory: Path) -> DirectoryOwner | None:
    """Return None if the owner file is missing or damaged."""
    path = directory / OWNER_FILE_NAME
    try:
        return decode_owner(path.read_bytes(), path)
    except FileNotFoundError:
        return None


def write_owner(directory: Path, owner: DirectoryOwner) -> None:
    """An unchanged file is not rewritten, so that a node starts on a full disk."""
    if read_owner(directory) != owner:
        write_atomically(directory / OWNER_FILE_NAME, [encode_owner(owner)])


def get_real_path(directory: Path) -> str:
    return bytes(directory.resolve()).decode(errors="replace")


def declare_move(directory: Path, owner: DirectoryOwner) -> None:
    """Let the storage node start at the current path of `directory`, on any machine."""
    write_owner(directory, replace(owner, path=get_real_path(directory), machine_id=""))


def declare_copy(directory: Path, owner: DirectoryOwner, name: str) -> str:
    """Return the new cluster ID. Until the node has joined, a further declaration replaces this one."""
    original_id = owner.original_id or owner.identity.cluster_id
    identity = owner.identity._replace(cluster_id=derive_copy_id(original_id, name))
    declare_move(directory, replace(owner, identity=identity, original_id=original_id, merged_directory=None))
    return identity.cluster_id


def _get_lock_path(directory: Path) -> Path:
    return path / LOCK_FILE_NAME if (path := directory / LOCK_FILE_NAME).is_dir() else path


def exclude_earlier_releases(directory: Path) -> None:
    """Move the lock file into a directory of its name. A release before 0.5.1 then exits before it reads any file."""
    if (path := directory / LOCK_FILE_NAME).is_file():
        (new_directory := path.with_suffix(".new")).mkdir(exist_ok=True)
        path.rename(new_directory / LOCK_FILE_NAME)
        new_directory.rename(path)
        sync_directory(directory)


def is_locked_by_other_process(directory: Path) -> bool:
    try:
        with _get_lock_path(directory).open() as file:
            os.lockf(file.fileno(), os.F_TEST, 0)
    except FileNotFoundError:
        return False
    except (BlockingIOError, PermissionError):
        return True
    return False


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, and raise CoengageError if another process has locked it."""
    create_directory(directory.absolute())
    with _get_lock_path(directory).open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise CoengageError(f"directory {directory} is in use by another coengage process") from error
        yield
