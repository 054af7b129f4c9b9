"""Time builds of a synthetic log on a warm local cluster, from the request until the version is served."""

import json
import signal
import time

import click

from benchmarks.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from coengage import Client
from coengage.api.synthetic import Population

FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
FAULT_STAGE = "item-edges"


def print_stages(stages):
    print(f"{'stage':12}{'tasks':>6}{'seconds':>9}{'CPU s':>9}{'slowest/median':>16}{'network MB':>12}")
    for stage in stages:
        skew = stage["max_task_seconds"] / stage["median_task_seconds"]
        print(
            f"{stage['name']:12}{stage['task_count']:6}{stage['seconds']:9.1f}{stage['cpu_seconds']:9.1f}"
            f"{skew:16.2f}{stage['network_bytes'] / 1e6:12.0f}"
        )


def measure_build(cluster, node_count, fault):
    pending_signals = [FAULT_SIGNALS[fault]] if fault else []

    def inject_fault(status):
        if pending_signals and status["build"]["stage"] == FAULT_STAGE:
            cluster.signal_node("worker-0", pending_signals.pop())

    with Client(cluster.endpoints) as client:
        start_time, initial_cpu_seconds = time.monotonic(), measure_cpu_seconds(cluster)
        event_count = client.build(inject_fault)["event_count"]
        seconds, cpu_seconds = time.monotonic() - start_time, measure_cpu_seconds(cluster) - initial_cpu_seconds
        stages = client.get_status()["build"]["stages"]
    cluster.signal_node("worker-0", signal.SIGCONT)
    print_stages(stages)
    return {
        "event_count": event_count,
        "seconds": round(seconds, 1),
        "cpu_microseconds_per_node": round(cpu_seconds.total() / node_count * 1e6, 1),
        "worker_network_bytes_per_node": sum(stage["network_bytes"] for stage in stages) // node_count,
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=5_000_000)
@click.option("--workers", default=4)
@click.option("--threads", default=4, help="Per worker.")
@click.option("--outliers/--no-outliers", default=True, help="Include the viral item and the bots.")
@click.option("--runs", default=3)
@click.option("--fault", type=click.Choice(list(FAULT_SIGNALS)), help="Alternate with builds that lose a worker.")
def main(nodes, workers, threads, outliers, runs, fault):
    config = {"node": {"threads": threads}}
    with start_loaded_cluster(Population(nodes, outliers=outliers), config, workers=workers) as (cluster, _):
        for run_fault in ([None, fault] if fault else [None]) * runs:
            print(json.dumps({"fault": run_fault} | measure_build(cluster, nodes, run_fault)), flush=True)


if __name__ == "__main__":
    main()
