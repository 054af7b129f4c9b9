"""The engine's CPU time for filters and limits, and the memory and load time of attributes.

Every request has its own values. The clock advances between the steps, so the cached lists of values expire as on a
server. With --cold, no request finds a cached list.
"""

import itertools
import json
import random
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.engine import END_TIME_MS, STEP_MS, convert_to_logged, load_graph, regroup_files, serve_requests
from benchmarks.request_load import sample_users
from coengage.config import parse_config
from coengage.core.rows import compute_offsets
from coengage.evaluation.synthetic import Population
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.index.validation import validate_shard
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import Request
from coengage.retrieval.routing import pack_requests
from coengage.retrieval.warmup import compile_kernels
from tests.support.attribute_columns import add_attribute_columns

# The number of values, the exponent of their Zipf frequencies, and the fewest and most values of an item.
ATTRIBUTES = {
    "category": (100, 0, 1, 1),
    "size": (50, 0, 1, 1),
    "color": (30, 0, 1, 1),
    "seller": (20_000, 0, 1, 1),
    "brand": (150, 2, 1, 1),
    "country": (20, 0, 5, 15),
    "tag": (400, 1, 1, 5),
    "store": (200, 0, 20, 60),
}
CHUNK_LENGTH = 250_000


def sample_values(name, count=1):
    return {name: random.sample(range(ATTRIBUTES[name][0]), count)}


STYLES = {
    "plain": dict,
    "count=1000": lambda: {"count": 1000},
    "a country": lambda: {"filter": sample_values("country")},
    "a category": lambda: {"filter": sample_values("category")},
    "a store": lambda: {"filter": sample_values("store")},
    "a seller": lambda: {"filter": sample_values("seller")},
    "an unknown category": lambda: {"filter": {"category": "none"}},
    "category and size": lambda: {"filter": sample_values("category") | sample_values("size")},
    "category, size and color": lambda: {
        "filter": sample_values("category") | sample_values("size") | sample_values("color")
    },
    "8 categories, a size and a tag": lambda: {
        "filter": sample_values("category", 8) | sample_values("size", 5) | sample_values("tag")
    },
    "20 sellers": lambda: {"filter": sample_values("seller", 20)},
    "256 sellers": lambda: {"filter": sample_values("seller", 256)},
    "100 tags": lambda: {"filter": sample_values("tag", 100)},
    "no 256 sellers": lambda: {"exclude_filter": sample_values("seller", 256)},
    "no category": lambda: {"exclude_filter": sample_values("category", 100)},
    "no 10 countries": lambda: {"exclude_filter": sample_values("country", 10)},
    "no 256 tags": lambda: {"exclude_filter": sample_values("tag", 256)},
    "no 50 stores": lambda: {"exclude_filter": sample_values("store", 50)},
    "3 per category": lambda: {"max_per_value": {"category": 3}},
    "1 per category": lambda: {"max_per_value": {"category": 1}},
    "5 per color": lambda: {"max_per_value": {"color": 5}},
    "5 per color in a category": lambda: {"max_per_value": {"color": 5}, "filter": sample_values("category")},
    "1 per color in 8 categories": lambda: {"max_per_value": {"color": 1}, "filter": sample_values("category", 8)},
    "1 per brand": lambda: {"max_per_value": {"brand": 1}},
    "6 per brand, count=1000": lambda: {"max_per_value": {"brand": 6}, "count": 1000},
    "3 per country": lambda: {"max_per_value": {"country": 3}},
    "1 per tag": lambda: {"max_per_value": {"tag": 1}},
    "2 per store": lambda: {"max_per_value": {"store": 2}},
    "1 per value of all": lambda: {"max_per_value": dict.fromkeys(ATTRIBUTES, 1)},
}


def generate_rows(generator, item_ids, name):
    value_count, exponent, min_length, max_length = ATTRIBUTES[name]
    weights = np.arange(1.0, value_count + 1) ** -exponent
    rows = np.arange(len(item_ids)).repeat(generator.integers(min_length, max_length + 1, len(item_ids)))
    pairs = np.unique(rows * value_count + generator.choice(value_count, len(rows), p=weights / weights.sum()))
    offsets = pa.array(compute_offsets(np.bincount(pairs // value_count)), pa.int32())
    values = pa.ListArray.from_arrays(offsets, pa.array(pairs % value_count).cast(pa.string()))
    return pa.table([item_ids, pa.repeat(name, len(item_ids)), values], schema=ATTRIBUTE_SCHEMA)


def generate_records(item_count, names):
    generator, item_ids = np.random.default_rng(0), pa.array(np.arange(item_count)).cast(pa.string())
    chunks = [item_ids[start : start + CHUNK_LENGTH] for start in range(0, item_count, CHUNK_LENGTH)]
    return [generate_rows(generator, chunk, name) for chunk in chunks for name in names]


def load_engine(manifest, directory, live_tables):
    """Also return the CPU seconds of the load, and the bytes of its files and its live state."""
    (live_path := directory / "live").write_bytes(b"")
    start_time = time.process_time()
    validate_shard(manifest, 0, directory)
    engine = LocalEngine(manifest, directory, live_path=live_path)
    for table in live_tables:
        engine.apply_attributes(table)
    seconds, live_size = time.process_time() - start_time, 512 * live_path.stat().st_blocks
    live_path.unlink()
    return engine, np.array([seconds, sum(file.size for file in manifest.serving_files), live_size])


def measure_requests(engine, users, style, is_cold):
    """Return the mean CPU-µs per request."""
    requests, buffers = [Request(b"%d" % user, **parse_options(STYLES[style](), {})) for user in users], []
    seconds = 0
    for records in np.split(pack_requests(requests, buffers), len(users) if is_cold else 1):
        engine.engines[0]._context.value_lists.generation += is_cold
        seconds += serve_requests(engine, records, np.zeros(len(records)), 8)
    return 1e6 * seconds / len(users)


def print_costs(engine, population, styles, step_count, request_count, is_cold):
    """Each step has plain requests and then those of one style. Print the medians of the later half of the steps."""
    events, seeds = population.generate_live_events(100_000, END_TIME_MS, STEP_MS, 0), itertools.count()
    engine.apply_events(convert_to_logged(events, 1, END_TIME_MS), END_TIME_MS)
    for number, style in enumerate(styles):
        samples = []
        for step in range(number * step_count, (number + 1) * step_count):
            engine.set_clock(END_TIME_MS + step * STEP_MS)
            plain, cost = (
                measure_requests(engine, sample_users(population.user_count, request_count, next(seeds)), name, is_cold)
                for name in ("plain", style)
            )
            samples.append((plain, cost, cost / plain))
        plain, cost, ratio = np.median(samples[step_count // 2 :], axis=0)
        print(f"{style:32}{cost:8.1f} µs {ratio:6.1f} times {plain:.1f} µs", flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", type=Path, required=True, help="Holds the graph, which is built on first use.")
@click.option("--nodes", default=2_000_000)
@click.option("--items", "item_count", type=int, help="The catalog's size, if it exceeds the graph's.")
@click.option("--attribute", "names", default=list(ATTRIBUTES), multiple=True, help="Repeatable.")
@click.option("--style", "styles", default=list(STYLES), multiple=True, help="Repeatable.")
@click.option("--columns/--live", default=True, help="Whether the attributes precede the version's cut.")
@click.option("--cold", is_flag=True)
@click.option("--steps", default=6)
@click.option("--requests", "request_count", default=500, help="Per style and step.")
def main(directory, nodes, item_count, names, styles, columns, cold, steps, request_count):
    population, config = Population(nodes), parse_config({"ranking": {"tune": False}})
    manifest = regroup_files(load_graph(population, directory, config), directory, 1)
    tables = generate_records(item_count := item_count or population.item_count, names)
    compile_kernels()
    load_engine(manifest, directory, tables[:1])
    _, empty_costs = load_engine(manifest, directory, [])
    start_time = time.process_time()
    if columns:
        manifest, tables = add_attribute_columns(manifest, directory, tables), []
    build_seconds = time.process_time() - start_time
    engine, costs = load_engine(manifest, directory, tables)
    seconds, file_bytes, live_bytes = costs - empty_costs
    figures = {"build_seconds": build_seconds, "load_seconds": seconds}
    figures |= {"file_bytes_per_item": file_bytes / item_count, "live_bytes_per_item": live_bytes / item_count}
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)
    print_costs(engine, population, styles if steps else (), steps, request_count, cold)


if __name__ == "__main__":
    main()
