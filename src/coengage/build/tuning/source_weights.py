"""Chooses the weights of the live sources from one replay, in which each source also answers alone."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.build.tuning.trials import CUTOFF_WEIGHTS
from coengage.config.fusion import CANDIDATE_COUNT
from coengage.config.ranking import RankingConfig
from coengage.events.replay_log import NO_ITEM, Indexes
from coengage.live.counters import SCALE_COUNT
from coengage.retrieval.replay import Replay, Variant
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I

TARGET_COUNT = 5
_DOMINANT_WEIGHT = 1e6
_ITERATION_COUNT = 60
_SEED_AGE_EXPONENTS = 0.0, 0.25, 0.6
# Lower bounds keep every live source on, so that it can show what the replay lacked, such as a sudden trend.
_MIN_WEIGHTS = np.array([0.05, 0.03, 0.0, 0.0, 0.0])  # Of the item queues, and of each half-life.
_MAX_WEIGHT = 30.0
_GRAPH_PREFERENCE = 1.4  # The likelihood is decided at the first ranks. At rank 200, the graph's sources deserve more.
_MIN_SCALE_RATIO = 0.2  # Of a half-life's weight to the next shorter one's. The longer one orders the end of the list.
_MIN_SINGLE_USER_GAIN = 0.01  # Share of the targets that only a trending list with `trending_min_users = 1` has.


def label_items(items: NDArray[np.int32], targets: Indexes) -> NDArray[np.float32]:
    """Return the weight of each result. A query's next item has half of it, and all its `targets` share the rest."""
    weights = (targets != NO_ITEM) / (2 * (targets != NO_ITEM).sum(axis=1, keepdims=True))
    weights[:, 0] += 0.5
    labels = np.zeros(items.shape, np.float32)
    for column in range(targets.shape[1]):
        queries, ranks = np.nonzero(items == targets[:, column, None])
        labels[queries, ranks] += weights[queries, column]
    return labels


def score_labels(labels: NDArray[np.float32]) -> float:
    """Return the weighted log recall of results in rank order."""
    return sum(weight * np.log(labels[:, :cutoff].sum() + 1) for cutoff, weight in CUTOFF_WEIGHTS.items())


def fit_mixture(target_scores: NDArray[np.float64], total_scores: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the source weights that maximize the targets' share of the summed scores, in the geometric mean.

    Both arguments are by target and source: the target's score, and the sum of all scores of its query.
    """
    weights, is_found = np.ones(target_scores.shape[1]), target_scores.any(axis=1)
    target_scores, total_scores = target_scores[is_found], total_scores[is_found]
    for _ in range(_ITERATION_COUNT):
        target_counts = weights * (1 / (target_scores @ weights) @ target_scores)
        weights = (target_counts + 0.1) / (1 / (total_scores @ weights) @ total_scores + 1 / weights.sum())
    return weights


def choose_live_parameters(replay: Replay, rows: Indexes, ranking: RankingConfig) -> dict[str, Any]:
    """Return values for `ranking` that suit the queries `rows`. The graph's sources keep their relative weights."""

    def change(sources: int, **values: Any) -> Variant:
        defaults = {"head_limit": 1.0, "soft_head_limit": 1.0, "trending_shares": (1, 0, 0, 0)}
        return Variant(ranking.model_copy(update=defaults | values), sources)

    graph_only = {"item_queue_weight": 0, "pool_weight": 0, "trending_weight": 0}
    trending_only = {"trending_weight": _DOMINANT_WEIGHT, "popular_weight": 0}
    variants = [
        *(change(U2I2I | U2U2I | FALLBACK, seed_age_exponent=value, **graph_only) for value in _SEED_AGE_EXPONENTS),
        change(U2I2I, item_queue_weight=_DOMINANT_WEIGHT, entry_budget=256),
        *(change(FALLBACK, trending_shares=row, trending_min_users=1, **trending_only) for row in np.eye(SCALE_COUNT)),
    ]
    targets = replay.log.find_next_items(rows, TARGET_COUNT)
    results = replay.rank_queries(rows, variants, CANDIDATE_COUNT)
    graph_results, live_results = results[: len(_SEED_AGE_EXPONENTS)], results[len(_SEED_AGE_EXPONENTS) :]
    best = np.argmax([score_labels(label_items(result.items, targets)) for result in graph_results])

    target_scores, total_scores = [], []
    for items, scores, *_ in (graph_results[best], *live_results):
        scores = np.where(scores > 1, scores / 1e6, 0)  # The lowest score marks what only fills a response.
        target_scores.append((scores * (items == targets[:, :1])).sum(axis=1, dtype=np.float64))
        total_scores.append(scores.sum(axis=1, dtype=np.float64))
    graph_share, *shares = fit_mixture(np.transpose(target_scores), np.transpose(total_scores))
    graph_weight = 1 + ranking.cluster_weight + ranking.popular_weight
    unit = max(_GRAPH_PREFERENCE * graph_share / graph_weight, max(shares) / _MAX_WEIGHT)
    weights = np.maximum(np.divide(shares, unit), _MIN_WEIGHTS)
    for scale in range(1, SCALE_COUNT):
        weights[1 + scale] = max(weights[1 + scale], _MIN_SCALE_RATIO * weights[scale])
    queue_weight, *trending_weights = weights.round(3).tolist()

    is_trending = np.any(target_scores[-SCALE_COUNT:], axis=0)
    single_user_gain = np.mean(is_trending & (replay.log.count_earlier_users(rows) == 1))
    return {
        "seed_age_exponent": _SEED_AGE_EXPONENTS[best],
        "item_queue_weight": queue_weight,
        "trending_weight": round(sum(trending_weights), 3),
        "trending_shares": tuple(round(weight / sum(trending_weights), 4) for weight in trending_weights),
        "trending_min_users": 1 if single_user_gain > _MIN_SINGLE_USER_GAIN else ranking.trending_min_users,
    }
