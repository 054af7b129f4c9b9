"""A file's syntax never becomes part of an ID, and no file of an input is omitted silently."""

import pyarrow as pa
import pytest

from coengage import InvalidInputError
from coengage.events.id_lines import format_lines, read_item_ids
from coengage.events.id_text import format_directive_ids
from coengage.events.item_tables import read_items
from coengage.events.read_options import ItemReadOptions
from coengage.events.readers.paths import list_files, sort_paths
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, write_file

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def read_file_ids(path, text, **options):
    write_file(path, text.encode())
    return read_item_ids(str(path), ItemReadOptions(attributes=[], **options), ReadReport())


def read_file_items(path, text, **options):
    (table,) = read_items(list_files(write_file(path, text.encode())), ItemReadOptions(**options), ReadReport())
    return table.to_pylist()


@pytest.mark.parametrize("separator", [",", "\t", ";", "|"])
def test_too_few_column_names_are_refused(tmp_path, separator):
    path, text = tmp_path / "a.csv", f"tent{separator}recalled\nstove{separator}recalled\n"
    with pytest.raises(InvalidInputError, match="name every column"):
        read_file_ids(path, text, columns=["item_id"])
    assert read_file_ids(path, text, columns=["item_id", "-"]) == ["tent", "stove"]
    assert read_file_ids(path, text, columns=["item_id"], separator="#") == text.splitlines()


def test_list_separator_is_not_taken_for_the_column_separator(tmp_path):
    with pytest.raises(InvalidInputError, match="name every column"):
        read_file_items(tmp_path / "a.csv", "tent,camping,DE|FR\n", columns=["item_id", "category"])


@pytest.mark.parametrize("rows", ["7\ttent\n3\tstove\n", "1 tent\n2 stove\n", "0    tent\n1   stove\n"])
def test_unnamed_row_numbers_are_refused(tmp_path, rows):
    with pytest.raises(InvalidInputError, match="more than one column"):
        read_file_ids(tmp_path / "a.csv", "item_id\n" + rows)
    assert read_file_ids(tmp_path / "a.csv", "item_id\n" + rows, id_format="text") == rows.splitlines()


@pytest.mark.parametrize(
    "text",
    [
        "user_id,item_id;;\n1,5;;\n",
        "user_id;item_id,,\n1;5,,\n",
        "user_id~|~item_id\n1~|~5\n",
        '["user_id", "item_id"]\n[1, 5]\n',
        "('user_id', 'item_id')\n(1, 5)\n",
        "“user_id”,“item_id”\n“1”,“5”\n",
    ],
)
def test_punctuation_of_both_a_name_and_its_values_is_refused(tmp_path, text):
    with pytest.raises(InvalidInputError, match="and its values have"):
        read_pairs(path := write_file(tmp_path / "a.csv", text.encode()))
    assert len(read_pairs(path, id_format="text")) == 1


def test_punctuation_of_a_name_alone_or_of_a_unit_is_accepted(tmp_path):
    path = tmp_path / "a.csv"
    assert read_pairs(write_file(path, b"#user_id,[item_id]\n1,5\n")) == [("1", "5")]
    assert read_pairs(write_file(path, b"user_id~|~item_id\n1~|~5\n"), separator="~|~") == [("1", "5")]
    assert read_file_items(path, "item_id,sale %\ntent,5%\n") == [{"item_id": "tent", "sale %": ["5%"]}]
    with pytest.raises(InvalidInputError, match="and its values have"):
        read_file_items(path, "item_id,category;\ntent,camping;\n")


@pytest.mark.parametrize("cell", ["['tent', 'stove']", "[11]", "('tent',)", "{tent,stove}", "[tent, stove]"])
def test_list_in_an_id_cell_of_an_item_table_is_refused(tmp_path, cell):
    with pytest.raises(InvalidInputError, match="may be a list"):
        read_file_ids(tmp_path / "a.csv", f'item_id\n"{cell}"\n', skip_invalid_rows=True)
    assert read_file_ids(tmp_path / "a.csv", f'item_id\n"{cell}"\n', id_format="text") == [cell]


@pytest.mark.parametrize("line", ["│ tent │", "| tent |", '="007"', "b'tent'", "0    tent", "tent\x1a"])
def test_decorated_line_is_refused_and_round_trips_as_an_id(tmp_path, line):
    lines = ["+---+", line, "+---+"]
    with pytest.raises(InvalidInputError, match="line 2"):
        read_file_ids(tmp_path / "a.txt", "\n".join(lines))
    assert read_file_ids(tmp_path / "a.txt", "\n".join(format_lines(lines))) == lines


def test_unicode_spaces_around_a_value_are_removed(tmp_path):
    item_ids = ["tent", "voilà", "テント\u3000大", "£5\xa0card", "a…"]
    for left, right in ("", ""), ("\xa0 ", " \xa0"), ("\u3000", "\u2009\u202f"):
        text = "item_id\n" + "".join(f"{left}{item_id}{right}\n" for item_id in item_ids)
        assert [item["item_id"] for item in read_file_items(tmp_path / "a.csv", text)] == item_ids


def test_null_partition_and_empty_column_are_trimmed(tmp_path):
    (directory := tmp_path / "seller=__HIVE_DEFAULT_PARTITION__").mkdir()
    (item,) = read_file_items(directory / "a.csv", "item_id,category\ntent,NULL\n")
    assert item == {"item_id": "tent", "category": [], "seller": []}


def test_concatenated_files_without_headers_lose_each_byte_order_mark(tmp_path):
    assert read_file_ids(tmp_path / "a.csv", '\ufefftent\n\ufeff"stove"\n', columns=["item_id"]) == ["tent", "stove"]


def test_labeled_numbers_are_compared_by_value():
    paths = [f"day{day}part{part}.csv" for day in (9, 10) for part in (1, 9, 10)]
    assert sort_paths(reversed(paths)) == paths


@pytest.mark.parametrize("pattern", ["", "*", "day=1/*.csv", "**/*.csv"])
def test_dangling_link_is_refused_unless_it_is_hidden(tmp_path, pattern):
    (directory := tmp_path / "day=1").mkdir()
    write_file(directory / "a.csv", b"user_id,item_id\n1,5\n")
    (directory / ".#a.csv").symlink_to("absent")
    assert len(list_files(tmp_path / pattern)) == 1
    (directory / "b.csv").symlink_to("absent")
    with pytest.raises(InvalidInputError, match=r"b\.csv is a link"):
        list_files(tmp_path / pattern)


@pytest.mark.parametrize("annotations", [b"int64,int64\n[id],[id]\n", b"[id],[id]\nint64,int64\n"])
def test_rows_of_types_and_of_units_are_both_skipped(tmp_path, annotations):
    assert read_pairs(write_file(tmp_path / "a.csv", b"user_id,item_id\n" + annotations + b"1,5\n")) == [("1", "5")]


def test_arrow_column_is_a_list_of_ids():
    assert (
        format_directive_ids(pa.chunked_array([["7"], ["8"]])) == format_directive_ids(pa.array([7, 8])) == ["7", "8"]
    )
    with pytest.raises(InvalidInputError):
        format_directive_ids(pa.array(["7", None]))
