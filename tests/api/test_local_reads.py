"""A server answers its shard's users from its own memory, also when most list entries are pruned."""

import re
import signal

import httpx

from coengage import Client
from coengage.core.slots import compute_slot
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

NODE_COUNT = 20_000


def count_shard_messages(url):
    return float(re.search(r"^coengage_shard_reads_total (\S+)", httpx.get(f"{url}/metrics").text, re.MULTILINE)[1])


def test_routed_reads_send_no_message_and_outlast_a_paused_shard(tmp_path):
    run_cli("generate", "--output-directory", tmp_path / "log", "--nodes", NODE_COUNT).check_returncode()
    config = {"ranking": {"tune": False}, "serving": {"replicated_memory": "800kB"}}
    with LocalCluster(tmp_path, config, shards=2, replicas=1, storage_nodes=1, workers=1) as cluster:
        cluster.run_command("import", tmp_path / "log")
        with Client(cluster.url, timeout=600) as client:
            item_ids = list(map(str, client.build() and client.recommend("unknown", count=50).items))
            client.upsert_items([{"item_id": item_id, "color": "red"} for item_id in item_ids])
            assert 0 < client.get_status()["replicated_list_share"] <= 0.1
        url = cluster.endpoints[0]
        slots = range(*httpx.get(f"{url}/readyz", timeout=60).json()["slots"])
        user_ids = [user_id for user_id in map(str, range(200)) if compute_slot(user_id.encode()) in slots]
        red_items = f"{url}/v1/similar-items?item_id={item_ids[0]}&filter=color:red"
        wait_until(lambda: httpx.get(red_items).is_success, "the attributes")
        cluster.signal_node("server-1", signal.SIGSTOP)
        try:
            initial_count = count_shard_messages(url)
            all_options = [
                {},
                {"count": 1000, "exclude_items": item_ids},
                {"seed_items": item_ids[:5]},
                {"filter": {"color": ["red"]}, "max_per_value": {"color": 9}},
            ]
            for user_id in user_ids[:20]:
                for options in all_options:
                    for path in "/v1/recommendations", "/v1/explain":
                        response = httpx.post(
                            url + path, json={"user_id": user_id, "min_version": 1} | options, timeout=60
                        )
                        assert response.json()["items"], response.text
            assert httpx.get(red_items, timeout=60).json()["items"]
            assert count_shard_messages(url) == initial_count
        finally:
            cluster.signal_node("server-1", signal.SIGCONT)
