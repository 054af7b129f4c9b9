"""The primary's side of the route. It stores nothing about a follower until a promotion."""

from msgspec.structs import replace

from coengage.config import Config
from coengage.core.errors import ConflictError, UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put, Range, get_prefix_end
from coengage.etcd.membership import read_members
from coengage.follow.messages import STREAMS, FollowRequest, FollowResponse
from coengage.follow.parts import read_part
from coengage.follow.state import encode_role, read_role
from coengage.log.metadata.catalog import COMMIT_COUNTER_KEY, Catalog, read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.metadata.losses import RECOVERIES_PREFIX, decode_loss_offsets
from coengage.log.metadata.read_only import PRIMARY_CONDITION, READ_ONLY_KEY, CopyTimes
from coengage.log.metadata.restore_state import RESTORE_KEY, check_no_restore
from coengage.log.write.user_scan import INCOMPLETE_PREFIX, read_incomplete_offsets
from coengage.log.write.write_ids import read_write_ids
from coengage.publication.commands import read_status
from coengage.publication.records import PublicationState
from coengage.publication.site_role import SITE_ROLE_KEY, SiteRole, describe_role
from coengage.publication.store import PUBLICATION_KEY, decode_optional, get_mod_revision
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

FREEZE_SECONDS = 5  # Half of a client's default timeout, so an abandoned promotion fails no write.
_FREEZE_CAUSE = b"writes are paused while a follower is promoted"
_HAS_COMPLETE_DELETIONS = Compare(INCOMPLETE_PREFIX, "version", "==", 0, get_prefix_end(INCOMPLETE_PREFIX))


async def answer_follower(
    config: Config, etcd: EtcdClient, files: FileClient, clock: ClusterClock, request: FollowRequest
) -> FollowResponse:
    cluster_id, now_ms = await etcd.read_cluster_id(), (await clock.read_time()).earliest_ms
    if request.primary_id != cluster_id and (request.primary_id or request.step != "copy"):
        raise ConflictError(f"the follower has copied cluster {request.primary_id}, but this is {cluster_id}")
    if request.step == "freeze":
        await _freeze_writes(etcd)
    elif request.step != "copy":
        await _end_writes(etcd, request, now_ms)
    after_revision = min((stream.cursor.offset for stream in request.streams.values()), default=0)
    catalog = await read_catalog(etcd, after_revision, with_bundles=True) if request.streams else None
    response = await _describe_log(etcd, request, catalog)
    if catalog:
        await _add_parts(config, files, catalog, request, response)
    if response.is_complete:
        response.write_ids = await read_write_ids(etcd, request.complete_revision, response.revision, now_ms)
    if request.step == "retire":
        response.serving_names = await _list_serving_names(etcd)
    return response


async def _freeze_writes(etcd: EtcdClient) -> None:
    """A freeze would also stop the amendments that complete a deletion."""
    freeze = Put(READ_ONLY_KEY, _FREEZE_CAUSE, await etcd.grant_lease(FREEZE_SECONDS))
    result = await etcd.txn([PRIMARY_CONDITION, _HAS_COMPLETE_DELETIONS], [freeze], idempotent=True)
    if not result.succeeded and await read_incomplete_offsets(etcd):
        raise ConflictError("the primary is still reading its log for a deletion: promote the follower after that")


async def _end_writes(etcd: EtcdClient, request: FollowRequest, now_ms: int) -> None:
    """The response shows whether this has succeeded. Its copy times then flag the reads that miss later writes."""
    role, role_revision = await read_role(etcd)
    if role.role in ("follower", "retired") or role.successor_id not in ("", request.follower_id):
        return
    state, url = "retired" if request.step == "retire" else "replaced", request.follower_url or "an unknown URL"
    operations = encode_role(replace(role, role=state, successor_id=request.follower_id, successor_url=url))
    conditions = [Compare(SITE_ROLE_KEY, "mod_revision", "==", role_revision)]
    if role.role == "primary":
        operations += [
            Put(READ_ONLY_KEY, describe_role("replaced", url).encode()),
            CopyTimes(now_ms, now_ms).encode_put(),
        ]
    if request.step == "hand_over":  # No write has followed a freeze that still lasts.
        conditions.append(Compare(READ_ONLY_KEY, "mod_revision", ">", 0))
        conditions.append(Compare(READ_ONLY_KEY, "mod_revision", "<", request.complete_revision + 1))
    await etcd.txn(conditions, operations, idempotent=True)


async def _describe_log(etcd: EtcdClient, request: FollowRequest, catalog: Catalog | None) -> FollowResponse:
    keys = SITE_ROLE_KEY, READ_ONLY_KEY, RESTORE_KEY, COMMIT_COUNTER_KEY, PUBLICATION_KEY
    result = await etcd.txn([], [*map(Range, keys), Range(RECOVERIES_PREFIX, prefix=True)])
    stored_role, read_only, restore, counter, stored_publication, recoveries = result.ranges
    role, revision = decode_optional(stored_role, SiteRole) or SiteRole(), (catalog or result).revision
    if role.role == "follower":
        raise ConflictError("the cluster at log.follow is a follower too: follow its primary")
    if restore.items:
        await check_no_restore(etcd)
    publication = decode_optional(stored_publication, PublicationState) or PublicationState()
    return FollowResponse(
        primary_id=await etcd.read_cluster_id(),
        revision=revision,
        hash_key=b"" if request.primary_id else await get_hash_key(etcd),
        recoveries=decode_loss_offsets(recoveries.items),
        last_version=publication.last_version,
        cut_time_ms=publication.current.graph.cut_time_ms if publication.current else 0,
        is_frozen=0 < get_mod_revision(read_only) <= revision,
        successor_id=role.successor_id if get_mod_revision(stored_role) <= revision else "",
        has_later_writes=get_mod_revision(counter) > request.complete_revision,
    )


async def _add_parts(
    config: Config, files: FileClient, catalog: Catalog, request: FollowRequest, response: FollowResponse
) -> None:
    """An unreadable stream holds back none of a higher priority."""
    for stream in STREAMS:
        if stream not in request.streams:
            return
        try:
            response.parts.append(part := await read_part(config, files, catalog, stream, request.streams[stream]))
        except UnavailableError as error:
            response.error = str(error)
            return
        if part.next_cursor.offset < catalog.revision:
            return
        response.complete_streams.append(stream)


async def _list_serving_names(etcd: EtcdClient) -> list[str]:
    members, status = await read_members(etcd), await read_status(etcd)
    names = {node.name for node in members.live + members.down if node.role == "server"}
    return sorted(names - {report.name for report in status.servers if report.is_retired})
