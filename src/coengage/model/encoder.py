"""The node encoder: an embedding table for well-connected items, aggregated over PageRank neighbors."""

import pkgutil
from dataclasses import dataclass
from typing import Protocol, Self, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.core.rows import NeighborLists
from coengage.graph.records import EdgeRecords, NodeFeatures
from coengage.model.aggregation import gather_vectors, scatter_vectors, select_anchors

DIMENSION = 64
MAX_ANCHORS = 1 << 17
BATCH_SIZE = 256
BASE_BATCH_COUNT = 400
ANCHORS_PER_EXTRA_BATCH = 160
MAX_EPOCHS = 4
TEMPERATURE = 0.2
LEARNING_RATE = 1.0


@runtime_checkable
class Encoder(Protocol):
    """What the class named by `build.encoder` implements."""

    @classmethod
    def fit(cls, records: EdgeRecords, seed: int) -> Self:
        """Train on a sample of the graph's edges."""

    def encode(self, nodes: NodeFeatures) -> NDArray[np.float32]:
        """Return one row of unit length per node, or a zero row if the node can't be embedded."""

    def to_arrays(self) -> Arrays:
        """Return the trained state, which the build sends to the other workers."""

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> Self:
        """Restore the state from `to_arrays`."""


def load_encoder_class(name: str) -> type[Encoder]:
    try:
        encoder_class = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(f"cannot import build.encoder={name!r}: {error}") from error
    if not isinstance(encoder_class, type) or not issubclass(encoder_class, Encoder):
        raise InvalidInputError(f"build.encoder={name!r} is not a class with fit, encode, to_arrays and from_arrays")
    return encoder_class


def encode_nodes(encoder: Encoder, nodes: NodeFeatures) -> NDArray[np.float32]:
    """Call `encoder.encode`, and check its result, because a configured class is the user's code."""
    vectors = np.ascontiguousarray(encoder.encode(nodes), np.float32)
    method_name, node_count = f"{type(encoder).__name__}.encode", len(nodes.indexes)
    if vectors.ndim != 2 or len(vectors) != node_count:
        raise InvalidInputError(f"{method_name} must return a matrix of {node_count} rows, got shape {vectors.shape}")
    norms = np.sqrt(np.vecdot(vectors, vectors))
    if len(invalid_norms := norms[(norms != 0) & ~(np.abs(norms - 1) < 0.01)]):
        raise InvalidInputError(f"{method_name} must return rows of length 1 or 0, got {invalid_norms[0]}")
    return vectors


def normalize_rows(vectors: NDArray[np.float32]) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return the unit vectors and the inverse norms. Both are zero for a zero vector."""
    norms = np.sqrt(np.vecdot(vectors, vectors))[:, None]
    inverse_norms = np.divide(1, norms, out=np.zeros_like(norms), where=norms > 0)
    return vectors * inverse_norms, inverse_norms


def compute_contrastive_gradient(vectors: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the gradient of the summed softmax loss on cosine similarities.

    `vectors` holds a batch's sources, then their targets. The other targets are a source's negatives.
    """
    units, inverse_norms = normalize_rows(vectors)
    sources, targets = np.split(units, 2)
    errors = np.exp((sources / TEMPERATURE) @ targets.T)
    errors /= errors.sum(axis=1, keepdims=True)
    errors[np.diag_indices_from(errors)] -= 1
    gradient = np.concatenate([errors @ targets, errors.T @ sources])
    return (gradient - units * np.vecdot(gradient, units)[:, None]) * (inverse_norms / TEMPERATURE)


@dataclass(frozen=True)
class NeighborEncoder:
    """Embeds any node, seen in training or not, from the anchors among its item neighbors."""

    anchors: NDArray[np.uint32]  # The sorted indexes of the items that have a table row.
    table: NDArray[np.float32]

    @classmethod
    def initialize(cls, nodes: NodeFeatures, seed: int) -> Self:
        """Return an untrained encoder, whose anchors are the most frequent neighbors of `nodes`."""
        # Item 0 keeps the table non-empty.
        items, counts = np.unique(np.append(nodes.item_neighbors.indexes, np.uint32(0)), return_counts=True)
        anchors = np.sort(items[np.argsort(-counts, kind="stable")[:MAX_ANCHORS]])
        table = np.random.default_rng(seed).standard_normal((len(anchors), DIMENSION), np.float32)
        return cls(anchors, normalize_rows(table)[0])

    @classmethod
    def fit(cls, records: EdgeRecords, seed: int) -> Self:
        encoder = cls.initialize(records.nodes, seed)
        lists = encoder._select_anchors(records.nodes)
        # Frequent rows receive more updates, so each update is smaller.
        row_counts = np.bincount(lists.indexes, minlength=len(encoder.anchors)) + 1
        row_scales = np.minimum(np.sqrt(row_counts.mean() / row_counts), 1).astype(np.float32)
        edge_count = len(records.source_rows)
        max_batch_count = BASE_BATCH_COUNT + len(encoder.anchors) // ANCHORS_PER_EXTRA_BATCH
        batch_count = min(max_batch_count, -(-MAX_EPOCHS * edge_count // BATCH_SIZE))
        generator = np.random.default_rng(seed)
        for batch in range(batch_count):
            edges = generator.integers(edge_count, size=BATCH_SIZE)
            nodes = np.concatenate([records.source_rows[edges], records.target_rows[edges]])
            gradient = compute_contrastive_gradient(gather_vectors(lists, nodes, encoder.table))
            gradient *= -LEARNING_RATE * (1 - batch / batch_count)
            scatter_vectors(lists, nodes, gradient, row_scales, encoder.table)
        return encoder

    def encode(self, nodes: NodeFeatures) -> NDArray[np.float32]:
        rows = np.arange(len(nodes.indexes), dtype=np.uint32)
        return normalize_rows(gather_vectors(self._select_anchors(nodes), rows, self.table))[0]

    def to_arrays(self) -> Arrays:
        return {"anchors": self.anchors, "table": self.table}

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> Self:
        return cls(arrays["anchors"].copy(), arrays["table"].copy())

    def _select_anchors(self, nodes: NodeFeatures) -> NeighborLists:
        return select_anchors(self.anchors, nodes.is_item, nodes.indexes, nodes.item_neighbors)
