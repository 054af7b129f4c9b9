"""Loads one server with 1 to 8 request processes at equal rates per process, beside machine_probe.c.

Arguments: DIRECTORY RATE_PER_PROCESS PROCESS_COUNT...
"""

import random
import subprocess
import sys
from pathlib import Path

from benchmarks.serving import Workload, format_run, measure_serving
from benchmarks.support.cluster_setup import start_loaded_cluster
from coengage.evaluation.synthetic import Population

directory, population = Path(sys.argv[1]), Population(10_000_000)
rate, *process_counts = map(int, sys.argv[2:])
subprocess.run(["cc", "-O2", "-o", directory / "probe", Path(__file__).with_name("machine_probe.c")], check=True)
for count in process_counts:
    config = {"serving": {"processes": count}}
    with start_loaded_cluster(population, config, directory=directory, shards=1, replicas=1) as (cluster, _):
        workload = Workload(population, rate * count, 6, random.randrange(1 << 20))
        workload.disturb = lambda _: subprocess.run([directory / "probe", "5"], check=True)
        print(count, format_run(measure_serving(cluster, workload)), flush=True)
