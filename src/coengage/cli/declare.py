"""`coengage declare move` and `coengage declare copy`."""

import contextlib
import secrets
from collections.abc import Iterator
from pathlib import Path

import click

from coengage.cli.options import LocalPath
from coengage.core.directory_owner import DirectoryOwner, declare_copy, declare_move, lock_directory, read_owner
from coengage.core.errors import InvalidInputError

_directory_argument = click.argument("directory", type=LocalPath(exists=True, file_okay=False))


@click.group()
def command() -> None:
    """Declare that a storage node's data directory was moved or copied. It starts at no other path or machine."""


@command.command("move")
@_directory_argument
def declare_moved_directory(directory: Path) -> None:
    """Accept the new path or machine of DIRECTORY, the data directory of `up` or of a stopped storage node.

    The cluster keeps its ID, archive and backups, so never start it from the old location again.
    """
    with _lock_storage_directories(directory) as owners:
        for path, owner in owners.items():
            declare_move(path, owner)
    click.echo(f"{directory} continues its cluster. Delete any old directory: user deletions don't reach it.")


@command.command("copy")
@_directory_argument
@click.option("--name", help="Any text, the same for each storage node of one copy. `up`'s directory needs none.")
def declare_copied_directory(directory: Path, name: str | None) -> None:
    """Give a new cluster ID to DIRECTORY, a copy of the data directory of `up` or of a storage node.

    The copy can't use the original's log.archive, log.merged_directory and backup destinations.
    """
    with _lock_storage_directories(directory) as owners:
        if not name and len(owners) < (node_count := max(len(owner.storage_nodes) for owner in owners.values())):
            raise InvalidInputError(
                f"{directory} has {len(owners)} of {node_count} storage nodes: declare each with the same --name"
            )
        name = name or secrets.token_hex(16)
        cluster_ids = {declare_copy(path, owner, name) for path, owner in owners.items()}
    click.echo(
        f"{directory} now belongs to cluster {' and '.join(sorted(cluster_ids))}. If it has a log.archive or a "
        "log.merged_directory, give it its own copy of each, without the files named owner.json."
    )


@contextlib.contextmanager
def _lock_storage_directories(directory: Path) -> Iterator[dict[Path, DirectoryOwner]]:
    """Yield the owners of `directory`, or of the storage nodes that `up` keeps in it."""
    paths = [directory, *sorted(directory.glob("storage-[0-9]"))]
    owners = {path: owner for path in paths if (owner := read_owner(path)) and owner.storage_index is not None}
    if not owners:
        raise InvalidInputError(
            f"{directory} has no storage node's owner.json: other roles need no declaration, "
            "and a directory of release 0.4.0 gets that file at its next start"
        )
    with contextlib.ExitStack() as stack:
        for path in owners:
            if path != directory and path.is_symlink():
                raise InvalidInputError(f"{path} is a symbolic link: replace it by a copy of its target")
            stack.enter_context(lock_directory(path))
        yield owners
