"""Capped sparse matrix products whose right operand is remote: the core of I-I, U-U and PageRank."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.row_ranges import RowRanges
from coengage.core.rows import NO_INDEX, NeighborLists
from coengage.graph.lists import concatenate_lists, create_empty_lists, slice_rows, sum_rows
from coengage.graph.packing import CODE_WEIGHTS, MIN_ENTRY_BYTES, get_entry_format
from coengage.graph.selection import Candidates, allocate_candidates, write_top
from coengage.graph.sorting import Integers, find_distinct
from coengage.jit.compile import compile_kernel
from coengage.jit.intrinsics import compile_helper, compile_inline, load_u8, load_u32, prefetch

_PREFETCH_DISTANCE = 6  # In rows.


class Operand(NamedTuple):
    """A right operand, whose rows come from `pack_operand`."""

    fetch_rows: Callable[[NDArray[np.int64]], RowRanges]  # Receives sorted, distinct row numbers.
    column_count: int
    block_size: int = 1 << 21  # References per fetch. It bounds memory, and does not change results.


class References(NamedTuple):
    """A left operand: for each source, the weighted rows of the right operand that it sums."""

    offsets: NDArray[np.int64]
    rows: Integers
    weights: NDArray[np.float32]
    time_positions: NDArray[np.uint16] = np.empty(0, np.uint16)  # The source's position in each timed row.
    # For sampled references. A column's first term gets `weights`, and each later one `repeat_weights`, which
    # extrapolate the sample. Extrapolating a single term would let columns that were drawn by chance win.
    repeat_weights: NDArray[np.float32] = np.empty(0, np.float32)
    # With `repeat_weights`: a column's first term also adds this, divided by the weight of the operand's entry.
    prior_weights: NDArray[np.float32] = np.empty(0, np.float32)

    def slice_sources(self, start: int, end: int) -> "References":
        offsets = self.offsets[start : end + 1]
        return References._make([offsets - offsets[0], *(column[offsets[0] : offsets[-1]] for column in self[1:])])


class _Block(NamedTuple):
    """References whose rows were fetched, as address ranges."""

    offsets: NDArray[np.int64]
    starts: NDArray[np.int64]
    ends: NDArray[np.int64]
    weights: NDArray[np.float32]
    time_positions: NDArray[np.uint16]
    repeat_weights: NDArray[np.float32]
    prior_weights: NDArray[np.float32]


class _Table(NamedTuple):
    """A hash table with linear probing. Node indexes are ranks of hashes, so they are their own hash."""

    keys: NDArray[np.uint32]
    sums: NDArray[np.float32]
    used_slots: NDArray[np.uint32]


@compile_inline
def _add_weight(table: _Table, mask: np.uint64, count: int, key: np.uint32, weight: np.float32) -> int:
    """Add `weight` to the sum of `key`, whose slot is then `used_slots[count]`. Return the new count of used slots."""
    slot = np.uint64(key) & mask
    found_key = table.keys[slot]
    # One rarely taken branch, instead of an unpredictable one between a new and a known key.
    while min(found_key ^ key, found_key ^ np.uint32(NO_INDEX)) != 0:
        slot = (slot + np.uint64(1)) & mask
        found_key = table.keys[slot]
    table.keys[slot] = key
    table.sums[slot] += weight
    table.used_slots[np.uint64(count)] = slot
    return count + (found_key == NO_INDEX)


@compile_helper
def _add_rows(
    table: _Table, mask: np.uint64, count: int, block: _Block, source: int, proximity: NDArray[np.float32]
) -> int:
    time_bits = int(len(proximity) > 0)
    for reference in range(block.offsets[source], block.offsets[source + 1]):
        next_start = block.starts[min(reference + _PREFETCH_DISTANCE, len(block.starts) - 1)]
        for line in range(6):
            prefetch(next_start + 64 * line)
        start, end, row_weight = block.starts[reference], block.ends[reference], block.weights[reference]
        repeat_weight = block.repeat_weights[reference] if len(block.repeat_weights) else row_weight
        prior_weight = block.prior_weights[reference] if len(block.prior_weights) else np.float32(0)
        is_sampled = repeat_weight != row_weight or prior_weight > 0
        index_bits = load_u8(start) & 63
        index_mask, code_shift = (1 << index_bits) - 1, index_bits + time_bits
        size, code_mask, code_row = get_entry_format(index_bits, time_bits)
        distance = len(proximity) // 2 - np.int64(block.time_positions[reference]) if time_bits else 0
        start += 1
        while start < end:
            entry = load_u32(start) | load_u8(start + size - 1) << 32  # The code's mask drops a repeated byte.
            weight = CODE_WEIGHTS[np.uint64(code_row), np.uint64(entry >> code_shift & code_mask)]
            if time_bits:
                distance += entry >> index_bits & 1
                weight *= proximity[np.uint64(min(max(distance, 0), len(proximity) - 1))]
            term = repeat_weight * weight
            new_count = _add_weight(table, mask, count, np.uint32(entry & index_mask), term)
            if is_sampled:  # Replace a column's first term, without an unpredictable branch.
                correction = row_weight * weight + prior_weight / weight - term
                table.sums[table.used_slots[np.uint64(count)]] += np.float32(new_count - count) * correction
            count = new_count
            start += size
    return count


@compile_kernel()
def _multiply_sources(
    block: _Block,
    proximity: NDArray[np.float32],
    addend: NeighborLists,
    excluded: NDArray[np.uint32],
    caps: NDArray[np.int64],
    masks: NDArray[np.uint64],
    table: _Table,
    candidates: Candidates,
    output: NeighborLists,
) -> None:
    sum_bits, output_bits = table.sums.view(np.uint32), output.weights.view(np.uint32)
    for source in range(len(caps)):
        mask, excluded_key = masks[source], excluded[source]
        count = candidate_count = output.offsets[0]  # Zero. A literal would compile the callees twice.
        for entry in range(addend.offsets[source], addend.offsets[source + 1]):
            count = _add_weight(table, mask, count, addend.indexes[entry], addend.weights[entry])
        for position in range(_add_rows(table, mask, count, block, source, proximity)):
            slot = table.used_slots[position]
            key, bits = table.keys[slot], sum_bits[slot]
            table.keys[slot], sum_bits[slot] = NO_INDEX, 0
            candidates.indexes[np.uint64(candidate_count)], candidates.scores[np.uint64(candidate_count)] = key, bits
            candidate_count += key != excluded_key
        start, length = output.offsets[source], min(candidate_count, caps[source])
        write_top(candidates, candidate_count, output.indexes, output_bits, start, length)
        output.offsets[source + 1] = start + length


def _fetch_block(references: References, operand: Operand, sources: slice) -> tuple[_Block, object]:
    """Return a block, and the object that keeps its rows alive."""
    offsets, rows, *columns = references.slice_sources(sources.start, sources.stop)
    distinct_rows, positions = find_distinct(rows.astype(np.int64, copy=False))
    starts, lengths, owner = operand.fetch_rows(distinct_rows).select(positions)
    return _Block._make([offsets, starts, starts + lengths, *columns]), owner


def _multiply_block(
    block: _Block,
    proximity: NDArray[np.float32],
    addend: NeighborLists,
    excluded: NDArray[np.uint32],
    caps: NDArray[np.int64],
    column_count: int,
) -> NeighborLists:
    term_counts = sum_rows(block.ends - block.starts, block.offsets) // MIN_ENTRY_BYTES + np.diff(addend.offsets)
    # 4,096 slots fit in the L1 cache, and a table with a slot per column has no collisions.
    slot_counts = np.minimum(np.maximum(4 * term_counts, 4096), column_count + 1)
    masks = np.exp2(np.ceil(np.log2(slot_counts))).astype(np.uint64) - 1
    size = int(masks.max(initial=0)) + 1
    table = _Table(np.full(size, NO_INDEX, np.uint32), np.zeros(size, np.float32), np.empty(size, np.uint32))
    capacity = np.minimum(term_counts, caps).sum()
    offsets = np.zeros(len(caps) + 1, np.int64)
    output = NeighborLists(offsets, np.empty(capacity, np.uint32), np.empty(capacity, np.float32))
    _multiply_sources(block, proximity, addend, excluded, caps, masks, table, allocate_candidates(size), output)
    return slice_rows(output, 0, len(caps))


def multiply_capped(
    references: References,
    operand: Operand,
    caps: Integers | int,
    *,
    excluded: Integers | int = NO_INDEX,
    addend: NeighborLists | None = None,
    proximity: NDArray[np.float32] | None = None,
) -> NeighborLists:
    """Return the heaviest `caps` entries of each row of `addend + references @ operand`, without column `excluded`.

    With `proximity`, the operand is timed, and a term is multiplied by the element at its signed distance from
    the source, counted from the middle element.
    The next block's rows are fetched during the current block's multiplication.
    """
    source_count = len(references.offsets) - 1
    row_caps, row_excluded = np.full(source_count, caps, np.int64), np.full(source_count, excluded, np.uint32)
    addend = addend or create_empty_lists(source_count)
    proximity = np.empty(0, np.float32) if proximity is None else proximity
    limits = np.arange(operand.block_size, references.offsets[-1], operand.block_size)
    blocks = [slice(*bounds) for bounds in pairwise([0, *np.searchsorted(references.offsets, limits), source_count])]
    parts = []
    with ThreadPoolExecutor(1, thread_name_prefix="fetch") as pool:
        block, _owner = _fetch_block(references, operand, blocks[0])
        for sources, next_sources in zip(blocks, [*blocks[1:], None], strict=True):
            next_block = next_sources and pool.submit(_fetch_block, references, operand, next_sources)
            arguments = slice_rows(addend, sources.start, sources.stop), row_excluded[sources], row_caps[sources]
            parts.append(_multiply_block(block, proximity, *arguments, operand.column_count))
            if next_block:
                block, _owner = next_block.result()
    return concatenate_lists(parts)
