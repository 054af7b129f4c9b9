"""The routes that build, roll back and export versions."""

from fastapi import FastAPI, HTTPException, Request, Response
from msgspec import Struct

from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.files import FileReference
from coengage.log.cut import has_deletions
from coengage.log.restore_state import check_no_restore
from coengage.publication.commands import read_status, request_build, roll_back
from coengage.publication.records import VersionRecord
from coengage.publication.store import read_manifest
from coengage.roles.server.app.openapi import create_json_response, describe_operation
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.parameters import parse_query
from coengage.transport.files.client import MissingFileError

FILE_MEDIA_TYPE = "application/octet-stream"


class BuildRequest(Struct):
    """The build is being served once `build.completed_request_id` in the status reaches `request_id`."""

    request_id: int


class ExportQuery(Struct):
    include_deleted: bool = False


class PublishedVersion(Struct):
    version: int
    log_offset: int
    event_count: int


def add_version_routes(app: FastAPI, context: ServerContext) -> None:
    exported_files: dict[str, tuple[FileReference, VersionRecord]] = {}

    @app.post("/v1/builds", status_code=202, openapi_extra=describe_operation(BuildRequest, status=202))
    async def start_build() -> Response:
        """Request a version that holds every event acknowledged so far."""
        await check_no_restore(context.etcd)
        return create_json_response(BuildRequest(await request_build(context.etcd)), 202)

    @app.post("/v1/rollback", openapi_extra=describe_operation(PublishedVersion, error_statuses=[409]))
    async def roll_back_version() -> Response:
        """Republish the previous graph under a new version. This is not idempotent."""
        try:
            record = await roll_back(context.etcd)
        except UnavailableError:
            raise
        except CoengageError as error:
            raise HTTPException(409, str(error)) from error
        return create_json_response(PublishedVersion(record.version, record.graph.log_offset, record.graph.event_count))

    async def check_deletions(query: ExportQuery, record: VersionRecord) -> None:
        if not query.include_deleted and await has_deletions(context.etcd, record.graph.log_offset):
            raise HTTPException(
                409, f"version {record.version} may hold users deleted since: run `coengage build` first"
            )

    @app.get("/v1/export", openapi_extra=describe_operation(dict, query=ExportQuery, error_statuses=[400, 409]))
    async def get_manifest(request: Request) -> Response:
        """Return the current version's manifest, which lists its files, unless users were deleted since its log cut."""
        query = parse_query(request.scope["query_string"], ExportQuery)
        current = (await read_status(context.etcd)).current
        if current is None:
            raise UnavailableError("no version is published yet")
        await check_deletions(query, current)
        manifest = await read_manifest(context.etcd, current.graph.build_id)
        return create_json_response(manifest.model_dump(mode="json"))

    async def list_exported_files() -> dict[str, tuple[FileReference, VersionRecord]]:
        """Include the previous version, so that an export survives a publication."""
        status = await read_status(context.etcd)
        files: dict[str, tuple[FileReference, VersionRecord]] = {}
        for record in filter(None, (status.previous, status.current)):
            manifest = await read_manifest(context.etcd, record.graph.build_id)
            files |= {file.name: (file, record) for file in (*manifest.serving_files, *manifest.export_files)}
        return files

    operation = describe_operation({FILE_MEDIA_TYPE: bytes}, query=ExportQuery, error_statuses=[400, 404, 409, 410])
    operation["parameters"] += [{"name": "name", "in": "path", "required": True, "schema": {"type": "string"}}]

    @app.get("/v1/export/files/{name:path}", response_class=Response, openapi_extra=operation)
    async def get_exported_file(request: Request) -> Response:
        """Return a file that the manifest lists, unless users were deleted since its version's log cut."""
        nonlocal exported_files
        name = request.path_params["name"]
        if name not in exported_files:
            exported_files = await list_exported_files()
        if name not in exported_files:
            raise HTTPException(404, "neither the current nor the previous version has this file")
        file, record = exported_files[name]
        await check_deletions(parse_query(request.scope["query_string"], ExportQuery), record)
        try:
            return Response(await context.files.get(file), media_type=FILE_MEDIA_TYPE)
        except MissingFileError as error:
            raise HTTPException(
                410,
                f"none of the workers {', '.join(file.addresses)} returned {name}. A worker deletes "
                "export files when its disk is nearly full, or beyond build.exportable_versions: check that they run "
                "and have free space, then run `coengage build` and export again",
            ) from error
