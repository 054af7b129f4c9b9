"""Measure an in-process build and the live state of one shard, as entries for capacity_runs.toml."""

import tempfile
from pathlib import Path

import click
import numpy as np
import tomli_w

from benchmarks.build_stages import END_TIME_MS, FileEventSource, ProfilingExecutor
from benchmarks.engine import convert_to_logged, serve_requests
from benchmarks.pool_workload import generate_events
from coengage.build.executors.lineage import has_single_copy
from coengage.build.executors.local_executor import LocalStore
from coengage.build.executors.remote_store import COPY_COUNT
from coengage.build.pipeline import build_graph
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.live.users import read_ring_ends
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.routing import pack_requests

LIVE_EVENTS_PER_SECOND = 30_000
REQUEST_SECOND, LIVE_SECONDS = 60, 960  # By the end, every user has had a session.


class RecordingStore(LocalStore):
    def __init__(self, directory, build_id):
        super().__init__(directory, build_id)
        self.written_files = []

    def write_arrays(self, name, arrays):
        self.written_files.append(file := super().write_arrays(name, arrays))
        return file


def measure_file_sizes(manifest, written_files):
    def sum_sizes(files, name=""):
        return sum(file.size for file in files if name in file.name)

    written_files = [file for file in written_files if "/split/" not in file.name]  # They have only the new events.
    names = "user-lists", "user-ids", "item-lists", "item-ids"
    sizes = {f"{name[:-1].replace('-', '_')}_bytes": sum_sizes(manifest.serving_files, name) for name in names}
    aggregate_bytes = sum_sizes(written_files, "aggregates")
    single_bytes = sum_sizes(filter(has_single_copy, written_files))
    return sizes | {
        "common_bytes": sum_sizes(manifest.serving_files) - sum(sizes.values()),
        "export_bytes": sum_sizes(manifest.export_files),
        "aggregate_bytes": aggregate_bytes,
        "operand_bytes": sum(sum_sizes(written_files, name) for name in ("/segments/", "/windows/")),
        "written_bytes": COPY_COUNT * (sum_sizes(written_files) - aggregate_bytes) - single_bytes,
    }


def measure_request_seconds(engine, population):
    """Return the engine's CPU time per request, for users in proportion to their activity."""
    samples = []
    for seed in range(7):
        users = population.draw_active_users(np.random.default_rng(seed), np.zeros(20_000))
        records = pack_requests([str(user).encode() for user in users], [])
        samples.append(serve_requests(engine, records, np.zeros_like(users), 64) / len(users))
    return float(f"{np.median(samples):.3g}")


def measure_live_state(population, manifest, directory):
    """Return the cost of a request after REQUEST_SECOND, and the ring's used bytes after LIVE_SECONDS."""
    engine = LocalEngine(manifest, directory)
    users = engine.engines[0].shard.live.users
    start_positions = read_ring_ends(users)
    for second in range(1, LIVE_SECONDS + 1):
        now_ms = END_TIME_MS + 1000 * second
        events = generate_events(population, LIVE_EVENTS_PER_SECOND, now_ms, second)
        engine.apply_events(convert_to_logged(events, second, now_ms), now_ms)
        if second == REQUEST_SECOND:
            request_seconds = measure_request_seconds(engine, population)
    return request_seconds, int((read_ring_ends(users) - start_positions).sum())


def print_run(name, **tables):
    print(f'["{name}"]')
    for key, table in tables.items():
        print(f"{key} = {{ {', '.join(tomli_w.dumps(table).splitlines())} }}")
    print(flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=2_000_000, help="Smaller graphs than the default get longer lists.")
@click.option("--user-share", default=Population.user_share)
@click.option("--logs", default=1, help="Generated logs of the same nodes, to vary the events per node.")
@click.option(
    "--task-memory", type=int, help="Few bytes give many partitions. Only the written bytes are then printed."
)
@click.option("--threads", default=1)
def main(nodes, user_share, logs, task_memory, threads):
    population = Population(nodes, user_share=user_share)
    with tempfile.TemporaryDirectory() as directory:
        source = FileEventSource(population, Path(directory), logs)
        executor = ProfilingExecutor(RecordingStore(Path(directory), "graph"), threads)
        config = parse_config(
            {"ranking": {"tune": False}, "build": {"task_memory": task_memory} if task_memory else {}}
        )
        options = {"build_id": "graph", "log_offset": 0, "cut_time_ms": END_TIME_MS, "shard_count": 1}
        manifest = build_graph(executor, source, config, **options)
        merge_seconds, *graph_seconds = (stage.cpu_seconds for stage in executor.stages)
        measured = {"merge_cpu_seconds": round(merge_seconds, 1), "graph_cpu_seconds": round(sum(graph_seconds), 1)}
        measured |= measure_file_sizes(manifest, executor.store.written_files)
        executor.store.delete_files(manifest.export_files)
        name = f"in one process, {nodes / 1e6:g}M nodes, {user_share:.0%} users, {source.row_count / 1e6:.0f}M events"
        workload = {"user_count": manifest.user_count, "item_count": manifest.item_count}
        if task_memory:
            workload["history_event_count"] = source.row_count
            measured, layout = {"written_bytes": measured["written_bytes"]}, {"task_memory": task_memory}
            print_run(f"{name}, small tasks", workload=workload, measured=measured, layout=layout)
            return
        measured["engine_seconds"], ring_bytes = measure_live_state(population, manifest, Path(directory))
        print_run(name, workload=workload | {"history_event_count": source.row_count}, measured=measured)
        print_run(
            f"{name}, live for {LIVE_SECONDS} s",
            workload=workload | {"events_per_second": LIVE_EVENTS_PER_SECOND, "refresh_seconds": LIVE_SECONDS},
            known={"build_seconds": 0},
            measured={"live_event_bytes": ring_bytes},
        )


if __name__ == "__main__":
    main()
