"""Item queues: a sample of what users engaged with next to each item. See journal/decisions/live/item-queues.md.

A user's hash selects the cell of an entry, and a cell keeps the entry with the highest time and owner. So a queue
doesn't depend on the order in which the shards' activities arrive, and one user holds at most ROLE_COUNT of its cells.
Items share the queues, and an entry's tag tells them apart. The writer keeps the newest entries that lost their cell to
another user, and restores them if that user is deleted.
"""

from coengage.index.encoded_ids import hash_id
from coengage.jit.arrays import fill_array, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.items import LiveItems, get_new_id

QUEUE_LENGTH = 128
MAX_QUEUE_COUNT = 1 << 16
# An entry's item followed the queue's item directly, followed it after one other, or preceded it directly.
NEXT, AFTER_NEXT, PREVIOUS = range(3)
ROLE_COUNT = 3
MAX_STAGED_COUNT = 64 * ROLE_COUNT
MAX_QUEUE_LEVEL = 255  # An entry weighs the square of its level.
_ROLE_FACTORS = 256, 208, 128  # Of the level, in 256ths.
NEW_ITEM_FLAG = 1 << 39
MAX_EVICTED_COUNT = 1 << 18
_OWNER_BITS = 0x7FFFFFFF  # Of a stamp.


class QueueEntry(Struct):
    cell: int
    word: int
    stamp: int


class RemovedOwner(Struct):
    owner: int
    # Of the ItemQueues and the PoolHistory, at the removal. Both are 0 in an unused element.
    evicted_count: int
    pool_entry_count: int


class ItemQueues(Struct):
    queue_count: int  # A power of two.
    words: Array[int]  # `tag << 40 | level << 32 | key`. An empty cell has level 0.
    stamps: Array[int]  # Per word, for the writer: `Unix seconds << 31 | owner >> 1`.
    staged: Array[QueueEntry]  # The writer's entries whose cells are being prefetched.
    staged_count: int
    evicted: Array[QueueEntry]  # A ring of MAX_EVICTED_COUNT elements.
    evicted_count: int
    # Since the last `restore_evicted_entries`: a hash table that is at most half full, and a flag per queue.
    removed_owners: Array[RemovedOwner]
    has_emptied_cell: Bytes


@compile_inline
def get_queue_id(items: LiveItems, key: int) -> int:
    """Return 40 bits that identify the item on every server, which the key of a new item does not."""
    return key if key < items.known_count else _hash_new_item(items, key)


@compile_helper
def _hash_new_item(items: LiveItems, key: int) -> int:
    return hash_id(get_new_id(items, key)) & (NEW_ITEM_FLAG - 1) | NEW_ITEM_FLAG


@compile_inline
def get_queue_tag(queue_id: int) -> int:
    return queue_id // MAX_QUEUE_COUNT


@compile_inline
def get_queue_start(queues: ItemQueues, queue_id: int) -> int:
    return QUEUE_LENGTH * (queue_id & (queues.queue_count - 1))


@compile_inline
def _get_cell(queues: ItemQueues, queue_id: int, owner: int, role: int) -> int:
    return get_queue_start(queues, queue_id) + ((owner >> 8) + role) % QUEUE_LENGTH


@compile_inline
def stage_queue_entry(
    queues: ItemQueues, queue_id: int, owner: int, role: int, key: int, level: int, time: int
) -> None:
    """The entry takes effect in `write_staged_entries`."""
    cell, entry = _get_cell(queues, queue_id, owner, role), queues.staged[queues.staged_count]
    prefetch_element(queues.words, cell)
    prefetch_element(queues.stamps, cell)
    entry.cell, entry.stamp = cell, time << 31 | owner >> 1
    entry.word = get_queue_tag(queue_id) << 40 | (level * _ROLE_FACTORS[role] + 255) >> 8 << 32 | key
    queues.staged_count += 1


@compile_inline
def _write_entry(queues: ItemQueues, cell: int, word: int, stamp: int) -> None:
    previous_word, previous_stamp = queues.words[cell], queues.stamps[cell]
    has_other_owner = previous_word != 0 and (stamp ^ previous_stamp) & _OWNER_BITS != 0
    if stamp >= previous_stamp:
        queues.words[cell], queues.stamps[cell], word, stamp = word, stamp, previous_word, previous_stamp
    if has_other_owner:
        evicted = queues.evicted[queues.evicted_count % MAX_EVICTED_COUNT]
        evicted.cell, evicted.word, evicted.stamp = cell, word, stamp
        queues.evicted_count += 1


@compile_inline
def write_staged_entries(queues: ItemQueues) -> None:
    for row in range(queues.staged_count):
        entry = queues.staged[row]
        _write_entry(queues, entry.cell, entry.word, entry.stamp)
    queues.staged_count = 0


@compile_inline
def remove_from_queue(queues: ItemQueues, queue_id: int, owner: int, removal_owners: Array[UInt32]) -> None:
    """Users can share an `owner`, so an entry stays unless its key has that owner in `removal_owners`."""
    for role in range(ROLE_COUNT):
        cell = _get_cell(queues, queue_id, owner, role)
        if queues.stamps[cell] & _OWNER_BITS == owner >> 1 and removal_owners[queues.words[cell] & 0xFFFFFFFF] == owner:
            queues.words[cell], queues.stamps[cell], queues.has_emptied_cell[cell // QUEUE_LENGTH] = 0, 0, 1


@compile_inline
def find_removed_owner(queues: ItemQueues, owner: int) -> RemovedOwner:
    """Return the element of `owner`, or an unused one."""
    table = queues.removed_owners
    index = (owner >> 2) & (len(table) - 1)
    while table[index].pool_entry_count != 0 and table[index].owner != owner:
        index = (index + 1) & (len(table) - 1)
    return table[index]


@compile_inline
def add_removed_owner(queues: ItemQueues, owner: int, pool_entry_count: int) -> None:
    """This takes effect in `restore_evicted_entries` and `replay_pool_history`, for the entries so far."""
    removed = find_removed_owner(queues, owner)
    removed.owner, removed.evicted_count, removed.pool_entry_count = owner, queues.evicted_count, pool_entry_count


@compile_helper
def restore_evicted_entries(queues: ItemQueues, removal_owners: Array[UInt32]) -> None:
    """Give each emptied cell the entry that it would hold without the removed owners."""
    for number in range(queues.evicted_count - 1, max(queues.evicted_count - MAX_EVICTED_COUNT, 0) - 1, -1):
        entry = queues.evicted[number % MAX_EVICTED_COUNT]
        is_removed = number < find_removed_owner(queues, (entry.stamp & _OWNER_BITS) << 1).evicted_count
        # Users can share an owner, so the entry stays unless one of the removed users had its item.
        if is_removed and find_removed_owner(queues, removal_owners[entry.word & 0xFFFFFFFF]).pool_entry_count != 0:
            entry.word, entry.stamp = 0, 0
        elif queues.has_emptied_cell[entry.cell // QUEUE_LENGTH] and entry.stamp > queues.stamps[entry.cell]:
            _write_entry(queues, entry.cell, entry.word, entry.stamp)
    fill_array(queues.has_emptied_cell, 0)
