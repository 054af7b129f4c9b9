"""Writes the item lists, pruned to a byte budget. See journal/decisions/memory/pruned-lists.md.

An entry's priority follows its utility: `seed_rate**RATE_EXPONENT * weight / the list's total weight`. The first
FLOOR_LENGTH entries of every list precede all others. One threshold on the priority applies to all partitions.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import Store
from coengage.build.plan import Plan
from coengage.build.tables import read_columns, read_lists
from coengage.core.files import FileReference
from coengage.core.rows import NeighborLists
from coengage.graph.budgets import get_lengths
from coengage.graph.lists import scale_rows, sum_rows, truncate_rows
from coengage.graph.pagerank import NodeType
from coengage.graph.weights import ItemStatistics
from coengage.index.encoders import encode_item_lists
from coengage.index.lists import WORD_SIZE, get_table_size

RATE_EXPONENT = 0.75
FLOOR_LENGTH = 1
# A utility's level is the exponent and the first 5 mantissa bits of its float32, from 2**-16 to 2**16.
_LEVEL_SHIFT, _MIN_LEVEL, _LEVEL_COUNT = 18, (127 - 16) << 5, 32 << 5
_MAX_FILE_OVERHEAD = 512  # Bytes of a file's header, small arrays and alignment.


class ItemListInputs(NamedTuple):
    plan: Plan
    neighbors: Sequence[FileReference]  # Each partition's PageRank lists from items to items.
    statistics: Sequence[FileReference]  # Each partition's ItemStatistics.
    min_priority: int


class ItemListResult(NamedTuple):
    file: FileReference
    kept_entry_count: int
    entry_count: int


def _sum_weights(lists: NeighborLists) -> NDArray[np.float32]:
    return np.maximum(sum_rows(lists.weights, lists.offsets), np.float32(1e-30))


def compute_priorities(lists: NeighborLists, seed_rates: NDArray[np.float32]) -> NDArray[np.int32]:
    """Return each entry's priority. It never increases within a list."""
    utilities = scale_rows(lists, seed_rates.astype(np.float64) ** RATE_EXPONENT / _sum_weights(lists)).weights
    priorities = ((utilities.view(np.int32) >> _LEVEL_SHIFT) - _MIN_LEVEL).clip(0, _LEVEL_COUNT - 1)
    for position in range(FLOOR_LENGTH):
        priorities[lists.offsets[:-1][np.diff(lists.offsets) > position] + position] += _LEVEL_COUNT
    return priorities


def _prioritize_lists(
    store: Store, plan: Plan, neighbors: NeighborLists, statistics_file: FileReference
) -> tuple[NeighborLists, NDArray[np.int32]]:
    """Return the unpruned lists, and their entries' priorities."""
    statistics, budget = read_columns(store, statistics_file, ItemStatistics), plan.lists
    lengths = get_lengths(
        statistics.degrees, budget.min_item_neighbors, budget.max_item_neighbors, budget.min_served_items
    )
    lists = truncate_rows(neighbors, lengths)
    return lists, compute_priorities(lists, statistics.seed_rates)


def count_list_words(
    store: Store, plan: Plan, neighbors: NeighborLists, statistics_file: FileReference
) -> NDArray[np.uint32]:
    """Return the number of words by priority. A list's header has the priority of its first entry."""
    lists, priorities = _prioritize_lists(store, plan, neighbors, statistics_file)
    header_priorities = priorities[lists.offsets[:-1][np.diff(lists.offsets) > 0]]
    return np.bincount(np.append(priorities, header_priorities), minlength=2 * _LEVEL_COUNT).astype(np.uint32)


def choose_min_priority(plan: Plan, word_counts: Sequence[NDArray[np.uint32]], budget: float) -> int:
    """Return the lowest threshold with which all files fit `budget` bytes, or else the one that keeps no entry."""
    row_counts = np.diff(plan.boundaries[NodeType.ITEM]).tolist()
    empty_size = sum(_MAX_FILE_OVERHEAD + get_table_size(row_count, 0) for row_count in row_counts)
    sizes = empty_size + WORD_SIZE * np.cumsum(np.flip(np.sum(word_counts, axis=0, dtype=np.int64)))
    return int(np.count_nonzero(sizes > budget))


def write_item_lists(store: Store, inputs: ItemListInputs, partition: int) -> ItemListResult:
    neighbors = read_lists(store, inputs.neighbors[partition])
    lists, priorities = _prioritize_lists(store, inputs.plan, neighbors, inputs.statistics[partition])
    kept = truncate_rows(lists, sum_rows((priorities >= inputs.min_priority).astype(np.int32), lists.offsets))
    arrays = encode_item_lists(
        inputs.plan.get_first_index(NodeType.ITEM, partition),
        kept,
        inputs.plan.get_node_count(NodeType.ITEM),
        (1 - _sum_weights(kept) / _sum_weights(lists)).clip(0),
    )
    return ItemListResult(store.write_arrays(f"item-lists/{partition}", arrays), len(kept.indexes), len(lists.indexes))
