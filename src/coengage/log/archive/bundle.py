"""Bundles: consecutive event segments in one directory of the archive, with an index file of their descriptors.

etcd stores one `Segment` per bundle, which has the index file's name and checksum, and the totals of the segments.
A bundle's offsets and directory never change. An erasure replaces some of its segments, and its index file.
The first index of an imported bundle precedes its commit, so its segments take their offset and time from the bundle.
"""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

import msgspec

from coengage.core.errors import CorruptFileError
from coengage.core.files import compute_checksum
from coengage.core.tasks import map_concurrently
from coengage.events.checksum import CHECKSUM_MODULUS
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.format.records import RecordType
from coengage.log.format.segment import BUNDLE_PREFIX, INDEX_SUFFIX, CommittedRows, Segment, unite_event_types
from coengage.transport.files.client import CopyError

INDEX_COPY_SUFFIX = "-copy"  # No segment is readable without the index, so it is stored twice.
MAX_BUNDLE_BYTES = 12 << 30  # Before compression: about 400M events.
MAX_BUNDLE_SPAN_MS = 86_400_000  # Retention deletes whole bundles.
MAX_BUNDLE_INPUTS = 1000  # One transaction replaces them all.
_MIN_GROWTH = 1 / 16  # A bundle below the limits adds this share to the archive, so their count grows logarithmically.


class _BundleIndex(msgspec.Struct):
    format_version: Literal[1, 2]  # Version 2 introduced segments without an offset.
    segments: list[Segment]


def plan_bundle(segments: Sequence[Segment], bundles: Sequence[Segment], *, is_due: bool = False) -> list[Segment]:
    """Return the prefix of `segments` that forms the next bundle, or nothing if the bundle should wait for more."""
    size = 0
    for index, segment in enumerate(segments):
        size += segment.decoded_size
        span_ms = segment.acknowledged_at - segments[0].acknowledged_at
        if index and (size > MAX_BUNDLE_BYTES or span_ms > MAX_BUNDLE_SPAN_MS or index == MAX_BUNDLE_INPUTS):
            return list(segments[:index])
    return list(segments) if is_due or size >= _MIN_GROWTH * sum(bundle.decoded_size for bundle in bundles) else []


def generate_directory_name(first_offset: int) -> str:
    return f"{BUNDLE_PREFIX}{first_offset:012d}-{secrets.token_hex(8)}"


def generate_segment_name(directory: str, revision: int) -> str:
    return f"{directory}/{revision:012d}-{secrets.token_hex(8)}"


def get_directory(segment: Segment) -> str:
    return segment.name.partition("/")[0]


def list_missing_names(segments: Iterable[Segment], file_sizes: Mapping[str, int]) -> list[str]:
    return [segment.name for segment in segments if file_sizes.get(segment.name) != segment.size]


def describe_bundle(index_name: str, segments: Sequence[Segment]) -> Segment:
    committed = [segment.committed_rows for segment in segments if segment.committed_rows]
    assert len(committed) == len(segments), "every archived segment is the output of a merge or an import"
    committed_count, committed_checksum = map(sum, zip(*committed, strict=True))
    timestamps = [segment.max_timestamp for segment in segments if segment.max_timestamp is not None]
    return Segment(
        format_version=3,
        name=index_name,
        size=sum(segment.size for segment in segments),
        checksum=_get_index_checksum(index_name),
        block_index=b"",
        event_types=unite_event_types(segment.event_types for segment in segments),
        stored_type=RecordType.EVENT,
        holds_live_events=any(segment.holds_live_events for segment in segments),
        row_count=sum(segment.row_count for segment in segments),
        decoded_size=sum(segment.decoded_size for segment in segments),
        acknowledged_at=max(segment.acknowledged_at for segment in segments),
        first_offset=segments[0].first_offset,
        last_offset=segments[-1].last_offset,
        committed_rows=CommittedRows(committed_count, committed_checksum % CHECKSUM_MODULUS),
        max_timestamp=max(timestamps) if len(timestamps) == len(segments) else None,
    )


async def write_index(archive: Archive, segments: list[Segment], revision: int) -> Segment:
    """Return the bundle of `segments`. A log cut pins it by the `revision` in its name."""
    content = msgspec.msgpack.encode(_BundleIndex(2, segments))
    name = f"{get_directory(segments[0])}/{revision:012d}-{compute_checksum([content])}{INDEX_SUFFIX}"
    await archive.write_file(name + INDEX_COPY_SUFFIX, content)
    await archive.write_file(name, content)
    return describe_bundle(name, segments)


async def repair_index(archive: Archive, index_name: str) -> str | None:
    """Rewrite a missing or damaged copy of the index, and return its name. Raise CopyError if both copies are."""
    names, checksum = (index_name, index_name + INDEX_COPY_SUFFIX), _get_index_checksum(index_name)
    for name, other_name in names, names[::-1]:
        try:
            await archive.read_file(name, checksum)
        except CopyError:
            await archive.write_file(name, await archive.read_file(other_name, checksum))
            return name
    return None


async def read_index(archive: Archive, index_name: str) -> list[Segment]:
    try:
        content = await archive.read_file(index_name, _get_index_checksum(index_name))
    except CopyError:
        content = await archive.read_file(index_name + INDEX_COPY_SUFFIX, _get_index_checksum(index_name))
    try:
        return msgspec.msgpack.decode(content, type=_BundleIndex).segments
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"{index_name} in log.archive has an unsupported format: {error}") from error


async def expand_bundles(archive: Archive, segments: Iterable[Segment]) -> list[Segment]:
    """Return `segments`, with each bundle replaced by its own segments."""
    segments = list(segments)
    if not (names := [segment.name for segment in segments if segment.is_bundle]):
        return segments
    indexes = await map_concurrently(lambda name: read_index(archive, name), names, CONCURRENT_REQUESTS)
    members = dict(zip(names, indexes, strict=True))
    return [_fill_commit(member, segment) for segment in segments for member in members.get(segment.name, [segment])]


def _fill_commit(member: Segment, bundle: Segment) -> Segment:
    if member.last_offset:
        return member
    return msgspec.structs.replace(
        member, first_offset=bundle.first_offset, last_offset=bundle.last_offset, acknowledged_at=bundle.acknowledged_at
    )


def _get_index_checksum(index_name: str) -> str:
    return index_name.removesuffix(INDEX_SUFFIX).rpartition("-")[2]
