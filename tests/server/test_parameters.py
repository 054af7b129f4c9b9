import json
from urllib.parse import urlencode

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError
from coengage.retrieval.requests import Request
from coengage.roles.server.http.parameters import RecommendationBody, RecommendationQuery, parse_body, parse_query

JSON_VALUES = st.recursive(st.none() | st.booleans() | st.integers() | st.floats() | st.text(), st.lists, max_leaves=3)


@given(st.text(min_size=1, max_size=64))
def test_a_user_id_is_decoded_exactly(user_id):
    query = urlencode({"user_id": user_id}).encode()
    assert parse_query(query, RecommendationQuery).to_request({}) == Request(user_id.encode())


def test_query_and_body_have_the_same_options():
    query = parse_query(b"user_id=007&count=5&sources=u2i2i,fallback,u2i2i&exclude_seen=false", RecommendationQuery)
    assert query.to_request({}) == Request(b"007", 5, 5, False)
    values = {"user_id": 2**64 - 1, "sources": ["u2u2i"], "seed_items": [-1, "é"], "exclude_items": ["a"]}
    request = parse_body(json.dumps(values).encode(), RecommendationBody).to_request({})
    assert request == Request(b"18446744073709551615", 200, 2, True, (b"-1", "é".encode()), (b"a",))


@pytest.mark.parametrize(
    ("query", "expected_text"),
    [
        ("", "user_id"),
        ("user_id=", "user_id"),
        ("user_id=a&user_id=b", "repeated"),
        ("user_id=" + "%C3%A9" * 129, "user_id"),
        ("user_id=%FF", "utf-8"),
        ("user_id=a&count=1001", "count"),
        ("user_id=a&count=x", "count"),
        ("user_id=a&sources=u2i2i%0A", "sources"),
        ("user_id=a&min_version=-1", "min_version"),
        ("user_id=a&min_version=null", "min_version"),
        ("user_id=a&limit=5", "limit"),
        ("user_id=a&exclude_items=b", "need POST"),
    ],
)
def test_an_invalid_query_names_its_cause(query, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        parse_query(query.encode(), RecommendationQuery).to_request({})


def test_null_selects_the_default_of_every_option():
    values = dict.fromkeys(RecommendationBody.__struct_fields__) | {"user_id": "null"}
    assert parse_body(json.dumps(values).encode(), RecommendationBody).to_request({}) == Request(b"null")


def test_a_body_needs_a_user_or_seed_items():
    with pytest.raises(InvalidInputError, match="user_id is required"):
        parse_body(b"{}", RecommendationBody).to_request({})


@settings(max_examples=500)
@given(
    st.dictionaries(st.sampled_from(RecommendationBody.__struct_fields__), JSON_VALUES, max_size=2),
    st.binary(max_size=1),
)
def test_an_accepted_request_is_valid_for_the_engine(values, suffix):
    values = {"user_id": "a"} | values
    cases = (parse_query, urlencode, RecommendationQuery), (parse_body, json.dumps, RecommendationBody)
    for parse, encode, parameter_type in cases:
        try:
            request = parse(encode(values).encode() + suffix, parameter_type).to_request({})
        except InvalidInputError:
            continue
        request.validate()
