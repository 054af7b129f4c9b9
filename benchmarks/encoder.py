"""U2U2I's quality by graph size, and the stability of responses between versions."""

import json
import tempfile
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.build_stages import END_TIME_MS, FileEventSource, profile_build
from coengage.build.local_build import build_locally
from coengage.config import Config, parse_config
from coengage.evaluation.metrics import CANDIDATE_COUNT
from coengage.evaluation.synthetic import LiveTraffic, Population
from coengage.events.schema import add_log_columns
from coengage.events.tables import read_event_table
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES, U2I2I, U2U2I, Request

SOURCES = {"fused": ALL_SOURCES, "u2i2i": U2I2I, "u2u2i": U2U2I}
MODEL_STAGES = "records", "train", "residuals", "codebooks", "encode"
QUERY_COUNT = 30_000
IDLE_USER_COUNT = 2000
TOP_COUNT = 20
EVENT_BATCH_SIZE = 20


def recommend_items(engine, user_ids, now_ms, count, sources, **options):
    requests = [Request(user_id, count, sources, **options) for user_id in user_ids]
    return [set(json.loads(body)["items"]) for body in engine.recommend(requests, now_ms)]


def list_user_ids(events):
    return events["user_id"].cast(pa.string()).cast(pa.binary()).to_pylist()


def apply_events(engine, events, offset):
    for start in range(0, len(events), EVENT_BATCH_SIZE):
        batch = events[start : start + EVENT_BATCH_SIZE]
        engine.apply_events(add_log_columns(batch, offset, batch["timestamp"]), batch["timestamp"][-1].as_py())


def measure_hit_rates(engine, events, now_ms):
    """Return the share of `events` whose item is among its user's candidates, seen items included."""
    user_ids, item_ids, rates = list_user_ids(events), events["item_id"].cast(pa.string()).to_pylist(), {}
    for name, sources in SOURCES.items():
        candidates = recommend_items(engine, user_ids, now_ms, CANDIDATE_COUNT, sources, exclude_seen=False)
        rates[name] = round(np.mean([item in items for item, items in zip(item_ids, candidates, strict=True)]), 4)
    return rates


def measure_overlaps(engines, user_ids, now_ms):
    overlaps = {}
    for name, sources in SOURCES.items():
        pairs = zip(*(recommend_items(engine, user_ids, now_ms, TOP_COUNT, sources) for engine in engines), strict=True)
        overlaps[name] = round(np.mean([len(before & after) / len(before) for before, after in pairs if before]), 3)
    return overlaps


@click.group(help=__doc__)
def main():
    pass


@main.command("scale")
@click.option("--nodes", default=2_000_000)
@click.option("--threads", default=4)
def measure_scale(nodes, threads):
    """Build a synthetic log without tuning, and predict its next events."""
    population, config = Population(nodes), parse_config({"ranking": {"tune": False}})
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        executor, manifest = profile_build(FileEventSource(population, directory), config, directory, threads)
        executor.store.delete_files(manifest.export_files)
        events = population.generate_live_events(QUERY_COUNT, END_TIME_MS, 1, 0, LiveTraffic())
        hit_rates = measure_hit_rates(LocalEngine(manifest, directory), events, END_TIME_MS)
    cpu_seconds = {stage.name: round(stage.cpu_seconds, 1) for stage in executor.stages if stage.name in MODEL_STAGES}
    cpu_seconds["build"] = round(sum(stage.cpu_seconds for stage in executor.stages), 1)
    print(json.dumps({"nodes": nodes, "hit_rates": hit_rates, "cpu_seconds": cpu_seconds}))


@main.command("stability")
@click.argument("log", type=click.Path(exists=True))
@click.option("--step", default=0.01, help="Each version's share of new events.")
@click.option("--rebuilds", default=1)
@click.option("--from-previous/--from-scratch", default=True)
@click.option("--threads", default=4)
def measure_stability(log, step, rebuilds, from_previous, threads):
    """Rebuild on growing prefixes of LOG with the first build's tuning, and compare the idle users' top items."""
    events, config = read_event_table(log).sort_by("timestamp"), Config()
    times, generator = events["timestamp"].cast(pa.int64()).to_numpy(), np.random.default_rng(0)
    cuts = (len(events) / (1 + step) ** np.arange(rebuilds + 1, -1, -1)).astype(int).tolist()
    manifest = engine = None
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for version, cut in enumerate(cuts[:-1]):
            now_ms, previous, previous_engine = int(times[cut]), manifest if from_previous else None, engine
            options = {"thread_count": threads, "cut_time_ms": now_ms, "previous": previous}
            manifest = build_locally(events[:cut], config, directory, **options)
            config = config.model_copy(update={"ranking": manifest.ranking.model_copy(update={"tune": False})})
            engine = LocalEngine(manifest, directory)
            for file in set(manifest.export_files) - set(manifest.trained_files):
                (directory / file.name).unlink()
            if version:
                start = cuts[version - 1]
                idle_ids = sorted(set(list_user_ids(events[:start])) - set(list_user_ids(events[start:cut])))
                user_ids = [idle_ids[index] for index in generator.permutation(len(idle_ids))[:IDLE_USER_COUNT]]
                next_events = events.take(generator.permutation(np.arange(cut, cuts[version + 1]))[:QUERY_COUNT])
                result = {"version": version, "hit_rates": measure_hit_rates(engine, next_events, now_ms)}
                # As at a switch: the old version has the new events as live events, and both have the last pool window.
                window_start = np.searchsorted(times, now_ms - 1000 * config.serving.pool_window)
                apply_events(previous_engine, events[start:cut], 1)
                apply_events(engine, events[window_start:cut], 0)
                result["overlaps"] = measure_overlaps((previous_engine, engine), user_ids, now_ms)
                print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
