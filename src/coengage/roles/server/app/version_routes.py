"""The routes that build, publish, roll back and export versions."""

import contextlib
import functools
from collections.abc import Awaitable
from dataclasses import replace
from typing import Annotated, Any, NamedTuple

from msgspec import Meta, Struct

from coengage.core.errors import CoengageError, NoFileHolderError, UnavailableError
from coengage.core.files import FileReference
from coengage.etcd.client import Compare, Put, Range
from coengage.etcd.membership import NodeInfo, list_nodes, read_members
from coengage.log.metadata.restore_state import check_no_restore
from coengage.log.read.cut import has_deletions
from coengage.log.read.retractions import read_retraction_offset
from coengage.log.write.write_ids import get_context_key, get_result_key
from coengage.publication.commands import SaveRequest, read_status, request_build, roll_back, settle_hold
from coengage.publication.records import BuildStatus, ControllerStatus, VersionRecord
from coengage.publication.store import decode_record, encode_record, read_manifest
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.order_routes import get_origin
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import CHUNK_SIZE, Content, HttpError
from coengage.transport.files.client import MissingFileError

FILE_MEDIA_TYPE = "application/octet-stream"


class BuildRequest(Struct):
    """The build is being served once `build.completed_request_id` in the status reaches `request_id`."""

    request_id: int


class ExportQuery(Struct):
    include_deleted: bool = False


class RollbackQuery(Struct, forbid_unknown_fields=True):
    force: Annotated[bool, Meta(description="Allow a graph that predates a retraction.")] = False


class PublishedVersion(Struct):
    version: int
    log_offset: int
    event_count: int


class _PreparedCommand(NamedTuple):
    save_request: SaveRequest
    status: ControllerStatus  # From before the command's effect, even if a copy with its write ID is already saved.
    is_saved: bool


async def _prepare_command(context: ServerContext, request: HttpRequest) -> _PreparedCommand:
    origin, status = get_origin(request), await read_status(context.etcd)
    status = replace(status, build=BuildStatus(hold=status.build.hold), servers=[])
    saved_status = await context.etcd.get(get_context_key(origin.write_id)) if origin.write_id else None
    if saved_status:
        status = decode_record(saved_status.value, ControllerStatus)
    save_request = functools.partial(context.log_writer.save_command, origin=origin, context=encode_record(status))
    return _PreparedCommand(save_request, status, saved_status is not None)


async def start_build(context: ServerContext, request: HttpRequest) -> BuildRequest:
    """Request a version that holds every event acknowledged so far."""
    await check_no_restore(context.etcd)
    save_request = functools.partial(context.log_writer.save_command, origin=get_origin(request), is_build=True)
    return BuildRequest(await request_build(save_request))


async def roll_back_version(context: ServerContext, request: HttpRequest, query: RollbackQuery) -> PublishedVersion:
    """Republish the previous graph under a new version. This is not idempotent."""
    save_request, status, is_saved = await _prepare_command(context, request)
    retraction_offset = None if query.force or is_saved else await read_retraction_offset(context.etcd)
    return await _run_command(context, request, roll_back(context.etcd, save_request, retraction_offset, status))


async def publish_held_graph(context: ServerContext, request: HttpRequest) -> PublishedVersion:
    """Publish the graph that is held back."""
    save_request, status, _ = await _prepare_command(context, request)
    return await _run_command(context, request, settle_hold(context.etcd, save_request, "publish", status))


async def discard_held_graph(context: ServerContext, request: HttpRequest) -> PublishedVersion:
    """Discard the graph that is held back, but not its events. Return the current version."""
    save_request, status, _ = await _prepare_command(context, request)
    return await _run_command(context, request, settle_hold(context.etcd, save_request, "discard", status))


async def _run_command(
    context: ServerContext, request: HttpRequest, command: Awaitable[VersionRecord]
) -> PublishedVersion:
    """Store the first result for copies of `request`, because later versions can hide the command's effect."""
    write_id = get_origin(request).write_id
    try:
        record = await command
    except UnavailableError:
        raise
    except CoengageError as error:
        with contextlib.suppress(UnavailableError):  # A 503 would invite a second rollback.
            if write_id and (saved_result := await context.etcd.get(get_result_key(write_id, request.path))):
                return decode_record(saved_result.value, PublishedVersion)
        raise HttpError(409, str(error)) from error
    result = PublishedVersion(record.version, record.graph.log_offset, record.graph.event_count)
    if write_id:
        key = get_result_key(write_id, request.path)
        with contextlib.suppress(UnavailableError):
            response = await context.etcd.txn(
                [Compare(key, "version", "==", 0)], [Put(key, encode_record(result))], [Range(key)], idempotent=True
            )
            if not response.succeeded:
                return decode_record(response.ranges[0].items[0].value, PublishedVersion)
    return result


async def _check_deletions(context: ServerContext, query: ExportQuery, record: VersionRecord) -> None:
    if not query.include_deleted and await has_deletions(context.etcd, record.graph.log_offset):
        raise HttpError(409, f"version {record.version} may hold users deleted since: run `coengage build` first")


async def get_manifest(context: ServerContext, query: ExportQuery) -> dict[str, Any]:
    """Return the current version's manifest, which lists its files, unless users were deleted since its log cut."""
    current = (await read_status(context.etcd)).current
    if current is None:
        raise UnavailableError("no version is published yet")
    await _check_deletions(context, query, current)
    manifest = await read_manifest(context.etcd, current.graph.build_id)
    return manifest.model_dump(mode="json")


class _ExportedFiles:
    """Those of the current and the previous version, so that an export survives a publication."""

    def __init__(self, context: ServerContext) -> None:
        self._etcd = context.etcd
        self._files: dict[str, tuple[FileReference, VersionRecord]] = {}
        self._workers: list[NodeInfo] = []

    async def find_file(self, name: str) -> tuple[FileReference, VersionRecord]:
        workers = await list_nodes(self._etcd, "worker")  # One that has restarted may have another address.
        if name not in self._files or workers != self._workers:
            status = await read_status(self._etcd)
            files: dict[str, tuple[FileReference, VersionRecord]] = {}
            for record in filter(None, (status.previous, status.current)):
                manifest = await read_manifest(self._etcd, record.graph.build_id)
                files |= {file.name: (file, record) for file in (*manifest.serving_files, *manifest.export_files)}
            self._files, self._workers = files, workers
        if name not in self._files:
            raise HttpError(404, "neither the current nor the previous version has this file")
        return self._files[name]


_get_exported_files = functools.cache(_ExportedFiles)


async def get_exported_file(context: ServerContext, name: str, query: ExportQuery) -> Content:
    """Return a file that the manifest lists, unless users were deleted since its version's log cut."""
    file, record = await _get_exported_files(context).find_file(name)
    await _check_deletions(context, query, record)
    try:
        data = await context.files.get(file)
    except UnavailableError as error:
        members = await read_members(context.etcd)
        has_holder = any(
            node.role == "worker" and node.address in file.addresses for node in members.live + members.down
        )
        if not has_holder:
            raise NoFileHolderError(
                f"the workers {', '.join(file.addresses)}, which held {name}, have left the cluster: "
                "start them, or run `coengage build` and export again"
            ) from error
        if not isinstance(error, MissingFileError):
            raise
        raise HttpError(
            410,
            f"none of the workers {', '.join(file.addresses)} returned {name}. A worker deletes "
            "export files when its disk is nearly full, or beyond build.exportable_versions: check that they run "
            "and have free space, then run `coengage build` and export again",
        ) from error
    return Content(
        [bytes(data[start : start + CHUNK_SIZE]) for start in range(0, len(data), CHUNK_SIZE)], FILE_MEDIA_TYPE
    )
