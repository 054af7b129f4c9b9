"""Measure the recall that pruned item lists and the coding for billions of items lose, through `Recommender`.

A log with timestamps is cut at 90% of its events and built
several times over the rest. For the others, the test split is replayed in random order. A query predicts its user's
next ten new items. The first, unpruned build tunes the ranking for all variants.

A variant is INDEX_BITS/ENTRY_SHARE/FLOOR_LENGTH. The first is the baseline, and keeps all entries. 31 bits suffice for
2.1B items.
"""

import json
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.support.datasets import load_dataset
from coengage import Recommender
from coengage.build.stages import item_lists
from coengage.evaluation.replay import create_replay_split
from coengage.events.tables import read_event_table
from coengage.graph import budgets
from coengage.index import lists
from coengage.index.shard_files import compute_image_offsets

TIMED_LOGS = "globo", "rees46", "kuairand", "grocery", "deskdrop", "movielens"
UNTIMED_LOGS = "gowalla", "tmall", "tiktok"
BUILD_COUNT, TARGET_COUNT, GROUP_COUNT, CHUNK_LENGTH = 3, 10, 10, 200
PLAIN_QUERIES_PER_OTHER = 4
CUT_TIME_MS, DAY_MS = 1_700_000_000_000, 86_400_000
# "lists" leaves out the other sources. A filter admits the tenth of the items that includes the next one.
MODES = {
    "plain": lambda model, user, item, group: model.recommend(user),
    "similar items": lambda model, user, item, group: model.get_similar_items(item),
    "seed_items": lambda model, user, item, group: model.recommend(seed_items=[item]),
    "seed_items, lists": lambda model, user, item, group: model.recommend(seed_items=[item], sources=["u2i2i"]),
    "filter": lambda model, user, item, group: model.recommend(user, filter={"group": [group]}),
    "filter, lists": lambda model, user, item, group: model.recommend(
        user, filter={"group": [group]}, sources=["u2i2i"]
    ),
}


def load_split(directory, name, query_count):
    if name in UNTIMED_LOGS:
        train, test = (events.to_pandas() for events in load_dataset(directory, name))
        train["timestamp"] = CUT_TIME_MS - DAY_MS
        test["timestamp"] = CUT_TIME_MS + np.random.default_rng(0).integers(DAY_MS, size=len(test))
        train, test = (part.drop_duplicates(["user_id", "item_id"]) for part in (train, test))
        events = read_event_table(pd.concat([train, test]))
        return create_replay_split(events, (len(train) + 0.5) / len(events), 1, query_count)
    if name == "movielens":
        events = pa.concat_tables(load_dataset(directory, name))
    else:
        events = read_event_table(directory / "logs" / f"{name}.parquet")
    return create_replay_split(events, 0.9, BUILD_COUNT, query_count)


def find_previous_rows(log, rows):
    """Return the row of each query's user's last event with an earlier time."""
    keys = np.sort(log.users << 32 | np.arange(len(log.users)))
    return keys[np.searchsorted(keys, log.users[rows] << 32 | log.count_earlier_events(rows)) - 1] & 0xFFFFFFFF


def replay_queries(model, clock, log, cut, rows):
    """Return each mode's results by query, as the log's item numbers.

    Before a chunk of queries, `model` gets all earlier events, and its users' events up to their first query.
    """
    item_ids, user_ids = log.item_ids.to_pylist(), log.events["user_id"].take(rows).to_pylist()
    model.upsert_items(pa.table({"item_id": item_ids, "group": (np.arange(len(item_ids)) % GROUP_COUNT).astype(str)}))
    previous_items, ends = log.items[find_previous_rows(log, rows)], log.count_earlier_events(rows)
    is_sent, results = np.arange(len(log.users)) < cut, defaultdict(list)
    for start in range(0, len(rows), CHUNK_LENGTH):
        chunk = range(start, min(start + CHUNK_LENGTH, len(rows)))
        user_ends = np.full(log.users.max() + 1, ends[start])
        for query in reversed(chunk):
            user_ends[log.users[rows[query]]] = ends[query]
        new_rows = cut + np.flatnonzero(~is_sent[cut:] & (np.arange(cut, len(is_sent)) < user_ends[log.users[cut:]]))
        is_sent[new_rows], clock[0] = True, log.times[rows[chunk[-1]]] / 1000
        if len(new_rows):
            model.send_events(log.events.take(new_rows))
        for mode, request_items in MODES.items():
            responses = [
                request_items(
                    model, user_ids[query], item_ids[previous_items[query]], str(log.items[rows[query]] % GROUP_COUNT)
                ).items
                for query in chunk[:: 1 if mode == "plain" else PLAIN_QUERIES_PER_OTHER]
            ]
            results[mode].append(pa.array([(items + [None] * 200)[:200] for items in responses], pa.list_(pa.string())))
    numbers = {
        mode: pc.index_in(pa.concat_arrays(parts).flatten(), log.item_ids.cast(pa.string())).fill_null(-2).to_numpy()
        for mode, parts in results.items()
    }
    return {mode: items.reshape(-1, 200) for mode, items in numbers.items()}


def score_results(log, cut, rows, results):
    """Return each metric's terms, whose sum is compared between variants."""
    degrees = np.bincount(log.items[:cut][log.is_first[:cut]], minlength=len(log.item_ids))
    order, is_tail = np.argsort(degrees, kind="stable"), np.zeros(len(degrees) + 1, bool)
    # Tail items are the least engaged ones of the graph, which together have a fifth of its engagements.
    is_tail[order[np.cumsum(degrees[order]) <= 0.2 * degrees.sum()]] = True
    is_tail[:-1] &= degrees > 0
    all_targets, terms = log.find_next_items(rows, TARGET_COUNT), {}
    for mode, items in results.items():
        targets = all_targets[:: 1 if mode == "plain" else PLAIN_QUERIES_PER_OTHER]
        for cutoff in 20, 200:
            hits = (items[:, :cutoff, None] == targets[:, None]).any(axis=1)
            terms[f"{mode}@{cutoff}"] = hits.sum(axis=1) / (targets >= 0).sum(axis=1)
        if mode == "plain":
            terms["tail@200"] = (hits & is_tail[targets]).sum(axis=1)
            terms["coverage"] = np.array([len(np.unique(items))])
    return terms


def derive_budget(manifest, entry_share):
    """Return the `replicated_memory` that keeps about `entry_share` of the entries of the unpruned `manifest`."""
    list_size = sum(file.size for file in manifest.common_files if "/item-lists/" in file.name)
    entry_size = list_size - lists.get_table_size(manifest.item_count, manifest.item_count)
    return compute_image_offsets(manifest.common_files)[-1] - round((1 - entry_share) * entry_size)


def measure_log(directory, name, variants, query_count):
    split = load_split(directory, name, query_count)
    log, all_rows = split.log, split.rows[~split.log.is_new_user[split.rows]]
    # The item queues of a log in random order would be noise.
    ranking, terms, shares = {"item_queue_weight": 0} if name in UNTIMED_LOGS else {}, defaultdict(list), {}
    for cut, rows in zip(split.cuts, np.split(all_rows, np.searchsorted(all_rows, split.cuts[1:])), strict=True):
        unpruned = None
        for variant in variants:
            index_bits, entry_share, floor_length = variant.split("/")
            lists.MIN_INDEX_BITS, item_lists.FLOOR_LENGTH = int(index_bits), int(floor_length)
            budget = derive_budget(unpruned, float(entry_share)) if float(entry_share) < 1 else None
            clock, config = [log.times[cut] / 1000], {"ranking": ranking, "serving": {"replicated_memory": budget}}
            model = Recommender.fit(log.events[:cut], config, clock=lambda clock=clock: clock[0], on_progress=None)
            if unpruned is None:
                unpruned = model.manifest
                ranking = unpruned.ranking.model_dump(exclude_none=True) | {"tune": False}
            shares[variant] = model.manifest.replicated_list_share
            terms[variant].append(score_results(log, cut, rows, replay_queries(model, clock, log, cut, rows)))
    return {
        variant: {"entry share": shares[variant]}
        | {metric: float(np.concatenate([part[metric] for part in parts]).mean()) for metric in parts[0]}
        for variant, parts in terms.items()
    }


def print_changes(results):
    """Print each variant's relative changes in percent, by log and metric."""
    baseline, *variants = next(iter(results.values()))
    tables = {name: pd.DataFrame(result) for name, result in results.items()}
    for variant in variants:
        changes = pd.DataFrame({name: 100 * (table[variant] / table[baseline] - 1) for name, table in tables.items()})
        print(
            f"\n{variant}\n{changes.assign(mean=changes.mean(axis=1), worst=changes.min(axis=1)).round(1).to_string()}"
        )


@click.command(help=__doc__)
@click.argument("dataset_directory", type=click.Path(path_type=Path))
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--log", "names", multiple=True, default=TIMED_LOGS + UNTIMED_LOGS, help="Results on disk are reused.")
@click.option("--variant", "variants", multiple=True, default=["24/1/1", "31/1/1", "31/0.2/1"])
@click.option("--queries", "query_count", default=40_000)
@click.option("--large-limits/--own-limits", default=True, help="The largest graphs' list lengths, or each log's own.")
def main(dataset_directory, output_directory, names, variants, query_count, large_limits):
    if large_limits:
        budgets.SMALL_SAMPLING, budgets.SMALL_LISTS = budgets.LARGE_SAMPLING, budgets.LARGE_LISTS
    output_directory.mkdir(parents=True, exist_ok=True)
    for name in names:
        if not (path := output_directory / f"{name}.json").exists():
            start_time = time.monotonic()
            path.write_text(json.dumps(measure_log(dataset_directory, name, variants, query_count)))
            click.echo(f"{name}: {time.monotonic() - start_time:.0f} s", err=True)
    print_changes({name: json.loads((output_directory / f"{name}.json").read_text()) for name in names})


if __name__ == "__main__":
    main()
