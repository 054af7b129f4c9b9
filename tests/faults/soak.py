"""Checks that memory, disk, open files and etcd's size level off across many versions under steady load.

Users and items change all the time. The exit code is 1 if a resource still grows in the last fifth of the versions.
"""

import contextlib
import os
import re
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import click
import httpx
import psutil

from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from coengage.transport.addresses import get_etcd_url
from coengage.transport.security import create_tls_context, get_tls_files
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import check_requests, generate_group_events, repeat_in_threads

PERIOD_COUNT = 5
MAX_GROWTH = 1.05
BATCH_INTERVAL = 0.2
# A build must take less than refresh_interval. Otherwise the window grows to the last published cut.
CONFIG = {
    "build": {"refresh_interval": "6s", "history_window": "30s"},
    "log": {"retention": "60s"},
    "serving": {"pool_window": "60s"},
}


def measure_resources(cluster):
    usage = Counter()
    for node in cluster.get_nodes():
        for process in list_processes(node):
            with contextlib.suppress(psutil.NoSuchProcess):
                role = "etcd" if process.name().startswith("etcd") else node["role"]
                usage[f"{role} resident MB"] += process.memory_info().rss / 1e6
                usage[f"{role} open files"] += process.num_fds()
                usage[f"{role} threads"] += process.num_threads()
        for directory, _, names in os.walk(node["data_directory"]):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    role = "etcd" if "etcd" in Path(directory).parts else node["role"]
                    usage[f"{role} disk MB"] += Path(directory, name).stat().st_size / 1e6
    etcd_url = get_etcd_url(cluster.config, cluster.config.cluster.storage_nodes[0])
    context = create_tls_context(get_tls_files(cluster.config), is_server=False)
    metrics = httpx.get(f"{etcd_url}/metrics", verify=context, trust_env=False).text
    for name, metric, unit in [("keys", "keys_total", 1), ("database MB", "db_total_size_in_bytes", 1e6)]:
        usage[f"etcd {name}"] = float(re.search(rf"^etcd\w+_mvcc_{metric} (\S+)", metrics, re.MULTILINE)[1]) / unit
    return usage


def collect_samples(cluster, version_count, periods):
    """Append resource samples to the list of each period."""
    event_counts = defaultdict(list)
    with Client(cluster.endpoints, timeout=300) as client:  # The load must outlast a stall of the machine.

        def send_events(index):
            # On a fixed schedule. Otherwise faster acknowledgements would mean more data.
            time.sleep(max(start_time + index * BATCH_INTERVAL - time.monotonic(), 0))
            client.send_events(generate_group_events(index)[::10] if index % 25 else generate_group_events(0))

        client.send_events(generate_group_events(0))
        start_time = time.monotonic()
        with repeat_in_threads(send_events, interval=0):
            first_version = client.build()["version"]
            with check_requests(cluster.endpoints) as statuses:
                while (index := (status := client.get_status())["version"] - first_version) < version_count:
                    period = index * PERIOD_COUNT // version_count
                    periods[period].append(measure_resources(cluster))
                    event_counts[period].append(status["event_count"])
                    time.sleep(1)
    print(f"HTTP statuses: {dict(statuses)}")
    print(f"Mean events per graph: {[round(statistics.mean(counts)) for counts in event_counts.values()]}")


def print_means(periods):
    """Return the names of the resources that still grow in the last period."""
    growing = []
    for name in sorted(periods[0][0]) if periods else ():
        means = [statistics.mean(sample[name] for sample in samples) for samples in periods]
        print(f"{name:26}" + "".join(f"{mean:10.1f}" for mean in means))
        if means[-1] > MAX_GROWTH * max(means[:-1], default=means[-1]):
            growing.append(name)
    return growing


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--versions", default=50)
def main(versions):
    periods = defaultdict(list)
    try:
        with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory), CONFIG) as cluster:
            collect_samples(cluster, versions, periods)
    finally:  # A failed request must not discard the measurements.
        print(f"Means over each {versions // PERIOD_COUNT} versions:")
        growing = print_means(list(periods.values()))
    if growing:
        raise click.ClickException(f"still growing: {', '.join(growing)}")


if __name__ == "__main__":
    main()
