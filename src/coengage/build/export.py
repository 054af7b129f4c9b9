"""Converts a build's export files to Parquet, in batches of bounded size, and computes the tables that they omit."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from functools import partial
from pathlib import Path, PurePosixPath
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coengage.build.executor import RowFiles, Store
from coengage.build.executors.local_executor import LocalExecutor
from coengage.build.stages.codes import write_embeddings
from coengage.build.stages.edges import get_table_name, read_source_nodes
from coengage.build.stages.indexes import Nodes
from coengage.build.stages.models import Codebook, create_encoder_features
from coengage.build.tables import (
    fetch_rows,
    read_lists,
    read_pieces,
    restore_columns,
    split_rows,
    write_columns,
    write_lists,
)
from coengage.config.build import BuildConfig
from coengage.core.array_file import Arrays, map_arrays
from coengage.core.errors import InvalidInputError
from coengage.core.files import FileReference
from coengage.core.manifest import EXPORT_FORMAT_VERSION, Manifest
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.graph.budgets import get_list_budget
from coengage.graph.lists import get_entry_rows, truncate_rows
from coengage.graph.packing import concatenate_rows, unpack_lists
from coengage.graph.pagerank import NodeType, SourceNodes, compute_pagerank, pack_transitions
from coengage.graph.products import Operand
from coengage.graph.sorting import find_distinct
from coengage.model.interface import Encoder, encode_nodes, restore_encoder
from coengage.model.quantizer import NO_CODE

Indexes = NDArray[np.int64]  # Sorted and distinct.
Batch = dict[str, pa.Array]

_NODE_BATCH_SIZE = 8192
_EDGE_BATCH_SIZE = 32_768


def _list_table_files(manifest: Manifest, table: str) -> list[FileReference]:
    return [file for file in manifest.export_files if PurePosixPath(file.name).parent.name == table]


def list_user_files(manifest: Manifest) -> list[FileReference]:
    return _list_table_files(manifest, "user-nodes")


class _StoredGraph:
    """A version's typed graph, whose files a local store has. Tasks number the users' partitions, then the items'."""

    def __init__(self, store: Store, manifest: Manifest) -> None:
        self.manifest = manifest
        self.budget = get_list_budget(manifest.user_count + manifest.item_count, manifest.budget_scale)
        self.node_files = list_user_files(manifest) + _list_table_files(manifest, "item-nodes")
        self.edge_files = [
            [
                file
                for source in NodeType
                for file in _list_table_files(manifest, get_table_name(source, target, "edges"))
            ]
            for target in NodeType
        ]
        self.partition_count = len(self.node_files) // len(NodeType)
        self.boundaries = compute_offsets([len(store.read_arrays(file)["degrees"]) for file in self.node_files])

    def read_nodes(self, store: Store, task: int) -> SourceNodes:
        node_type = NodeType(task // self.partition_count)
        first_index = int(self.boundaries[task]) - node_type * self.manifest.user_count
        edges = [files[task] for files in self.edge_files]
        return read_source_nodes(store, node_type, first_index, self.node_files[task], edges)


def _write_transitions(store: Store, inputs: tuple[_StoredGraph, NodeType], task: int) -> FileReference:
    graph, target_type = inputs
    rows = pack_transitions(graph.read_nodes(store, task), graph.budget)[target_type]
    return write_columns(store, "transitions", task, rows)


def _write_neighbors(store: Store, inputs: tuple[_StoredGraph, NodeType, RowFiles], task: int) -> FileReference:
    graph, target_type, transitions = inputs
    nodes, manifest = graph.read_nodes(store, task), graph.manifest
    column_count = (manifest.user_count, manifest.item_count)[target_type]
    operand = Operand(partial(fetch_rows, store, transitions, graph.boundaries), column_count)
    restart_probability = manifest.ranking.restart_probability
    lists = compute_pagerank(nodes, target_type, operand, manifest.user_count, restart_probability, graph.budget)
    name = get_table_name(nodes.node_type, target_type, "neighbors")
    return write_lists(store, name, task % graph.partition_count, lists)


def _embed_nodes(store: Store, inputs: tuple[_StoredGraph, Encoder, list[FileReference]], task: int) -> FileReference:
    graph, encoder, item_neighbors = inputs
    node_type, indexes, degrees, _ = graph.read_nodes(store, task)
    lists = read_lists(store, item_neighbors[task])
    features = create_encoder_features(BuildConfig(), node_type, indexes, degrees, lambda _: lists)
    return write_embeddings(store, node_type, task % graph.partition_count, encode_nodes(encoder, features))


def add_omitted_files(executor: LocalExecutor, manifest: Manifest, tables: Collection[str]) -> Manifest:
    """Compute the PageRank lists and embeddings that `tables` need, unless the files' format stores them."""
    if (version := manifest.export_format_version) > EXPORT_FORMAT_VERSION:
        raise InvalidInputError(f"the graph has export_format_version={version}: export it with a newer release")
    if version == 1:
        return manifest
    graph, neighbors = _StoredGraph(executor.store, manifest), {}
    task_count = len(graph.node_files)
    lacks_embeddings = "embeddings" in tables and not _list_table_files(manifest, "user-embeddings")
    for target_type in NodeType if {"records", "neighbors"} & set(tables) else [NodeType.ITEM] * lacks_embeddings:
        transitions = RowFiles(executor.run_stage("transitions", _write_transitions, (graph, target_type), task_count))
        inputs = graph, target_type, transitions
        neighbors[target_type] = executor.run_stage("pagerank", _write_neighbors, inputs, task_count)
        executor.store.delete_files(transitions.files)
    files = [file for typed_files in neighbors.values() for file in typed_files]
    if lacks_embeddings:
        encoder = restore_encoder(BuildConfig(), read_pieces(executor.store, _list_table_files(manifest, "encoder")))
        files += executor.run_stage("encode", _embed_nodes, (graph, encoder, neighbors[NodeType.ITEM]), task_count)
    return manifest.model_copy(update={"export_files": manifest.export_files + files})


def read_node_ids(path: Path) -> pa.Array:
    return restore_columns(Nodes, map_arrays(path)).ids.to_arrow().cast(pa.large_string())


class GraphExport:
    """Reads the export files of `manifest`, each of which is at `directory / file.name`."""

    def __init__(self, manifest: Manifest, directory: Path, record_neighbor_count: int) -> None:
        self._record_neighbor_count = record_neighbor_count
        self._code_table = "embeddings" if manifest.export_format_version == 1 else "codes"
        self._paths: dict[str, list[Path]] = defaultdict(list)  # By table and partition.
        for file in manifest.export_files:
            self._paths[PurePosixPath(file.name).parent.name].append(directory / file.name)
        self.partition_count = len(list_user_files(manifest))
        self._boundaries = [
            compute_offsets([len(self._map_nodes(node_type, part).degrees) for part in range(self.partition_count)])
            for node_type in NodeType
        ]

    def write_partition(self, table: str, partition: int, output_directory: Path) -> None:
        """Write `<output_directory>/<table>/part-<partition>.parquet`, unless the partition has no rows."""
        generators: dict[str, Callable[[NodeType, Indexes], Iterator[Batch]]] = {
            "edges": self._generate_edges,
            "records": self._generate_records,
            "neighbors": self._generate_neighbors,
            "embeddings": self._generate_embeddings,
            "codes": self._generate_codes,
        }
        batches = (
            pa.table(batch)
            for node_type, indexes in self._split_partition(partition)
            for batch in generators[table](node_type, indexes)
        )
        path = output_directory / table / f"part-{partition:05}.parquet"
        path.parent.mkdir(exist_ok=True)
        if (first_batch := next(batches, None)) is not None:
            # Without the Arrow schema, readers get strings instead of dictionaries.
            with pq.ParquetWriter(path.absolute(), first_batch.schema, store_schema=False) as writer:
                writer.write_table(first_batch)
                for batch in batches:
                    writer.write_table(batch)

    def _split_partition(self, partition: int) -> Iterator[tuple[NodeType, Indexes]]:
        for node_type in NodeType:
            first_index, end_index = self._boundaries[node_type][partition : partition + 2]
            for start in range(first_index, end_index, _NODE_BATCH_SIZE):
                yield node_type, np.arange(start, min(start + _NODE_BATCH_SIZE, end_index))

    def _map_file(self, table: str, partition: int) -> Arrays:
        return map_arrays(self._paths[table.lower()][partition])

    def _map_nodes(self, node_type: NodeType, partition: int) -> Nodes:
        return restore_columns(Nodes, self._map_file(f"{node_type.name}-nodes", partition))

    def _read_nodes(self, node_type: NodeType, indexes: Indexes) -> Batch:
        ids, degrees = [], [np.empty(0, np.uint32)]
        for partition, rows in split_rows(indexes, self._boundaries[node_type]):
            nodes = self._map_nodes(node_type, partition)
            ids.append(nodes.ids.take(rows))
            degrees.append(nodes.degrees[rows])
        return {
            "type": pa.repeat(node_type.name.lower(), len(indexes)),
            "id": concatenate_rows(ids).to_arrow().cast(pa.string()),
            "degree": pa.array(np.concatenate(degrees)),
        }

    def _read_lists(self, node_type: NodeType, indexes: Indexes, target_type: NodeType, kind: str) -> NeighborLists:
        table, parts = get_table_name(node_type, target_type, kind), split_rows(indexes, self._boundaries[node_type])
        return unpack_lists(concatenate_rows([Rows(**self._map_file(table, part)).take(rows) for part, rows in parts]))

    def _read_features(self, node_type: NodeType, indexes: Indexes, max_length: int | None) -> Batch:
        batch = self._read_nodes(node_type, indexes)
        for target_type in NodeType:
            lists = self._read_lists(node_type, indexes, target_type, "neighbors")
            offsets, targets, scores = lists if max_length is None else truncate_rows(lists, max_length)
            distinct_targets, positions = find_distinct(targets.astype(np.int64))
            ids = pa.DictionaryArray.from_arrays(positions, self._read_nodes(target_type, distinct_targets)["id"])
            batch[f"{target_type.name.lower()}_neighbors"] = pa.LargeListArray.from_arrays(offsets, ids)
            batch[f"{target_type.name.lower()}_scores"] = pa.LargeListArray.from_arrays(offsets, scores)
        return batch

    def _join_edges(
        self, node_type: NodeType, indexes: Indexes, read_endpoints: Callable[[NodeType, Indexes], Batch]
    ) -> Iterator[Batch]:
        for target_type in NodeType:
            offsets, targets, weights = self._read_lists(node_type, indexes, target_type, "edges")
            sides = ("source", node_type, indexes[get_entry_rows(offsets)]), ("target", target_type, targets)
            for start in range(0, len(targets), _EDGE_BATCH_SIZE):
                batch, edges = {}, slice(start, start + _EDGE_BATCH_SIZE)
                for side, side_type, endpoints in sides:
                    distinct_endpoints, positions = find_distinct(endpoints[edges].astype(np.int64))
                    for name, column in read_endpoints(side_type, distinct_endpoints).items():
                        batch[f"{side}_{name}"] = column.take(positions)
                yield batch | {"weight": pa.array(weights[edges])}

    def _generate_edges(self, node_type: NodeType, indexes: Indexes) -> Iterator[Batch]:
        return self._join_edges(node_type, indexes, self._read_nodes)

    def _generate_records(self, node_type: NodeType, indexes: Indexes) -> Iterator[Batch]:
        return self._join_edges(
            node_type, indexes, partial(self._read_features, max_length=self._record_neighbor_count)
        )

    def _generate_neighbors(self, node_type: NodeType, indexes: Indexes) -> Iterator[Batch]:
        yield self._read_features(node_type, indexes, None)

    def _read_column(self, node_type: NodeType, indexes: Indexes, kind: str, name: str) -> NDArray[Any]:
        [(partition, rows)] = split_rows(indexes, self._boundaries[node_type])
        return self._map_file(f"{node_type.name}-{kind}", partition)[name][rows]

    def _generate_embeddings(self, node_type: NodeType, indexes: Indexes) -> Iterator[Batch]:
        vectors = self._read_column(node_type, indexes, "embeddings", "vectors")
        column = pa.FixedSizeListArray.from_arrays(vectors.astype(np.float32).ravel(), vectors.shape[1])
        yield self._read_nodes(node_type, indexes) | {"embedding": column}

    def _generate_codes(self, node_type: NodeType, indexes: Indexes) -> Iterator[Batch]:
        codes = self._read_column(node_type, indexes, self._code_table, "codes").reshape(len(indexes), -1)[:, 0].copy()
        _, branch_count, _ = Codebook(**self._map_file("second-level", 0)).centroids.shape
        first_level, second_level = np.divmod(codes, branch_count)
        columns = {"code": codes, "first_level": first_level, "second_level": second_level}
        nullable_columns = {name: pa.array(column, mask=codes == NO_CODE) for name, column in columns.items()}
        yield self._read_nodes(node_type, indexes) | nullable_columns
