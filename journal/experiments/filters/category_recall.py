"""Recall@20 with a filter on the next item's category. Usage: category_recall.py EVENTS ITEMS CATEGORY_COLUMN"""

import sys

import numpy as np
import pyarrow.parquet as pq

from coengage import Recommender
from coengage.config import Config
from coengage.evaluation.replay import create_replay_split
from coengage.events.read_options import ReadOptions
from coengage.events.tables import read_event_table

HALF_LIVES_MS = 86_400_000 * np.array([1, 4, 16, 64])

events_path, items_path, column = sys.argv[1:]
events = read_event_table(events_path, ReadOptions(), event_types=Config().events.weights)
log, (cut,), rows = create_replay_split(events, 0.9, 1, 4000)
items = pq.read_table(items_path, columns=["item_id", column]).drop_null()
categories = dict(zip(*(values.cast("string").to_pylist() for values in items.columns), strict=True))
item_ids = log.item_ids.to_pylist()
item_categories = np.array([hash(categories.get(item_id)) for item_id in item_ids])
now_ms, sent_count, counted_count = log.times[cut], cut, 0
recommender = Recommender.fit(log.events[:cut], items=items, clock=lambda: now_ms / 1000, on_progress=None)
popularity, hits = np.zeros((len(item_ids), len(HALF_LIVES_MS))), []
rows = rows[~log.is_new_user[rows]]
for row, end in zip(rows, log.count_earlier_events(rows), strict=True):
    now_ms, item, user_id = log.times[row], log.items[row], log.events["user_id"][row].as_py()
    if end > sent_count:
        recommender.send_events(log.events[sent_count:end])
    added = slice(counted_count, end)
    weights = log.is_first[added, None] * 2 ** ((log.times[added, None] - log.times[cut]) / HALF_LIVES_MS)
    np.add.at(popularity, log.items[added], weights)
    sent_count = counted_count = end
    if category := categories.get(item_ids[item]):
        is_eligible = item_categories == item_categories[item]
        is_eligible[log.items[:end][log.users[:end] == log.users[row]]] = False
        filtered = recommender.recommend(user_id, 20, filter={column: category}).items
        afterwards = [
            other for other in recommender.recommend(user_id, 1000).items if categories.get(other) == category
        ]
        is_popular = (popularity[item] > 0) & ((popularity[is_eligible] > popularity[item]).sum(axis=0) < 20)
        hits.append([item_ids[item] in filtered, item_ids[item] in afterwards[:20], *is_popular])
print("filter, filtering afterwards, popularity by half-life:", (100 * np.mean(hits, axis=0)).round(1))
