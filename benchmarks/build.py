"""Time builds of a synthetic log on a warm local cluster, from the request until the version is served."""

import json
import re
import threading
import time
from functools import partial
from pathlib import Path

import click

from benchmarks.support.build_faults import FAULT_STAGE, FAULTS, get_output_checksum, run_fault
from benchmarks.support.cluster_setup import measure_cpu_seconds, start_loaded_cluster
from coengage import Client
from coengage.evaluation.synthetic import Population

FAULT_NODE = "worker-0"


def print_stages(stages):
    print(f"{'stage':12}{'tasks':>6}{'seconds':>9}{'CPU s':>9}{'slowest/median':>16}{'network MB':>12}")
    for stage in stages:
        skew = stage["max_task_seconds"] / stage["median_task_seconds"]
        print(
            f"{stage['name']:12}{stage['task_count']:6}{stage['seconds']:9.1f}{stage['cpu_seconds']:9.1f}"
            f"{skew:16.2f}{stage['network_bytes'] / 1e6:12.0f}"
        )


def get_peak_memory_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def measure_build(cluster, node_count, fault):
    is_finished = threading.Event()
    fault_thread = threading.Thread(
        target=run_fault, args=(partial(cluster.signal_node, FAULT_NODE), fault, is_finished)
    )

    def inject_fault(status):
        if fault and not fault_thread.ident and status["build"]["stage"] == FAULT_STAGE:
            fault_thread.start()

    with Client(cluster.endpoints) as client:
        start_time, initial_cpu_seconds = time.monotonic(), measure_cpu_seconds(cluster)
        try:
            event_count = client.build(inject_fault)["event_count"]
        finally:
            is_finished.set()
        seconds, cpu_seconds = time.monotonic() - start_time, measure_cpu_seconds(cluster) - initial_cpu_seconds
        stages, checksum = client.get_status()["build"]["stages"], get_output_checksum(client)
    workers = [node for node in cluster.get_nodes() if node["role"] == "worker"]
    print_stages(stages)
    return {
        "event_count": event_count,
        "seconds": round(seconds, 1),
        "cpu_microseconds_per_node": round(cpu_seconds.total() / node_count * 1e6, 1),
        "worker_network_bytes_per_node": sum(stage["network_bytes"] for stage in stages) // node_count,
        "worker_peak_memory_mib": max(map(get_peak_memory_mib, workers)),
        "output_checksum": checksum,
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=5_000_000)
@click.option("--workers", default=4)
@click.option("--threads", default=4, help="Per worker.")
@click.option("--outliers/--no-outliers", default=True, help="Include the viral item and the bots.")
@click.option("--tune/--no-tune", default=True, help="Let the build tune the ranking.")
@click.option("--runs", default=3)
@click.option("--fault", "faults", type=click.Choice(FAULTS), multiple=True, help="Alternate with these worker faults.")
def main(nodes, workers, threads, outliers, tune, runs, faults):
    config = {"node": {"threads": threads}, "ranking": {"tune": tune}}
    with start_loaded_cluster(Population(nodes, outliers=outliers), config, workers=workers) as (cluster, _):
        for fault in [None, *faults] * runs:
            print(json.dumps({"fault": fault} | measure_build(cluster, nodes, fault)), flush=True)


if __name__ == "__main__":
    main()
