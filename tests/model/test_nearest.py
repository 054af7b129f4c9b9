import numpy as np
import pytest

from coengage.core.rows import NO_INDEX
from coengage.model.nearest import find_nearest_centroids, pack_codebooks


@pytest.mark.parametrize("seed", range(40))
def test_search_agrees_with_exact_scores_of_the_visited_codebooks(seed):
    generator, scale = np.random.default_rng(seed), 10.0 ** (seed % 5 - 3)
    dimension, size, vector_count, count = generator.integers([1, 1, 0, 1], [70, 50, 30, 20]).tolist()
    centroids = scale * generator.standard_normal((5, size, dimension), np.float32)
    vectors = scale * generator.standard_normal((vector_count, dimension), np.float32)
    visits = generator.permuted(np.tile(np.arange(5, dtype=np.uint32), (vector_count, 1)), axis=1)[:, : seed % 3 + 1]
    codes, scores = find_nearest_centroids(vectors, pack_codebooks(centroids), count, visits)
    tolerance = 1e-3 * dimension * scale**2
    for vector, codebooks, row_codes, row_scores in zip(vectors, visits, codes, scores, strict=True):
        exact_scores = centroids @ vector - np.vecdot(centroids, centroids) / 2
        expected = np.sort(exact_scores[codebooks], axis=None)[::-1][:count]
        found_codes, padding = np.split(row_codes, [len(expected)])
        assert len(set(found_codes)) == len(expected) and set(found_codes // size) <= set(codebooks)
        assert (padding == NO_INDEX).all()
        np.testing.assert_allclose(exact_scores.ravel()[found_codes], expected, atol=tolerance)
        np.testing.assert_allclose(row_scores[: len(expected)], expected, atol=tolerance)


def test_longest_vectors_along_one_axis_do_not_overflow():
    vectors = np.array([[3, 0], [-3, 0], [0, -3]], np.float32)
    codes, scores = find_nearest_centroids(vectors, pack_codebooks(vectors[None]), 1)
    assert codes.ravel().tolist() == [0, 1, 2] and scores.ravel().tolist() == pytest.approx([4.5] * 3)
