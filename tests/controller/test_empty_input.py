"""A build without usable events keeps the last graph."""

import pytest

from coengage import Client
from coengage.core.errors import CoengageError
from coengage.roles.controller.job_scheduler import MAX_TERM_FAILURES
from tests.controller.test_removal_builds import restart_controller
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

SMALL_CLUSTER = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
EVENTS = [
    {"user_id": "ana", "item_id": item, "event_type": event_type}
    for item, event_type in [("tent", "click"), ("stove", "click"), ("banner", "like")]
]


def test_an_empty_history_window_keeps_the_last_graph_and_the_leader(tmp_path):
    config = {"build": {"history_window": "5s"}, "serving": {"stale_after": "10s"}}
    with LocalCluster(tmp_path, config, controllers=2, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(EVENTS, backfill=True)
        wait_until(lambda: client.get_status()["stale"], "a stale first version", 600)
        initial_status = client.get_status()
        for _ in range(MAX_TERM_FAILURES + 1):
            with pytest.raises(CoengageError, match=r"no event was saved within build\.history_window=5s"):
                client.build()
        status, result = client.get_status(), client.get_similar_items("tent")
        assert (result.version, result.stale, len(result.items)) == (initial_status["version"], True, 2)
        assert status["leader"] == initial_status["leader"]
        assert "no event was saved within build.history_window=5s" in status["problems"]

        client.send_events(EVENTS[:2])
        assert client.build()["event_count"] == 2


def test_removed_event_types_are_omitted_and_reported(tmp_path):
    with LocalCluster(tmp_path, {}, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(EVENTS, backfill=True)
        restart_controller(cluster, events={"weights": {"click": 1}})
        assert client.build()["event_count"] == 2
        assert client.get_status()["ignored_event_counts"] == {"like": 1}
        restart_controller(cluster, events={"weights": {"view": 1}})
        with pytest.raises(CoengageError, match=r"lists none of the saved types \['click', 'like'\]"):
            client.build()
        assert client.get_similar_items("tent").items == ["stove"]
