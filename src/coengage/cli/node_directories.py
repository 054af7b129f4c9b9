"""What a node checks and changes in its directories before it joins a cluster."""

import contextlib
import filecmp
import tempfile
from pathlib import Path

import msgspec
import structlog

from coengage.cli.directory_history import read_history, update_history
from coengage.config import Config, read_config_values
from coengage.core.directory_owner import (
    OWNER_FILE_NAME,
    OWNERSHIP_FILE_NAMES,
    DirectoryOwner,
    read_owner,
    write_owner,
)
from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.core.files import TEMPORARY_SUFFIX, sync_directory
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.transport.files.store import is_valid_name

_FOREIGN_PREFIX = "foreign-"
_MAX_STRAY_PATHS = 5

logger = structlog.get_logger(__name__)


class _HighWaterMark(msgspec.Struct):
    """A file of releases before 0.5.0."""

    cluster_id: str  # etcd's own.


def get_merged_directory(config: Config) -> Path | None:
    parent = config.log.merged_directory
    return parent.absolute() / config.node.name if parent else None


def get_external_directories(config: Config, storage_index: int | None) -> dict[str, Path]:
    """Return those that a copy of node.data_directory would share, by a name that is unique in the cluster."""
    directories = {}
    if storage_index is not None and (merged_directory := get_merged_directory(config)):
        directories[str(storage_index)] = merged_directory
    if (link := config.node.data_directory / "files").is_symlink():
        directories[f"files-{config.node.name if storage_index is None else storage_index}"] = link
    return directories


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


def _share_files(directory: Path, other: Path) -> bool:
    """Return whether a new file in one directory appears in the other. `samefile` misses a FUSE or NFS mount."""
    if not directory.exists() or not other.exists():
        return False
    if directory.samefile(other):
        return True
    for source, target in (directory, other), (other, directory):  # A union mount may write to another branch.
        with tempfile.NamedTemporaryFile(dir=source, suffix=TEMPORARY_SUFFIX) as probe:
            if (target / Path(probe.name).name).exists():
                return True
    return False


def _is_separate(old_directory: Path, directory: Path) -> bool:
    try:
        return not _share_files(directory, old_directory)
    except OSError as error:  # A read-only `old_directory` fails only the second probe.
        return Path(error.filename or "").parent == old_directory.absolute()


def _check_unshared_link(directory: Path, original_directory: Path, name: str) -> None:
    with contextlib.suppress(OSError):
        if (link := directory / name).samefile(original_directory / name):
            raise InvalidInputError(
                f"this node was copied from {original_directory}, which also uses {link.resolve()}: replace the link "
                f"{link} by a copy of its target. If the node has moved, rename or delete {original_directory}"
            )


def check_unshared_node_directory(directory: Path, config_path: Path) -> None:
    """Raise InvalidInputError if a copied data directory of `up` links to its original's node `directory`.

    A shared `directory` has no history of its own, but `config_path` has its last path until `up` regenerates it.
    """
    try:
        old_parent = Path(read_config_values(config_path)["node"]["data_directory"]).parent
        has_original = (old_parent / config_path.parent.name / config_path.name).exists()
    except (InvalidInputError, KeyError, OSError, TypeError):
        return
    if has_original and directory.is_symlink() and _is_separate(old_parent, directory.parent):
        _check_unshared_link(directory.parent, old_parent, directory.name)


def check_unshared_files(config: Config, original_directory: Path) -> None:
    """Raise InvalidInputError if a copied node has a directory of its original, whose files it would delete."""
    for name in "files", "etcd":
        _check_unshared_link(config.node.data_directory, original_directory, name)
    with contextlib.suppress(OSError, CorruptFileError):
        directory, owner = get_merged_directory(config), read_owner(original_directory)
        if directory and owner and owner.merged_directory and _share_files(directory, Path(owner.merged_directory)):
            raise InvalidInputError(
                f"this node was copied from {original_directory}, which also uses {directory}: give the copy its own "
                f"copy of log.merged_directory. If the node has moved, rename or delete {original_directory}"
            )


def check_merged_location(config: Config, owner: DirectoryOwner | None) -> None:
    """If log.merged_directory has changed, delete the old directory's segments, which erasure would not reach.

    Raise InvalidInputError instead, unless the new directory has an equal copy of each. An old directory outside
    node.data_directory is only recorded as stray: the node from which this one was copied may use it.
    """
    default_directory = config.node.data_directory.absolute() / "files" / MERGED_DIRECTORY
    directory, old_directory = get_merged_directory(config) or default_directory, default_directory
    if owner and owner.merged_directory:
        old_owner = read_owner(Path(owner.merged_directory))
        if old_owner is None or old_owner.identity == owner.identity:
            old_directory = Path(owner.merged_directory)
    if not old_directory.exists() or (directory.exists() and old_directory.samefile(directory)):
        return
    old_names = [name for name in list_stored_names(old_directory) if "/" not in name]
    copied_names, different_names, missing_names = filecmp.cmpfiles(old_directory, directory, old_names, shallow=False)
    linked_names = [name for name in copied_names if (directory / name).is_symlink()]
    if names := different_names + missing_names + linked_names:
        raise InvalidInputError(
            f"log.merged_directory or node.name has changed: move the {len(names)} segments in {old_directory} "
            f"to {directory}, or undo the change"
        )
    for name in copied_names:
        for path in directory / name, directory:  # `cp` doesn't sync.
            sync_directory(path)
    if copied_names and not old_directory.resolve().is_relative_to(config.node.data_directory.resolve()):
        paths = {*read_history(config.node.data_directory).merged_directories, str(old_directory)}
        update_history(config.node.data_directory, merged_directories=tuple(sorted(paths)))
    elif copied_names:
        with contextlib.suppress(OSError):  # On a full or read-only disk, the segments remain as a stray path.
            if not _share_files(old_directory, directory):
                for name in copied_names:
                    (old_directory / name).unlink()


def quarantine_data(directory: Path, *, keep_segments: bool = False) -> None:
    """Move a data directory's cluster state to a subdirectory, from which no node serves or deletes them."""
    target = Path(tempfile.mkdtemp(prefix=_FOREIGN_PREFIX, dir=directory))
    names = ["etcd", "salvage"] if keep_segments else ["etcd", "salvage", "files"]  # Only 0.4.0 wrote salvage/.
    for name in (*names, OWNER_FILE_NAME):  # The owner is last, so that a restart finishes an interrupted move.
        with contextlib.suppress(FileNotFoundError):
            (directory / name).rename(target / name)
        sync_directory(directory)
    logger.error("moved the files of another cluster or node; delete them if nothing needs them", directory=str(target))


def list_stray_paths(owners: dict[Path, DirectoryOwner]) -> tuple[str, ...]:
    """Return paths that erasure doesn't reach. Each may be the only copy of something, so an operator deletes them."""
    paths: list[Path] = []
    for directory, owner in owners.items():
        with contextlib.suppress(OSError):
            paths += directory.glob(f"{_FOREIGN_PREFIX}*")
            written, merged = directory / "files" / WRITTEN_DIRECTORY, directory / "files" / MERGED_DIRECTORY
            current = Path(owner.merged_directory or merged)
            paths += (
                path for parent in (written, current) for path in parent.glob("*") if not is_valid_name(path.name)
            )
            old_paths = () if process_membership.original_directory else read_history(directory).merged_directories
            for old in merged, *map(Path, old_paths):
                is_replaced = not current.resolve().is_relative_to(old.resolve())
                if is_replaced and list_stored_names(old) and _is_separate(old, current):
                    paths.append(old)
    return tuple(bytes(path.absolute()).decode(errors="replace") for path in sorted(set(paths))[:_MAX_STRAY_PATHS])
