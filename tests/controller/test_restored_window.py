"""The first graph after a restore, when the newest events of the backup don't count."""

import pytest

from coengage import Client
from tests.controller.test_removal_builds import SMALL_CLUSTER, create_events
from tests.support.cluster import LocalCluster, run_cli

CONFIG = {"build": {"history_window": "32ms"}, "events": {"weights": {"click": 1, "impression": 0}}}


@pytest.mark.parametrize("is_retracted", [True, False])
def test_first_graph_after_a_restore_has_the_events_before_retracted_or_unused_ones(tmp_path, is_retracted):
    backup_directory = tmp_path / "backup"
    with LocalCluster(tmp_path / "source", CONFIG, **SMALL_CLUSTER) as source, Client(source.url) as client:
        client.send_events(create_events("ana"), backfill=True)
        client.build()
        event = {"user_id": "bo", "item_id": "ad", "event_type": "click" if is_retracted else "impression"}
        offset = client.send_events([event], backfill=True).offset
        if is_retracted:
            client.retract_events(first_offset=offset)
        assert run_cli("backup", backup_directory, "--data-directory", source.data_directory).returncode == 0
    with LocalCluster(tmp_path / "target", CONFIG, **SMALL_CLUSTER) as target, Client(target.url) as client:
        assert run_cli("restore", backup_directory, "--data-directory", target.data_directory).returncode == 0
        client.build()
        assert client.get_similar_items("tent").items == ["item-of-ana"]


def test_backup_of_a_restored_cluster_covers_its_extended_window(tmp_path):
    # With this deadline, the last cluster reads back only one window, which is shorter than a cluster's start.
    last_config = CONFIG | {"build": CONFIG["build"] | {"freshness_deadline": "1ms"}}
    for index, config in enumerate([CONFIG, CONFIG, last_config]):
        with (
            LocalCluster(tmp_path / f"data-{index}", config, **SMALL_CLUSTER) as cluster,
            Client(cluster.url) as client,
        ):
            arguments = "--data-directory", cluster.data_directory
            if index:
                assert run_cli("restore", tmp_path / f"backup-{index - 1}", *arguments).returncode == 0
            else:
                client.send_events(create_events("ana"), backfill=True)
            client.build()
            assert client.get_similar_items("tent").items == ["item-of-ana"], index
            if index == 1:
                client.send_events([{"user_id": "bo", "item_id": "ad", "event_type": "impression"}], backfill=True)
            assert run_cli("backup", tmp_path / f"backup-{index}", *arguments).returncode == 0
