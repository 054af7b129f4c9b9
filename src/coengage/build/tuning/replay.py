"""Tunes what only live traffic can show, on a replay of the log's last events.

See journal/decisions/ranking/replay-tuning.md.
"""

import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.memory_source import MemoryEventSource
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.tuning.sample import MIN_VALIDATION_USERS, get_sample_share
from coengage.build.tuning.source_weights import TARGET_COUNT, choose_live_parameters, label_items, score_labels
from coengage.build.tuning.trials import get_thread_count
from coengage.config import Config
from coengage.config.build import BuildConfig
from coengage.config.fusion import CANDIDATE_COUNT, FusionNetwork
from coengage.config.ranking import RankingConfig
from coengage.core.manifest import Manifest
from coengage.events.replay_log import Indexes, ReplayLog, create_replay_log
from coengage.index.validation import validate_shard
from coengage.model.fusion import FusionInputs, compute_scores, fit_network
from coengage.retrieval.replay import Replay, Variant

_REPLAYED_SHARE = 0.2
_MAX_REPLAYED_EVENTS = 80_000
_EVENTS_PER_QUERY = 10  # Keeps the replay of a small log short.
_MAX_WEIGHT_QUERIES = 3000
_MAX_NETWORK_QUERIES = 20_000
_BYTES_PER_QUERY = 40_000  # Twice the peak of its candidates, which leaves room for the events.
_NEW_USER_SHARE = 0.1  # Of the network's queries, at most.
_MIN_QUERY_COUNT = 500
_TRAINING_SHARE = 0.75
# In log recall, at the full depth. The network must earn the CPU time that it adds to every response.
_NETWORK_COST = 0.005
_NETWORK_DEPTHS = 64, 128, CANDIDATE_COUNT
_MIN_NEW_ITEM_SHARE = 0.05  # Of the targets, for the network to learn how good items newer than the version are.
_SAMPLE_TRENDING_EXPONENT = 0.25  # Of the users' share. Sampling harms the graph more than the trending list.
_FUSION_WEIGHTS = {"item_queue_weight", "cluster_weight", "pool_weight", "trending_weight", "popular_weight"}


class ReplayInputs(NamedTuple):
    source: GraphEvents
    config: Config  # As the user wrote it.
    ranking: RankingConfig  # With the build parameters that will be served.
    end_time_ms: int | None  # Events from this time on are ignored.
    build_graph: Callable[..., Manifest]  # Of build/pipeline.py, which imports this module.


def convert_to_replay_log(events: pa.Table) -> ReplayLog:
    times = events["acknowledged_at"]  # The earlier of the timestamp and the acknowledgement.
    return create_replay_log(events.drop_columns("timestamp").append_column("timestamp", times))


def _build_version(inputs: ReplayInputs, log: ReplayLog, cut: int, directory: Path) -> Replay:
    """Build the graph of the first `cut` events with the default encoder, so that a custom one runs only once."""
    config, cut_time_ms = inputs.config, int(log.times[cut])
    manifest = inputs.build_graph(
        LocalExecutor(LocalStore(directory, "replay"), get_thread_count(config)),
        MemoryEventSource(log.events[:cut], cut_time_ms),
        Config(
            build=BuildConfig(seed=config.build.seed, task_memory=config.build.task_memory),
            events=config.events,
            ranking=inputs.ranking.model_copy(update={"tune": False}),
        ),
        build_id="replay",
        log_offset=0,
        cut_time_ms=cut_time_ms,
        shard_count=1,
    )
    validate_shard(manifest, 0, directory)
    return Replay(log, cut, manifest, directory, config.serving.pool_window)


def choose_network_depth(network: FusionNetwork, inputs: FusionInputs, labels: NDArray[np.float32]) -> int | None:
    """Return the depth whose gain in recall most exceeds its cost, or None if no gain reaches _NETWORK_COST."""
    gains = {}
    for depth in _NETWORK_DEPTHS:
        order = np.argsort(-compute_scores(network.model_copy(update={"depth": depth}), inputs), axis=1, kind="stable")
        gains[depth] = score_labels(np.take_along_axis(labels, order, axis=1)) - score_labels(labels)
    best_depth = max(gains, key=lambda depth: gains[depth] - _NETWORK_COST * depth / CANDIDATE_COUNT)
    return best_depth if max(gains.values()) > _NETWORK_COST else None


def _fit_validated_network(replay: Replay, rows: Indexes, ranking: RankingConfig) -> FusionNetwork | None:
    """Return a network for all queries, if one for the earlier queries beats the weighted sum on the later ones."""
    variant = Variant(ranking.model_copy(update={"fusion": FusionNetwork()}))
    [result] = replay.rank_queries(rows, [variant], CANDIDATE_COUNT, keep_fusion_inputs=True)
    inputs, labels = result.fusion_inputs, label_items(result.items, replay.log.find_next_items(rows, TARGET_COUNT))
    labels[inputs.totals[:, 0] == 0] = 0  # Those queries were not rescored.
    training_count = int(_TRAINING_SHARE * len(rows))
    if np.count_nonzero(labels[:training_count].any(axis=1)) < _MIN_QUERY_COUNT:
        return None
    with ThreadPoolExecutor(1) as pool:
        final_network = pool.submit(fit_network, inputs, labels)
        network = fit_network(inputs.select_queries(slice(training_count)), labels[:training_count])
    depth = choose_network_depth(network, inputs.select_queries(slice(training_count, None)), labels[training_count:])
    if depth is None:
        return None
    protects_new_items = bool(labels[result.is_new_item].sum() < _MIN_NEW_ITEM_SHARE * labels.sum())
    return final_network.result().model_copy(update={"protects_new_items": protects_new_items, "depth": depth})


def _estimate_count_ratio(log: ReplayLog, user_share: float) -> float:
    """Return a candidate's typical count in the sample over that in the log. A rare item's exceeds `user_share`."""
    items = log.items[log.is_first]
    return float(user_share ** np.mean(np.bincount(items)[items] > 1))


def _sample_weight_queries(log: ReplayLog, cut: int, event_count: int, task_memory: int) -> Indexes | None:
    """Return None if too few users return after the first `cut` events."""
    query_count = min(event_count // _EVENTS_PER_QUERY // 4, _MAX_WEIGHT_QUERIES, task_memory // _BYTES_PER_QUERY)
    rows = log.sample_queries(cut, len(log.times), query_count, 0)
    has_enough = len(rows) >= _MIN_QUERY_COUNT and len(np.unique(log.users[rows])) >= MIN_VALIDATION_USERS // 2
    return rows if has_enough else None


def fit_live_weights(
    replay: Replay, ranking: RankingConfig, config: Config, user_share: float = 1.0
) -> RankingConfig | None:
    """Return `ranking` with the live parameters that `config` leaves unset, or None without enough queries."""
    if (rows := _sample_weight_queries(replay.log, replay.cut, replay.event_count, config.build.task_memory)) is None:
        return None
    values = choose_live_parameters(replay, rows, ranking.model_copy(update={"fusion": None})) | {"fusion": None}
    values["trending_weight"] = round(values["trending_weight"] * user_share**_SAMPLE_TRENDING_EXPONENT, 3)
    return ranking.model_copy(update={name: values[name] for name in values.keys() - config.ranking.model_fields_set})


def fit_fusion(replay: Replay, ranking: RankingConfig, config: Config, user_share: float = 1.0) -> RankingConfig:
    """Return `ranking` with a network, if `config` allows one and it beats the weighted sum."""
    if not ranking.learn_fusion or config.ranking.model_fields_set & {"fusion", *_FUSION_WEIGHTS}:
        return ranking
    log, query_count = replay.log, min(replay.event_count // _EVENTS_PER_QUERY, _MAX_NETWORK_QUERIES)
    query_count = min(query_count, config.build.task_memory // _BYTES_PER_QUERY)
    rows = log.sample_queries(replay.cut, len(log.times), query_count, int(_NEW_USER_SHARE * query_count))
    if network := _fit_validated_network(replay, rows, ranking):
        network = network.model_copy(update={"sample_share": _estimate_count_ratio(log, user_share)})
    return ranking.model_copy(update={"fusion": network})


def tune_on_replay(store: Store, inputs: ReplayInputs, task: int) -> RankingConfig:
    """Return `inputs.ranking` with the live parameters, or unchanged if the log's times allow no replay."""
    config, user_share = inputs.config, get_sample_share(inputs.source)
    events = inputs.source.read_events(store, user_share)
    if inputs.end_time_ms:
        events = events.filter(pc.field("acknowledged_at") < inputs.end_time_ms)
    log = convert_to_replay_log(events)
    del events
    cut_time_ms = log.times[-min(int(_REPLAYED_SHARE * len(log.times)), _MAX_REPLAYED_EVENTS)]
    # Most times may be unknown, and so equal to the first.
    cut = int(np.searchsorted(log.times, max(cut_time_ms, log.times[0] + 1)))
    if _sample_weight_queries(log, cut, len(log.times), config.build.task_memory) is None:
        return inputs.ranking
    with tempfile.TemporaryDirectory(prefix="coengage-") as directory:
        replay = _build_version(inputs, log, cut, Path(directory))
        ranking = fit_live_weights(replay, inputs.ranking, config, user_share)
        return fit_fusion(replay, ranking, config, user_share) if ranking else inputs.ranking
