"""A value's text depends on that value alone: not on its neighbors, its chunk, or the kind of input."""

import decimal
import enum
import json
import random
import uuid

import duckdb
import msgspec
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from coengage.client.json_records import convert_item
from coengage.core.errors import InvalidEventError, InvalidInputError
from coengage.events.decoding import ARROW_MEDIA_TYPE, JSON_MEDIA_TYPE
from coengage.events.ipc import write_stream
from coengage.events.item_decoding import decode_items
from coengage.events.item_tables import read_items
from coengage.events.read_options import ItemReadOptions
from coengage.events.request_options import format_options
from coengage.events.tables import ReadReport, list_sources
from coengage.retrieval.options import parse_options
from tests.support.event_files import write_file

Category = enum.Enum("Category", {"FOOD": "food"}, type=str)
Seller = enum.Enum("Seller", {"SHOP": 12}, type=int)
GUID = "00000000-0000-0000-0000-00000000000a"
EXPECTED_TEXTS = [
    (10.0, "10"),
    (9.5, "9.5"),
    (0.00005, "0.00005"),
    (1e-7, "0.0000001"),
    (-3, "-3"),
    (True, "true"),
    (False, "false"),
    ("unknown", "unknown"),
    ("007", "007"),
    ("1.10", "1.10"),
    (decimal.Decimal("12.0"), "12"),
    (decimal.Decimal("9.5"), "9.5"),
    (np.float32(0.1), "0.1"),
    (np.int64(12), "12"),
    (np.True_, "true"),
    (uuid.UUID(GUID), GUID),
]
PYTHON_TEXTS = [*EXPECTED_TEXTS, (Category.FOOD, "food"), (Seller.SHOP, "12"), (decimal.Decimal("9.50"), "9.5")]

pytestmark = pytest.mark.filterwarnings("ignore:cells of")


def read_rows(items, **keywords):
    options = ItemReadOptions(**keywords)
    tables = read_items(list_sources(items, options), options, ReadReport())
    return [row for table in tables for row in decode_items(write_stream(table), ARROW_MEDIA_TYPE).to_pylist()]


def read_values(items, **keywords):
    return [row["a"] for row in read_rows(items, **keywords)]


def create_frame(values):
    return pd.DataFrame({"item_id": range(len(values)), "a": pd.Series(values, dtype=object)})


def read_with_thin_client(records):
    return decode_items(msgspec.json.encode(list(map(convert_item, records))), JSON_MEDIA_TYPE)["a"].to_pylist()


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_list", [False, True])
def test_shuffled_values_keep_their_texts(tmp_path, small_chunks, seed, is_list):
    for pairs in (EXPECTED_TEXTS, PYTHON_TEXTS):
        pairs = random.Random(seed).sample(pairs * 2, 2 * len(pairs))
        values, expected = [[value] if is_list else value for value, _ in pairs], [[text] for _, text in pairs]
        records = [{"item_id": row, "a": value} for row, value in enumerate(values)]
        assert read_values(records) == read_values(create_frame(values)) == expected
        assert read_with_thin_client(records) == expected
        if len(pairs) == 2 * len(EXPECTED_TEXTS):
            create_frame(values).to_csv(tmp_path / "a.csv")
            create_frame(list(map(str, values))).to_excel(tmp_path / "a.xlsx")
            assert read_values(tmp_path) == expected * 2


@pytest.mark.parametrize(("value", "text"), EXPECTED_TEXTS, ids=repr)
def test_typed_columns_and_partitions_give_the_same_text(tmp_path, value, text):
    table = pa.table({"item_id": [1, 2], "a": pa.array([value, None])})
    assert read_values(table) == [[text], []]
    assert read_values(table.slice(1)) == [[]]
    write_file(tmp_path / f"a={value!s}/0.csv", "item_id\n1\n")
    write_file(tmp_path / f"a={value!s}/0.json", '{"item_id": 1}')
    pd.DataFrame({"item_id": [1]}).to_parquet(tmp_path / f"a={value!s}/0.parquet")
    assert read_values(tmp_path) == [[text]] * 3


@pytest.mark.parametrize(("value", "text"), PYTHON_TEXTS, ids=repr)
def test_filter_accepts_each_value_of_an_upsert(value, text):
    expected = {"filter": (f"a:{text}".encode(),)}
    for values in (value, [value]):
        assert parse_options(format_options(None, {"filter": {"a": values}}), {}) == expected
    if type(value) in (bool, int, float, str):
        assert parse_options({"filter": {"a": value}}, {}) == expected
        for neighbor in (2, 2.5, "x"):
            body = msgspec.json.encode([{"item_id": 1, "a": value}, {"item_id": 2, "a": neighbor}])
            assert decode_items(body, JSON_MEDIA_TYPE)["a"][0].as_py() == [text]


@pytest.mark.parametrize("value", [2.0**53, np.float32(2**24 + 2), float("inf"), decimal.Decimal("1E+999999999")])
def test_number_that_may_be_rounded_is_refused(value):
    with pytest.raises(InvalidEventError, match="row 1, field a"):
        read_values(create_frame(["x", value]))


def test_separator_splits_the_texts_of_every_input(tmp_path):
    frame = pd.DataFrame({"item_id": [1, 2, 3], "a": ["comedy| horror", "drama", None]})
    frame.to_parquet(tmp_path / "a.parquet")
    frame.to_json(tmp_path / "a.json", orient="records")
    inputs = frame, frame.astype({"a": "category"}), pl.DataFrame(frame), frame.to_dict("records"), *tmp_path.iterdir()
    for items in inputs:
        assert read_values(items, list_separator="|") == [["comedy", "horror"], ["drama"], []]


def test_list_cells_of_each_writer_are_exact(tmp_path):
    values = ["Shoes", "Men's", "Toys, Games", "Adult (18+)", 'TV 55"', "a\\b", "café", "[x]", "NULL", "two words"]
    duckdb.execute(f"copy (select 0 as item_id, ?::varchar[] as a) to '{tmp_path / 'a.csv'}'", [values])
    create_frame([values, tuple(values), np.array(values), json.dumps([*values, None])]).to_csv(tmp_path / "b.csv")
    assert read_values(tmp_path) == [values] * 5


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        (np.array([9.5, 10]), ["9.5", "10"]),
        (np.array([0.00001, 1000]), ["0.00001", "1000"]),
        (np.array([True, False]), ["true", "false"]),
        ([None, np.str_("DE"), float("nan"), pd.NA], ["DE"]),
        (set(), []),
        (("DE",), ["DE"]),
        ("(no genres listed)", ["(no genres listed)"]),
        ("[NEW] tent [2P]", ["[NEW] tent [2P]"]),
    ],
    ids=repr,
)
def test_csv_cell_equals_its_python_value(tmp_path, cell, expected):
    create_frame([cell]).to_csv(tmp_path / "a.csv")
    assert read_values(tmp_path) == read_values(create_frame([cell])) == [expected]


@pytest.mark.parametrize(
    "cell",
    ["[a, 'b]", "['a' b]", [Category.FOOD], [b"a"], [[1]], {"a": 1}, np.arange(2000), pd.array(["DE"]), "[1, ...]"],
    ids=lambda cell: repr(cell)[:20],
)
def test_unknown_list_syntax_is_refused(tmp_path, cell):
    create_frame([str(cell)]).to_csv(tmp_path / "a.csv")
    with pytest.raises(InvalidInputError, match="line 2, field a"):
        read_values(tmp_path)


def test_numbered_files_are_read_in_numeric_order(tmp_path):
    for number in (2, 10):
        write_file(tmp_path / f"part-{number}.csv", f"item_id,a\ntent,{number}\n")
    assert read_values(tmp_path) == [["2"], ["10"]]


def test_working_directory_gives_no_attribute(tmp_path, monkeypatch):
    write_file(tmp_path / "run=7/a=DE/items.csv", "item_id\ntent\n")
    monkeypatch.chdir(tmp_path / "run=7")
    assert read_rows("a=DE/items.csv") == [{"item_id": "tent", "a": ["DE"]}]
