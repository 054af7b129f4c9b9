"""Feed a synthetic log with item turnover day by day, and measure the in-process builds of some days."""

import json
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.build_stages import END_TIME_MS, ProfilingExecutor
from coengage.build.executors.local_executor import LocalStore
from coengage.build.memory_source import MemoryEventSource
from coengage.build.pipeline import build_graph
from coengage.config import parse_config
from coengage.evaluation.synthetic import LOG_DURATION_MS, LiveTraffic, Population
from coengage.events.tables import read_event_table
from coengage.log.format.records import RecordType, replace_column
from coengage.log.read.cut import LogCut
from coengage.log.read.reader import Window
from coengage.roles.controller.aggregate_update import sum_read_rows, update_aggregates
from tests.support.memory_log import describe_segment

ITEM_LIFETIME_DAYS = 30
SEGMENTS_PER_DAY = 8


@dataclass(frozen=True)
class GeneratedCut(LogCut):
    sources: dict  # By offset. Only the new segments exist, so a reread fails.

    def read_rows(self, slots):
        for segment in self.event_segments:
            for rows in self.sources[segment.last_offset].read_events(slots):
                yield replace_column(rows, "offset", pa.array(np.full(len(rows), segment.last_offset)))


def get_end_time(offset):
    return END_TIME_MS + offset * LOG_DURATION_MS // SEGMENTS_PER_DAY


def generate_events(population, row_count, offset):
    """Each item gets a new ID every ITEM_LIFETIME_DAYS, on its own day."""
    duration_ms = LOG_DURATION_MS // SEGMENTS_PER_DAY
    events = population.generate_live_events(row_count, get_end_time(offset - 1), duration_ms, offset, LiveTraffic())
    items = events["item_id"].to_numpy()
    generations = (offset // SEGMENTS_PER_DAY + items % ITEM_LIFETIME_DAYS) // ITEM_LIFETIME_DAYS
    return read_event_table(replace_column(events, "item_id", pa.array(items + generations * population.item_count)))


def generate_source(population, row_count, offset):
    return MemoryEventSource(generate_events(population, row_count, offset), get_end_time(offset))


def describe_build(executor, manifest, totals):
    return {
        "cpu_seconds": round(sum(stage.cpu_seconds for stage in executor.stages), 1),
        "peak_memory_mib": max(stage.peak_memory_mib for stage in executor.stages),
        "stage_cpu_seconds": {stage.name: round(stage.cpu_seconds, 1) for stage in executor.stages},
        "row_count": totals.count,
        **manifest.model_dump(include={"event_count", "user_count", "item_count"}),
        "retained_events": {name: asdict(events) for name, events in manifest.retained_events.items()},
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=1_000_000, help="Users and current items. Each has 16 events a day on average.")
@click.option("--budget-per-user", default=160)
@click.option("--day", "measured_days", default=[30, 90], multiple=True)
@click.option("--days-per-merge", default=3, help="Between the measured days, whose builds merge one day.")
@click.option("--threads", default=4)
def main(nodes, budget_per_user, measured_days, days_per_merge, threads):
    population, row_count = Population(nodes), 16 * nodes // SEGMENTS_PER_DAY
    event_budget = budget_per_user * population.user_count
    config = parse_config({"build": {"event_budget": event_budget}, "ranking": {"tune": False}})
    days = {*range(1, max(measured_days), days_per_merge), *measured_days, *(day - 1 for day in measured_days)}
    segments, aggregates = [], None
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(threads) as pool:
        for day in sorted(days):
            offsets, previous = range(len(segments) + 1, day * SEGMENTS_PER_DAY + 1), aggregates
            sources = dict(
                zip(offsets, pool.map(partial(generate_source, population, row_count), offsets), strict=True)
            )
            segments += [
                describe_segment(RecordType.EVENT, row_count, get_end_time(offset), offset) for offset in offsets
            ]
            cut = GeneratedCut(config, offsets[-1], get_end_time(offsets[-1]), Window(0), segments, [], b"", sources)
            executor = ProfilingExecutor(LocalStore(Path(directory), f"day-{day}"), threads)
            aggregates = update_aggregates(executor, cut, previous, offsets[0] - 1, event_budget, lambda: True)
            executor.store.delete_files(previous.files if previous else [])
            sources.clear()
            if day in (1, *measured_days):  # The first build compiles the kernels.
                executor.store = LocalStore(Path(directory), "graph")
                options = {"log_offset": cut.log_offset, "cut_time_ms": cut.cut_time_ms, "shard_count": 4}
                manifest = build_graph(executor, aggregates, config, build_id="graph", **options)
                shutil.rmtree(Path(directory, "graph"))
                read_bytes = sum(file.size for file in previous.files) if previous else 0
                reads = {"day": day, "read_rows": len(offsets) * row_count, "read_aggregate_bytes": read_bytes}
                print(
                    json.dumps(reads | describe_build(executor, manifest, sum_read_rows(cut, aggregates))), flush=True
                )


if __name__ == "__main__":
    main()
