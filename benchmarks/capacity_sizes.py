"""Measure an in-process build and the live state of one shard, as entries for capacity_runs.toml."""

import tempfile
import time
from itertools import chain
from pathlib import Path
from types import SimpleNamespace

import click
import tomli_w

from benchmarks.build_stages import END_TIME_MS, FileEventSource
from benchmarks.engine import convert_to_logged
from benchmarks.pool_workload import generate_events
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.pipeline import build_graph
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.retrieval.local_engine import LocalEngine

LIVE_EVENTS_PER_SECOND = 30_000
LIVE_SECONDS = 60, 240, 960


def create_source(populations, directory):
    sources = [FileEventSource(population, Path(tempfile.mkdtemp(dir=directory))) for population in populations]
    return SimpleNamespace(
        row_count=sum(source.row_count for source in sources),
        read_events=lambda slots: chain.from_iterable(source.read_events(slots) for source in sources),
    )


def measure_file_sizes(manifest):
    def sum_sizes(files, name=""):
        return sum(file.size for file in files if name in file.name)

    item_id_bytes = sum_sizes(manifest.common_files, "item-ids")
    return {
        "sharded_bytes": sum_sizes(manifest.shard_files[0]),
        "item_id_bytes": item_id_bytes,
        "common_bytes": sum_sizes(manifest.common_files) - item_id_bytes,
        "export_bytes": sum_sizes(manifest.export_files),
    }


def measure_live_bytes(population, manifest, directory):
    """Yield the live state's memory after each of LIVE_SECONDS."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        engine = LocalEngine(manifest, directory, live_path=Path(file.name))
        for second in range(1, max(LIVE_SECONDS) + 1):
            now_ms = END_TIME_MS + 1000 * second
            events = generate_events(population, LIVE_EVENTS_PER_SECOND, now_ms, second)
            engine.apply_events(convert_to_logged(events, second, now_ms), now_ms)
            if second in LIVE_SECONDS:
                yield second, Path(file.name).stat().st_blocks * 512


def print_run(name, workload, measured, **values):
    print(f'["{name}"]')
    for key, table in ("workload", workload), ("measured", measured):
        print(f"{key} = {{ {', '.join(tomli_w.dumps(table).splitlines())} }}")
    print(tomli_w.dumps(values), flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=2_000_000, help="Smaller graphs than the default get longer lists.")
@click.option("--user-share", default=Population.user_share)
@click.option("--logs", default=1, help="Generated logs of the same nodes, to vary the events per node.")
@click.option("--threads", default=1)
def main(nodes, user_share, logs, threads):
    populations = [Population(nodes, seed, user_share) for seed in range(logs)]
    with tempfile.TemporaryDirectory() as directory:
        source, start_time = create_source(populations, directory), time.process_time()
        executor = LocalExecutor(LocalStore(Path(directory), "graph"), threads)
        config = parse_config({"ranking": {"tune": False}})
        options = {"build_id": "graph", "log_offset": 0, "cut_time_ms": END_TIME_MS, "shard_count": 1}
        manifest = build_graph(executor, source, config, **options)
        measured = {"task_cpu_seconds": round(time.process_time() - start_time, 1)} | measure_file_sizes(manifest)
        name = f"in one process, {nodes / 1e6:g}M nodes, {user_share:.0%} users, {source.row_count / 1e6:.0f}M events"
        workload = {"user_count": manifest.user_count, "item_count": manifest.item_count}
        print_run(name, workload | {"history_event_count": source.row_count}, measured)
        for seconds, live_bytes in measure_live_bytes(populations[0], manifest, Path(directory)):
            live_workload = workload | {"events_per_second": LIVE_EVENTS_PER_SECOND}
            print_run(f"{name}, live for {seconds} s", live_workload, {"live_bytes": live_bytes}, live_seconds=seconds)


if __name__ == "__main__":
    main()
