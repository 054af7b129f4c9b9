"""Merges blocks of activities by offset. One sort of a merged segment's would take four times their memory."""

from collections.abc import Iterator

import numpy as np

from coengage.retrieval.live.activity_log import ActivityBlock

_PIECE_LENGTH = 1 << 14
_PIECES_PER_STEP = 16


def _sort_blocks(blocks: list[ActivityBlock]) -> ActivityBlock:
    block = blocks[0] if len(blocks) == 1 else ActivityBlock(*map(np.concatenate, zip(*blocks, strict=True)))
    is_sorted = (block.offsets[1:] >= block.offsets[:-1]).all()
    return block if is_sorted else block.select_rows(np.argsort(block.offsets, kind="stable"))


def _split_blocks(blocks: list[ActivityBlock]) -> None:
    """Replace each block with pieces that own their memory, so that each step of the merge frees what it has read."""
    for _ in range(len(blocks)):
        block = blocks.pop(0)
        for start in range(0, len(block.offsets), _PIECE_LENGTH):
            blocks.append(ActivityBlock(*map(np.array, block.select_rows(slice(start, start + _PIECE_LENGTH)))))


def take_ordered_blocks(blocks: list[ActivityBlock], last_offset: int) -> Iterator[ActivityBlock]:
    """Remove the rows up to `last_offset` from the sorted `blocks`, and yield them in the order of a stable sort."""
    blocks[:] = [block for block in blocks if len(block.offsets)]
    if len(blocks) > 1:
        _split_blocks(blocks)
    while any(block.offsets[0] <= last_offset for block in blocks):
        step_offset = min(sorted(block.offsets[-1] for block in blocks)[:_PIECES_PER_STEP][-1], last_offset)
        parts = [(block, block.offsets.searchsorted(step_offset, "right")) for block in blocks]
        blocks[:] = [block.select_rows(slice(count, None)) for block, count in parts if count < len(block.offsets)]
        yield _sort_blocks([block.select_rows(slice(count)) for block, count in parts if count])
