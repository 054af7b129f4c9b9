"""Merges blocks of activities by offset. One sort of a merged segment's would take four times their memory."""

import ctypes
import itertools
from collections.abc import Iterator

import numpy as np

from coengage.live.activity_log import ActivityBlock

_SAMPLE_INTERVAL = 1 << 8
_SAMPLES_PER_STEP = 1 << 10
_LIBC = ctypes.CDLL(None)


def _sort_blocks(blocks: list[ActivityBlock]) -> ActivityBlock:
    block = blocks[0] if len(blocks) == 1 else ActivityBlock(*map(np.concatenate, zip(*blocks, strict=True)))
    is_sorted = (block.offsets[1:] >= block.offsets[:-1]).all()
    return block if is_sorted else block.select_rows(np.argsort(block.offsets, kind="stable"))


def _find_step_offsets(blocks: list[ActivityBlock], last_offset: int) -> list[int]:
    """Return the last offset of each step. The rows per step don't depend on the number of `blocks`."""
    samples = np.sort(np.concatenate([block.offsets[::_SAMPLE_INTERVAL] for block in blocks]))
    return [*samples[samples < last_offset][_SAMPLES_PER_STEP::_SAMPLES_PER_STEP].tolist(), last_offset]


def _split_blocks(blocks: list[ActivityBlock], step_offsets: list[int]) -> list[list[ActivityBlock]]:
    """Remove and return each step's pieces of `blocks`. Those of several steps own their memory, so a step frees it."""
    steps: list[list[ActivityBlock]] = [[] for _ in step_offsets]
    untrimmed_row_count = 0
    for _ in range(len(blocks)):
        block = blocks.pop(0)
        bounds = [0, *block.offsets.searchsorted(step_offsets, "right").tolist(), len(block.offsets)]
        for pieces, (start, end) in zip([*steps, blocks], itertools.pairwise(bounds), strict=True):
            if start < end:
                piece = block.select_rows(slice(start, end))
                pieces.append(ActivityBlock(*map(np.array, piece)) if len(steps) > 1 else piece)
        untrimmed_row_count += len(block.offsets)
        if len(steps) > 1 and untrimmed_row_count >= _SAMPLE_INTERVAL * _SAMPLES_PER_STEP:
            _LIBC.malloc_trim(0)  # The copies can't reuse the blocks that another thread's arena has allocated.
            untrimmed_row_count = 0
    return steps


def take_ordered_blocks(blocks: list[ActivityBlock], last_offset: int) -> Iterator[ActivityBlock]:
    """Remove the rows up to `last_offset` from the sorted `blocks`, and yield them in the order of a stable sort."""
    steps = _split_blocks(blocks, _find_step_offsets(blocks, last_offset)) if blocks else []
    for pieces in steps:
        if len(steps) > 1:  # Freed pieces stay resident in the heap, while the large merged blocks get new mappings.
            _LIBC.malloc_trim(0)
        if pieces:
            yield _sort_blocks(pieces)
            pieces.clear()
