"""The storage nodes' side of `coengage recover`, which gives up the writes that only absent nodes have."""

import asyncio
from collections.abc import Collection, Sequence

import structlog
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import Delete, EtcdClient, Operation, Put
from coengage.etcd.cluster_creation import assign_copy_id
from coengage.etcd.cluster_record import CLUSTER_ID_KEY
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.metadata.losses import encode_loss, encode_recovery
from coengage.log.metadata.status import read_storage_health
from coengage.publication.records import PublicationState
from coengage.publication.store import MARK_CHANGED, PUBLICATION_KEY, decode_optional, encode_record
from coengage.publication.switch import compute_skipped_version
from coengage.roles.storage.admission import Observation, can_recover, find_awaited_nodes
from coengage.transport.cluster_clock import ClusterClock, ClusterTime
from coengage.transport.files.client import FileClient

_MAX_CLOCK_DIFFERENCE_MS = 120_000  # A recovery waits for as long as the clocks differ.
_HEALTH_TIMEOUT = 10.0

logger = structlog.get_logger(__name__)


def check_recovery(observation: Observation, given_up_indexes: Collection[int], node_names: Sequence[str]) -> None:
    """Raise InvalidInputError unless the cluster waits for the nodes at `given_up_indexes`, and can continue then."""
    awaited_indexes = find_awaited_nodes(observation)
    if observation.has_quorum:
        raise InvalidInputError("the storage nodes have a quorum, and wait for no node")
    for index in set(given_up_indexes) - awaited_indexes:
        if index in observation.states and observation.states[index].has_log:
            raise InvalidInputError(f"{node_names[index]} answers and has its data: the cluster doesn't wait for it")
    if remaining_indexes := awaited_indexes.difference(given_up_indexes):
        names = " and ".join(node_names[index] for index in sorted(remaining_indexes))
        raise InvalidInputError(f"the cluster also waits for {names}: start each, or give it up with --without")
    if not can_recover(observation):
        raise InvalidInputError(
            f"recovery needs {observation.majority} running storage nodes, one of them with data: "
            "start empty nodes at the lost nodes' addresses, or restore a backup into a new cluster"
        )


def skip_versions(publication: PublicationState, recovery_count: int, now_ms: int) -> PublicationState:
    """Return `publication` with its current graph under a number above all that a lost history can have issued."""
    version = compute_skipped_version(publication.last_version, now_ms, recovery_count)
    current = replace(publication.current, version=version) if publication.current else None
    return replace(publication, current=current, pending=None, switching=False, last_version=version)


async def read_recovery_time(config: Config, files: FileClient) -> ClusterTime:
    """Raise UnavailableError if the clocks differ by more than _MAX_CLOCK_DIFFERENCE_MS, and no majority agrees."""
    clock = ClusterClock(config, files)
    now = await clock.read_time()
    return now if now.latest_ms - now.earliest_ms <= _MAX_CLOCK_DIFFERENCE_MS else await clock.read_agreed_time()


async def prepare_recovery(
    config: Config, etcd: EtcdClient, addresses: Sequence[str], recovery_count: int
) -> list[Operation]:
    """Drop the segments that no node at `addresses` has, and return the writes that must precede any request."""
    catalog = await read_catalog(etcd)
    async with FileClient(config) as files:
        listings = await list_segment_files(files, addresses, len(catalog.segments))
        now = await read_recovery_time(config, files)
        health = await read_storage_health(files, dict.fromkeys(addresses, _HEALTH_TIMEOUT))
    if len(listings) < len(addresses):
        raise UnavailableError(f"only {len(listings)} of the {len(addresses)} remaining storage nodes list their files")
    if not all(health.values()):
        raise UnavailableError("a remaining storage node does not report whether its data directory is a copy")
    # The empty nodes may be a majority, and must not join a declared copy under the original's ID.
    await assign_copy_id(etcd, dict(pair for node in health.values() if node for pair in node.copy_ids.items()))
    for segment in catalog.segments:
        names = segment.name, segment.name.partition("/")[0] + "/", "/"  # An unreadable directory may hold it.
        if not any(name in listing for name in names for listing in listings.values()):
            logger.error(
                "gave up a segment", name=segment.name, row_count=segment.row_count, offset=segment.last_offset
            )
            await etcd.txn([], [Delete(SEGMENTS_PREFIX + segment.name), *encode_loss(segment)], idempotent=True)
    logger.warning("the log continues without the storage nodes that were given up", offset=catalog.revision)
    publication = decode_optional(await etcd.range(PUBLICATION_KEY), PublicationState) or PublicationState()
    publication = skip_versions(publication, recovery_count, now.latest_ms)
    writes: list[Operation] = [Put(PUBLICATION_KEY, encode_record(publication))]
    if cluster_id := await etcd.get(CLUSTER_ID_KEY):  # Its new revision fences and restarts every running node.
        writes.append(Put(CLUSTER_ID_KEY, cluster_id.value))
    # If the later clock is wrong, the true time must reach the version before a client sees it.
    await asyncio.sleep((now.latest_ms - now.earliest_ms) / 1000)
    return [*writes, await encode_recovery(etcd), MARK_CHANGED]
