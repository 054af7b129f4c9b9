"""A whole cluster with its archive on S3."""

import json
import shutil

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

OLD_EVENTS = [{"user_id": str(-user), "item_id": f"item-{item}"} for user in range(5) for item in range(5)]
NEW_EVENT = {"user_id": "-1", "item_id": "é\n", "event_type": "like", "timestamp": 1_700_000_000_000}


def get_log_status(client, field):
    return (client.get_status()["log"] or {}).get(field) or {}


def delete_aggregates(cluster):
    directories = list(cluster.data_directory.glob("**/files/*-aggregates"))
    assert directories
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)  # The controller may be deleting older ones.


def test_events_move_and_return_in_exports_and_rereads(tmp_path, s3_server, archive_url):
    config = {"log": {"archive": archive_url}}
    with LocalCluster(tmp_path, config, shards=1, replicas=1, workers=1) as cluster, Client(cluster.url) as client:
        client.send_events(OLD_EVENTS, backfill=True)
        client.build()
        wait_until(
            lambda: get_log_status(client, "archive").get("row_count") == len(OLD_EVENTS), "a bundle", timeout=120
        )
        assert "Archive: 25 events" in run_cli("status", "--url", cluster.url).stdout
        assert json.loads(client.send_request("GET", "/v1/example-user"))["user_id"]

        s3_server.kill_process()
        offset = client.send_events([NEW_EVENT]).offset
        client.send_events([NEW_EVENT])  # A retry.
        assert client.build()["event_count"] == len(OLD_EVENTS) + 1
        assert NEW_EVENT["item_id"] in client.recommend("-2").items
        wait_until(lambda: "the archive is failing" in str(client.get_status()["problems"]), "the problem")
        expected_status = client.get_status()
        assert expected_status["rows_read"]["count"] == len(OLD_EVENTS) + 2
        s3_server.start_process()

        events = list(map(json.loads, run_cli("export-user", "-1", "--url", cluster.url).stdout.splitlines()))
        assert [(event["item_id"], event["timestamp"]) for event in events[:-1]] == [
            (f"item-{item}", None) for item in range(5)
        ]
        assert (NEW_EVENT | {"offset": offset, "backfill": False}).items() <= events[-1].items()
        assert cluster.run_command("export-user", "unknown") == {"user_id": "unknown", "events": []}

        wait_until(lambda: get_log_status(client, "archive").get("checkpoint_cut_time"), "a checkpoint")
        cluster.stop()
        delete_aggregates(cluster)
        cluster.start()
        client.send_events([NEW_EVENT])
        client.build()
        assert client.get_status()["event_checksum"] == expected_status["event_checksum"]


def test_checkpoint_replaces_lost_aggregates_and_leaves_with_a_deleted_user(tmp_path):
    def build_without_aggregates():
        delete_aggregates(cluster)
        client.send_events([NEW_EVENT])
        return client.build()["event_count"]

    (archive := tmp_path / "archive").mkdir()
    cluster = LocalCluster(tmp_path / "cluster", {"log": {"archive": str(archive)}}, shards=1, replicas=1, workers=2)
    with cluster, Client(cluster.url) as client:
        client.send_events(OLD_EVENTS, backfill=True)
        client.build()
        wait_until(lambda: get_log_status(client, "archive").get("row_count"), "a bundle", timeout=120)
        wait_until(lambda: get_log_status(client, "archive").get("checkpoint_cut_time"), "a checkpoint")
        [checkpoint], [bundle] = archive.glob("checkpoint-*"), archive.glob("bundle-*")

        bundle.rename(tmp_path / "bundle")  # A reread would fail.
        assert build_without_aggregates() == len(OLD_EVENTS) + 1
        (tmp_path / "bundle").rename(bundle)

        (checkpoint / "0").write_bytes(bytes((checkpoint / "0").stat().st_size))
        assert build_without_aggregates() == len(OLD_EVENTS) + 1

        offset = client.delete_users(["-2"]).offset
        for _ in range(2):
            client.send_events([NEW_EVENT])
            client.build()
        wait_until(lambda: get_log_status(client, "erasure")["erased_offset"] >= offset, "the erasure", timeout=240)
        assert not checkpoint.exists()
        wait_until(lambda: get_log_status(client, "archive")["checkpoint_cut_time"], "a new checkpoint")
        assert build_without_aggregates() == len(OLD_EVENTS) + 1 - 5
