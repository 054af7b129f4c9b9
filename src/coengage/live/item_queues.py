"""Item queues: a sample of what users engaged with next to each item. See journal/decisions/live/item-queues.md.

Each stripe of users has a range of a queue's cells. Items share the queues, and an entry's tag tells them apart.
"""

from coengage.index.encoded_ids import hash_id
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Struct
from coengage.live.items import LiveItems, get_new_id

QUEUE_LENGTH = 128
MAX_QUEUE_COUNT = 1 << 16
MAX_QUEUE_LEVEL = 255  # An entry weighs the square of its level.
NEW_ITEM_FLAG = 1 << 39


class ItemQueues(Struct):
    queue_count: int  # A power of two.
    words: Array[int]  # `tag << 40 | level << 32 | key`. An empty cell has level 0.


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
