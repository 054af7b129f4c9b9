"""Negative numbers among the arguments of the commands that take IDs."""

import pytest

from coengage.cli.hide import command


@pytest.mark.parametrize(
    ("arguments", "expected_ids"),
    [
        ("--null-markers -1 --file a.csv", ()),
        ("--file a.csv --null-markers -1", ()),
        ("-1 --file a.csv --null-markers -1 --json -2", ("-1", "-2")),
        ("--file a.csv --null-markers=-1 -2", ("-2",)),
    ],
)
def test_negative_value_of_an_option_is_no_id(arguments, expected_ids):
    parameters = command.make_context("hide", arguments.split()).params
    assert (parameters["ids"], parameters["paths"], parameters["null_markers"]) == (expected_ids, ("a.csv",), "-1")
