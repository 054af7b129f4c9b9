"""Removes one component at a time, without tuning: `python -m journal.experiments.ablations DATASETS NAME`."""

import sys
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import pyarrow.compute as pc

from benchmarks.support.datasets import load_dataset
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.fixed_split import Split, evaluate_rankers
from coengage.evaluation.rankers import EngineRanker
from coengage.graph import budgets
from coengage.retrieval.local_engine import LocalEngine

VARIANTS = {
    "warm-up": ({}, nullcontext()),
    "defaults": ({}, nullcontext()),
    "no popularity correction": ({"popularity_exponent": 0}, nullcontext()),
    "first hop only": (
        {"restart_probability": 0.999},
        patch.object(budgets, "SMALL_LISTS", budgets.SMALL_LISTS._replace(item_beam=1, beam=1)),
    ),
    "sampling of a large graph": ({}, patch.object(budgets, "SMALL_SAMPLING", budgets.LARGE_SAMPLING)),
    "lists of a large graph": ({}, patch.object(budgets, "SMALL_LISTS", budgets.LARGE_LISTS)),
    "untrained encoder": ({}, patch("coengage.model.encoder.LEARNING_RATE", 0)),
    "no balancing": ({}, patch("coengage.model.quantizer.CAPACITY_FACTOR", 10**6)),
}

split = Split(*load_dataset(Path(sys.argv[1]), sys.argv[2]))
users = [user.encode() for user in pc.unique(split.train["user_id"]).to_pylist()]
for name, (ranking, patched) in VARIANTS.items():
    with patched, tempfile.TemporaryDirectory() as directory:
        start_time = time.process_time()
        config = parse_config({"ranking": {"tune": False} | ranking})
        engine = LocalEngine(build_locally(split.train, config, Path(directory), thread_count=2), Path(directory))
        built_time = time.process_time()
        engine.rank(users, 0)
        request_microseconds = (time.process_time() - built_time) / len(users) * 1e6
        methods = evaluate_rankers(split, [EngineRanker(engine)], 10_000).methods
    recalls = ["{recall@20:.4f} / {recall@200:.4f}".format_map(methods[source]) for source in ("fused", "u2u2i")]
    print(
        f"| {name} | {' | '.join(recalls)} | {built_time - start_time:.1f} | {request_microseconds:.0f} |", flush=True
    )
