"""The error of `coengage import` agrees with the events that a stub server received."""

import re
import subprocess
import sys

import pyarrow as pa

from tests.api.test_client_liveness import server  # noqa: F401


def test_error_counts_only_received_events(server, tmp_path):  # noqa: F811
    def count_events(path, body, result):
        result["newest_offset"] = 0
        if path == "/v1/events":
            result["accepted"] = len(pa.ipc.open_stream(body).read_all())

    server.on_request = count_events
    rows = "".join(f"{index:0250d},{index:0250d},1700000000000\n" for index in range(100_000))
    (path := tmp_path / "events.csv").write_text(f"user_id,item_id,timestamp\n{rows}ana,,1700000000000\n")
    command = [sys.executable, "-m", "coengage", "import", path, "--url", server.url]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    match = re.search(r"at least ([\d,]+) events are saved, but rows before the error may be missing", result.stderr)
    assert result.returncode == 1 and match, result.stderr
    assert 0 < int(match[1].replace(",", "")) <= len({event["user_id"] for event in server.events})
