"""A hide, an unhide or a deletion applies to the IDs that the caller meant, or fails."""

import enum
import io

import pandas as pd
import polars as pl
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from coengage import InvalidInputError
from coengage.events.id_lines import format_lines, read_item_ids
from coengage.events.id_text import format_directive_ids
from coengage.events.read_options import ItemReadOptions
from coengage.events.tables import ReadReport
from tests.support.event_files import write_file

ID_PARTS = [
    "item_id",
    "Item ID",
    "PAR1",
    "BZh91AY",
    "NULL",
    "12.0",
    "a",
    *" \t\r\n\0,;|:\"'\\[]{}\xa0\u3000\ufeff\u200d😀",
]


def read_ids(path, content, **keywords):
    return read_item_ids(str(write_file(path, content)), ItemReadOptions(attributes=[], **keywords), ReadReport())


@settings(max_examples=500)
@example([])
@given(st.lists(st.lists(st.sampled_from(ID_PARTS), min_size=1, max_size=4).map("".join), max_size=3))
def test_listed_ids_are_read_back(tmp_path_factory, item_ids):
    lines = format_lines(item_ids)
    assert all(map(str.isprintable, lines))
    assert read_ids(tmp_path_factory.getbasetemp() / "ids.txt", "".join(f"{line}\n" for line in lines)) == item_ids


@pytest.mark.filterwarnings("ignore:skipped 1 lines")
@pytest.mark.parametrize(
    "content",
    [
        "stove\r\n\r\nlamp",
        "stove\nlamp\n".encode("utf-16"),
        '"item_id"\n"stove"\n"lamp"\n',
        "item_id\treason\r\nstove\tgas leak\r\nlamp\toverheats\r\n",
        "Recalls\nItem ID;reason\nstove;a\nlamp;b\n",
        "item_id;\nstove;\nlamp;\n",
        "+---------+\n| item_id |\n+---------+\n| stove   |\n| lamp    |\n+---------+\n",
        " item_id \n---------\n stove\n lamp\n(2 rows)\n",
    ],
)
def test_text_file_is_a_list_or_a_table(tmp_path, content):
    assert read_ids(tmp_path / "ids.txt", content) == ["stove", "lamp"]


@pytest.mark.parametrize(
    ("content", "keywords", "expected"),
    [
        ("sku\treason\nstove\tleak\n", {"item_column": "sku"}, ["stove"]),
        ("stove,leak\nlamp,heat\n", {"columns": "item_id,-"}, ["stove", "lamp"]),
        ("tent\nSKU-17   \n 4711\nitem_id\n", {"id_format": "text"}, ["tent", "SKU-17   ", " 4711", "item_id"]),
        ("tent\nstove \n", {"id_format": "text"}, ["tent", "stove "]),
        ("12.0\n", {"id_format": "text"}, ["12.0"]),
    ],
)
def test_ambiguous_text_file_needs_an_option(tmp_path, content, keywords, expected):
    with pytest.raises(InvalidInputError, match="--" + next(iter(keywords)).replace("_", "-")):
        read_ids(tmp_path / "ids.txt", content)
    assert read_ids(tmp_path / "ids.txt", content, **keywords) == expected


@pytest.mark.parametrize("prefix", ["INT0", "FLOAT1", "CHAR"])
def test_leading_ids_are_not_taken_for_types(tmp_path, prefix):
    item_ids = [f"{prefix}{number:02}" for number in range(60)]
    assert read_ids(tmp_path / "a.csv", "item_id,kind\n" + "".join(f"{text},paint\n" for text in item_ids)) == item_ids


def test_only_one_row_of_types_is_skipped_and_reported(tmp_path):
    with pytest.raises(InvalidInputError, match=r"line 2: .*--id-format"):
        read_ids(tmp_path / "a.csv", "item_id,kind\nINT16,paint\n")
    assert read_ids(tmp_path / "a.csv", "item_id,kind\nINT16,paint\n", id_format="text") == ["INT16"]
    assert read_ids(tmp_path / "a.csv", "item_id,kind\n--,paint\n") == ["--"]
    with pytest.warns(UserWarning, match="skipped 1 lines.*UInt64"):
        assert read_ids(tmp_path / "a.csv", "item_id,kind\nUInt64,String\nINT16,text\n") == ["INT16"]
    with pytest.warns(UserWarning, match="skipped 1 lines.*gas leak"):
        assert read_ids(tmp_path / "a.csv", "item_id,reason\nlamp,heat\n,gas leak\n,\n") == ["lamp"]


def test_containers_of_names_are_refused():
    columns = {"item_id": ["stove"]}
    for values in (pd.DataFrame(columns), pl.DataFrame(columns), columns, io.StringIO("stove\n"), bytearray(b"a")):
        with pytest.raises(InvalidInputError):
            format_directive_ids(values)
    assert format_directive_ids(pd.DataFrame(columns)["item_id"]) == ["stove"]
    assert format_directive_ids(enum.Enum("Product", {"RECALLED": "stove"}, type=str).RECALLED) == ["stove"]
