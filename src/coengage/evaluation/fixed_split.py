"""Evaluation on a fixed split: each test user is one query, without live events."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.errors import InvalidInputError
from coengage.core.ranking_metrics import ItemLists, compute_head_share
from coengage.core.rows import compute_offsets
from coengage.evaluation.metrics import Metrics, measure_method
from coengage.events.schema import concatenate_events


class Ranker(Protocol):
    def rank_items(self, user_ids: pa.Array) -> Mapping[str, pa.ListArray]:
        """Return each user's unseen item IDs, best first, under the name of each method."""


class Split(NamedTuple):
    train: pa.Table
    test: pa.Table


class Report(NamedTuple):
    query_count: int
    head_engagement_share: float
    new_item_share: float  # Of the relevant items.
    methods: dict[str, Metrics]


def evaluate_rankers(split: Split, rankers: Sequence[Ranker], max_query_count: int) -> Report:
    """Evaluate rankers that were fitted on `split.train`, on a random sample if there are more queries."""
    events = concatenate_events(split)
    users, items = (events[name].combine_chunks().dictionary_encode() for name in ("user_id", "item_id"))
    pairs = users.indices.to_numpy().astype(np.int64) << 32 | items.indices.to_numpy()
    seen_pairs = np.unique(pairs[: len(split.train)])
    new_pairs = np.setdiff1d(pairs[len(split.train) :], seen_pairs)
    if not len(seen_pairs) or not len(new_pairs):
        raise InvalidInputError("evaluation needs training events, and test events with items that are new to the user")
    sampled_users = np.random.default_rng(0).permutation(np.unique(new_pairs >> 32))[:max_query_count]
    new_pairs = new_pairs[np.isin(new_pairs >> 32, sampled_users)]
    query_users, counts = np.unique(new_pairs >> 32, return_counts=True)
    relevant, seen_items = ItemLists(compute_offsets(counts), new_pairs.astype(np.uint32)), seen_pairs.astype(np.uint32)
    degrees, methods = np.bincount(seen_items), {}
    for ranker in rankers:
        for name, lists in ranker.rank_items(users.dictionary.take(query_users)).items():
            candidates = ItemLists(lists.offsets.to_numpy(), pc.index_in(lists.values, items.dictionary).to_numpy())
            methods[name] = measure_method(candidates, relevant, degrees)
    new_item_share = float(np.mean(relevant.items >= len(degrees)))
    return Report(len(query_users), compute_head_share(seen_items, degrees), new_item_share, methods)
