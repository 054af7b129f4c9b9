"""Where the time goes in a run of steps.sh. DIRECTORY has each machine's output directory."""

import contextlib
import json
import lzma
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import click
import numpy as np

ROLES = "storage", "server", "worker", "s3"
PRODUCT_LABELS = *ROLES, "controller", "request", "ingest", "coengage", "etcd"
TICKS_PER_SECOND = 100


def read_json_lines(text):
    """Skip other lines, such as those that a full disk or a power loss has cut."""
    records = []
    for line in text.splitlines():
        with contextlib.suppress(ValueError):
            records.append(json.loads(line))
    return records


def read_samples(directory, role):
    """Return the samples of each machine that runs `role`."""
    paths = [path.with_name("samples.jsonl.xz") for path in sorted(directory.glob(f"*/{role}.log"))]
    return {path.parent.name: read_json_lines(lzma.decompress(path.read_bytes()).decode()) for path in paths}


def measure_machine(samples, start_time, end_time):
    """Return one machine's CPU seconds by kind and by process label, and its MB, between two Unix times."""
    totals, previous_ticks = Counter(), {}
    for previous, sample in zip([samples[0], *samples], samples, strict=False):
        overlap = min(sample["time"], end_time) - max(previous["time"], start_time)
        weight = overlap / (sample["time"] - previous["time"]) if overlap > 0 else 0
        for process_id, (label, *ticks, _) in sample["processes"].items():
            seconds = np.subtract(ticks, previous_ticks.get(process_id, 0)) * weight / TICKS_PER_SECOND
            totals.update({f"process {label}": seconds[0], f"main thread {label}": seconds[1]})
            previous_ticks[process_id] = ticks
        if weight:
            seconds = np.subtract(sample["cpu"], previous["cpu"]) * weight / TICKS_PER_SECOND
            totals.update(total=seconds.sum(), idle=seconds[3], disk=seconds[4], stolen=seconds[7])
            for kind, name, column in ("network", "received", 0), ("disks", "written", 1):
                sizes = [row[column] - previous[kind].get(key, row)[column] for key, row in sample[kind].items()]
                totals[name] += max(sizes, default=0) * weight * 1024 / 1e6  # Tunnels and partitions repeat bytes.
    totals["product"] = sum(totals[f"process {label}"] for label in PRODUCT_LABELS)
    return totals


def format_shares(totals):
    """Return the percentages of product / network and kernel / waiting for the disk / stolen / idle."""
    seconds = [totals[name] for name in ("product", "disk", "stolen", "idle")]
    seconds.insert(1, totals["total"] - sum(seconds))
    return "/".join(f"{100 * value / totals['total']:.0f}" for value in seconds)


def sum_machines(machines, start_time, end_time):
    return sum((measure_machine(samples, start_time, end_time) for samples in machines.values()), Counter())


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("directory", type=Path)
@click.argument("times", type=float, nargs=-1, required=True)
def print_usage(directory, times):
    """Print each role's mean use of its machines between consecutive Unix TIMES."""
    for role in ROLES:
        machines = read_samples(directory, role)
        for start_time, end_time in pairwise(times):
            usages = {name: measure_machine(samples, start_time, end_time) for name, samples in machines.items()}
            if not (totals := sum(usages.values(), Counter())):
                continue
            machine_count = sum(usage["total"] > 0 for usage in usages.values())
            rates = {name: value / (end_time - start_time) / machine_count for name, value in totals.items()}
            cores = {name: round(float(value), 2) for name, value in rates.items() if " " in name and value >= 0.03}
            samples = [row for rows in machines.values() for row in rows if start_time <= row["time"] <= end_time]
            stolen = sorted(((round(row["stolen"] / (end_time - start_time), 1), name) for name, row in usages.items()))
            print(
                f"{role} from {start_time:.0f}: {format_shares(totals)}, {rates.get('received', 0):.0f} MB/s received,",
                f"{rates.get('written', 0):.0f} MB/s written, least free MiB: memory",
                f"{min(row['memory'][1] for row in samples)}, disk {min(row['free_disk'] for row in samples)}.",
                f"Cores: {cores}. Most stolen: {[(float(value), name) for value, name in stolen[-3:]]}",
            )


@main.command()
@click.argument("directory", type=Path)
@click.option("--network-rate", default=383.0, help="The MB/s that a worker can receive.")
def print_builds(directory, network_rate):
    """Print each build's stages. A limit is the larger of the tasks' CPU on all cores, and their transfers."""
    machines, builds = read_samples(directory, "worker"), []
    for line in read_json_lines(next(directory.glob("*/controller.log")).read_text()):
        line["time"] = datetime.fromisoformat(line["timestamp"]).timestamp()
        if line["event"] == "build started":
            builds.append((line, defaultdict(list)))
        elif line["event"] == "attempt finished" and line["is_used"] and builds:
            builds[-1][1][line["stage"]].append(line)
    for build, stages in builds:
        print(f"\n{build['build_id']} at {build['time']:.0f}")
        print("| Stage | Tasks | Start | Seconds | Limit | CPU s | GB moved | Done, s | Cores | On a CPU | Last task |")
        for name, tasks in stages.items():
            start_time, last_task = min(task["time"] - task["seconds"] for task in tasks), tasks[-1]
            finish_times = {task["worker"]: task["time"] - start_time for task in tasks}
            half, most, last = np.percentile(list(finish_times.values()), [50, 90, 100])
            totals = sum_machines(machines, start_time, start_time + most)
            cpu, size, duration = (
                sum(task[key] for task in tasks) for key in ("cpu_seconds", "network_bytes", "seconds")
            )
            limit = max(cpu / (totals["total"] / most), size / 1e6 / network_rate / len(machines))
            print(
                f"| `{name}` | {len(tasks)} | {start_time - build['time']:.0f} | {last:.0f} | {limit:.1f} |",
                f"{cpu:.0f} | {size / 1e9:.0f} | {half:.0f}, {most:.0f}, {last:.0f} | {format_shares(totals)} |",
                f"{cpu / duration:.0%} |",
                f"{last_task['seconds']:.1f} s, {last_task['cpu_seconds']:.1f} on a CPU, on {last_task['worker']}.",
                f"Median: {np.median([task['seconds'] for task in tasks]):.1f} s |",
            )


if __name__ == "__main__":
    main()
