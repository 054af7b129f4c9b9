"""Measure the recall that is left when the event budget keeps a half or a quarter of a log's U-I pairs.

At each of two global time cuts, the targets are a user's next ten new items within the following tenth of the log. One
kind of query has only the user's history, and the other also has the user's first new items as seeds. The ranking is
tuned once per cut, on all events. "unseen" removes the seen items that the budget has evicted, and "served" doesn't.
"""

import json
import time
from bisect import bisect_left
from collections import defaultdict

import click
import numpy as np
import pandas as pd

from coengage import Recommender
from coengage.config.events import EventsConfig
from coengage.core.aggregates import MAX_LEVEL, RetentionRule
from coengage.events.schema import EVENT_SCHEMA, add_log_columns
from coengage.events.tables import read_event_table
from coengage.graph.aggregation import fold_pairs
from coengage.graph.event_sets import create_event_set
from coengage.graph.retention import compute_levels, find_limit, select_retained

QUERY_COUNT, TARGET_COUNT, MAX_SEED_COUNT = 4000, 10, 20


def find_event_budget(train, now_ms, pair_share):
    def count_pairs(event_budget):
        retained = select_retained(events, rule, find_limit(level_counts, event_budget), config.weights)
        return len(fold_pairs(retained, config.weights, {}).histories.items)

    config, events = EventsConfig(), create_event_set(add_log_columns(read_event_table(train), 0, now_ms))
    rule = RetentionRule(now_ms, config.lifetimes)
    level_counts = np.bincount(compute_levels(events, rule)[0], minlength=MAX_LEVEL + 1)
    budgets, pair_count = np.linspace(1, len(train), 512).astype(int).tolist(), count_pairs(len(train))
    event_budget = budgets[bisect_left(budgets, pair_share * pair_count, key=count_pairs)]
    return event_budget, count_pairs(event_budget) / pair_count


def create_queries(train, test):
    """Return two lists of (user, seeds, seen items, targets)."""
    seen_items = train[train.user_id.isin(test.user_id)].groupby("user_id").item_id.agg(set).to_dict()
    first_times = defaultdict(dict)
    for user, item, timestamp in test[["user_id", "item_id", "timestamp"]].itertuples(index=False):
        if item not in seen_items.get(user, ()):
            first_times[user].setdefault(item, timestamp)
    returning, in_session = [], []
    for user in np.random.default_rng(0).permutation(list(first_times)).tolist():
        items, times = map(list, zip(*first_times[user].items(), strict=True))
        if seen := seen_items.get(user, set()):
            returning.append((user, None, seen, items[:TARGET_COUNT]))
        if (start := times.count(times[0])) < len(items):
            in_session.append((user, items[:start][:MAX_SEED_COUNT], seen, items[start:][:TARGET_COUNT]))
    return returning[:QUERY_COUNT], in_session[:QUERY_COUNT]


def measure_recalls(recommender, queries):
    recalls = []
    for user, seeds, seen, targets in queries:
        served = recommender.recommend(user, min(200 + len(seen), 1000), seed_items=seeds).items
        lists = [item for item in served if item not in seen], served
        recalls.append([len({*targets} & {*items[:count]}) / len(targets) for items in lists for count in (20, 200)])
    return np.mean(recalls, axis=0)


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True))
def main(path):
    log = read_event_table(pd.read_parquet(path).filter(EVENT_SCHEMA.names)).to_pandas().drop_duplicates()
    log = log.astype({"user_id": object, "item_id": object})
    log, results = log.sample(frac=1, random_state=0).sort_values("timestamp", kind="stable"), defaultdict(list)
    for cut_share in 0.8, 0.9:
        cut_time, end_time = log.timestamp.quantile([cut_share, cut_share + 0.1]).astype(int)
        train, now_ms = log[log.timestamp < cut_time], int(1000 * time.time())
        query_lists = create_queries(train, log[log.timestamp.between(cut_time, end_time)])
        train = train.assign(timestamp=train.timestamp + now_ms - cut_time)
        recommender, actual_share = Recommender.fit(train), 1
        ranking = recommender.manifest.ranking.model_dump() | {"tune": False}
        for pair_share in 1, 0.5, 0.25:
            if pair_share < 1:
                event_budget, actual_share = find_event_budget(train, now_ms, pair_share)
                recommender = Recommender.fit(train, {"ranking": ranking, "build": {"event_budget": event_budget}})
            results[pair_share] += [[actual_share, *measure_recalls(recommender, queries)] for queries in query_lists]
    for rows in results.values():
        names = "pair_share", "unseen@20", "unseen@200", "served@20", "served@200"
        print(json.dumps(dict(zip(names, np.mean(rows, axis=0).round(4).tolist(), strict=True))))


if __name__ == "__main__":
    main()
