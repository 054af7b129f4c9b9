"""Requests to the leading controller, and its status. Any node can call these."""

import asyncio
from typing import Literal

from coengage.core.errors import CoengageError, InvalidInputError, UnavailableError
from coengage.etcd.client import EtcdClient, Range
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


async def request_build(etcd: EtcdClient) -> int:
    """Request a version that holds every event acknowledged so far, and return the request ID.

    It is answered once the build status has a `completed_request_id` or `last_error.request_id` at least as high.
    """
    return await etcd.put(BUILD_REQUEST_KEY, b"")


async def settle_hold(etcd: EtcdClient, action: Literal["publish", "discard"]) -> VersionRecord:
    """Publish or discard the held graph, and return the version that is then current."""
    status = await read_status(etcd)
    if (hold := status.build.hold) is None:
        raise InvalidInputError(f"cannot {action}: no graph is held back")
    if status.leader is None:
        raise UnavailableError(f"cannot {action}: no controller is running")
    await etcd.put(HOLD_REQUEST_KEY, encode_record(HoldRequest(hold.graph.build_id, action)))
    while status.build.hold == hold:
        await asyncio.sleep(POLL_INTERVAL)
        status = await read_status(etcd)
    assert status.current is not None
    is_published = status.current.graph.log_offset >= hold.graph.log_offset
    if is_published != (action == "publish"):
        raise CoengageError(f"cannot {action} build_id={hold.graph.build_id}: see `coengage status`")
    return status.current


async def roll_back(etcd: EtcdClient, retraction_offset: int = 0) -> VersionRecord:
    """Publish the previous version's files under a new version, unless they predate `retraction_offset`."""
    status = await read_status(etcd)
    if status.current is None or status.previous is None:
        raise InvalidInputError("cannot roll back: there is no previous version")
    if status.previous.graph.log_offset < retraction_offset:
        raise InvalidInputError(
            f"cannot roll back: version {status.previous.version} predates the retraction at offset "
            f"{retraction_offset}, and may hold retracted events. Pass --force (force=true) to serve it anyway"
        )
    if status.leader is None:
        raise UnavailableError("cannot roll back: no controller is running")
    version = status.current.version
    await etcd.put(ROLLBACK_REQUEST_KEY, encode_record(RollbackRequest(version)))
    while True:
        await asyncio.sleep(POLL_INTERVAL)
        try:
            state, stored_request = (await etcd.txn([], [Range(PUBLICATION_KEY), Range(ROLLBACK_REQUEST_KEY)])).ranges
        except UnavailableError as error:
            # Not retryable: a second rollback would undo the first.
            raise CoengageError(f"rollback of version={version} is requested, but not confirmed: {error}") from error
        current = decode_record(state.items[0].value, PublicationState).current
        if current and current.version > version:
            if current.graph == status.current.graph:  # It was republished, for example after a retraction.
                return await roll_back(etcd, retraction_offset)
            if current.graph != status.previous.graph:
                raise CoengageError(f"rollback of version={version} was superseded by version={current.version}")
            return current
        if cause := decode_record(stored_request.items[0].value, RollbackRequest).error:
            raise CoengageError(f"rollback of version={version} failed: {cause}")
