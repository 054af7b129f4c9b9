"""The stages that fold the stored events into histories, and give every user and item its index."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import find_partition_offsets
from coengage.build.stages.aggregates import GraphEvents
from coengage.build.tables import (
    read_shuffle,
    write_columns,
    write_messages,
    write_shuffle,
)
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.manifest import RetainedEvents
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.graph.aggregation import ValueCounts, count_values, fold_pairs
from coengage.graph.budgets import SamplingBudget
from coengage.graph.event_sets import EventSet, remove_future_copies
from coengage.graph.gather import take_columns, take_elements
from coengage.graph.lists import repeat_rows
from coengage.graph.packing import SCORE_SHIFT, round_weights
from coengage.graph.sampling import create_item_features
from coengage.graph.trends import (
    TREND_HALF_LIVES_MS,
    TrendCounts,
    compute_trend_decay,
    count_trends,
    sum_trend_counts,
)
from coengage.graph.vocabularies import encode_ids
from coengage.graph.weights import (
    ItemStatistics,
    compute_decay,
    compute_item_statistics,
    find_newest_time,
    sum_item_statistics,
)
from coengage.index.formats import POPULAR_LENGTH

TRENDING_ITEM_COUNT = 1 << 20
_TRENDING_HALF_LIFE_INDEX = 2  # Of the count that selects them.
_TREND_SHIFT = 9  # Reported trending counts lose this many low bits.
_MAX_AGE_SAMPLE_SIZE = 1 << 14  # For a type's median age in one partition.
_MIN_SLOT_ITEMS = 8192  # For each partition, or each slot if there are more partitions.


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
    first_times: NDArray[np.uint32]  # Unix seconds.
    log_counts: NDArray[np.float64]  # The binary logarithms of TrendCounts.counts at the log cut.


class _ItemReport(NamedTuple):
    """What the users of one partition contribute to the items of another."""

    id_lengths: NDArray[np.int64]
    id_bytes: NDArray[np.uint8]
    statistics: ItemStatistics  # Decayed to the sender's `newest_time`.
    trends: TrendCounts  # Decayed to the sender's `last_time`.


class AggregateInputs(NamedTuple):
    events: GraphEvents
    partition_count: int
    event_weights: Mapping[str, float]
    ranking: RankingConfig
    median_values: Mapping[str, float | None] = {}  # By type, over all partitions.


class AggregateResult(NamedTuple):
    nodes: FileReference
    histories: FileReference  # Histories and EventFingerprints. Items index the concatenated reports.
    reports: FileReference
    user_count: int
    engaged_user_count: int
    single_item_user_count: int
    pair_count: int
    ignored_event_counts: dict[str, int]
    event_count: int
    event_checksum: int
    newest_time: int  # Without outliers.
    last_time: int
    retained_events: dict[str, RetainedEvents]


def _describe_types(events: EventSet, inputs: AggregateInputs) -> dict[str, RetainedEvents]:
    descriptions = {}
    for index, name in enumerate(events.types.decode_ids()):
        rows = np.flatnonzero(events.entries.types == index)
        if name in inputs.event_weights and len(times := take_elements(events.entries.times, rows)):
            known_times = times if times.min() > 0 else times[times > 0]
            sample = known_times[:: len(known_times) // _MAX_AGE_SAMPLE_SIZE + 1]
            ages = np.maximum(inputs.events.rule.cut_time_ms - sample, 0) // 1000
            median_age, max_age = None, None
            if len(ages):
                median_age = int(np.median(ages))
                max_age = max(inputs.events.rule.cut_time_ms - int(known_times.min()), 0) // 1000
            descriptions[name] = RetainedEvents(len(times), median_age, max_age, inputs.median_values.get(name))
    return descriptions


def combine_retained_events(results: Sequence[AggregateResult]) -> dict[str, RetainedEvents]:
    """Partitions are random samples of the users, so the median of their median ages estimates that of all."""
    descriptions = {}
    for name in sorted({name for result in results for name in result.retained_events}):
        parts = [result.retained_events[name] for result in results if name in result.retained_events]
        medians = [part.median_age_seconds for part in parts if part.median_age_seconds is not None]
        max_age = max((part.max_age_seconds for part in parts if part.max_age_seconds is not None), default=None)
        descriptions[name] = RetainedEvents(
            sum(part.event_count for part in parts),
            int(np.median(medians)) if medians else None,
            max_age,
            parts[0].median_value,
        )
    return descriptions


def count_partition_values(store: Store, inputs: AggregateInputs, partition: int) -> ValueCounts:
    return count_values(remove_future_copies(inputs.events.read_partition(store, partition, inputs.partition_count)))


def aggregate_partition(store: Store, inputs: AggregateInputs, partition: int) -> AggregateResult:
    events = remove_future_copies(inputs.events.read_partition(store, partition, inputs.partition_count))
    retained_events = _describe_types(events, inputs)
    users, items, histories, ignored_event_counts, event_count, event_checksum, event_gains, fingerprints = fold_pairs(
        events, inputs.event_weights, inputs.median_values
    )
    del events
    newest_time = find_newest_time(histories.timestamps, inputs.ranking)
    statistics = compute_item_statistics(histories, newest_time, inputs.ranking, len(items.hashes))
    last_time = int(histories.timestamps.max(initial=0))
    trends = count_trends(event_gains, histories, last_time)
    del event_gains
    for column in (*statistics[2:], trends.counts):
        round_weights(column, _TREND_SHIFT if column is trends.counts else SCORE_SHIFT)
    report = _ItemReport(np.diff(items.ids.offsets), items.ids.data, statistics, trends)
    offsets = find_partition_offsets(items.hashes, inputs.partition_count)
    return AggregateResult(
        write_columns(store, "user-nodes", partition, Nodes(users.ids, np.diff(histories.offsets).astype(np.uint32))),
        write_messages(store, "histories", partition, [histories, fingerprints]),
        write_shuffle(store, "item-reports", partition, report, offsets, id_bytes=items.ids.offsets[offsets]),
        len(users.hashes),
        int(np.count_nonzero(np.diff(histories.offsets))),
        int(np.sum(np.diff(histories.offsets) == 1)),
        len(histories.items),
        ignored_event_counts,
        event_count,
        event_checksum,
        newest_time,
        last_time,
        retained_events,
    )


@dataclass(frozen=True)
class IndexInputs:
    aggregates: Sequence[AggregateResult]
    ranking: RankingConfig
    sampling: SamplingBudget
    cut_time_ms: int

    @cached_property
    def reports(self) -> RowFiles:
        return RowFiles([result.reports for result in self.aggregates])

    @cached_property
    def pair_count(self) -> int:
        return sum(result.pair_count for result in self.aggregates)

    @cached_property
    def newest_times(self) -> NDArray[np.int64]:
        return np.array([result.newest_time for result in self.aggregates])

    @cached_property
    def last_times(self) -> NDArray[np.int64]:
        return np.array([result.last_time for result in self.aggregates])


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
    count = max(9 * total_count // (8 * partition_count), _MIN_SLOT_ITEMS // -(-partition_count // SLOT_COUNT))
    return np.argsort(-scores, kind="stable")[: min(count, np.count_nonzero(scores))].astype(np.uint32)


def _select_trending_items(
    inputs: IndexInputs,
    terms: TrendCounts,
    report_offsets: NDArray[np.int64],
    indexes: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
) -> TrendingItems:
    times = inputs.last_times
    terms.counts[:] *= compute_trend_decay(times.max() - times).repeat(np.diff(report_offsets), 0)
    first_times, counts = sum_trend_counts(indexes, terms, np.ones(len(indexes), np.float32))
    items = _select_top_items(counts[:, _TRENDING_HALF_LIFE_INDEX], TRENDING_ITEM_COUNT, len(times))
    log_counts = np.log2(np.maximum(counts[items], np.finfo(np.float32).tiny))
    elapsed_half_lives = np.divide(inputs.cut_time_ms - times.max(), TREND_HALF_LIVES_MS)
    return TrendingItems(items, degrees[items], first_times[items], log_counts - elapsed_half_lives)


def index_items(store: Store, inputs: IndexInputs, partition: int) -> IndexResult:
    """Each part of the reports is freed after its use, since nearly distinct items make this the largest task."""
    (id_lengths, id_bytes, terms, trends), report_offsets = read_shuffle(store, inputs.reports, partition, _ItemReport)
    (ids, _), indexes = encode_ids(pa.chunked_array([Rows(compute_offsets(id_lengths), id_bytes).to_arrow()]))
    del id_lengths, id_bytes, _

    report_times = inputs.newest_times
    decay = repeat_rows(compute_decay(report_times, report_times.max(), inputs.ranking), report_offsets)
    statistics = sum_item_statistics(indexes, terms, decay)
    node_file = write_columns(store, "item-nodes", partition, Nodes(ids, statistics.degrees))
    del ids, terms, decay
    trending_items = _select_trending_items(inputs, trends, report_offsets, indexes, statistics.degrees)
    del trends
    features, window_count = create_item_features(statistics, inputs.pair_count, inputs.ranking, inputs.sampling)
    popular = _select_top_items(statistics.popularity, POPULAR_LENGTH, len(inputs.aggregates))
    return IndexResult(
        node_file,
        write_shuffle(store, "item-features", partition, take_columns(features, indexes), report_offsets),
        write_columns(store, "item-statistics", partition, statistics),
        write_messages(store, "popular", partition, [ScoredItems(popular, statistics.popularity[popular])]),
        write_columns(store, "trends", partition, trending_items),
        len(statistics.degrees),
        window_count,
    )
