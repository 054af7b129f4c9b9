"""Adds attribute files to an existing graph, with the build's stages."""

import numpy as np

from coengage.build.attribute_columns import build_attribute_columns, copy_attribute_records
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.plan import Plan, find_partition_offsets
from coengage.build.stages.indexes import IndexResult, Nodes, ScoredItems
from coengage.build.tables import slice_ids, write_columns, write_messages
from coengage.config.build import BuildConfig
from coengage.core.ids import get_slots, hash_ids, hash_rows
from coengage.core.rows import Rows
from coengage.index.shard_files import ShardFiles
from coengage.retrieval.local_engine import LocalEngine


def _write_indexes(store, manifest, partition_count):
    """Return the plan's boundaries, and the files of the stage `index` that the attribute stages read."""
    indexes = np.arange(manifest.item_count, dtype=np.uint32)
    ids = Rows.from_arrow(LocalEngine(manifest, store.directory).read_item_ids(indexes).dictionary_decode())
    popular_items = ShardFiles(manifest, 0, store.directory).common["popular_items"]
    boundaries, results = find_partition_offsets(hash_rows(ids, 0), partition_count), []
    for partition in range(partition_count):
        start, end = boundaries[partition : partition + 2].tolist()
        ranks = np.flatnonzero((popular_items >= start) & (popular_items < end))
        popular = ScoredItems(popular_items[ranks] - start, (len(popular_items) - ranks).astype(np.float32))
        files = dict.fromkeys(IndexResult._fields) | {
            "nodes": write_columns(store, "nodes", partition, Nodes(slice_ids(ids, start, end), indexes[start:end])),
            "popular": write_messages(store, "popular", partition, [popular]),
        }
        results.append(IndexResult(**files))
    return boundaries, results


def add_attribute_columns(
    manifest, directory, tables, config=None, partition_count=2, thread_count=2, version_memory=None, on_progress=None
):
    """Return `manifest` with the files of `tables`, which are in ATTRIBUTE_SCHEMA and in log order."""

    def read_rows(slots):
        for table, row_slots in zip(tables, table_slots, strict=True):
            yield table.filter((row_slots >= slots.start) & (row_slots <= slots[-1]))

    table_slots, config = [get_slots(hash_ids(table["item_id"])) for table in tables], config or BuildConfig()
    executor = LocalExecutor(LocalStore(directory, "attributes"), thread_count, on_progress)
    boundaries, indexes = _write_indexes(executor.store, manifest, partition_count)
    records = copy_attribute_records(executor, config, read_rows, sum(table.nbytes for table in tables))
    plan = Plan(config, None, None, None, None, (boundaries, boundaries))
    columns = build_attribute_columns(executor, records, 1, plan, indexes, version_memory)
    executor.store.delete_files(records.files + [file for result in indexes for file in (result.nodes, result.popular)])
    fields = {"attribute_offset": columns.offset, "attribute_names": list(columns.names)}
    return manifest.model_copy(update=fields | {"common_files": [*manifest.common_files, *columns.files]})
