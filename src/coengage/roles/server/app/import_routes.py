"""The routes that start, report and cancel imports on the workers."""

from msgspec import Struct

from coengage.log.imports.access import check_paths
from coengage.log.imports.jobs import (
    ImportRequest,
    ImportStatus,
    JobInput,
    cancel_job,
    create_read_options,
    read_job,
    start_job,
)
from coengage.log.metadata.read_only import check_writable
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.http.responses import HttpError


class ImportQuery(Struct, forbid_unknown_fields=True):
    import_id: str


def _require_status(status: ImportStatus | None) -> ImportStatus:
    if status is None:
        raise HttpError(404, "no import has this import_id: a status stays for an hour after the import's end")
    return status


async def start_import(context: ServerContext, body: ImportRequest) -> ImportStatus:
    """Have the workers save the events of files as backfill, in log.archive. An equal running import continues."""
    if not context.config.log.archive:
        raise HttpError(409, "workers import into log.archive: set it on all nodes, or import without --on-workers")
    check_paths(body.paths, context.config.log.archive)
    create_read_options(body.options)
    await check_writable(context.etcd)
    return await start_job(context.etcd, JobInput(body, tuple(context.config.events.weights)))


async def get_import(context: ServerContext, query: ImportQuery) -> ImportStatus:
    """Return the progress of an import."""
    job = await read_job(context.etcd, query.import_id)
    return _require_status(job.status if job else None)


async def cancel_import(context: ServerContext, body: ImportQuery) -> ImportStatus:
    """Stop an import. The files that it has saved stay."""
    return _require_status(await cancel_job(context.etcd, body.import_id))
