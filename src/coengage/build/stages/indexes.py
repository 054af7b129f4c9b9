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
from coengage.config.ranking import RankingConfig
from coengage.core.files import FileReference
from coengage.core.ids import hash_ids
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.schema import LOGGED_EVENT_SCHEMA, EventSource
from coengage.graph.aggregation import aggregate_events, encode_ids
from coengage.graph.budgets import SamplingBudget
from coengage.graph.lists import repeat_rows
from coengage.graph.sampling import ItemFeatures, count_windows
from coengage.graph.weights import (
    ItemStatistics,
    compute_decay,
    compute_item_statistics,
    compute_target_factors,
    find_newest_time,
)
from coengage.index.formats import POPULAR_LENGTH


class Nodes(NamedTuple):
    """The nodes of one type and partition, in index order."""

    ids: Rows
    degrees: NDArray[np.uint32]


class ScoredItems(NamedTuple):
    items: NDArray[np.uint32]  # Relative to the partition's first item.
    scores: NDArray[np.float32]


class _ItemReport(NamedTuple):
    """What the users of one partition contribute to the items of another."""

    ids: Rows
    statistics: ItemStatistics  # Decayed to the sender's newest time.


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
    pair_count: int
    ignored_event_counts: dict[str, int]
    event_count: int
    event_checksum: int
    newest_time: int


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
    reports = [
        _ItemReport(slice_ids(items.ids, start, end), select_columns(statistics, slice(start, end)))
        for start, end in pairwise(find_partition_offsets(items.hashes, inputs.partition_count))
    ]
    return AggregateResult(
        write_columns(store, "user-nodes", partition, Nodes(users.ids, np.diff(histories.offsets).astype(np.uint32))),
        write_messages(store, "histories", partition, [histories]),
        write_messages(store, "item-reports", partition, reports),
        len(users.hashes),
        len(histories.items),
        ignored_event_counts,
        event_count,
        event_checksum,
        newest_time,
    )


class IndexInputs(NamedTuple):
    aggregates: Sequence[AggregateResult]
    ranking: RankingConfig
    sampling: SamplingBudget


class IndexResult(NamedTuple):
    nodes: FileReference
    features: FileReference  # The replies to the reports. Indexes and windows are relative to the partition.
    statistics: FileReference  # ItemStatistics, decayed to the plan's `newest_time`.
    popular: FileReference
    item_count: int
    window_count: int


def index_items(store: Store, inputs: IndexInputs, partition: int) -> IndexResult:
    reports = read_messages(store, [result.reports for result in inputs.aggregates], partition, _ItemReport)
    report_offsets = compute_offsets([report.ids.row_count for report in reports])
    items, indexes = encode_ids(pa.chunked_array([report.ids.to_arrow() for report in reports]))

    report_times = np.array([result.newest_time for result in inputs.aggregates])
    decay = repeat_rows(compute_decay(report_times, report_times.max(), inputs.ranking), report_offsets)
    terms = concatenate_columns([report.statistics for report in reports])
    degrees = np.bincount(indexes, terms.degrees).astype(np.uint32)
    decayed_terms = terms.strengths, *(term * decay for term in terms[2:])
    statistics = ItemStatistics(degrees, *(np.bincount(indexes, term).astype(np.float32) for term in decayed_terms))

    pair_count = sum(result.pair_count for result in inputs.aggregates)
    target_factors = compute_target_factors(statistics, pair_count, inputs.ranking)
    first_windows = compute_offsets(count_windows(degrees, inputs.sampling))
    replies = ItemFeatures(indexes, degrees[indexes], target_factors[indexes], first_windows.astype(np.uint32)[indexes])
    popular = np.argsort(-statistics.popularity, kind="stable")[:POPULAR_LENGTH].astype(np.uint32)
    return IndexResult(
        write_columns(store, "item-nodes", partition, Nodes(items.ids, degrees)),
        write_messages(store, "item-features", partition, split_columns(replies, report_offsets)),
        write_columns(store, "item-statistics", partition, statistics),
        write_messages(store, "popular", partition, [ScoredItems(popular, statistics.popularity[popular])]),
        len(degrees),
        int(first_windows[-1]),
    )
