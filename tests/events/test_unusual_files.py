"""Damaged files are refused, and values that resemble a format's syntax keep their meaning."""

import bz2
import json
import lzma
import random

import pytest

from coengage import InvalidInputError
from coengage.events.readers.paths import sort_paths
from coengage.events.tables import ReadReport
from tests.events.test_attribute_values import read_values
from tests.events.test_exact_events import EVENT, PAIR, read_events
from tests.events.test_id_lists import read_ids
from tests.support.event_files import read_pairs, write_file


@pytest.mark.parametrize("codec", [bz2, lzma])
def test_damage_in_a_later_stream_loses_no_row(tmp_path, codec):
    first, second = codec.compress(b"user_id,item_id\nana,tent\n"), codec.compress(b"ana,tent\n")
    damaged_streams = [second[:index] + bytes([second[index] ^ 1]) + second[index + 1 :] for index in (0, 12, 30)]
    for content in [first + second[:-5], *(first + stream + second for stream in damaged_streams)]:
        with pytest.raises(InvalidInputError):
            read_events(write_file(tmp_path / "a.csv", content))


@pytest.mark.parametrize("codec", [bz2, lzma])
@pytest.mark.parametrize("padding_size", [0, 4, 200_000])
def test_all_concatenated_streams_are_read(tmp_path, codec, padding_size):
    pairs = [("ana", random.Random(seed).randbytes(100).hex()) for seed in range(3000)]
    content = "".join(f"{user_id},{item_id}\n" for user_id, item_id in [("user_id", "item_id"), *pairs]).encode()
    streams = [codec.compress(part) + bytes(padding_size) for part in (content[:300_000], b"", content[300_000:])]
    assert read_pairs(write_file(tmp_path / "a.csv", b"".join(streams))) == pairs


@pytest.mark.parametrize(
    "paths",
    [
        ["01HS10ZK8G3V5W7X9Y2B4C6D8E.csv", "01HS9AZK8G3V5W7X9Y2B4C6D8E.csv", "latest.csv"],
        ["018e4099-7000.csv", "018e40a0-7000.csv", "018e4100-7000.csv"],
        [f"part-{number:04x}.csv" for number in range(20)],
        ["2024-9-10.csv", "2024-10-9.csv"],
        ["9-fixes.csv", "10-sale.csv"],
        ["part-1-9f.csv", "part-2-10.csv", "part-10-0a.csv"],
        ["part-2-10.csv", "part-2-9f.csv", "part-10-0a.csv"],
        ["day=9/10.csv", "day=9/9f.csv", "day=10/0a.csv"],
    ],
)
def test_files_are_read_in_the_order_of_their_counters(paths):
    assert sort_paths(reversed(paths)) == paths


def test_creation_time_of_a_listed_entity_needs_an_option():
    records = [{"user_id": "ana", "items": [{"id": "tent", "created_at": 10**9}]}]
    with pytest.raises(InvalidInputError, match=r"items\.created_at.*--timestamp-column"):
        read_events(records, item_column="items.id")
    assert read_events(records, item_column="items.id", timestamp_column="-") == [EVENT]
    assert read_events(records, item_column="items.id", timestamp_column="items.created_at")[0]["timestamp"] == 10**12


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ("{Low,None,NULL}", ["Low", "None"]),
        ("{None}", ["None"]),
        ('{nan,"a, b"}', ["nan", "a, b"]),
        ("[Low, None, NULL]", ["Low", "None"]),
        ("{<18,18-25,>65}", ["<18", "18-25", ">65"]),
        ("[<$10, >$50]", ["<$10", ">$50"]),
        ("{rock,'80s,'90s}", ["rock", "'80s", "'90s"]),
        ("{None, 'Low'}", ["Low"]),
        ("{'a,b'}", ["a,b"]),
        ("{np.int64(3)}", ["3"]),
        ('["TRUE"]', ["TRUE"]),
    ],
)
def test_array_elements_keep_their_text(tmp_path, cell, expected):
    path = write_file(tmp_path / "a.csv", 'item_id,a\ntent,"' + cell.replace('"', '""') + '"\n')
    assert read_values(path) == [expected]


def test_item_may_resemble_the_name_of_a_column(tmp_path):
    assert read_ids(tmp_path / "a.csv", "item_id,country\nUp,US\nCountry,US\n") == ["Up", "Country"]
    for header in ("Country,Item ID", "country,sku"):
        with pytest.raises(InvalidInputError, match="line 3: a second header"):
            read_ids(tmp_path / "a.csv", f"item_id,country\nUp,US\n{header}\nUS,Cars\n")


@pytest.mark.parametrize("content", ["sku|name\nA1|tent\n(1 row)\n", "Recalls\nsku,name\nA1,tent\n"])
def test_text_table_with_a_title_or_footer_is_no_list(tmp_path, content):
    with pytest.raises(InvalidInputError, match="--item-column"):
        read_ids(tmp_path / "ids.txt", content)


def test_comma_separated_objects_continue_after_a_malformed_one(tmp_path):
    valid = json.dumps(PAIR)
    truncated_line = f'{{"related": [{valid}, {valid}, {valid}'
    content = ", ".join([valid, '{"tags": [1], "user_id": }', valid, valid]) + f"\n{truncated_line}\n{valid}\n"
    pairs = read_pairs(
        write_file(tmp_path / "a.json", content), report=(report := ReadReport()), skip_invalid_rows=True
    )
    possible_row_count = sum(count for cause, count in report.skipped_counts.items() if "may be a part" in cause)
    assert (len(pairs), report.skipped_counts.total() - possible_row_count, possible_row_count) == (4, 2, 3)


@pytest.mark.parametrize("separator", ["", " ", ", "])
def test_truncated_object_among_others_on_a_line_is_refused(tmp_path, separator):
    valid, source = json.dumps(PAIR), json.dumps({"tags": [1, {"a": 2}], **PAIR})
    for length in range(1, len(source)):
        path = write_file(tmp_path / "a.json", separator.join([valid, source[:length], valid, valid]))
        with pytest.raises(InvalidInputError, match="is not closed"):
            read_events(path, skip_invalid_rows=True)
