"""Recall through a running cluster: `up`, `import`, `build`, and one HTTP request per test user."""

import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import click
import pyarrow as pa

from benchmarks.datasets import load_dataset
from coengage import Client
from coengage.evaluation.fixed_split import Split, evaluate_rankers
from coengage.evaluation.rankers import ID_LIST_TYPE
from tests.support.cluster import LocalCluster


@dataclass
class ClusterRanker:
    client: Client

    def rank_items(self, user_ids):
        with ThreadPoolExecutor(16) as pool:
            results = pool.map(self.client.recommend, user_ids.to_pylist())
            return {"fused": pa.array([result.items for result in results], ID_LIST_TYPE)}


@click.command(help=__doc__)
@click.argument("dataset", type=click.Path(exists=True, path_type=Path))
def main(dataset):
    split = Split(*load_dataset(dataset.parent, dataset.name))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), {"node": {"threads": 8}}) as cluster,
        Client(cluster.endpoints) as client,
    ):
        for arguments in ["import", dataset / "train.parquet"], ["build"], ["build"]:
            start_time = time.monotonic()
            print(arguments[0], cluster.run_command(*arguments), f"{time.monotonic() - start_time:.1f} s")
        print(json.dumps(evaluate_rankers(split, [ClusterRanker(client)], len(split.train))._asdict()))


if __name__ == "__main__":
    main()
