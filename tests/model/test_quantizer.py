from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.model.quantizer import (
    CAPACITY_FACTOR,
    ERROR_TOLERANCE,
    NO_CODE,
    PROBE_COUNT,
    Quantizer,
    assign_item_codes,
    assign_user_codes,
    balance_clusters,
    find_nearest_codes,
    find_parents,
    train_codebook,
    train_quantizer,
)

seeds = st.integers(0, 2**32)


def generate_users(user_count):
    generator = np.random.default_rng(0)
    hashes = generator.integers(2**64, size=user_count, dtype=np.uint64)
    return generator.standard_normal((user_count, 8), np.float32), hashes


@given(seeds, st.integers(1, 12), st.sampled_from([0, 0.1, 1, 10]))
def test_codebook_from_any_previous_one_is_within_the_tolerance(seed, previous_size, noise):
    def compute_error(centroids):
        return np.sum((vectors[:, None] - centroids) ** 2, axis=2).min(axis=1).sum()

    vectors, shifts = np.random.default_rng(seed).standard_normal((2, 200, 4), np.float32)
    previous = train_codebook(vectors + noise * shifts, previous_size, 0)
    centroids = train_codebook(vectors, 8, 0, previous)
    assert centroids.shape == (8, 4)
    assert compute_error(centroids) <= (1.001 + ERROR_TOLERANCE) * compute_error(train_codebook(vectors, 8, 0))
    np.testing.assert_array_equal(train_codebook(vectors, 8, 0, centroids), centroids)


@given(seeds)
def test_search_within_the_beam_width_matches_exhaustive_search(seed):
    generator = np.random.default_rng(seed)
    first_level, second_level, embeddings = (
        generator.standard_normal(shape, np.float32) for shape in [(3, 4), (3, 5, 4), (20, 4)]
    )
    centroids = (first_level[:, None] + second_level).reshape(-1, 4)
    distances = np.linalg.norm(embeddings[:, None] - centroids, axis=2)
    codes = find_nearest_codes(Quantizer(first_level, second_level), embeddings, 7)
    np.testing.assert_allclose(np.take_along_axis(distances, codes, 1), np.sort(distances)[:, :7], atol=1e-3)


@given(seeds, st.integers(1, 70), st.integers(1, 16))
def test_nearest_parents_are_those_of_a_stable_sort(seed, parent_count, count):
    vectors, parents = np.split(np.random.default_rng(seed).integers(3, size=(9 + parent_count, 4)), [9])
    expected = np.argsort(np.sum((vectors[:, None] - parents) ** 2, axis=2), kind="stable")[:, :count]
    np.testing.assert_array_equal(find_parents(np.float32(parents), np.float32(vectors), count), expected)


def test_centroids_are_the_means_of_their_vectors_and_none_is_unused():
    generator = np.random.default_rng(0)
    vectors = np.float32(generator.standard_normal((12, 4))[generator.integers(12, size=600)])
    centroids = train_codebook(vectors, 8, 0)
    codes = find_parents(centroids, vectors, 1).ravel()
    np.testing.assert_allclose(centroids, [vectors[codes == code].mean(axis=0) for code in range(8)], atol=1e-5)


@given(seeds)
def test_balancing_matches_reference(seed):
    generator = np.random.default_rng(seed)
    candidates = np.array([generator.permutation(5)[:3] for _ in range(20)], np.uint32)
    hashes, related_counts = generator.integers(2**64, size=20, dtype=np.uint64), generator.integers(4, size=20)
    candidates[related_counts == 0] = NO_CODE
    sizes, expected = Counter(), []
    for codes, related_count, user_hash in zip(candidates.tolist(), related_counts, hashes.tolist(), strict=True):
        home_code = min(codes[:related_count], key=lambda code: max(sizes[code], 1), default=user_hash % 10)
        sizes[home_code] += 1
        expected.append([home_code, *(code for code in codes if code != home_code)][:3])
    balance_clusters(candidates, related_counts, hashes, 10, 2)
    assert candidates.tolist() == expected


def test_second_level_reduces_the_quantization_error():
    embeddings, _ = generate_users(20_000)
    quantizer = train_quantizer(embeddings, len(embeddings), 0)
    first, second = np.divmod(assign_item_codes(quantizer, embeddings), quantizer.branch_count)
    residuals = embeddings - quantizer.first_level[first]
    assert np.square(residuals - quantizer.second_level[first, second]).mean() < 0.8 * np.square(residuals).mean()


@pytest.mark.parametrize(("related_count", "expected_sizes"), [(6, [400] * 4), (2, [800] * 2)])
def test_identical_users_overflow_only_into_related_clusters(related_count, expected_sizes):
    centroids = np.eye(16, dtype=np.float32)
    centroids[:related_count] = 0.1 * centroids[:related_count] + 0.9 * centroids[0]
    quantizer = Quantizer(np.zeros((1, 16), np.float32), centroids[None])
    codes = assign_user_codes(quantizer, np.tile(centroids[0], (1600, 1)), generate_users(1600)[1])
    assert CAPACITY_FACTOR * 1600 / quantizer.cluster_count == 400
    assert np.bincount(codes[:, 0]).tolist() == expected_sizes


@pytest.mark.parametrize("user_count", [0, 1, 1000])
def test_zero_embeddings_give_users_a_cluster_and_items_none(user_count):
    embeddings, hashes = generate_users(user_count)
    embeddings[:] = 0
    quantizer = train_quantizer(embeddings, user_count, 0)
    codes = assign_user_codes(quantizer, embeddings, hashes)
    assert codes.shape == (user_count, PROBE_COUNT)
    np.testing.assert_array_equal(codes[:, 0], hashes % np.uint64(quantizer.cluster_count))
    assert assign_item_codes(quantizer, embeddings).tolist() == [NO_CODE] * user_count


@pytest.mark.parametrize("user_count", [64, 128, 192, 256, 3000])
def test_user_codes_are_distinct_and_padded(user_count):
    embeddings, hashes = generate_users(user_count)
    quantizer = train_quantizer(embeddings, user_count, 0)
    code_count = min(quantizer.cluster_count, PROBE_COUNT - 1)
    for *codes, second_interest in assign_user_codes(quantizer, embeddings, hashes).tolist():
        assert len(set(codes[:code_count]) - {NO_CODE}) == code_count
        assert set(codes[code_count:]) <= {NO_CODE}
        assert second_interest == NO_CODE or {second_interest, NO_CODE}.isdisjoint(codes)


def test_last_code_is_the_second_interest_although_other_clusters_are_nearer():
    axes = np.eye(8, dtype=np.float32)
    quantizer = Quantizer(axes[:4], np.tile(0.1 * axes[4:], (4, 1, 1)))
    embeddings = 0.8 * axes[[0, 1, 2]] + 0.6 * axes[[3, 0, 1]]
    codes = assign_user_codes(quantizer, embeddings, np.zeros(3, np.uint64))
    assert (codes // quantizer.branch_count).tolist() == [[0, 0, 0, 3], [1, 1, 1, 0], [2, 2, 2, 1]]
