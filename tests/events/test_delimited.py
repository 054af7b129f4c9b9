"""Dialects, headers and untyped cells of delimited text."""

import csv
import io
import itertools
import re
import subprocess
import sys
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage import InvalidInputError
from coengage.core.errors import InvalidEventError
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, read_rows, write_file

HEADER = "user_id,item_id\n"
PAIRS = [("11", "tent"), ("11", "stove"), ("12", "tent")]


@pytest.fixture
def read_text(tmp_path):
    return lambda content, **options: read_pairs(write_file(tmp_path / "events.txt", content), **options)


def format_row(cells, quoting, separator):
    if quoting == "double":
        csv.writer(text := io.StringIO(), delimiter=separator).writerow(cells)
        return text.getvalue()
    if quoting == "backslash":
        cells = [
            '"' + re.sub(r'(["\\])', r"\\\1", cell) + '"' if re.search('[",\t\r\n]', cell) else cell for cell in cells
        ]
    elif quoting == "escaped":
        escapes = {"\\": r"\\", "\t": r"\t", "\n": r"\n", "\r": r"\r", ",": r"\,"}
        cells = [cell.translate(str.maketrans(escapes)) for cell in cells]
    return separator.join(cells) + "\n"


@settings(max_examples=500, derandomize=True)
@given(
    data=st.data(),
    quoting=st.sampled_from(["double", "backslash", "escaped", "none"]),
    separator=st.sampled_from(",\t"),
    block_size=st.sampled_from([1, 20, 1000]),
)
def test_each_dialect_gives_the_written_values_and_lines(tmp_path_factory, data, quoting, separator, block_size):
    cells = st.text('aé"\\ ' + ("" if quoting == "none" else ",\t\r\n"), max_size=6).map(str.strip).filter(bool)
    rows = data.draw(st.lists(st.tuples(cells, cells, cells), max_size=6))
    content = "".join(format_row(row, quoting, separator) for row in [("user_id", "note", "item_id"), *rows])
    path = tmp_path_factory.getbasetemp() / "dialect.txt"
    with mock.patch.multiple("coengage.events.readers.delimited", TEXT_BLOCK_SIZE=block_size, MAX_TITLE_LINES=1):
        assert read_pairs(write_file(path, content), quoting=quoting) == [(user, item) for user, _, item in rows]
        with pytest.raises(InvalidEventError, match=f"line {len(content.splitlines()) + 1}: expected 3 columns"):
            read_pairs(write_file(path, content + "ragged\n"), quoting=quoting)


@pytest.mark.filterwarnings("ignore:.*holds floats")
@pytest.mark.parametrize(
    "content",
    [
        'user_id,title,item_id\n11,"TV 55\\"",tent\n11,Cable,stove\n12,"27\\", black",tent\n',
        'user_id\ttitle\titem_id\n11\t"Heroes" live\ttent\n11\t"Untitled\tstove\n12\tDemo\ttent\n',
        'user_id, title, item_id\n"11", "a, b", "tent"\n11, c, stove\n12, d, tent\n',
        'user_id,item_id,page\n11,tent,"' + "line\n" * 1_000_000 + '"\n11,stove,\n12,tent,\n',
        b"user_id,item_id,title\n11,tent,Zo\xeb\n11,stove,\n,\n12,tent,\n",
        '"user_id","item_id","note"\n"11","tent","a\nb,c,d"\n"11","stove",""\n"12","tent",""\n',
        HEADER + "11.0,tent\n11.0,stove\n12.0,tent\n",
        HEADER + "11.0000000000,tent\n11.0000000000,stove\n12.0000000000,tent\n",
        "user_id;item_id\n11,0;tent\n11,0;stove\n12,0;tent\n",
        HEADER + "11,\"['tent', 'stove']\"\n13,[]\n12,['tent']\n",
        HEADER + '11,"[""tent"",""stove""]"\n12,tent\n',
    ],
    ids=lambda content: repr(content[:40]),
)
def test_export_needs_no_option(read_text, content):
    assert read_text(content) == PAIRS


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        ("user_id\titem_id\na\tmen\\'s\\tcoat\n", {"quoting": "escaped"}, [("a", "men's\tcoat")]),
        ("user_id\titem_id\nCORP\\tom\tb\n", {"quoting": "double"}, [("CORP\\tom", "b")]),
        (HEADER + 'a,"b\\\\c, d"\n', {"quoting": "backslash"}, [("a", "b\\c, d")]),
        ('user_id\ttitle\titem_id\na\t"x\tb\nc\t12"\td\n', {"quoting": "none"}, [("a", "b"), ("c", "d")]),
        ('user_id,title,item_id\na,"x,b\nc,12",d', {"quoting": "double"}, [("a", "d")]),
        (HEADER + 'a,"Heroes" live\n', {"quoting": "none"}, [("a", '"Heroes" live')]),
        (HEADER + "text,long\n", {"id_format": "text"}, [("text", "long")]),
        ("user_id,item_id,time\na,b,35\n", {"timestamp_column": "-"}, [("a", "b")]),
        ("user_id,item_id,timestamp\na,b,15032024\n", {"timestamp_format": "%d%m%Y"}, [("a", "b")]),
        (HEADER + "NA,NULL\n", {"null_markers": ""}, [("NA", "NULL")]),
        (HEADER + "a,4.00638E+12\nb,12X\n", {"id_format": "text"}, [("a", "4.00638E+12"), ("b", "12X")]),
        (HEADER + "1.0000001E7,1e+05\n", {"id_format": "number"}, [("10000001", "100000")]),
        (HEADER + "7,a\n7.0,b\n", {"id_format": "number"}, [("7", "a"), ("7", "b")]),
        (HEADER + '"1,234",a\n', {"id_format": "text"}, [("1,234", "a")]),
        ("11,tent,9\n12,tent,9\n", {"columns": "user_id,item_id,-"}, [("11", "tent"), ("12", "tent")]),
        ("11::007\n12::a:b\n", {"columns": ["user_id", "item_id"]}, [("11", "007"), ("12", "a:b")]),
        ('user_id~~item_id\n11~~"a~~b"\n', {"separator": "~~"}, [("11", "a~~b")]),
    ],
)
def test_error_names_the_option_that_cures_it(read_text, content, options, expected):
    with pytest.raises(InvalidInputError, match="--" + next(iter(options)).replace("_", "-")):
        read_text(content)
    assert read_text(content, **options) == expected


def test_other_text_ids_stay_exact(read_text):
    ids = ["\ufeffa", "007", "7", "7.0", "1.10", "1e5", "[REC]", "{A-1}", "-", "na", "a\\b", str(2**70)]
    assert read_text(HEADER + "".join(f"{text},{text}\n" for text in ids)) == [(text, text) for text in ids]
    assert read_text(HEADER + '"NA","\\N"\n') == [("NA", "\\N")]
    assert read_text('{"user_id": "NULL", "item_id": "12.0"}') == [("NULL", "12.0")]


@pytest.mark.parametrize("first_row", [["11", "501"], ["ana", "tent"], ["ben", "lamp", "2024-03-15 10:00:00"]])
def test_first_row_is_never_taken_for_a_header(read_text, first_row):
    content = ",".join(first_row) + "\n" + ",".join(["ana", "stove", *first_row[2:]])
    with pytest.raises(InvalidInputError, match="--columns"):
        read_text(content, user_column=first_row[0], item_column=first_row[1])


def test_first_event_is_not_taken_for_types_or_names(read_text):
    assert read_text(HEADER + "u32,i64\n") == [("u32", "i64")]
    assert read_text("user_id,item_id,timestamp\ntext,text,1710496800\n") == [("text", "text")]
    assert read_text("ana,Real ID\n", columns="user_id,item_id") == [("ana", "Real ID")]


def test_columns_option_is_checked_and_replaces_a_header(read_text):
    assert read_text("userId,movieId\n1,2\n", columns="user_id,item_id") == [("1", "2")]
    assert read_text("1,2,5\n", columns="user_id,item_id,rating") == [("1", "2")]
    assert read_text("0,1\n7,8\n", user_column="0", item_column="1") == [("7", "8")]
    with pytest.raises(InvalidInputError, match="write timestamp"):
        read_text("1,2,3\n", columns="user_id,item_id,tmestmp")
    with pytest.raises(InvalidInputError, match="expected 2 columns"):
        read_text("1,2,2024-03-15 10:00\n", columns="user_id,item_id")


def test_skipped_rows_are_counted_by_cause(read_text):
    invalid_rows = [b",a,,", b"NA,a,,", b"\\N,a,,", b"NULL,NULL,,", b"a,b,view,", b"a,b,,soon", b"\xeb,b,,", b"a,\xeb"]
    content = b"\n".join(
        [b"user_id,item_id,event_type,timestamp", *itertools.chain(*((row, b"1,2,,") for row in invalid_rows))]
    )
    with pytest.raises(InvalidEventError, match=r"line 2, field user_id: .*--skip-invalid-rows") as raised:
        read_text(content)
    assert (raised.value.status, raised.value.row, raised.value.field) == (400, 0, "user_id")
    assert read_text(content, report=(report := ReadReport()), skip_invalid_rows=True) == [("1", "2")] * 8
    assert report.skipped_counts.pop("field user_id: a value is required") == 4
    assert list(report.skipped_counts.values()) == [1] * 4
    with pytest.warns(UserWarning, match="skipped 8 invalid rows"):
        read_text(content, skip_invalid_rows=True)


def test_ambiguous_rows_are_not_skipped(tmp_path):
    with pytest.raises(InvalidInputError, match="--timestamp-format"):
        read_rows(write_file(tmp_path / "a.csv", "user_id,item_id,date\na,b,01/02/2024\n"), skip_invalid_rows=True)


def test_python_exits_normally_after_an_invalid_file(tmp_path):
    program = "import sys; from coengage.events.tables import read_event_table; read_event_table(sys.argv[1])"
    command = [sys.executable, "-c", program, write_file(tmp_path / "a.csv", HEADER + "a,b\n,c\nd\n")]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "line 3, field user_id" in result.stderr.splitlines()[-1]
