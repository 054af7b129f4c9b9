"""The etcd keys of publication and builds, and the encoding of their values."""

import json
import uuid
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import Any, TypeVar

import msgspec

from coengage.core import aggregates
from coengage.core.aggregates import StoredAggregates
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.etcd.client import EtcdClient, Put, Range, RangeResult, get_prefix_end
from coengage.etcd.membership import NodeInfo, list_nodes
from coengage.migrations.manifests import replicate_item_files
from coengage.publication.records import BuildInputs, PublicationState, ServerReport, Snapshot
from coengage.publication.site_role import SITE_ROLE_KEY, SiteRole

Record = TypeVar("Record")

PUBLICATION_KEY = "/publication/state"
CONTROLLER_PREFIX = "/controller/"
LEADER_KEY = "/controller/leader"
BUILD_STATUS_KEY = "/controller/build-status"
BUILD_REQUEST_KEY = "/controller/build-request"  # Its mod_revision is the request ID.
SERVER_BUILD_REQUEST_KEY = "/controller/server-build-request"  # The version that a server needs replaced.
ROLLBACK_REQUEST_KEY = "/controller/rollback-request"
HOLD_REQUEST_KEY = "/controller/hold-request"
MANIFESTS_PREFIX = "/manifests/"
_PARTIAL_NAME_PREFIX = "partial-"  # Such a manifest lists files of a running build, for the servers to prefetch.
REPORTS_PREFIX = "/publication/reports/"
# Part of every write of the publication, a report or the site's role, so that a poll reads one empty key.
MARK_CHANGED = Put("/publication/changed", b"")

FORMAT_VERSION = 1
MANIFEST_CHUNK_BYTES = 256 << 10
_CHUNKS_PER_PAGE = 8
_EXPORT_PART = "export/"  # The keys of the export files' chunks, which sort after those of the rest of a manifest.
_AGGREGATES_PART = f"stored-aggregates-v{aggregates.FORMAT_VERSION}/"  # Sorts after _EXPORT_PART.
_WORKERS_PART = "workers"  # Also sorts after _EXPORT_PART.
# Of the last build. It is deleted like an unused manifest.
BUILD_INPUTS_PREFIX = f"{MANIFESTS_PREFIX}build-inputs-v1/{_AGGREGATES_PART}"


def get_build_suffix(cluster_id: str) -> str:
    """Return the end of a cluster's build IDs. Every published file's name starts with its build ID."""
    return f"-c{cluster_id[:8]}"


def encode_record(record: object) -> bytes:
    return msgspec.json.encode((FORMAT_VERSION, record))


def decode_record(value: bytes, record_type: type[Record]) -> Record:
    format_version, body = msgspec.json.decode(value, type=tuple[int, msgspec.Raw])
    if format_version != FORMAT_VERSION:
        raise CorruptFileError(f"unsupported format_version={format_version} of {record_type.__name__} in etcd")
    return msgspec.json.decode(body, type=record_type)


def decode_optional(result: RangeResult, record_type: type[Record]) -> Record | None:
    """Decode the result of reading one key, which may be missing."""
    return decode_record(result.items[0].value, record_type) if result.items else None


def get_mod_revision(result: RangeResult) -> int:
    return result.items[0].mod_revision if result.items else 0


def encode_manifest(manifest: Manifest, *, is_partial: bool = False) -> list[Put]:
    """Return the writes that store `manifest`, each small enough for a transaction of its own."""
    name = _PARTIAL_NAME_PREFIX + uuid.uuid4().hex if is_partial else manifest.build_id
    serving_part = manifest.model_copy(update={"export_files": []}).model_dump_json().encode()
    writes = _encode_chunks(f"{MANIFESTS_PREFIX}{name}/", serving_part)
    if manifest.export_files:
        writes += _encode_chunks(f"{MANIFESTS_PREFIX}{name}/{_EXPORT_PART}", encode_record(manifest.export_files))
    return writes


def _encode_chunks(prefix: str, content: bytes) -> list[Put]:
    data = zlib.compress(content)
    starts = range(0, len(data), MANIFEST_CHUNK_BYTES)
    return [Put(f"{prefix}{start:012}", data[start : start + MANIFEST_CHUNK_BYTES]) for start in starts]


def _decode_chunks(data: bytes, new_addresses: Mapping[str, str]) -> bytes:
    """Return the JSON content of the joined chunks in `data`, with the `new_addresses` in each FileReference."""

    def replace_addresses(fields: dict[str, Any]) -> dict[str, Any]:
        if isinstance(fields.get("addresses"), list):
            fields["addresses"] = [new_addresses.get(address, address) for address in fields["addresses"]]
        return fields

    content = zlib.decompress(data)
    return json.dumps(json.loads(content, object_hook=replace_addresses)).encode() if new_addresses else content


def encode_worker_names(build_id: str, nodes: Iterable[NodeInfo]) -> Put:
    """Return the write by which a build's files are found after their workers restart on other hosts or ports."""
    names = {node.address: node.name for node in nodes if node.role == "worker"}
    return Put(f"{MANIFESTS_PREFIX}{build_id}/{_WORKERS_PART}", encode_record(names))


async def _read_new_addresses(etcd: EtcdClient, build_id: str) -> dict[str, str]:
    """Return the current addresses of the workers that have moved since the build, by their addresses then."""
    names = decode_optional(await etcd.range(f"{MANIFESTS_PREFIX}{build_id}/{_WORKERS_PART}"), dict[str, str]) or {}
    addresses = {node.name: node.address for node in await list_nodes(etcd, "worker")}
    return {address: addresses[name] for address, name in names.items() if addresses.get(name, address) != address}


async def list_partial_manifests(etcd: EtcdClient) -> set[str]:
    """Return the names under which `read_manifest` finds them."""
    chunks = await etcd.range(MANIFESTS_PREFIX + _PARTIAL_NAME_PREFIX, prefix=True, keys_only=True)
    return {item.key.removeprefix(MANIFESTS_PREFIX).partition("/")[0] for item in chunks.items}


async def read_manifest(etcd: EtcdClient, build_id: str, *, with_export_files: bool = True) -> Manifest:
    """Without `with_export_files`, `export_files` may be empty. They are four fifths of a manifest."""
    prefix = f"{MANIFESTS_PREFIX}{build_id}/"
    export_prefix = prefix + _EXPORT_PART
    end = get_prefix_end(export_prefix) if with_export_files else export_prefix
    if not (items := (await etcd.range(prefix, end=end, page_size=_CHUNKS_PER_PAGE)).items):
        raise UnavailableError(f"the manifest of build_id={build_id} was removed")
    serving_data = b"".join(item.value for item in items if item.key < export_prefix)
    new_addresses = await _read_new_addresses(etcd, build_id)
    manifest = replicate_item_files(Manifest.model_validate_json(_decode_chunks(serving_data, new_addresses)))
    if export_data := b"".join(item.value for item in items if item.key > export_prefix):
        export_files = decode_record(_decode_chunks(export_data, new_addresses), list[FileReference])
        return manifest.model_copy(update={"export_files": export_files})
    return manifest


def encode_aggregates(build_id: str, stored: StoredAggregates) -> list[Put]:
    """Return the writes that store a build's aggregates beside its manifest, with which they are deleted."""
    return _encode_chunks(f"{MANIFESTS_PREFIX}{build_id}/{_AGGREGATES_PART}", encode_record(stored))


async def read_aggregates(etcd: EtcdClient, build_id: str) -> StoredAggregates | None:
    result = await etcd.range(
        f"{MANIFESTS_PREFIX}{build_id}/{_AGGREGATES_PART}", prefix=True, page_size=_CHUNKS_PER_PAGE
    )
    data = b"".join(item.value for item in result.items)
    new_addresses = await _read_new_addresses(etcd, build_id)
    return decode_record(_decode_chunks(data, new_addresses), StoredAggregates) if data else None


def encode_build_inputs(inputs: BuildInputs) -> list[Put]:
    return _encode_chunks(BUILD_INPUTS_PREFIX, encode_record(inputs))


async def read_build_inputs(etcd: EtcdClient) -> BuildInputs | None:
    result = await etcd.range(BUILD_INPUTS_PREFIX, prefix=True, page_size=_CHUNKS_PER_PAGE)
    try:
        return decode_record(zlib.decompress(b"".join(item.value for item in result.items)), BuildInputs)
    except zlib.error:  # Some or all chunks are missing.
        return None


class SnapshotReader:
    """Makes linearizable reads of the snapshot that transfer only what has changed. Reads must not overlap."""

    def __init__(self, etcd: EtcdClient, timeout: float) -> None:
        self.snapshot = Snapshot()
        self._etcd = etcd
        self._timeout = timeout
        self._revision = 0
        self._reports: dict[str, tuple[int, ServerReport]] = {}  # Instance ID -> (create_revision, report)

    async def read_snapshot(self) -> Snapshot:
        # During a switch, changes are likely and requests wait for this read, so it takes one round trip.
        if self.snapshot.publication.switching or await self._has_changed():
            await self._read_changes(self._revision)
        return self.snapshot

    async def read_publication(self) -> Snapshot:
        """Return the current publication with the reports of the last snapshot. None of those has been deleted."""
        result = await self._etcd.range(PUBLICATION_KEY, timeout=self._timeout)
        if (revision := get_mod_revision(result)) != self.snapshot.publication_revision:
            publication = decode_optional(result, PublicationState) or PublicationState()
            if publication.eviction_count == self.snapshot.publication.eviction_count:
                self.snapshot = replace(self.snapshot, publication=publication, publication_revision=revision)
            else:
                await self._read_changes(0)
        return self.snapshot

    async def _has_changed(self) -> bool:
        marker = await self._etcd.get(MARK_CHANGED.key, timeout=self._timeout)
        return marker is not None and marker.mod_revision > self._revision

    async def _read_changes(self, after_revision: int) -> None:
        ranges = [Range(PUBLICATION_KEY), Range(REPORTS_PREFIX, prefix=True, min_mod_revision=after_revision + 1)]
        result = await self._etcd.txn([], [*ranges, Range(SITE_ROLE_KEY)], timeout=self._timeout)
        state, changed_reports, stored_site = result.ranges
        publication = decode_optional(state, PublicationState) or PublicationState()
        if after_revision == 0:
            self._reports = {}
        elif publication.eviction_count != self.snapshot.publication.eviction_count:
            await self._read_changes(0)  # An incremental read doesn't show deletions.
            return
        for item in changed_reports.items:
            report = decode_record(item.value, ServerReport)
            self._reports[item.key.removeprefix(REPORTS_PREFIX)] = (item.create_revision, report)
        ordered = sorted(self._reports.items(), key=lambda entry: entry[1][0])
        reports = {instance: report for instance, (_, report) in ordered}
        site = decode_optional(stored_site, SiteRole) or SiteRole()
        self.snapshot, self._revision = Snapshot(publication, get_mod_revision(state), reports, site), result.revision
