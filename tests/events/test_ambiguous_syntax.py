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
        ("auth0|ana,tent,x", {}, ("auth0|ana", "tent")),
        (
            "user_id,item_id,page\nsso|acme|ana,tent,x\nsso|acme|ana,,",
            {"skip_invalid_rows": True},
            ("sso|acme|ana", "tent"),
        ),
        ("Ana Lee,Gas stove XL,x", {}, ("Ana Lee", "Gas stove XL")),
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


@pytest.mark.parametrize(
    "line",
    [
        *["1|2|4,5", "1::2::4,5", "1|a,b", "ana|tent|4,5", "ana|Tent, green", "ana|A &amp; B", "ana|[2,3]"],
        *["ana|red,green", "ana|tent|red,green", "ana::red,green", "1::Tent|XL", "1 2 4,5", "1 2,3", "ana tent a,b"],
    ],
)
def test_line_with_pipes_is_not_split_inside_a_value(tmp_path, line):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(write_file(tmp_path / "a.csv", f"{line}\n"), columns=["user_id", "item_id"])


@pytest.mark.parametrize("separator", ["\t", " "])
def test_line_is_not_split_inside_its_last_quoted_value(tmp_path, separator):
    path, columns = write_file(tmp_path / "a.csv", f'17{separator}"Tent, green"\n'), ["user_id", "item_id"]
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(path, columns=columns)
    assert read_pairs(path, columns=columns, separator=separator) == [("17", "Tent, green")]


@pytest.mark.parametrize("separator", [",", ", ", ";", " | ", "::"])
@pytest.mark.parametrize("columns", ["user_id,item_id", "item_id,user_id", "-,user_id,item_id", "item_id,user_id,-"])
def test_titles_of_different_lengths_need_no_separator_option(tmp_path, separator, columns):
    titles = ["Toy Story (1995)", "Heat (1995)", "12 Angry Men (1957)", "The Usual Suspects (1995)", "Up Close (1996)"]
    rows, names = [{"user_id": "17", "item_id": title, "-": "4"} for title in titles], columns.split(",")
    text = "".join(separator.join(row[name] for name in names) + "\n" for row in rows)
    assert read_pairs(write_file(tmp_path / "a.csv", text), columns=names) == [("17", title) for title in titles]


@pytest.mark.parametrize(
    "text", ["1 2 4,5\n1 3 4\nTotal\n", "ana tent 4,5\nbob tent 4\nbob lamp 1,5\n", "1 2 ok, yes\n1 3 no\n1 4 a b c\n"]
)
def test_spaces_between_a_constant_number_of_cells_or_after_numbers_are_no_text(tmp_path, text):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(write_file(tmp_path / "a.csv", text), columns=["user_id", "item_id"])


@pytest.mark.parametrize(
    "text",
    [
        "ana tent good, very light\nbob lamp too dim, sent it back\neva stove fine, no complaints\nli mat a b c, d e\n",
        "1 2 good , very light\n1 3 too dim , sent it back\n",
        pytest.param(
            "ana tent good, light\nbob lamp too dim, sadly\neva stove hard to light, returned\n",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="inputs8-1: it equals `Toy Story (1995), ana`"
            ),
        ),
    ],
)
def test_space_separated_line_is_not_split_inside_unnamed_free_text(tmp_path, text):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(write_file(tmp_path / "a.csv", text), columns=["user_id", "item_id"])


def test_other_separator_in_an_ignored_cell_before_the_id_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_file_ids(tmp_path / "a.csv", "shop|Tent,green\n", columns=["-", "item_id"])


@pytest.mark.parametrize("pair", [("auth0|4", "5"), ("auth0|ana", "tent"), ("1", "v1|2|0"), ("user::1", "2")])
def test_ids_with_a_namespace_need_a_header_or_the_separator_option(tmp_path, pair):
    path, columns = write_file(tmp_path / "a.csv", line := ",".join(pair)), ["user_id", "item_id"]
    with pytest.raises(InvalidInputError, match=r"may separate the columns.*--separator"):
        read_pairs(path, columns=columns)
    assert read_pairs(path, columns=columns, separator=",") == [pair]
    assert read_pairs(write_file(path, "\t".join(pair)), columns=columns) == [pair]
    assert read_pairs(write_file(path, f"user_id,item_id\n{line}\n{line}"), columns=columns) == [pair] * 2


@pytest.mark.parametrize("cell", ["[Tent [XL [2]], Stove]", "[[[[a]]], b]", "[Tent,\n Stove]"])
def test_nested_or_multiline_list_is_refused_as_an_item_id(tmp_path, cell):
    with pytest.raises(InvalidInputError, match=r"line 3.*may be a list"):
        read_file_ids(tmp_path / "a.csv", f'item_id\n"[New [2]] Tent, green [XL]"\n"{cell}"\n')


@pytest.mark.parametrize("first_cell", ["tent", "('a', 'b')"])
@pytest.mark.parametrize(
    "cell",
    [
        *["('a', None)", "(nan, 1.0)", "(np.int64(1),)", "('a','b')", "['a', None]"],
        *["{'a', 'b'}", "[1,null]", "[1.0, 2.0]", "[np.int64(1), np.int64(2)]"],
        *["('a', 1.5)", "(1,2)", "( 1, 2, )", "(True, 'a')", "((1, 2), (3, 4))", "[1.5, 2.5]", "{1, date(2024, 3, 1)}"],
        *["(1.5, 'Tent (XL) green')", "[(1, 2) (3, 4)]", "(1, [2], (3, 4) )"],
    ],
)
def test_unparsable_python_collection_is_refused_as_an_item_id(tmp_path, first_cell, cell):
    path = write_file(tmp_path / "a.csv", f'user_id,item_id\n1,"{first_cell}"\n1,"{cell}"\n')
    with pytest.raises(InvalidInputError, match=r"line 3.*a list"):
        read_pairs(path)
    assert read_pairs(path, id_format="text") == [("1", first_cell), ("1", cell)]
    with pytest.raises(InvalidInputError, match="may be a list"):
        read_file_ids(path, f'item_id\n"{cell}"\n')


@pytest.mark.parametrize(
    "cell",
    [
        *["(500) Days, Summer (2009)", "(Live, 1999)", "(0, 10]", "(1.5)", "[1] Tent, green [2]"],
        *["(1, 2, 3) Go (Live)", "(10,000 Maniacs) Live (1993)", "[1999, Live] Song [Remix]"],
    ],
)
def test_text_in_brackets_is_one_item_id(tmp_path, cell):
    path = write_file(tmp_path / "a.csv", f'user_id,item_id\n1,tent\n1,"{cell}"\n')
    assert read_pairs(path) == [("1", "tent"), ("1", cell)]


@pytest.mark.parametrize("separator", [",", "\t", "::"])
def test_id_format_text_keeps_whitespace_inside_quotes(tmp_path, separator):
    text = 'note,"user_id ",item_id\n"a,\nb", 1 ," tent "\n,"2 ", stove\n,3, "lamp " \n," "," "\n'
    path = write_file(tmp_path / "a.csv", text.replace(",", separator) * 2)
    assert read_pairs(path) == [("1", "tent"), ("2", "stove"), ("3", "lamp")] * 2
    assert read_pairs(path, id_format="text") == [("1", " tent "), ("2 ", "stove"), ("3", "lamp ")] * 2


def test_empty_last_cell_counts_for_a_more_likely_separator(tmp_path):
    with pytest.raises(InvalidInputError, match="may separate the columns"):
        read_pairs(write_file(tmp_path / "a.csv", "1\ta,b,c\t\n"), columns=["user_id", "item_id", "-"])
