"""What a node checks and changes in its directories before it joins a cluster."""

import contextlib
import tempfile
from pathlib import Path

import msgspec
import structlog

from coengage.config import Config
from coengage.core.directory_owner import (
    OWNER_FILE_NAME,
    OWNERSHIP_FILE_NAMES,
    DirectoryOwner,
    read_owner,
    write_owner,
)
from coengage.core.errors import InvalidInputError
from coengage.core.files import TEMPORARY_SUFFIX, sync_directory
from coengage.core.identity import ClusterIdentity
from coengage.log.segment import MERGED_DIRECTORY

logger = structlog.get_logger(__name__)


class _HighWaterMark(msgspec.Struct):
    """A file of releases before 0.5.0."""

    cluster_id: str  # etcd's own.


def get_merged_directory(config: Config) -> Path | None:
    parent = config.log.merged_directory
    return parent.absolute() / config.node.name if parent else None


def list_stored_names(directory: Path) -> set[str]:
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != TEMPORARY_SUFFIX)
    return {str(path.relative_to(directory)) for path in paths}.difference(OWNERSHIP_FILE_NAMES)


def read_storage_owner(directory: Path) -> DirectoryOwner | None:
    """Return the owner of a storage node's data. For a release before 0.5.0, only its origin is known."""
    if read_owner(directory) is None:
        with contextlib.suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
            mark = msgspec.json.decode((directory / "etcd/high-water-mark.json").read_bytes(), type=_HighWaterMark)
            if mark.cluster_id:  # The owner file keeps it after the migration of etcd's directory.
                write_owner(directory, DirectoryOwner(ClusterIdentity(origin=mark.cluster_id)))
    return read_owner(directory)


def restore_owner_files(owners: dict[Path, DirectoryOwner]) -> None:
    for directory, owner in owners.items():
        with contextlib.suppress(OSError):  # A full or failing disk must not stop the node.
            if directory.exists() and read_owner(directory) is None:
                write_owner(directory, owner)


def check_merged_location(config: Config, owner: DirectoryOwner | None) -> None:
    """Raise InvalidInputError if log.merged_directory has changed, and segments are still in the old directory."""
    default_directory = config.node.data_directory.absolute() / "files" / MERGED_DIRECTORY
    directory, old_directory = get_merged_directory(config) or default_directory, default_directory
    if owner and owner.merged_directory:
        old_owner = read_owner(Path(owner.merged_directory))
        if old_owner is None or old_owner.identity == owner.identity:
            old_directory = Path(owner.merged_directory)
    if old_directory != directory and (names := list_stored_names(old_directory) - list_stored_names(directory)):
        raise InvalidInputError(
            f"log.merged_directory or node.name has changed: move the {len(names)} segments in {old_directory} "
            f"to {directory}, or undo the change"
        )


def quarantine_data(directory: Path, *, keep_segments: bool = False) -> None:
    """Move a data directory's cluster state to a subdirectory, from which no node serves or deletes them."""
    target = Path(tempfile.mkdtemp(prefix="foreign-", dir=directory))
    names = ["etcd", "salvage"] if keep_segments else ["etcd", "salvage", "files"]  # Only 0.4.0 wrote salvage/.
    for name in (*names, OWNER_FILE_NAME):  # The owner is last, so that a restart finishes an interrupted move.
        with contextlib.suppress(FileNotFoundError):
            (directory / name).rename(target / name)
        sync_directory(directory)
    logger.error("moved the files of another cluster or node; delete them if nothing needs them", directory=str(target))
