"""The socket kernels, against the HTTP parser and parameter validation as their reference."""

import contextlib
import ctypes
import select
import socket
from urllib.parse import quote, quote_plus

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.jit.intrinsics import get_address
from coengage.retrieval.requests import Request
from coengage.roles.server.http.direct_sockets import DirectSockets, RequestTemplate
from coengage.roles.server.http.parameters import RecommendationBody, RecommendationQuery, parse_body, parse_query
from coengage.roles.server.http.request_pattern import create_pattern
from coengage.roles.server.http.request_queue import MAX_QUEUE_LENGTH, ReplyAddress, RequestQueue
from tests.support.http_socket import encode_request, parse_stream

CONNECTION_ID = 5
ASCII_IDS = st.text(st.characters(max_codepoint=126), min_size=1, max_size=256)


def encode_recommendation(encoded_id, trace_id="0", count=7):
    headers = ["Authorization: Bearer key", f"traceparent: {trace_id}"]
    return encode_request(f"/v1/recommendations?count={count}&user_id={encoded_id}&min_version=3", headers=headers)


def encode_post(json_id, count=7):
    body = f'{{"count":{count}, "min_version": 3, "user_id": {json_id}}}'
    return encode_request("/v1/recommendations", "POST", body.encode(), ["Authorization: Bearer key"])


FIRST_GET, FIRST_STRING_POST, FIRST_INTEGER_POST = encode_recommendation("first"), encode_post('"a"'), encode_post(1)


def create_template(first_request=FIRST_GET):
    (request,) = parse_stream(first_request)
    return RequestTemplate(create_pattern(request), Request(count=7), 3)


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
    with open_direct_socket(first_request) as (sockets, client, _, unmatched):
        client.sendall(stream)
        queue = RequestQueue()
        sockets.read_requests(queue, 0.0)
        return queue.pop_batch(MAX_QUEUE_LENGTH).records, b"".join(unmatched)


def list_user_ids(records):
    return [user_id.ljust(length, b"\0")[:length] for user_id, length in records[["user_id", "user_id_length"]]]


@given(st.lists(ASCII_IDS | st.just("x" * 256), min_size=1, max_size=5), st.sampled_from([quote, quote_plus]))
def test_requests_match_whatever_their_user_and_trace_ids(user_ids, encode_id):
    stream = b"".join(encode_recommendation(encode_id(user_id), 99**row) for row, user_id in enumerate(user_ids))
    records, unmatched = match_stream(stream)
    assert (list_user_ids(records), unmatched) == ([user_id.encode() for user_id in user_ids], b"")
    assert records[["sequence", "count", "min_version"]].tolist() == [(row, 7, 3) for row in range(len(user_ids))]


@given(st.lists(st.tuples(st.integers(0, 10**19 - 1), st.integers(1, 1000)), min_size=1, max_size=5))
def test_get_and_post_requests_match_whatever_their_user_ids_and_counts(rows):
    for encode in (encode_recommendation, encode_post, lambda value, count: encode_post(f'"{value}"', count)):
        stream = b"".join(encode(user_id, count=count) for user_id, count in rows)
        records, unmatched = match_stream(stream, encode(1, count=7))
        assert records[["user_id", "count"]].tolist() == [(b"%d" % user_id, count) for user_id, count in rows]
        assert unmatched == b""


def check_against_parser(stream, first_request=FIRST_GET):
    records, unmatched = match_stream(stream, first_request)
    assert stream.endswith(unmatched)
    # The appended request shows that the parser agrees on where the last matched one ends.
    *requests, _ = parse_stream(stream[: len(stream) - len(unmatched)] + first_request)
    for request, user_id, count in zip(requests, list_user_ids(records), records["count"], strict=True):
        query, body = request.query, request.body
        parameters = parse_body(body, RecommendationBody) if body else parse_query(query, RecommendationQuery)
        assert (parameters.to_request(), parameters.min_version) == (Request(user_id, count), 3)
        assert request.headers[b"authorization"] == b"Bearer key" and len(request.headers) == 3


@settings(max_examples=1000)
@given(
    st.sampled_from([encode_recommendation, encode_post, lambda text: encode_post(f'"{text}"')]),
    st.lists(
        st.text('a4fFg%+&# 0"\\', max_size=5) | st.integers().map(str) | st.just("x" * 257), min_size=1, max_size=2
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
        (FIRST_GET, encode_recommendation("a", "0$0")),
        (FIRST_GET, encode_recommendation("a", count="$")),
        (FIRST_GET, encode_recommendation("a", count="100$")),
        (FIRST_STRING_POST, encode_post('"a$n"')),
        (FIRST_STRING_POST, encode_post('"a"', count=f"{2**64 // 10}$")),
        (FIRST_STRING_POST, FIRST_STRING_POST.replace(b"Length: 45", b"Length: 4$") * 2),
        (FIRST_INTEGER_POST, encode_post("$1")),
        (FIRST_INTEGER_POST, encode_post(f"{2**64 // 10}$")),
    ],
)
def test_every_byte_value_and_truncation_agrees_with_the_parser(first_request, stream):
    assert b"$" in stream
    for value in range(256):
        check_against_parser(stream.replace(b"$", bytes([value])), first_request)
    for size in range(len(stream)):
        check_against_parser(stream.replace(b"$", b"5")[:size], first_request)


@pytest.mark.parametrize(
    "body", [b'{"user_id": "a", "user_id": "b"}', rb'{"user_id": "a", "user\u005fid": "b"}', b'{"user_id": -1}']
)
def test_a_body_with_a_repeated_or_negative_user_id_has_no_pattern(body):
    (request,) = parse_stream(encode_request("/v1/recommendations", "POST", body))
    assert create_pattern(request) is None


@given(st.lists(st.integers(1, 100) | st.just(150_000), min_size=1, max_size=6), st.integers(0, 6))
def test_responses_are_sent_in_order_and_the_unsent_bytes_remain(sizes, missing_sequence):
    responses = [bytes([row]) * size for row, size in enumerate(sizes)]
    with open_direct_socket() as (sockets, client, descriptor, _):
        queue = RequestQueue()
        queue.append_request(ReplyAddress(CONNECTION_ID - 1, descriptor, 0), Request(), None)
        for row in range(len(sizes)):
            queue.append_request(
                ReplyAddress(CONNECTION_ID, descriptor, row + (row > missing_sequence)), Request(), None
            )
        closed_response = b"for a closed connection that had the same descriptor"
        vectors = np.array([(get_address(response), len(response)) for response in [closed_response, *responses]])
        assert not sockets.write_responses(queue.pop_batch(10).records.ctypes.data, vectors)
        received = client.recv(1 << 20)
    assert b"".join(responses[: missing_sequence + 1]).startswith(received)
    unsent = b"".join(ctypes.string_at(*vector) for vector in vectors.tolist())
    assert unsent == closed_response + b"".join(responses)[len(received) :]


def test_end_of_input_that_arrives_with_a_request_is_handed_over():
    with open_direct_socket() as (sockets, client, _, unmatched):
        client.sendall(encode_recommendation("user"))
        client.shutdown(socket.SHUT_WR)
        queue = RequestQueue()
        sockets.read_requests(queue, 0.0)
    assert (queue.length, unmatched) == (1, [b""])


def test_socket_that_a_full_queue_left_unread_is_reported_again():
    second_client, second_server = socket.socketpair()
    with second_client, second_server, open_direct_socket() as (sockets, client, _, unmatched):
        sockets.add_socket(second_server.fileno(), CONNECTION_ID + 1, (0, 0), create_template(), unmatched.append)
        queue = RequestQueue()
        queue.length = MAX_QUEUE_LENGTH - 1
        client.sendall(encode_recommendation("first"))
        second_client.sendall(encode_recommendation("second"))
        sockets.read_requests(queue, 0.0)
        assert list_user_ids(queue.pop_batch(MAX_QUEUE_LENGTH).records[-1:]) == [b"first"]
        assert select.select([sockets.epoll], [], [], 0)[0]
        sockets.read_requests(queue, 0.0)
        assert list_user_ids(queue.pop_batch(MAX_QUEUE_LENGTH).records) == [b"second"]
