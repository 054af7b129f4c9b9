"""A minimal HTTP client on a blocking socket, for tests that control the exact bytes on the wire."""

import http.client
import itertools
import json
import socket
from typing import NamedTuple

from coengage.roles.server.http.parser import RequestParser


class HttpResponse(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def decode_json(self):
        return json.loads(self.body)


def encode_request(target, method="GET", body=b"", headers=()):
    lines = [f"{method} {target} HTTP/1.1", "Host: localhost", *headers]
    if body:
        lines.append(f"Content-Length: {len(body)}")
    return "\r\n".join([*lines, "", ""]).encode() + body


class HttpSocket:
    def __init__(self, port, tls_context=None):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket)
        self.reader = self.socket.makefile("rb")
        self.send_bytes = self.socket.sendall

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.reader.close()
        self.socket.close()

    def read_response(self, has_body=True):
        status = int(self.reader.readline().split()[1])
        headers = http.client.parse_headers(self.reader)
        if not has_body:
            return HttpResponse(status, headers, b"")
        if headers["transfer-encoding"] != "chunked":
            return HttpResponse(status, headers, self.reader.read(int(headers["content-length"] or -1)))
        chunks = iter(lambda: self.reader.read(int(self.reader.readline(), 16) + 2)[:-2], b"")
        return HttpResponse(status, headers, b"".join(chunks))

    def send_request(self, target, method="GET", body=b"", headers=()):
        self.send_bytes(encode_request(target, method, body, headers))
        return self.read_response(has_body=method != "HEAD")


class RequestRecorder:
    def __init__(self):
        self.requests = []

    def receive_head(self, request):
        assert not request.body

    def receive_body_chunk(self, request, chunk):
        request.body += chunk

    def receive_request(self, request):
        self.requests.append(request)


def parse_stream(stream, split_offsets=()):
    recorder = RequestRecorder()
    parser = RequestParser(recorder)
    for start, end in itertools.pairwise([0, *sorted(split_offsets), None]):
        parser.feed_data(stream[start:end])
    return recorder.requests
