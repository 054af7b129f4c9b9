import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coengage.roles.server.http.parser import MAX_HEADER_BYTES, MAX_URL_BYTES
from coengage.roles.server.http.responses import HttpError
from tests.support.http_socket import encode_request, parse_stream

UPGRADE_HEADERS = ["Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c"]
CHUNKED_HEAD = encode_request("/", "POST", headers=["Transfer-Encoding: chunked"])


def encode_variant(path, body, is_chunked, has_upgrade):
    headers = UPGRADE_HEADERS if has_upgrade else []
    if not is_chunked:
        return encode_request(path, "POST", body, headers)
    chunks = [chunk for chunk in (body[:3], body[3:]) if chunk] + [b""]
    head = encode_request(path, "POST", headers=[*headers, "Transfer-Encoding: chunked"])
    return head + b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks)


VARIANTS = st.lists(
    st.tuples(st.from_regex(r"/[a-z]{0,5}", fullmatch=True), st.binary(max_size=20), st.booleans(), st.booleans()),
    min_size=1,
    max_size=4,
)
OFFSETS = st.lists(st.integers(0, 400), max_size=20)


@settings(max_examples=300)
@given(VARIANTS, OFFSETS)
def test_requests_do_not_depend_on_segmentation_encoding_or_upgrade_offers(variants, split_offsets):
    requests = parse_stream(b"".join(encode_variant(*variant) for variant in variants), split_offsets)
    assert [(request.path, request.body) for request in requests] == [variant[:2] for variant in variants]


@settings(max_examples=1000)
@given(VARIANTS, st.lists(st.tuples(st.integers(0, 200), st.binary(max_size=3)), max_size=3), OFFSETS)
def test_mutated_input_is_parsed_or_refused_with_400(variants, mutations, split_offsets):
    stream = bytearray().join(encode_variant(*variant) for variant in variants)
    for offset, replacement in mutations:
        stream[offset : offset + 1] = replacement
    try:
        assert len(parse_stream(bytes(stream), split_offsets)) <= len(variants)
    except HttpError as error:
        assert error.status == 400


@pytest.mark.parametrize(
    ("stream", "expected_status"),
    [
        pytest.param(b"GET /" + b"a" * MAX_URL_BYTES, 414, id="url"),
        pytest.param(b"GET / HTTP/1.1\r\nA: " + b"a" * 2 * MAX_HEADER_BYTES, 431, id="unfinished header"),
        pytest.param(encode_request("/", headers=["A: b"] * (MAX_HEADER_BYTES // 5)), 431, id="header count"),
        pytest.param(CHUNKED_HEAD + b"0\r\nA: " + b"a" * 2 * MAX_HEADER_BYTES, 431, id="trailer"),
        pytest.param(b"\r\n" * MAX_HEADER_BYTES, 431, id="empty lines"),
        pytest.param(encode_request("localhost:80", "CONNECT"), 400, id="connect"),
        pytest.param(encode_request("/", "POST", b"a", ["Transfer-Encoding: chunked"]), 400, id="ambiguous length"),
    ],
)
def test_input_past_a_limit_is_refused(stream, expected_status):
    with pytest.raises(HttpError) as refusal:
        parse_stream(stream, range(0, len(stream), 1000))
    assert refusal.value.status == expected_status


def test_trailers_do_not_become_headers():
    (request,) = parse_stream(CHUNKED_HEAD + b"0\r\nContent-Type: text/plain\r\n\r\n")
    assert b"content-type" not in request.headers
