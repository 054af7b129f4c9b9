"""Tables of Delta Lake and Iceberg, as their own libraries write them, and the directories of other engines."""

import json
import os
import pickle
import shutil
import struct
import sys
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyroaring import BitMap64

from coengage import InvalidInputError
from coengage.events.read_options import ReadOptions
from coengage.events.tables import ReadReport, list_sources, read_source
from coengage.log.imports.access import hash_sample
from tests.support.event_files import read_pairs, read_rows, write_file

TIME = datetime(2024, 3, 15, 20, tzinfo=UTC)
ROWS = pa.table(
    {
        "user_id": ["ana", "erased", "bo"],
        "item_id": ["tent", "tent", "stove"],
        "event_type": ["click", "click", "a b/c=d%20"],
        "timestamp": [TIME] * 3,
    }
)
EXPECTED = [row | {"timestamp": TIME.timestamp() * 1000} for row in ROWS.take([0, 2]).to_pylist()]
KEPT_FILE = pa.table({"user_id": ["ana"], "item_id": ["tent"]})


def read_pickled_parts(location):
    """Read each part as another process would."""
    options = ReadOptions()
    parts = [pickle.loads(pickle.dumps(part)) for part in list_sources(location, options)]
    tables = [table for part in parts for table in read_source(part, options, None, 0, ReadReport())]
    assert all(part.position == part.size > 0 for part in parts)
    return sorted(pa.concat_tables(tables).to_pylist(), key=lambda row: row["user_id"])


def write_parquet(path, table=KEPT_FILE):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path)
    return path


def write_delta_table(location, **options):
    write_deltalake(location, ROWS, partition_by=["event_type"], **options)
    DeltaTable(location, storage_options=options.get("storage_options")).delete("user_id = 'erased'")


def create_iceberg_table(warehouse, rows=ROWS, partition_name="event_type", properties=None, **catalog_properties):
    catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=str(warehouse), **catalog_properties)
    catalog.create_namespace("lake")
    table = catalog.create_table("lake.events", rows.schema, properties=properties or {})
    if partition_name:
        with table.update_spec() as update:
            update.add_identity(partition_name)
    table.append(rows)
    return table


@pytest.mark.parametrize("configuration", [{}, {"delta.columnMapping.mode": "name"}], ids=["plain", "column mapping"])
def test_delta_table_gives_its_current_rows(tmp_path, configuration):
    write_delta_table(tmp_path, configuration=configuration)
    assert read_pickled_parts(tmp_path) == EXPECTED


def test_deletion_vector_of_a_delta_table_is_applied(tmp_path):
    def encode_z85(data):
        alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
        words = struct.iter_unpack(">I", data + bytes(-len(data) % 4))
        return "".join(alphabet[word // 85**power % 85] for (word,) in words for power in range(4, -1, -1))

    write_deltalake(tmp_path, ROWS, configuration={"delta.enableDeletionVectors": "true"})
    actions = map(json.loads, (tmp_path / "_delta_log" / f"{0:020}.json").read_text().splitlines())
    (file,) = [action["add"] for action in actions if "add" in action]
    bitmap = struct.pack("<I", 1681511377) + BitMap64([1]).serialize()
    vector = {"storageType": "i", "pathOrInlineDv": encode_z85(bitmap), "sizeInBytes": len(bitmap), "cardinality": 1}
    commit = [{"remove": {"path": file["path"], "dataChange": True}}, {"add": file | {"deletionVector": vector}}]
    write_file(tmp_path / "_delta_log" / f"{1:020}.json", "\n".join(map(json.dumps, commit)))
    assert read_pickled_parts(tmp_path) == EXPECTED


def write_delta_table_with_file(location, name, path):
    """The table is scanned as one part. Its log refers to the file `path` as `name`."""
    write_deltalake(location, ROWS, configuration={"delta.enableDeletionVectors": "true"})
    action = {"path": name, "size": path.stat().st_size, "partitionValues": {}, "modificationTime": 1}
    write_file(location / "_delta_log" / f"{1:020}.json", json.dumps({"add": action | {"dataChange": True}}))


@pytest.mark.parametrize("template", ["file://{}", "{}", "../other.parquet", "%2E%2E/other.parquet"])
def test_delta_table_with_a_file_outside_its_directory_is_refused(tmp_path, template):
    path = write_parquet(tmp_path / "other.parquet", ROWS)
    write_delta_table_with_file(tmp_path / "table", template.format(path), path)
    with pytest.raises(InvalidInputError, match="outside its directory"):
        read_rows(tmp_path / "table")


def test_sample_hash_of_a_delta_table_covers_exactly_the_files_of_its_version(tmp_path):
    write_delta_table_with_file(tmp_path, "rows", path := write_parquet(tmp_path / "rows", ROWS))
    (part,) = list_sources(tmp_path, ReadOptions())
    sample_hash = hash_sample(part)
    write_parquet(tmp_path / "uncommitted.parquet")
    assert hash_sample(part) == sample_hash
    write_parquet(path)
    assert hash_sample(part) != sample_hash


@pytest.mark.parametrize("scheme", ["file:", "file://"], ids=["Hadoop", "PyIceberg"])
def test_local_iceberg_table_has_a_sample_hash(tmp_path, scheme):
    create_iceberg_table(f"{scheme}{tmp_path}", partition_name=None)
    (part,) = list_sources(tmp_path / "lake/events", ReadOptions())
    (file,) = list_sources(shutil.copy(next(tmp_path.rglob("*.parquet")), tmp_path), ReadOptions())
    assert hash_sample(part) == hash_sample(file)


@pytest.mark.parametrize("is_object_storage", ["false", "true"])
def test_iceberg_table_gives_its_current_rows(tmp_path, is_object_storage):
    table = create_iceberg_table(tmp_path, properties={"write.object-storage.enabled": is_object_storage})
    table.delete("user_id = 'erased'")
    assert read_pickled_parts(table.location()) == read_pickled_parts(table.metadata_location) == EXPECTED
    with pytest.raises(InvalidInputError, match=f"Iceberg.*pass the table's directory, {table.location()}$"):
        read_rows(f"{table.location()}/data")


def test_position_deletes_of_an_iceberg_table_are_applied(tmp_path):
    table = create_iceberg_table(tmp_path, partition_name=None)
    (task,) = table.scan().plan_files()
    path = write_parquet(tmp_path / "deletes.parquet", pa.table({"file_path": [task.file.file_path], "pos": [1]}))
    delete_file = DataFile.from_args(
        content=DataFileContent.POSITION_DELETES,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    delete_file.spec_id = 0
    (old_part,) = list_sources(table.location(), ReadOptions())
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as update:
        update.append_data_file(delete_file)
    assert list_sources(table.location(), ReadOptions())[0].get_fingerprint() != old_part.get_fingerprint()
    assert read_pickled_parts(table.location()) == EXPECTED


def test_iceberg_table_with_renamed_and_nested_columns(tmp_path):
    table = create_iceberg_table(tmp_path, pa.table({"customer": ["ana"], "product": [{"sku": "tent"}]}), None)
    with table.update_schema() as update:
        update.rename_column("customer", "user_id")
    assert read_pairs(table.location(), item_column="product.sku") == [("ana", "tent")]


def test_conflicting_iceberg_metadata_needs_the_current_file(tmp_path):
    table = create_iceberg_table(tmp_path)
    write_file(tmp_path / "lake/events/metadata/00002-failed.metadata.json", "{}")
    with pytest.raises(InvalidInputError, match="that its catalog names"):
        read_rows(table.location())
    assert len(read_pickled_parts(table.metadata_location)) == len(ROWS)


def test_tables_are_read_from_s3(get_s3_url, monkeypatch):
    endpoint, region = os.environ["AWS_ENDPOINT_URL"], os.environ["AWS_REGION"]
    write_delta_table("s3://bucket/delta", storage_options={"AWS_ALLOW_HTTP": "true"})
    create_iceberg_table("s3://bucket", **{"s3.endpoint": endpoint, "s3.region": region}).delete("user_id = 'erased'")
    for key in ("delta", "lake/events"):
        assert read_pickled_parts(f"s3://bucket/{key}") == EXPECTED
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")  # The URL's endpoint takes precedence.
    for key in ("delta", "lake/events"):
        assert read_pickled_parts(get_s3_url(key)) == EXPECTED


def test_date_partition_of_a_table_does_not_replace_a_time(tmp_path):
    rows = KEPT_FILE.append_column("dt", [["2024-03-15"]]).append_column("view_time", [[TIME]])
    write_deltalake(tmp_path / "delta", rows, partition_by=["dt"])
    for location in (tmp_path / "delta", create_iceberg_table(tmp_path, rows, "dt").location()):
        with pytest.raises(InvalidInputError, match=r"partition 'dt'.*view_time"):
            read_rows(location)


@pytest.mark.parametrize(
    ("log_name", "module", "name"),
    [(f"_delta_log/{0:020}.json", "deltalake", "Delta"), ("metadata/v1.metadata.json", "pyiceberg", "Iceberg")],
)
def test_damaged_log_and_missing_extra_are_explained(tmp_path, monkeypatch, log_name, module, name):
    write_file(tmp_path / log_name, "{")
    with pytest.raises(InvalidInputError, match=f"cannot read the {name}"):
        read_rows(tmp_path)
    monkeypatch.setitem(sys.modules, module, None)
    with pytest.raises(InvalidInputError, match=f"the {name.lower()} extra"):
        read_rows(tmp_path)


@pytest.mark.parametrize(
    ("log_name", "data_name", "name"),
    [
        ("_delta_log/0.json", "a/b/0.parquet", "Delta Lake"),
        ("metadata/00002-5f01.metadata.json", "data/0101/0100/0.parquet", "Iceberg"),
        (".hoodie/hoodie.properties", "2024/03/15/0.parquet", "Hudi"),
        ("snapshot/snapshot-1", "bucket-0/data-0.parquet", "Paimon"),
        ("_spark_metadata/0", "day=1/part-0.json", "Spark Structured Streaming"),
        ("_SUCCESS", "delta_0000001_0000001_0000/000000_0", "Hive ACID"),
        ("_SUCCESS", "main/ducklake-0190b1c2-7e6a-7c3d-9f10-3b5a1c2d4e6f.parquet", "DuckLake"),
    ],
)
def test_files_of_a_table_are_refused(tmp_path, log_name, data_name, name):
    write_file(tmp_path / "table" / log_name, "{}")
    path = write_parquet(tmp_path / "table" / data_name)
    for location in (tmp_path, tmp_path / "table/**" / path.name, path.parent, path):
        with pytest.raises(InvalidInputError, match=f"table of {name}"):
            read_rows(location)


def test_overwritten_and_uncommitted_files_of_databricks_are_skipped(tmp_path):
    names = [f"part-00000-tid-{number}-b57dcd81-1-1-c000.snappy.parquet" for number in (1, 2, 3)]
    paths = [write_parquet(tmp_path / name, KEPT_FILE.set_column(0, "user_id", [[name]])) for name in names]
    write_file(tmp_path / "_committed_1", json.dumps({"added": names[:1], "removed": []}))
    write_file(tmp_path / "_committed_2", json.dumps({"added": names[1:2], "removed": names[:1]}))
    for number in (1, 2, 3):
        write_file(tmp_path / f"_started_{number}", "")
    for location in (tmp_path, tmp_path / "*.parquet", paths):
        assert read_pairs(location) == [(names[1], "tent")]
