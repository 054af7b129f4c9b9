"""What a node checks and changes in its directories before it joins a cluster."""

import contextlib
import itertools
import os
import tempfile
from pathlib import Path

import msgspec
import structlog

from coengage.config import Config
from coengage.core.directory_owner import (
    OWNER_FILE_NAME,
    OWNERSHIP_FILE_NAMES,
    DirectoryOwner,
    get_real_path,
    read_owner,
    write_owner,
)
from coengage.core.errors import InvalidInputError
from coengage.core.files import TEMPORARY_SUFFIX, sync_directory
from coengage.core.identity import ClusterIdentity, are_related
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.transport.files.store import is_valid_name

_FOREIGN_PREFIX = "foreign-"
_MAX_STRAY_PATHS = 5
_MACHINE_ID_PATH = Path("/etc/machine-id")
_STATE_NAMES = "etcd", "files", OWNER_FILE_NAME
_MEMORY_DATABASE_PATTERN = "snap/db"  # Release 0.4.0 linked it to shared memory. The migration never follows that link.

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


def check_no_links(*roots: Path) -> None:
    """Raise InvalidInputError if one of `roots`, or any entry below one, is a symbolic link."""
    for root in roots:
        walk = () if root.is_symlink() else os.walk(root)
        entries = (Path(parent, name) for parent, children, files in walk for name in (*children, *files))
        for path in itertools.chain([root], entries):
            # Path.is_symlink would raise for a damaged entry, which the node can repair.
            if os.path.islink(path) and not path.match(_MEMORY_DATABASE_PATTERN):  # noqa: PTH114
                raise InvalidInputError(
                    f"{path} is a symbolic link to {path.readlink()}, which a copy of the cluster would share: replace "
                    "the link by its target or by a mount, or in a copy by a copy of its target"
                )


def check_node_links(config: Config, is_storage: bool) -> None:
    """The data directory itself may be a link, because a storage node records its real path."""
    check_no_links(*(config.node.data_directory / name for name in _STATE_NAMES))
    if is_storage and (merged_directory := get_merged_directory(config)):
        check_no_links(merged_directory.resolve())


def read_machine_id(config: Config) -> str:
    if config.node.machine_id is None:
        with contextlib.suppress(OSError):
            return _MACHINE_ID_PATH.read_text(errors="replace").strip()
    return config.node.machine_id or ""


def check_location(config: Config, owner: DirectoryOwner, *, accepts_other_machine: bool) -> None:
    """Raise InvalidInputError if a storage node's data directory has an undeclared path or machine."""
    directory, machine_id = config.node.data_directory, read_machine_id(config)
    if owner.path not in ("", get_real_path(directory)):
        location = f"at {owner.path}"
    elif machine_id and owner.machine_id not in ("", machine_id) and not accepts_other_machine:
        location = f"on another machine (node.machine_id={owner.machine_id!r})"
    else:
        return
    argument = directory.parent if config.cluster.etcd_socket_directory else directory  # `up` sets that key.
    raise InvalidInputError(
        f"{directory} last ran {location}. If it has moved, run `coengage declare move {argument}`. "
        f"If the original may run again, run `coengage declare copy {argument}`"
    )


def check_unshared_merged_directory(config: Config) -> None:
    """Raise InvalidInputError if a declared copy has the log.merged_directory of its original, or the reverse."""
    directory, owner = get_merged_directory(config), read_owner(config.node.data_directory)
    if directory and owner and (merged_owner := read_owner(directory)):
        cluster_id, merged_id = owner.identity.cluster_id, merged_owner.identity.cluster_id
        if cluster_id != merged_id and are_related(cluster_id, merged_id):
            raise InvalidInputError(
                f"{directory} belongs to the original or another copy of this cluster: "
                f"give a copy its own copy of log.merged_directory, without the files named {OWNER_FILE_NAME}"
            )


def check_merged_location(config: Config, owner: DirectoryOwner | None) -> None:
    """Raise InvalidInputError if an earlier log.merged_directory still has segments, which erasure would not reach."""
    default_directory = config.node.data_directory.absolute() / "files" / MERGED_DIRECTORY
    directory, old_directory = get_merged_directory(config) or default_directory, default_directory
    if owner and owner.merged_directory:
        old_owner = read_owner(Path(owner.merged_directory))
        if old_owner is None or old_owner.identity == owner.identity:
            old_directory = Path(owner.merged_directory)
    if names := _list_replaced_segments(old_directory, directory):
        raise InvalidInputError(
            f"log.merged_directory or node.name has changed: move the {len(names)} segments in {old_directory} "
            f"to {directory}, or undo the change. If both are mounts of one directory, unmount the old one instead"
        )


def _list_replaced_segments(old_directory: Path, directory: Path) -> list[str]:
    if not old_directory.exists() or (directory.exists() and old_directory.samefile(directory)):
        return []
    return [name for name in list_stored_names(old_directory) if "/" not in name]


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
            if _list_replaced_segments(merged, current):
                paths.append(merged)
    return tuple(bytes(path.absolute()).decode(errors="replace") for path in sorted(set(paths))[:_MAX_STRAY_PATHS])
