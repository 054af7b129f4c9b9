"""Accounts for a local cluster's disk use by role and file kind, during and after consecutive builds.

python -m journal.experiments.disk_use --nodes 1000000
"""

import argparse
import contextlib
import os
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from tests.support.cluster import LocalCluster, run_cli

SAMPLE_INTERVAL = 0.5


def measure_disk_use(data_directory):
    """Return the allocated bytes by role and parent directory. A hard link counts once."""
    files = {}
    for directory, _, names in os.walk(data_directory):
        parts = Path(directory).relative_to(data_directory).parts or ("other",)
        kind = re.sub(r"-\d+$", "", parts[0]), parts[-1] if len(parts) > 1 else "other"
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = Path(directory, name).stat()
                files[status.st_ino] = kind, status.st_blocks * 512
    sizes = Counter()
    for kind, size in files.values():
        sizes[kind] += size
    return sizes


def print_sizes(label, sizes):
    print(f"{label}: {sizes.total() / 1e6:,.0f} MB")
    for role in ("storage", "worker", "server"):
        kinds = Counter({kind: size for (owner, kind), size in sizes.items() if owner == role})
        details = [f"{kind} {size / 1e6:,.0f}" for kind, size in kinds.most_common() if size > kinds.total() / 100]
        print(f"  {role} {kinds.total() / 1e6:,.0f}: {', '.join(details)}", flush=True)


def measure_command(cluster, *command):
    with ThreadPoolExecutor(1) as pool:
        start_time, peak = time.monotonic(), Counter()
        result = pool.submit(cluster.run_command, *command)
        while not wait([result], SAMPLE_INTERVAL).done:
            peak = max(peak, measure_disk_use(cluster.data_directory), key=Counter.total)
        result.result()
    print_sizes(f"peak during {command[0]} of {time.monotonic() - start_time:.0f} s", peak)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1_000_000)
    parser.add_argument("--builds", type=int, default=3)
    parser.add_argument("--idle-seconds", type=float, default=10)
    parser.add_argument("--exportable-versions", type=int, default=2)
    arguments = parser.parse_args()
    config = {"node": {"threads": max(len(os.sched_getaffinity(0)) // 4, 1)}, "serving": {"processes": 1}}
    config["build"] = {"exportable_versions": arguments.exportable_versions}
    with tempfile.TemporaryDirectory() as directory:
        log_directory = Path(directory, "log")
        run_cli("generate", "--output-directory", log_directory, f"--nodes={arguments.nodes}").check_returncode()
        with LocalCluster(Path(directory), config, workers=4, shards=2, replicas=2) as cluster:
            measure_command(cluster, "import", log_directory)
            for index in range(arguments.builds):
                measure_command(cluster, "build")
                time.sleep(arguments.idle_seconds)
                print_sizes(f"after build {index + 1}", measure_disk_use(cluster.data_directory))


if __name__ == "__main__":
    main()
