"""Capped sparse matrix products whose right operand is remote: the core of I-I, U-U and PageRank."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.row_ranges import RowRanges
from coengage.core.rows import NO_INDEX, NeighborLists
from coengage.graph.gather import take_elements
from coengage.graph.lists import concatenate_lists, create_empty_lists, slice_rows
from coengage.graph.product_kernel import Block, multiply_block
from coengage.graph.sorting import Integers, find_distinct
from coengage.jit.columns import create_struct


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


def _fetch_block(references: References, operand: Operand, sources: slice) -> tuple[Block, object]:
    """Return a block, and the object that keeps its rows alive."""
    offsets, rows, *columns = references.slice_sources(sources.start, sources.stop)
    distinct_rows, positions = find_distinct(rows)
    *ranges, owner = operand.fetch_rows(distinct_rows)
    return create_struct(Block, offsets, *(take_elements(column, positions) for column in ranges), *columns), owner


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
            parts.append(multiply_block(block, proximity, *arguments, operand.column_count))
            if next_block:
                block, _owner = next_block.result()
    return concatenate_lists(parts)
