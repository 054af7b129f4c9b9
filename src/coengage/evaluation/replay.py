"""Evaluation on a replay: after a global time cut, each query predicts the next event of its user."""

import math
import tempfile
from collections import defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.local_build import build_locally
from coengage.config import Config
from coengage.config.base import parse_duration
from coengage.core.errors import InvalidInputError
from coengage.core.manifest import Manifest
from coengage.core.ranking_metrics import CUTOFFS, ItemLists, compute_head_share
from coengage.core.rows import compute_offsets
from coengage.evaluation.baselines import Baselines
from coengage.evaluation.metrics import CANDIDATE_COUNT, Metrics, measure_method
from coengage.evaluation.rankers import FUSED
from coengage.events.replay_log import NO_ITEM, Indexes, ReplayLog, create_replay_log
from coengage.retrieval.replay import Replay, Variant

_HALF_LIVES = "15m", "4h", "1d", "4d", "16d"
_KNOWN_USERS_PER_NEW_USER = 10  # The ratio of the limits on their queries.

Results = dict[str, Indexes]  # By method: each query's items, padded with NO_ITEM.


class ReplaySplit(NamedTuple):
    log: ReplayLog
    cuts: list[int]  # The event count of each build.
    rows: Indexes  # Of the queries' events.


class Difference(NamedTuple):
    """A method's recall less that of FUSED on the same queries, with its 95% confidence interval."""

    mean: float
    low: float
    high: float


class ReplayReport(NamedTuple):
    """A new user has no earlier event. Fields without `new_user` describe the other users' queries."""

    query_count: int
    head_engagement_share: float
    new_item_share: float  # Of the predicted items, those that the first build lacks.
    methods: dict[str, Metrics]
    differences: dict[str, dict[str, Difference]]
    new_user_query_count: int
    new_user_methods: dict[str, Metrics]


def create_replay_split(events: pa.Table, train_share: float, build_count: int, max_query_count: int) -> ReplaySplit:
    """Cut the log after `train_share` of its events, and spread the builds over the rest. Equal times stay together."""
    log = create_replay_log(events)
    end = len(log.times)
    cut_rows = np.linspace(end * train_share, end, build_count, endpoint=False).astype(np.int64)
    cuts = np.unique(log.count_earlier_events(cut_rows[cut_rows < end])).tolist()
    if not cuts or cuts[0] == 0:
        raise InvalidInputError("a replay needs timestamps that separate the first events from the last")
    rows = log.sample_queries(cuts[0], end, max_query_count, max_query_count // _KNOWN_USERS_PER_NEW_USER)
    if log.is_new_user[rows].all():
        raise InvalidInputError("a replay needs a user who returns after the first events, and engages with a new item")
    return ReplaySplit(log, cuts, rows)


def replay_engine(
    split: ReplaySplit, config: Config, sources: Mapping[str, int], on_build: Callable[[int], object] = lambda _: None
) -> tuple[Results, Manifest]:
    """Return the results of each mask of `sources`, and the last manifest. All builds keep the first one's ranking.

    `on_build` receives the event count of each build before it starts.
    """
    log, parts = split.log, defaultdict(list)
    for cut, rows in zip(split.cuts, np.split(split.rows, np.searchsorted(split.rows, split.cuts[1:])), strict=True):
        on_build(cut)
        with tempfile.TemporaryDirectory(prefix="coengage-") as directory:
            manifest = build_locally(log.events[:cut], config, Path(directory), cut_time_ms=int(log.times[cut]))
            replay = Replay(log, cut, manifest, Path(directory), config.serving.pool_window)
            variants = [Variant(manifest.ranking, mask) for mask in sources.values()]
            for name, result in zip(sources, replay.rank_queries(rows, variants, CANDIDATE_COUNT), strict=True):
                parts[name].append(result.items)
        config = config.model_copy(update={"ranking": manifest.ranking.model_copy(update={"tune": False})})
    return {name: np.concatenate(items) for name, items in parts.items()}, manifest


def replay_baselines(split: ReplaySplit) -> Results:
    """Decayed popularity gets the half-life with the best recall on these queries, which favors the baseline."""
    baselines, targets = Baselines(split.log, split.rows), split.log.items[split.rows, None]
    decayed = max(
        (baselines.rank_by_popularity(1000 * parse_duration(half_life)) for half_life in _HALF_LIVES),
        key=lambda items: math.prod(np.count_nonzero(items[:, :cutoff] == targets) for cutoff in CUTOFFS),
    )
    return {
        "popularity": baselines.rank_by_popularity(math.inf),
        "decayed_popularity": decayed,
        "covisitation": baselines.rank_by_covisitation(decayed),
    }


def estimate_difference(differences: Indexes, users: Indexes) -> Difference:
    """Return the mean of the queries' `differences`. The interval treats users, not queries, as independent."""
    mean = float(differences.mean())
    radius = 1.96 * float(np.linalg.norm(np.bincount(users, differences - mean))) / len(differences)
    return Difference(mean, mean - radius, mean + radius)


def summarize_replay(split: ReplaySplit, results: Results) -> ReplayReport:
    log, cut = split.log, split.cuts[0]
    train_items, targets = log.items[:cut][log.is_first[:cut]], log.items[split.rows]
    degrees, is_known = np.bincount(train_items), ~log.is_new_user[split.rows]

    def measure_methods(is_selected: NDArray[np.bool_]) -> dict[str, Metrics]:
        relevant, methods = ItemLists(np.arange(is_selected.sum() + 1), targets[is_selected]), {}
        for name, all_items in results.items() if is_selected.any() else ():
            items = all_items[is_selected]
            candidates = ItemLists(compute_offsets((items != NO_ITEM).sum(axis=1)), items[items != NO_ITEM])
            methods[name] = measure_method(candidates, relevant, degrees)
        return methods

    def compare_recall(name: str, cutoff: int) -> Difference:
        own_hits, fused_hits = ((results[key][:, :cutoff] == targets[:, None]).sum(axis=1) for key in (name, FUSED))
        return estimate_difference((own_hits - fused_hits)[is_known], log.users[split.rows[is_known]])

    return ReplayReport(
        query_count=int(is_known.sum()),
        head_engagement_share=compute_head_share(train_items, degrees),
        new_item_share=float(np.mean(targets[is_known] >= len(degrees))),
        methods=measure_methods(is_known),
        differences={
            name: {f"recall@{cutoff}": compare_recall(name, cutoff) for cutoff in CUTOFFS}
            for name in results
            if name != FUSED
        },
        new_user_query_count=int((~is_known).sum()),
        new_user_methods=measure_methods(~is_known),
    )
