"""Prints a graph's quality figures after more hours of a log, and after faults.

See journal/decisions/build/quality-gate.md.
"""

import tempfile
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.events.validation import normalize_events
from coengage.log.format.records import replace_column

HOUR_MS, RANDOM_EVENT_COUNT = 3_600_000, 100_000


def add_prefix(events: pa.Table, column: str = "item_id") -> pa.Table:
    return replace_column(events, column, pc.binary_join_element_wise("sku:", events[column], ""))


def generate_cases(served: pa.Table, later: pa.Table, fault_hours: int) -> Iterator[tuple[str, pa.Table]]:
    def select_hours(hours: int) -> pa.Table:
        return later.filter(pc.field("timestamp") < cut_time_ms + hours * HOUR_MS)

    cut_time_ms = served["timestamp"][-1].as_py()
    for hours in 1, 3, 24:
        yield f"{hours} h", select_hours(hours)
    events = select_hours(fault_hours)
    valid_count = len(events) * 4 // 5
    yield "item prefix", add_prefix(events)
    yield "late item prefix", pa.concat_tables([events[:valid_count], add_prefix(events[valid_count:])])
    yield "user prefix", add_prefix(events, "user_id")
    generator, item_ids = np.random.default_rng(0), pc.unique(served["item_id"])
    events = served.take(generator.integers(len(served), size=RANDOM_EVENT_COUNT))
    events = replace_column(events, "item_id", item_ids.take(generator.integers(len(item_ids), size=len(events))))
    timestamps = cut_time_ms + 1 + generator.integers(HOUR_MS, size=len(events))
    events = replace_column(events, "timestamp", pa.array(timestamps))
    yield "random items", events
    yield "random prefixed items", add_prefix(events)
    yield "random prefixed items, new users", add_prefix(add_prefix(events), "user_id")


@click.command()
@click.argument("log_path")
@click.argument("event_count", type=int)
@click.option("--fault-hours", default=3)
def main(log_path: str, event_count: int, fault_hours: int) -> None:
    config = parse_config({"ranking": {"tune": False}, "build": {"record_count": 1000}})
    log = normalize_events(pq.read_table(log_path), None, 0).sort_by("timestamp")
    served_events = log.filter(pc.field("timestamp") <= log["timestamp"][event_count])
    with tempfile.TemporaryDirectory() as directory:
        served = build_locally(served_events, config, Path(directory))
        for name, events in generate_cases(served_events, log[len(served_events) :], fault_hours):
            graph = build_locally(pa.concat_tables([served_events, events]), config, Path(directory), previous=served)
            click.echo(f"{name}: {graph.event_count=}, {graph.user_count=}, {graph.item_count=}, {graph.quality}")


if __name__ == "__main__":
    main()
