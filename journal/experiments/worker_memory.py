"""Print the workers' peak private memory in each stage up to `item-edges`, on a local cluster with new processes.

Run from the repository root: python -m journal.experiments.worker_memory DIRECTORY NODES WORKER_COUNT
"""

import os
import shutil
import signal
import statistics
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until

CONFIG = {"node": {"threads": 2}, "ranking": {"tune": False}}
LAYOUT = {"shards": 1, "replicas": 1, "storage_nodes": 1}


def import_log(directory, node_count):
    with LocalCluster(directory, CONFIG, workers=1, **LAYOUT) as cluster:
        run_cli("generate", "--output-directory", directory / "log", f"--nodes={node_count}").check_returncode()
        cluster.run_command("import", directory / "log")
    shutil.rmtree(directory / "log")


def restart_build(cluster, client):
    """The first build may have started before all workers, and their peaks would include it."""
    cluster.signal_node("controller-0", signal.SIGSTOP)
    for node in cluster.get_nodes("worker"):
        cluster.signal_node(node["name"], signal.SIGKILL)
    time.sleep(10 + len(cluster.get_nodes("worker")))
    kill_time = time.time()
    cluster.signal_node("controller-0", signal.SIGKILL)
    wait_until(lambda: (client.get_status()["build"]["started_at"] or 0) > kill_time, "a new build", 120)


def print_stage_peaks(cluster, client):
    workers = [psutil.Process(node["pid"]) for node in cluster.get_nodes("worker")]
    for thread in (thread for worker in workers for thread in worker.threads()):
        os.setpriority(os.PRIO_PROCESS, thread.id, 15)  # Many workers on few cores would starve etcd.
    peaks, cpu_times = defaultdict(Counter), defaultdict(list)
    while (build := client.get_status()["build"])["stage"] != "user-edges":
        cpu_times[build["stage"]].append(sum(sum(worker.cpu_times()[:2]) for worker in workers))
        for worker in workers:
            memory = worker.memory_info()
            peaks[build["stage"]] |= {worker: memory.rss - memory.shared >> 20}
        time.sleep(0.25)
    for stage in build["stages"][:-1]:
        values = peaks[stage["name"]].values() or [0]
        times = cpu_times[stage["name"]] or [0]
        print(
            f"{stage['name']}: median {statistics.median(values):.0f} MiB, largest {max(values)} MiB, "
            f"{stage['seconds']:.1f} s, {times[-1] - times[0]:.0f} CPU-s, {stage['network_bytes'] / 1e9:.2f} GB"
        )


if __name__ == "__main__":
    directory, node_count, worker_count = Path(sys.argv[1]), *map(int, sys.argv[2:])
    if not directory.exists():
        directory.mkdir()
        import_log(directory, node_count)
    with LocalCluster(directory, CONFIG, workers=worker_count, **LAYOUT) as cluster, Client(cluster.url) as client:
        restart_build(cluster, client)
        print_stage_peaks(cluster, client)
    for path in cluster.data_directory.glob("worker-*/files"):
        shutil.rmtree(path)
