"""A backup's manifest, and the generations that let backups overlap.

Each run takes a generation above all that it sees, and writes a marker before it reads a manifest. Its files' names
start with that generation, so no run overwrites another's. The intact manifest of the highest generation is the backup.
A run reuses only the files of the manifest that it read, its base, and those of higher generations. It copies its base
into its marker. After writing its manifest, a run deletes the files that no higher generation may reuse. A run that
starts later has at least that manifest as its base.

An NFS client's listings can be outdated. So a directory also has the newest generation in a file, whose lock a run
holds while it takes a generation and while it deletes.
"""

import contextlib
import fcntl
import os
import re
import secrets
from collections.abc import Collection, Iterator
from io import BytesIO
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

import msgspec

from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError
from coengage.core.files import TEMPORARY_SUFFIX, compute_checksum, create_directory
from coengage.log.archive.location import Location
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.migrations.directives import ACTION_NAMES

SEGMENT_SUFFIX = ".coengage-segment"
_MANIFEST_SUFFIX, _MARKER_SUFFIX = ".coengage-manifest", ".coengage-started"
_MANIFEST_COPY_NAME = "coengage-backup.json"  # The only manifest of format version 1.
LOCK_NAME = ".coengage-lock"
_GENERATION_PATTERN = re.compile(r"\d{10}-[0-9a-f]{8}(?=.*\.coengage-\w+$)")
_TEMPORARY_PATTERN = re.compile(rf"tmp\w{{8}}{re.escape(TEMPORARY_SUFFIX)}")
_FORMAT_VERSION = 3
_DECODING_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, CorruptFileError)


class BackupFile(msgspec.Struct, frozen=True):
    name: str
    segment: Segment
    source_name: str = ""  # The log segment that the events were copied from.


class BackupManifest(msgspec.Struct, frozen=True):
    cluster_id: str
    generation: str  # Empty in format version 1, whose files can hold deleted users.
    offset: int  # The backup holds every commit up to this offset.
    hash_key: bytes  # Empty if no file holds hashes.
    files: list[BackupFile]  # Those of one record type are in offset order.
    format_version: int = _FORMAT_VERSION
    published_time_ms: int | None = None  # The cut time of the source's version, or 0. Unknown before format version 3.
    loss_keys: tuple[str, ...] = ()  # Of the recoveries and given-up segments that preceded this backup.
    counter_key: str = ""  # Each backup to this destination writes that etcd key, after it has read the catalog.
    counter_version: int = 0  # The key's version after this backup's write.

    @property
    def backup_id(self) -> str:
        return f"{self.cluster_id}/{self.generation}/{self.offset}"

    @property
    def byte_count(self) -> int:
        return sum(file.segment.size for file in self.files)


class Backup(NamedTuple):
    manifest: BackupManifest
    damaged_manifest_names: list[str]


class _Header(msgspec.Struct):
    format_version: int


class _Envelope(msgspec.Struct):
    format_version: int
    checksum: str
    manifest: msgspec.Raw


class _Version1Manifest(msgspec.Struct):
    format_version: Literal[1]
    log_id: str
    offset: int
    segments: list[Segment]


def get_generation(file_name: str) -> str:
    match = _GENERATION_PATTERN.match(file_name)
    return match[0] if match else ""


@contextlib.contextmanager
def _lock_generation(location: Location) -> Iterator[BinaryIO]:
    """Yield the file that names the newest marker. S3 needs none, because its listings are consistent."""
    if not (directory := Path(location.directory)).is_absolute():
        yield BytesIO()
        return
    create_directory(directory)
    with os.fdopen(os.open(directory / LOCK_NAME, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        yield file


def start_generation(location: Location) -> str:
    with _lock_generation(location) as file:
        newest = _find_newest_generation([*location.list_files(), file.read().decode(errors="replace")])
        generation = f"{_get_generation_number(newest) + 1:010d}-{secrets.token_hex(4)}"
        location.write_file(generation + _MARKER_SUFFIX, b"")
        file.seek(0)
        file.write((generation + _MARKER_SUFFIX).encode())
        file.truncate()
    return generation


def list_missing_manifests(location: Location, manifest: BackupManifest) -> list[str]:
    names = {_MANIFEST_COPY_NAME, manifest.generation + _MANIFEST_SUFFIX} if manifest.generation else set()
    return sorted(names.difference(location.list_files()))


def find_backup(location: Location) -> Backup | None:
    """Return the newest complete backup, or None if `location` has no manifest."""
    manifests, causes = [], {}
    for name in filter(_is_manifest, sorted(location.list_files())):
        try:
            manifests.append(_decode_manifest(location.read_file(name)))
        except _DECODING_ERRORS as error:
            causes[name] = f"{name}: {error}"
    if causes and not manifests:
        raise CorruptFileError(f"{location.directory} has no intact manifest ({'; '.join(causes.values())})")
    return Backup(max(manifests, key=lambda manifest: manifest.generation), list(causes)) if manifests else None


def read_backup(location: Location) -> Backup:
    if backup := find_backup(location):
        return backup
    raise InvalidInputError(f"{location.directory} holds no backup: {_MANIFEST_COPY_NAME} is missing")


def write_manifest(location: Location, manifest: BackupManifest) -> None:
    location.write_file(manifest.generation + _MANIFEST_SUFFIX, _encode_manifest(manifest))


def record_base(location: Location, generation: str, base: BackupManifest) -> None:
    """Let overlapping runs delete the files that `generation` won't reuse."""
    content = _encode_manifest(msgspec.structs.replace(base, format_version=_FORMAT_VERSION))
    location.write_file(generation + _MARKER_SUFFIX, content)


def finish_generation(location: Location, manifest: BackupManifest, initial_names: Collection[str] = ()) -> bool:
    """Duplicate the written `manifest`, and delete the files that neither it nor a newer run needs.

    Return False if a run is newer. A temporary file may then be that run's, unless it is in `initial_names`.
    """
    with _lock_generation(location) as lock_file:
        # A listing can miss a generation that another run replaces meanwhile, so both of two listings count.
        names = location.list_files()
        marker_name = lock_file.read().decode(errors="replace")
        generations = set(map(get_generation, [*names, *location.list_files(), marker_name]))
        if (bases := _read_newer_bases(location, manifest.generation, generations)) is None:
            return False
        if _find_newest_generation(list(filter(_is_manifest, names))) > manifest.generation:
            return False
        location.write_file(_MANIFEST_COPY_NAME, _encode_manifest(manifest))
        kept_names = {file.name for kept in [manifest, *bases] for file in kept.files}
        kept_names.add(manifest.generation + _MANIFEST_SUFFIX)
        last_generation = min(kept.generation for kept in [manifest, *bases])
        for name in sorted(set(names) - kept_names, key=_is_manifest, reverse=True):
            is_abandoned = _TEMPORARY_PATTERN.fullmatch(name) and (not bases or name in initial_names)
            if "" < get_generation(name) <= last_generation or _is_version_1_segment(name) or is_abandoned:
                location.delete_file(name)
    return not bases


def _read_newer_bases(location: Location, generation: str, generations: set[str]) -> list[BackupManifest] | None:
    """Return the bases of the `generations` above `generation`, or None if one is unknown."""
    newer = sorted(other for other in generations if other > generation)
    numbers = set(map(_get_generation_number, [generation, *newer]))
    if max(numbers) - min(numbers) >= len(numbers):  # An outdated listing lacks a run.
        return None
    try:
        return [_decode_manifest(location.read_file(other + _MARKER_SUFFIX)) for other in newer]
    except _DECODING_ERRORS:
        return None


def _get_generation_number(generation: str) -> int:
    return int(generation.partition("-")[0] or 0)


def _is_version_1_segment(file_name: str) -> bool:
    return file_name.endswith(SEGMENT_SUFFIX) and not get_generation(file_name)


def _find_newest_generation(file_names: list[str]) -> str:
    return max(map(get_generation, file_names), default="")


def _is_manifest(file_name: str) -> bool:
    return file_name == _MANIFEST_COPY_NAME or file_name.endswith(_MANIFEST_SUFFIX)


def _encode_manifest(manifest: BackupManifest) -> bytes:
    body = msgspec.json.encode(manifest)
    return msgspec.json.encode(_Envelope(_FORMAT_VERSION, compute_checksum([body]), msgspec.Raw(body)))


def _decode_manifest(content: bytes) -> BackupManifest:
    if msgspec.json.decode(content, type=_Header).format_version == 1:
        return _convert_version_1(msgspec.json.decode(content, type=_Version1Manifest))
    envelope = msgspec.json.decode(content, type=_Envelope)
    if compute_checksum([bytes(envelope.manifest)]) != envelope.checksum:
        raise CorruptFileError("it fails its checksum")
    if (format_version := msgspec.json.decode(envelope.manifest, type=_Header).format_version) not in (
        2,
        _FORMAT_VERSION,
    ):
        raise CoengageError(f"the backup has {format_version=}, which needs a later release of coengage")
    return msgspec.json.decode(envelope.manifest, type=BackupManifest)


def _convert_version_1(manifest: _Version1Manifest) -> BackupManifest:
    """That format has no checksum, so the fields that decide on a deletion's effect are checked for consistency."""
    action_names = {name for names in ACTION_NAMES.values() for name in names}
    for segment in manifest.segments:
        has_unknown_action = segment.record_type == RecordType.DIRECTIVE and set(segment.event_types) - action_names
        if has_unknown_action or (not segment.is_merged and segment.first_offset != segment.last_offset):
            raise CorruptFileError(f"the descriptor of segment {segment.name!r} is inconsistent")
    files = [BackupFile(segment.name.replace("/", "-") + SEGMENT_SUFFIX, segment) for segment in manifest.segments]
    return BackupManifest(manifest.log_id, "", manifest.offset, b"", files, format_version=1)
