"""Serves a graph whose item lists exceed `serving.replicated_memory`, with a healthy and with a slowed server.

Release 0.5.1 reads the other lists in rounds, and later commits prune them. Run it from the checkout to measure:

    PYTHONPATH=. .venv/bin/python PATH/rounds_or_pruning.py DIRECTORY NODES REPLICATED_MEMORY [RATE]

Without RATE, it only builds the graph in DIRECTORY.
"""

import signal
import sys
import time

from benchmarks.serving import Workload, format_run, measure_serving
from benchmarks.support.cluster_setup import start_loaded_cluster
from coengage import Client
from coengage.evaluation.synthetic import Population

SECONDS = 8


def slow_server(cluster):
    """Let one server run for a fifth of the time."""
    end_time = time.monotonic() + SECONDS
    while time.monotonic() < end_time:
        cluster.signal_node("server-0", signal.SIGSTOP)
        time.sleep(0.08)
        cluster.signal_node("server-0", signal.SIGCONT)
        time.sleep(0.02)


def main(directory, node_count, replicated_memory, rate=None):
    population = Population(int(node_count))
    config = {"serving": {"processes": 1, "replicated_memory": replicated_memory}, "ranking": {"tune": False}}
    with start_loaded_cluster(population, config, directory=directory, shards=8, replicas=2) as (cluster, _):
        with Client(cluster.url) as client:
            print("replicated_list_share", client.get_status()["replicated_list_share"])
        cases = {
            "routed": {"client_options": ("--route",)},
            "unrouted": {},
            "routed-slow": {"client_options": ("--route",), "disturb": slow_server},
        }
        for seed, (name, options) in enumerate(cases.items()) if rate else ():
            run = measure_serving(cluster, Workload(population, int(rate), SECONDS, seed, **options))
            print(name, format_run(run), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
