"""Loads a local cluster with a synthetic log through the CLI, and accounts for its processes' resources."""

import contextlib
import json
import os
import shutil
import tempfile
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.support.uuid_population import UuidPopulation, convert_file
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until


def list_processes(node):
    with contextlib.suppress(psutil.NoSuchProcess):
        leader = psutil.Process(node["pid"])
        return [leader, *leader.children(recursive=True)]
    return []


def measure_cpu_seconds(cluster):
    """Return the CPU time so far by role, with etcd, request and ingest processes apart from their nodes."""
    seconds = Counter()
    for node in cluster.get_nodes():
        for index, process in enumerate(list_processes(node)):
            role = "request" if index and node["role"] == "server" else node["role"]
            with contextlib.suppress(psutil.NoSuchProcess):
                role = "ingest" if "ingest_process" in " ".join(process.cmdline()) else role
                seconds["etcd" if process.name().startswith("etcd") else role] += sum(process.cpu_times()[:4])
    return seconds


def is_serving(endpoint):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{endpoint}/v1/recommendations?user_id=0") as response:
        return not json.load(response)["pool_degraded"]
    return False


def link_replicated_files(directory):
    """Replace the nodes' copies of each immutable file with hard links, to save disk space."""
    first_paths = {}
    for files_directory in directory.glob("data/*/files"):
        for path in filter(Path.is_file, files_directory.glob("*/**/*")):
            if (first_path := first_paths.setdefault(path.relative_to(files_directory), path)) != path:
                path.unlink()
                path.hardlink_to(first_path)


def build_cluster(population, config, directory, workers=4, **options):
    """Store a stopped cluster that has built the log of `population` in `directory`, unless it is already there."""
    log_directory, built_path = directory / "log", directory / "built"
    if built_path.exists():
        return
    arguments = [f"--nodes={population.node_count}", f"--user-share={population.user_share}"]
    arguments += ["--string-ids"] * population.string_ids + ["--no-outliers"] * (not population.outliers)
    config = {"node": {"threads": max(len(os.sched_getaffinity(0)) // workers, 1)}} | config
    with LocalCluster(directory, config, workers=workers, **options) as cluster:
        if not log_directory.exists():
            run_cli("generate", "--output-directory", log_directory, *arguments).check_returncode()
            if isinstance(population, UuidPopulation):
                with ThreadPoolExecutor(8) as pool:
                    list(pool.map(convert_file, list(log_directory.iterdir())))
            cluster.run_command("import", log_directory)
        cluster.run_command("build")
    link_replicated_files(directory)
    built_path.touch()


def copy_node_file(source, destination):
    """Hard-link the immutable files of the file service, copy all others, and skip sockets."""
    if Path(source).is_file():
        (os.link if "files" in Path(source).parts else shutil.copy2)(source, destination)


@contextlib.contextmanager
def copy_cluster(directory):
    """Yield a temporary copy of a stopped cluster, so that no run replays the live events of an earlier run."""
    with tempfile.TemporaryDirectory(dir=directory) as copy_directory:
        shutil.copytree(directory / "data", Path(copy_directory, "data"), symlinks=True, copy_function=copy_node_file)
        run_cli("declare", "copy", Path(copy_directory, "data"))  # A release before 0.6.0 lacks and needs no such step.
        yield Path(copy_directory)


@contextlib.contextmanager
def start_loaded_cluster(population, config, workers=4, directory=None, **options):
    """Yield a cluster that serves the log of `population` and has no live events, and the log's directory.

    `directory` keeps the build for later calls with the same arguments.
    """
    with contextlib.ExitStack() as stack:
        directory = Path(directory or stack.enter_context(tempfile.TemporaryDirectory()))
        build_cluster(population, config, directory, workers, **options)
        copy_directory = stack.enter_context(copy_cluster(directory))
        cluster = stack.enter_context(LocalCluster(copy_directory, config, workers=workers, **options))
        wait_until(lambda: all(map(is_serving, cluster.endpoints)), "all servers to answer", 300)
        yield cluster, directory / "log"
