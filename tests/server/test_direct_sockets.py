"""The socket kernels, against the HTTP parser and parameter validation as their reference."""

import contextlib
import ctypes
import json
import socket
from unittest.mock import Mock
from urllib.parse import quote, quote_plus, urlencode

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.jit.intrinsics import get_address
from coengage.jit.types import Array
from coengage.retrieval.requests import MAX_EXCLUDE_ITEMS, MAX_SEED_ITEMS, Request
from coengage.roles.server.app.retrieval_routes import query_similar_items
from coengage.roles.server.http.direct_sockets import DirectSockets
from coengage.roles.server.http.parameters import (
    RecommendationBody,
    RecommendationQuery,
    SimilarItemsBody,
    SimilarItemsQuery,
    parse_body,
    parse_query,
)
from coengage.roles.server.http.request_pattern import create_pattern
from coengage.roles.server.http.request_queue import MAX_INPUT_BYTES, MAX_QUEUE_LENGTH, ReplyAddress
from coengage.roles.server.http.templates import add_form, get_template
from tests.support.http_socket import encode_request, parse_stream

CONNECTION_ID = 5
TEXT_IDS = st.text(min_size=1, max_size=64) | st.sampled_from(["x" * 256, "\U0001f600" * 64])
# The kernels leave the escapes \b, \f, \n, \r and \t to Python.
JSON_IDS = TEXT_IDS.filter(set("\b\f\n\r\t").isdisjoint) | st.integers(-(2**62), 10**19 - 1)
SCENARIOS = {"feed": {"scenario": 1, "count": 9, "filter": (b"type:video",), "max_per_value": (b"author:2",)}}
SOCKETS = DirectSockets()
READ_HEADERS = [
    *("accept", "authorization", "connection", "content-encoding", "content-length", "expect", "host", "origin"),
    *("proxy-connection", "transfer-encoding", "upgrade", "user-agent", "x-request-id"),
]


def encode_recommendation(encoded_id, trace_id="0", count=7):
    headers = ["Authorization: Bearer key", f"traceparent: {trace_id}"]
    return encode_request(f"/v1/recommendations?count={count}&user_id={encoded_id}&min_version=3", headers=headers)


def encode_post(json_id, count=7):
    body = f'{{"count":{count}, "min_version": 3, "user_id": {json_id}}}'
    return encode_request("/v1/recommendations", "POST", body.encode(), ["Authorization: Bearer key"])


def encode_body(body, headers=()):
    return encode_request("/v1/recommendations", "POST", body.encode(), ["Authorization: Bearer key", *headers])


def encode_lists(text):
    return encode_body(f'{{"seed_items": [{text}], "exclude_items": ["a",{text} ], "min_version": 3}}')


def encode_terms(text, name="filter"):
    return encode_body(f'{{"user_id": 1, "{name}": {text}, "min_version": 3}}')


def encode_query_terms(text, name="filter"):
    return encode_recommendation(f"a&{name}={text}")


FIRST_GET, FIRST_POST, FIRST_LISTS = encode_recommendation("first"), encode_post(1), encode_lists(1)


def parse_parameters(request):
    query, body = request.query, request.body
    if request.path == "/v1/similar-items":
        parameters = parse_body(body, SimilarItemsBody) if body else parse_query(query, SimilarItemsQuery)
        return query_similar_items(Mock(scenarios=SCENARIOS), parameters, is_binary=False)
    parameters = parse_body(body, RecommendationBody) if body else parse_query(query, RecommendationQuery)
    return parameters.to_request(SCENARIOS), parameters.min_version


def create_template(first_request=FIRST_GET):
    forms = ()
    for request in parse_stream(first_request):
        forms = add_form(forms, request, *parse_parameters(request))
    return get_template(forms)


@contextlib.contextmanager
def open_direct_socket(first_request=FIRST_GET):
    """Yield the sockets, the client's end, the server's descriptor and a list of the unmatched input."""
    sockets, unmatched = DirectSockets(), []
    client, server = socket.socketpair()
    with client, server, sockets.epoll:
        server.setblocking(False)
        sockets.add_socket(server.fileno(), CONNECTION_ID, (0, 0), create_template(first_request), unmatched.append)
        yield sockets, client, server.fileno(), unmatched


def match_stream(stream, first_request=FIRST_GET):
    count, unmatched = SOCKETS.match_input(stream, create_template(first_request), CONNECTION_ID, 0)
    return SOCKETS.queue.pop_batch(count), unmatched


def list_read_names(request):
    return [name.lower() for name, _ in request.header_lines if name.lower().decode() in READ_HEADERS]


def check_against_parser(stream, first_request=FIRST_GET):
    """Return the unmatched end of `stream`."""
    batch, unmatched = match_stream(stream, first_request)
    assert stream.endswith(unmatched)
    # The appended request shows that the parser agrees on where the last matched one ends.
    *requests, last_request = parse_stream(stream[: len(stream) - len(unmatched)] + FIRST_GET)
    assert last_request.query == parse_stream(FIRST_GET)[0].query
    header_names = [list_read_names(request) for request in parse_stream(first_request)]
    assert batch.records["sequence"].tolist() == list(range(len(requests)))
    for request, matched_request, record in zip(requests, batch.list_requests(), batch.records, strict=True):
        assert parse_parameters(request) == (matched_request, record["min_version"])
        assert request.get_request_id() == ctypes.string_at(*record["request_id"].tolist())
        assert request.headers[b"authorization"] == b"Bearer key" and list_read_names(request) in header_names
    return unmatched


@given(
    st.lists(st.tuples(TEXT_IDS, st.integers(1, 1000)), min_size=1, max_size=5), st.sampled_from([quote, quote_plus])
)
def test_get_requests_match_whatever_their_ids_and_counts(rows, encode_id):
    stream = b"".join(encode_recommendation(encode_id(user_id), count**3, count) for user_id, count in rows)
    assert check_against_parser(stream) == b""


@given(
    st.lists(
        st.tuples(JSON_IDS, st.lists(JSON_IDS, max_size=3), st.integers(1, 1000), st.lists(JSON_IDS, max_size=5)),
        min_size=1,
        max_size=4,
    ),
    st.fixed_dictionaries({"ensure_ascii": st.booleans(), "indent": st.sampled_from([None, "\t"])}),
)
def test_post_requests_match_whatever_their_ids_lists_and_counts(rows, json_options):
    names = "user_id", "seed_items", "count", "exclude_items", "min_version", "sources"
    bodies = [json.dumps(dict(zip(names, (*row, 3, None), strict=True)), **json_options) for row in rows]
    requests = [encode_body(body, [f"X-Request-ID: {len(body)}"]) for body in bodies]
    assert check_against_parser(b"".join(requests), requests[0]) == b""


def encode_similar(item_id, count, method):
    options = {"item_id": item_id, "count": count, "min_version": 3, "filter": {"color": [str(count)]}}
    return encode_options(options, method).replace(b"recommendations", b"similar-items", 1)


@given(st.lists(st.tuples(JSON_IDS, st.integers(1, 1000), st.sampled_from(["GET", "POST"])), min_size=1, max_size=5))
def test_similar_items_match_whatever_their_ids_counts_and_filters(rows):
    first_requests = FIRST_GET + encode_similar("first", 1, "GET") + encode_similar("first", 1, "POST")
    assert check_against_parser(FIRST_GET.join(encode_similar(*row) for row in rows), first_requests) == b""


def insert_line(request, index, line):
    lines = request.split(b"\r\n")
    return b"\r\n".join([*lines[:index], line, *lines[index:]])


@given(
    st.lists(
        st.tuples(st.integers(1, 4), st.text("aZ-_0", min_size=1, max_size=5), st.text("a ~\t:;é", max_size=40)),
        max_size=20,
    )
)
def test_unread_headers_may_be_added_anywhere(lines):
    for first_request in FIRST_GET, FIRST_POST:
        request = first_request.replace(b"traceparent", b"Cookie")
        for index, name, value in lines:
            request = insert_line(request, index, f"{name}:{value}".encode())
        assert check_against_parser(request * 2, first_request) == b""


@pytest.mark.parametrize("name", READ_HEADERS)
def test_a_request_with_a_further_read_header_does_not_match(name):
    for index, spelling in enumerate([name, name.upper(), name.title()], 1):
        request = insert_line(FIRST_GET, index, f"{spelling}: 1".encode())
        assert match_stream(request)[1] == request


NAMES = st.text('ab &%é"', min_size=1, max_size=5)
VALUES = st.dictionaries(NAMES, st.lists(NAMES | st.just("a:b"), min_size=1, max_size=3), min_size=1, max_size=3)
OPTIONS = st.fixed_dictionaries(
    {"user_id": NAMES, "min_version": st.just(3)},
    optional={
        "filter": VALUES,
        "exclude_filter": VALUES,
        "max_per_value": st.dictionaries(NAMES, st.integers(1, 1000), min_size=1, max_size=3),
        "scenario": st.just("feed"),
    },
)


def encode_options(options, method):
    if method == "POST":
        return encode_body(json.dumps(options))
    query = {
        option: [f"{name}:{element}" for name in value for element in np.ravel(value[name])]
        if isinstance(value, dict)
        else value
        for option, value in options.items()
    }
    return encode_request(f"/v1/recommendations?{urlencode(query, True)}", headers=["Authorization: Bearer key"])


@given(st.lists(st.tuples(OPTIONS, st.sampled_from(["GET", "POST"])), min_size=1, max_size=8))
def test_alternating_forms_match_whatever_their_filters(rows):
    first_requests = [
        encode_options(
            {name: {"x": 1} if isinstance(value, dict) else value for name, value in options.items()}, method
        )
        for options, method in rows
    ]
    assert check_against_parser(b"".join(encode_options(*row) for row in rows * 2), b"".join(first_requests)) == b""


@pytest.mark.parametrize(("name", "limit"), [("seed_items", MAX_SEED_ITEMS), ("exclude_items", MAX_EXCLUDE_ITEMS)])
def test_the_densest_lists_stay_intact_in_the_queue_and_longer_ones_do_not_match(name, limit):
    def encode_list(ids):
        return encode_body(json.dumps({"user_id": 1, name: ids}, separators=(",", ":")))

    template, expected = create_template(encode_list([])), []
    for digit in [*range(10), *range(10)]:
        request = encode_list([digit] * limit)
        count = MAX_INPUT_BYTES // len(request)
        assert SOCKETS.match_input(request * count, template, CONNECTION_ID, 0) == (count, b"")
        expected += [(b"%d" % digit,) * limit] * count
    batches = [SOCKETS.queue.pop_batch(100) for _ in range(0, len(expected), 100)]
    assert [getattr(request, name) for batch in batches for request in batch.list_requests()] == expected
    assert SOCKETS.match_input(encode_list([1] * (limit + 1)), template, CONNECTION_ID, 0)[0] == 0


@settings(max_examples=500)
@given(
    st.lists(st.sampled_from(bytes.fromhex("41808f909fa0bfc0c1c2dfe0edeff0f4f5f8")), min_size=1, max_size=4).map(bytes)
)
def test_an_id_matches_only_if_it_is_utf_8(user_id):
    is_valid = user_id.decode(errors="ignore").encode() == user_id
    assert (check_against_parser(encode_recommendation(quote(user_id))) == b"") == is_valid


@settings(max_examples=1000)
@given(
    st.sampled_from([encode_recommendation, encode_post, encode_lists, lambda text: encode_post(f'"{text}"')]),
    st.lists(
        st.text('a4fFg%+&# 0",]u\\', max_size=5) | st.integers().map(str) | st.just("x" * 257), min_size=1, max_size=2
    ),
    st.lists(st.tuples(st.integers(0, 300), st.binary(max_size=2) | st.just(b"\r\n")), max_size=2),
)
def test_whatever_matches_has_the_same_meaning_for_the_parser(encode, encoded_ids, mutations):
    stream = bytearray().join(map(encode, encoded_ids))
    for offset, replacement in mutations:
        stream[offset : offset + 1] = replacement
    check_against_parser(bytes(stream), encode("1"))


@pytest.mark.parametrize(
    ("first_request", "stream"),
    [
        (FIRST_GET, encode_recommendation("a$%41")),
        *((FIRST_GET, encode_recommendation("a", text)) for text in ("0$0", "0123456789$0123456789", "0\r$", "$\n")),
        *((FIRST_GET, insert_line(FIRST_GET, 2, line)) for line in (b"$: 1", b"$a: 1", b"a$: 1", b"a$ 1", b"Hos$: 1")),
        (encode_similar("a", 1, "GET"), encode_similar("a", 1, "GET").replace(b"item_id=a", b"item_id=$")),
        (FIRST_GET, encode_recommendation("a", count="$")),
        (FIRST_GET, encode_recommendation("a", count="100$")),
        (FIRST_POST, encode_post('"a$n"')),
        *((FIRST_LISTS, encode_lists(f'"{"x" * size}$n1234567"')) for size in (0, 7, 8, 247, 248, 255, 256)),
        (FIRST_POST, encode_post('"a"', count=f"{2**64 // 10}$")),
        (FIRST_POST, FIRST_POST.replace(b"Length: 43", b"Length: 4$") * 2),
        *((FIRST_POST, encode_post(text)) for text in ("$1", "-$", "-$" + "9" * 18)),
        *((FIRST_POST, encode_post(text)) for text in (r'"\$0041"', r'"\u$800"', r'"\ud83d\ud$00"', r'"\ud83d$ude00"')),
        (FIRST_POST, encode_post(f'"{"x" * 254}\\u0$00"')),
        *((FIRST_LISTS, encode_lists(text)) for text in ("$", "1$2", '"a",$', '"$"')),
        (encode_body('{"seed_items": [1], "min_version": 3}'), encode_body('{"seed_items": [$, "min_version": 3}')),
        *(
            (
                FIRST_GET.replace(b"traceparent", b"X-Request-ID"),
                encode_recommendation("a", text).replace(b"traceparent", b"X-Request-ID"),
            )
            for text in ("$", "$a", "a$", "x" * 128 + "$")
        ),
        (FIRST_POST, encode_post(f"{2**64 // 10}$")),
        *(
            (encode_terms("{}"), encode_terms(text))
            for text in (
                *("{$}", '{"$": 1}', '{"a"$1}', '{"a": [$]}', '{"a": [1$2]}', '{"a": [1,$]}', '{"a": 1$"b": 2}'),
                *('{"a": 1,$}', '{"a": [], "$": 2}', "{$: 1}", f'{{"{"x" * 64}$": 1}}', f'{{"a": [{"1," * 255}1$1]}}'),
            )
        ),
        *(
            (encode_terms("{}", "max_per_value"), encode_terms(text, "max_per_value"))
            for text in ('{"a": $}', '{"a": 100$}', '{"a": "$"}', '{"a": [$]}')
        ),
        *(
            (encode_query_terms("a:1", name), encode_query_terms(text, name))
            for name in ("filter", "max_per_value")
            for text in ("a$1", "$:1", "a:$", "a:100$", f"a:1${name}=b:2", "x" * 64 + "$:1")
        ),
    ],
)
def test_every_byte_value_and_truncation_agrees_with_the_parser(first_request, stream):
    assert b"$" in stream
    for value in range(256):
        check_against_parser(stream.replace(b"$", bytes([value])), first_request)
    for size in range(len(stream)):
        check_against_parser(stream.replace(b"$", b"5")[:size], first_request)


@pytest.mark.parametrize(
    "body",
    [
        b'{"user_id": "a", "user_id": "b"}',
        rb'{"user_id": "a", "user\u005fid": "b"}',
        rb'{"user_id": "a", "user\u005fid": "a"}',
    ],
)
def test_a_body_with_a_repeated_user_id_has_no_pattern(body):
    (request,) = parse_stream(encode_request("/v1/recommendations", "POST", body))
    assert create_pattern(request) is None


@given(st.lists(st.integers(1, 100) | st.just(150_000), min_size=1, max_size=6), st.integers(0, 6))
def test_responses_are_sent_in_order_and_the_unsent_bytes_remain(sizes, missing_sequence):
    responses = [bytes([row]) * size for row, size in enumerate(sizes)]
    with open_direct_socket() as (sockets, client, descriptor, _):
        queue = sockets.queue
        queue.append_request(ReplyAddress(CONNECTION_ID - 1, descriptor, 0), Request(), None)
        for row in range(len(sizes)):
            queue.append_request(
                ReplyAddress(CONNECTION_ID, descriptor, row + (row > missing_sequence)), Request(), None
            )
        closed_response = b"for a closed connection that had the same descriptor"
        vectors = np.array([(get_address(response), len(response)) for response in [closed_response, *responses]])
        assert not sockets.write_responses(queue.pop_batch(10), Array(int, vectors))
        received = client.recv(1 << 20)
    assert b"".join(responses[: missing_sequence + 1]).startswith(received)
    unsent = b"".join(ctypes.string_at(*vector) for vector in vectors.tolist())
    assert unsent == closed_response + b"".join(responses)[len(received) :]


def test_end_of_input_that_arrives_with_a_request_is_handed_over():
    with open_direct_socket() as (sockets, client, _, unmatched):
        client.sendall(encode_recommendation("user"))
        client.shutdown(socket.SHUT_WR)
        sockets.read_requests(0.0)
    assert (sockets.queue.length, unmatched) == (1, [b""])


def test_socket_that_a_full_queue_left_unread_is_read_later():
    second_client, second_server = socket.socketpair()
    with second_client, second_server, open_direct_socket() as (sockets, client, _, unmatched):
        sockets.add_socket(second_server.fileno(), CONNECTION_ID + 1, (0, 0), create_template(), unmatched.append)
        for _ in range(MAX_QUEUE_LENGTH - 1):
            sockets.queue.append_request(ReplyAddress(0, 0, 0), Request(), None)
        client.sendall(encode_recommendation("first"))
        second_client.sendall(encode_recommendation("second"))
        for user_id in (b"first", b"second"):
            sockets.read_requests(0.0)
            assert sockets.queue.pop_batch(MAX_QUEUE_LENGTH).list_requests()[-1].user_id == user_id
