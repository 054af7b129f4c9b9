"""Loads a local cluster with a synthetic log through the CLI, and accounts for its processes' resources."""

import contextlib
import os
import tempfile
from collections import Counter
from pathlib import Path

import psutil

from tests.support.cluster import LocalCluster, run_cli


def list_processes(node):
    with contextlib.suppress(psutil.NoSuchProcess):
        leader = psutil.Process(node["pid"])
        return [leader, *leader.children(recursive=True)]
    return []


def measure_cpu_seconds(cluster):
    """Return the user and system time so far by role, with etcd and the request processes apart from their nodes."""
    seconds = Counter()
    for node in cluster.get_nodes():
        for index, process in enumerate(list_processes(node)):
            role = "request" if index and node["role"] == "server" else node["role"]
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds["etcd" if process.name() == "etcd" else role] += sum(process.cpu_times()[:4])
    return seconds


@contextlib.contextmanager
def start_loaded_cluster(population, config, workers=4, **options):
    """Yield a cluster that serves the log of `population`, and the log's directory."""
    config = {"node": {"threads": max(os.cpu_count() // workers, 1)}} | config
    arguments = [f"--nodes={population.node_count}", f"--user-share={population.user_share}"]
    arguments += ["--string-ids"] * population.string_ids + ["--no-outliers"] * (not population.outliers)
    with tempfile.TemporaryDirectory() as directory:
        log_directory = Path(directory) / "log"
        run_cli("generate", "--output-directory", log_directory, *arguments).check_returncode()
        with LocalCluster(Path(directory), config, workers=workers, **options) as cluster:
            cluster.run_command("import", log_directory)
            cluster.run_command("build")
            yield cluster, log_directory
