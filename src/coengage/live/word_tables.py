"""One shard's part of a table of atomic words, which the other shards' servers copy word by word.

A table has blocks of groups, and a group has columns, of which each shard owns a range. A group is a cluster's queues
or an item queue. Only the pool has overflow blocks. A row is the number of a word among those of its shard.
"""

from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Struct, UInt32
from coengage.live.activities import PREFETCH_DISTANCE
from coengage.live.changes import ChangeSet, create_change_set
from coengage.live.pool import BLOCK_LENGTH, TIME_SHIFT, count_overflow_blocks, get_word_age


class WordTable(Struct):
    words: Array[int]
    block_count: int
    group_count: int
    group_length: int
    first_column: int
    column_count: int


class OwnWords(Struct):
    table: WordTable
    urgent_changes: ChangeSet  # A frame completes its offset only if it has all of these.
    other_changes: ChangeSet


def create_word_table(words: Array[int], block_count: int, group_length: int, columns: range) -> WordTable:
    return WordTable(
        words=words,
        block_count=block_count,
        group_count=len(words) // (block_count * group_length),
        group_length=group_length,
        first_column=columns.start,
        column_count=len(columns),
    )


def count_rows(table: WordTable) -> int:
    return table.block_count * table.group_count * table.column_count


def create_own_words(table: WordTable) -> OwnWords:
    urgent_changes, other_changes = (create_change_set(count_rows(table)) for _ in range(2))
    return OwnWords(table=table, urgent_changes=urgent_changes, other_changes=other_changes)


@compile_inline
def get_row(table: WordTable, block: int, group: int, column: int) -> int:
    return (block * table.group_count + group) * table.column_count + column - table.first_column


@compile_inline
def _get_columns(table: WordTable, block: int, group: int) -> Array[int]:
    start = (block * table.group_count + group) * table.group_length + table.first_column
    return table.words[start : start + table.column_count]


@compile_inline
def _get_index(table: WordTable, row: int) -> int:
    return row + row // table.column_count * (table.group_length - table.column_count) + table.first_column


@compile_inline
def _count_used_blocks(table: WordTable, group: int) -> int:
    """Later blocks have only expired entries, and their pages may not exist."""
    count = 1
    for column in range(0, table.column_count if table.block_count > 1 else 0, BLOCK_LENGTH):
        count = max(count, 1 + count_overflow_blocks(_get_columns(table, 0, group)[column]))
    return min(count, table.block_count)


@compile_entry
def load_words(table: WordTable, rows: Array[UInt32], words: Array[int]) -> None:
    for number in range(len(rows)):
        prefetch_element(table.words, _get_index(table, rows[min(number + PREFETCH_DISTANCE, len(rows) - 1)]))
        words[number] = table.words[_get_index(table, rows[number])]


@compile_entry
def store_words(table: WordTable, rows: Array[UInt32], words: Array[int]) -> None:
    for number in range(len(rows)):
        prefetch_element(table.words, _get_index(table, rows[min(number + PREFETCH_DISTANCE, len(rows) - 1)]))
        table.words[_get_index(table, rows[number])] = words[number]


@compile_entry
def load_groups(table: WordTable, start: int, rows: Array[UInt32], words: Array[int]) -> tuple[int, int]:
    """Write the nonzero words of the groups from `start` on that fit. Return the next group, and the word count."""
    count = 0
    for group in range(start, table.group_count):
        if count + table.block_count * table.column_count > len(rows):
            return group, count
        for block in range(_count_used_blocks(table, group)):
            columns, first_row = _get_columns(table, block, group), get_row(table, block, group, table.first_column)
            for column in range(len(columns)):
                rows[count], words[count] = first_row + column, columns[column]
                count += columns[column] != 0
    return table.group_count, count


@compile_entry
def replace_groups(table: WordTable, start: int, end: int, rows: Array[UInt32], words: Array[int]) -> None:
    """Store the result of `load_groups`, and clear the other words of those groups."""
    number = 0
    for group in range(start, end):
        block, previous_block_count = 0, _count_used_blocks(table, group)
        while block < previous_block_count or block < _count_used_blocks(table, group):
            columns, first_row = _get_columns(table, block, group), get_row(table, block, group, table.first_column)
            for column in range(len(columns)):
                is_listed = number < len(rows) and rows[number] == first_row + column
                columns[column] = words[number] if is_listed else 0
                number += is_listed
            block += 1


@compile_entry
def shift_times(words: Array[int], seconds: int, now: int) -> None:
    """Convert words of the pool to this server's clock. Readers would skip an entry that is newer than `now`."""
    for number in range(len(words)):
        if words[number] >> TIME_SHIFT != 0:
            words[number] += min(seconds, get_word_age(words[number], now)) << TIME_SHIFT
