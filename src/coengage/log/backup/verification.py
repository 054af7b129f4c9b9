"""Verified reads of a backup's files, and the check of a whole backup without a cluster."""

from collections.abc import Callable
from typing import NamedTuple, TypeAlias

from coengage.log.archive.location import Location
from coengage.log.backup.contents import SegmentContent
from coengage.log.backup.manifest import BackupFile, BackupManifest, list_missing_manifests, read_backup

ReportProgress: TypeAlias = Callable[[int, int], None]  # The finished and the total amount.


class Verification(NamedTuple):
    manifest: BackupManifest
    damaged_names: list[str]
    lost_counts: dict[str, int]  # By record type.


def read_segment(location: Location, file: BackupFile) -> SegmentContent:
    return SegmentContent.verify_blocks(file.segment, location.read_file(file.name))


def describe_losses(lost_counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {record_type} records" for record_type, count in lost_counts.items()) or "nothing"


def add_losses(lost_counts: dict[str, int], content: SegmentContent) -> dict[str, int]:
    if content.is_intact or not (lost_count := content.count_lost_rows()):
        return lost_counts
    record_type = content.segment.record_type.value
    return lost_counts | {record_type: lost_counts.get(record_type, 0) + lost_count}


def verify_backup(source: str, report_progress: ReportProgress) -> Verification:
    location = Location(source)
    manifest, damaged_names = read_backup(location)
    damaged_names += list_missing_manifests(location, manifest)
    lost_counts: dict[str, int] = {}
    finished_size, total_size = 0, manifest.byte_count
    for file in manifest.files:
        if not (content := read_segment(location, file)).is_intact:
            damaged_names.append(file.name)
            lost_counts = add_losses(lost_counts, content)
        report_progress(finished_size := finished_size + file.segment.size, total_size)
    if damaged_names and read_backup(location).manifest.backup_id != manifest.backup_id:
        return verify_backup(source, report_progress)  # A newer backup has replaced the files.
    return Verification(manifest, damaged_names, lost_counts)
