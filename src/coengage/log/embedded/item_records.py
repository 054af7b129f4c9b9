"""Attribute and hide records in memory, and their files in a saved `Recommender`."""

from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, describe_file, write_atomically
from coengage.core.results import Item
from coengage.events.attributes import ATTRIBUTE_SCHEMA, NO_ATTRIBUTE
from coengage.events.item_validation import check_names
from coengage.events.schema import HIDE_SCHEMA
from coengage.log.format.records import RecordType, keep_last_rows

_FORMAT_METADATA = {b"coengage:format_version": b"1"}
_MAX_CHUNK_COUNT = 1000


def describe_item(item_id: str, attributes: pa.Table, hides: pa.Table) -> Item:
    """In both tables, each key's rows are in log order."""
    attribute_rows, hide_rows = (rows.filter(pc.equal(rows["item_id"], item_id)) for rows in (attributes, hides))
    values = dict(zip(attribute_rows["attribute"].to_pylist(), attribute_rows["values"].to_pylist(), strict=True))
    is_hidden = bool(hide_rows) and hide_rows["is_hidden"][-1].as_py()
    return Item(item_id, {name: values[name] for name in sorted(values) if values[name]}, bool(values), is_hidden)


def list_hidden_ids(hides: pa.Table) -> pa.ChunkedArray:
    last_rows = keep_last_rows(RecordType.HIDE, hides)
    return last_rows["item_id"].filter(last_rows["is_hidden"]).sort()


class ItemRecords:
    """Attribute and hide records in memory, in the order in which they were applied."""

    def __init__(self) -> None:
        self._tables = {
            RecordType.ATTRIBUTE: [ATTRIBUTE_SCHEMA.empty_table()],
            RecordType.HIDE: [HIDE_SCHEMA.empty_table()],
        }
        self._added_counts = dict.fromkeys(self._tables, 0)  # The rows after the first table.
        self._names: set[str] = set()

    def add_rows(self, record_type: RecordType, rows: pa.Table) -> None:
        if record_type == RecordType.ATTRIBUTE:
            check_names(names := self._names.union(rows["attribute"].unique().to_pylist()) - {NO_ATTRIBUTE})
            self._names = names
        (tables := self._tables[record_type]).append(rows)
        self._added_counts[record_type] += len(rows)
        if self._added_counts[record_type] > len(tables[0]):
            tables[:] = [keep_last_rows(record_type, self._get_rows(record_type)) if tables[0] else rows]
            self._added_counts[record_type] = 0
        elif len(tables) > _MAX_CHUNK_COUNT:
            tables[1:] = [pa.concat_tables(tables[1:]).combine_chunks()]

    def get_item(self, item_id: str) -> Item:
        return describe_item(item_id, self._get_rows(RecordType.ATTRIBUTE), self._get_rows(RecordType.HIDE))

    def list_hidden_items(self) -> list[str]:
        return list_hidden_ids(self._get_rows(RecordType.HIDE)).to_pylist()

    def write_files(self, directory: Path) -> dict[str, FileReference]:
        """Return a file for each record type that has rows."""
        tables = {record_type.value: self._get_rows(record_type) for record_type in self._tables}
        return {name: write_record_file(directory, name, rows) for name, rows in tables.items() if rows}

    def _get_rows(self, record_type: RecordType) -> pa.Table:
        return pa.concat_tables(self._tables[record_type][:])


def write_record_file(directory: Path, record_name: str, rows: pa.Table) -> FileReference:
    pq.write_table(rows.replace_schema_metadata(_FORMAT_METADATA), sink := pa.BufferOutputStream())
    content = [memoryview(sink.getvalue())]
    file = describe_file("", content)
    name = f"{record_name}s-{file.checksum}.parquet"
    write_atomically(directory / name, content)
    return FileReference(name, file.size, file.checksum)


def read_record_file(path: Path, content: bytes) -> pa.Table:
    """Decode the `content` of a file of `write_record_file`."""
    rows = pq.ParquetFile(pa.BufferReader(content)).read()
    if rows.schema.metadata != _FORMAT_METADATA:
        raise CorruptFileError(f"{path} has a format that this release does not read")
    return rows.replace_schema_metadata()
