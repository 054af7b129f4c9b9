"""Loads a local cluster with a synthetic log through the CLI, and accounts for its processes' resources."""

import contextlib
import json
import os
import tempfile
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.uuid_population import UuidPopulation, convert_file
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until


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
                seconds["etcd" if process.name().startswith("etcd") else role] += sum(process.cpu_times()[:4])
    return seconds


def is_serving(endpoint):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{endpoint}/v1/recommendations?user_id=0") as response:
        return not json.load(response)["pool_degraded"]
    return False


@contextlib.contextmanager
def start_loaded_cluster(population, config, workers=4, directory=None, **options):
    """Yield a cluster that serves the log of `population`, and the log's directory.

    A `directory` keeps the cluster for later calls, which build again only for another shard count.
    """
    config = {"node": {"threads": max(os.cpu_count() // workers, 1)}} | config
    arguments = [f"--nodes={population.node_count}", f"--user-share={population.user_share}"]
    arguments += ["--string-ids"] * population.string_ids + ["--no-outliers"] * (not population.outliers)
    with contextlib.ExitStack() as stack:
        directory = Path(directory or stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster(directory, config, workers=workers, **options))
        log_directory, built_path = directory / "log", directory / "built-shards"
        if not built_path.exists():
            run_cli("generate", "--output-directory", log_directory, *arguments).check_returncode()
            if isinstance(population, UuidPopulation):
                with ThreadPoolExecutor(8) as pool:
                    list(pool.map(convert_file, list(log_directory.iterdir())))
            cluster.run_command("import", log_directory)
        if not built_path.exists() or built_path.read_text() != str(cluster.config.serving.shards):
            cluster.run_command("build")
            built_path.write_text(str(cluster.config.serving.shards))
        wait_until(lambda: all(map(is_serving, cluster.endpoints)), "all servers to answer", 300)
        yield cluster, log_directory
