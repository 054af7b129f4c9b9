"""Searches the unset parameters of the graph and its seeds, on held-out items.

See journal/decisions/ranking/self-tuning.md.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import chain
from operator import itemgetter
from typing import Any

from coengage.build.executor import Executor
from coengage.build.tuning.trials import SampleSummary, TrialInputs, finalize_ranking, score_rankings
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference

Grids = Mapping[str, Sequence[Any]]

# The first values are the lower bounds that keep popularity correction and U2U2I on. PageRank is not tuned.
_GRIDS: Grids = {
    "popularity_exponent": (0.05, 0.1, 0.2, 0.25, 0.3, 0.35, 0.4, 0.5, 0.6),
    "user_exponent": (0.5, 0.75, 1.0, 1.5),
    "edge_exponent": (0.75, 1.0, 1.4, 2.0),
    "cluster_weight": (0.05, 0.15, 0.3, 0.6, 1.2),
    "popular_weight": (0.0, 0.05, 0.15, 0.4),  # Short histories without their held-out items overrate it.
    "entry_budget": (1024, 2048, 4096, 8192, 16384),
}
_TIME_GRIDS: Grids = {
    "proximity_exponent": (0.0, 0.25, 0.5, 1.0),
    "backward_weight": (0.07, 0.2, 0.5, 1.0),
    "seed_recency_exponent": (0.0, 0.25, 0.5, 1.0, 1.5),
    "seed_rank_limit": (8, 16, 32, 64, 256),
}
# Recommended items gain co-engagements with everything, so such a log needs a stronger correction.
_FEEDBACK_POPULARITY_EXPONENTS = 0.4, 0.5, 0.6
_HALF_LIVES_PER_SPAN = 1 / 1024, 1 / 256, 1 / 64, 1 / 16, 1 / 4
_JOIN_PARAMETERS = {"popularity_exponent", "user_exponent", "proximity_exponent", "backward_weight", "half_life"}
_MAX_SMALL_EVENT_COUNT = 300_000
_ROUND_COUNT, _SMALL_ROUND_COUNT = 3, 8
_MIN_GAIN = 0.001


def search_grids(
    start: RankingConfig,
    grids: Grids,
    score: Callable[[int, Sequence[RankingConfig]], Mapping[RankingConfig, float]],
    round_count: int,
) -> list[RankingConfig]:
    """Return the best ranking found, and the last round's combined move if that has no score yet.

    A round scores the adjacent values of all parameters, and moves all improving parameters at once. A parameter
    that has just moved also tries two steps in that direction.
    """
    scores: dict[RankingConfig, float] = {}
    center, visited, directions = start, set(), dict.fromkeys(grids, 0)
    for round_number in range(1, round_count + 1):
        visited.add(center)
        neighbors = {name: _list_neighbors(center, name, grid, directions[name]) for name, grid in grids.items()}
        rankings = dict.fromkeys(ranking for group in neighbors.values() for ranking in group if ranking not in scores)
        scores |= score(round_number, list(rankings))
        best = max(scores, key=scores.__getitem__)
        moves = {name: max(group, key=scores.__getitem__) for name, group in neighbors.items()}
        update = {
            name: getattr(move, name) for name, move in moves.items() if scores[move] > scores[center] + _MIN_GAIN
        }
        directions = {name: neighbors[name][move] * (name in update) for name, move in moves.items()}
        # Simultaneous moves can overshoot. The search then resumes from the best ranking so far.
        center = center.model_copy(update=update)
        if center in visited or best not in moves.values():
            center = best
        if center in visited:
            break
    if scores[best] <= scores[start] + _MIN_GAIN:
        return [start]
    return [best] if center in scores else [best, center]


def _list_neighbors(center: RankingConfig, name: str, grid: Sequence[Any], direction: int) -> dict[RankingConfig, int]:
    """Return `center` and its neighbors along parameter `name`, each with its direction: -1, 0 or 1."""
    index = grid.index(getattr(center, name))
    return {
        center.model_copy(update={name: grid[index + step]}): sign
        for step, sign in ((0, 0), (-1, -1), (1, 1), (2 * direction, direction))
        if 0 <= index + step < len(grid)
    }


def _run_trials(
    executor: Executor, file: FileReference, thread_count: int, round_number: int, rankings: Sequence[RankingConfig]
) -> dict[RankingConfig, float]:
    groups = defaultdict(list)
    for ranking in rankings:
        groups[ranking.model_dump_json(include=_JOIN_PARAMETERS)].append(ranking)
    inputs = TrialInputs(file, list(groups.values()), thread_count)
    results = executor.run_stage(f"tune-{round_number}", score_rankings, inputs, len(groups))
    return dict(zip(chain(*inputs.groups), chain(*results), strict=True))


def tune_on_holdout(
    executor: Executor, sample: SampleSummary, ranking: RankingConfig, event_count: int
) -> RankingConfig:
    properties, file, thread_count = sample
    if file is None:
        return ranking
    round_count = _SMALL_ROUND_COUNT if event_count <= _MAX_SMALL_EVENT_COUNT else _ROUND_COUNT
    grids = dict(_GRIDS)
    if properties.time_span:
        half_lives = [max(round(properties.time_span * share), 1) for share in _HALF_LIVES_PER_SPAN]
        grids |= {**_TIME_GRIDS, "half_life": (*half_lives, None)}
    if properties.feedback_start_ms and "popularity_exponent" not in ranking.model_fields_set:
        ranking = ranking.model_copy(update={"popularity_exponent": _FEEDBACK_POPULARITY_EXPONENTS[0]})
        grids["popularity_exponent"] = _FEEDBACK_POPULARITY_EXPONENTS
    if free_grids := {name: grid for name, grid in grids.items() if name not in ranking.model_fields_set}:
        rankings = search_grids(ranking, free_grids, partial(_run_trials, executor, file, thread_count), round_count)
        inputs = TrialInputs(file, [[candidate] for candidate in rankings], thread_count)
        results = executor.run_stage("tune-final", finalize_ranking, inputs, len(rankings))
        _, ranking = max(results, key=itemgetter(0))
    executor.store.delete_files([file])
    return ranking
