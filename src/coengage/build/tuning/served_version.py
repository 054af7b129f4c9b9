"""Tunes a large log on the served version and the events around its cut.

See journal/decisions/ranking/large-log-tuning.md.
"""

from collections.abc import Callable
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
import structlog
from numpy.typing import NDArray

from coengage.build.executor import Executor, Store
from coengage.build.stages.aggregates import GraphEvents, write_part
from coengage.build.tuning.replay import convert_to_replay_log, fit_fusion, fit_live_weights
from coengage.build.tuning.sample import read_organic_sample
from coengage.config import Config
from coengage.config.ranking import RankingConfig
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.events.schema import MAX_TIMESTAMP
from coengage.graph.retention import EventLimit, mark_listed_types
from coengage.index.formats import NO_INDEX, USER_IDS
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.replay import Replay

MIN_LATER_EVENTS = 20_000
_MAX_LATER_EVENTS = 2_000_000
_MAX_EARLIER_EVENTS = 1_000_000  # They fill the pool and the item queues.

logger = structlog.get_logger(__name__)


class _Window(NamedTuple):
    """Its files hold all users' events from `start_time_ms` to `end_time_ms`, inclusive."""

    files: list[FileReference]
    start_time_ms: int
    end_time_ms: int
    later_event_count: int  # After the version's cut.


class _Inputs(NamedTuple):
    source: GraphEvents
    config: Config
    version: Manifest
    window: _Window


def _find_max_distance(distances: NDArray[np.int64], max_count: int) -> int:
    return int(np.partition(distances, max_count)[max_count]) - 1 if len(distances) > max_count else MAX_TIMESTAMP


def _write_window(store: Store, inputs: tuple[GraphEvents, int, int], task: int) -> _Window:
    """Write the events of one part of the aggregates that are nearest to the cut."""
    source, cut_time_ms, pool_window_ms = inputs
    events = source.read_partition(store, task, part_count := len(source.files))
    events = events.select_entries(mark_listed_types(events, source.event_types))
    ages = cut_time_ms - events.entries.times
    earlier_ages = ages[(ages >= 0) & (ages <= pool_window_ms)]
    divisor = part_count * max((_MAX_EARLIER_EVENTS + _MAX_LATER_EVENTS) / source.max_tuning_events, 1)
    max_age = min(_find_max_distance(earlier_ages, int(_MAX_EARLIER_EVENTS / divisor)), pool_window_ms)
    min_age = -_find_max_distance(-ages[ages < 0], int(_MAX_LATER_EVENTS / divisor))
    rows = np.flatnonzero((ages >= min_age) & (ages <= max_age))
    file = write_part(store, "tuning-events", task, events.select_entries(rows))
    return _Window([file], cut_time_ms - max_age, cut_time_ms - min_age, int(np.sum(ages[rows] < 0)))


def _open_as_one_shard(store: Store, version: Manifest) -> tuple[Manifest, Path]:
    """Omit the attribute files: a replay has no filters, and expects each new item to have an event in its log."""
    graph_files = [file for file in version.serving_files if "/attribute-" not in file.name]
    directory, files = store.download_files(graph_files), []
    for file in graph_files:
        if version.shard_count > 1 and "user_boundaries" in (arrays := store.read_arrays(file)):
            boundaries = {"user_boundaries": arrays["user_boundaries"][[0, -1]]}
            files.append(store.write_arrays("tuning-common", {**arrays, **boundaries}))
        else:
            files.append(file)
    return version.model_copy(update={"common_files": [], "shard_files": [files]}), directory


def _replay_window(store: Store, inputs: _Inputs, task: int) -> RankingConfig | None:
    source, config, version, window = inputs
    if read_organic_sample(store, source, config).feedback_start_ms:
        return None
    try:
        manifest, directory = _open_as_one_shard(store, version)
    except UnavailableError as error:
        logger.warning("cannot tune on the served version", error=repr(error))
        return None
    window_source = source._replace(files=window.files, limit=EventLimit(), event_count=window.later_event_count)
    is_complete = (pc.field("acknowledged_at") >= window.start_time_ms) & (
        pc.field("acknowledged_at") <= window.end_time_ms
    )
    log = convert_to_replay_log(window_source.read_events(store, 1.0).filter(is_complete))
    engine = LocalEngine(manifest, directory)
    users = engine.engines[0].shard.find_nodes(USER_IDS, Rows.from_arrow(log.events["user_id"]))
    log = log._replace(is_new_user=log.is_new_user & (users["index"] == NO_INDEX))
    cut = int(np.searchsorted(log.times, version.cut_time_ms, "right"))
    replay = Replay(log, cut, manifest, directory, config.serving.pool_window)
    if (ranking := fit_live_weights(replay, version.ranking, config)) is None:
        return None
    # The window lacks the items' earlier users, so it can't show that items with a single user should trend.
    ranking = ranking.model_copy(update={"trending_min_users": config.ranking.trending_min_users})
    return fit_fusion(replay, ranking, config)


def plan_version_replay(
    executor: Executor, source: GraphEvents, config: Config, version: Manifest
) -> Callable[[], RankingConfig | None] | None:
    """Return the stage that fits the live parameters of `version` again, or None if too few events follow its cut.

    The stage returns None if those events follow our recommendations, or if a worker can't get the version's files.
    """
    window_inputs = source, version.cut_time_ms, round(1000 * config.serving.pool_window)
    parts = executor.run_stage("tune-events", _write_window, window_inputs, len(source.files))
    files, start_times, end_times, counts = zip(*parts, strict=True)
    window = _Window(list(chain(*files)), max(start_times), min(end_times), sum(counts))
    if window.later_event_count < MIN_LATER_EVENTS:
        executor.store.delete_files(window.files)
        return None

    def run_replay() -> RankingConfig | None:
        [ranking] = executor.run_stage("tune-version", _replay_window, _Inputs(source, config, version, window), 1)
        executor.store.delete_files(window.files)
        return ranking

    return run_replay
