"""The archive's requests, on a stub that answers like AWS to a role with few permissions."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.log.archive.store import Archive
from coengage.transport.files.client import MissingFileError


class _Handler(BaseHTTPRequestHandler):
    def answer_request(self):
        self.server.methods.append(self.command)
        name = urlsplit(self.path).path.removeprefix("/bucket").removeprefix("/archive/")
        if self.command == "PUT":
            status, content = 200, b""
        elif "list-type" in self.path:
            status, content = (200, b"<ListBucketResult/>") if self.server.may_list else (403, b"")
        else:
            status, content = (200, b"x") if name in self.server.readable_names else (403, b"")
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content if self.command == "GET" else b"")
        self.wfile.flush()
        if self.command == "PUT":  # Closing with an unread body would reset the connection.
            self.rfile.read()

    do_GET = do_HEAD = do_PUT = do_POST = answer_request  # noqa: N815

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def open_stub_archive(monkeypatch, readable_names=(), may_list=False):
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.methods, server.readable_names, server.may_list = [], readable_names, may_list
        address = f"127.0.0.1:{server.server_port}"
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        url = f"s3://key:secret@bucket/archive?region=us-east-1&scheme=http&endpoint_override={address}"
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield Archive(parse_config({"log": {"archive": url}})), server.methods
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("readable_names", "may_list", "is_missing"),
    [(["owner.json"], False, True), (["owner.json"], True, False), ([], False, False)],
    ids=["absent", "denied file", "denied archive"],
)
async def test_denied_file_is_missing_only_if_the_role_can_read_but_not_list(
    monkeypatch, readable_names, may_list, is_missing
):
    with (
        open_stub_archive(monkeypatch, readable_names, may_list) as (archive, _),
        pytest.raises(UnavailableError) as error,
    ):
        await archive.read_file("bundle-1/segment")
    assert isinstance(error.value, MissingFileError) == is_missing


async def test_small_file_takes_one_request(monkeypatch):
    with open_stub_archive(monkeypatch) as (archive, methods):
        await archive.replace_file("claim", b"content")
    assert methods == ["PUT"]
