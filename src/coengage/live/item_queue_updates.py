"""Writes one shard's cells of the item queues.

A user's hash selects the cell of an entry, and a cell keeps the entry with the highest time and hash. So a queue
doesn't depend on the order of the users' events, and one user holds at most ROLE_COUNT of its cells.
"""

from coengage.index.encoded_ids import get_slot
from coengage.index.formats import NO_INDEX
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.activities import KEYS_PER_ACTIVITY, KNOWN_LEVEL_DIVISOR, PREFETCH_DISTANCE, Activity
from coengage.live.changes import mark_changed
from coengage.live.item_queues import MAX_QUEUE_LEVEL, QUEUE_LENGTH, ItemQueues, get_queue_id, get_queue_tag
from coengage.live.items import LiveItems
from coengage.live.word_tables import OwnWords, get_row

# An entry's item followed the queue's item directly, followed it after one other, or preceded it directly.
NEXT, AFTER_NEXT, PREVIOUS = range(3)
ROLE_COUNT = 3
MAX_STAGED_COUNT = PREFETCH_DISTANCE * ROLE_COUNT
_ROLE_FACTORS = 256, 208, 128  # Of the level, in 256ths.


class CellOwner(Struct):
    user_hash: int
    time: UInt32


class StagedEntry(Struct):
    index: int
    row: int
    word: int
    activity: int


class ItemQueueWriter(Struct):
    queues: ItemQueues
    items: LiveItems
    # By slot: the cells of its stripe. With more stripes than cells, some have none.
    first_cells: Bytes
    cell_counts: Bytes
    words: OwnWords
    owners: Array[CellOwner]  # By row.
    staged: Array[StagedEntry]  # The entries whose cells are being prefetched.
    staged_count: int


@compile_inline
def _locate_cell(writer: ItemQueueWriter, queue_id: int, user_hash: int, role: int) -> tuple[int, int]:
    """Return its index in the queues' words, and its row."""
    queue, slot = queue_id & (writer.queues.queue_count - 1), get_slot(user_hash)
    cell = writer.first_cells[slot] + (((user_hash & 0xFFFFFFFF) >> 8) + role) % writer.cell_counts[slot]
    return QUEUE_LENGTH * queue + cell, get_row(writer.words.table, 0, queue, cell)


@compile_inline
def _stage_entry(
    writer: ItemQueueWriter, activities: Array[Activity], number: int, queue_key: int, role: int, key: int, level: int
) -> None:
    entry, queue_id = writer.staged[writer.staged_count], get_queue_id(writer.items, queue_key)
    entry.index, entry.row = _locate_cell(writer, queue_id, activities[number].user_hash, role)
    entry.word = get_queue_tag(queue_id) << 40 | (level * _ROLE_FACTORS[role] + 255) >> 8 << 32 | key
    entry.activity = number
    prefetch_element(writer.queues.words, entry.index)
    prefetch_element(writer.owners, entry.row)
    writer.staged_count += 1


@compile_inline
def _write_staged_entries(writer: ItemQueueWriter, activities: Array[Activity]) -> None:
    for number in range(writer.staged_count):
        entry = writer.staged[number]
        activity, owner = activities[entry.activity], writer.owners[entry.row]
        stamp = activity.event_time << 31 | (activity.user_hash & 0xFFFFFFFF) >> 1
        if stamp >= owner.time << 31 | (owner.user_hash & 0xFFFFFFFF) >> 1:
            writer.queues.words[entry.index] = entry.word
            owner.user_hash, owner.time = activity.user_hash, activity.event_time
            mark_changed(writer.words.other_changes, entry.row)
    writer.staged_count = 0


@compile_entry
def add_queue_entries(writer: ItemQueueWriter, activities: Array[Activity], keys: Array[UInt32]) -> None:
    for number in range(len(activities)):
        activity, row_keys = activities[number], keys[KEYS_PER_ACTIVITY * number :]
        key, previous_key, earlier_key = row_keys[0], row_keys[1], row_keys[2]
        level = min(
            activity.pool_level * (KNOWN_LEVEL_DIVISOR if key < writer.items.known_count else 1), MAX_QUEUE_LEVEL
        )
        if level == 0 or NO_INDEX in (key, previous_key) or writer.cell_counts[get_slot(activity.user_hash)] == 0:
            continue
        _stage_entry(writer, activities, number, key, PREVIOUS, previous_key, level)
        _stage_entry(writer, activities, number, previous_key, NEXT, key, level)
        if earlier_key != NO_INDEX:
            _stage_entry(writer, activities, number, earlier_key, AFTER_NEXT, key, level)
        if writer.staged_count + ROLE_COUNT > MAX_STAGED_COUNT:
            _write_staged_entries(writer, activities)
    _write_staged_entries(writer, activities)


@compile_entry
def remove_queue_entries(writer: ItemQueueWriter, removals: Array[Activity], keys: Array[UInt32]) -> None:
    for number in range(len(removals)):
        key, user_hash = keys[KEYS_PER_ACTIVITY * number], removals[number].user_hash
        if key == NO_INDEX or writer.cell_counts[get_slot(user_hash)] == 0:
            continue
        queue_id = get_queue_id(writer.items, key)
        for role in range(ROLE_COUNT):
            index, row = _locate_cell(writer, queue_id, user_hash, role)
            if writer.owners[row].user_hash == user_hash:
                writer.queues.words[index], writer.owners[row].user_hash, writer.owners[row].time = 0, 0, 0
            # Other servers may still have this user's word, although another user's has replaced it here.
            mark_changed(writer.words.urgent_changes, row)
