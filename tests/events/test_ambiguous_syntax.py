"""Separators, brackets and headers that can be mistaken for parts of IDs."""

import json
from unittest import mock

import pytest

from coengage import InvalidInputError
from coengage.events.readers import json_files
from tests.events.test_misread_tables import read_file_ids
from tests.support.event_files import read_pairs, write_file

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_too_few_column_names_are_refused_if_comma_counts_vary(tmp_path):
    with pytest.raises(InvalidInputError, match="name every column"):
        read_file_ids(tmp_path / "a.csv", "shop|1,Tent,red\nshop|2,Stove,blue,sale\n", columns=["item_id", "-"])


def test_too_few_column_names_are_refused_if_user_ids_have_pipes(tmp_path):
    path = write_file(tmp_path / "a.csv", "sso|acme|ana,tent,click,1700000000\n")
    with pytest.raises(InvalidInputError, match="name every column"):
        read_pairs(path, columns=["user_id", "item_id", "-"])


@pytest.mark.parametrize("cell", ["[Tent [XL], Stove]", "['Tent [XL]', nan]"])
def test_list_with_a_bracket_in_its_first_element_is_refused(tmp_path, cell):
    with pytest.raises(InvalidInputError, match="may be a list"):
        read_file_ids(tmp_path / "a.csv", f'item_id\n"{cell}"\n')


def test_truncated_object_drops_no_successor_with_a_brace_in_a_string(tmp_path):
    row = json.dumps({"user_id": 1, "text": ":-}", "item_id": 2})
    with pytest.raises(InvalidInputError, match="is not closed"):
        read_pairs(write_file(tmp_path / "a.json", row + '{"us' + row + row), skip_invalid_rows=True)


def test_second_numpy_header_with_reordered_columns_is_refused(tmp_path):
    path = write_file(tmp_path / "a.csv", "# user_id,item_id\n1,2\n# item_id,user_id\n3,4\n")
    with pytest.raises(InvalidInputError, match="a second header has other columns"):
        read_pairs(path, skip_invalid_rows=True)


def test_hide_table_skips_a_row_with_only_a_unicode_space(tmp_path):
    assert read_file_ids(tmp_path / "a.csv", "item_id,reason\ntent,recall\n\xa0,\n") == ["tent"]


@pytest.mark.parametrize("line", ["1;2;4,5", "tenant::ana,tent,click", "1\t[2,3]", "1\tTent, green\tclick"])
def test_id_with_a_more_likely_separator_is_refused(tmp_path, line):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(write_file(tmp_path / "a.csv", f"{line}\n"), columns=["user_id", "item_id"])


@pytest.mark.parametrize(
    ("line", "options", "expected"),
    [
        ('1,"a;b;c",x', {}, ("1", "a;b;c")),
        ("1,a;b;c,x", {"separator": ","}, ("1", "a;b;c")),
        ("1,a;b,x", {}, ("1", "a;b")),
        ("1,2,Mozilla (X11; Linux; rv:1)", {}, ("1", "2")),
        ("1,\t2,\tx", {}, ("1", "2")),
        ("sso|acme|ana,tent,x", {}, ("sso|acme|ana", "tent")),
    ],
)
def test_other_separator_is_accepted_if_it_is_certainly_text(tmp_path, line, options, expected):
    path = write_file(tmp_path / "a.csv", f"{line}\n")
    assert read_pairs(path, columns=["user_id", "item_id", "-"], **options) == [expected]


@pytest.mark.parametrize(
    "header",
    [
        "#item_id,user_id,page",
        "% item_id,user_id,page",
        "session,user_id,item_id",
        '"User ID","Shop","Item ID"',
        "user_id,item_id,event_type",
    ],
)
def test_second_header_with_new_names_is_refused(tmp_path, header):
    path = write_file(tmp_path / "a.csv", f"user_id,item_id,page\n1,2,home\n{header}\n3,4,like\n")
    with pytest.raises(InvalidInputError, match="line 3: a second header has other columns"):
        read_pairs(path, skip_invalid_rows=True)


def test_second_header_may_rename_an_unused_column(tmp_path):
    path = write_file(tmp_path / "a.csv", 'user_id,item_id,page\n1,2,"user_id,item_id"\nuser_id,item_id,shop\n3,4,a\n')
    assert read_pairs(path) == [("1", "2"), ("3", "4")]


def test_values_may_equal_id_column_names_that_are_plain_words(tmp_path):
    path = write_file(tmp_path / "a.csv", "user,item,actor,object\n1,2,user,item\n")
    assert read_pairs(path, user_column="user", item_column="item") == [("1", "2")]


def test_second_header_of_an_item_table_with_a_new_first_column_is_refused(tmp_path):
    text = "item_id,color\n1,red\nsize,item_id\nXL,2\n"
    with pytest.raises(InvalidInputError, match="line 3: a second header has other columns"):
        read_file_ids(tmp_path / "a.csv", text)
    assert read_file_ids(tmp_path / "a.csv", text, id_format="text") == ["1", "size", "XL"]


@pytest.mark.parametrize("cell", ["['a' 'b']", "[ 1 12]", "[11. nan]", "[1 2 ... 9]", "['a]', nan]", "{'a'}"])
def test_list_of_numpy_or_of_quoted_texts_is_refused_as_an_item_id(tmp_path, cell):
    text = f'seller,item_id\n1,"{cell}"\n'
    with pytest.raises(InvalidInputError, match="may be a list"):
        read_file_ids(tmp_path / "a.csv", text)
    assert read_file_ids(tmp_path / "a.csv", text, id_format="text") == [cell]


def test_decode_attempts_for_a_truncated_object_do_not_grow_with_its_braces(tmp_path):
    row = json.dumps({"user_id": 1, "item_id": 2})
    path = write_file(tmp_path / "a.json", f"{row}\n{json.dumps({'log': [row] * 1000})[:-9]}\n")
    with mock.patch.object(json_files, "_DECODER", wraps=json.JSONDecoder()) as decoder:
        assert read_pairs(path, skip_invalid_rows=True) == [("1", "2")]
    assert 0 < decoder.raw_decode.call_count < 10
