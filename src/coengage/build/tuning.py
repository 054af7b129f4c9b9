"""Chooses the ranking parameters that the configuration leaves unset. See journal/self-tuning.md."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

from coengage.build.executor import Executor
from coengage.build.tuning_sample import MAX_SAMPLE_EVENTS, write_validation_sample
from coengage.build.tuning_trials import TrialInputs, limit_head_items, score_rankings, write_sample_codes
from coengage.core.config import Config
from coengage.core.config.ranking import RankingConfig
from coengage.core.events import EventSource
from coengage.core.files import FileReference
from coengage.core.slots import SLOT_COUNT

Grids = Mapping[str, Sequence[Any]]

# The first values are the lower bounds that keep popularity correction and U2U2I on. PageRank is not tuned.
_GRIDS: Grids = {
    "popularity_exponent": (0.05, 0.1, 0.2, 0.25, 0.3, 0.35, 0.4, 0.5, 0.6),
    "user_exponent": (0.5, 0.75, 1.0, 1.5),
    "edge_exponent": (0.75, 1.0, 1.4, 2.0),
    "cluster_weight": (0.05, 0.15, 0.3, 0.6, 1.2),
    "popular_weight": (0.0, 0.05, 0.15, 0.4, 1.0),
    "entry_budget": (1024, 2048, 4096, 8192, 16384),
}
_TIME_GRIDS: Grids = {
    "proximity_exponent": (0.0, 0.25, 0.5, 1.0),
    "backward_weight": (0.2, 0.5, 1.0),
    "seed_recency_exponent": (0.0, 0.25, 0.5, 1.0, 1.5),
    "seed_rank_limit": (8, 16, 32, 64, 256),
}
_HALF_LIVES_PER_SPAN = 1 / 1024, 1 / 256, 1 / 64, 1 / 16, 1 / 4
_REQUEST_PARAMETERS = {"cluster_weight", "popular_weight", "entry_budget", "seed_recency_exponent", "seed_rank_limit"}
_MIN_EVENT_COUNT = 30_000
_MAX_CHEAP_EVENT_COUNT = 300_000  # Up to here, the search gets twice the rounds.
_ROUND_COUNT = 4
_MIN_GAIN = 0.001


def search_grids(
    start: RankingConfig,
    grids: Grids,
    score: Callable[[int, Sequence[RankingConfig]], Mapping[RankingConfig, float]],
    round_count: int,
) -> RankingConfig:
    """Return the best ranking found. A round scores the nearby values of all parameters, and moves them all at once."""
    scores: dict[RankingConfig, float] = {}
    center, visited = start, set()
    for round_number in range(1, round_count + 1):
        visited.add(center)
        neighbors = {}
        for name, grid in grids.items():
            position = grid.index(getattr(center, name))
            radius = 2 if round_number <= 2 else 1
            values = grid[max(position - radius, 0) : position + radius + 1]
            neighbors[name] = [center.model_copy(update={name: value}) for value in values]
        rankings = dict.fromkeys(ranking for group in neighbors.values() for ranking in group if ranking not in scores)
        scores |= score(round_number, list(rankings))
        best = max(scores, key=scores.__getitem__)
        moves = {name: max(group, key=scores.__getitem__) for name, group in neighbors.items()}
        update = {
            name: getattr(move, name) for name, move in moves.items() if scores[move] > scores[center] + _MIN_GAIN
        }
        # Simultaneous moves can overshoot. The search then resumes from the best ranking so far.
        center = center.model_copy(update=update)
        if center in visited or best not in moves.values():
            center = best
        if center in visited:
            break
    return best if scores[best] > scores[start] + _MIN_GAIN else start


def _run_trials(
    executor: Executor,
    sample: FileReference,
    codes: FileReference,
    round_number: int,
    rankings: Sequence[RankingConfig],
) -> dict[RankingConfig, float]:
    groups = defaultdict(list)
    for ranking in rankings:
        groups[ranking.model_dump_json(exclude=_REQUEST_PARAMETERS)].append(ranking)
    inputs = TrialInputs(sample, codes, list(groups.values()))
    results = executor.run_stage(f"tune-{round_number}", score_rankings, inputs, len(groups))
    return {
        ranking: score
        for group, scores in zip(inputs.groups, results, strict=True)
        for ranking, score in zip(group, scores, strict=True)
    }


def tune_ranking(executor: Executor, source: EventSource, config: Config) -> RankingConfig:
    ranking = config.ranking
    if not ranking.tune or not _MIN_EVENT_COUNT <= source.row_count <= SLOT_COUNT * MAX_SAMPLE_EVENTS:
        return ranking
    [sample] = executor.run_stage("tune-sample", write_validation_sample, (source, config), 1)
    if sample is None:
        return ranking
    half_lives = *(max(round(sample.time_span * share), 1) for share in _HALF_LIVES_PER_SPAN), None
    grids = {**_GRIDS, **_TIME_GRIDS, "half_life": half_lives} if sample.time_span else _GRIDS
    if free_grids := {name: grid for name, grid in grids.items() if name not in ranking.model_fields_set}:
        [codes] = executor.run_stage("tune-codes", write_sample_codes, (sample.file, ranking), 1)
        score = partial(_run_trials, executor, sample.file, codes)
        ranking = search_grids(
            ranking, free_grids, score, _ROUND_COUNT * (1 + (source.row_count <= _MAX_CHEAP_EVENT_COUNT))
        )
        if "head_limit" not in ranking.model_fields_set:
            [ranking] = executor.run_stage(
                "tune-head", limit_head_items, TrialInputs(sample.file, codes, [[ranking]]), 1
            )
        executor.store.delete_files([codes])
    executor.store.delete_files([sample.file])
    return ranking
