"""The tasks of tuning, which score ranking parameters on the validation sample with the serving engine."""

import math
import tempfile
from bisect import bisect
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.executors.local_executor import LocalStore
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.stages.codes import compute_cluster_terms, rank_cluster_items
from coengage.build.tables import read_columns, write_columns
from coengage.build.tuning.graph import ListBlock, SharedJoin, get_budgets, plan_item_lists, prepare_join
from coengage.build.tuning.sample import (
    SampleProperties,
    ValidationSample,
    cluster_users,
    get_clustered_histories,
    read_validation_sample,
)
from coengage.config import Config
from coengage.config.ranking import RankingConfig, StoredRanking
from coengage.core.array_file import Arrays
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.core.ranking_metrics import ItemLists, compute_head_share, find_hits
from coengage.core.rows import NeighborLists
from coengage.graph.lists import create_empty_lists
from coengage.graph.selection import select_top
from coengage.graph.weights import ItemStatistics, compute_item_statistics, find_newest_time
from coengage.index.encoders import (
    encode_cluster_lists,
    encode_common,
    encode_item_ids,
    encode_item_lists,
    encode_user_ids,
    encode_user_lists,
)
from coengage.index.formats import POPULAR_LENGTH
from coengage.index.histories import HISTORY_LIMIT
from coengage.index.validation import validate_shard
from coengage.model.quantizer import NO_CODE
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import DEFAULT_COUNT

THREADS_PER_TASK = 4  # A round has few groups, and one of them has about ten rankings.
_BYTES_PER_THREAD = 128 << 20  # Of `build.task_memory`. Each thread holds its own lists or engine.
CUTOFF_WEIGHTS = {20: 0.2, 50: 0.2, 200: 0.6}
_COST_PER_BUDGET_DOUBLING = 0.003  # In units of log recall.
_MAX_HEAD_LIMIT_COST = 0.022
_COST_DEVIATION = 0.5  # Per validation user: a small sample cannot show that a cost is low.
_MAX_HEAD_RATIO = 0.95
_HEAD_SHARE_USERS = 2000  # A share of the candidates varies far less than recall does.


class _TrialData(NamedTuple):
    """What all trials share."""

    sample: ValidationSample
    codes: NDArray[np.uint32]
    join: SharedJoin


class SampleSummary(NamedTuple):
    properties: SampleProperties
    file: FileReference | None  # Of the trial data, if the sample resembles the graph.
    thread_count: int = THREADS_PER_TASK  # Of each trial's task.


class TrialInputs(NamedTuple):
    file: FileReference
    groups: Sequence[Sequence[RankingConfig]]  # A group's members have the same I-I join.
    thread_count: int = THREADS_PER_TASK


def get_thread_count(config: Config) -> int:
    return min(math.ceil(config.build.task_memory / _BYTES_PER_THREAD), THREADS_PER_TASK)


def write_trial_data(store: Store, inputs: tuple[GraphEvents, Config], task: int) -> SampleSummary | None:
    source, config = inputs
    result = read_validation_sample(store, source, config)
    if result is None:
        return None
    sample, properties = result
    if not properties.resembles_graph:
        return SampleSummary(properties, None)
    with ThreadPoolExecutor(1) as pool:
        join = pool.submit(prepare_join, sample, config.build.task_memory)
        data = _TrialData(sample, cluster_users(get_clustered_histories(sample)), join.result())
    return SampleSummary(properties, write_columns(store, "trial-data", task, data), get_thread_count(config))


def _encode_other_tables(
    data: _TrialData, statistics: ItemStatistics, newest_time: int, ranking: RankingConfig
) -> list[Arrays]:
    """Return all serving files except the item lists."""
    sample, codes = data.sample, data.codes
    histories, item_count, user_count = get_clustered_histories(sample), sample.item_ids.row_count, len(sample.users)
    sampling, budget = get_budgets(sample)
    cluster_count = codes[codes != NO_CODE].max() + 1  # A probe cluster may be no user's home.
    cluster_terms = compute_cluster_terms(histories, codes[:, 0], newest_time, ranking, sampling)
    popularity = NeighborLists(np.array([0, item_count]), np.arange(item_count, dtype=np.uint32), statistics.popularity)
    return [
        encode_item_ids(0, sample.item_ids, np.zeros(item_count, np.uint32), statistics.degrees),
        encode_user_ids(0, sample.user_ids, codes[sample.users]),
        encode_user_lists(0, sample.user_histories, create_empty_lists(user_count), user_count, 1.0, HISTORY_LIMIT),
        encode_cluster_lists(
            0, rank_cluster_items(cluster_terms, range(cluster_count), budget.cluster_items), item_count
        ),
        encode_common(
            user_boundaries=[0, user_count],
            item_boundaries=[0, item_count],
            cluster_count=cluster_count,
            branch_count=1,
            popular=select_top(popularity, POPULAR_LENGTH),
        ),
    ]


def _write_serving_files(
    store: LocalStore, data: _TrialData, group: Sequence[RankingConfig], thread_count: int
) -> dict[float, list[FileReference]]:
    """Return the files by `edge_exponent`."""
    histories, rankings = data.sample.histories, {ranking.edge_exponent: ranking for ranking in group}
    # The build counts decay from a time that the held-out items can determine, so a trial must too.
    newest_time = find_newest_time(np.append(histories.timestamps, data.sample.held_out_times), group[0])
    statistics = compute_item_statistics(histories, newest_time, group[0])

    def write_lists(block: ListBlock) -> dict[float, FileReference]:
        return {
            exponent: store.write_arrays(
                "lists", encode_item_lists(block.first_item, lists, data.sample.item_ids.row_count)
            )
            for exponent, lists in zip(rankings, block.compute_lists(), strict=True)
        }

    with ThreadPoolExecutor(thread_count) as pool:
        results = pool.map(write_lists, plan_item_lists(data.sample, data.join, statistics, list(rankings.values())))
        tables = _encode_other_tables(data, statistics, newest_time, group[0])
        files = [store.write_arrays("tables", arrays) for arrays in tables]
        blocks = list(results)
    return {exponent: files + [block[exponent] for block in blocks] for exponent in rankings}


@dataclass(frozen=True)
class _ServedGroup:
    sample: ValidationSample
    user_ids: list[bytes]
    directory: Path
    files: dict[float, list[FileReference]]  # By `edge_exponent`.

    def create_manifest(self, ranking: RankingConfig) -> Manifest:
        return Manifest(
            build_id="trial",
            log_offset=0,
            cut_time_ms=0,
            event_count=0,
            event_checksum="",
            user_count=len(self.user_ids),
            item_count=self.sample.item_ids.row_count,
            event_weights={},
            ranking=StoredRanking.model_validate(ranking),
            common_files=[],
            shard_files=[self.files[ranking.edge_exponent]],
            export_files=[],
        )

    def rank_items(self, ranking: RankingConfig, user_count: int | None = None) -> ItemLists:
        engine = LocalEngine(self.create_manifest(ranking), self.directory)
        return ItemLists(*engine.rank(self.user_ids[:user_count], 0)[:2])

    def score_ranking(self, ranking: RankingConfig) -> float:
        """Return the weighted log recall, less the cost of the requests."""
        hits = find_hits(self.rank_items(ranking), self.sample.held_out)
        score = sum(weight * math.log(hits.compute_recall(cutoff) + 1e-4) for cutoff, weight in CUTOFF_WEIGHTS.items())
        return score - _COST_PER_BUDGET_DOUBLING * math.log2(ranking.entry_budget)


@contextmanager
def _serve_group(
    store: Store, file: FileReference, group: Sequence[RankingConfig], thread_count: int
) -> Iterator[_ServedGroup]:
    data = read_columns(store, file, _TrialData)
    with tempfile.TemporaryDirectory(prefix="coengage-") as directory:
        trial_store = LocalStore(Path(directory), build_id=".")  # Creating a subdirectory would sync the disk.
        files = _write_serving_files(trial_store, data, group, thread_count)
        served = _ServedGroup(data.sample, data.sample.user_ids.to_arrow().to_pylist(), trial_store.directory, files)
        for ranking in {ranking.edge_exponent: ranking for ranking in group}.values():
            validate_shard(served.create_manifest(ranking), 0, served.directory)
        yield served


def score_rankings(store: Store, inputs: TrialInputs, task: int) -> list[float]:
    with (
        _serve_group(store, inputs.file, inputs.groups[task], inputs.thread_count) as group,
        ThreadPoolExecutor(inputs.thread_count) as pool,
    ):
        return list(pool.map(group.score_ranking, inputs.groups[task]))


def _limit_head_items(group: _ServedGroup, ranking: RankingConfig) -> RankingConfig:
    """Set the mildest `soft_head_limit` that ends the overexposure of popular items, unless a limit is configured."""
    degrees = np.bincount(group.sample.histories.items)
    max_share = _MAX_HEAD_RATIO * compute_head_share(group.sample.histories.items, degrees)

    def set_limit(item_count: int) -> RankingConfig:
        return ranking.model_copy(update={"soft_head_limit": item_count / DEFAULT_COUNT})

    def measure_share(item_count: int) -> float:
        return compute_head_share(group.rank_items(set_limit(item_count), _HEAD_SHARE_USERS).items, degrees)

    if {"head_limit", "soft_head_limit"} & ranking.model_fields_set or measure_share(DEFAULT_COUNT) <= max_share:
        return ranking
    return set_limit(bisect(range(1, DEFAULT_COUNT // 2), max_share, key=measure_share))


def finalize_ranking(store: Store, inputs: TrialInputs, task: int) -> tuple[float, RankingConfig]:
    """Return a ranking's score, and that ranking with a `soft_head_limit` unless that costs too much recall."""
    [ranking] = inputs.groups[task]
    with _serve_group(store, inputs.file, [ranking], inputs.thread_count) as group, ThreadPoolExecutor(1) as pool:
        score = pool.submit(group.score_ranking, ranking)
        limited = _limit_head_items(group, ranking)
        cost = score.result() - group.score_ranking(limited) + _COST_DEVIATION / math.sqrt(len(group.user_ids))
    return score.result(), limited if cost < _MAX_HEAD_LIMIT_COST else ranking
