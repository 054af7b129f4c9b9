"""The node encoder: an embedding table for well-connected items, aggregated over PageRank neighbors."""

from dataclasses import dataclass
from functools import cached_property
from typing import Self, cast

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.ids import hash_ids
from coengage.core.rows import NeighborLists
from coengage.graph.records import EdgeRecords, NodeFeatures, NodesWithIds, get_max_record_count
from coengage.model.aggregation import (
    DIMENSION,
    AnchorIndex,
    gather_vectors,
    index_anchors,
    scatter_vectors,
    select_anchors,
)

BASE_ANCHOR_COUNT = 1 << 17
ITEMS_PER_ANCHOR = 64
PROPAGATION_STEPS = 3
BATCH_SIZE = 256
MAX_BATCH_COUNT = 400
MAX_EPOCHS = 4
TEMPERATURE = 0.2
LEARNING_RATE = 0.3
UPDATE_SHARES = 0.05, 0.2, 0.5  # Of the difference between the previous version's table and the trained table.
LOSS_TOLERANCE = 0.05  # Of the trained table's gain over a constant prediction.
_VALIDATION_STRIDE = 64  # One in this many edges is held out from gradient descent.
_PROPAGATION_BATCH_SIZE = 4096
_COVARIANCE_SAMPLE_SIZE = 20_000


def normalize_rows(vectors: NDArray[np.float32]) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return the unit vectors and the inverse norms. Both are zero for a zero vector."""
    norms = np.sqrt(np.vecdot(vectors, vectors))[:, None]
    inverse_norms = np.divide(1, norms, out=np.zeros_like(norms), where=norms > 0)
    return vectors * inverse_norms, inverse_norms


def _predict_targets(sources: NDArray[np.float32], targets: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return each source's softmax over all targets."""
    probabilities: NDArray[np.float32] = np.exp((sources / TEMPERATURE) @ targets.T)
    probabilities /= probabilities.sum(axis=1, keepdims=True)
    return probabilities


def compute_contrastive_gradient(vectors: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the gradient of the summed softmax loss on cosine similarities.

    `vectors` holds a batch's sources, then their targets. The other targets are a source's negatives.
    """
    units, inverse_norms = normalize_rows(vectors)
    sources, targets = np.split(units, 2)
    errors = _predict_targets(sources, targets)
    errors[np.diag_indices_from(errors)] -= 1
    gradient = np.concatenate([errors @ targets, errors.T @ sources])
    return (gradient - units * np.vecdot(gradient, units)[:, None]) * (inverse_norms / TEMPERATURE)


def propagate_table(lists: NeighborLists, table: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return for each anchor the normalized sum of the whitened embeddings of the nodes whose `lists` hold it.

    Anchors that share nodes converge. Whitening keeps a well-connected graph from converging to one vector.
    """
    nodes = np.arange(len(lists.offsets) - 1, dtype=np.uint32)
    sums, row_scales = np.zeros_like(table), np.ones(len(table), np.float32)
    for batch in np.array_split(nodes, len(nodes) // _PROPAGATION_BATCH_SIZE + 1):
        scatter_vectors(lists, batch, normalize_rows(gather_vectors(lists, batch, table))[0], row_scales, sums)
    sampled_nodes = nodes[:: len(nodes) // _COVARIANCE_SAMPLE_SIZE + 1].copy()
    sample, _ = normalize_rows(gather_vectors(lists, sampled_nodes, table))
    variances, axes = np.linalg.eigh(sample.T @ sample + np.eye(table.shape[1], dtype=np.float32))
    return normalize_rows(sums @ (axes / np.sqrt(variances) @ axes.T))[0]


def _gather_endpoints(records: EdgeRecords, edges: NDArray[np.int64]) -> NDArray[np.uint32]:
    return np.concatenate([records.source_rows[edges], records.target_rows[edges]])


def _train_table(lists: NeighborLists, records: EdgeRecords, seed: int, table: NDArray[np.float32]) -> None:
    """Lower the contrastive loss on the edges of `records`, in place."""
    # Frequent rows receive more updates, so each update is smaller.
    row_counts = np.bincount(lists.indexes, minlength=len(table)) + 1
    row_scales = np.minimum(np.sqrt(row_counts.mean() / row_counts), 1).astype(np.float32)
    edges, generator = np.flatnonzero(np.arange(len(records.weights)) % _VALIDATION_STRIDE), np.random.default_rng(seed)
    batch_count = min(MAX_BATCH_COUNT, -(-MAX_EPOCHS * len(edges) // BATCH_SIZE))
    for batch in range(batch_count):
        nodes = _gather_endpoints(records, generator.choice(edges, BATCH_SIZE))
        gradient = compute_contrastive_gradient(gather_vectors(lists, nodes, table))
        gradient *= -LEARNING_RATE * (1 - batch / batch_count)
        scatter_vectors(lists, nodes, gradient, row_scales, table)


def _compute_gain(lists: NeighborLists, records: EdgeRecords, table: NDArray[np.float32]) -> float:
    """Return how far the contrastive loss on the held-out edges is below that of a constant prediction."""
    edges, gain = np.arange(0, len(records.weights), _VALIDATION_STRIDE), 0.0
    batch_count = -(-len(edges) // BATCH_SIZE)
    for batch in range(batch_count):
        vectors = gather_vectors(lists, _gather_endpoints(records, edges[batch::batch_count]), table)
        sources, targets = np.split(normalize_rows(vectors)[0], 2)
        gain += np.log(len(targets) * _predict_targets(sources, targets).diagonal()).sum()
    return gain


@dataclass(frozen=True)
class NeighborEncoder:
    """Embeds any node, seen in training or not, from the anchors among its item neighbors."""

    anchors: NDArray[np.uint32]  # The sorted indexes of the items that have a table row.
    keys: NDArray[np.uint64]  # Seeded hashes of the anchors' IDs. Unlike indexes, they are equal in all versions.
    table: NDArray[np.float32]

    @classmethod
    def initialize(cls, records: EdgeRecords, seed: int, task_memory: int | None = None) -> Self:
        """Return an untrained encoder, whose anchors are the most frequent item neighbors in `records`."""
        nodes = cast(NodesWithIds, records.nodes)
        items, counts = np.unique(nodes.item_neighbors.indexes, return_counts=True)
        # The largest index estimates the item count.
        anchor_count = max(min(items.max(initial=0) // ITEMS_PER_ANCHOR, len(records.weights)), BASE_ANCHOR_COUNT)
        if task_memory:
            anchor_count = min(anchor_count, get_max_record_count(task_memory))
        anchors = np.sort(items[np.argsort(-counts, kind="stable")[:anchor_count]])
        keys = hash_ids(nodes.read_item_ids(anchors), 1 + seed % 2**30)
        bits = np.unpackbits(keys.view(np.uint8)).reshape(-1, DIMENSION)
        return cls(anchors, keys, normalize_rows(bits - np.float32(0.5))[0])

    @classmethod
    def fit(cls, records: EdgeRecords, seed: int, previous: Self | None = None, task_memory: int | None = None) -> Self:
        encoder = cls.initialize(records, seed, task_memory)
        if len(encoder.anchors) == 0:
            return encoder
        lists = encoder._select_anchors(records.nodes)
        for _ in range(PROPAGATION_STEPS):
            encoder.table[:] = propagate_table(lists, encoder.table)
        _train_table(lists, records, seed, encoder.table)
        if previous is not None:
            encoder._limit_changes(previous, lists, records)
        return encoder

    def encode(self, nodes: NodeFeatures) -> NDArray[np.float32]:
        rows = np.arange(len(nodes.indexes), dtype=np.uint32)
        return normalize_rows(gather_vectors(self._select_anchors(nodes), rows, self.table))[0]

    def to_arrays(self) -> Arrays:
        return {"anchors": self.anchors, "keys": self.keys, "table": self.table}

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> Self:
        return cls(arrays["anchors"], arrays["keys"], arrays["table"])

    def _limit_changes(self, previous: Self, lists: NeighborLists, records: EdgeRecords) -> None:
        """Apply only the smallest of UPDATE_SHARES that stays within LOSS_TOLERANCE, if there is one.

        Most of the difference between two trained tables is sampling noise, which would move users to other clusters.
        """
        gain = _compute_gain(lists, records, self.table)
        _, rows, previous_rows = np.intersect1d(self.keys, previous.keys, return_indices=True)
        trained_vectors = self.table[rows]
        differences = previous.table[previous_rows] - trained_vectors
        for share in UPDATE_SHARES:
            self.table[rows] = trained_vectors + (1 - share) * differences
            if _compute_gain(lists, records, self.table) > gain - LOSS_TOLERANCE * abs(gain):
                return
        self.table[rows] = trained_vectors

    @cached_property
    def _index(self) -> AnchorIndex:
        return index_anchors(self.anchors)

    def _select_anchors(self, nodes: NodeFeatures) -> NeighborLists:
        return select_anchors(self._index, nodes.is_item, nodes.indexes, nodes.item_neighbors)
