from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.linalg import sqrtm
from scipy.sparse import csr_array
from scipy.special import log_softmax

from coengage.config.build import BuildConfig
from coengage.core.errors import InvalidInputError
from coengage.core.rows import NeighborLists, Rows, compute_offsets
from coengage.graph.lists import create_empty_lists
from coengage.graph.records import EdgeRecords, NodeFeatures, attach_ids
from coengage.model.aggregation import (
    DIMENSION,
    MAX_NEIGHBORS,
    gather_vectors,
    index_anchors,
    scatter_vectors,
    select_anchors,
)
from coengage.model.encoder import (
    TEMPERATURE,
    NeighborEncoder,
    compute_contrastive_gradient,
    propagate_table,
)
from coengage.model.interface import encode_nodes, load_encoder_class

seeds = st.integers(0, 2**32)


def generate_lists(generator, row_count, item_count):
    offsets = compute_offsets(generator.integers(0, MAX_NEIGHBORS + 8, row_count))
    indexes = generator.integers(item_count, size=offsets[-1], dtype=np.uint32)
    return NeighborLists(offsets, indexes, generator.random(offsets[-1], np.float32))


def to_dense(lists, column_count):
    return csr_array((lists.weights, lists.indexes, lists.offsets), (len(lists.offsets) - 1, column_count)).toarray()


def generate_records(seed, node_count, edge_count, group_count=20):
    """Return edges within groups. A node has 4 of its group's 100 items, so endpoints rarely share one."""
    generator = np.random.default_rng(seed)
    indexes = np.arange(node_count, dtype=np.uint32)
    items = (indexes[:, None] % group_count * 100 + generator.integers(100, size=(node_count, 4))).astype(np.uint32)
    lists = NeighborLists(compute_offsets([4] * node_count), items.ravel(), np.ones(items.size, np.float32))
    nodes = NodeFeatures(np.zeros(node_count, bool), indexes, np.full(node_count, 4, np.uint32), lists, lists)
    nodes = attach_ids(nodes, lambda keys: Rows.from_buffers([b"%d" % key for key in keys]))
    sources, shifts = generator.integers(max(node_count, 1), size=(2, edge_count), dtype=np.uint32)
    targets = (sources + group_count * shifts) % max(node_count, 1)
    return EdgeRecords(np.ones(edge_count, np.uint8), np.ones(edge_count, np.float32), sources, targets, nodes)


def compute_auc(encoder, records):
    embeddings = encoder.encode(records.nodes)
    sources, targets = embeddings[records.source_rows], embeddings[records.target_rows]
    return np.mean(np.vecdot(sources, targets) > np.vecdot(sources, np.roll(targets, 1, axis=0)))


@given(seeds)
def test_select_anchors_matches_reference(seed):
    generator = np.random.default_rng(seed)
    lists = generate_lists(generator, 10, 30)
    anchors = np.unique(generator.integers(30, size=15, dtype=np.uint32))
    is_item = generator.random(10) < 0.5
    expected = np.zeros((10, 30))
    for node in range(10):
        entries = np.arange(lists.offsets[node], lists.offsets[node + 1])[:MAX_NEIGHBORS]
        weights = lists.weights[entries]
        np.add.at(expected[node], lists.indexes[entries], np.sqrt(weights / weights.sum()))
        expected[node, node] += 0.5 * is_item[node]
    actual = select_anchors(index_anchors(anchors), is_item, np.arange(10, dtype=np.uint32), lists)
    np.testing.assert_allclose(to_dense(actual, len(anchors)), expected[:, anchors], atol=1e-5)


def test_anchors_that_crowd_one_bucket_are_found():
    anchors, items = np.append(np.arange(0, 200, 2), 2**32 - 2).astype(np.uint32), np.uint32([*range(300), 2**32 - 2])
    lists = select_anchors(index_anchors(anchors), np.ones(len(items), bool), items, create_empty_lists(len(items)))
    assert np.diff(lists.offsets).tolist() == np.isin(items, anchors).tolist()
    assert lists.indexes.tolist() == list(range(len(anchors)))


@given(seeds)
def test_gather_and_scatter_match_matrix_products(seed):
    generator = np.random.default_rng(seed)
    lists = generate_lists(generator, 10, 30)
    nodes = generator.integers(10, size=6, dtype=np.uint32)
    matrix = to_dense(lists, 30)[nodes]
    table, row_scales = generator.random((30, DIMENSION), np.float32), generator.random(30, np.float32)
    vectors = gather_vectors(lists, nodes, table)
    np.testing.assert_allclose(vectors, matrix @ table, rtol=1e-4)
    expected = table + row_scales[:, None] * (matrix.T @ vectors)
    scatter_vectors(lists, nodes, vectors, row_scales, table)
    np.testing.assert_allclose(table, expected, rtol=1e-4)


@given(seeds)
def test_gradient_matches_finite_differences(seed):
    def compute_loss(vectors):
        sources, targets = np.split(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), 2)
        return -np.trace(log_softmax(sources @ targets.T / TEMPERATURE, axis=1))

    vectors, direction = np.random.default_rng(seed).standard_normal((2, 8, 5))
    expected = (compute_loss(vectors + 1e-6 * direction) - compute_loss(vectors - 1e-6 * direction)) / 2e-6
    assert np.sum(compute_contrastive_gradient(vectors) * direction) == pytest.approx(expected, abs=1e-4)


@given(seeds)
def test_propagation_matches_dense_reference(seed):
    def normalize_vectors(vectors):
        return vectors / np.maximum(np.linalg.norm(vectors, axis=1, keepdims=True), 1e-30)

    generator = np.random.default_rng(seed)
    lists, table = generate_lists(generator, 40, 30), generator.standard_normal((30, DIMENSION), np.float32)
    matrix = to_dense(lists, 30)
    embeddings = normalize_vectors(matrix @ table)
    whitened = embeddings @ np.linalg.inv(sqrtm(embeddings.T @ embeddings + np.eye(DIMENSION)))
    np.testing.assert_allclose(propagate_table(lists, table), normalize_vectors(matrix.T @ whitened), atol=1e-3)


def test_many_interests_are_learned_from_few_edges_each():
    records, held_out_records = generate_records(0, 100_000, 2000, 1000), generate_records(1, 5000, 5000, 1000)
    assert compute_auc(NeighborEncoder.fit(records, 0), held_out_records) > 0.95


def test_training_improves_the_ranking_of_edges_between_unseen_nodes():
    records, held_out_records = generate_records(0, 4000, 50_000), generate_records(1, 2000, 5000)
    assert compute_auc(NeighborEncoder.initialize(records, 0), held_out_records) < 0.65
    assert compute_auc(NeighborEncoder.fit(records, 0), held_out_records) > 0.9


@pytest.mark.parametrize(("node_count", "edge_count"), [(0, 0), (20, 1), (200, 1000)])
def test_training_is_reproducible_and_survives_a_round_trip(node_count, edge_count):
    records = generate_records(0, node_count, edge_count)
    embeddings = NeighborEncoder.fit(records, 3).encode(records.nodes)
    restored = NeighborEncoder.from_arrays(NeighborEncoder.fit(records, 3).to_arrays())
    np.testing.assert_array_equal(restored.encode(records.nodes), embeddings)
    np.testing.assert_allclose(np.linalg.norm(embeddings, axis=1), np.ones(node_count), atol=1e-5)


@pytest.mark.parametrize("name", ["missing_module:Encoder", "pathlib:Missing", "pathlib:Path", "math:pi", ""])
def test_invalid_encoder_name_is_refused(name):
    with pytest.raises(InvalidInputError, match=r"build\.encoder"):
        load_encoder_class(BuildConfig(encoder=name))


@pytest.mark.parametrize(
    ("vectors", "message"),
    [([[1, 0]], "2 rows"), ([1, 0], "2 rows"), ([[0, 0], [3, 4]], "got 5.0"), ([[1, 0], [np.nan, 0]], "got nan")],
)
def test_invalid_embeddings_are_refused(vectors, message):
    with pytest.raises(InvalidInputError, match=message):
        encode_nodes(SimpleNamespace(encode=lambda _: vectors), generate_records(0, 2, 1).nodes)
