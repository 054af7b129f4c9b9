"""Directories, codecs and nested columns as Spark, Hive and S3 tools write them."""

import struct
import uuid
import zlib
from datetime import UTC, datetime

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given
from hypothesis import strategies as st
from pyarrow import fs

from coengage import InvalidInputError
from coengage.events.readers import paths
from tests.support.event_files import read_pairs, read_rows, write_file

CSV = "user_id,item_id\nana,tent\n"
PAIR = ("ana", "tent")


@pytest.fixture
def object_store(monkeypatch):
    """Replace S3 by the keys of `objects`, and record the directories that are listed."""

    class ObjectStore:
        type_name = "s3"

        def __init__(self):
            self.objects, self.listed_directories = {}, []

        def get_file_info(self, selector):
            files = [fs.FileInfo(key, fs.FileType.File, size=size) for key, size in self.objects.items()]
            names = {key[:index] for key in self.objects for index in range(len(key)) if key[index] == "/"}
            entries = files + [fs.FileInfo(name, fs.FileType.Directory) for name in names]
            if isinstance(selector, str):
                return next(
                    (entry for entry in entries if entry.path == selector), fs.FileInfo(selector, fs.FileType.NotFound)
                )
            self.listed_directories.append(prefix := f"{selector.base_dir}/")
            entries = [entry for entry in entries if entry.path.startswith(prefix)]
            return [entry for entry in entries if selector.recursive or "/" not in entry.path.removeprefix(prefix)]

    store = ObjectStore()
    monkeypatch.setattr(paths, "resolve_location", lambda location: (store, location.removeprefix("s3://")))
    return store


def test_empty_object_may_mark_a_directory(object_store):
    object_store.objects = {"lake/events": 0, "lake/events/day=1": 0, "lake/events/day=1/0.parquet": 9}
    for location in ("s3://lake/events", "s3://lake/events/*/*", "s3://lake/ev*"):
        assert [file.path for file in paths.list_files(location)] == ["lake/events/day=1/0.parquet"]


def test_directory_is_listed_at_once_and_a_pattern_lists_only_its_matches(object_store):
    object_store.objects = {f"lake/t/{month}/{day}/0.parquet": 9 for month in range(10) for day in range(10)}
    assert len(paths.list_files("s3://lake/t")) == 100
    assert [name for name in object_store.listed_directories if name.startswith("lake/t/")] == ["lake/t/"]
    assert len(object_store.listed_directories) < 10
    assert len(paths.list_files("s3://lake/t/[1]/*/0.parquet")) == 10
    assert not any(name.startswith("lake/t/2") for name in object_store.listed_directories)


@pytest.mark.parametrize("name", ["_load_day=2/0.csv", "day=2/part-00000-a0ef390e.c000"])
def test_partition_of_spark_is_read(tmp_path, name):
    for path in ("day=1/0.csv", name):
        write_file(tmp_path / path, CSV)
    assert read_pairs(tmp_path) == [PAIR] * 2


@pytest.mark.parametrize("name", ["view_time", "seen"])
def test_date_partition_does_not_replace_a_time(tmp_path, name):
    time = datetime(2024, 3, 15, 20, tzinfo=UTC)
    write_file(tmp_path / "text/dt=2024-03-15/0.csv", f"user_id,item_id,{name}\nana,tent,{time}\n")
    table = pa.table({"user_id": ["ana"], "item_id": ["tent"], name: [time], "dt": ["2024-03-15"]})
    pq.write_to_dataset(table, tmp_path / "typed", partition_cols=["dt"])
    for directory in tmp_path.iterdir():
        with pytest.raises(InvalidInputError, match=f"partition 'dt'.*{name}.*--timestamp-column"):
            read_rows(directory)
        assert read_rows(directory, timestamp_column=name)[0]["timestamp"] == time.timestamp() * 1000


@pytest.mark.parametrize("codec", ["lz4", "snappy", "deflate"])
def test_codec_of_hadoop_is_named(tmp_path, codec):
    block = pa.compress(CSV.encode(), "snappy" if codec == "snappy" else "lz4_raw", asbytes=True)
    content = zlib.compress(CSV.encode()) if codec == "deflate" else struct.pack(">II", len(CSV), len(block)) + block
    write_file(tmp_path / f"part-0.csv.{codec}", content)
    with pytest.raises(InvalidInputError, match=f"Hadoop's {codec} compression"):
        read_rows(tmp_path)


def test_binary_uuid_is_named():
    with pytest.raises(InvalidInputError, match="binary UUIDs"):
        read_rows(pa.table({"user_id": [uuid.UUID(int=2**127).bytes], "item_id": ["tent"]}))


def test_nested_column_converts_no_other_column(tmp_path):
    infinity = pa.array([2**63 - 1], pa.timestamp("us"))
    product = pa.StructArray.from_arrays([pa.array([b"tent"]), infinity], ["sku", "valid_to"])
    pq.write_table(pa.table({"user_id": [b"ana"], "product": product, "valid_to": infinity}), tmp_path / "a.parquet")
    assert read_pairs(tmp_path, item_column="product.sku", timestamp_column="-") == [PAIR]


def test_key_of_a_map_is_a_nested_field(small_chunks):
    maps = [{"sku": "tent"}, {"sku": "stove"}, {"sku": "mat", "event_type": "like"}, {}]
    table = pa.table({"user_id": ["ana"] * 4, "context": pa.array(maps, pa.map_(pa.string(), pa.string()))})
    rows = read_rows(table[:3], item_column="context.sku")
    assert [(row["item_id"], row["event_type"]) for row in rows] == [
        ("tent", "click"),
        ("stove", "click"),
        ("mat", "like"),
    ]
    with pytest.raises(InvalidInputError, match="row 3, field item_id"):
        read_rows(table, item_column="context.sku")


ELEMENTS = st.none() | st.fixed_dictionaries({"sku": st.none() | st.sampled_from("ab"), "event_type": st.just("like")})


@pytest.mark.filterwarnings("ignore:skipped")
@given(st.lists(st.none() | st.lists(st.none() | st.lists(ELEMENTS, max_size=2), max_size=2), max_size=4))
def test_nested_columns_give_the_events_of_nested_dicts(carts):
    carts = [[[{"sku": "a", "event_type": "like"}]], *carts]
    records = [{"user_id": str(index), "order": {"cart": cart}} for index, cart in enumerate(carts)]
    table, options = pa.Table.from_pylist(records), {"item_column": "order.cart.sku", "skip_invalid_rows": True}
    assert read_rows(table, **options) == read_rows(pl.from_arrow(table), **options) == read_rows(records, **options)


def test_columns_in_two_lists_are_refused():
    table = pa.table({"users": [[{"id": 1}, {"id": 2}]], "items": [[{"id": 1}, {"id": 2}]]})
    with pytest.raises(InvalidInputError, match="two lists"):
        read_rows(table, user_column="users.id", item_column="items.id")
