"""Requests to the leading controller, and its status. Any node can call these."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Literal, TypeAlias

from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.publication.records import (
    BuildStatus,
    ControllerStatus,
    HoldRequest,
    PublicationState,
    RollbackRequest,
    ServerReport,
    Snapshot,
    VersionRecord,
)
from coengage.publication.store import (
    BUILD_REQUEST_KEY,
    BUILD_STATUS_KEY,
    HOLD_REQUEST_KEY,
    LEADER_KEY,
    PUBLICATION_KEY,
    REPORTS_PREFIX,
    ROLLBACK_REQUEST_KEY,
    decode_optional,
    decode_record,
    encode_record,
)

POLL_INTERVAL = 0.2
# Applies a request at most once, and never after a later one that conflicts with it. It returns the revision.
SaveRequest: TypeAlias = Callable[[Put], Awaitable[int]]


async def read_status(etcd: EtcdClient) -> ControllerStatus:
    ranges = [Range(LEADER_KEY), Range(PUBLICATION_KEY), Range(BUILD_STATUS_KEY), Range(REPORTS_PREFIX, prefix=True)]
    leader, state, build, reports = (await etcd.txn([], ranges)).ranges
    publication = decode_optional(state, PublicationState) or PublicationState()
    items = sorted(reports.items, key=lambda item: item.create_revision)
    servers = Snapshot(reports={item.key: decode_record(item.value, ServerReport) for item in items}).get_servers()
    return ControllerStatus(
        leader=decode_optional(leader, str),
        current=publication.current,
        previous=publication.previous,
        build=decode_optional(build, BuildStatus) or BuildStatus(),
        servers=[servers[name] for name in sorted(servers)],
    )


async def request_build(save_request: SaveRequest) -> int:
    """Request a version that holds every event acknowledged so far, and return the request ID.

    It is answered once the build status has a `completed_request_id` or `last_error.request_id` at least as high.
    """
    return await save_request(Put(BUILD_REQUEST_KEY, b""))


async def settle_hold(
    etcd: EtcdClient, save_request: SaveRequest, action: Literal["publish", "discard"], status: ControllerStatus
) -> VersionRecord:
    """Publish or discard the held graph, and return the version that is then current."""
    if (hold := status.build.hold) is None:
        raise InvalidInputError(f"cannot {action}: no graph is held back")
    if status.leader is None:
        raise UnavailableError(f"cannot {action}: no controller is running")
    await save_request(Put(HOLD_REQUEST_KEY, encode_record(HoldRequest(hold.graph.build_id, action))))
    while status.build.hold == hold:
        await asyncio.sleep(POLL_INTERVAL)
        status = await read_status(etcd)
    assert status.current is not None
    is_published = status.current.graph.log_offset >= hold.graph.log_offset
    if is_published != (action == "publish"):
        raise CoengageError(f"cannot {action} build_id={hold.graph.build_id}: see `coengage status`")
    return status.current


async def roll_back(
    etcd: EtcdClient,
    save_request: SaveRequest,
    retraction_offset: int | None = 0,
    status: ControllerStatus | None = None,
) -> VersionRecord:
    """Publish the previous graph under a new version, unless it predates `retraction_offset`. None forces it."""
    status = status or await read_status(etcd)
    if status.current is None or status.previous is None:
        raise InvalidInputError("cannot roll back: there is no previous version")
    if status.previous.graph.log_offset < (retraction_offset or 0):
        raise InvalidInputError(
            f"cannot roll back: version {status.previous.version} predates the retraction at offset "
            f"{retraction_offset}, and may hold retracted events. Pass --force (force=true) to serve it anyway"
        )
    if status.leader is None:
        raise UnavailableError("cannot roll back: no controller is running")
    version = status.current.version
    await save_request(_create_rollback_request(version, is_forced=retraction_offset is None))
    try:
        return await _wait_for_rollback(etcd, status.current, status.previous)
    except UnavailableError as error:
        # Not retryable: a second rollback would undo the first.
        raise CoengageError(f"rollback of version={version} is requested, but not confirmed: {error}") from error


def _create_rollback_request(version: int, is_forced: bool) -> Put:
    return Put(ROLLBACK_REQUEST_KEY, encode_record(RollbackRequest(version, is_forced=is_forced)))


async def _wait_for_rollback(etcd: EtcdClient, source: VersionRecord, target: VersionRecord) -> VersionRecord:
    """Return the version that has replaced the graph of `source` with that of `target`."""
    while True:
        await asyncio.sleep(POLL_INTERVAL)
        result = await etcd.txn([], [Range(PUBLICATION_KEY), Range(ROLLBACK_REQUEST_KEY)])
        stored_state, stored_request = (read.items[0] for read in result.ranges)
        publication = decode_record(stored_state.value, PublicationState)
        current, previous = publication.current, publication.previous
        assert current is not None
        if previous is None or previous.version != target.version:  # Only a change of the graph replaces `previous`.
            for record in filter(None, (current, previous)):  # Another rollback may already have undone this one.
                if record.graph == target.graph:
                    return record
            raise CoengageError(f"rollback of version={source.version} was superseded by version={current.version}")
        request = decode_record(stored_request.value, RollbackRequest)
        if request.version < source.version:
            raise CoengageError(f"rollback of version={source.version} was replaced by one of an earlier version")
        if request.error:
            raise CoengageError(f"rollback of version={source.version} failed: {request.error}")
        if request.version < current.version:  # The graph was republished, for example after a retraction.
            is_unchanged = Compare(ROLLBACK_REQUEST_KEY, "mod_revision", "==", stored_request.mod_revision)
            await etcd.txn(
                [is_unchanged], [_create_rollback_request(current.version, request.is_forced)], idempotent=True
            )
