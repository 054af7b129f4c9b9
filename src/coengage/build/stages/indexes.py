"""The stages that read the events and give every user and item its index."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.plan import find_partition_offsets, get_partitions
from coengage.build.tables import (
    concatenate_columns,
    read_messages,
    select_columns,
    slice_ids,
    split_columns,
    write_columns,
    write_messages,
)
from coengage.config.events import get_weight_unit
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.ids import hash_ids
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import LOGGED_EVENT_SCHEMA, EventSource
from coengage.graph.aggregation import aggregate_events, encode_ids
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import repeat_rows
from coengage.graph.sampling import create_item_features
from coengage.graph.trends import (
    TREND_HALF_LIVES_MS,
    TrendCounts,
    compute_trend_decay,
    count_trends,
    sum_trend_counts,
)
from coengage.graph.weights import (
    ItemStatistics,
    compute_decay,
    compute_item_statistics,
    find_newest_time,
    sum_item_statistics,
)
from coengage.index.formats import POPULAR_LENGTH

_TRENDING_ITEM_COUNT = 1 << 20
_TRENDING_HALF_LIFE_INDEX = 2  # Of the count that selects them.
_MIN_PARTITION_ITEMS = 8192


class Nodes(NamedTuple):
    """The nodes of one type and partition, in index order."""

    ids: Rows
    degrees: NDArray[np.uint32]


class ScoredItems(NamedTuple):
    items: NDArray[np.uint32]  # Relative to the partition's first item.
    scores: NDArray[np.float32]


class TrendingItems(NamedTuple):
    items: NDArray[np.uint32]  # Relative to the partition's first item.
    degrees: NDArray[np.uint32]
    first_times: NDArray[np.int64]
    log_counts: NDArray[np.float64]  # The binary logarithms of TrendCounts.counts at the log cut.


class _ItemReport(NamedTuple):
    """What the users of one partition contribute to the items of another."""

    ids: Rows
    statistics: ItemStatistics  # Decayed to the sender's `newest_time`.
    trends: TrendCounts  # Decayed to the sender's `last_time`.


class AggregateInputs(NamedTuple):
    source: EventSource
    partition_count: int
    event_weights: Mapping[str, float]
    ranking: RankingConfig


class AggregateResult(NamedTuple):
    nodes: FileReference
    histories: FileReference  # Its items are positions in the concatenated reports.
    reports: FileReference
    user_count: int
    single_item_user_count: int
    pair_count: int
    ignored_event_counts: dict[str, int]
    event_count: int
    event_checksum: int
    newest_time: int  # Without outliers.
    last_time: int


def _read_partition(source: EventSource, partition: int, partition_count: int) -> pa.Table:
    first_slot = partition * SLOT_COUNT // partition_count
    tables = source.read_events(range(first_slot, first_slot + max(SLOT_COUNT // partition_count, 1)))
    if partition_count > SLOT_COUNT:
        tables = (
            table.filter(get_partitions(hash_ids(table["user_id"]), partition_count) == partition) for table in tables
        )
    return pa.concat_tables([LOGGED_EVENT_SCHEMA.empty_table(), *tables])


def aggregate_partition(store: Store, inputs: AggregateInputs, partition: int) -> AggregateResult:
    users, items, histories, ignored_event_counts, event_count, event_checksum = aggregate_events(
        _read_partition(inputs.source, partition, inputs.partition_count), inputs.event_weights
    )
    newest_time = find_newest_time(histories.timestamps, inputs.ranking)
    statistics = compute_item_statistics(histories, newest_time, inputs.ranking)
    last_time = int(histories.timestamps.max(initial=0))
    trends = count_trends(histories, last_time, get_weight_unit(inputs.event_weights))
    reports = [
        _ItemReport(
            slice_ids(items.ids, start, end),
            select_columns(statistics, slice(start, end)),
            select_columns(trends, slice(start, end)),
        )
        for start, end in pairwise(find_partition_offsets(items.hashes, inputs.partition_count))
    ]
    return AggregateResult(
        write_columns(store, "user-nodes", partition, Nodes(users.ids, np.diff(histories.offsets).astype(np.uint32))),
        write_messages(store, "histories", partition, [histories]),
        write_messages(store, "item-reports", partition, reports),
        len(users.hashes),
        int(np.sum(np.diff(histories.offsets) == 1)),
        len(histories.items),
        ignored_event_counts,
        event_count,
        event_checksum,
        newest_time,
        last_time,
    )


class IndexInputs(NamedTuple):
    aggregates: Sequence[AggregateResult]
    ranking: RankingConfig
    sampling: SamplingBudget
    cut_time_ms: int


class IndexResult(NamedTuple):
    nodes: FileReference
    features: FileReference  # The replies to the reports. Indexes and windows are relative to the partition.
    statistics: FileReference  # ItemStatistics, decayed to the plan's `newest_time`.
    popular: FileReference
    trends: FileReference  # TrendingItems.
    item_count: int
    window_count: int


def _select_top_items(scores: NDArray[np.float32], total_count: int, partition_count: int) -> NDArray[np.uint32]:
    """Return a partition's candidates for the `total_count` highest positive scores of all partitions."""
    count = max(9 * total_count // (8 * partition_count), _MIN_PARTITION_ITEMS)
    return np.argsort(-scores, kind="stable")[: min(count, np.count_nonzero(scores))].astype(np.uint32)


def _select_trending_items(
    inputs: IndexInputs, reports: Sequence[_ItemReport], indexes: NDArray[np.uint32], degrees: NDArray[np.uint32]
) -> TrendingItems:
    times = np.array([result.last_time for result in inputs.aggregates])
    terms = concatenate_columns([report.trends for report in reports])
    terms.counts[:] *= compute_trend_decay(times.max() - times).repeat([report.ids.row_count for report in reports], 0)
    first_times, counts = sum_trend_counts(indexes, terms)
    items = _select_top_items(counts[:, _TRENDING_HALF_LIFE_INDEX], _TRENDING_ITEM_COUNT, len(reports))
    log_counts = np.log2(np.maximum(counts[items], np.finfo(np.float32).tiny))
    elapsed_half_lives = np.divide(inputs.cut_time_ms - times.max(), TREND_HALF_LIVES_MS)
    return TrendingItems(items, degrees[items], first_times[items], log_counts - elapsed_half_lives)


def index_items(store: Store, inputs: IndexInputs, partition: int) -> IndexResult:
    reports = read_messages(store, [result.reports for result in inputs.aggregates], partition, _ItemReport)
    report_offsets = compute_offsets([report.ids.row_count for report in reports])
    items, indexes = encode_ids(pa.chunked_array([report.ids.to_arrow() for report in reports]))

    report_times = np.array([result.newest_time for result in inputs.aggregates])
    decay = repeat_rows(compute_decay(report_times, report_times.max(), inputs.ranking), report_offsets)
    statistics = sum_item_statistics(indexes, concatenate_columns([report.statistics for report in reports]), decay)
    degrees, pair_count = statistics.degrees, sum(result.pair_count for result in inputs.aggregates)
    features, window_count = create_item_features(statistics, pair_count, inputs.ranking, inputs.sampling)
    replies = select_columns(features, indexes.astype(np.int64))
    popular = _select_top_items(statistics.popularity, POPULAR_LENGTH, len(reports))
    return IndexResult(
        write_columns(store, "item-nodes", partition, Nodes(items.ids, degrees)),
        write_messages(store, "item-features", partition, split_columns(replies, report_offsets)),
        write_columns(store, "item-statistics", partition, statistics),
        write_messages(store, "popular", partition, [ScoredItems(popular, statistics.popularity[popular])]),
        write_columns(store, "trends", partition, _select_trending_items(inputs, reports, indexes, degrees)),
        len(degrees),
        window_count,
    )
