"""The short form of memory_run.py: `serving.live_memory` takes the place of a cgroup."""

import time

from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from tests.faults.memory_run import has_lost_events, read_json, send_peak, wait_for_offset
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import generate_group_events
from tests.support.waiting import wait_until

CONFIG = {"serving": {"live_memory": "64MiB"}, "ranking": {"tune": False}}


def test_one_build_ends_the_degradation_of_a_peak(tmp_path):
    with (
        LocalCluster(tmp_path, CONFIG, shards=2, replicas=1, storage_nodes=1, workers=1) as cluster,
        Client(cluster.endpoints, timeout=300) as client,
    ):
        client.send_events(generate_group_events(0), backfill=True)
        client.build()
        processes = [process for node in cluster.get_nodes("server") for process in list_processes(node)]
        (worker,) = list_processes(cluster.get_node("worker-0"))[:1]
        worker.suspend()  # Otherwise a fast build could free the memory before the peak has filled it.
        try:
            offset = send_peak(client, 200_000)
            wait_until(lambda: any(map(has_lost_events, cluster.endpoints)), "overwritten events")
        finally:
            worker.resume()
        client.build()
        version = wait_for_offset(cluster.endpoints, offset, 300)
        assert not any(map(has_lost_events, cluster.endpoints))

        item_id = client.recommend("user-0-0-0").items[0]
        client.send_events([{"user_id": "user-0-0-0", "item_id": item_id}])

        def is_current(endpoint):
            response = read_json(endpoint, "/v1/recommendations", user_id="user-0-0-0", sources="u2i2i")
            return item_id not in response["items"] and not response["pool_degraded"]

        wait_until(lambda: all(map(is_current, cluster.endpoints)), "responses with the event and without the flag")
        time.sleep(6)  # Longer than the interval of the servers' memory checks.
        status = client.get_status()
        assert (status["version"], status["build"]["state"]) == (version, "idle")
        assert all(process.is_running() for process in processes)
