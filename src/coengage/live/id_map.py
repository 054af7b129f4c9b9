"""An append-only arena, and exact maps from external IDs to 32-bit values whose nodes are in that arena."""

from coengage.index.encoded_ids import are_ids_equal, decode_ids, get_encoded_size
from coengage.jit.arrays import copy_elements, define_view, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.memory import CACHE_LINE_SIZE
from coengage.jit.types import Array, Bytes, Struct, UInt32, get_size

NO_POSITION = 0
ALIGNMENT = 16  # A position is a 32-bit multiple of this many bytes.
MAX_ARENA_SIZE = ALIGNMENT << 32
_FIRST_POSITION = 4  # So any struct of up to 64 bytes at NO_POSITION is all zeros.
_PADDING = 256  # Vector loads may pass the end of the last allocation.


class ArenaUsage(Struct):
    size: int
    is_full: bool  # Stays set, so that an ID which a map has refused is never added later.


class Arena(Struct):
    data: Bytes
    usage: ArenaUsage


class IdMap(Struct):
    arena: Arena
    buckets: Array[UInt32]  # A power of two of linked lists.


class MapNode(Struct):
    """The encoded ID follows."""

    next_position: UInt32
    value: UInt32


_NODE_SIZE = get_size(MapNode)
_view_node = define_view(MapNode)


def count_buckets(size: int, bucket_type: type) -> int:
    """Return a power of two for nodes of `size` bytes in all. A large table is rarely full, so it gets fewer."""
    bucket_bytes = max(min(size // 32, 16 << 20), size // 128)
    return 1 << (bucket_bytes // get_size(bucket_type) >> 1).bit_length()


@compile_inline
def allocate_bytes(arena: Arena, size: int) -> int:
    """Return the position of `size` zero bytes, or NO_POSITION if the arena is full."""
    usage = arena.usage
    position = usage.size // ALIGNMENT + _FIRST_POSITION
    usage.is_full |= ALIGNMENT * position + size + _PADDING > len(arena.data)
    if usage.is_full:
        return NO_POSITION
    usage.size += size + -size % ALIGNMENT
    return position


@compile_inline
def get_bytes(arena: Arena, position: int) -> Bytes:
    return arena.data[ALIGNMENT * position :]


@compile_inline
def get_node(id_map: IdMap, position: int) -> MapNode:
    """The node at NO_POSITION has the value 0."""
    return _view_node(get_bytes(id_map.arena, position), 0)


@compile_inline
def get_node_id(id_map: IdMap, position: int) -> Bytes:
    return get_bytes(id_map.arena, position)[_NODE_SIZE:]


@compile_inline
def get_node_size(id_map: IdMap, position: int) -> int:
    size = _NODE_SIZE + get_encoded_size(get_node_id(id_map, position))
    return size + -size % ALIGNMENT


def read_node_id(id_map: IdMap, position: int) -> str:
    return next(decode_ids(id_map.arena.data.values[ALIGNMENT * position + _NODE_SIZE :].data, 1))


@compile_inline
def _get_bucket(id_map: IdMap, id_hash: int) -> int:
    """It follows from the hash's high half, so that an item's fingerprint finds its node."""
    return id_hash >> 32 & (len(id_map.buckets) - 1)


@compile_inline
def get_first_position(id_map: IdMap, id_hash: int) -> int:
    position = id_map.buckets[_get_bucket(id_map, id_hash)]
    order_memory()
    return position


@compile_inline
def prefetch_bucket(id_map: IdMap, id_hash: int) -> None:
    prefetch_element(id_map.buckets, _get_bucket(id_map, id_hash))


@compile_inline
def prefetch_first_node(id_map: IdMap, id_hash: int) -> None:
    offset = ALIGNMENT * id_map.buckets[_get_bucket(id_map, id_hash)]
    prefetch_element(id_map.arena.data, offset)
    prefetch_element(id_map.arena.data, offset + CACHE_LINE_SIZE)


@compile_helper
def find_position(id_map: IdMap, encoded_id: Bytes, id_hash: int) -> int:
    """Return the position of the ID's node, or NO_POSITION."""
    position = get_first_position(id_map, id_hash)
    while position != NO_POSITION and not are_ids_equal(encoded_id, get_node_id(id_map, position)):
        position = get_node(id_map, position).next_position
    return position


@compile_helper
def add_node(id_map: IdMap, encoded_id: Bytes, id_hash: int, value: int) -> int:
    """Add an ID that the map lacks. Return the position of its node, or NO_POSITION if the arena is full."""
    position, bucket = (
        allocate_bytes(id_map.arena, _NODE_SIZE + get_encoded_size(encoded_id)),
        _get_bucket(id_map, id_hash),
    )
    if position != NO_POSITION:
        node = get_node(id_map, position)
        node.next_position, node.value = id_map.buckets[bucket], value
        copy_elements(get_node_id(id_map, position), encoded_id, get_encoded_size(encoded_id))
        order_memory()
        id_map.buckets[bucket] = position
    return position
