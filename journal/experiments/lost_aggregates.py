"""Time builds of a local cluster that has lost its aggregates, with and without a checkpoint, and then an erasure.

Run from the repository root: python -m journal.experiments.lost_aggregates DIRECTORY ARCHIVE_URL
"""

import shutil
import sys
import time
from pathlib import Path

from coengage import Client
from coengage.evaluation.synthetic import LiveTraffic, Population
from coengage.log.archive.location import Location
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

DAY_MS, DAY_COUNT, EVENTS_PER_DAY = 86_400_000, 90, 400_000


def measure_build(label, loses_aggregates):
    for directory in list(cluster.data_directory.glob("worker-*/files/*-aggregates")) if loses_aggregates else ():
        shutil.rmtree(directory, ignore_errors=True)
    client.send_events([{"user_id": "user", "item_id": label}])
    start_time = time.monotonic()
    event_count = client.build()["event_count"]
    print(f"{label}: {time.monotonic() - start_time:.1f} s, {event_count=}", flush=True)


def wait_for_log(label, predicate):
    start_time = time.monotonic()
    wait_until(lambda: time.sleep(1) or predicate(client.get_status()["log"]), label, 900)
    print(f"{label}: {time.monotonic() - start_time:.1f} s, {client.get_status()['log']}", flush=True)


config = {
    "log": {"archive": sys.argv[2], "erasure_period": "120s"},
    "build": {"event_budget": 1_500_000},
    "ranking": {"tune": False},
}
options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 2}
with LocalCluster(Path(sys.argv[1]), config, **options) as cluster, Client(cluster.url) as client:
    for day in range(DAY_COUNT):
        start_ms = int(1000 * time.time()) - (DAY_COUNT - day) * DAY_MS
        events = Population(25_000).generate_live_events(EVENTS_PER_DAY, start_ms, DAY_MS, day, LiveTraffic())
        client.send_events(events, backfill=True)
    measure_build("import", False)
    wait_for_log("checkpoint", lambda log: log["archive"]["checkpoint_cut_time"])
    for _ in range(2):
        measure_build("incremental", False)
        measure_build("from the checkpoint", True)
    archive = Location(sys.argv[2])
    [name] = [entry.base_name for entry in archive.list_entries() if entry.base_name.startswith("checkpoint")]
    archive.write_file(f"{name}/aggregates.json", b"damaged")
    measure_build("from the log", True)
    offset = client.delete_users([str(user) for user in range(0, 7000, 70)]).offset
    for _ in range(2):
        measure_build("after the deletion", False)
    wait_for_log("erasure", lambda log: log["erasure"]["erased_offset"] >= offset)
