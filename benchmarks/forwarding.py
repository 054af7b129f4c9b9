"""The CPU time of routed and of forwarded requests, at the request rate of one process in a large cluster.

Each shard has one server with one request process, nodes use TLS, and no events arrive. A row has the clients, the
requests/s per process, p50/p99 in ms, the CPU-µs per response in the request processes, and the failures.
"""

import time
from pathlib import Path

import click

from benchmarks.request_load import RequestLoad, sample_user_ids
from benchmarks.support.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from coengage.evaluation.synthetic import Population
from coengage.transport.credentials import write_credentials

WARMUP_SECONDS = 3
CLIENT_OPTIONS = {"routed": [("--route",)], "plain": [()], "mixed": [("--route",), ()]}


def measure_clients(cluster, population, name, process_rate, seconds):
    option_sets, duration = CLIENT_OPTIONS[name], WARMUP_SECONDS + seconds
    total_rate = process_rate * len(cluster.endpoints)
    rate, loads = total_rate // len(option_sets), []
    for seed, options in enumerate(option_sets, int(time.time()) % 10_000):
        user_ids = sample_user_ids(population, rate * duration, seed)
        options = (*options, "--poll-us=200")
        loads.append(RequestLoad(cluster.endpoints, user_ids, rate, duration + 1, 2000, seed, 2, options))
    time.sleep(WARMUP_SECONDS)
    initial_seconds = measure_cpu_seconds(cluster)["request"]
    time.sleep(seconds)
    microseconds = 1e6 * (measure_cpu_seconds(cluster)["request"] - initial_seconds) / (total_rate * seconds)
    summaries = [load.wait_for_result().summarize(WARMUP_SECONDS) for load in loads]
    latencies = " ".join(f"{summary['p50_ms']:.1f}/{summary['p99_ms']:.1f}" for summary in summaries)
    failures = [summary["failures"] for summary in summaries if summary["failures"]]
    return f"{name} {process_rate} {latencies} {microseconds:.1f} {failures or ''}"


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", required=True, type=Path, help="Keeps the build for later runs.")
@click.option("--nodes", default=500_000)
@click.option("--shards", default=10)
@click.option("--rate", "rates", multiple=True, default=[2200, 7000], help="Requests/s per process. Repeatable.")
@click.option("--clients", "names", multiple=True, default=list(CLIENT_OPTIONS), type=click.Choice(CLIENT_OPTIONS))
@click.option("--seconds", default=6)
def main(directory, nodes, shards, rates, names, seconds):
    population, secrets_directory = Population(nodes), directory.absolute() / "secrets"
    if not secrets_directory.exists():
        write_credentials(secrets_directory, ["127.0.0.1"])
    config = {"security": {"secrets_directory": str(secrets_directory), "encrypt_data": True}}
    options = {"shards": shards, "replicas": 1, "storage_nodes": 1, "workers": 2, "directory": directory.absolute()}
    with start_loaded_cluster(population, config, **options) as (cluster, _):
        for rate in rates:
            for name in names:
                print(measure_clients(cluster, population, name, rate, seconds), flush=True)


if __name__ == "__main__":
    main()
