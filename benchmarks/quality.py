"""Recommendation quality with default settings, against baselines."""

import tempfile
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.baselines import BaselineRanker, list_knn_models, list_models
from benchmarks.datasets import DATASET_NAMES, load_dataset
from coengage.build.local_build import build_locally
from coengage.config import Config, parse_config
from coengage.evaluation.protocols import create_fixed_split, create_replay_split, evaluate_rankers
from coengage.evaluation.rankers import EngineRanker, PopularityRanker
from coengage.evaluation.synthetic import LiveTraffic, Population
from coengage.events.tables import read_event_table
from coengage.retrieval.local_engine import LocalEngine

RECALLS = "recall@20", "recall@200"
MAX_QUERY_COUNT = 100_000
REPLAY_QUERY_COUNT = 5000
CUT_TIME_MS = 1_700_000_000_000
HOUR_MS = 3_600_000
SCENARIOS = {
    "steady": LiveTraffic(),
    "viral item": LiveTraffic(viral_share=0.05),
    "new trend": LiveTraffic(new_trend_share=0.2),
    "bots": LiveTraffic(bot_share=0.1),
    "new users": LiveTraffic(new_user_share=0.3),
}
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))


def evaluate_split(split, config=None, baselines=(), max_query_count=MAX_QUERY_COUNT):
    with tempfile.TemporaryDirectory() as directory:
        start_time = time.process_time()
        manifest = build_locally(split.train, parse_config(config or {}), Path(directory))
        ranking = manifest.ranking.model_dump(exclude_defaults=True)
        print(f"  build: {time.process_time() - start_time:.0f} CPU-s, {ranking}", flush=True)
        rankers = [EngineRanker(LocalEngine(manifest, Path(directory))), *baselines]
        return evaluate_rankers(split, rankers, max_query_count)


def print_report(report):
    """Print each family's best value of each recall. A family's names share their first word."""
    families = {}
    for name, metrics in report.methods.items():
        families.setdefault(name.split()[0], []).append([metrics[recall] for recall in RECALLS])
    for family, recalls in families.items():
        print("  {}: {:.4f} / {:.4f}".format(family, *np.max(recalls, axis=0)))
    fused = report.methods["fused"]
    print(f"  top 1% of items: {fused['head_share']:.3f} of candidates, {report.head_engagement_share:.3f} of events")
    print(f"  new items: {report.new_item_share:.3f} of the test items, recall {fused['new_item_recall']}", flush=True)


def generate_replay_split(traffic, seed, node_count):
    population = Population(node_count, seed)
    chunks = [population.generate_chunk(chunk, CUT_TIME_MS) for chunk in range(population.chunk_count)]
    train_count = sum(map(len, chunks))
    live_events = population.generate_live_events(train_count // 24, CUT_TIME_MS, HOUR_MS, seed, traffic)
    events = read_event_table(pa.concat_tables([*chunks, live_events]))
    return create_replay_split(events, train_count / len(events), 12)


@click.group(help=__doc__)
def main():
    pass


@main.command()
@directory_argument
@click.argument("names", nargs=-1)
@click.option("--baselines", is_flag=True, help="Also run the baselines' grids, which takes minutes per dataset.")
def splits(directory, names, baselines):
    """Recall@20 and recall@200 on fixed splits."""
    for name in names or DATASET_NAMES:
        print(name)
        split = create_fixed_split(*load_dataset(directory, name))
        report = evaluate_split(split)
        for model_name, create_model in list_models().items() if baselines else ():
            ranker = BaselineRanker(model_name, create_model(), split.train)
            report.methods.update(evaluate_rankers(split, [ranker], MAX_QUERY_COUNT).methods)
        print_report(report)


@main.command()
@directory_argument
@click.argument("names", nargs=-1)
@click.option("--seed", default=1)
@click.option("--nodes", default=100_000)
def replay(directory, names, seed, nodes):
    """Replay deskdrop and synthetic logs. Both baselines receive the live events."""
    for name in names or ["deskdrop", *SCENARIOS]:
        print(name)
        if name in SCENARIOS:
            split = generate_replay_split(SCENARIOS[name], seed, nodes)
        else:
            split = create_replay_split(pa.concat_tables(load_dataset(directory, name)), 0.8, 100)
        baselines = [BaselineRanker(name, create(), split.train) for name, create in list_knn_models().items()]
        baselines += [PopularityRanker(split.train, hours * HOUR_MS, f"popularity {hours}h") for hours in (2, 24, 168)]
        print_report(evaluate_split(split, None, baselines, REPLAY_QUERY_COUNT))


@main.command()
@directory_argument
def event_types(directory):
    """Recall of liked or purchased items on tmall, with the default and with equal event weights."""
    train, test = load_dataset(directory, "tmall")
    split = create_fixed_split(train, test.filter(pc.field("event_type") != "click"))
    for weights in Config().events.weights, dict.fromkeys(Config().events.weights, 1):
        print(weights)
        print_report(evaluate_split(split, {"events": {"weights": weights}}))


if __name__ == "__main__":
    main()
