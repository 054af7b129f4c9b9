"""Sets of the rows of a table that have changed."""

from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.jit.vectors import find_first_lane

_WORDS_PER_BLOCK = 64
ROWS_PER_BLOCK = 64 * _WORDS_PER_BLOCK


class ChangeSet(Struct):
    bits: Array[int]
    block_flags: Bytes  # By ROWS_PER_BLOCK rows: whether one of them may have changed.
    next_block: int  # Blocks take turns, so that a limit on the rows delays no row for long.


def create_change_set(row_count: int) -> ChangeSet:
    block_count = row_count // ROWS_PER_BLOCK + 1
    bits = allocate_array(int, _WORDS_PER_BLOCK * block_count)
    return ChangeSet(bits=bits, block_flags=allocate_array(UInt8, block_count))


@compile_inline
def mark_changed(changes: ChangeSet, row: int) -> None:
    changes.bits[row >> 6] |= 1 << (row & 63)
    changes.block_flags[row // ROWS_PER_BLOCK] = 1


@compile_entry
def take_changes(changes: ChangeSet, rows: Array[UInt32], min_count: int) -> int:
    """Move whole blocks to `rows`, until it has `min_count` elements or the set is empty. Return their number."""
    count, block, bits = 0, changes.next_block, changes.bits
    for _ in range(len(changes.block_flags)):
        if count >= min_count:
            break
        if changes.block_flags[block] != 0:
            changes.block_flags[block] = 0
            for index in range(_WORDS_PER_BLOCK * block, _WORDS_PER_BLOCK * (block + 1)):
                while bits[index] != 0:
                    rows[count], count = 64 * index + find_first_lane(bits[index]), count + 1
                    bits[index] &= bits[index] - 1
        block = block + 1 if block + 1 < len(changes.block_flags) else 0
    changes.next_block = block
    return count
