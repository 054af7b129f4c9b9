"""Loads a local cluster with a synthetic log through the CLI, and accounts for its processes' resources."""

import contextlib
import json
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
    """Return the user and system time so far by role, with etcd apart from the storage nodes that run it."""
    seconds = Counter()
    for node in cluster.get_nodes():
        for process in list_processes(node):
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds["etcd" if process.name() == "etcd" else node["role"]] += sum(process.cpu_times()[:4])
    return seconds


@contextlib.contextmanager
def start_loaded_cluster(generate_arguments, config, **options):
    """Yield a cluster that serves the generated log, the generator's summary, and the log's directory."""
    with tempfile.TemporaryDirectory() as directory:
        log_directory = Path(directory) / "log"
        generation = run_cli("generate", "--output-directory", log_directory, "--json", *generate_arguments)
        assert generation.returncode == 0, generation.stderr
        with LocalCluster(Path(directory), config, **options) as cluster:
            cluster.run_command("import", log_directory)
            cluster.run_command("build")
            yield cluster, json.loads(generation.stdout), log_directory
