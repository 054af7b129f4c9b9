"""Latency per 10 s window while a replicated cluster is disturbed, under open-loop requests and ingest."""

import contextlib
import json
import signal
import time
from urllib.parse import urlsplit

import click

from benchmarks.cluster_setup import start_loaded_cluster
from benchmarks.serving import Workload, measure_serving
from coengage.api.synthetic import Population
from tests.support.http_socket import HttpSocket, encode_request

BURST_CONNECTION_COUNT = 5000
FAULTY_SERVER = "server-0"


def roll_back(cluster):
    cluster.run_command("rollback")


def kill_replica(cluster):
    cluster.signal_node(FAULTY_SERVER, signal.SIGKILL)


def pause_replica(cluster):
    cluster.signal_node(FAULTY_SERVER, signal.SIGSTOP)
    time.sleep(12)
    cluster.signal_node(FAULTY_SERVER, signal.SIGCONT)


def open_connections(cluster):
    with contextlib.ExitStack() as stack:
        connections = []
        for user in range(BURST_CONNECTION_COUNT):
            connections.append(stack.enter_context(HttpSocket(urlsplit(cluster.url).port)))
            connections[-1].send_bytes(encode_request(f"/v1/recommendations?user_id={user}"))
        assert all(connection.read_response().status == 200 for connection in connections)


SCENARIOS = {
    "steady": {},
    "hot-user": {"hot_user_share": 0.5},
    "viral-item": {"viral_item_share": 0.5},
    "connection-burst": {"disturb": open_connections},
    "version-switch": {"disturb": roll_back},
    "paused-replica": {"disturb": pause_replica, "failover_ms": 250, "first_ingest_endpoint": 1},
    "killed-replica": {"disturb": kill_replica, "first_ingest_endpoint": 1},
}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=10_000_000)
@click.option("--shards", default=4)
@click.option("--rate", default=50_000, help="Requests/s: 80% of the capacity with one replica down.")
@click.option("--seconds", default=20)
@click.option("--scenario", "names", type=click.Choice(SCENARIOS), default=list(SCENARIOS), multiple=True)
def main(nodes, shards, rate, seconds, names):
    population = Population(nodes)
    with start_loaded_cluster(population, {}, shards=shards, replicas=2) as (cluster, _):
        for seed, name in enumerate(names):
            if name == "version-switch":
                cluster.run_command("build")  # A rollback switches versions while the workers use no CPU.
            result = measure_serving(cluster, Workload(population, rate, seconds, seed, **SCENARIOS[name]))
            del result["cpu_microseconds"], result["responses_per_cpu_second"]  # A killed process's time is lost.
            print(name, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
