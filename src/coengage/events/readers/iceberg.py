"""The parts of an Iceberg table. This module needs the `iceberg` extra."""

import functools
from collections.abc import Iterator

import pyarrow as pa
from pyarrow import fs
from pyiceberg.exceptions import ValidationError
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import ArrowScan, PyArrowFileIO
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import DataScan, FileScanTask
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.transforms import IdentityTransform

from coengage.core.errors import InvalidInputError
from coengage.events.readers.directory_tree import DirectoryTree
from coengage.events.readers.input_file import TablePart
from coengage.events.readers.table_formats import ICEBERG_METADATA_NAME


class _FileIO(PyArrowFileIO):
    """Uses the caller's file system. PyIceberg would take an endpoint from the table, and ask AWS for the region."""

    def __init__(self, filesystem: fs.FileSystem) -> None:
        super().__init__()
        self._filesystem = filesystem

    def _initialize_fs(self, scheme: str, netloc: str | None = None) -> fs.FileSystem:
        if scheme not in (("s3", "s3a", "s3n") if isinstance(self._filesystem, fs.S3FileSystem) else ("file",)):
            raise InvalidInputError(f"its metadata names files in {scheme}://{netloc}; pass the table's own location")
        return self._filesystem


def find_current_metadata(tree: DirectoryTree, root: str) -> str:
    """Return the path of the hinted metadata file, or else of the last one. Only the catalog can resolve a conflict."""
    entries = {entry.base_name: entry.path for entry in tree.list_children(f"{root}/metadata")}
    versions = {name: int(match[1]) for name in entries if (match := ICEBERG_METADATA_NAME.fullmatch(name))}
    if "version-hint.text" in entries:
        with tree.filesystem.open_input_file(entries["version-hint.text"]) as file:
            hint = file.read().decode().strip()
        if not hint.isdigit():  # A numeric hint is written after the commit, so it may be behind.
            versions = {name: version for name, version in versions.items() if hint and name.startswith(hint)}
    if not versions or len(set(versions.values())) < len(versions):
        cause = "the Iceberg table has conflicting metadata files, as after a failed commit"
        raise InvalidInputError(f"{cause}; pass the .metadata.json file that its catalog names")
    return entries[max(versions, key=versions.__getitem__)]


def list_iceberg_parts(filesystem: fs.FileSystem, metadata_path: str) -> list[TablePart]:
    """Return one part per data file of the current snapshot."""
    io, prefix = _FileIO(filesystem), "s3://" if isinstance(filesystem, fs.S3FileSystem) else ""
    try:
        metadata = FromInputFile.table_metadata(io.new_input(prefix + metadata_path))
        tasks = sorted(DataScan(metadata, io).plan_files(), key=lambda task: task.file.file_path)
    except (ValueError, NotImplementedError, ValidationError) as error:
        raise InvalidInputError(f"cannot read the Iceberg table: {error}") from error
    schema = metadata.schema()
    identity_ids = {field.source_id for field in metadata.spec().fields if field.transform == IdentityTransform()}
    partition_names, arrow_schema = (
        [field.name for field in schema.fields if field.field_id in identity_ids],
        schema.as_arrow(),
    )
    metadata = metadata.model_copy(
        update={"snapshots": [], "snapshot_log": [], "metadata_log": []}
    )  # Each part has it.
    return [
        TablePart(
            io.parse_location(task.file.file_path)[2],
            task.file.file_size_in_bytes,
            str(sorted(file.file_path for file in task.delete_files)),
            arrow_schema,
            partition_names,
            functools.partial(_scan_file, metadata, io, task),
        )
        for task in tasks
    ]


def _scan_file(metadata: TableMetadata, io: _FileIO, task: FileScanTask, names: list[str]) -> Iterator[pa.RecordBatch]:
    return ArrowScan(metadata, io, metadata.schema().select(*names), AlwaysTrue()).to_record_batches([task])
