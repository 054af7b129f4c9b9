"""Next-item recall on replayed logs by shard count, with the frames that the shards exchange.

Two releases can share `--directory`: the second run then reuses the first one's graphs.
"""

import json
from pathlib import Path

import click
import numpy as np

from coengage.build.local_build import build_locally
from coengage.config import Config
from coengage.core.manifest import Manifest
from coengage.evaluation.replay import create_replay_split
from coengage.events.schema import add_log_columns
from coengage.events.tables import read_event_table
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request


def load_version(log, cut, config, directory, shard_count):
    if not (path := directory / "manifest.json").exists():
        directory.mkdir(parents=True, exist_ok=True)
        options = {"cut_time_ms": int(log.times[cut]), "shard_count": shard_count}
        path.write_text(build_locally(log.events[:cut], config, directory, **options).model_dump_json())
    return Manifest.model_validate_json(path.read_text())


def rank_targets(log, cut, rows, manifest, directory):
    """Yield the rank of each row's item in the response just before it, or 200."""
    engine, start = LocalEngine(manifest, directory), np.searchsorted(log.times, manifest.cut_time_ms - 900_000)

    def apply_events(start, end, offset, now_ms):
        if events := log.events[start:end]:
            engine.apply_events(add_log_columns(events, manifest.log_offset + offset, events["timestamp"]), now_ms)

    apply_events(int(start), cut, 0, manifest.cut_time_ms)
    for row, end in zip(rows.tolist(), log.count_earlier_events(rows).tolist(), strict=True):
        apply_events(cut, cut := end, 1, now_ms := int(log.times[row]))
        (body,) = engine.recommend([Request(log.events["user_id"][row].as_py().encode())], now_ms)
        items, target = json.loads(body)["items"], log.events["item_id"][row].as_py()
        yield items.index(target) if target in items else 200


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--directory", required=True, type=Path, help="For the graphs.")
@click.option("--shards", "shard_counts", multiple=True, default=[1, 8])
@click.option("--builds", "build_count", default=2)
@click.option("--queries", "query_count", default=10_000)
def main(paths, directory, shard_counts, build_count, query_count):
    for path in paths:
        split, config = create_replay_split(read_event_table(path), 0.9, build_count, query_count), Config()
        row_groups = np.split(split.rows, np.searchsorted(split.rows, split.cuts[1:]))
        for shard_count in shard_counts:
            ranks = []
            for cut, rows in zip(split.cuts, row_groups, strict=True):
                graph_directory = directory / f"{path.stem}-{shard_count}-{cut}"
                manifest = load_version(split.log, cut, config, graph_directory, shard_count)
                config = config.model_copy(update={"ranking": manifest.ranking.model_copy(update={"tune": False})})
                ranks += rank_targets(split.log, cut, rows, manifest, graph_directory)
            recalls = {f"recall@{count}": round(100 * np.mean(np.array(ranks) < count), 2) for count in (20, 200)}
            print(json.dumps({"log": path.stem, "shards": shard_count, "queries": len(ranks)} | recalls), flush=True)


if __name__ == "__main__":
    main()
