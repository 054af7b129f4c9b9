"""Time builds on a running cluster of separate machines, whose clocks are synchronized."""

import contextlib
import json
import threading
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.build_stages import describe_lists
from benchmarks.support.build_faults import FAULT_STAGE, FAULTS, get_output_checksum, run_fault
from coengage.cli.options import pass_client
from coengage.core.array_file import decode_arrays
from coengage.core.errors import UnavailableError
from coengage.core.manifest import Manifest
from coengage.evaluation.synthetic import EVENTS_PER_NODE, LOG_DURATION_MS, LiveTraffic, Population
from coengage.events.timestamps import get_time_ms


@click.group(help=__doc__)
def main():
    pass


@main.command(help="Write only the events that `coengage generate --no-outliers` omits.")
@click.option("--nodes", type=int, required=True)
@click.option("--part", nargs=2, default=(1, 1))
@click.argument("output_directory", type=Path)
def generate_outliers(nodes, part, output_directory):
    population, end_time_ms = Population(nodes), get_time_ms() // LOG_DURATION_MS * LOG_DURATION_MS
    output_directory.mkdir(parents=True)
    for chunk in range(part[0] - 1, population.chunk_count, part[1]):
        regular_count = len(replace(population, outliers=False).generate_chunk(chunk, end_time_ms))
        events = population.generate_chunk(chunk, end_time_ms)[regular_count:]
        pq.write_table(events, output_directory / f"{chunk}.parquet")


@main.command(help="Send one part of the events of HOUR_COUNT hours from FIRST_HOUR on, 16 per node and day.")
@click.option("--nodes", type=int, required=True)
@click.option("--part", nargs=2, default=(1, 1))
@click.option("--start-time", type=int, required=True, help="The Unix time of hour 0.")
@click.option("--backfill/--live", default=True)
@click.argument("first_hour", type=int)
@click.argument("hour_count", type=int)
@pass_client
def send_history(client, nodes, part, start_time, backfill, first_hour, hour_count):
    population, hour_ms, event_count = Population(nodes), LOG_DURATION_MS // 24, EVENTS_PER_NODE * nodes // 24
    for hour in range(first_hour, first_hour + hour_count):
        start_time_ms, seed = 1000 * start_time + hour * hour_ms, hour * part[1] + part[0]
        events = population.generate_live_events(event_count // part[1], start_time_ms, hour_ms, seed, LiveTraffic())
        client.send_events(events, backfill=backfill)


@main.command(help="Print the resource counters of a node and its machine, until the node exits.")
@click.argument("pid", type=int)
def record_usage(pid):
    node, initial_disk_bytes = psutil.Process(pid), psutil.disk_usage("/").used
    while node.is_running():
        with contextlib.suppress(psutil.NoSuchProcess):
            machine, memory, network = psutil.cpu_times(), node.memory_info(), psutil.net_io_counters(pernic=True)
            sample = {
                "time": time.time(),
                "cpu_seconds": sum(sum(process.cpu_times()[:4]) for process in [node, *node.children(recursive=True)]),
                "machine_cpu_seconds": sum(machine) - machine.idle - machine.iowait,
                "iowait_seconds": machine.iowait,
                "private_memory": memory.rss - memory.shared,
                "resident_memory": memory.rss,
                "root_disk": psutil.disk_usage("/").used - initial_disk_bytes,
                "written_bytes": node.io_counters().write_bytes,
            }
            print(json.dumps(sample | {name: counters.bytes_sent for name, counters in network.items()}), flush=True)
        time.sleep(0.5)


@main.command(help="Run one build, and print its times as JSON.")
@click.argument("label")
@pass_client
def measure_build(client, label):
    result = {"label": label, "started_at": time.time(), **client.build(), "finished_at": time.time()}
    status = client.get_status()
    result |= {"node_count": status["user_count"] + status["item_count"], "stages": status["build"]["stages"]}
    print(json.dumps(result | {"output_checksum": get_output_checksum(client)}))


@main.command(help=f"Apply a fault to the worker PID, from stage {FAULT_STAGE} to the end of the build.")
@click.argument("fault", type=click.Choice(FAULTS))
@click.argument("pid", type=int)
@pass_client
def inject_fault(client, fault, pid):
    def wait_for_stage(stage):
        while True:
            with contextlib.suppress(UnavailableError):
                if client.get_status()["build"]["stage"] == stage:
                    return
            time.sleep(0.5)

    wait_for_stage(FAULT_STAGE)
    is_finished = threading.Event()
    threading.Thread(target=lambda: (wait_for_stage(None), is_finished.set())).start()
    with contextlib.suppress(psutil.NoSuchProcess):
        run_fault(psutil.Process(pid).send_signal, fault, is_finished)


@main.command(help="Check the viral item's and the users' lists of the current version.")
@pass_client
def check_lists(client):
    def read_arrays(file):
        return decode_arrays(client.send_request("GET", f"/v1/export/files/{file.name}"))

    manifest = Manifest.model_validate_json(client.send_request("GET", "/v1/export"))
    print(json.dumps(describe_lists(SimpleNamespace(read_arrays=read_arrays), manifest)))


def sum_increases(usages, counter, start_time, end_time):
    return sum(np.ptp(np.interp([start_time, end_time], usage["time"], usage[counter])) for usage in usages)


def print_stage_usage(build, workers):
    print(f"{'stage':12} start seconds task-CPU process-CPU machine-CPU iowait    GB slowest/median")
    for stage in build["stages"]:
        interval = stage["started_at"], stage["started_at"] + stage["seconds"]
        counters = "cpu_seconds", "machine_cpu_seconds", "iowait_seconds"
        process_cpu, machine_cpu, iowait = (sum_increases(workers, counter, *interval) for counter in counters)
        print(
            f"{stage['name']:12}{interval[0] - build['started_at']:6.1f}{stage['seconds']:8.1f}"
            f"{stage['cpu_seconds']:9.0f}{process_cpu:12.0f}{machine_cpu:12.0f}{iowait:7.0f}"
            f"{stage['network_bytes'] / 1e9:6.1f}{stage['max_task_seconds'] / stage['median_task_seconds']:15.2f}"
        )


def summarize_build(build, usages, interface):
    start_time, end_time = interval = build["started_at"], build["finished_at"]
    summary = {name: build[name] for name in ("label", "node_count", "event_count", "output_checksum")}
    summary["seconds"] = round(end_time - start_time, 1)
    last_stage_time = max(stage["started_at"] + stage["seconds"] for stage in build["stages"])
    summary["publication_seconds"] = round(end_time - last_stage_time, 1)
    for name, counter, scale in (
        ("cpu_microseconds", "cpu_seconds", 1e6),
        ("network_bytes", interface, 1),
        ("written_bytes", "written_bytes", 1),
    ):
        totals = {role: sum_increases(nodes, counter, *interval) * scale for role, nodes in usages.items()}
        summary[f"{name}_per_node"] = {role: round(total / build["node_count"], 1) for role, total in totals.items()}
    for name in "private_memory", "resident_memory", "root_disk":
        samples = [usage[name][slice(*np.searchsorted(usage["time"], interval))] for usage in usages["worker"]]
        peaks = [max(values) >> 20 for values in samples if values]
        summary[f"worker_peak_{name}_mib"] = {"median": np.median(peaks), "max": max(peaks)}
    return summary


@main.command(help="Combine the output of measure-build with that of record-usage, in files named <role>-*.")
@click.option("--interface", default="eth0", help="The network interface that carries the cluster's traffic.")
@click.argument("builds", type=click.File())
@click.argument("usage_paths", nargs=-1, type=Path)
def print_report(interface, builds, usage_paths):
    usages = defaultdict(list)
    for path in usage_paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        usages[path.name.partition("-")[0]].append({name: [sample[name] for sample in samples] for name in samples[0]})
    for build in map(json.loads, builds):
        print(json.dumps(summarize_build(build, usages, interface)))
        print_stage_usage(build, usages["worker"])


if __name__ == "__main__":
    main()
