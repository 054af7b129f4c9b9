"""Tunes a large log on the served version and the events around its cut.

See journal/decisions/ranking/large-log-tuning.md.
"""

from itertools import chain
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import structlog
from numpy.typing import NDArray

from coengage.build.executor import Executor, Store
from coengage.build.stages.aggregates import GraphEvents, write_part
from coengage.build.tuning.excerpt import LostVersionError, write_excerpt, write_replayed_ids
from coengage.build.tuning.replay import convert_to_replay_log, fit_fusion, fit_live_weights
from coengage.build.tuning.sample import read_organic_sample
from coengage.config import Config
from coengage.config.ranking import RankingConfig
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.ids import hash_ids
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.events.schema import MAX_TIMESTAMP
from coengage.graph.retention import EventLimit, mark_listed_types
from coengage.index.formats import NO_INDEX, USER_IDS
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import create_table
from coengage.retrieval.graph_reads import read_nodes
from coengage.retrieval.replay import Replay

MIN_LATER_EVENTS = 20_000
MAX_QUERIED_EVENTS = 40_000  # The expected number of later events whose users have queries. Twice the queries.
_MAX_LATER_EVENTS = 2_000_000
_MAX_EARLIER_EVENTS = 1_000_000  # They fill the pool and the item queues.

logger = structlog.get_logger(__name__)


class Window(NamedTuple):
    """Its files hold all users' events from `start_time_ms` to `end_time_ms`, inclusive."""

    files: list[FileReference]
    start_time_ms: int
    end_time_ms: int
    later_event_count: int  # After the version's cut.


class _Inputs(NamedTuple):
    source: GraphEvents
    config: Config
    version: Manifest
    window: Window


def _find_max_distance(distances: NDArray[np.int64], max_count: int) -> int:
    return int(np.partition(distances, max_count)[max_count]) - 1 if len(distances) > max_count else MAX_TIMESTAMP


def _write_window(store: Store, inputs: tuple[GraphEvents, int, int], task: int) -> Window:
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
    return Window([file], cut_time_ms - max_age, cut_time_ms - min_age, int(np.sum(ages[rows] < 0)))


def _read_window(store: Store, inputs: _Inputs) -> pa.Table:
    window = inputs.window
    source = inputs.source._replace(files=window.files, limit=EventLimit(), event_count=window.later_event_count)
    time_ms = pc.field("acknowledged_at")
    return source.read_events(store, 1.0).filter((time_ms >= window.start_time_ms) & (time_ms <= window.end_time_ms))


def _mark_queried_rows(events: pa.Table, window: Window) -> NDArray[np.bool_]:
    """Only some users have queries, which bounds the lists that the replay reads."""
    return hash_ids(events["user_id"]) % window.later_event_count < MAX_QUERIED_EVENTS


def _list_replayed_ids(store: Store, inputs: _Inputs, task: int) -> list[FileReference]:
    """Return no files if the events follow our recommendations."""
    if read_organic_sample(store, inputs.source, inputs.config).feedback_start_ms:
        return []
    events = _read_window(store, inputs)
    return write_replayed_ids(store, events, _mark_queried_rows(events, inputs.window))


def _replay_window(store: Store, inputs: _Inputs, task: int) -> RankingConfig | None:
    config, version = inputs.config, inputs.version
    try:
        directory = store.download_files(version.serving_files)
    except UnavailableError as error:
        logger.warning("cannot tune on the served version", error=repr(error))
        return None
    log = convert_to_replay_log(_read_window(store, inputs))
    users = read_nodes(
        create_table(ShardFiles(version, 0, directory), USER_IDS), Rows.from_arrow(log.events["user_id"])
    )
    log = log._replace(
        is_first=log.is_first & _mark_queried_rows(log.events, inputs.window),
        is_new_user=log.is_new_user & (users["index"] == NO_INDEX),
    )
    cut = int(np.searchsorted(log.times, version.cut_time_ms, "right"))
    replay = Replay(log, cut, version, directory, config.serving.pool_window)
    if (ranking := fit_live_weights(replay, version.ranking, config)) is None:
        return None
    # The window lacks the items' earlier users, so it can't show that items with a single user should trend.
    ranking = ranking.model_copy(update={"trending_min_users": config.ranking.trending_min_users})
    return fit_fusion(replay, ranking, config)


def select_window(executor: Executor, source: GraphEvents, config: Config, version: Manifest) -> Window | None:
    """Return None if too few events follow the cut of `version`."""
    window_inputs = source, version.cut_time_ms, round(1000 * config.serving.pool_window)
    parts = executor.run_stage("tune-events", _write_window, window_inputs, len(source.files))
    files, start_times, end_times, counts = zip(*parts, strict=True)
    window = Window(list(chain(*files)), max(start_times), min(end_times), sum(counts))
    if window.later_event_count < MIN_LATER_EVENTS:
        executor.store.delete_files(window.files)
        return None
    return window


def tune_on_version(
    executor: Executor, source: GraphEvents, config: Config, version: Manifest, window: Window
) -> RankingConfig | None:
    """Fit the live parameters of `version` again.

    Return None if the events follow our recommendations, or if a worker can't get the version's files.
    """
    inputs, ranking = _Inputs(source, config, version, window), None
    [files] = executor.run_stage("tune-replayed-ids", _list_replayed_ids, inputs, 1)
    try:
        excerpt = write_excerpt(executor, version, *files) if files else None
    except LostVersionError as error:
        excerpt = None
        logger.warning("cannot tune on the served version", error=repr(error))
    if excerpt:
        [ranking] = executor.run_stage("tune-version", _replay_window, inputs._replace(version=excerpt), 1)
        files += excerpt.serving_files
    executor.store.delete_files(files + window.files)
    return ranking
