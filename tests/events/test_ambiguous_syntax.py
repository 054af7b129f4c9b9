"""Separators, brackets and headers that can be mistaken for parts of IDs."""

import json

import pytest

from coengage import InvalidInputError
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
