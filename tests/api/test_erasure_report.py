"""A whole cluster: `erased_offset` is compared with all files."""

import asyncio
import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from coengage import Client
from coengage.log.maintenance.erasure import get_first_user_id_offset, read_erasure_state
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.status import read_log_status
from tests.support.cluster import LocalCluster
from tests.support.event_log import open_log
from tests.support.waiting import wait_until, wait_until_async

USER_ID = "erin@example.com"
EVENTS = [{"user_id": user, "item_id": f"item-{item}"} for user in [USER_ID, *"abcde"] for item in range(5)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, replicas=1, workers=2) as local_cluster:
        with Client(local_cluster.url) as client:
            client.send_events(EVENTS, backfill=True)
            client.build()
        yield local_cluster


def find_user_files(cluster):
    def holds_user(path):
        with contextlib.suppress(FileNotFoundError):
            return USER_ID.encode() in path.read_bytes()

    walks = (entry for root in cluster.data_directory.glob("*/files") for entry in os.walk(root))
    return list(filter(holds_user, (Path(parent, name) for parent, _, names in walks for name in names)))


async def purge_log(config, deletion_offset, retained_offset):
    """Merge at once instead of after a minute. Return `erased_offset` after the controller has measured the result."""

    async def is_purged():
        await log.compact_log(retained_offset)
        segments = (await read_catalog(log.etcd)).deletion_segments
        has_ids = any(0 < get_first_user_id_offset(segment) <= retained_offset for segment in segments)
        return not has_ids and (await read_erasure_state(log.etcd)).purged_offset >= deletion_offset

    async def is_measured():
        return (status := await read_log_status(log.etcd)).deletion_offset >= offset and status.erasure

    async with open_log(config) as log:
        await wait_until_async(is_purged, "the purge")
        await wait_until_async(log.has_only_committed_files, "the deletion of the replaced files")
        for _ in range(2):  # The first pass may have listed the files earlier.
            offset = await log.writer.append_deletions(["unknown"])
            erasure = await wait_until_async(is_measured, "a pass")
        return erasure.erased_offset


def test_repeated_deletion_is_reported_as_erased_only_when_no_file_has_the_user(cluster):
    def is_erased():
        return ((client.get_status()["log"] or {}).get("erasure") or {}).get("erased_offset", 0) >= offsets[1]

    with Client(cluster.url) as client:
        offsets = [client.delete_users([USER_ID]).offset for _ in range(2)]
        assert asyncio.run(purge_log(cluster.config, offsets[1], 0)) < offsets[0]
        cluster.signal_node("worker-1", signal.SIGSTOP)
        try:
            for index in range(2):
                client.send_events([{"user_id": "a", "item_id": f"new-{index}"}])
                client.build()
            assert asyncio.run(purge_log(cluster.config, offsets[1], offsets[1])) < offsets[0]
            assert any("worker-1" in path.parts for path in find_user_files(cluster))
            shutil.copytree(cluster.data_directory / "worker-1/files", cluster.data_directory / "worker-2/files")
        finally:
            cluster.signal_node("worker-1", signal.SIGCONT)
        cluster.stop()
        cluster.start()  # As if the previous run had had three workers.
        wait_until(is_erased, "the erasure", 180)
        assert find_user_files(cluster) == []
