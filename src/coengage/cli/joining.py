"""Runs a node as a member of one cluster, on directories that belong to it.

See journal/decisions/storage/cluster-identity.md.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, NoReturn, TypeAlias

import msgspec
import structlog

from coengage.cli.node_directories import (
    check_location,
    check_merged_location,
    check_node_links,
    check_unshared_merged_directory,
    get_merged_directory,
    list_stored_names,
    list_stray_paths,
    quarantine_data,
    read_machine_id,
    read_storage_owner,
    restore_owner_files,
)
from coengage.config import Config
from coengage.config.cluster import Role
from coengage.config.usage import compute_setting_digests, get_sharing_roles
from coengage.core.directory_owner import (
    DirectoryOwner,
    exclude_earlier_releases,
    get_real_path,
    lock_directory,
    read_owner,
    write_owner,
)
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import UNKNOWN_IDENTITY, ClusterIdentity, are_related, process_membership
from coengage.core.tasks import create_task_group, run_isolated
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_creation import propose_cluster, upgrade_cluster
from coengage.etcd.cluster_record import (
    CLUSTER_FORMAT_VERSION,
    CLUSTER_RECORD_KEY,
    ClusterRecord,
    ForeignClusterError,
    check_storage_list,
    decode_cluster_record,
    get_storage_list,
)
from coengage.etcd.membership import group_by_setting, read_members
from coengage.follow.state import encode_new_follower
from coengage.log.format.segment import MERGED_DIRECTORY
from coengage.log.metadata.catalog import SEGMENTS_PREFIX
from coengage.log.metadata.storage_set import follow_storage_set, get_saved_set_path, load_storage_set
from coengage.migrations.directory_paths import migrate_copied_directory
from coengage.publication.store import MANIFESTS_PREFIX, get_build_suffix
from coengage.transport.credentials import check_certificate_host
from coengage.transport.peer_transport import PeerTransport

RunNode: TypeAlias = Callable[[Config], Coroutine[Any, Any, None]]

_RETRY_INTERVAL = 0.05
_PEER_POLL_INTERVAL = 0.5
_OWNER_CHECK_INTERVAL = 5.0
_PEER_TIMEOUT = 2.0

logger = structlog.get_logger(__name__)


class _ForeignDiskError(Exception):
    """A storage node's data is another node's or cluster's, and the other storage nodes are a majority without it."""

    def __init__(self, majority_identity: ClusterIdentity) -> None:
        self.majority_identity = majority_identity


async def run_member(config: Config, role: Role, run_node: RunNode) -> None:
    """Run the node at once. Its etcd requests and its peers' file changes wait until its directories are claimed."""
    check_node_links(config, is_storage=role == "storage")
    load_storage_set(config)
    process_membership.is_joining = True
    async with asyncio.TaskGroup() as tasks:
        follower = tasks.create_task(follow_storage_set(config, saves_set=True))
        if role == "storage":
            await _run_storage_member(config, run_node)
        claim = tasks.create_task(_claim_recomputable_data(config, role))
        await run_node(config)
        claim.cancel()
        follower.cancel()


async def _claim_recomputable_data(config: Config, role: Role) -> None:
    """Join whichever cluster the storage nodes hold, and quarantine any files of another one."""
    directory = config.node.data_directory
    async with EtcdClient(config, config.cluster.storage_nodes) as etcd:
        record = await _wait_for_record(etcd, config)
        if owner := read_owner(directory):
            is_foreign = not are_related(owner.identity.cluster_id, record.identity.cluster_id)
        else:
            if config.node.check_settings:
                await _check_added_node(etcd, config, role)
            build_ids = {name.partition("/")[0] for name in list_stored_names(directory / "files") if "/" in name}
            own_suffix = get_build_suffix(record.identity.cluster_id)
            unknown_names = {f"{build_id}/" for build_id in build_ids if not build_id.endswith(own_suffix)}
            is_foreign = not await _matches_cluster(etcd, MANIFESTS_PREFIX, unknown_names)
    if (directory / "etcd").exists():
        raise ForeignClusterError(f"node.data_directory={directory} belongs to a storage node")
    if is_foreign:
        quarantine_data(directory)
        await _forget_storage_set(config)
    with contextlib.suppress(OSError):  # A full disk must not stop the node.
        exclude_earlier_releases(directory)
    await _hold_directories({directory: DirectoryOwner(record.identity)})


async def _forget_storage_set(config: Config) -> None:
    """Restart without the set that the node has saved, which may be another cluster's."""
    if config.cluster.storage_nodes.has_changed:
        get_saved_set_path(config).unlink(missing_ok=True)
        process_membership.is_restart_requested.set()
        await asyncio.Future()


def _create_storage_owner(config: Config) -> DirectoryOwner:
    """A node that was added later follows the configured ones."""
    names, addresses = get_storage_list(config), config.cluster.storage_nodes.configured
    if config.node.address in addresses:
        return DirectoryOwner(UNKNOWN_IDENTITY, names, addresses.index(config.node.address))
    return DirectoryOwner(UNKNOWN_IDENTITY, (*names, config.node.address), len(names))


async def _run_storage_member(config: Config, run_node: RunNode) -> NoReturn:
    if config.node.address not in config.cluster.storage_nodes.configured:
        check_certificate_host(config)
    migrate_copied_directory(config)
    check_unshared_merged_directory(config)
    merged_directory = get_merged_directory(config)
    with lock_directory(merged_directory) if merged_directory else contextlib.nullcontext():
        while True:
            try:
                await run_isolated(_run_storage_node(config, run_node))
            except _ForeignDiskError as error:
                # Segments of the same cluster are valid on any node. In quarantine, they would outlast user deletions.
                is_same_cluster = error.majority_identity == process_membership.identity
                quarantine_data(config.node.data_directory, keep_segments=is_same_cluster)
                if not is_same_cluster:
                    await _forget_storage_set(config)


async def _run_storage_node(config: Config, run_node: RunNode) -> None:
    directory, expected_owner = config.node.data_directory, _create_storage_owner(config)
    owner = read_storage_owner(directory)
    process_membership.identity, process_membership.is_joining = owner.identity if owner else UNKNOWN_IDENTITY, True
    if owner and owner.storage_nodes:
        is_own = owner.storage_node == expected_owner.storage_node
        if config.node.address in config.cluster.storage_nodes.configured:
            check_storage_list(config, owner.storage_nodes, f"node.data_directory={directory}")
        elif not is_own:
            raise InvalidInputError(
                f"cluster.storage_nodes does not list this node's address {config.node.address}, "
                f"and node.data_directory={directory} belongs to {owner.storage_node}"
            )
        if not is_own:
            logger.error(
                "the data directory belongs to another storage node: waiting for a majority of the others",
                owner=owner.storage_node,
            )
            await _watch_peers(config, lambda _: True)
        await _check_declared_location(config, owner)
    process_membership.original_id = owner.original_id if owner else ""
    check_merged_location(config, owner)
    async with create_task_group() as tasks:
        tasks.create_task(run_node(config))
        watcher = tasks.create_task(_watch_peers(config, process_membership.identity.conflicts_with))
        owners = await _check_storage_data(config, owner, expected_owner)
        watcher.cancel()
        await _hold_directories(owners)


async def _check_declared_location(config: Config, owner: DirectoryOwner) -> None:
    """A disk may move to a replacement machine while the other storage nodes, which were checked, are a majority."""
    try:
        check_location(config, owner, accepts_other_machine=False)
    except InvalidInputError:
        check_location(config, owner, accepts_other_machine=await _read_majority_identity(config) == owner.identity)


async def _check_storage_data(
    config: Config, owner: DirectoryOwner | None, expected_owner: DirectoryOwner
) -> dict[Path, DirectoryOwner]:
    """Return the owner to write to each directory, or raise an error if one belongs to another cluster or node."""
    directory, merged_directory = config.node.data_directory, get_merged_directory(config)
    async with EtcdClient(config, config.cluster.storage_nodes) as etcd:
        is_listed = config.node.address in config.cluster.storage_nodes
        record = await _wait_for_record(etcd, config, process_membership.identity.origin if is_listed else None)
        new_owner = msgspec.structs.replace(expected_owner, identity=record.identity)

        async def is_own(current_owner: DirectoryOwner | None, root: Path, key_prefix: str) -> bool:
            if current_owner is None:
                return await _matches_cluster(etcd, key_prefix, await asyncio.to_thread(list_stored_names, root))
            is_own_node = current_owner.storage_node in (new_owner.storage_node, None)
            return is_own_node and not current_owner.identity.conflicts_with(record.identity)

        if not await is_own(owner, directory / "files", SEGMENTS_PREFIX):
            if await _read_majority_identity(config) == record.identity:
                raise _ForeignDiskError(record.identity)
            raise _create_refusal("node.data_directory", directory, record)
        owners = {}
        if merged_directory:
            if not await is_own(
                read_owner(merged_directory), merged_directory, f"{SEGMENTS_PREFIX}{MERGED_DIRECTORY}/"
            ):
                raise _create_refusal("log.merged_directory", merged_directory, record)
            owners[merged_directory] = new_owner
            new_owner = msgspec.structs.replace(new_owner, merged_directory=str(merged_directory))
    new_owner = msgspec.structs.replace(new_owner, path=get_real_path(directory), machine_id=read_machine_id(config))
    return owners | {directory: new_owner}


def _create_refusal(setting: str, directory: Path, record: ClusterRecord) -> ForeignClusterError:
    return ForeignClusterError(
        f"{directory} does not belong to this node of cluster {record.identity.cluster_id}: "
        f"set another {setting}, or empty the directory if no cluster needs its files"
    )


async def _hold_directories(owners: dict[Path, DirectoryOwner]) -> NoReturn:
    """Write the owner files, which completes the join. Then rewrite any that is lost or damaged."""
    for directory, owner in owners.items():
        await asyncio.to_thread(write_owner, directory, owner)
    process_membership.identity, process_membership.is_joining = owner.identity, False
    while True:
        process_membership.stray_paths = await asyncio.to_thread(list_stray_paths, owners)
        await asyncio.sleep(_OWNER_CHECK_INTERVAL)
        await asyncio.to_thread(restore_owner_files, owners)


async def _wait_for_record(etcd: EtcdClient, config: Config, proposed_origin: str | None = None) -> ClusterRecord:
    """Return the cluster's record. A storage node passes `proposed_origin`, and helps to create or upgrade it."""
    has_warned = False
    while True:
        with contextlib.suppress(UnavailableError):
            if item := await etcd.get(CLUSTER_RECORD_KEY):
                record = decode_cluster_record(item.value)
                await etcd.refresh_storage_set()
                check_storage_list(config, record.storage_nodes, "the cluster")
                if record.format_version == CLUSTER_FORMAT_VERSION:
                    return record
                if not has_warned:
                    logger.warning("waiting until a majority of the storage nodes runs this release")
                    has_warned = True
            if proposed_origin is not None and await _has_majority_with_own_release(config):
                if item:
                    await upgrade_cluster(etcd, record, item.mod_revision)
                else:
                    await propose_cluster(etcd, config, proposed_origin, encode_new_follower(config))
        await asyncio.sleep(_RETRY_INTERVAL)


async def _has_majority_with_own_release(config: Config) -> bool:
    """A node with another cluster format fails the handshake."""
    return 1 + sum(identity is not None for identity in await _read_peer_identities(config)) >= config.cluster.majority


async def _read_peer_identities(config: Config) -> list[ClusterIdentity | None]:
    transport, peers = PeerTransport(config), set(config.cluster.storage_nodes) - {config.node.address}
    return await asyncio.gather(*(transport.read_identity(peer, _PEER_TIMEOUT) for peer in peers))


async def _check_added_node(etcd: EtcdClient, config: Config, role: Role) -> None:
    """Raise InvalidInputError if no other node shares a setting's value. The files of `init` may be outdated."""
    while True:
        with contextlib.suppress(UnavailableError):
            members = await read_members(etcd)
            break
        await asyncio.sleep(_RETRY_INTERVAL)
    own_digests = compute_setting_digests(config, role)
    groups = group_by_setting(members.down, own_digests) | group_by_setting(members.live, own_digests)
    shared_names = (name for name in groups if role in get_sharing_roles(name))
    if names := [name for name in shared_names if own_digests.get(name) not in groups[name]]:
        raise InvalidInputError(
            f"this added node differs from the cluster's nodes in {', '.join(names)}: copy their values to its file "
            "and to the files of `init`, or remove node.check_settings if the difference is intended"
        )


async def _matches_cluster(etcd: EtcdClient, key_prefix: str, names: set[str]) -> bool:
    """Return whether `names` is empty, or etcd lists one of them. Segment names and build IDs have a random part."""
    while names:
        with contextlib.suppress(UnavailableError):
            items = (await etcd.range(key_prefix, prefix=True, keys_only=True)).items
            keys = [item.key.removeprefix(key_prefix) for item in items]
            return any(key in names or f"{key.partition('/')[0]}/" in names for key in keys)
        await asyncio.sleep(_RETRY_INTERVAL)
    return True


async def _watch_peers(config: Config, is_foreign: Callable[[ClusterIdentity], bool]) -> NoReturn:
    """Raise _ForeignDiskError once the other storage nodes are a majority with an identity that `is_foreign`."""
    while not ((identity := await _read_majority_identity(config)) and is_foreign(identity)):
        await asyncio.sleep(_PEER_POLL_INTERVAL)
    raise _ForeignDiskError(identity)


async def _read_majority_identity(config: Config) -> ClusterIdentity | None:
    """Return the identity that a majority of the storage nodes reports, not counting this node."""
    counts = collections.Counter(await _read_peer_identities(config))
    del counts[UNKNOWN_IDENTITY]
    return next((identity for identity, count in counts.items() if count >= config.cluster.majority), None)
