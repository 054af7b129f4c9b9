"""Removal of the directories of the nodes that `up` no longer runs."""

import re
import shutil
from collections.abc import Collection
from pathlib import Path

from coengage.cli.node_directories import check_no_links
from coengage.config import Config
from coengage.core.directory_owner import lock_directory
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import read_members, remove_node


def _is_unused(name: str, node_names: Collection[str]) -> bool:
    return bool(re.fullmatch(r"(server|worker)-\d+", name)) and name not in node_names


async def remove_unused_nodes(config: Config, node_names: Collection[str]) -> None:
    """Confirm the erasure of the departed nodes' files, after `delete_unused_directories`."""
    async with EtcdClient(config) as etcd:
        for node in (await read_members(etcd)).departed:
            if _is_unused(node.name, node_names):
                await remove_node(etcd, node.name)


def delete_unused_directories(data_directory: Path, node_names: Collection[str]) -> None:
    """Delete other servers' and workers' graph files, which builds recompute and erasure would not reach."""
    for files in data_directory.glob("*/files"):
        if _is_unused(files.parent.name, node_names):
            check_no_links(files.parent)
            with lock_directory(files.parent):
                shutil.rmtree(files)
