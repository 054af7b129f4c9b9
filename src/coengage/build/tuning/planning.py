"""Decides whether a build tunes the ranking, and on which data. See docs/ranking.md."""

import functools
import json
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

from coengage.build.executor import Executor
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.tuning.replay import ReplayInputs, tune_on_replay
from coengage.build.tuning.sample import SampleProperties, get_sample_share
from coengage.build.tuning.search import tune_on_holdout
from coengage.build.tuning.served_version import select_window, tune_on_version
from coengage.build.tuning.trials import write_trial_data
from coengage.config import Config
from coengage.config.ranking import RankingConfig
from coengage.core.files import compute_checksum
from coengage.core.manifest import Manifest, Tuning
from coengage.index.formats import FORMAT_VERSION

MAX_AGE_MS = 86_400_000
MAX_SIZE_CHANGE = 0.1
_MIN_EVENT_COUNT = 30_000
_MAX_GROWTH = 2  # Of the events since the served version, for that version to resemble the next.


class TuningPlan(NamedTuple):
    ranking: RankingConfig  # The values that a build reads are final.
    # Runs the replay, which changes only values that serving reads. So it can run beside the build.
    finish: Callable[[], tuple[RankingConfig, Tuning | None]]


@dataclass
class HoldoutCache:
    """Keeps the tuned graph parameters for a restart on the same events."""

    result: tuple[RankingConfig, SampleProperties] | None = None


def _keep_ranking(ranking: RankingConfig, tuning: Tuning | None) -> TuningPlan:
    return TuningPlan(ranking, lambda: (ranking, tuning))


def _compute_fingerprint(config: Config) -> str:
    settings = [config.ranking.model_dump(mode="json", exclude_unset=True), config.events.weights]
    return compute_checksum([json.dumps(settings, sort_keys=True).encode()])


def is_current(tuning: Tuning, event_count: int, cut_time_ms: int) -> bool:
    """Return whether a build of this size and time can reuse the result of `tuning`."""
    has_similar_size = abs(event_count - tuning.event_count) <= MAX_SIZE_CHANGE * tuning.event_count
    return has_similar_size and abs(cut_time_ms - tuning.cut_time_ms) < MAX_AGE_MS


def _plan_from_version(
    executor: Executor, source: GraphEvents, config: Config, version: Manifest, tuning: Tuning
) -> TuningPlan | None:
    """Reuse the ranking of the served `version`, or fit its live parameters again. Return None if neither applies."""
    if version.tuning is None or version.tuning.fingerprint != tuning.fingerprint:
        return None
    if version.ranking.head_limit != config.ranking.head_limit:  # An earlier release stored it as the soft limit.
        return None
    is_reusable = is_current(version.tuning, source.event_count, tuning.cut_time_ms)
    needs_replay = tuning.data == "sample" and (version.tuning.data == "sample" or not is_reusable)
    is_similar = source.event_count <= _MAX_GROWTH * version.event_count
    can_replay = is_similar and version.serving_format_version == FORMAT_VERSION
    get_window = functools.cache(lambda: select_window(executor, source, config, version))
    # The build waits for the window only if its graph parameters depend on that.
    if needs_replay and can_replay and (is_reusable or get_window()):

        def finish_tuning() -> tuple[RankingConfig, Tuning | None]:
            ranking = tune_on_version(executor, source, config, version, window) if (window := get_window()) else None
            return (ranking, replace(tuning, data="version")) if ranking else (version.ranking, version.tuning)

        return TuningPlan(version.ranking, finish_tuning)
    return _keep_ranking(version.ranking, version.tuning) if is_reusable else None


def plan_tuning(
    executor: Executor,
    source: GraphEvents,
    config: Config,
    previous: Manifest | None,
    build_graph: Callable[..., Manifest],
    cache: HoldoutCache | None = None,
) -> TuningPlan:
    """Run the stages that choose the graph's parameters. `previous` is the served version."""
    if not config.ranking.tune or source.event_count < _MIN_EVENT_COUNT:
        return _keep_ranking(config.ranking, None)
    tuning = Tuning(
        "sample" if get_sample_share(source) < 1 else "log",
        _compute_fingerprint(config),
        source.event_count,
        source.rule.cut_time_ms,
    )
    if previous and (plan := _plan_from_version(executor, source, config, previous, tuning)):
        return plan
    cache = cache or HoldoutCache()
    if cache.result is None:
        [sample] = executor.run_stage("tune-sample", write_trial_data, (source, config), 1)
        if sample is None:
            return _keep_ranking(config.ranking, tuning)
        cache.result = tune_on_holdout(executor, sample, config.ranking, source.event_count), sample.properties
    ranking, properties = cache.result
    if not properties.time_span:
        return _keep_ranking(ranking, tuning)
    inputs = ReplayInputs(source, config, ranking, properties.feedback_start_ms, build_graph)
    return TuningPlan(ranking, lambda: (executor.run_stage("tune-replay", tune_on_replay, inputs, 1)[0], tuning))
