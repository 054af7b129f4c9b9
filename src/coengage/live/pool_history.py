"""The newest entries that were added to the pool. A removal replays them, which restores what its user had evicted."""

from coengage.jit.arrays import fill_array
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.item_queues import ItemQueues, add_removed_owner, find_removed_owner
from coengage.live.pool import (
    BLOCK_LENGTH,
    STRIPE_COUNT,
    Pool,
    add_to_queue,
    get_first_level_index,
    get_word_index,
    get_word_time,
    has_all_entries,
    replace_queue,
)

MAX_POOL_HISTORY_LENGTH = 1 << 19
_REPLAYS_QUEUE, _REPLAYS_FIRST_LEVEL = 1, 2


class PoolEntry(Struct):
    word: int  # 0 once its owner is removed.
    owner: UInt32
    queue: UInt32


class PoolHistory(Struct):
    """For the writer."""

    entries: Array[PoolEntry]  # A ring, whose length is a power of two.
    entry_count: int
    replay_flags: Bytes  # By queue, and by first-level queue.
    scratch_pool: Pool  # Must be empty before each `replay_pool_history`.


def create_scratch_pool(pool: Pool) -> Pool:
    return Pool(
        words=allocate_array(int, len(pool.words)),
        owners=allocate_array(UInt32, len(pool.owners)),
        queue_count=pool.queue_count,
        block_count=pool.block_count,
    )


@compile_inline
def _get_entry(history: PoolHistory, number: int) -> PoolEntry:
    return history.entries[number & (len(history.entries) - 1)]


@compile_inline
def record_pool_entry(history: PoolHistory, cluster: int, stripe: int, owner: int, word: int) -> None:
    entry = _get_entry(history, history.entry_count)
    entry.word, entry.owner, entry.queue = word, owner, STRIPE_COUNT * cluster + stripe
    history.entry_count += 1


@compile_inline
def _get_queue_owner(queue: int, owner: int) -> int:
    """Return a key that is above all owners. Users of different queues can have the same `owner`."""
    return (queue + 1) << 32 | owner


@compile_inline
def record_pool_removal(history: PoolHistory, queues: ItemQueues, cluster: int, stripe: int, owner: int) -> None:
    add_removed_owner(queues, owner, history.entry_count)
    add_removed_owner(queues, _get_queue_owner(STRIPE_COUNT * cluster + stripe, owner), history.entry_count)


@compile_inline
def _get_first_level_queue(pool: Pool, queue: int) -> int:
    return get_word_index(pool, queue // STRIPE_COUNT // pool.branch_count, queue % STRIPE_COUNT, 0) // BLOCK_LENGTH


@compile_helper
def _refill_first_level(pool: Pool, history: PoolHistory, start: int) -> None:
    for number in range(history.entry_count - 1, start - 1, -1):
        entry = _get_entry(history, number)
        if entry.word != 0 and history.replay_flags[_get_first_level_queue(pool, entry.queue)] & _REPLAYS_FIRST_LEVEL:
            cluster, stripe = divmod(entry.queue, STRIPE_COUNT)
            index = get_first_level_index(pool, cluster, stripe, entry.owner, get_word_time(entry.word))
            if pool.first_level_words[index] == 0:
                pool.first_level_words[index], pool.first_level_owners[index] = entry.word, entry.owner


@compile_helper
def replay_pool_history(pool: Pool, history: PoolHistory, queues: ItemQueues, now: int) -> None:
    """Give each queue the entries that it would hold without `queues.removed_owners`.

    Once the ring has wrapped, a queue stays as it is if its replay lacks an entry that requests still read.
    """
    start, flags, has_removed_entry = max(history.entry_count - len(history.entries), 0), history.replay_flags, False
    for number in range(start, history.entry_count):
        entry = _get_entry(history, number)
        removed = find_removed_owner(queues, _get_queue_owner(entry.queue, entry.owner))
        if number < removed.pool_entry_count and entry.word != 0:
            entry.word, has_removed_entry = 0, True
            flags[entry.queue] |= _REPLAYS_QUEUE
            flags[_get_first_level_queue(pool, entry.queue)] |= _REPLAYS_FIRST_LEVEL
    if not has_removed_entry:
        return
    for number in range(start, history.entry_count):
        entry = _get_entry(history, number)
        if entry.word != 0 and flags[entry.queue] & _REPLAYS_QUEUE:
            cluster, stripe = divmod(entry.queue, STRIPE_COUNT)
            add_to_queue(history.scratch_pool, cluster, stripe, entry.owner, entry.word, get_word_time(entry.word))
    for queue in range(pool.queue_count):
        cluster, stripe = divmod(queue, STRIPE_COUNT)
        if flags[queue] & _REPLAYS_QUEUE and (
            start == 0 or has_all_entries(history.scratch_pool, pool, cluster, stripe, now)
        ):
            replace_queue(pool, history.scratch_pool, cluster, stripe)
    _refill_first_level(pool, history, start)
    fill_array(flags, 0)
