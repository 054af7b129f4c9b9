"""Offline evaluation protocols: a fixed split, and a time-ordered replay of one log."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError
from coengage.core.ranking_metrics import CUTOFFS, ItemLists, compute_head_share, find_hits
from coengage.core.rows import compute_offsets

CANDIDATE_COUNT = max(CUTOFFS)

Metrics = dict[str, float | None]


class Ranker(Protocol):
    def apply_events(self, events: pa.Table, now_ms: int) -> None:
        """Receive live events in EVENT_SCHEMA."""

    def rank_items(self, user_ids: pa.Array, now_ms: int) -> Mapping[str, pa.ListArray]:
        """Return each user's unseen item IDs, best first, under the name of each method."""


class Step(NamedTuple):
    """Rankers receive `live_events`, and then predict the items in `test_events` that are new to their user."""

    now_ms: int
    live_events: pa.Table
    test_events: pa.Table


class Split(NamedTuple):
    train: pa.Table
    steps: Sequence[Step]


class Report(NamedTuple):
    query_count: int
    head_engagement_share: float
    new_item_share: float  # Of the relevant items.
    methods: dict[str, Metrics]


def create_fixed_split(train: pa.Table, test: pa.Table) -> Split:
    return Split(train, [Step(pc.max(train["timestamp"]).as_py() or 0, train[:0], test)])


def create_replay_split(events: pa.Table, train_share: float, step_count: int) -> Split:
    """Cut the log after `train_share` of its events, and divide the rest into steps. Equal times stay together."""
    events = events.sort_by("timestamp")
    times = events["timestamp"].to_numpy()
    rows = np.linspace(len(times) * train_share, len(times), step_count, endpoint=False).astype(np.int64)
    starts = np.unique(np.searchsorted(times, times[rows[rows < len(times)]])).tolist()
    if not starts or starts[0] == 0:
        raise InvalidInputError("a replay needs timestamps that separate the first events from the last")
    parts = [events[:0], *(events[start:end] for start, end in pairwise([*starts, len(times)]))]
    steps = [Step(int(times[start]), *pair) for start, pair in zip(starts, pairwise(parts), strict=True)]
    return Split(events[: starts[0]], steps)


def _encode_pairs(tables: Sequence[pa.Table]) -> tuple[pa.Array, pa.Array, list[NDArray[np.int64]]]:
    """Return the user IDs, the item IDs in order of appearance, and each table's sorted `user << 32 | item`."""
    events = pa.concat_tables(tables)
    users, items = (events[name].combine_chunks().dictionary_encode() for name in ("user_id", "item_id"))
    keys = users.indices.to_numpy().astype(np.int64) << 32 | items.indices.to_numpy()
    offsets = compute_offsets([len(table) for table in tables])
    return users.dictionary, items.dictionary, [np.unique(keys[start:end]) for start, end in pairwise(offsets)]


def _measure_method(candidates: ItemLists, relevant: ItemLists, degrees: NDArray[np.int64]) -> Metrics:
    train_item_count = len(degrees)
    hits = find_hits(candidates, relevant)
    is_new = relevant.items >= train_item_count
    new_hits = find_hits(candidates, ItemLists(compute_offsets(is_new)[relevant.offsets], relevant.items[is_new]))
    candidate_counts = np.bincount(candidates.items, minlength=train_item_count)
    return {
        **{f"recall@{cutoff}": hits.compute_recall(cutoff) for cutoff in CUTOFFS},
        **{f"ndcg@{cutoff}": hits.compute_ndcg(cutoff) for cutoff in CUTOFFS},
        "coverage": float(np.mean(candidate_counts[:train_item_count] > 0)),
        "head_share": compute_head_share(candidates.items, degrees),
        "new_item_recall": new_hits.compute_recall(CANDIDATE_COUNT) if is_new.any() else None,
    }


def evaluate_rankers(split: Split, rankers: Sequence[Ranker], max_query_count: int) -> Report:
    """Evaluate rankers that were fitted on `split.train`, on a random sample if there are more queries."""
    test_tables = [step.test_events for step in split.steps]
    user_ids, item_ids, (seen_pairs, *test_pairs) = _encode_pairs([split.train, *test_tables])
    degrees = np.bincount(seen_pairs.astype(np.uint32))
    head_engagement_share = compute_head_share(seen_pairs.astype(np.uint32), degrees)
    generator = np.random.default_rng(0)
    results, relevant_counts, relevant_items = defaultdict(list), [], []
    for step, pairs in zip(split.steps, test_pairs, strict=True):
        new_pairs = pairs[np.searchsorted(seen_pairs, pairs) == np.searchsorted(seen_pairs, pairs, "right")]
        seen_pairs = np.insert(seen_pairs, np.searchsorted(seen_pairs, new_pairs), new_pairs)
        sampled_users = generator.permutation(np.unique(new_pairs >> 32))[: -(-max_query_count // len(split.steps))]
        new_pairs = new_pairs[np.isin(new_pairs >> 32, sampled_users)]
        users, counts = np.unique(new_pairs >> 32, return_counts=True)
        relevant_counts.append(counts)
        relevant_items.append(new_pairs.astype(np.uint32))
        for ranker in rankers:
            ranker.apply_events(step.live_events, step.now_ms)
            for name, lists in ranker.rank_items(user_ids.take(users), step.now_ms).items() if len(users) else ():
                results[name].append(lists)
    relevant = ItemLists(compute_offsets(np.concatenate(relevant_counts)), np.concatenate(relevant_items))
    if not len(degrees) or not len(relevant.items):
        raise InvalidInputError("evaluation needs training events, and test events with items that are new to the user")

    methods = {}
    for name, parts in results.items():
        lists = pa.concat_arrays(parts)
        candidates = ItemLists(lists.offsets.to_numpy(), pc.index_in(lists.values, item_ids).to_numpy())
        methods[name] = _measure_method(candidates, relevant, degrees)
    return Report(
        len(relevant.offsets) - 1, head_engagement_share, float(np.mean(relevant.items >= len(degrees))), methods
    )
