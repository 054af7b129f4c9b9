"""Every call of a client ends, from any thread, process or event loop. The server is a stub."""

import asyncio
import copy
import itertools
import json
import socket
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import psutil
import pyarrow as pa
import pytest
from click.testing import CliRunner

from coengage import AsyncClient, Client, CoengageError, InvalidInputError, UnavailableError
from coengage.cli import recommend_all
from coengage.cli.import_events import run_import
from coengage.client.blocking_client import get_background_loop
from coengage.core.results import ImportProgress
from coengage.events.decoding import decode_events

pytestmark = pytest.mark.timeout(120)
EVENT = {"user_id": "ana", "item_id": "tent"}
AFTER_MAIN_THREAD = """
import sys, threading
from coengage import Client

def send_event():
    threading.main_thread().join()
    client = Client(sys.argv[1].replace("127.0.0.1", "localhost"))
    print(client.send_events(iter([{"user_id": 1, "item_id": 2}])).accepted)

threading.Thread(target=send_event).start()
"""
INTERRUPTED_CALLS = """
import itertools, sys
from coengage import Client

def interrupt_call(_frame, event, _argument):
    if event in ("call", "c_return") and next(event_indexes) == interrupted_index:  # Where Python handles signals.
        raise KeyboardInterrupt

client = Client(sys.argv[1], timeout=60)
for interrupted_index in range(150):
    client.upsert_items([])
    event_indexes = itertools.count()
    try:
        sys.setprofile(interrupt_call)
        client.upsert_items([])
        sys.setprofile(None)
    except KeyboardInterrupt:
        pass
print(client.hide_items("tent").accepted)
"""
CALLS_DURING_SHUTDOWN = """
import sys
from coengage import Client, CoengageError

def generate_statuses():
    with Client(sys.argv[1], timeout=60) as client:
        try:
            yield client.get_status()
        finally:
            try:
                client.get_status()
            except CoengageError:
                print(1, flush=True)

next(statuses := generate_statuses())
"""
FAILED_THREAD_START = """
import contextlib, sys
from unittest import mock
from coengage import Client

client = Client(sys.argv[1], timeout=60)
with mock.patch("threading.Thread.start", side_effect=RuntimeError), contextlib.suppress(RuntimeError):
    client.get_status()
print(client.hide_items("tent").accepted)
"""
CHILD_RETURNS_FROM_CALLBACK = """
import os, signal, sys
from coengage import Client, CoengageError

def fork_child(_progress):
    os.wait() if os.fork() else signal.alarm(60)

try:
    Client(sys.argv[1], timeout=60).send_events({"user_id": "ana", "item_id": "tent"}, on_progress=fork_child)
except CoengageError:
    print(1)
"""
READ_AFTER_CHILD = """
import os, sys
from coengage import Client

client = Client(sys.argv[1], timeout=60)
if os.fork():
    os.wait()
    client.explain("ana")
else:
    client.get_status()
"""
FORK_DURING_IMPORT = """
import os, signal, sys, threading, time
from coengage import Client

class SlowFinder:
    def find_spec(self, name, *_):
        if name == "pyarrow.lib":
            import_started.set()
            time.sleep(0.5)

client, import_started, event = Client(sys.argv[1]), threading.Event(), {"user_id": 1, "item_id": 2}
sys.meta_path.insert(0, SlowFinder())
threading.Thread(target=client.send_events, args=[event]).start()
import_started.wait()
if not os.fork():
    signal.alarm(60)
    print(client.send_events(event).accepted, flush=True)
    os._exit(0)
os.wait()
"""


class StubHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body, (_, _, path, query, _) = self.rfile.read(int(self.headers["Content-Length"] or 0)), urlsplit(self.path)
        server, result = self.server, {"version": 1, "accepted": 1, "offset": 1, "time_ms": time.time_ns() // 10**6}
        result["event_types"] = server.event_types
        if path == "/v1/events":
            default_timestamp = int(parse_qs(query).get("default_timestamp", [0])[0])
            server.events += decode_events(body, self.headers["Content-Type"], None, default_timestamp).to_pylist()
        elif path == "/v1/items/hide":
            result["accepted"] = len(json.loads(body)["item_ids"])
        status = server.on_request(path, body, result) or 200
        content = json.dumps(result).encode()
        self.wfile.write(b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n%b" % (status, len(content), content))

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), StubHandler) as server:
        server.url, server.on_request = f"http://127.0.0.1:{server.server_port}", lambda *_: None
        server.events, server.event_types = [], ["click"]
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(server):
    return Client(server.url, timeout=60)


def test_new_client_waits_for_the_only_healthy_endpoint(server):
    server.on_request = lambda *_: time.sleep(0.1)
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        for _ in range(4):
            with Client([server.url, f"http://127.0.0.1:{closed_socket.getsockname()[1]}"], timeout=60) as client:
                assert client.hide_items("tent").accepted == 1


def test_closed_event_loops_leave_no_sockets(server):
    client = AsyncClient(server.url, timeout=60)
    for _ in range(20):
        asyncio.run(client.get_status())
    asyncio.run(client.close())
    assert not [entry for entry in psutil.Process().net_connections() if entry.raddr[1:] == (server.server_port,)]


@pytest.mark.parametrize("program", [AFTER_MAIN_THREAD, FORK_DURING_IMPORT], ids=["after main thread", "fork"])
def test_client_works_in_any_state_of_the_process(server, program):
    assert subprocess.run([sys.executable, "-c", program, server.url], stdout=subprocess.PIPE).stdout == b"1\n"


def test_versions_never_fall_within_a_call(server, client):
    def answer_batch(_path, body, result):
        request = json.loads(body)
        version = max(request.get("min_version", 1), 2 if "0" in request["user_ids"] else 1)
        response = {
            "version": version,
            "stale": False,
            "pool_degraded": False,
            "items": [],
            "scores": [],
            "sources": [],
        }
        result["results"] = [response] * len(request["user_ids"])

    server.on_request = answer_batch
    assert [result.version for result in client.recommend_batch(range(1200))] == [2] * 1200


def test_id_lists_are_split_after_413(server, client):
    server.on_request = lambda _path, body, _result: 413 if len(body) > 1000 else 200
    assert client.hide_items(range(1000)).accepted == 1000


def test_slow_link_carries_one_batch_at_a_time(server, client, monkeypatch):
    def receive_slowly(path, *_):
        if path == "/v1/events":
            if not link_lock.acquire(blocking=False):
                return 500
            time.sleep(0.05)
            link_lock.release()
        return 200

    monkeypatch.setattr("coengage.client.importer.BATCH_BYTES", 1000)
    monkeypatch.setattr("coengage.client.importer.FAST_BATCH_SECONDS", 0.05, raising=False)
    monkeypatch.setattr("coengage.client.async_client.WRITE_HEDGE_SECONDS", 60)
    server.on_request, link_lock = receive_slowly, threading.Lock()
    client.send_events(pa.Table.from_pylist([EVENT] * 200), backfill=True)
    assert len(server.events) == 200


def test_failed_import_claims_only_the_acknowledged_rows():
    def send_rows(on_progress):
        on_progress(ImportProgress(7, 1, 2, []))
        raise CoengageError("line 9")

    with pytest.raises(CoengageError, match="at least 7 events are saved, but rows before the error may be missing"):
        run_import(send_rows, "events", print, as_json=False)


def test_new_event_type_is_not_skipped(server, client):
    client.get_event_types()
    server.event_types = ["click", "view"]
    assert client.send_events(iter([EVENT | {"event_type": "view"}]), skip_invalid_rows=True).skipped == 0


@pytest.mark.parametrize("is_full_distribution", [True, False])
def test_streamed_events_get_the_times_at_which_they_were_yielded(server, client, monkeypatch, is_full_distribution):
    def generate_events():
        for index in range(3):
            earliest_times.append(time.time_ns() // 10**6 - 1)
            yield EVENT | {"item_id": index}
            time.sleep(0.3)

    monkeypatch.setattr("coengage.client.async_client.IS_FULL_DISTRIBUTION", is_full_distribution)
    earliest_times = []
    client.send_events(generate_events())
    times = [timestamp for _, timestamp in sorted({(event["item_id"], event["timestamp"]) for event in server.events})]
    assert all(first < second for first, second in itertools.pairwise(times))
    assert all(timestamp >= earliest for timestamp, earliest in zip(times, earliest_times, strict=True))


def test_generators_and_callbacks_run_in_the_callers_thread(client):
    def read_status(_):
        threads.append(threading.current_thread())
        return client.get_status()

    threads = []
    client.hide_items(filter(read_status, ["tent"]))
    client.send_events(filter(read_status, [EVENT] * 2), on_progress=read_status)
    assert threads == [threading.current_thread()] * 4


@pytest.mark.parametrize("backfill", [False, True, None])
def test_requests_of_one_write_share_its_timeout(server, client, monkeypatch, backfill):
    def advance_clock(path, *_):
        paths.append(path)

    paths = []
    server.on_request = lambda path, *_: 500 if path == "/v1/items/hide" else 200
    with pytest.raises(CoengageError):
        client.hide_items("tent")
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + 31 * len(paths))
    monkeypatch.setattr("coengage.client.failover.time", clock)
    server.on_request = advance_clock
    with pytest.raises(UnavailableError, match="timeout=60"):
        client.hide_items("tent") if backfill is None else client.send_events(EVENT, backfill=backfill)
    assert set(paths) <= {"/v1/time", "/v1/writes/cancel"}


def test_backfill_ends_when_its_write_id_expires(server, monkeypatch):
    for module in ("async_client", "write_order"):
        monkeypatch.setattr(f"coengage.client.{module}.MAX_WRITE_SECONDS", 0.5)
    attempts = itertools.count()  # The backoff of 12 attempts takes over 1 s.
    server.on_request = lambda path, *_: 503 if path == "/v1/events" and next(attempts) < 12 else 200
    with pytest.raises(UnavailableError):
        Client(server.url, timeout=3600).send_events(EVENT, backfill=True)


def test_failed_deletion_is_cancelled_before_the_next_event_is_dated(server, client):
    server.on_request, paths = lambda path, *_: 500 if path == "/v1/users/delete" else 200, []
    with pytest.raises(CoengageError):
        client.delete_users("ana")
    server.on_request = lambda path, *_: paths.append(path)
    client.send_events(EVENT)
    assert paths[0] == "/v1/writes/cancel"


def test_interrupted_backfill_is_cancelled_before_the_next_write(server, client, monkeypatch):
    def hold_events(path, *_):
        if path == "/v1/events":
            is_received.set()
            is_released.wait(60)
        else:
            paths.append(path)

    def generate_events():
        yield EVENT
        assert is_received.wait(60)
        paths.clear()
        # Delays the event loop until the next call is waiting too.
        get_background_loop().call_soon_threadsafe(time.sleep, 0.2)
        raise KeyboardInterrupt

    monkeypatch.setattr("coengage.events.readers.records.CHUNK_ROWS", 1)
    server.on_request, paths, is_received, is_released = hold_events, [], threading.Event(), threading.Event()
    server.handle_error = lambda *_: None  # The client resets the held connection.
    with pytest.raises(KeyboardInterrupt):
        client.send_events(generate_events(), backfill=True)
    client.retract_events(first_offset=1)
    is_released.set()
    assert paths[0] == "/v1/writes/cancel"


def test_forked_processes_share_the_highest_version(server):
    def answer_read(path, body, result):
        result["version"] = 7
        if path == "/v1/explain":
            requests.append(json.loads(body))

    server.on_request, requests = answer_read, []
    subprocess.run([sys.executable, "-c", READ_AFTER_CHILD, server.url], check=True)
    assert {request.get("min_version") for request in requests} == {7}


@pytest.mark.parametrize("content", [None, "no certificate"], ids=["missing", "invalid"])
def test_unusable_ca_file_is_invalid_input(tmp_path, content):
    path = tmp_path / "authority.pem"
    if content:
        path.write_text(content)
    with pytest.raises(InvalidInputError, match=r"authority\.pem"):
        Client("https://127.0.0.1", ca_file=path)


def test_interruption_at_any_instruction_blocks_no_later_call(server):
    command = [sys.executable, "-c", INTERRUPTED_CALLS, server.url]
    assert subprocess.run(command, stdout=subprocess.PIPE, timeout=90).stdout == b"1\n"


@pytest.mark.parametrize(
    "program",
    [CALLS_DURING_SHUTDOWN, FAILED_THREAD_START, CHILD_RETURNS_FROM_CALLBACK],
    ids=["shutdown", "failed start", "fork in callback"],
)
def test_call_without_a_background_thread_ends(server, program):
    result = subprocess.run([sys.executable, "-c", program, server.url], stdout=subprocess.PIPE, timeout=90)
    assert (result.returncode, result.stdout) == (0, b"1\n")


def test_deep_copies_of_clients_work(server, client):
    copies = copy.deepcopy([client, AsyncClient(server.url, timeout=60)])
    assert copies[0].hide_items("tent").accepted == asyncio.run(copies[1].hide_items("tent")).accepted == 1
    asyncio.run(copies[1].close())


def test_dict_by_id_gives_its_keys_whatever_its_values(server, client):
    server.on_request, requests = lambda _path, body, _result: requests.append(json.loads(body)), []
    client.explain("ana", exclude_items={"tent": pa.table({"a": [1]}), "stove": (unused_values := iter([1]))})
    assert requests[0]["exclude_items"] == ["tent", "stove"]
    assert list(unused_values) == [1]


def test_recommend_all_outlasts_the_default_timeout(server, monkeypatch, tmp_path):
    def explain_slowly(client, _include_deleted):
        client.explain("ana")
        raise CoengageError("the response arrived")

    monkeypatch.setitem(Client.__init__.__kwdefaults__, "timeout", 0.01)
    monkeypatch.setattr(recommend_all, "fetch_manifest", explain_slowly)
    server.on_request = lambda *_: time.sleep(0.1)
    result = CliRunner().invoke(recommend_all.command, [str(tmp_path / "output"), "--url", server.url])
    assert str(result.exception) == "the response arrived"
