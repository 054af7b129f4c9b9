"""The cluster's ID and its list of storage nodes, as etcd stores them. Neither ever changes."""

from typing import Literal

import msgspec

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.core.identity import ClusterIdentity

CLUSTER_RECORD_KEY = "/cluster/record"
CLUSTER_ID_KEY = "/cluster/id"  # The ID alone, which every transaction compares.


class ForeignClusterError(CoengageError):
    """This process's state, directory or configuration does not belong to the cluster that it has reached."""


class ClusterRecord(msgspec.Struct, frozen=True):
    identity: ClusterIdentity
    storage_nodes: tuple[str, ...]
    format_version: Literal[1] = 1


def get_storage_list(config: Config) -> tuple[str, ...]:
    """Return `cluster.storage_nodes` as it is stored. The ports of `coengage up` may change between runs."""
    addresses = config.cluster.storage_nodes
    if config.cluster.etcd_socket_directory:
        return tuple(f"storage-{index}" for index in range(len(addresses)))
    return addresses


def check_storage_list(config: Config, stored_list: tuple[str, ...], source: str) -> None:
    if (configured_list := get_storage_list(config)) != stored_list:
        raise ForeignClusterError(
            f"cluster.storage_nodes lists {list(configured_list)}, but {source} was created with {list(stored_list)}"
        )
