import bz2
import codecs
import decimal
import gzip
import io
import json
import lzma
import re
import uuid
from unittest import mock

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyarrow import fs

from coengage import InvalidInputError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.base import CHUNK_ROWS
from coengage.events.tables import read_event_table
from tests.support.event_files import read_rows, write_file

EVENTS = [
    {"user_id": "007", "item_id": "9007199254740993", "event_type": "click", "timestamp": 1_710_498_030_000},
    {"user_id": "Zoë 商品", "item_id": "1e5", "event_type": "like", "timestamp": 1_710_498_031_500},
]
CSV = (
    "user_id,item_id,event_type,timestamp\n007,9007199254740993,click,1710498030000\nZoë 商品,1e5,like,1710498031500\n"
)
JSON_LINES = "".join(json.dumps(event, ensure_ascii=False) + "\n" for event in EVENTS)
QUOTED_CSV = re.sub(r"[^,\n]+", r'"\g<0>"', CSV)


EQUIVALENT_FILES = {
    "clean.csv": CSV,
    "tabs.tsv": CSV.replace(",", "\t"),
    "semicolons.csv": "sep=;\n" + CSV.replace(",", ";"),
    "pipes.txt": CSV.replace(",", "|"),
    "spaces.csv": CSV.replace(",", " , "),
    "crlf.csv": CSV.replace("\n", "\r\n"),
    "cr.csv": CSV.replace("\n", "\r"),
    "quotes.csv": QUOTED_CSV,
    "quotes-and-spaces.csv": QUOTED_CSV.replace(",", ", "),
    "case.CSV": CSV.replace("user_id,item_id,event_type", "User ID,itemId,EVENT_TYPE").replace("like", "LIKE"),
    "bom.csv": CSV.encode("utf-8-sig"),
    "utf-16.csv": CSV.encode("utf-16"),
    "empty-rows.csv": CSV.replace("\n", "\n\n,,,\n  \n,\n"),
    "title.csv": 'Report; "March", 2024\n\n,,,\n' + CSV,
    "title-crlf.csv": ("\nReport\n\n" + CSV).replace("\n", "\r\n"),
    "no-final-newline.csv": CSV.rstrip(),
    "compressed.csv.GZ": gzip.compress(CSV[:50].encode()) + gzip.compress(CSV[50:].encode()),
    "double-colons.dat": CSV.replace(",", "::"),
    "mixed-line-ends.csv": CSV.replace("\n", "\r\n", 1),
    "rule.csv": CSV.replace("\n", "\n-------,-------,---,---\n", 1),
    "types.csv": CSV.replace("\n", "\nString,Nullable(UInt64),LowCardinality(String),DateTime\n", 1),
    "psql.txt": CSV.replace(",", "  | ").replace("\n", "\n---+---+---+---\n", 1) + "(2 rows)\n",
    "concatenated.csv": CSV.replace("Zoë", "\ufeffuser_id,item_id,event_type,timestamp\nZoë"),
    "aliases.csv": CSV.replace("event_type,timestamp", "action,createdAt"),
    "typed-names.inter": CSV.replace("_id", "_id:token").replace("timestamp", "timestamp:float"),
    "gzip-without-suffix": gzip.compress(CSV.encode()),
    "plain.csv.gz": CSV,
    "compressed.csv.xz": lzma.compress(CSV.encode()),
    "compressed.csv.bz2": bz2.compress(CSV.encode()),
    "compressed.csv.zst": pa.compress(CSV.encode(), "zstd", asbytes=True),
    "concatenated.json": JSON_LINES.replace("\n", ""),
    "indented.json": "\n".join(json.dumps(event, indent=2) for event in EVENTS),
    "nan.jsonl": JSON_LINES.replace("}", ', "price": NaN}'),
    "clean.jsonl": JSON_LINES,
    "bom-and-empty-lines.ndjson": codecs.BOM_UTF8 + JSON_LINES.replace("\n", "\r\n \r\n").encode(),
    "compressed.jsonl.gz": gzip.compress(JSON_LINES.encode()),
    "array.json": json.dumps(EVENTS, indent=2),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_file_variants_give_the_same_events(tmp_path, name):
    assert read_rows(write_file(tmp_path / name, EQUIVALENT_FILES[name])) == EVENTS


@pytest.mark.parametrize(
    "convert",
    [
        list,
        iter,
        pa.Table.from_pylist,
        pa.RecordBatch.from_pylist,
        pd.DataFrame,
        pl.DataFrame,
        lambda events: pa.Table.from_pylist(events).to_reader(max_chunksize=1),
        lambda events: pd.DataFrame(events, dtype=object, index=[5, 5]).assign(other=[object(), 1]),
        lambda events: pd.DataFrame(events).astype("category"),
        lambda events: pl.DataFrame(events).cast({pl.String: pl.Categorical, pl.Int64: pl.Datetime("ms")}),
        lambda events: duckdb.from_arrow(pa.Table.from_pylist(events)),
    ],
)
def test_in_memory_inputs_give_the_same_events(convert):
    assert read_rows(convert(EVENTS)) == EVENTS


def test_mixed_id_types_stay_exact(tmp_path):
    ids = [0, -1, 2**53 + 1, 2**64 - 1, "007", " a "]
    records = [{"user_id": node_id, "item_id": 2**64 - 1} for node_id in ids]
    path = write_file(tmp_path / "ids.jsonl", "\n".join(map(json.dumps, records)))
    expected = [(str(node_id), str(2**64 - 1)) for node_id in ids]
    for events in (records, pd.DataFrame(records), path):
        assert [(row["user_id"], row["item_id"]) for row in read_rows(events)] == expected


@pytest.mark.parametrize("node_id", [np.int64(7), uuid.UUID(int=7), decimal.Decimal(2**63 + 1)])
def test_other_id_types_become_their_text(node_id):
    records = [{"user_id": node_id, "item_id": 7.0}]
    for events in (records, pa.Table.from_pylist(records)):
        assert [(row["user_id"], row["item_id"]) for row in read_rows(events)] == [(str(node_id), "7")]


@pytest.mark.parametrize(
    "node_id", [None, "", 1.5, float(2**53), float("nan"), True, {"a": 1}, decimal.Decimal("1.5"), "\ud800", "x" * 257]
)
def test_invalid_id_names_its_row_and_field(node_id):
    with pytest.raises(InvalidInputError, match="row 1, field item_id"):
        read_rows([{"user_id": "a", "item_id": "b"}, {"user_id": "a", "item_id": node_id}])


@pytest.mark.parametrize("ids", [np.array([1, 2**24], np.float32), np.array([1, 2.0**53]), np.array([1, np.nan])])
def test_float_column_that_may_be_rounded_is_refused(ids):
    with pytest.raises(InvalidInputError, match="row 1, field user_id"):
        read_rows(pd.DataFrame({"user_id": ids, "item_id": 1}))


@pytest.mark.parametrize("fields", [{}, {"event_type": None}])
def test_missing_event_type_can_be_renamed(fields):
    events = [{"user_id": "a", "item_id": "b", **fields}]
    with pytest.raises(InvalidInputError, match=r"a missing type is click.*--event-type"):
        read_event_table(events, event_types=["view"])
    table = read_event_table(events, ReadOptions(event_type_map={"click": "view"}), event_types=["view"])
    assert table["event_type"].to_pylist() == ["view"]


def test_options_map_columns_and_event_types(tmp_path):
    path = write_file(tmp_path / "a.csv", "ts,action,content,person,user_id\n1465413032,VIEW,-34,88,x\n,2,5,6,y\n")
    columns = {"user_column": "person", "item_column": "content", "event_type_column": "action"}
    assert read_rows(path, **columns, timestamp_column="TS", event_type_map={"view": "click", 2: "like"}) == [
        {"user_id": "88", "item_id": "-34", "event_type": "click", "timestamp": 1_465_413_032_000},
        {"user_id": "6", "item_id": "5", "event_type": "like", "timestamp": 0},
    ]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ('Title\nuser_id,item_id\n\n"a\nb",c\n,\nd,\n', "line 7, field item_id: a value is required"),
        ("user_id,item_id\na,b\n\nc,d,e\n", "line 4: expected 2 columns, got 3"),
        ("user_id,item_id\n" + "a,b\n" * 1_500_000 + ",b\n", "line 1500002, field user_id"),
        (b"user_id,item_id\n,\na,b\nZo\xeb,c\n", "line 4, field user_id: expected valid UTF-8"),
        ('user_id,item_id\na,"open\nc,d\n', "line 2: .*quot"),
        ("user_id,item_id,event_type\na,b,\na,b,VIEW\na,b,buy\n", r"line 3, field event_type: .*\['VIEW', 'buy'\]"),
        ("user_id,item_id,timestamp\na,b,1\na,b,soon\n", "line 3, field timestamp: .*'soon'"),
        ("Title of a report\nuserId,movieId,rating\n1,2,3\n", "no column 'item_id' among .*movieId.*--item-column"),
        ("user_id,item_id\nuser_id,b\n\nitem_id,user_id\nc,d\n", "line 4: a second header"),
        ("user_id,item_id,item_id\n1,2,3\n", "field item_id: the columns .* all match"),
        ('{"user_id":1,"item_id":2}\n\n{"user_id":1,}\n', "line 3: JSON is malformed"),
        ('{"user_id":1,"item_id":2}\n' * CHUNK_ROWS + '{"user_id":1}', f"line {CHUNK_ROWS + 1}, field item_id"),
        ('{"user_id":1,"item_id":2}\n[1]\n', "line 2: expected a mapping"),
        (b'{"user_id":1,"item_id":2}\n{"user_id":"\xeb","item_id":2}', "line 2, field user_id: .*UTF-8"),
        (b"PAR1 truncated", ".*Parquet"),
        (b"PK\x03\x04\x14\x00\x06\x00" + bytes(100), "the ZIP archive or workbook is truncated"),
        (b"ARROW1\0\0", "unsupported binary format"),
        ("'user_id','item_id'\n'a','b'\n", "line 1 has single quotes"),
    ],
    ids=lambda value: repr(value[:30]),
)
def test_invalid_file_names_the_line_and_cause(tmp_path, content, expected):
    path = write_file(tmp_path / "events.txt", content)
    with pytest.raises(InvalidInputError, match=f"^{re.escape(str(path))}: {expected}"):
        read_rows(path)


@settings(max_examples=200)
@given(
    records=st.lists(
        st.fixed_dictionaries(
            {"userId": st.sampled_from([1, 2**63, "1", "2024-01-01"]), "item_id": st.text(min_size=1, max_size=3)},
            optional={"Event Type": st.sampled_from(["like", None]), "timestamp": st.sampled_from([5, 1.7e9, None])},
        ),
        min_size=2,
    )
)
def test_json_blocks_agree_with_dicts(tmp_path_factory, records):
    path = write_file(tmp_path_factory.getbasetemp() / "blocks.jsonl", "\n".join(map(json.dumps, records)))
    with mock.patch("coengage.events.readers.json_files.TEXT_BLOCK_SIZE", 1):
        assert read_rows(path) == read_rows(records)


def test_truncated_gzip_is_refused(tmp_path):
    content = gzip.compress(("user_id,item_id\n" + "".join(f"{row},{row}\n" for row in range(50_000))).encode())
    with pytest.raises(InvalidInputError, match=r"a\.csv\.gz: Truncated"):
        read_rows(write_file(tmp_path / "a.csv.gz", content[:-100]))


@pytest.mark.parametrize("content", ["user_id,item_id", "user_id,item_id\n", "[]"])
def test_file_without_rows_has_no_events(tmp_path, content):
    assert read_rows(write_file(tmp_path / "a.csv", content)) == []


@pytest.mark.filterwarnings("ignore:.*skipped the files")
def test_directories_and_patterns_are_expanded_in_order(tmp_path, monkeypatch):
    for name in ("b.csv", "day=1/a.csv", "a[1].tsv", "README.md", "_temporary/c.csv", ".d.csv", "_SUCCESS"):
        write_file(tmp_path / name, f"user_id,item_id\n{name},x\n")
    monkeypatch.chdir(tmp_path)

    def read_names(events):
        return [row["user_id"] for row in read_rows(events)]

    assert read_names(".") == read_names(f"{tmp_path}/") == ["a[1].tsv", "b.csv", "day=1/a.csv"]
    assert read_names("**/[ab].csv") == ["b.csv", "day=1/a.csv"]
    assert read_names(["day=*", tmp_path / "a[1].tsv"]) == ["day=1/a.csv", "a[1].tsv"]
    for location in ("missing.csv", "*.parquet"):
        with pytest.raises(InvalidInputError, match=re.escape(f"{location}: no such file")):
            read_rows(location)


def test_s3_objects_prefixes_and_patterns_are_read(get_s3_url):
    filesystem, directory = fs.FileSystem.from_uri(get_s3_url("events"))
    pq.write_table(pa.Table.from_pylist(EVENTS), f"{directory}/a.parquet", filesystem=filesystem)
    with filesystem.open_output_stream(f"{directory}/März 1/b.csv.gz") as stream:
        stream.write(CSV.encode())
    for key, file_count in {"events/": 2, "events/a.parquet": 1, "events/März 1": 1, "ev*/**/[bc].csv.gz": 1}.items():
        assert read_rows(get_s3_url(key)) == EVENTS * file_count
    for key in ("day=2024-01-01 10%3A00/a.csv", "a?.csv"):
        with filesystem.open_output_stream(f"{directory}-2/{key}") as stream:
            stream.write(CSV.encode())
    for key in ("events-2/day=2024-01-01 10%3A00", "events-2/a?.csv", "events/M%C3%A4rz%201"):
        assert read_rows(get_s3_url(key)) == EVENTS
    with pytest.raises(InvalidInputError, match="no such file"):
        read_rows(get_s3_url("missing.csv"))


def test_hive_partition_supplies_a_column(tmp_path):
    pq.write_to_dataset(pa.Table.from_pylist(EVENTS), tmp_path, partition_cols=["event_type"])
    assert read_rows(tmp_path) == EVENTS


def test_null_hive_partition_is_a_missing_value(tmp_path):
    for field in ("event_type", "user_id"):
        table = pa.Table.from_pylist([EVENTS[0] | {field: None}, EVENTS[1]])
        pq.write_to_dataset(table, tmp_path / field, partition_cols=[field])
    assert read_rows(tmp_path / "event_type") == EVENTS
    with pytest.raises(InvalidInputError, match="field user_id: a value is required"):
        read_rows(tmp_path / "user_id")


def test_open_file_is_refused():
    with pytest.raises(InvalidInputError, match="or paths, got StringIO"):
        read_rows(io.StringIO(CSV))


@pytest.mark.parametrize(
    ("content", "expected"), [("", "is empty"), ("user_id,item_id\n1,2.0", "item_id holds floats")]
)
def test_suspicious_file_gives_a_warning(tmp_path, content, expected):
    with pytest.warns(UserWarning, match=expected):
        read_rows(write_file(tmp_path / "a.csv", content))


@pytest.mark.filterwarnings("ignore")
@settings(max_examples=300)
@given(
    prefix=st.sampled_from(["", CSV, JSON_LINES, "user_id;item_id\n"]),
    tokens=st.lists(st.sampled_from(list(',;"\n\r\t {}[]:1a')).map(str.encode) | st.binary(max_size=2), max_size=20),
)
def test_arbitrary_bytes_give_events_or_an_input_error(tmp_path_factory, prefix, tokens):
    path = write_file(tmp_path_factory.getbasetemp() / "fuzz.csv", prefix.encode() + b"".join(tokens))
    try:
        assert all(row["user_id"] and row["item_id"] for row in read_rows(path))
    except InvalidInputError as error:
        assert str(error).startswith(str(path))
