"""Creates the writers of one shard's part of the shared tables, whose own arrays are in private memory."""

import contextlib
import mmap
from typing import Any

import numpy as np

from coengage.core.slots import SLOT_COUNT, get_shard_slots
from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_array, map_huge_pages
from coengage.jit.types import Array, UInt8, UInt32, get_size
from coengage.live.changes import create_change_set
from coengage.live.counter_parts import MERGE_BUFFER_LENGTH, CounterPart, CounterParts, OwnCounts, get_part_row_count
from coengage.live.item_queue_updates import MAX_STAGED_COUNT, CellOwner, ItemQueueWriter, StagedEntry
from coengage.live.item_queues import QUEUE_LENGTH
from coengage.live.pool import BLOCK_LENGTH, get_shard_stripes
from coengage.live.pool_updates import PoolWriter
from coengage.live.removed_items import RemovedItems, get_removed_word_count
from coengage.live.state import LiveState
from coengage.live.word_tables import WordTable, count_rows, create_own_words, create_word_table


def create_word_tables(live: LiveState, shard: int, shard_count: int) -> list[WordTable]:
    """Return the shard's part of the pool, of the first-level pool and of the item queues."""
    pool, stripes = live.pool, get_shard_stripes(shard, shard_count)
    columns = range(BLOCK_LENGTH * stripes.start, BLOCK_LENGTH * stripes.stop)
    cells = range(*(QUEUE_LENGTH * stripe // pool.stripe_count for stripe in (stripes.start, stripes.stop)))
    return [
        create_word_table(pool.words, pool.block_count, BLOCK_LENGTH * pool.stripe_count, columns),
        create_word_table(pool.first_level_words, 1, BLOCK_LENGTH * pool.stripe_count, columns),
        create_word_table(live.item_queues.words, 1, QUEUE_LENGTH, cells),
    ]


def create_queue_writers(live: LiveState, shard: int, shard_count: int) -> tuple[PoolWriter, ItemQueueWriter]:
    pool_table, first_level_table, queue_table = create_word_tables(live, shard, shard_count)
    slots, own_stripes = get_shard_slots(shard, shard_count), get_shard_stripes(shard, shard_count)
    own_slots = np.arange(SLOT_COUNT).clip(slots.start, slots.stop - 1) - slots.start
    stripes = own_stripes.start + own_slots * len(own_stripes) // len(slots)
    first_cells, end_cells = (QUEUE_LENGTH * bounds // live.pool.stripe_count for bounds in (stripes, stripes + 1))
    pool_writer = PoolWriter(
        pool=live.pool,
        clock=live.clock,
        stripes=Array.convert(UInt8, stripes),
        words=create_own_words(pool_table),
        owners=_allocate_table(UInt32, count_rows(pool_table), count_rows(pool_table) // pool_table.block_count),
        first_level_words=create_own_words(first_level_table),
        first_level_owners=allocate_array(UInt32, count_rows(first_level_table)),
    )
    return pool_writer, ItemQueueWriter(
        queues=live.item_queues,
        items=live.items,
        first_cells=Array.convert(UInt8, first_cells),
        cell_counts=Array.convert(UInt8, end_cells - first_cells),
        words=create_own_words(queue_table),
        owners=_allocate_table(CellOwner, count_rows(queue_table), count_rows(queue_table)),
        staged=allocate_array(StagedEntry, MAX_STAGED_COUNT),
    )


def create_counter_parts(live: LiveState, shard: int, shard_count: int) -> CounterParts:
    row_count = get_part_row_count(live.items.known_count, shard_count)
    known_count = min(live.items.known_count, row_count)
    return CounterParts(
        counters=live.counters,
        items=live.items,
        shard=shard,
        shard_count=shard_count,
        own_counts=_allocate_table(OwnCounts, row_count, known_count),
        parts=_allocate_table(CounterPart, shard_count * row_count, shard_count * known_count),
        merged_part=allocate_array(CounterPart, 1),
        unmerged_rows=create_change_set(row_count),
        unsent_rows=create_change_set(row_count),
        merge_buffer=allocate_array(UInt32, MERGE_BUFFER_LENGTH),
    )


def create_removed_items(parts: CounterParts) -> RemovedItems:
    item_count = parts.items.known_count
    word_count = get_removed_word_count(item_count, parts.shard_count)
    return RemovedItems(
        items=parts.items,
        counter_parts=parts,
        live_counts=_allocate_table(UInt8, item_count, item_count),
        carries=allocate_array(int, word_count),
        words=allocate_array(int, word_count),
        used_indexes=allocate_array(UInt32, word_count),
        changes=create_change_set(word_count),
    )


def _allocate_table(element: Any, length: int, dense_length: int) -> Array[Any]:
    """Give the first `dense_length` elements huge pages if they fill several. Few of the others are ever written."""
    if (dense_size := get_size(element) * dense_length) < 8 * HUGE_PAGE_SIZE:
        return allocate_array(element, length)
    memory = map_huge_pages(size := get_size(element) * length)
    with contextlib.suppress(AttributeError, OSError, ValueError):  # Without huge pages, or if all are dense.
        memory.madvise(mmap.MADV_NOHUGEPAGE, dense_size + -dense_size % HUGE_PAGE_SIZE)
    return Array(element, memoryview(memory)[:size])
