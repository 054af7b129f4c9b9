"""Imports many bundles on workers, beside live writes, deletions, builds and kills.

Usage: import_beside_writes.py DIRECTORY PORT
"""

import contextlib
import json
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from model import CONFIG, Model, create_client, create_cluster, wait_for_servers

from coengage import CoengageError
from tests.support.cluster import COMMAND
from tests.support.version_traffic import repeat_in_threads
from tests.support.waiting import wait_until

FILE_COUNT = 45_000
directory, model, counts = Path(sys.argv[1]), Model(int(sys.argv[2])), Counter()


def write_files(events, **_):
    for index in range(FILE_COUNT):
        lines = map(json.dumps, events[index::FILE_COUNT])
        (directory / "files" / f"{index}.jsonl").write_text("\n".join(lines))


def build_version(_):
    with contextlib.suppress(CoengageError):
        client.build()
        counts["builds"] += 1
        return
    counts["failed builds"] += 1


def inject_fault(_):
    time.sleep(model.random.uniform(3, 9))
    node = model.random.choice(cluster.get_nodes("worker") + cluster.get_nodes("controller"))
    with contextlib.suppress(ProcessLookupError):
        cluster.signal_node(node["name"], fault := model.random.choice([signal.SIGKILL, signal.SIGSTOP]))
        counts[f"{fault.name} {node['role']}"] += 1
        time.sleep(model.random.choice([2, 9]))
        cluster.signal_node(node["name"], signal.SIGCONT)


for name in "archive", "files":
    (directory / name).mkdir(parents=True)
config = CONFIG | {"log": {"archive": str(directory / "archive")}, "node": {"threads": 1}}
with (
    create_cluster(directory, int(sys.argv[2]), config, controllers=2, workers=3) as cluster,
    create_client(cluster) as client,
):
    model.send_changes(client)
    model.send_history(SimpleNamespace(send_events=write_files))
    command = [*COMMAND, "import", "--on-workers", directory / "files", "--url", cluster.url, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process, repeat_in_threads(build_version, inject_fault):
        while process.poll() is None:
            if len(model.deleted) < 400:
                model.send_changes(client)
                counts["rounds of live writes and deletions"] += 1
            time.sleep(2)
        print(process.returncode, process.stdout.read(), dict(counts), flush=True)
    build_version(0)
    client.build()
    wait_for_servers(cluster)
    model.check_totals(client)
    model.check_responses(cluster.endpoints, "imported")
    for user in model.random.sample(sorted(filter(str.isdigit, model.deleted)), 8):
        model.record_outcome("export", not cluster.run_command("export-user", user)["events"], user)
    print(client.get_status()["problems"], client.get_status()["log"], dict(model.counts), flush=True)
    wait_until(lambda: not client.get_status()["problems"], "no problems", 60)
