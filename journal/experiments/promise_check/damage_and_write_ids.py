"""Retries events without timestamps under kills and pauses, then restarts beside damaged segments.

Usage: damage_and_write_ids.py DIRECTORY PORT
"""

import contextlib
import random
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
from model import Model, create_client, create_cluster, wait_for_servers

model, http, counts = Model(0), httpx.Client(trust_env=False, limits=httpx.Limits()), Counter()


def send_attempt(user, write_id):
    counts["attempts"] += 1
    events = [{"user_id": user, "item_id": f"{write_id}-{index}"} for index in range(3)]
    with contextlib.suppress(httpx.TransportError):
        url, headers = f"{random.choice(cluster.endpoints)}/v1/events", {"Coengage-Write-ID": write_id}
        response = http.post(url, json=events, headers=headers, timeout=random.choice([0.01, 0.05, 1]))
        counts[response.status_code] += 1
        return response.json().get("offset")


def write_events(user):
    """Return how many events of each item the log must have, and at most may have."""
    bounds = {}
    while time.monotonic() < end_time:
        write_id, offsets = f"{int(1000 * time.time()) + 600_000:015d}-{random.getrandbits(64):016x}", []
        while len(offsets) < 2:
            offsets += filter(None, [send_attempt(user, write_id)])
            time.sleep(0.02)
        model.record_outcome("one offset", len(set(offsets)) == 1, write_id, offsets)
        bounds |= {f"{write_id}-{index}": 1 for index in range(3)}
    return bounds


def list_segments():
    return {path for path in cluster.data_directory.glob("storage-*/files/log/*") if path.is_file()}


def read_states(label):
    for url in cluster.endpoints:
        response = http.get(f"{url}/v1/explain", params={"user_id": "late", "count": 1000})
        body = response.json()
        is_complete = bool(body.get("seeds")) and hidden_item not in body["items"]
        print(label, response.status_code, body.get("pool_degraded"), is_complete, body.get("detail", "")[:150])
        model.record_outcome("complete or flagged", not response.is_success or body["pool_degraded"] or is_complete)
        model.record_outcome("hidden", hidden_item not in body.get("items", []))


with create_cluster(Path(sys.argv[1]), int(sys.argv[2])) as cluster, create_client(cluster) as client:
    model.send_history(client)
    client.build()
    end_time, users = time.monotonic() + 100, [f"writer-{index}" for index in range(6)]
    with ThreadPoolExecutor(len(users)) as pool:
        futures = [pool.submit(write_events, user) for user in users]
        while time.monotonic() < end_time:
            node = random.choice(cluster.get_nodes("server") + cluster.get_nodes("storage"))
            with contextlib.suppress(ProcessLookupError):
                cluster.signal_node(node["name"], fault := random.choice([signal.SIGKILL, signal.SIGSTOP]))
                counts[f"{fault.name} {node['role']}"] += 1
                time.sleep(random.choice([1, 4, 7]))
                cluster.signal_node(node["name"], signal.SIGCONT)
            time.sleep(3)
        for user, future in zip(users, futures, strict=True):
            expected = future.result()
            saved = Counter(event["item_id"] for event in cluster.run_command("export-user", user)["events"])
            model.record_outcome("saved once", saved == expected, user, saved - Counter(expected))
            counts["writes"] += len(expected) // 3
    print(dict(counts), flush=True)

    hidden_item = model.items[0]
    for record_type in "events", "hides":
        wait_for_servers(cluster)
        client.build()
        earlier_paths = list_segments()
        if record_type == "events":
            client.send_events([{"user_id": "late", "item_id": model.items[1]}])
            paths = list_segments() - earlier_paths
            client.hide_items([hidden_item])
        else:
            client.hide_items([hidden_item := model.items[2]])
            paths = list_segments() - earlier_paths
        cluster.stop()
        names = {path.name for path in paths}
        contents = {path: path.read_bytes() for path in list_segments() if path.name in names}
        print(record_type, "damaged copies:", len(contents), flush=True)
        for path, content in contents.items():
            path.write_bytes(bytes(byte ^ 255 for byte in content))
        cluster.start()
        time.sleep(40)
        read_states(f"damaged {record_type}")
        print(client.get_status()["problems"])
        for path, content in contents.items():
            path.write_bytes(content)
        time.sleep(30)
        read_states(f"restored {record_type}")
        print(client.get_status()["problems"], flush=True)
    print(dict(model.counts), model.violations)
