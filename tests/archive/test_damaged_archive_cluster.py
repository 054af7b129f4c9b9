"""A whole cluster rereads an archive with a flipped bit."""

import pyarrow as pa
import pyarrow.parquet as pq

from coengage import Client
from coengage.etcd.client import EtcdClient
from coengage.log.archive.bundle import read_index
from coengage.log.archive.store import Archive
from coengage.log.metadata.catalog import read_catalog
from tests.archive.test_archived_cluster import get_log_status
from tests.support.cluster import LocalCluster
from tests.support.damaged_log import flip_bit
from tests.support.event_log import ALL_SLOTS, open_log
from tests.support.waiting import wait_until

EVENTS = [{"user_id": f"user-{user}", "item_id": f"item-{item}"} for user in range(400) for item in range(5)]


async def test_overdue_graph_lacks_only_the_events_of_the_damaged_block(tmp_path):
    def get_incomplete_status():
        return not (status := client.get_status())["history_complete"] and status["log_offset"] >= offset and status

    archive_directory = tmp_path / "archive"
    config = {"log": {"archive": str(archive_directory)}, "build": {"freshness_deadline": "20s"}}
    with (
        LocalCluster(tmp_path / "cluster", config, shards=1, replicas=1, workers=1) as cluster,
        Client(cluster.url) as client,
    ):
        client.send_events(EVENTS, backfill=True)
        client.build()
        async with open_log(cluster.config) as log:
            await log.compact_log()  # The controller would wait for a minute.
        wait_until(lambda: get_log_status(client, "archive").get("row_count") == len(EVENTS), "a bundle", 180)
        offset = client.send_events([{"user_id": "retracted", "item_id": "item-0"}], backfill=True).offset
        assert client.build()["event_count"] == len(EVENTS) + 1
        async with EtcdClient(cluster.config) as etcd:
            bundle = (await read_catalog(etcd)).bundles[0]
        [segment] = await read_index(Archive(cluster.config), bundle.name)
        block, path = segment.find_blocks(ALL_SLOTS)[0], archive_directory / segment.name
        content = path.read_bytes()
        lost_count = pq.read_metadata(pa.BufferReader(content[block.start : block.end])).num_rows
        assert 0 < lost_count < len(EVENTS) / 4
        path.write_bytes(flip_bit(content, block.start))
        client.retract_events(first_offset=offset, last_offset=offset)
        status = wait_until(get_incomplete_status, "a version without the retracted event", 180)
        assert status["event_count"] == len(EVENTS) - lost_count
        offset = client.send_events([{"user_id": "new", "item_id": f"item-{item}"} for item in range(2)]).offset
        status = wait_until(get_incomplete_status, "a version with the new events", 180)
        assert status["event_count"] == len(EVENTS) - lost_count + 2
        offset = client.delete_users(["new"]).offset
        status = wait_until(get_incomplete_status, "a version without the deleted user", 180)
        assert status["event_count"] == len(EVENTS) - lost_count
