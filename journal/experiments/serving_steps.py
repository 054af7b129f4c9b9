"""Runs steps on a kept cluster. Another release's interpreter can run it, for alternating runs on copies of one build.

Arguments: DIRECTORY NODES SHARDS[xREPLICAS] PROCESSES STEP...
A step is RATE, RATE:route, STYLE:CONNECTIONS, settle, reference or peer. A DIRECTORY that ends in "uuid" gets UUIDs.
"""

import pickle
import random
import sys
import time
from pathlib import Path

import uvloop
from benchmarks.request_styles import STYLES, measure_style  # Removed after 16ceb5ad.

from benchmarks.reference_check import check_against_reference
from benchmarks.request_load import sample_user_ids, sample_users
from benchmarks.serving import PEER_REQUEST_COUNT, REFERENCE_RATE_PER_SHARD, Workload, format_run, measure_serving
from benchmarks.support.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from benchmarks.support.redis_peer_setup import copy_lists, measure_peer
from benchmarks.support.uuid_population import UuidPopulation
from coengage.evaluation.synthetic import Population


def wait_for_compaction():
    """The import is merged for a while, at a cost that belongs to no request."""
    for _ in range(15):
        initial_seconds = measure_cpu_seconds(cluster)
        time.sleep(4)
        if (measure_cpu_seconds(cluster) - initial_seconds)["storage"] < 0.4:
            return


def run_peer():
    users, path = sample_users(population.user_count, PEER_REQUEST_COUNT, seed=0), directory / "peer-lists"
    if not path.exists():
        path.write_bytes(pickle.dumps(uvloop.run(copy_lists(cluster.endpoints, log_directory, users))))
    return measure_peer(pickle.loads(path.read_bytes()), users)["responses_per_cpu_second"]


directory, node_count, process_count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[4])
shard_count, replica_count, *_ = map(int, f"{sys.argv[3]}x1".split("x"))
population = (UuidPopulation if directory.name.endswith("uuid") else Population)(node_count)
options = {"directory": directory, "shards": shard_count, "replicas": replica_count}
with start_loaded_cluster(population, {"serving": {"processes": process_count}}, **options) as (cluster, log_directory):
    for step in sys.argv[5:]:
        if step == "settle":
            wait_for_compaction()
        elif step == "reference":
            print(step, check_against_reference(cluster, population, REFERENCE_RATE_PER_SHARD * shard_count))
        elif step == "peer":
            print(step, run_peer())
        elif (style := step.split(":")[0]) in STYLES:
            user_ids = sample_user_ids(population, 1000 if style == "batch" else 20_000, seed=0)
            print(*measure_style(cluster, user_ids, style, int(step.split(":")[1]), 2).split(), flush=True)
        else:
            rate, *flags = step.split(":")
            workload = Workload(population, int(rate), 6, random.randrange(1 << 20))
            workload.client_options = tuple(f"--{flag}" for flag in flags)
            print(f"{shard_count}x{process_count}", *flags, format_run(measure_serving(cluster, workload)), flush=True)
