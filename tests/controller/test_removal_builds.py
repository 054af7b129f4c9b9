"""Retractions and deletions reach the graph during a build, and while the history window is empty."""

import shutil
import signal

import pytest

from coengage import Client
from coengage.cli.node_files import override_config, write_config
from coengage.config import load_config
from coengage.core.errors import CoengageError
from tests.support.cluster import LocalCluster, send_unhedged_events
from tests.support.waiting import wait_until

SMALL_CLUSTER = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}


def create_events(user):
    return [{"user_id": user, "item_id": item} for item in ("tent", f"item-of-{user}")]


def delete_aggregates(cluster):
    paths = list(cluster.data_directory.glob("worker-0/files/*-aggregates"))
    assert paths
    for path in paths:
        shutil.rmtree(path, ignore_errors=True)


def restart_controller(cluster, **settings):
    path = cluster.data_directory / "config" / "controller-0.toml"
    write_config(path, override_config(load_config(path), **settings))
    process_id = cluster.get_node("controller-0")["pid"]
    cluster.signal_node("controller-0", signal.SIGTERM)
    wait_until(lambda: cluster.get_node("controller-0")["pid"] != process_id, "the controller's restart")


def test_running_build_does_not_publish_retracted_events(tmp_path):
    def get_status():
        return client.get_status()["build"]

    with LocalCluster(tmp_path, {}, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(create_events("ana"), backfill=True)
        client.build()
        offset, build_id = send_unhedged_events(client, create_events("wrong")), get_status()["build_id"]
        cluster.signal_node("worker-0", signal.SIGSTOP)
        client.send_request("POST", "/v1/builds")
        wait_until(lambda: (build := get_status())["build_id"] != build_id and build["stages"], "a build after its cut")
        client.retract_events(first_offset=offset)
        cluster.signal_node("worker-0", signal.SIGCONT)
        client.build()
        assert {graph["event_count"] for graph in get_status()["recent_graphs"]} == {2}


def test_empty_window_gets_the_served_events_without_the_removed_ones(tmp_path):
    def is_window_empty():
        return client.get_status()["graph_age_seconds"] > 22

    def wait_for_event_counts(counts):
        def list_counts():
            return [graph["event_count"] for graph in client.get_status()["build"]["recent_graphs"]]

        wait_until(lambda: list_counts()[-len(counts) :] == counts, f"last graphs with event counts {counts}", 120)

    config = {"build": {"history_window": "20s"}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        cluster.signal_node("controller-0", signal.SIGSTOP)  # The first cut gets all events.
        *_, offset = (client.send_events(create_events(user), backfill=True).offset for user in ("ana", "bo", "wrong"))
        cluster.signal_node("controller-0", signal.SIGCONT)
        wait_until(lambda: client.get_status()["version"], "the first version", 600)
        wait_until(is_window_empty, "an empty window")
        client.retract_events(first_offset=offset)
        wait_for_event_counts([4])
        client.delete_users(["bo"])
        assert [client.build()["event_count"] for _ in range(2)] == [2, 2]  # The previous graph is replaced too.
        wait_for_event_counts([2, 2])
        assert client.get_similar_items("tent").items == ["item-of-ana"] and is_window_empty()
        with pytest.raises(CoengageError, match="no event was saved"):
            client.build()


def test_deletion_keeps_the_served_events_that_retention_has_deleted(tmp_path):
    def is_log_empty():
        return not cluster.run_command("export-user", "ana")["events"]

    config = {"build": {"history_window": "20s"}, "log": {"retention": "20s"}, "serving": {"pool_window": "20s"}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        offset = client.send_events(create_events("ana") + create_events("bo"), backfill=True).offset
        wait_until(lambda: client.get_status()["version"], "the first version", 600)
        restart_controller(cluster, build={"history_window": "1s"})  # Leaves the log as release 0.5.0 did.
        wait_until(is_log_empty, "the deletion of all events by log.retention", 120)
        restart_controller(cluster, build=config["build"])
        client.delete_users(["bo"])
        assert [client.build()["event_count"] for _ in range(2)] == [2, 2]
        assert client.get_similar_items("tent").items == ["item-of-ana"]
        client.retract_events(first_offset=offset)
        wait_until(lambda: client.get_status()["event_count"] == 0, "a graph without the retracted events", 120)


def test_rebuild_keeps_the_events_that_were_older_than_the_window_at_their_first_cut(tmp_path):
    config = {"build": {"history_window": "32ms"}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events([event for user in ("ana", "bo", "cy") for event in create_events(user)], backfill=True)
        wait_until(lambda: client.get_status()["version"], "the first version", 600)
        client.delete_users(["bo"])
        assert client.build()["event_count"] == 4
        delete_aggregates(cluster)
        client.delete_users(["cy"])
        assert client.build()["event_count"] == 2


def test_retention_keeps_the_served_events_until_a_graph_replaces_them(tmp_path):
    def has_saved_events(user):
        return bool(cluster.run_command("export-user", user)["events"])

    config = {"build": {"history_window": "32ms"}, "log": {"retention": "20s"}, "serving": {"pool_window": "20s"}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(create_events("old"), backfill=True)
        wait_until(lambda: client.get_status()["version"], "the first version", 600)
        client.send_events(create_events("ana") + create_events("bo"))
        client.build()
        client.delete_users(["unknown"])  # Lets both retained versions read all events.
        assert [client.build()["event_count"] for _ in range(2)] == [4, 4]
        wait_until(lambda: not has_saved_events("old"), "the effect of log.retention", 120)
        wait_until(lambda: client.get_status()["graph_age_seconds"] > 35, "several passes after the expiry", 120)
        delete_aggregates(cluster)
        client.delete_users(["bo"])
        assert client.build()["event_count"] == 2
        client.retract_events(first_offset=client.get_status()["log_offset"])  # Causes a reread, but covers no event.
        assert client.build()["event_count"] == 2
        client.send_events(create_events("new"))
        client.build()
        wait_until(lambda: not has_saved_events("ana"), "the deletion of the replaced window", 120)
