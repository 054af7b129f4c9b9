"""A deleted user leaves every disk of a running cluster, and stays deleted."""

import contextlib
import json
from urllib.parse import quote

import pytest

from coengage import Client, CoengageError, InvalidInputError, Recommender
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

USER_ID, PRIVATE_ITEM = "jane.doe@example.com", "only-jane-viewed-this"
OTHER_EVENTS = [{"user_id": f"user-{user}", "item_id": f"item-{item}"} for user in range(5) for item in range(5)]
USER_EVENTS = [
    {"user_id": USER_ID, "item_id": PRIVATE_ITEM, "timestamp": 1_700_000_000_000},
    {"user_id": USER_ID, "item_id": "item-0"},
]


def find_files(directory, text):
    paths = []
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):  # Nodes delete files meanwhile.
            if path.is_file() and text.encode() in path.read_bytes():
                paths.append(path)
    return paths


def test_deleted_user_leaves_exports_and_disks_and_only_new_events_count(tmp_path):
    def count_pending_deletions():
        return ((client.get_status()["log"] or {}).get("erasure") or {}).get("pending_deletion_count")

    with LocalCluster(tmp_path, shards=1, replicas=1, workers=1) as cluster, Client(cluster.url) as client:
        client.send_events(OTHER_EVENTS + USER_EVENTS, backfill=True)
        client.build()
        name = json.loads(client.send_request("GET", "/v1/export"))["export_files"][0]["name"]
        assert find_files(tmp_path, USER_ID) and find_files(tmp_path, PRIVATE_ITEM)
        client.delete_users(USER_ID)
        client.send_events(USER_EVENTS[:1])  # A late retry.
        assert client.build()["event_count"] == len(OTHER_EVENTS)
        with pytest.raises(CoengageError, match="may hold users deleted since"):
            client.send_request("GET", f"/v1/export/files/{quote(name)}")
        wait_until(lambda: count_pending_deletions() == 1, "a pending deletion in the status")
        assert "Pending deletions: 1," in run_cli("status", "--url", cluster.url).stdout
        client.build()
        wait_until(lambda: count_pending_deletions() == 0, "the erasure", timeout=240)
        wait_until(lambda: not find_files(tmp_path, USER_ID) + find_files(tmp_path, PRIVATE_ITEM), "clean disks")
        assert client.send_events(USER_EVENTS, backfill=True).accepted == len(USER_EVENTS)
        assert client.build()["event_count"] == len(OTHER_EVENTS)
        client.send_events(USER_EVENTS[1:])  # A live event without a timestamp is new.
        assert client.build()["event_count"] == len(OTHER_EVENTS) + 1


def test_recommender_follows_the_same_rule(tmp_path):
    recommender = Recommender.fit(OTHER_EVENTS + USER_EVENTS)
    assert USER_ID in recommender.get_similar_users("user-0").users
    assert recommender.delete_users(USER_ID).accepted == 1
    assert USER_ID not in recommender.get_similar_users("user-0").users
    recommender.send_events(USER_EVENTS)
    seeds = str(recommender.explain(USER_ID)["seeds"])
    assert "item-0" in seeds and PRIVATE_ITEM not in seeds
    with pytest.raises(InvalidInputError, match="still holds deleted users"):
        recommender.save(tmp_path)
