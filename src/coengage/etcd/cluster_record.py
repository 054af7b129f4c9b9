"""The cluster's ID and its storage nodes, as etcd stores them. Only a declared copy changes the ID."""

import msgspec

from coengage.config import Config
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.identity import ClusterIdentity

CLUSTER_RECORD_KEY = "/cluster/record"
CLUSTER_ID_KEY = "/cluster/id"  # The ID alone, which every transaction compares.
STORAGE_SET_KEY = "/cluster/storage-set"  # A StorageSet. Until the first change, the cluster record has the set.
# Covers all that nodes store or send. Raise it when the previous release can't share a cluster with this one.
CLUSTER_FORMAT_VERSION = 2


class ForeignClusterError(CoengageError):
    """This process's state, directory or configuration does not belong to the cluster that it has reached."""


class ClusterRecord(msgspec.Struct, frozen=True):
    identity: ClusterIdentity
    storage_nodes: tuple[str, ...]  # At the cluster's creation.
    format_version: int = CLUSTER_FORMAT_VERSION


def decode_cluster_record(value: bytes) -> ClusterRecord:
    record = msgspec.json.decode(value, type=ClusterRecord)
    if (format_version := record.format_version) > CLUSTER_FORMAT_VERSION:
        raise CoengageError(f"the cluster has {format_version=}, which needs a later release of coengage")
    return record


def check_cluster_format(record: ClusterRecord) -> None:
    if record.format_version < CLUSTER_FORMAT_VERSION:
        raise UnavailableError("the storage nodes run an earlier release of coengage: upgrade all nodes together")


def get_storage_list(config: Config) -> tuple[str, ...]:
    """Return `cluster.storage_nodes` as it is stored. The ports of `coengage up` may change between runs."""
    addresses = config.cluster.storage_nodes.configured
    if config.cluster.etcd_socket_directory:
        return tuple(f"storage-{index}" for index in range(len(addresses)))
    return addresses


def check_storage_list(config: Config, stored_list: tuple[str, ...], source: str) -> None:
    """Once the set has changed, the configured list only serves to find it."""
    if (configured_list := get_storage_list(config)) != stored_list and not config.cluster.storage_nodes.has_changed:
        raise ForeignClusterError(
            f"cluster.storage_nodes lists {list(configured_list)}, but {source} was created with {list(stored_list)}"
        )
