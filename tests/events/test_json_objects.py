"""The rows around a malformed JSON object, and values in later blocks."""

import itertools
import json
import textwrap

import pytest

from coengage.events.item_tables import read_items
from coengage.events.read_options import ItemReadOptions
from coengage.events.readers import json_files
from coengage.events.readers.paths import list_files
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, write_file

ROW = {"user_id": 1, "text": "[:-}", "tags": [1, 2], "item_id": 2}
PAIR = ("1", "2")


def read_with_skipped_count(directory, text):
    pairs = read_pairs(write_file(directory / "a.json", text), report=(report := ReadReport()), skip_invalid_rows=True)
    return pairs, report.skipped_counts.total()


def test_successor_on_the_line_of_a_truncated_object_is_counted(tmp_path):
    text = json.dumps(ROW | {"text": "["})
    for length in range(1, len(text)):
        assert read_with_skipped_count(tmp_path, f"{text}\n{text[:length]}{text}\n{text}\n") == ([PAIR] * 2, 2)


@pytest.mark.parametrize(
    "prefix",
    [
        '{"user_id": 1, "tags": [1',
        '{"tags": ["re',
        pytest.param(
            '{"tags": [1',
            marks=pytest.mark.xfail(strict=True, reason="inputs4-1: the line is a valid prefix of one object"),
        ),
    ],
)
def test_successors_of_a_truncated_array_are_counted(tmp_path, prefix):
    assert read_with_skipped_count(tmp_path, ", ".join([prefix, *[json.dumps(ROW)] * 5])) == ([], 6)


@pytest.mark.parametrize("block_size", [1, 1 << 20])
@pytest.mark.parametrize(("indent", "margin"), [(2, ""), ("\t", ""), (2, "  ")])
def test_malformed_indented_object_is_skipped_with_its_nested_objects(
    tmp_path, monkeypatch, block_size, indent, margin
):
    monkeypatch.setattr(json_files, "TEXT_BLOCK_SIZE", block_size)
    row = ROW | {"suggested": [{"item_id": 8, "user_id": 9}] * 2, "page": "home"}
    text = textwrap.indent(json.dumps(row, indent=indent), margin) + "\n"
    prefixes = itertools.accumulate(text.splitlines(keepends=True)[:-1])
    for malformed_text in [*prefixes, text.replace(":-", "\n-"), text.replace('"home"', "home")]:
        assert read_with_skipped_count(tmp_path, text + malformed_text + text * 2) == ([PAIR] * 3, 1)


@pytest.mark.parametrize("block_size", [1, 1 << 20])
@pytest.mark.parametrize("margin", ["", "  "])
@pytest.mark.parametrize("first_line", ["\ufeff{", "INFO {", ""])
def test_malformed_first_line_turns_no_nested_object_into_a_row(tmp_path, monkeypatch, block_size, margin, first_line):
    monkeypatch.setattr(json_files, "TEXT_BLOCK_SIZE", block_size)
    text = textwrap.indent(json.dumps(ROW | {"previous": ROW, "suggested": [ROW] * 2}, indent=2), margin) + "\n"
    malformed_text = first_line + text[text.index("\n") :]
    assert read_with_skipped_count(tmp_path, text + malformed_text + text * 2)[0] == [PAIR] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inputs5-3: nothing marks the end of the object")
def test_malformed_multiline_object_without_indentation_is_skipped_whole(tmp_path):
    text = json.dumps({"suggested": [ROW]} | ROW, indent=0) + "\n"
    assert read_with_skipped_count(tmp_path, f"{text}{text[:-3]}\n{text}")[0] == [PAIR] * 2


@pytest.mark.parametrize("values", [(0.5, 2**53 + 1), (0.5, -(2**53)), ([0.5], [2**64 + 1])])
def test_large_integer_after_a_block_of_floats_is_exact(tmp_path, monkeypatch, values):
    def read_item_rows():
        tables = read_items(list_files(path), ItemReadOptions(), ReadReport())
        return [row for table in tables for row in table.to_pylist()]

    lines = [json.dumps({"item_id": index, "code": value}) for index, value in enumerate(values)]
    path = write_file(tmp_path / "a.json", "\n".join(lines))
    expected = read_item_rows()
    monkeypatch.setattr(json_files, "TEXT_BLOCK_SIZE", 1)
    assert read_item_rows() == expected
