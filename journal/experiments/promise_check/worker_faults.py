"""Compares builds of one log with and without faults of workers. Usage: worker_faults.py DIRECTORY PORT"""

import contextlib
import random
import shutil
import signal
import sys
import time
import zlib
from collections import Counter
from pathlib import Path

from model import CONFIG, create_client, create_cluster

from coengage import CoengageError
from coengage.evaluation.synthetic import Population
from tests.support.version_traffic import repeat_in_threads

counts, baseline_seconds = Counter(), 0


def inject_fault(fault):
    time.sleep(random.uniform(0.1, 0.7) * baseline_seconds)
    name = random.choice(cluster.get_nodes("worker"))["name"]
    counts[fault] += 1
    with contextlib.suppress(ProcessLookupError):
        if fault in ("kill", "erase"):
            cluster.signal_node(name, signal.SIGKILL)
            if fault == "erase":
                shutil.rmtree(cluster.data_directory / name / "files", ignore_errors=True)
            time.sleep(20)
        for _ in range({"pause": 1, "slow": 100}.get(fault, 0)):
            cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(12 if fault == "pause" else 0.09)
            cluster.signal_node(name, signal.SIGCONT)
            time.sleep(0.01)


def summarize_graph():
    lists = [client.get_similar_items(str(index)) for index in range(0, 100_000, 97)]
    lists += [client.recommend(str(index), sources="u2i2i") for index in range(0, 100_000, 97)]
    status, digest = client.get_status(), zlib.crc32(repr([(result.items, result.scores) for result in lists]).encode())
    return status["event_count"], status["event_checksum"], sum(len(result.items) for result in lists), digest


with (
    create_cluster(Path(sys.argv[1]), int(sys.argv[2]), CONFIG, shards=2, replicas=1, workers=4) as cluster,
    create_client(cluster) as client,
):
    population = Population(300_000)
    for chunk in range(population.chunk_count):
        client.send_events(population.generate_chunk(chunk, 1_700_000_000_000), backfill=True)
    for fault in None, None, "pause", "slow", *["kill", "erase", "erase"] * 3:
        start_time = time.monotonic()
        with repeat_in_threads(lambda _, fault=fault: fault and inject_fault(fault)):
            try:
                client.build()
            except CoengageError as error:
                print("the build failed:", error)
            seconds = time.monotonic() - start_time
        baseline_seconds = baseline_seconds if fault else seconds
        print(fault, f"{seconds:.0f} s", client.get_status()["version"], summarize_graph(), dict(counts), flush=True)
