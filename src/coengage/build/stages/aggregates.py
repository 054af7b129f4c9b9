"""The stages that merge rows of the log into the stored aggregates, and reads of those aggregates."""

import math
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import find_overlapping_parts, get_partition_count, get_partitions
from coengage.build.table_parts import read_table_parts, write_table_parts
from coengage.build.tables import fetch_common_rows, restore_columns, write_messages
from coengage.config.build import BuildConfig
from coengage.core.aggregates import RetentionRule
from coengage.core.files import FileReference
from coengage.core.ids import hash_ids, hash_rows
from coengage.core.row_gather import copy_rows
from coengage.core.rows import Rows
from coengage.core.slots import SLOT_COUNT
from coengage.events.checksum import hash_events
from coengage.events.schema import (
    EVENT_SCHEMA,
    LOGGED_EVENT_SCHEMA,
    MAX_TIMESTAMP,
    UNKNOWN_TIMESTAMP,
    concatenate_events,
    select_event_columns,
)
from coengage.events.type_values import remove_event_types
from coengage.events.values import append_values
from coengage.graph.bit_packing import unpack_arrays
from coengage.graph.event_sets import (
    Entries,
    EventSet,
    concatenate_sets,
    create_event_set,
    merge_sets,
    remove_future_copies,
    remove_unused_ids,
)
from coengage.graph.gather import omit_zeros, take_elements
from coengage.graph.retention import (
    EventLimit,
    compute_levels,
    count_levels,
    count_unlisted_types,
    mark_listed_types,
    select_retained,
)
from coengage.graph.vocabularies import Vocabulary

RowFilter: TypeAlias = Callable[[pa.Table], pa.Table]

_COLUMNS = [*EVENT_SCHEMA.names, "acknowledged_at"]
_OPTIONAL_COLUMNS = [f"entries.{name}" for name in Entries._fields[4:]]


class LogRows(NamedTuple):
    """Picklable access to consecutive segments. The functions receive a range of slots."""

    row_count: int
    read_rows: Callable[[range], Iterator[pa.Table]]
    create_filter: Callable[[range], RowFilter] | None = None  # Its filter removes deleted and expired rows.
    last_offsets: Sequence[int] = ()  # Of each segment.
    after_offset: int = -1  # The aggregates already have the rows up to this offset.
    id_bytes: int = 0  # An estimate of the summed lengths of all user and item IDs.
    readers: Sequence[Callable[[range], Iterator[pa.Table]]] = ()  # Like `read_rows`, for runs of the segments.
    omitted_types: Collection[str] = ()


class _PartFile(NamedTuple):
    user_ids: Rows
    item_ids: Rows
    type_names: Rows
    entries: Entries


def write_part(store: Store, name: str, part: int, events: EventSet) -> FileReference:
    users, items, types, entries = remove_unused_ids(events)
    return write_messages(store, name, part, [_PartFile(users.ids, items.ids, types.ids, entries)])


def _read_parts(store: Store, files: Sequence[FileReference | None], index: int, count: int) -> Iterator[EventSet]:
    """Yield the stored events of hash range `index` of `count`."""
    for file in filter(None, (files[part] for part in find_overlapping_parts(index, count, len(files)))):
        [arrays] = unpack_arrays(copy_rows(fetch_common_rows(store, RowFiles([file]), [0])), _OPTIONAL_COLUMNS)
        part = restore_columns(_PartFile, arrays)
        events = EventSet._make([*(Vocabulary(ids, hash_rows(ids, 0)) for ids in part[:3]), part.entries])
        users = np.searchsorted(get_partitions(events.users.hashes, count), [index, index + 1]).astype(np.uint32)
        yield events.select_entries(slice(*np.searchsorted(events.entries.users, users)))


class GraphEvents(NamedTuple):
    """The stored events that a graph holds."""

    files: Sequence[FileReference]
    rule: RetentionRule
    limit: EventLimit
    event_types: Collection[str]
    event_count: int  # An upper bound.
    mean_id_bytes: float = 0
    max_tuning_events: float = math.inf  # As many of these events fit in `build.task_memory`.

    def read_partition(self, store: Store, partition: int, partition_count: int) -> EventSet:
        parts = _read_parts(store, self.files, partition, partition_count)
        if len(self.files) > partition_count:  # Only the selected events of all these parts fit in a task's memory.
            limit = EventLimit(self.limit.level)
            parts = (remove_unused_ids(select_retained(part, self.rule, limit, self.event_types)) for part in parts)
        return select_retained(concatenate_sets(list(parts)), self.rule, self.limit, self.event_types)

    def read_events(self, store: Store, user_share: float) -> pa.Table:
        """Return the events of the first `user_share` of users, with the columns of EVENT_SCHEMA and `acknowledged_at`.

        That time is the clipped timestamp. Neither the rows nor their order depend on the number of `files`.
        """
        count, tables = get_partition_count(self.event_count, BuildConfig(), self.mean_id_bytes), []
        for partition in range(math.ceil(user_share * count)):
            events = self.read_partition(store, partition, count)
            is_sampled = (events.users.hashes >> 32 < user_share * 2**32)[events.entries.users]
            is_sampled &= mark_listed_types(events, self.event_types)
            events = remove_future_copies(events.select_entries(is_sampled))
            tables.append(append_values(_decode_entries(events), events.entries.values))
        return _concatenate_tables(tables)


def _decode_entries(events: EventSet) -> pa.Table:
    users, items, types, times, skews = events.entries[:5]
    user_ids, item_ids, type_names = (vocabulary.ids.to_arrow().cast(pa.string()) for vocabulary in events[:3])
    event_types = pa.DictionaryArray.from_arrays(types.astype(np.int32), type_names)
    return pa.table([user_ids.take(users), item_ids.take(items), event_types, times + skews, times], names=_COLUMNS)


def _create_filter(rows: LogRows, slots: range) -> RowFilter:
    return rows.create_filter(slots) if rows.create_filter else lambda table: table


def _read_log(rows: LogRows, slots: range, row_filter: RowFilter, totals: NDArray[np.uint64]) -> Iterator[pa.Table]:
    """Yield the rows to merge. Add the count and the hashes of all read rows to `totals`, by segment."""
    last_offsets = np.array(rows.last_offsets)
    for table in rows.read_rows(slots):
        offsets = table["offset"].to_numpy()
        if len(last_offsets):
            segments = np.searchsorted(last_offsets, offsets)
            totals[0] += np.bincount(segments, minlength=len(last_offsets)).astype(np.uint64)
            np.add.at(totals[1], segments, hash_events(table))
        is_new = offsets > rows.after_offset
        table = remove_event_types(table if is_new.all() else table.filter(is_new), rows.omitted_types)
        yield select_event_columns(row_filter(table), _COLUMNS)


def _concatenate_tables(tables: Sequence[pa.Table]) -> pa.Table:
    return concatenate_events([LOGGED_EVENT_SCHEMA.empty_table().select(_COLUMNS), *tables])


class SplitInputs(NamedTuple):
    rows: LogRows
    tasks: Sequence[tuple[range, int]]  # Each one's slots and index into `rows.readers`.
    part_count: int
    max_file_rows: int


class SplitResult(NamedTuple):
    files: list[FileReference]  # Each has a row with an Arrow stream for each part of the task's slots.
    segment_totals: NDArray[np.uint64]  # The row counts, then the row checksums.


def split_slots(store: Store, inputs: SplitInputs, task: int) -> SplitResult:
    """Read some slots of some segments, once for all of their parts. The log has no index within a slot."""

    def write_file() -> None:
        table, count = _concatenate_tables(tables), inputs.part_count // SLOT_COUNT * len(slots)
        parts = get_partitions(hash_ids(table["user_id"]), inputs.part_count) % count
        result.files.append(write_table_parts(store, f"split/{len(result.files)}", task, table, parts, count))
        tables.clear()

    slots, reader = inputs.tasks[task]
    rows = inputs.rows._replace(read_rows=inputs.rows.readers[reader])
    result, tables, row_count = SplitResult([], np.zeros((2, len(inputs.rows.last_offsets)), np.uint64)), [], 0
    for table in _read_log(rows, slots, _create_filter(rows, slots), result.segment_totals):
        tables.append(table)
        if (row_count := row_count + len(table)) >= inputs.max_file_rows:
            write_file()
            row_count = 0
    if row_count:
        write_file()
    return result


class MergeInputs(NamedTuple):
    rows: LogRows
    split_files: dict[int, list[FileReference]]  # By their first part, if there are more parts than slots.
    stored_files: Sequence[FileReference | None]
    stored_offset: int | None  # The cut of `stored_files`, if it is that of an earlier build.
    parts: Sequence[int]  # By task.
    part_count: int
    rule: RetentionRule
    max_level: int
    event_types: Collection[str]
    evicted_types: Collection[str]
    name: str


class MergeResult(NamedTuple):
    file: FileReference
    event_count: int
    level_counts: NDArray[np.int64]  # Of the configured types.
    segment_totals: NDArray[np.uint64]  # As in SplitResult. Empty if the rows came from `split_files`.
    level_id_bytes: NDArray[np.int64]
    has_values: bool
    has_used_rows: bool  # Whether a row that passed the filter has a type with a positive weight.
    removed_type_counts: dict[str, int]


def _remove_outdated(events: EventSet, stored_offset: int, first_epoch: int, row_filter: RowFilter) -> EventSet:
    """Remove the events that have expired, or whose user was deleted, since the cut at `stored_offset`."""

    def mark_kept_rows(rows: pa.Table, **values: int) -> NDArray[np.bool_]:
        for name, value in ({"offset": stored_offset, "acknowledged_at": MAX_TIMESTAMP} | values).items():
            rows = rows.append_column(name, [np.full(len(rows), value)])
        is_kept = np.zeros(len(rows), np.bool_)
        is_kept[row_filter(rows.append_column("index", [np.arange(len(rows))]))["index"].to_numpy()] = True
        return is_kept

    # Only a deletion after `stored_offset` removes these rows, and it removes all of the user's stored events.
    users = pa.table({"user_id": events.users.ids.to_arrow()})
    is_user_kept = mark_kept_rows(users, timestamp=MAX_TIMESTAMP)
    is_kept = take_elements(is_user_kept, events.entries.users)
    if first_epoch:
        is_kept &= events.entries.epochs >= first_epoch
    # An amendment of an earlier deletion removes single events of a returning user.
    if (is_returning := is_user_kept & ~mark_kept_rows(users, timestamp=UNKNOWN_TIMESTAMP)).any():
        indexes = np.flatnonzero(is_kept & is_returning[events.entries.users])
        rows = _decode_entries(events.select_entries(indexes)).drop_columns("acknowledged_at")
        is_kept[indexes] = mark_kept_rows(rows, is_legacy=True)  # Their timestamps have already been checked.
    return events.select_entries(is_kept)


def merge_part(store: Store, inputs: MergeInputs, task: int) -> MergeResult:
    part, rule = inputs.parts[task], inputs.rule
    slots = find_overlapping_parts(part, inputs.part_count, SLOT_COUNT)
    row_filter = _create_filter(inputs.rows, slots)
    totals = np.zeros((2, 0 if inputs.split_files else len(inputs.rows.last_offsets)), np.uint64)
    if inputs.split_files:
        first_part = max(first for first in inputs.split_files if first <= part)
        tables = read_table_parts(store, inputs.split_files[first_part], part - first_part)
    else:
        tables = list(_read_log(inputs.rows, slots, row_filter, totals))
    events = create_event_set(_concatenate_tables(tables), rule.epoch_ms)
    del tables
    used_types = [name for name in inputs.event_types if rule.lifetimes.get(name, 1)]
    has_used_rows = bool(mark_listed_types(events, used_types).any())
    stored = _read_parts(store, inputs.stored_files, part, inputs.part_count)
    if (stored_offset := inputs.stored_offset) is not None:
        is_in_window = rule.after_offset is not None and stored_offset > rule.after_offset  # The cut is backdated.
        first_epoch = 0 if is_in_window else rule.first_epoch
        stored = (_remove_outdated(events, stored_offset, first_epoch, row_filter) for events in stored)
    events = merge_sets(list(stored), events)
    if rule.last_epoch is not None:
        epochs = np.minimum(events.entries.epochs, rule.last_epoch)
        events = events._replace(entries=events.entries._replace(epochs=epochs))
    levels, is_counted = compute_levels(events, rule)
    is_counted &= mark_listed_types(events, inputs.event_types)
    level_counts, level_id_bytes = count_levels(events, levels, is_counted)
    events = events.select_entries((levels <= inputs.max_level) & ~mark_listed_types(events, inputs.evicted_types))
    file = write_part(store, inputs.name, part, events)
    has_values, removed_counts = (
        bool(omit_zeros(events.entries.values).any()),
        count_unlisted_types(events, inputs.event_types),
    )
    return MergeResult(
        file, len(events.entries.users), level_counts, totals, level_id_bytes, has_values, has_used_rows, removed_counts
    )
