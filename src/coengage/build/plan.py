"""What all tasks of a build agree on: partitions, index ranges and budgets."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from coengage.config.build import BuildConfig
from coengage.config.ranking import RankingConfig
from coengage.core.slots import SLOT_BITS
from coengage.graph.budgets import ListBudget, SamplingBudget
from coengage.graph.weights import LogSummary

# Peak memory of a task, measured: see journal/decisions/build/build-partitions.md.
_BYTES_PER_EVENT, _INCLUDED_ID_BYTES = 320, 20
_BYTES_PER_ID_BYTE = 4
BYTES_PER_REFERENCE = 1500
_BYTES_PER_NODE, _BYTES_PER_NEIGHBOR = 1000, 28
_TUNING_BYTES_PER_EVENT, _TUNING_BYTES_PER_ID_BYTE = 700, 7

_EVENTS_PER_THREAD = 200_000_000  # About 15 minutes of a build.
DISK_BYTES_PER_EVENT = 250  # On the workers: two copies of two builds' aggregates, and the files of three builds.
_MIN_DEFAULT_EVENT_BUDGET = 100_000_000
EVENTS_PER_USER = 160  # See journal/decisions/build/default-event-budget.md.
_MIN_DAYS_OF_EVENTS = 3  # The last day's events always stay, and must leave room for older ones.


def derive_event_budget(worker_thread_count: int, worker_disk_bytes: float) -> int:
    """Return the events that the workers can carry."""
    budget = min(worker_thread_count * _EVENTS_PER_THREAD, worker_disk_bytes / DISK_BYTES_PER_EVENT)
    return max(int(budget), _MIN_DEFAULT_EVENT_BUDGET)


def derive_user_budget(user_count: float, last_day_count: float, new_row_count: float) -> int:
    """Return the highest default event budget after a graph of `user_count` users. New rows may be of new users."""
    event_count = max(EVENTS_PER_USER * user_count, _MIN_DAYS_OF_EVENTS * last_day_count)
    return max(int(event_count + new_row_count), _MIN_DEFAULT_EVENT_BUDGET)


def get_max_task_events(config: BuildConfig, id_bytes: float = 0) -> int:
    """`id_bytes` is the mean length of an event's user ID plus that of its item ID."""
    return config.task_memory // int(_BYTES_PER_EVENT + _BYTES_PER_ID_BYTE * max(id_bytes - _INCLUDED_ID_BYTES, 0))


def get_partition_count(event_count: int, config: BuildConfig, id_bytes: float = 0) -> int:
    """Return a power of two. A shuffle costs partition_count^2 requests, so it grows as the square root of events."""
    parallel_bits = min(round(math.log2(max(event_count / 12_000, 1)) / 2), SLOT_BITS)
    memory_bits = math.ceil(math.log2(max(event_count / get_max_task_events(config, id_bytes), 1)))
    return 1 << max(parallel_bits, memory_bits)


def get_max_tuning_events(config: BuildConfig, id_bytes: float) -> int:
    """Like `get_max_task_events`, for the tasks that hold a sample's table, or its whole graph."""
    table_bytes = _BYTES_PER_EVENT + _TUNING_BYTES_PER_ID_BYTE * (id_bytes - _INCLUDED_ID_BYTES)
    return config.task_memory // int(max(table_bytes, _TUNING_BYTES_PER_EVENT))


def get_max_task_nodes(config: BuildConfig, lists: ListBudget) -> int:
    """Return for how many users, or items, a task can hold PageRank lists and embeddings."""
    return config.task_memory // (_BYTES_PER_NODE + _BYTES_PER_NEIGHBOR * lists.min_item_neighbors)


def split_evenly(count: int, max_part_count: int) -> NDArray[np.int64]:
    """Return the start of each non-empty part of `range(count)`, then `count`."""
    part_count = min(count, max_part_count)
    return np.arange(part_count + 1) * count // part_count


def get_partitions(hashes: NDArray[np.uint64], partition_count: int) -> NDArray[np.int64]:
    return (hashes >> 32).view(np.int64) * partition_count >> 32


def find_overlapping_parts(partition: int, partition_count: int, part_count: int) -> range:
    """Return the ranges of `part_count` that share hashes with `partition`. Both counts are powers of two."""
    first_part = partition * part_count // partition_count
    return range(first_part, first_part + max(part_count // partition_count, 1))


def find_partition_offsets(sorted_hashes: NDArray[np.uint64], partition_count: int) -> NDArray[np.int64]:
    partitions = get_partitions(sorted_hashes, partition_count)
    return np.searchsorted(partitions, np.arange(partition_count + 1))


@dataclass(frozen=True)
class Plan:
    config: BuildConfig
    ranking: RankingConfig
    sampling: SamplingBudget
    lists: ListBudget
    log: LogSummary
    boundaries: tuple[NDArray[np.int64], ...]  # By NodeType: each partition's first index, then the node count.

    @property
    def newest_time(self) -> int:
        return self.log.newest_time

    @property
    def partition_count(self) -> int:
        return len(self.boundaries[0]) - 1

    @property
    def block_size(self) -> int:
        return self.config.task_memory // BYTES_PER_REFERENCE

    def get_node_count(self, node_type: int) -> int:
        return int(self.boundaries[node_type][-1])

    def get_first_index(self, node_type: int, partition: int) -> int:
        return int(self.boundaries[node_type][partition])

    def get_indexes(self, node_type: int, partition: int) -> NDArray[np.uint32]:
        return np.arange(*self.boundaries[node_type][partition : partition + 2]).astype(np.uint32)
