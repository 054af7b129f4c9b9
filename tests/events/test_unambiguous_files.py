"""Checks for ambiguous input accept similar files that have one meaning."""

import json

import pytest

from coengage import InvalidInputError
from coengage.events.id_lines import read_item_ids
from coengage.events.read_options import ItemReadOptions
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, write_file

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ROW = json.dumps({"user_id": 1, "context": {"os": "ios"}, "item_id": 2})


@pytest.mark.parametrize("item_id", ["tent\xa0", "\u3000tent"])
def test_id_format_text_keeps_unicode_spaces(tmp_path, item_id):
    path = write_file(tmp_path / "a.csv", f"user_id,item_id,event_type\n1,{item_id},like\xa0\n")
    assert read_pairs(path) == [("1", "tent")]
    assert read_pairs(path, id_format="text") == [("1", item_id)]
    assert read_item_ids(str(path), ItemReadOptions(attributes=[], id_format="text"), ReadReport()) == [item_id]
    with pytest.raises(InvalidInputError, match=r"Unicode spaces.*--id-format"):
        read_item_ids(str(path), ItemReadOptions(attributes=[], skip_invalid_rows=True), ReadReport())


@pytest.mark.parametrize("separator", ["", ", "])
@pytest.mark.parametrize("length", [ROW.index("ios"), ROW.index("item_id")])
def test_truncated_last_object_with_a_nested_one_is_skipped(tmp_path, separator, length):
    path = write_file(tmp_path / "a.json", separator.join([ROW, ROW, ROW[:length]]))
    pairs = read_pairs(path, report=(report := ReadReport()), skip_invalid_rows=True)
    assert (pairs, report.skipped_counts.total()) == ([("1", "2")] * 2, 1)


def test_truncated_object_with_a_brace_in_a_string_drops_no_successor(tmp_path):
    path = write_file(tmp_path / "a.json", ROW + '{"text": ":-}", "it' + ROW + ROW)
    with pytest.raises(InvalidInputError, match="is not closed"):
        read_pairs(path, skip_invalid_rows=True)


@pytest.mark.parametrize("cell", ["red, large, cotton, new", '{"a":1,"b":2,"c":3,"d":4}'])
def test_pipe_separates_ids_beside_a_cell_with_commas(tmp_path, cell):
    path = write_file(tmp_path / "a.csv", f"1|2|{cell}\n")
    assert read_pairs(path, columns=["user_id", "item_id", "-"], separator="|") == [("1", "2")]
    with pytest.raises(InvalidInputError, match="--separator"):
        read_pairs(path, columns=["user_id", "item_id", "-"])
    with pytest.raises(InvalidInputError, match="name every column"):
        read_pairs(path, columns=["user_id", "-", "item_id"])


def test_item_table_with_pipes_and_commas_needs_a_separator(tmp_path):
    options = {"attributes": [], "columns": ["item_id", "-"]}
    path = write_file(tmp_path / "a.csv", "1|red, large, cotton\n2|blue, small, wool, soft\n")
    assert read_item_ids(str(path), ItemReadOptions(**options, separator="|"), ReadReport()) == ["1", "2"]
    with pytest.raises(InvalidInputError, match="--separator"):
        read_item_ids(str(path), ItemReadOptions(**options), ReadReport())
    write_file(path, "shop|1,camping,red\nshop|2,camping,blue\n")
    with pytest.raises(InvalidInputError, match="name every column"):
        read_item_ids(str(path), ItemReadOptions(**options), ReadReport())


def test_repeated_header_of_numpy_is_no_comment(tmp_path):
    assert read_pairs(write_file(tmp_path / "a.csv", "# user_id,item_id\n1,2\n" * 2)) == [("1", "2")] * 2


@pytest.mark.parametrize("item_id", ["[New] Tent, green [2024]", '{"shop":1,"sku":2}'])
def test_item_table_accepts_a_bracketed_id_of_an_event(tmp_path, item_id):
    path = write_file(tmp_path / "a.tsv", f"user_id\titem_id\n1\tstove\n1\t{item_id}\n")
    assert read_pairs(path) == [("1", "stove"), ("1", item_id)]
    assert read_item_ids(str(path), ItemReadOptions(attributes=[]), ReadReport()) == ["stove", item_id]
