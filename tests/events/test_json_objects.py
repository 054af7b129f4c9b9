"""The rows around a malformed JSON object, and values in later blocks."""

import contextlib
import itertools
import json
import pprint
import re
import textwrap

import pytest

from coengage import InvalidInputError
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


@pytest.mark.parametrize("prefix", ['{"user_id": 1, "tags": [1', '{"tags": ["re', '{"tags": [1'])
def test_successors_of_a_truncated_array_are_counted(tmp_path, prefix):
    assert read_with_skipped_count(tmp_path, ", ".join([prefix, *[json.dumps(ROW)] * 5])) == ([], 6)
    assert read_with_skipped_count(tmp_path, ", ".join([prefix, *[json.dumps(ROW)] * 5, '{"user'])) == ([], 6)


def test_truncated_line_whose_nested_objects_lack_an_id_is_one_row(tmp_path):
    text = json.dumps({"tags": [{"item_id": 8}, {"user_id": 9}], "page": {"name": "home"}} | ROW)
    for length in range(1, len(text)):
        assert read_with_skipped_count(tmp_path, f"{text}\n{text[:length]}\n{text}\n{text}\n") == ([PAIR] * 3, 1)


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


NESTED_ROW = {"user_id": 9, "item_id": 8}
PARENT_ROW = {"user_id": 1, "suggested": [NESTED_ROW] * 3, "item_id": 2}
MULTILINE_TEXTS = {
    "unindented": json.dumps(PARENT_ROW, indent=0),
    "pprint": pprint.pformat(PARENT_ROW, width=50, sort_dicts=False).replace("'", '"'),
    "aligned": json.dumps({"suggested": []} | PARENT_ROW).replace("}, ", "},\n" + " " * 15),
    "line_per_element": re.sub(r"(?<=\[)(?=\{)|(?<=\},) |(?=\])", "\n", json.dumps(PARENT_ROW)),
}


@pytest.mark.parametrize("block_size", [1, 1 << 20])
@pytest.mark.parametrize("text", MULTILINE_TEXTS.values(), ids=MULTILINE_TEXTS)
def test_nested_object_of_a_malformed_multiline_object_is_no_row(tmp_path, monkeypatch, block_size, text):
    monkeypatch.setattr(json_files, "TEXT_BLOCK_SIZE", block_size)
    assert read_with_skipped_count(tmp_path, f"{text}\n" * 3) == ([PAIR] * 3, 0)
    with pytest.raises(InvalidInputError, match=r"line \d+: .* may be a row or a part"):
        read_with_skipped_count(tmp_path, f"{text}\n{text[:-2]}\n{text}\n")
    for index in range(1, len(text)):
        for malformed_text in text[:index], text[:index] + text[index + 1 :]:
            with contextlib.suppress(InvalidInputError):
                pairs, skipped_count = read_with_skipped_count(tmp_path, f"{text}\n{malformed_text}\n{text}\n")
                assert pairs == [PAIR] * (2 if skipped_count else 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inputs5-3: it equals a truncated line and a valid row")
def test_unindented_object_that_ends_after_its_first_nested_object_gives_no_row(tmp_path):
    text = MULTILINE_TEXTS["line_per_element"]
    assert read_with_skipped_count(tmp_path, f"{text}\n{text[: text.index('}') + 1]}\n")[0] == [PAIR]


def test_invalid_row_is_located_in_a_block_that_ends_within_an_unindented_object(tmp_path, monkeypatch):
    text = '{"user_id": 1, "item_id": 2}\n{"user_id": 1, "item_id": null}\n' + MULTILINE_TEXTS["unindented"]
    monkeypatch.setattr(json_files, "TEXT_BLOCK_SIZE", text.rindex("]"))
    with pytest.raises(InvalidInputError, match="line 2, field item_id"):
        read_pairs(write_file(tmp_path / "a.json", text))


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
