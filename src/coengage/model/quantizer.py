"""Two-level residual quantization of embeddings into cluster codes."""

import math
from typing import NamedTuple

import faiss
import numpy as np
from numpy.typing import NDArray

from coengage.core.kernels import compile_kernel

NO_CODE = 0xFFFFFFFF
PROBE_COUNT = 4
USERS_PER_CLUSTER = 64
MAX_CLUSTERS = 250_000
CAPACITY_FACTOR = 4  # A cluster's capacity, relative to the mean cluster size.
_MAX_BRANCHES = 250
_MAX_SAMPLE_SIZE = 1_000_000
_BEAM_WIDTH = 3  # First-level clusters whose second level is searched.
_CANDIDATE_COUNT = 8  # Nearest clusters that a user may join.


class Quantizer(NamedTuple):
    """Each first-level centroid has its own codebook of residuals. A code is `first * branch_count + second`."""

    first_level: NDArray[np.float32]  # (first, dimension)
    second_level: NDArray[np.float32]  # (first, second, dimension)

    @property
    def branch_count(self) -> int:
        return self.second_level.shape[1]

    @property
    def cluster_count(self) -> int:
        return len(self.first_level) * self.branch_count


def get_sample_size(user_count: int) -> int:
    return min(user_count, _MAX_SAMPLE_SIZE)


def _train_codebook(vectors: NDArray[np.float32], size: int, seed: int) -> NDArray[np.float32]:
    if len(vectors) <= size:
        return np.resize(vectors, (size, vectors.shape[1]))
    faiss.omp_set_num_threads(1)
    kmeans = faiss.Kmeans(
        vectors.shape[1], size, niter=8, seed=seed % 2**31, min_points_per_centroid=1, max_points_per_centroid=128
    )
    kmeans.train(vectors)
    return np.asarray(kmeans.centroids)


def _search_codebook(
    vectors: NDArray[np.float32], codebook: NDArray[np.float32], count: int
) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
    faiss.omp_set_num_threads(1)  # The setting is per thread.
    return faiss.knn(vectors, codebook, min(count, len(codebook)))


def _group_positions(labels: NDArray[np.int64], label_count: int) -> list[NDArray[np.int64]]:
    """Return the positions at which each label occurs in the flattened `labels`."""
    boundaries = np.cumsum(np.bincount(labels.ravel(), minlength=label_count))[:-1]
    return np.split(np.argsort(labels.ravel().astype(np.uint16), kind="stable"), boundaries)


def train_quantizer(sample: NDArray[np.float32], user_count: int, seed: int) -> Quantizer:
    cluster_count = min(max(user_count // USERS_PER_CLUSTER, 1), MAX_CLUSTERS)
    branch_count = min(max(math.isqrt(cluster_count) // 2, 1), _MAX_BRANCHES)
    vectors = sample[sample.any(axis=1)]
    first_level = _train_codebook(vectors, cluster_count // branch_count, seed)
    members = _group_positions(_search_codebook(vectors, first_level, 1)[1], len(first_level))
    second_level = [
        _train_codebook(vectors[rows] - centroid, branch_count, seed)
        for rows, centroid in zip(members, first_level, strict=True)
    ]
    return Quantizer(first_level, np.stack(second_level))


def find_nearest_codes(quantizer: Quantizer, embeddings: NDArray[np.float32], count: int) -> NDArray[np.uint32]:
    """Return `count` codes per embedding by beam search, nearest first and padded with NO_CODE."""
    _, parents = _search_codebook(embeddings, quantizer.first_level, _BEAM_WIDTH)
    beam_width = parents.shape[1]
    distances = np.full((parents.size, count), np.inf, np.float32)
    codes = np.full((parents.size, count), NO_CODE, np.uint32)
    for parent, positions in enumerate(_group_positions(parents, len(quantizer.first_level))):
        residuals = embeddings[positions // beam_width] - quantizer.first_level[parent]
        branch_distances, branches = _search_codebook(residuals, quantizer.second_level[parent], count)
        distances[positions, : branches.shape[1]] = branch_distances
        codes[positions, : branches.shape[1]] = parent * quantizer.branch_count + branches
    shape = len(embeddings), beam_width * count
    order = np.argsort(distances.reshape(shape), axis=1, kind="stable")[:, :count]
    nearest_codes = np.take_along_axis(codes.reshape(shape), order, axis=1)
    nearest_codes[~embeddings.any(axis=1)] = NO_CODE
    return nearest_codes


@compile_kernel()
def enforce_capacity(
    candidates: NDArray[np.uint32], hashes: NDArray[np.uint64], cluster_count: int, capacity: int
) -> None:
    """Move each row's first candidate that has free capacity to column 0. If none has, the hash picks a cluster."""
    sizes = np.zeros(cluster_count, np.int64)
    last_column = candidates.shape[1] - 1
    for row in range(len(candidates)):
        codes = candidates[row]
        column = 0
        while column <= last_column and (codes[column] == NO_CODE or sizes[codes[column]] >= capacity):
            column += 1
        code = np.int64(codes[column] if column <= last_column else hashes[row] % np.uint64(cluster_count))
        while sizes[code] >= capacity:
            code = (code + 1) % cluster_count
        sizes[code] += 1
        for shifted_column in range(min(column, last_column), 0, -1):
            codes[shifted_column] = codes[shifted_column - 1]
        codes[0] = code


def assign_user_codes(
    quantizer: Quantizer, embeddings: NDArray[np.float32], hashes: NDArray[np.uint64]
) -> NDArray[np.uint32]:
    """Return each user's home cluster, followed by the nearest other clusters. Capacity applies within one call."""
    candidates = find_nearest_codes(quantizer, embeddings, _CANDIDATE_COUNT)
    capacity = CAPACITY_FACTOR * math.ceil(len(embeddings) / quantizer.cluster_count)
    enforce_capacity(candidates, hashes, quantizer.cluster_count, capacity)
    return candidates[:, :PROBE_COUNT].copy()


def assign_item_codes(quantizer: Quantizer, embeddings: NDArray[np.float32]) -> NDArray[np.uint32]:
    return find_nearest_codes(quantizer, embeddings, 1).ravel()
