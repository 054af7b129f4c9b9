"""Runs the stages that build a version's attribute files. See journal/decisions/memory/attribute-columns.md."""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from coengage.build.executor import Executor, RowFiles
from coengage.build.plan import Plan, get_partition_count
from coengage.build.stages.attributes import (
    CellInputs,
    ItemInputs,
    ItemResult,
    NumberInputs,
    NumberResult,
    RecordSplitInputs,
    ValueInputs,
    number_values,
    report_values,
    split_records,
    write_cells,
    write_values,
)
from coengage.build.stages.indexes import IndexResult
from coengage.build.task_batches import run_short_tasks
from coengage.config.build import BuildConfig
from coengage.core.attribute_records import AttributeRecords
from coengage.core.files import FileReference
from coengage.core.rows import compute_offsets
from coengage.core.slots import SLOT_COUNT
from coengage.index.attributes.cells import MASK_VALUE_COUNT, MAX_DISTINCT_VALUES
from coengage.index.attributes.columns import ATTRIBUTE_CAPACITY, ColumnShape

_RECORD_BYTES_PER_EVENT = 24  # So many bytes of records need a task's memory for one event.
_FILE_MEMORY_SHARE = 1 / 8
_VERSION_MEMORY_SHARE, _MIN_COLUMN_BUDGET = 1 / 2, 64 << 20


class AttributeColumns(NamedTuple):
    offset: int = 0  # Servers apply the records above it.
    names: Sequence[str] = ()
    files: Sequence[FileReference] = ()


def copy_attribute_records(
    executor: Executor, config: BuildConfig, read_rows: Callable[[range], Iterator[pa.Table]], size: int
) -> AttributeRecords:
    """Copy records of `size` decoded bytes to the workers, so that the later stages don't need the log."""
    part_count = get_partition_count(size // _RECORD_BYTES_PER_EVENT, config)
    inputs = RecordSplitInputs(read_rows, part_count, int(_FILE_MEMORY_SHARE * config.task_memory))
    files = executor.run_stage("attribute-records", split_records, inputs, min(part_count, SLOT_COUNT)) if size else []
    return AttributeRecords(part_count, files)


def _write_columns(
    executor: Executor, items: Sequence[ItemResult], values: Sequence[NumberResult], shapes: dict[str, ColumnShape]
) -> tuple[list[FileReference], dict[str, int]]:
    """Return the serving files, and the bytes of each attribute in them."""
    first_keys = items[-1].items.stop + compute_offsets([result.registered_count for result in items])
    first_numbers = np.cumsum([np.zeros(len(shapes), np.int64), *(result.value_counts for result in values)], axis=0)
    cell_inputs = CellInputs(items, first_keys, RowFiles([result.replies for result in values]), first_numbers, shapes)
    cells, members = zip(
        *run_short_tasks(executor, "attribute-cells", write_cells, cell_inputs, len(items)), strict=True
    )
    value_inputs = ValueInputs([result.values for result in values], RowFiles(members), first_numbers, shapes)
    files = [*cells, *run_short_tasks(executor, "attribute-values", write_values, value_inputs, len(values))]
    executor.store.delete_files(members)
    sizes = np.sum([file.sizes for file in files], axis=0).tolist()
    return [file.file for file in files], dict(zip(shapes, sizes, strict=True))


def _fit_columns(
    executor: Executor, items: Sequence[ItemResult], names: Sequence[str], max_size: float
) -> list[FileReference]:
    """Omit the values of the largest attributes until the others fit in `max_size` bytes."""
    inputs = NumberInputs(RowFiles([result.reports for result in items]), names)
    values = run_short_tasks(executor, "attribute-numbers", number_values, inputs, len(items))
    list_names, shapes = {name for result in items for name in result.list_names}, {}
    for name, count in zip(names, np.sum([result.value_counts for result in values], axis=0).tolist(), strict=True):
        has_masks = name in list_names and count <= MASK_VALUE_COUNT
        shapes[name] = ColumnShape(min(count, MAX_DISTINCT_VALUES), has_masks, count > MAX_DISTINCT_VALUES)
    files, sizes = _write_columns(executor, items, values, shapes)
    if sum(sizes.values()) > max_size:
        while sum(sizes.values()) > max_size:
            del sizes[largest_name := max(sizes, key=sizes.__getitem__)]
            shapes[largest_name] = ColumnShape(0, False, True)
        oversized_files, (files, _) = files, _write_columns(executor, items, values, shapes)
        executor.store.delete_files(list(set(oversized_files) - set(files)))
    executor.store.delete_files([file for result in values for file in (result.values, result.replies)])
    return files


def build_attribute_columns(
    executor: Executor,
    records: AttributeRecords | None,
    log_offset: int,
    plan: Plan,
    indexes: Sequence[IndexResult],
    version_memory: int | None,
) -> AttributeColumns:
    """`records` are all up to `log_offset`. Servers replay the log if these are absent or don't fit."""
    if records is None or not records.files:
        return AttributeColumns(log_offset if records else 0)
    inputs = ItemInputs(records.task_files, records.part_count, plan, indexes)
    items = run_short_tasks(executor, "attribute-items", report_values, inputs, inputs.partition_count)
    names = sorted({name for result in items for name in result.names})
    budget = math.inf if version_memory is None else max(_VERSION_MEMORY_SHARE * version_memory, _MIN_COLUMN_BUDGET)
    budget -= sum(result.registered_id_bytes for result in items)
    # The names exceed the capacity only if the log has lost the removals of released ones.
    if budget < 0 or len(names) > ATTRIBUTE_CAPACITY:
        columns = AttributeColumns()
    else:
        columns = AttributeColumns(log_offset, names, _fit_columns(executor, items, names, budget) if names else ())
    executor.store.delete_files([file for result in items for file in (result.values, result.reports)])
    return columns
