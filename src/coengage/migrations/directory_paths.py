"""Storage directories of releases before 0.6.0, whose owner files have no path."""

import contextlib
from pathlib import Path

import msgspec

from coengage.config import Config, read_config_values
from coengage.core.directory_owner import OWNER_FILE_NAME, declare_copy, read_owner, write_owner
from coengage.core.errors import InvalidInputError


class _History(msgspec.Struct):
    """The file paths.json of release 0.5.1."""

    data_directories: list[str] = []


def migrate_copied_directory(config: Config, generated_config_path: Path | None = None) -> None:
    """Separate a copy from an original that still exists at an earlier path. Any other directory stays unchanged.

    If they may share files, record the original's path, so that the node asks for a declaration. Otherwise `up`, which
    passes the node's file of its previous run as `generated_config_path`, declares all of its storage nodes a copy.
    """
    directory, paths = config.node.data_directory, []
    if not (owner := read_owner(directory)) or owner.path or not owner.identity.cluster_id:
        return
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        paths += msgspec.json.decode((directory / "paths.json").read_bytes(), type=_History).data_directories
    if generated_config_path:
        with contextlib.suppress(InvalidInputError, KeyError, OSError):
            paths.append(read_config_values(generated_config_path)["node"]["data_directory"])
    for path in filter(lambda path: _is_other_data_directory(Path(path), directory), paths):
        if config.log.archive or config.log.merged_directory:
            write_owner(directory, msgspec.structs.replace(owner, path=path))
        elif generated_config_path:
            declare_copy(directory, owner, name=str(directory.parent))


def _is_other_data_directory(path: Path, directory: Path) -> bool:
    try:
        return (path / OWNER_FILE_NAME).exists() and not path.samefile(directory)
    except OSError:  # Another user may run it.
        return True
