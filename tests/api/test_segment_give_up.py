"""A whole cluster gives up a segment that has no intact copy."""

import contextlib
import signal

from coengage import Client
from coengage.core.errors import UnavailableError
from tests.api.test_erasure_report import cluster  # noqa: F401
from tests.support.cluster import run_cli, send_unhedged_events
from tests.support.waiting import wait_until


def test_builds_backups_exports_and_a_restarted_server_work_again(cluster, tmp_path):  # noqa: F811
    def find_copies():
        paths = [path for path in cluster.data_directory.glob("storage-*/files/log/*") if path.name not in old_names]
        return len(paths) == 3 and len({path.name for path in paths}) == 1 and paths

    def get_damaged_names():
        return [segment["name"] for segment in (client.get_status()["log"] or {}).get("damaged_segments", ())]

    def is_served():
        with contextlib.suppress(UnavailableError):
            return client.recommend("later").items

    with Client(cluster.url) as client:
        cluster.signal_node("controller-0", signal.SIGSTOP)  # No merge may replace the segment.
        old_names = {path.name for path in cluster.data_directory.glob("storage-*/files/log/*")}
        send_unhedged_events(client, [{"user_id": "lost", "item_id": "item-0"}])
        paths = wait_until(find_copies, "all copies")
        client.send_events([{"user_id": "later", "item_id": "item-0"}])
        for path in paths:
            path.write_bytes(b"truncated")
        cluster.signal_node("controller-0", signal.SIGCONT)
        cluster.stop()
        for path in paths:  # A repair may have overlapped the first damage.
            path.write_bytes(b"truncated")
        cluster.start()
        [name] = wait_until(get_damaged_names, "the report", 180)
        assert f"coengage recover --without-segment {name}" in str(client.get_status()["problems"])
        assert cluster.run_command("recover", "--without-segment", name)["without"] == [name]
        wait_until(lambda: not get_damaged_names(), "the end of the report")
        wait_until(is_served, "a response before any build")  # A new version would hide a blocked replay.
        client.build()
        assert client.get_status()["rows_read"]["lost_count"] == 1
        assert client.recommend("later").items
        assert len(cluster.run_command("export-user", "later")["events"]) == 1
        assert run_cli("backup", tmp_path, "--data-directory", cluster.data_directory).returncode == 0
