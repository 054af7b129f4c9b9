"""Two-level residual quantization of embeddings into cluster codes."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, repeat

import numpy as np
from numpy.typing import NDArray

from coengage.core.cluster_counts import get_level_sizes
from coengage.core.rows import NO_INDEX
from coengage.graph.gather import sum_by_index
from coengage.jit.compile import compile_kernel
from coengage.model.encoder import normalize_rows
from coengage.model.nearest import Codebooks, find_nearest_centroids, pack_codebooks

NO_CODE = NO_INDEX
PROBE_COUNT = 4
CAPACITY_FACTOR = 4  # Above this multiple of the mean size, a cluster passes users to related clusters.
SAMPLES_PER_CENTROID = 128
_ITERATION_COUNT, _SPLIT_SHIFT = 8, 1 / 1024
_MAX_SAMPLE_SIZE = 1_000_000
_MIN_BEAM_WIDTH, _MAX_BEAM_WIDTH = 3, 16  # First-level clusters whose second level is searched.
_CLUSTERS_PER_BEAM_ENTRY = 2000
ERROR_TOLERANCE = 0.1  # A share of a new codebook's error, or of the variance that it explains if that is less.
_CANDIDATE_COUNT = 8  # Nearest clusters that a user may join.
_MIN_RELATED_SCORE = 0.5  # Relative to the nearest cluster's score. A user never joins a less similar cluster.
_MIN_INTEREST_COSINE = 0.25  # Two standard deviations of the cosine of unrelated vectors with 64 dimensions.


@dataclass(frozen=True)
class Quantizer:
    """Each first-level centroid has its own codebook of residuals. A code is `first * branch_count + second`."""

    first_level: NDArray[np.float32]  # (first, dimension)
    second_level: NDArray[np.float32]  # (first, second, dimension)

    @property
    def branch_count(self) -> int:
        return self.second_level.shape[1]

    @property
    def cluster_count(self) -> int:
        return len(self.first_level) * self.branch_count

    @cached_property
    def packed_clusters(self) -> Codebooks:
        return pack_codebooks(self.first_level[:, None] + self.second_level)

    @property
    def beam_width(self) -> int:
        """The more interests share a first-level centroid, the less it predicts where the nearest cluster is."""
        return min(max(self.cluster_count // _CLUSTERS_PER_BEAM_ENTRY, _MIN_BEAM_WIDTH), _MAX_BEAM_WIDTH)


def get_sample_size(user_count: int) -> int:
    return min(user_count, _MAX_SAMPLE_SIZE)


def _find_nearest(vectors: NDArray[np.float32], centroids: NDArray[np.float32]) -> tuple[NDArray[np.uint32], float]:
    """Return each vector's nearest centroid, and the sum of the squared distances."""
    codes, scores = find_nearest_centroids(vectors, pack_codebooks(centroids[None]), 1)
    return codes.ravel(), float((np.vecdot(vectors, vectors) - 2 * scores.ravel()).clip(0).sum(dtype=np.float64))


def _run_kmeans(
    vectors: NDArray[np.float32], size: int, seed: int, initial_centroids: NDArray[np.float32] | None = None
) -> NDArray[np.float32]:
    """Run Lloyd's algorithm on a sample of `vectors`, which are more than `size`."""
    generator = np.random.default_rng(seed)
    vectors = vectors[generator.permutation(len(vectors))[: SAMPLES_PER_CENTROID * size]]
    columns = np.ascontiguousarray(vectors.T)
    centroids = vectors[:size] if initial_centroids is None else initial_centroids
    for _ in range(_ITERATION_COUNT):
        codes, _ = _find_nearest(vectors, centroids)
        sizes = np.bincount(codes, minlength=size)
        centroids = sum_by_index(codes, columns, size).T / np.maximum(sizes, 1).astype(np.float32)[:, None]
        for empty in np.flatnonzero(sizes == 0):  # Each takes half of a large cluster.
            large = generator.choice(size, p=(weights := np.maximum(sizes - 1, 0)) / weights.sum())
            shift = centroids[large] * generator.choice([-_SPLIT_SHIFT, _SPLIT_SHIFT], vectors.shape[1])
            centroids[empty], centroids[large] = centroids[large] + shift, centroids[large] - shift
            sizes[empty], sizes[large] = sizes[large] // 2, sizes[large] - sizes[large] // 2
    return np.ascontiguousarray(centroids)


def train_codebook(
    vectors: NDArray[np.float32], size: int, seed: int, previous: NDArray[np.float32] | None = None
) -> NDArray[np.float32]:
    """Return `previous`, or else k-means from it, if its error is within ERROR_TOLERANCE of a new codebook's."""

    def compute_error(centroids: NDArray[np.float32]) -> float:
        return _find_nearest(vectors, centroids)[1]

    if len(vectors) <= size:
        return np.resize(vectors, (size, vectors.shape[1]))
    new_centroids = _run_kmeans(vectors, size, seed)
    if previous is None:
        return new_centroids
    new_error = compute_error(new_centroids)
    explained_variance = max(compute_error(vectors.mean(axis=0, keepdims=True)) - new_error, 0)
    max_error = new_error + ERROR_TOLERANCE * min(new_error, explained_variance)
    centroids = np.concatenate([previous[:size], new_centroids[len(previous) :]])
    if compute_error(centroids) <= max_error:
        return centroids
    centroids = _run_kmeans(vectors, size, seed, centroids)
    return centroids if compute_error(centroids) <= max_error else new_centroids


def _group_positions(labels: NDArray[np.uint32], label_count: int) -> list[NDArray[np.int64]]:
    """Return the positions at which each label occurs in the flattened `labels`."""
    boundaries = np.cumsum(np.bincount(labels.ravel(), minlength=label_count))[:-1]
    return np.split(np.argsort(labels.ravel().astype(np.uint16), kind="stable"), boundaries)


def find_parents(first_level: NDArray[np.float32], vectors: NDArray[np.float32], count: int) -> NDArray[np.uint32]:
    return find_nearest_centroids(vectors, pack_codebooks(first_level[None]), min(count, len(first_level)))[0]


def train_first_level(
    vectors: NDArray[np.float32], parent_count: int, seed: int, previous: Quantizer | None
) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return the first level, and the clusters of `previous` as residuals of it, for `train_second_level`.

    `previous` is ignored if it has another dimension, or at most half as many first-level centroids.
    """
    previous_count, dimension = previous.first_level.shape if previous else (0, 0)
    if previous is None or dimension != vectors.shape[1] or 2 * previous_count <= parent_count:
        return train_codebook(vectors, parent_count, seed), np.empty(0, np.float32)
    first_level = train_codebook(vectors, parent_count, seed, previous.first_level)
    shifts = previous.first_level[:parent_count] - first_level[: len(previous.first_level)]
    return first_level, previous.second_level[:parent_count] + shifts[:, None]


def train_second_level(
    residuals: NDArray[np.float32],
    parents: NDArray[np.uint32],
    parent_count: int,
    branch_count: int,
    seed: int,
    previous: Iterable[NDArray[np.float32]] = (),
) -> NDArray[np.float32]:
    """`previous` holds the previous version's codebooks of the first parents."""
    groups = zip(_group_positions(parents, parent_count), chain(previous, repeat(None)), strict=False)
    return np.stack([train_codebook(residuals[rows], branch_count, seed, codebook) for rows, codebook in groups])


def train_quantizer(sample: NDArray[np.float32], user_count: int, seed: int) -> Quantizer:
    """Train both levels in one call. A build spreads the second level over its workers instead."""
    parent_count, branch_count = get_level_sizes(user_count)
    vectors = sample[sample.any(axis=1)]
    first_level = train_codebook(vectors, parent_count, seed)
    parents = find_parents(first_level, vectors, 1).ravel()
    residuals = vectors - first_level[parents]
    return Quantizer(first_level, train_second_level(residuals, parents, parent_count, branch_count, seed))


def _search_clusters(
    quantizer: Quantizer, embeddings: NDArray[np.float32], count: int, beam_width: int
) -> tuple[NDArray[np.uint32], NDArray[np.float32]]:
    parents = find_parents(quantizer.first_level, embeddings, beam_width)
    codes, scores = find_nearest_centroids(embeddings, quantizer.packed_clusters, count, parents)
    codes[~embeddings.any(axis=1)] = NO_CODE
    return codes, scores


def find_nearest_codes(quantizer: Quantizer, embeddings: NDArray[np.float32], count: int) -> NDArray[np.uint32]:
    """Return `count` codes per embedding by beam search, nearest first and padded with NO_CODE."""
    return _search_clusters(quantizer, embeddings, count, quantizer.beam_width)[0]


@compile_kernel()
def balance_clusters(
    candidates: NDArray[np.uint32],
    related_counts: NDArray[np.int64],
    hashes: NDArray[np.uint64],
    cluster_count: int,
    capacity: int,
) -> None:
    """Move each row's home cluster to column 0. It is one of the row's first `related_counts` candidates.

    The home is the first of them below `capacity`, or else the smallest. Without any, the hash picks a cluster.
    """
    sizes = np.zeros(cluster_count, np.int64)
    for row in range(len(candidates)):
        codes, home_column = candidates[row], 0
        if related_counts[row] == 0:
            codes[0] = hashes[row] % np.uint64(cluster_count)
        for column in range(1, related_counts[row]):
            if sizes[codes[home_column]] < capacity:
                break
            if sizes[codes[column]] < sizes[codes[home_column]]:
                home_column = column
        code = codes[home_column]
        sizes[code] += 1
        for column in range(home_column, 0, -1):
            codes[column] = codes[column - 1]
        codes[0] = code


def _get_directions(quantizer: Quantizer, codes: NDArray[np.uint32]) -> NDArray[np.float32]:
    """Return the normalized centroids of `codes`, and an arbitrary one for NO_CODE."""
    first, second = np.divmod(codes % quantizer.cluster_count, quantizer.branch_count)
    return normalize_rows(quantizer.first_level[first] + quantizer.second_level[first, second])[0]


def _find_second_interests(
    quantizer: Quantizer, embeddings: NDArray[np.float32], home_codes: NDArray[np.uint32]
) -> NDArray[np.uint32]:
    """Return the code nearest to the component of each embedding that is orthogonal to its home centroid.

    Return NO_CODE instead of a cluster that is unrelated to the embedding.
    """
    centroids = _get_directions(quantizer, home_codes)
    components, _ = normalize_rows(embeddings - centroids * np.vecdot(embeddings, centroids)[:, None])
    codes = find_nearest_codes(quantizer, components, 1).ravel()
    codes[np.vecdot(embeddings, _get_directions(quantizer, codes)) < _MIN_INTEREST_COSINE] = NO_CODE
    return codes


def assign_user_codes(
    quantizer: Quantizer, embeddings: NDArray[np.float32], hashes: NDArray[np.uint64]
) -> NDArray[np.uint32]:
    """Return each user's home cluster, the nearest other clusters, and last the cluster of a second interest.

    A user's codes are distinct, and padded with NO_CODE. Capacity applies within one call.
    """
    candidates, scores = _search_clusters(quantizer, embeddings, _CANDIDATE_COUNT, quantizer.beam_width)
    is_related = (scores >= np.minimum(scores[:, :1], _MIN_RELATED_SCORE * scores[:, :1])) & (candidates != NO_CODE)
    capacity = CAPACITY_FACTOR * math.ceil(len(embeddings) / quantizer.cluster_count)
    balance_clusters(candidates, is_related.sum(axis=1), hashes, quantizer.cluster_count, capacity)
    home_codes, nearest_codes = candidates[:, 0], candidates[:, 1:PROBE_COUNT]
    second_codes = _find_second_interests(quantizer, embeddings, home_codes)
    second_codes[(second_codes == home_codes) | (nearest_codes[:, -1] == NO_CODE)] = NO_CODE
    is_shifted = np.logical_or.accumulate(nearest_codes[:, :-1] == second_codes[:, None], axis=1)
    probe_codes = np.where(is_shifted, nearest_codes[:, 1:], nearest_codes[:, :-1])
    return np.column_stack([home_codes, probe_codes, second_codes])


def assign_item_codes(quantizer: Quantizer, embeddings: NDArray[np.float32]) -> NDArray[np.uint32]:
    """The narrowest beam suffices, because an item's embedding rarely mixes interests."""
    return _search_clusters(quantizer, embeddings, 1, _MIN_BEAM_WIDTH)[0].ravel()
