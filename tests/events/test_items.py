"""Items in request bodies, tables and files."""

import datetime
import decimal
import json

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from coengage.core.errors import BatchTooLargeError, InvalidEventError, InvalidInputError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE, NDJSON_MEDIA_TYPE
from coengage.events.ipc import write_stream
from coengage.events.item_decoding import MAX_BATCH_ITEMS, decode_items
from coengage.events.item_tables import read_items
from coengage.events.item_validation import create_attribute_rows
from coengage.events.read_options import ItemReadOptions
from coengage.events.tables import ReadReport, list_sources

RECORDS = [
    {"item_id": "007", "country": ["DE", "FR", "DE"], "seller": 12, "is_new": True, "kind": "Zelt, grün"},
    {"item_id": "7", "country": [], "seller": None, "is_new": False, "kind": None},
]
EXPECTED_ITEMS = [
    {"item_id": "007", "country": ["DE", "FR"], "seller": ["12"], "is_new": ["true"], "kind": ["Zelt, grün"]},
    {"item_id": "7", "country": [], "seller": [], "is_new": ["false"], "kind": []},
]


def read_rows(items, report=None, **keywords):
    """Return what a server decodes from the client's requests."""
    options = ItemReadOptions(**keywords)
    tables = read_items(list_sources(items, options), options, report or ReadReport())
    return [row for table in tables for row in decode_items(write_stream(table), ARROW_MEDIA_TYPE).to_pylist()]


def decode_json(records):
    return decode_items(json.dumps(records).encode(), JSON_MEDIA_TYPE)


def test_all_bodies_and_tables_give_the_same_items():
    assert decode_json(RECORDS).to_pylist() == EXPECTED_ITEMS
    assert decode_items("\n".join(map(json.dumps, RECORDS)).encode(), NDJSON_MEDIA_TYPE).to_pylist() == EXPECTED_ITEMS
    assert decode_items(write_stream(pa.Table.from_pylist(RECORDS)), ARROW_MEDIA_TYPE).to_pylist() == EXPECTED_ITEMS
    frame = pd.DataFrame(RECORDS)
    for items in (RECORDS, frame, frame.astype({"kind": "category"}).set_index("item_id"), pl.DataFrame(RECORDS)):
        assert read_rows(items) == EXPECTED_ITEMS


@pytest.mark.parametrize(
    "write_file",
    [
        lambda frame, path: frame.to_csv(path),
        lambda frame, path: frame.to_csv(path, sep=";", index=False, encoding="utf-16"),
        lambda frame, path: pa.table(frame).to_pandas().to_csv(path, sep="\t"),  # Its lists are NumPy arrays.
        lambda frame, path: frame.to_parquet(path, index=True),
        lambda frame, path: frame.to_json(path, orient="records"),
        lambda frame, path: frame.to_json(path, orient="records", lines=True),
    ],
)
def test_all_files_give_the_same_items(tmp_path, write_file):
    write_file(pd.DataFrame(RECORDS), tmp_path / "items")
    assert read_rows(tmp_path / "items") == EXPECTED_ITEMS


def test_absent_key_keeps_and_null_removes():
    records = [{"item_id": 1, "a": "x", "b": ""}, {"item_id": 2}, {"item_id": 1, "a": None}]
    assert read_rows(records) == decode_json(records).to_pylist()
    rows = [tuple(row.values()) for row in create_attribute_rows(decode_json(records)).to_pylist()]
    assert rows == [("1", "a", ["x"]), ("1", "b", []), ("2", "", []), ("1", "a", [])]


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ('["DE", "F,R"]', ["DE", "F,R"]),
        ("""['men', "men's"]""", ["men", "men's"]),
        ('[\n  "1 2",\n  "3"\n]', ["1 2", "3"]),
        ("['1 2' '3']", ["1 2", "3"]),
        (r'["K\u00fcche", "5\"", 3]', ["Küche", '5"', "3"]),
        ("[ 1 22]", ["1", "22"]),
        ("[DE, FR]", ["DE", "FR"]),
        ('{DE,"F,R",NULL}', ["DE", "F,R"]),
        ("{'DE', 'FR'}", ["DE", "FR"]),
        ("DE | FR|", ["DE", "FR"]),
        ("[]", []),
        ("{}", []),
    ],
)
def test_cells_hold_lists(tmp_path, cell, expected):
    pd.DataFrame({"sku": [1, 2], "a": [cell, "x"], "title": "y"}).to_csv(tmp_path / "a.csv")
    rows = read_rows(tmp_path, item_column="sku", attributes="a", list_separator="|")
    assert rows == [{"item_id": "1", "a": expected}, {"item_id": "2", "a": ["x"]}]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [("1,NA", "NA is read as a value"), ("1,a|b", "--list-separator"), ("1,a\n1,b", "several rows")],
)
def test_ambiguous_files_give_a_warning(tmp_path, rows, expected):
    (tmp_path / "a.csv").write_text(f"item_id,country\n{rows}\n")
    with pytest.warns(UserWarning, match=expected):
        assert read_rows(tmp_path)[-1]["country"] == [rows.rpartition(",")[2]]


def test_numbers_have_one_text():
    table = pa.table({"item_id": [1, 2, 3], "a": [1e15, 10.5, None], "b": [None, decimal.Decimal("3.0"), None]})
    assert [(row["a"], row["b"]) for row in read_rows(table)] == [(["1" + "0" * 15], []), (["10.5"], ["3"]), ([], [])]


@pytest.mark.parametrize(
    ("record", "field"),
    [
        ({"a": "x"}, "item_id"),
        ({"item_id": ""}, "item_id"),
        ({"item_id": ["i"]}, "item_id"),
        ({"item_id": "i", "a": ["x", "y" * 257]}, "a"),
        ({"item_id": "i", "a": list(range(257))}, "a"),
        ({"item_id": "i", "a": {"x": 1}}, "a"),
        ({"item_id": "i", "a": [["x"]]}, "a"),
    ],
)
def test_invalid_row_is_named_or_skipped(record, field):
    records = [{"item_id": "valid", "a": ["u", "v", "w"]}, record]
    for read in (decode_json, read_rows):
        with pytest.raises(InvalidEventError) as error:
            read(records)
        assert (error.value.row, error.value.field) == (1, field)
    assert read_rows(records, report := ReadReport(), skip_invalid_rows=True) == records[:1]
    assert report.skipped_counts.total() == 1


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ([("a:b", ["x"])], "without ':'"),
        ([("in_stock", ["x"]), ("In Stock", ["y"])], "differ only in case"),
        ([("n" * 65, ["x"])], "1 to 64 bytes"),
        ([(f"n{index}", ["x"]) for index in range(33)], "at most 32 attribute names"),
        ([("a", ["x"]), ("a", ["y"])], "distinct names|two columns"),
        ([("a", [datetime.date(2020, 1, 1)])], "--attributes"),
    ],
)
def test_invalid_columns_are_refused(columns, expected):
    names, arrays = zip(("item_id", ["i"]), *columns, strict=True)
    table = pa.table(list(arrays), names)
    with pytest.raises(InvalidInputError, match=expected):
        decode_items(write_stream(table), ARROW_MEDIA_TYPE)
    with pytest.raises(InvalidInputError, match=expected):
        read_rows(table)


def test_large_batches_are_refused():
    with pytest.raises(BatchTooLargeError, match="items"):
        decode_json([{"item_id": 1}] * (MAX_BATCH_ITEMS + 1))
    table = pa.table(
        {"item_id": [1], "a": pa.ListArray.from_arrays([0, 10**9], pa.Array.from_buffers(pa.null(), 10**9, [None]))}
    )
    with pytest.raises(BatchTooLargeError, match="values"):
        decode_items(write_stream(table), ARROW_MEDIA_TYPE)
