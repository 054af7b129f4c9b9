"""The quality gate compares a graph with the served one, although the workers have lost that one's sample."""

from unittest.mock import AsyncMock, Mock

from coengage.core.errors import UnavailableError
from coengage.core.files import describe_file
from coengage.roles.server.versions import files
from coengage.roles.server.versions.disk_space import DiskSpace
from tests.controller.test_quality_gate import client, cluster, wait_for_hold  # noqa: F401
from tests.support.waiting import wait_until


def test_graph_is_held_after_the_workers_lose_the_served_sample(cluster, client):  # noqa: F811
    def has_later_graph():
        status = client.get_status()
        return (status["build"]["hold"] or {"graph": status})["graph"]["log_offset"] >= later_offset

    events = [{"user_id": user, "item_id": f"sku-{(user + 1) % 10}-{user // 10}"} for user in range(2000)]
    wait_for_hold(client, offset := client.send_events(events).offset)
    paths = list(cluster.data_directory.glob("worker-0/files/*/list-sample-*/*"))
    for path in paths:
        path.unlink(missing_ok=True)
    later_offset = client.send_events(events[:1]).offset
    wait_until(has_later_graph, f"a held or published graph with {later_offset=}", 180)
    assert paths and client.get_status()["log_offset"] < offset


async def test_server_repeats_a_failed_download_of_the_sample(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_SAMPLE_RETRY_INTERVAL", 0)
    download = AsyncMock(side_effect=[UnavailableError("timeout"), OSError("full disk"), None])
    version_files = files.VersionFiles(DiskSpace(tmp_path), Mock(download_file=download), "server", list)
    await version_files.fetch_list_sample(Mock(models=Mock(list_sample=describe_file("sample", [b"data"]))), [])
    assert download.await_count == 3
