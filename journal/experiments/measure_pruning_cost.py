"""Measure the CPU time of pruning and of the hop on a generated graph: measure_pruning_cost.py DIRECTORY NODE_COUNT."""

import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa

from benchmarks.pruning import derive_budget
from coengage.build import pipeline
from coengage.build.local_build import build_locally
from coengage.build.stages import lists as list_stages
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.schema import EVENT_SCHEMA
from coengage.graph import budgets, weights
from coengage.index import lists
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import Request
from tests.support.attribute_reference import create_attributes

NOW_MS = 1_800_000_000_000
cpu_seconds = Counter()


def time_function(module, name):
    function = getattr(module, name)

    def run_timed(*arguments):
        start_time, result = time.thread_time(), function(*arguments)
        cpu_seconds[name] += time.thread_time() - start_time
        return result

    setattr(module, name, run_timed)


time_function(pipeline, "write_item_lists")
time_function(list_stages, "count_list_words")
time_function(weights, "_compute_seed_rates")
budgets.SMALL_SAMPLING, budgets.SMALL_LISTS = budgets.LARGE_SAMPLING, budgets.LARGE_LISTS
population, engines, unpruned = Population(int(sys.argv[2])), {}, None
events = pa.concat_tables(
    population.generate_chunk(n, NOW_MS).cast(EVENT_SCHEMA) for n in range(population.chunk_count)
)
item_ids = events["item_id"].unique().to_pylist()
for lists.MIN_INDEX_BITS, share in (24, 1), (31, 1), (31, 0.2):
    name, budget = f"{lists.MIN_INDEX_BITS}/{share}", derive_budget(unpruned, share) if share < 1 else None
    config = parse_config({"ranking": {"tune": False}, "serving": {"replicated_memory": budget}})
    directory, start_time = Path(sys.argv[1], name), time.process_time()
    cpu_seconds.clear()
    manifest = build_locally(events, config, directory, thread_count=3, cut_time_ms=NOW_MS)
    unpruned, size = unpruned or manifest, sum(file.size for file in manifest.common_files if "item-lists" in file.name)
    print(
        name, manifest.item_count, manifest.replicated_list_share, size, time.process_time() - start_time, cpu_seconds
    )
    engines[name] = LocalEngine(manifest, directory)
    attributes = {item_id: {"group": [str(row % 10)]} for row, item_id in enumerate(item_ids)}
    engines[name].apply_attributes(create_attributes(attributes))

generator, microseconds = np.random.default_rng(0), defaultdict(list)
for _ in range(7):
    for name, engine in engines.items():
        rows = events.take(generator.integers(len(events), size=4000))
        users, items = (rows[column].cast(pa.binary()).to_pylist() for column in ("user_id", "item_id"))
        options = parse_options({"filter": {"group": ["1"]}}, {})
        batches = {
            "plain": list(map(Request, users)),
            "seed_items": [Request(seed_items=[item]) for item in items],
            "filter": [Request(user, **options) for user in users],
        }
        for mode, requests in batches.items():
            groups, start_time = engine.engines[0].group_valid_requests(requests), time.thread_time()
            for group in groups:
                engine.engines[0].rank(group)
            microseconds[mode, name].append(1e6 * (time.thread_time() - start_time) / len(requests))
        start_time = time.thread_time()
        for item in items[:300]:
            engine.find_similar_items(item, 200)
        microseconds["similar items", name].append(1e6 * (time.thread_time() - start_time) / 300)
for key, samples in sorted(microseconds.items()):
    print(key, np.quantile(samples[1:], [0, 0.5, 1]).round(1))
