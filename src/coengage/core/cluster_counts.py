"""How many clusters a graph has."""

import math

_MIN_CLUSTER_SIZE, _MAX_CLUSTER_SIZE = 64, 256  # Of the mean, which grows with the square root of the user count.
_MAX_CLUSTERS = 250_000
_MAX_BRANCHES = 250


def get_level_sizes(user_count: int) -> tuple[int, int]:
    """Return the number of first-level centroids, and of second-level centroids under each."""
    cluster_size = min(max(math.isqrt(user_count) // 2, _MIN_CLUSTER_SIZE), _MAX_CLUSTER_SIZE)
    cluster_count = min(max(user_count // cluster_size, 1), _MAX_CLUSTERS)
    branch_count = min(max(math.isqrt(cluster_count) // 2, 1), _MAX_BRANCHES)
    return cluster_count // branch_count, branch_count
