"""The stages that write edge-centric records and train the encoder and the quantizer on them."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.edge_stages import PageRankResult
from coengage.build.executor import Store
from coengage.build.plan import Plan
from coengage.build.tables import concatenate_columns, fetch_rows, read_messages, write_columns, write_messages
from coengage.core.files import FileReference
from coengage.core.row_gather import copy_rows
from coengage.core.rows import NeighborLists, Rows
from coengage.graph.lists import truncate_rows
from coengage.graph.packing import unpack_lists
from coengage.graph.pagerank import NodeType
from coengage.graph.records import EdgeRecords, Edges, NodeFeatures, concatenate_records, join_records
from coengage.model.encoder import load_encoder_class
from coengage.model.quantizer import get_sample_size, train_quantizer

MAX_RECORD_TASKS = 16
_ENCODER_ITEM_NEIGHBORS = 32
_ENCODER_USER_NEIGHBORS = 8
_SAMPLE_BATCH_SIZE = 1 << 17


class RecordInputs(NamedTuple):
    plan: Plan
    ranks: Sequence[PageRankResult]


def create_encoder_features(
    node_type: NodeType, indexes: NDArray[np.uint32], degrees: NDArray[np.uint32], neighbors: Sequence[NeighborLists]
) -> NodeFeatures:
    """Return an encoder's input. `neighbors` holds PageRank lists by the targets' NodeType."""
    return NodeFeatures(
        np.full(len(indexes), node_type == NodeType.ITEM),
        indexes,
        degrees,
        truncate_rows(neighbors[NodeType.ITEM], _ENCODER_ITEM_NEIGHBORS),
        truncate_rows(neighbors[NodeType.USER], _ENCODER_USER_NEIGHBORS),
    )


def _fetch_features(
    store: Store, inputs: RecordInputs, node_type: NodeType, indexes: NDArray[np.uint32]
) -> NodeFeatures:
    def fetch_table(files: Sequence[FileReference]) -> Rows:
        return copy_rows(fetch_rows(store, files, inputs.plan.boundaries[node_type], indexes))

    degrees = fetch_table([result.degrees[node_type] for result in inputs.ranks]).data.view(np.uint32)
    neighbors = [
        unpack_lists(fetch_table([result.neighbors[node_type][target_type] for result in inputs.ranks]))
        for target_type in NodeType
    ]
    return create_encoder_features(node_type, indexes, degrees, neighbors)


def write_records(store: Store, inputs: RecordInputs, task: int) -> FileReference:
    files = [result.sampled_edges for result in inputs.ranks[task::MAX_RECORD_TASKS]]
    edges = concatenate_columns(read_messages(store, files, 0, Edges))
    return write_messages(store, "records", task, [join_records(edges, partial(_fetch_features, store, inputs))])


class TrainInputs(NamedTuple):
    graph: RecordInputs
    records: Sequence[FileReference]


class TrainResult(NamedTuple):
    encoder: FileReference
    quantizer: FileReference
    cluster_count: int
    branch_count: int


def train_models(store: Store, inputs: TrainInputs, task: int) -> TrainResult:
    config, user_count = inputs.graph.plan.config, inputs.graph.plan.get_node_count(NodeType.USER)
    encoder = load_encoder_class(config.encoder).fit(
        concatenate_records(read_messages(store, inputs.records, 0, EdgeRecords)), config.seed
    )
    users = np.arange(get_sample_size(user_count), dtype=np.uint32)  # Index order is hash order.
    batches = np.array_split(users, len(users) // _SAMPLE_BATCH_SIZE + 1)
    sample = [encoder.encode(_fetch_features(store, inputs.graph, NodeType.USER, batch)) for batch in batches]
    quantizer = train_quantizer(np.concatenate(sample), user_count, config.seed)
    return TrainResult(
        store.write_arrays(f"encoder/{task}", encoder.to_arrays()),
        write_columns(store, "quantizer", task, quantizer),
        quantizer.cluster_count,
        quantizer.branch_count,
    )
