"""The keys of items that the version does not know, and which items no response may show."""

from coengage.index.encoded_ids import copy_id, get_encoded_size, hash_id
from coengage.index.formats import MAX_ITEM_COUNT, NO_INDEX
from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32
from coengage.live.id_map import (
    NO_POSITION,
    IdMap,
    add_node,
    find_position,
    get_node,
    get_node_id,
    prefetch_bucket,
    prefetch_first_node,
)

MAX_NEW_ITEM_COUNT = NO_INDEX - MAX_ITEM_COUNT


class ItemTotals(Struct):
    new_count: int
    blocked_count: int
    change_count: int  # Of `blocked`.
    hidden_bytes: int  # Of the hidden new items' nodes.


class LiveItems(Struct):
    """A new item's key is `known_count` plus its number, and has a meaning only on this server.

    Keys are never reused. Once the arena of `new_keys` is full, no further item gets one.
    """

    known_count: int
    totals: ItemTotals
    new_keys: IdMap
    new_positions: Array[UInt32]  # Of each new item's node.
    # Bitmaps by key. An item is blocked if it is hidden, or orphaned: only deleted users engaged with it.
    hidden: Bytes
    orphaned: Bytes
    blocked: Bytes
    # A bitmap by the low bits of the new items' fingerprints. It is empty unless `feedback` is used.
    new_fingerprints: Bytes


@compile_inline
def is_bit_set(bitmap: Bytes, index: int) -> bool:
    return (bitmap[index >> 3] >> (index & 7)) & 1 != 0


@compile_inline
def set_bit(bitmap: Bytes, index: int, value: bool) -> None:
    bitmap[index >> 3] = bitmap[index >> 3] & ~(1 << (index & 7)) | int(value) << (index & 7)


@compile_helper
def find_new_key(items: LiveItems, encoded_id: Bytes) -> int:
    position = find_position(items.new_keys, encoded_id, hash_id(encoded_id))
    return NO_INDEX if position == NO_POSITION else get_node(items.new_keys, position).value


@compile_inline
def prefetch_new_item(items: LiveItems, id_hash: int, is_bucket_cached: bool) -> None:
    if is_bucket_cached:
        prefetch_first_node(items.new_keys, id_hash)
    else:
        prefetch_bucket(items.new_keys, id_hash)


@compile_helper
def prefetch_new_items(items: LiveItems, encoded_ids: Bytes, count: int) -> None:
    """Prefetch what `find_new_key` reads for `count` consecutive IDs."""
    for are_buckets_cached in (False, True):
        encoded_id = encoded_ids
        for _ in range(count):
            prefetch_new_item(items, hash_id(encoded_id), are_buckets_cached)
            encoded_id = encoded_id[get_encoded_size(encoded_id) :]


@compile_helper
def intern_new_item(items: LiveItems, encoded_id: Bytes) -> int:
    """Return the item's key, or NO_INDEX if it has none and the live state is full."""
    key, number = find_new_key(items, encoded_id), items.totals.new_count
    if key != NO_INDEX or number == len(items.new_positions):
        return key
    if len(items.new_fingerprints) != 0:
        set_bit(items.new_fingerprints, hash_id(encoded_id) >> 32 & (8 * len(items.new_fingerprints) - 1), True)
    items.new_positions[number] = add_node(items.new_keys, encoded_id, hash_id(encoded_id), items.known_count + number)
    if items.new_positions[number] == NO_POSITION:
        return NO_INDEX
    items.totals.new_count += 1
    order_memory()
    return items.known_count + number


@compile_inline
def get_new_id(items: LiveItems, key: int) -> Bytes:
    return get_node_id(items.new_keys, items.new_positions[key - items.known_count])


@compile_entry
def write_new_ids(items: LiveItems, keys: Array[UInt32], target: Bytes) -> int:
    """Write the encoded ID of each new item in `keys`, for another server. Return their size."""
    size = 0
    for index in range(len(keys)):
        if items.known_count <= keys[index] < NO_INDEX:
            size += copy_id(target[size:], get_new_id(items, keys[index]))
    return size


@compile_helper
def set_blocking_bit(items: LiveItems, bitmap: Bytes, key: int, value: bool) -> None:
    """Change `items.hidden` or `items.orphaned`."""
    set_bit(bitmap, key, value)
    is_blocked = is_bit_set(items.hidden, key) or is_bit_set(items.orphaned, key)
    if is_blocked != is_bit_set(items.blocked, key):
        set_bit(items.blocked, key, is_blocked)
        order_memory()
        items.totals.blocked_count += 1 if is_blocked else -1
        items.totals.change_count += 1
