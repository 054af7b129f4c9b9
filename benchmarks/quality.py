"""Recommendation quality on fixed splits with default settings, against baselines."""

import tempfile
import time
from pathlib import Path

import click
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.support.baselines import BaselineRanker, list_models
from benchmarks.support.datasets import DATASET_NAMES, load_dataset
from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.config import Config, parse_config
from coengage.evaluation.fixed_split import Split, evaluate_rankers
from coengage.evaluation.rankers import EngineRanker
from coengage.events.tables import read_event_table
from coengage.retrieval.local_engine import LocalEngine

RECALLS = "recall@20", "recall@200"
MAX_QUERY_COUNT = 100_000
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))


def evaluate_split(split, config=None):
    with tempfile.TemporaryDirectory() as directory:
        start_time = time.process_time()
        manifest = build_locally(split.train, parse_config(config or {}), Path(directory))
        ranking = manifest.ranking.model_dump(exclude_defaults=True, exclude={"fusion"})
        print(f"  build: {time.process_time() - start_time:.0f} CPU-s, {ranking}", flush=True)
        rankers = [EngineRanker(LocalEngine(manifest, Path(directory)))]
        return evaluate_rankers(split, rankers, MAX_QUERY_COUNT)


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
        split = Split(*load_dataset(directory, name))
        report = evaluate_split(split)
        for model_name, create_model in list_models().items() if baselines else ():
            ranker = BaselineRanker(model_name, create_model(), split.train)
            report.methods.update(evaluate_rankers(split, [ranker], MAX_QUERY_COUNT).methods)
        print_report(report)


@main.command()
@directory_argument
def event_types(directory):
    """Recall of liked or purchased items on tmall, with the default and with equal event weights."""
    train, test = load_dataset(directory, "tmall")
    split = Split(train, test.filter(pc.field("event_type") != "click"))
    for weights in Config().events.weights, dict.fromkeys(Config().events.weights, 1):
        print(weights)
        print_report(evaluate_split(split, {"events": {"weights": weights}}))


@main.command()
@click.argument("events_path", type=click.Path(exists=True))
@click.argument("items_path", type=click.Path(exists=True))
@click.argument("category_column")
def similar_items(events_path, items_path, category_column):
    """The top 10 similar items of the items ranked 21 to 5,000 by users. ITEMS_PATH is a Parquet file."""
    events, items = read_event_table(events_path), pq.read_table(items_path)
    categories = dict(zip(map(str, items["item_id"].to_pylist()), items[category_column].to_pylist(), strict=True))
    degrees = events.group_by("item_id").aggregate([("user_id", "count_distinct")])
    item_ids = degrees.sort_by([("user_id_count_distinct", "descending")])["item_id"].to_pylist()
    recommender = Recommender.fit(events)
    lists = {item_id: recommender.get_similar_items(item_id, 10).items for item_id in item_ids[20:5000]}
    print(f"with the bestseller: {np.mean([item_ids[0] in similar for similar in lists.values()]):.1%}")
    is_same = [categories.get(other) == categories.get(item_id) for item_id in lists for other in lists[item_id]]
    print(f"in the same category: {np.mean(is_same):.1%}")


if __name__ == "__main__":
    main()
