import ctypes

from hypothesis import given
from hypothesis import strategies as st

from coengage.jit.intrinsics import get_address
from coengage.jit.types import Array
from coengage.retrieval.requests import Request
from coengage.roles.server.http.request_ids import RequestIdWriter
from coengage.roles.server.http.request_queue import ReplyAddress, RequestQueue

WRITER = RequestIdWriter()


@given(st.lists(st.tuples(st.binary(max_size=4), st.sampled_from([0, 100, 3 << 20])), min_size=1, max_size=4))
def test_each_response_gets_its_own_request_id_whatever_its_size(rows):
    queue, responses, expected = RequestQueue(), [], []
    for sequence, (request_id, size) in enumerate(rows):
        queue.append_request(ReplyAddress(1, 1, sequence, request_id), Request(), None)
        rest = b"\r\ndate: now\r\n\r\n" + bytes([sequence]) * size
        responses.append(b"HTTP/1.1 200 OK" + rest)
        expected.append(b"HTTP/1.1 200 OK" + (request_id and b"\r\nx-request-id: " + request_id) + rest)
    batch = queue.pop_batch(len(rows))
    vectors = Array.convert(int, [(get_address(response), len(response)) for response in responses])
    WRITER.add_request_ids(batch.data, vectors)
    assert [ctypes.string_at(*pair) for pair in vectors.values.reshape(-1, 2).tolist()] == expected
