"""Removal of the directories of the nodes that `up` no longer runs."""

import re
import shutil
from collections.abc import Collection
from pathlib import Path

from coengage.core.directory_owner import lock_directory


def delete_unused_directories(data_directory: Path, node_names: Collection[str]) -> None:
    """Delete other servers' and workers' graph files, which builds recompute and erasure would not reach."""
    for files in data_directory.glob("*/files"):
        if re.fullmatch(r"(server|worker)-\d+", files.parent.name) and files.parent.name not in node_names:
            with lock_directory(files.parent):
                shutil.rmtree(files)
