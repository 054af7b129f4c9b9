"""The requests and statuses of imports in etcd. Servers start and cancel jobs, and the leading controller runs them."""

import hashlib
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.events.read_options import OPTION_NAMES, ReadOptions

_REQUESTS_PREFIX = "/log/import-requests-v1/"  # + import ID. It exists until the job ends.
_STATUSES_PREFIX = "/log/import-statuses-v1/"  # + import ID. Every change of a job rewrites it.
_ENDED_TTL_SECONDS = 3600  # An error can quote a row, so it must not stay.

ImportOptions: Any = msgspec.defstruct(
    "ImportOptions",
    [(name, ReadOptions.__annotations__.get(name, str) | None, None) for name in OPTION_NAMES],
    forbid_unknown_fields=True,
    omit_defaults=True,
)


class ImportRequest(Struct, forbid_unknown_fields=True):
    paths: Annotated[list[str], Meta(min_length=1, description="Absolute paths or s3:// URLs, as for `import`.")]
    options: ImportOptions = msgspec.field(default_factory=ImportOptions)
    access_digest: Annotated[str, Meta(description="Shows that the caller can read the files outside S3.")] = ""


def create_read_options(options: ImportOptions) -> ReadOptions:
    return ReadOptions(**msgspec.structs.asdict(options))


class ImportStatus(Struct):
    import_id: str
    state: Literal["queued", "running", "finished", "failed"] = "queued"
    first_offset: Annotated[int, Meta(description="No event of `accepted` has a lower offset.")] = 0
    offset: Annotated[int, Meta(description="Once finished, no event of the files has a higher offset.")] = 0
    accepted: int = 0
    repeated_file_count: Annotated[int, Meta(description="The files that earlier imports had saved.")] = 0
    read_bytes: int = 0
    total_bytes: int = 0
    skipped_causes: dict[str, int] = {}
    columns: list[dict[str, str]] = []
    warnings: list[str] = []
    error: Annotated[str | None, Meta(description="Why the import has failed, or waits.")] = None

    @property
    def has_ended(self) -> bool:
        return self.state in ("finished", "failed")


class JobInput(Struct):
    request: ImportRequest
    event_types: tuple[str, ...]


@dataclass
class ImportJob:
    """A change requires that the status still has `revision`. So it applies once, and rejects all delayed changes."""

    etcd: EtcdClient
    status: ImportStatus
    revision: int

    async def save_status(
        self, status: ImportStatus, operations: Sequence[Operation] = (), conditions: Sequence[Compare] = ()
    ) -> bool:
        """Return whether `status` is stored, with `operations`. After an error, read the job again."""
        key, lease = _STATUSES_PREFIX + status.import_id, 0
        if status.has_ended:
            lease = await self.etcd.grant_lease(_ENDED_TTL_SECONDS)
            operations = [*operations, Delete(_REQUESTS_PREFIX + status.import_id)]
        put = Put(key, msgspec.json.encode((status, secrets.token_hex(8))), lease)  # The token identifies this write.
        is_unchanged = Compare(key, "mod_revision", "==", self.revision)
        result = await self.etcd.txn([is_unchanged, *conditions], [put, *operations], [Range(key)], idempotent=True)
        if result.succeeded:
            self.revision = result.revision
        elif (items := result.ranges[0].items) and items[0].value == put.value:
            self.revision = items[0].mod_revision
        else:
            return False
        self.status = status
        return True


def _decode_job(etcd: EtcdClient, item: KeyValue) -> ImportJob:
    return ImportJob(etcd, msgspec.json.decode(item.value, type=tuple[ImportStatus, str])[0], item.mod_revision)


async def read_job(etcd: EtcdClient, import_id: str) -> ImportJob | None:
    item = await etcd.get(_STATUSES_PREFIX + import_id)
    return _decode_job(etcd, item) if item else None


async def start_job(etcd: EtcdClient, job_input: JobInput) -> ImportStatus:
    """Return the status of a new job, or of an equal one that has not ended."""
    value = msgspec.json.encode(job_input, order="deterministic")
    import_id = hashlib.sha256(value).hexdigest()[:16]
    while True:
        result = await etcd.range(_STATUSES_PREFIX + import_id)
        status = ImportStatus(import_id, first_offset=result.revision + 1)
        job = _decode_job(etcd, result.items[0]) if result.items else ImportJob(etcd, status, 0)
        is_active = result.items and not job.status.has_ended
        if is_active or await job.save_status(status, [Put(_REQUESTS_PREFIX + import_id, value)]):
            return job.status


async def cancel_job(etcd: EtcdClient, import_id: str) -> ImportStatus | None:
    """Return the final status. No further bundle is committed."""
    while (job := await read_job(etcd, import_id)) and not job.status.has_ended:
        await job.save_status(msgspec.structs.replace(job.status, state="failed", error="the import was cancelled"))
    return job.status if job else None


async def read_next_job(etcd: EtcdClient) -> tuple[ImportJob, JobInput] | None:
    """Return the oldest job that has not ended."""
    for item in sorted((await etcd.range(_REQUESTS_PREFIX, prefix=True)).items, key=lambda item: item.mod_revision):
        if (job := await read_job(etcd, item.key.removeprefix(_REQUESTS_PREFIX))) and not job.status.has_ended:
            return job, msgspec.json.decode(item.value, type=JobInput)
    return None
