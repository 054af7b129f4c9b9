"""The stages that turn the log's attribute records into serving files (index/attributes).

Items and values are each partitioned by hash. An item partition reports its values to their partitions, which number
them. It then writes its cells, and sends each value the items that may be among its members.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.plan import Plan, find_overlapping_parts, find_partition_offsets, get_partitions
from coengage.build.stages.indexes import IndexResult, Nodes, ScoredItems
from coengage.build.table_parts import read_table_parts, write_table_parts
from coengage.build.tables import (
    read_columns,
    read_messages,
    read_shuffle,
    slice_ids,
    write_columns,
    write_shuffle,
)
from coengage.core.array_file import Arrays
from coengage.core.files import FileReference
from coengage.core.ids import hash_ids, hash_rows
from coengage.core.rows import Rows, compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.graph.pagerank import NodeType
from coengage.graph.sorting import Integers, mark_run_starts, sort_lexically
from coengage.graph.vocabularies import encode_ids
from coengage.index.attributes.columns import MAX_MEMBER_COUNT, ColumnShape
from coengage.index.attributes.encoders import encode_cell_file, encode_cells, encode_value_file, encode_values


class RecordSplitInputs(NamedTuple):
    read_rows: Callable[[range], Iterator[pa.Table]]  # Of a range of slots, with each key's rows in log order.
    part_count: int
    max_file_bytes: int


def split_records(store: Store, inputs: RecordSplitInputs, task: int) -> list[FileReference]:
    """Copy the records of a range of slots from the log, to files with a table for each of its parts."""

    def write_file() -> None:
        table, count = pa.concat_tables(tables), max(inputs.part_count // SLOT_COUNT, 1)
        parts = get_partitions(hash_ids(table["item_id"]), inputs.part_count) % count
        files.append(write_table_parts(store, f"attribute-records-{len(files)}", task, table, parts, count))
        tables.clear()

    files: list[FileReference] = []
    tables, size = [], 0
    for table in inputs.read_rows(find_overlapping_parts(task, min(inputs.part_count, SLOT_COUNT), SLOT_COUNT)):
        tables += [table.select(ATTRIBUTE_SCHEMA.names).cast(ATTRIBUTE_SCHEMA)] if table else []
        if (size := size + table.nbytes) >= inputs.max_file_bytes:
            write_file()
            size = 0
    if tables:
        write_file()
    return files


class _ItemValues(NamedTuple):
    """A partition's pairs of item and value, ordered by value. The graph's items have the first rows."""

    rows: NDArray[np.uint32]
    value_offsets: NDArray[np.int64]
    popularity: NDArray[np.float32]  # By row. It is 0 unless the item may be in the popular list.
    registered_ids: Rows


class _ValueReport(NamedTuple):
    term_lengths: NDArray[np.int64]
    term_bytes: NDArray[np.uint8]
    known_counts: NDArray[np.int64]
    registered_counts: NDArray[np.int64]


class ItemInputs(NamedTuple):
    record_files: Sequence[Sequence[FileReference]]  # By task of `split_records`.
    part_count: int
    plan: Plan
    indexes: Sequence[IndexResult]

    @property
    def partition_count(self) -> int:
        return max(self.part_count, self.plan.partition_count)


class ItemResult(NamedTuple):
    values: FileReference
    reports: FileReference
    items: range  # The indexes of the graph's items.
    registered_count: int
    registered_id_bytes: int
    names: list[str]
    list_names: list[str]  # Those with several values for one item.


def _read_last_records(store: Store, inputs: ItemInputs, partition: int) -> pa.Table:
    """Return the last record of each of the partition's keys, unless it is a removal."""
    part = partition * inputs.part_count // inputs.partition_count
    task, row = divmod(part, inputs.part_count // len(inputs.record_files))
    tables = read_table_parts(store, inputs.record_files[task], row)
    records = pa.concat_tables([ATTRIBUTE_SCHEMA.empty_table(), *tables])
    if inputs.partition_count > inputs.part_count:
        records = records.filter(get_partitions(hash_ids(records["item_id"]), inputs.partition_count) == partition)
    keys = [records[name].combine_chunks().dictionary_encode().indices.to_numpy() for name in ("attribute", "item_id")]
    order = sort_lexically(*keys)[::-1]
    last_rows = order[mark_run_starts(*(key[order] for key in keys))]
    return records.take(np.sort(last_rows[pc.list_value_length(records["values"]).to_numpy()[last_rows] > 0]))


def _read_graph_items(store: Store, inputs: ItemInputs, partition: int) -> tuple[range, Rows, NDArray[np.float32]]:
    """Return the indexes, the IDs and the popularity of the graph's items in the partition."""
    source = partition * inputs.plan.partition_count // inputs.partition_count
    ids = read_columns(store, inputs.indexes[source].nodes, Nodes).ids
    [popular] = read_messages(store, [inputs.indexes[source].popular], 0, ScoredItems)
    popularity = np.zeros(ids.row_count, np.float32)
    popularity[popular.items] = popular.scores
    start, end = find_partition_offsets(hash_rows(ids, 0), inputs.partition_count)[partition : partition + 2].tolist()
    first_index = inputs.plan.get_first_index(NodeType.ITEM, source)
    return range(first_index + start, first_index + end), slice_ids(ids, start, end), popularity[start:end]


def _encode_terms(records: pa.Table, lengths: Integers) -> tuple[Rows, NDArray[np.uint64], NDArray[np.uint32]]:
    """Return the distinct "name:value" in hash order, their hashes, and the index of each of the records' values."""
    names = records["attribute"].combine_chunks().dictionary_encode()
    values = pc.list_flatten(records["values"]).combine_chunks().dictionary_encode()
    value_count = max(len(values.dictionary), 1)
    pairs = names.indices.to_numpy().astype(np.int64).repeat(lengths) * value_count + values.indices.to_numpy()
    encoded_pairs = pa.array(pairs).dictionary_encode()
    name_indexes, value_indexes = np.divmod(encoded_pairs.dictionary.to_numpy(), value_count)
    texts = pc.binary_join_element_wise(names.dictionary.take(name_indexes), values.dictionary.take(value_indexes), ":")
    terms, ranks = encode_ids(pa.chunked_array([texts]))
    return terms.ids, terms.hashes, ranks[encoded_pairs.indices.to_numpy()]


def report_values(store: Store, inputs: ItemInputs, partition: int) -> ItemResult:
    records = _read_last_records(store, inputs, partition)
    items, known_ids, popularity = _read_graph_items(store, inputs, partition)
    ids, id_indexes = encode_ids(records["item_id"])
    id_rows = pc.index_in(ids.ids.to_arrow(), known_ids.to_arrow()).fill_null(-1).to_numpy().copy()
    registered = np.flatnonzero(id_rows < 0)
    id_rows[registered] = len(items) + np.arange(len(registered))
    lengths = pc.list_value_length(records["values"]).to_numpy()
    terms, hashes, term_indexes = _encode_terms(records, lengths)
    rows = id_rows.astype(np.uint32)[id_indexes].repeat(lengths)
    counts, known_counts = (
        np.bincount(indexes, minlength=terms.row_count) for indexes in (term_indexes, term_indexes[rows < len(items)])
    )
    values = _ItemValues(
        rows[sort_lexically(term_indexes, rows)],
        compute_offsets(counts),
        np.pad(popularity, (0, len(registered))),
        ids.ids.take(registered),
    )
    report = _ValueReport(np.diff(terms.offsets), terms.data, known_counts, counts - known_counts)
    offsets = find_partition_offsets(hashes, inputs.partition_count)
    return ItemResult(
        write_columns(store, "attribute-items", partition, values),
        write_shuffle(store, "attribute-reports", partition, report, offsets, term_bytes=terms.offsets[offsets]),
        items,
        len(registered),
        len(values.registered_ids.data),
        records["attribute"].unique().to_pylist(),
        records["attribute"].filter(lengths > 1).unique().to_pylist(),
    )


class _Values(NamedTuple):
    """The values of a partition, in hash order."""

    terms: Rows
    attributes: NDArray[np.uint8]
    ranks: NDArray[np.uint32]  # Among the attribute's values in the partition.
    item_counts: NDArray[np.int64]


class _ValueReply(NamedTuple):
    indexes: NDArray[np.uint32]  # In _Values.
    attributes: NDArray[np.uint8]
    ranks: NDArray[np.uint32]
    quotas: NDArray[np.int64]  # This many of the recipient's items are among the value's first MAX_MEMBER_COUNT keys.


class NumberInputs(NamedTuple):
    reports: RowFiles
    names: Sequence[str]


class NumberResult(NamedTuple):
    values: FileReference
    replies: FileReference
    value_counts: NDArray[np.int64]  # By attribute.


def _sum_earlier_counts(groups: Integers, counts: Integers) -> NDArray[np.int64]:
    """Return for each row the sum of the `counts` of its group's earlier rows."""
    order, sums = sort_lexically(groups), np.empty(len(groups), np.int64)
    totals = compute_offsets(counts[order])[:-1]
    sums[order] = totals - np.maximum.accumulate(totals * mark_run_starts(groups[order]))
    return sums


def number_values(store: Store, inputs: NumberInputs, partition: int) -> NumberResult:
    reports, report_offsets = read_shuffle(store, inputs.reports, partition, _ValueReport)
    texts = Rows(compute_offsets(reports.term_lengths), reports.term_bytes)
    terms, indexes = encode_ids(pa.chunked_array([texts.to_arrow()]))
    names = pc.list_element(pc.split_pattern(terms.ids.to_arrow(), ":", max_splits=1), 0)
    attributes = pc.index_in(names, pa.array(inputs.names, pa.large_binary())).to_numpy().astype(np.uint8)
    ranks = _sum_earlier_counts(attributes, np.ones(len(attributes), np.int64)).astype(np.uint32)
    counts, count_indexes = np.append(reports.known_counts, reports.registered_counts), np.tile(indexes, 2)
    quotas = np.clip(MAX_MEMBER_COUNT - _sum_earlier_counts(count_indexes, counts), 0, counts).reshape(2, -1).sum(0)
    values = _Values(terms.ids, attributes, ranks, np.bincount(count_indexes, counts, len(ranks)).astype(np.int64))
    reply = _ValueReply(indexes, attributes[indexes], ranks[indexes], quotas)
    return NumberResult(
        write_columns(store, "attribute-numbers", partition, values),
        write_shuffle(store, "attribute-replies", partition, reply, report_offsets),
        np.bincount(attributes, minlength=len(inputs.names)),
    )


class _Members(NamedTuple):
    indexes: NDArray[np.uint32]  # In the recipient's _Values.
    keys: NDArray[np.uint32]
    popularity: NDArray[np.float32]


class CellInputs(NamedTuple):
    items: Sequence[ItemResult]
    first_registered_keys: NDArray[np.int64]  # By partition.
    replies: RowFiles
    first_numbers: NDArray[np.int64]  # By partition and attribute.
    shapes: Mapping[str, ColumnShape]


class ColumnFile(NamedTuple):
    file: FileReference
    sizes: list[int]  # The bytes of each attribute.


def _measure_columns(columns: Sequence[Arrays]) -> list[int]:
    return [sum(array.nbytes for array in arrays.values()) for arrays in columns]


def write_cells(store: Store, inputs: CellInputs, partition: int) -> tuple[ColumnFile, FileReference]:
    """Also return the shuffle of the candidates for members."""
    items, first_registered_key = inputs.items[partition].items, int(inputs.first_registered_keys[partition])
    rows, value_offsets, popularity, registered_ids = read_columns(store, inputs.items[partition].values, _ItemValues)
    replies, reply_offsets = read_shuffle(store, inputs.replies, partition, _ValueReply)
    sources = np.arange(len(inputs.items)).repeat(np.diff(reply_offsets))
    numbers = (inputs.first_numbers[sources, replies.attributes] + replies.ranks).astype(np.uint32)
    counts, columns = np.diff(value_offsets), []
    for attribute, shape in enumerate(inputs.shapes.values()):
        is_own = replies.attributes == attribute
        own_numbers = numbers[is_own].repeat(counts[is_own])
        columns.append(encode_cells(shape, len(popularity), rows[is_own.repeat(counts)], own_numbers))
    arrays = encode_cell_file(items, first_registered_key, registered_ids, columns)
    is_in_quota = np.arange(len(rows)) < (value_offsets[:-1] + replies.quotas).repeat(counts)
    sent = np.flatnonzero(is_in_quota | (popularity > 0)[rows])
    keys = np.r_[items.start : items.stop, first_registered_key : first_registered_key + registered_ids.row_count]
    members = _Members(replies.indexes.repeat(counts)[sent], keys.astype(np.uint32)[rows[sent]], popularity[rows[sent]])
    offsets = np.searchsorted(sent, value_offsets[reply_offsets])
    return (
        ColumnFile(store.write_arrays(f"attribute-cells/{partition}", arrays), _measure_columns(columns)),
        write_shuffle(store, "attribute-members", partition, members, offsets),
    )


class ValueInputs(NamedTuple):
    values: Sequence[FileReference]
    members: RowFiles
    first_numbers: NDArray[np.int64]
    shapes: Mapping[str, ColumnShape]


def write_values(store: Store, inputs: ValueInputs, partition: int) -> ColumnFile:
    values = read_columns(store, inputs.values[partition], _Values)
    (indexes, keys, popularity), _ = read_shuffle(store, inputs.members, partition, _Members)
    order = sort_lexically(indexes, ~popularity.view(np.uint32), keys)
    counts = np.bincount(indexes, minlength=len(values.ranks))
    kept = order[np.arange(len(order)) < (compute_offsets(counts)[:-1] + MAX_MEMBER_COUNT).repeat(counts)]
    members, counts = keys[kept[sort_lexically(indexes[kept], keys[kept])]], np.minimum(counts, MAX_MEMBER_COUNT)
    columns = []
    for attribute, shape in enumerate(inputs.shapes.values()):
        end_rank = shape.value_count - inputs.first_numbers[partition, attribute]
        is_own = (values.attributes == attribute) & (values.ranks < end_rank)
        terms, own_members = values.terms.take(np.flatnonzero(is_own)), members[is_own.repeat(counts)]
        columns.append(
            encode_values(terms, len(inputs.values), values.item_counts[is_own], counts[is_own], own_members)
        )
    arrays = encode_value_file(partition, inputs.shapes, columns)
    return ColumnFile(store.write_arrays(f"attribute-values/{partition}", arrays), _measure_columns(columns))
