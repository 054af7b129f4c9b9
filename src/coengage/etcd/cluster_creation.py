"""The first quorum's creation of the cluster record, and its changes after an upgrade or a declared copy."""

import secrets
import statistics
from collections.abc import Mapping, Sequence

import msgspec

from coengage.config import Config
from coengage.core.identity import NEW_ORIGIN, ClusterIdentity
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put, Range
from coengage.etcd.cluster_record import (
    CLUSTER_FORMAT_VERSION,
    CLUSTER_ID_KEY,
    CLUSTER_RECORD_KEY,
    ClusterRecord,
    decode_cluster_record,
    get_storage_list,
)

LOG_ID_KEY = "/log/id"  # Before 0.5.0, the first backup created it. It becomes the cluster ID, so backups continue.
_PROPOSALS_PREFIX = "/cluster/proposals/"  # + a storage node's address: a record with that node's list and origin.
_HAS_NO_RECORD = Compare(CLUSTER_RECORD_KEY, "version", "==", 0)


async def propose_cluster(
    etcd: EtcdClient, config: Config, origin: str, first_writes: Sequence[Operation] = ()
) -> None:
    """Vote for this node's list, and create the record if a majority agrees. A new cluster gets `first_writes`."""
    storage_list = get_storage_list(config)
    proposal = msgspec.json.encode(ClusterRecord(ClusterIdentity(origin=origin), storage_list))
    reads = [Range(_PROPOSALS_PREFIX, prefix=True), Range(LOG_ID_KEY)]
    vote = Put(_PROPOSALS_PREFIX + config.node.address, proposal)
    result = await etcd.txn([_HAS_NO_RECORD], [vote, *reads], idempotent=True)
    if not result.succeeded:
        return
    proposals, existing_id = (read.items for read in result.ranges)
    records = [msgspec.json.decode(item.value, type=ClusterRecord) for item in proposals]
    origins = [record.identity.origin for record in records if record.storage_nodes == storage_list]
    # etcd's member count keeps a node that lists only itself from being a majority.
    member_count = len((await etcd.call("cluster/member/list", {}))["members"])
    if len(origins) > max(member_count, len(storage_list)) // 2:
        cluster_id = existing_id[0].value.decode() if existing_id else secrets.token_hex(16)
        identity = ClusterIdentity(cluster_id, statistics.mode([*filter(None, origins)] or [NEW_ORIGIN]))
        record = Put(CLUSTER_RECORD_KEY, msgspec.json.encode(ClusterRecord(identity, storage_list)))
        writes = (record, Put(CLUSTER_ID_KEY, cluster_id.encode()), Delete(_PROPOSALS_PREFIX, prefix=True))
        first_writes = first_writes if identity.origin == NEW_ORIGIN else ()
        await etcd.txn([_HAS_NO_RECORD], [*writes, *first_writes], idempotent=True)


async def upgrade_cluster(etcd: EtcdClient, record: ClusterRecord, record_revision: int) -> None:
    """Make release 0.5.0 refuse the record. The ID's new revision fences its running processes, and restarts them."""
    upgraded = msgspec.structs.replace(record, format_version=CLUSTER_FORMAT_VERSION)
    writes = (
        Put(CLUSTER_RECORD_KEY, msgspec.json.encode(upgraded)),
        Put(CLUSTER_ID_KEY, record.identity.cluster_id.encode()),
    )
    await etcd.txn([Compare(CLUSTER_RECORD_KEY, "mod_revision", "==", record_revision)], writes, idempotent=True)


async def assign_copy_id(etcd: EtcdClient, copy_ids: Mapping[str, str]) -> None:
    """Replace the cluster's ID if it is a key of `copy_ids`. Only a member without a client port may do that.

    So no process of a declared copy ever joins under the original's ID, with which it could change log.archive.
    """
    while (item := await etcd.get(CLUSTER_RECORD_KEY)) is not None:
        record = decode_cluster_record(item.value)
        if not (cluster_id := copy_ids.get(record.identity.cluster_id)):
            return
        record = msgspec.structs.replace(record, identity=record.identity._replace(cluster_id=cluster_id))
        writes = Put(CLUSTER_RECORD_KEY, msgspec.json.encode(record)), Put(CLUSTER_ID_KEY, cluster_id.encode())
        await etcd.txn([Compare(CLUSTER_RECORD_KEY, "mod_revision", "==", item.mod_revision)], writes, idempotent=True)
