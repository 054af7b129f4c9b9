"""A whole cluster with its archive on S3."""

import json
import shutil

from coengage import Client
from coengage.log.archive.location import Location
from tests.support.cluster import LocalCluster, run_cli, send_unhedged_events
from tests.support.waiting import wait_until

OLD_EVENTS = [{"user_id": str(-user), "item_id": f"item-{item}"} for user in range(5) for item in range(5)]
NEW_EVENT = {"user_id": "-1", "item_id": "é\n", "event_type": "like", "timestamp": 1_700_000_000_000}


def get_log_status(client, field):
    return (client.get_status()["log"] or {}).get(field) or {}


def restart_without_aggregates(cluster):
    cluster.stop()
    directories = list(cluster.data_directory.glob("**/files/*-aggregates"))
    assert directories
    for directory in directories:
        shutil.rmtree(directory)
    cluster.start()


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
        offset = send_unhedged_events(client, [NEW_EVENT])
        send_unhedged_events(client, [NEW_EVENT])  # A retry.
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
        archive = Location(archive_url)
        names = [entry.base_name for entry in archive.list_entries() if not entry.is_file]
        [checkpoint] = [
            name for name in names if "aggregates.json" in {entry.base_name for entry in archive.list_entries(name)}
        ]
        for last_merge_round in 0, 1:  # Only a reread needs a second round.
            restart_without_aggregates(cluster)
            client.send_events([NEW_EVENT])
            client.build()
            status = client.get_status()
            assert status["event_checksum"] == expected_status["event_checksum"]
            rounds = cluster.data_directory.glob(
                f"worker-0/files/{status['build']['build_id']}-aggregates/aggregates-*"
            )
            assert max(rounds).name == f"aggregates-{last_merge_round}"
            archive.write_file(f"{checkpoint}/0", archive.read_file(f"{checkpoint}/0")[::-1])
