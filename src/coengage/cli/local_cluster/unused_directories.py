"""Removal of the directories of the nodes that `up` no longer runs."""

import re
import shutil
from collections.abc import Collection
from pathlib import Path

from coengage.cli.node_directories import list_stored_names
from coengage.core.directory_owner import lock_directory
from coengage.core.errors import InvalidInputError


def delete_unused_directories(data_directory: Path, node_names: Collection[str]) -> None:
    """Delete other servers' and workers' graph files, which builds recompute and erasure would not reach."""
    for files in data_directory.glob("*/files"):
        if re.fullmatch(r"(server|worker)-\d+", files.parent.name) and files.parent.name not in node_names:
            with lock_directory(files.parent):
                if not files.is_symlink():
                    shutil.rmtree(files)
                elif list_stored_names(files):  # A copy of this cluster, or its original, may use the target.
                    raise InvalidInputError(
                        f"{files.parent.name} no longer runs, so user deletions would not reach {files.resolve()}: "
                        f"delete the link {files}, and its target unless another cluster uses it"
                    )
