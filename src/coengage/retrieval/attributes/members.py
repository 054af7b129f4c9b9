"""The keys of the items with an attribute value: all, or MAX_MEMBER_COUNT that include nearly all of the most popular.

They are unordered, in chunks that double in length and never move. A reader may see a key that has just lost the value,
so it checks the key's cell.
"""

from coengage.jit.arrays import as_uint32, copy_elements, define_view, order_memory
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt32, get_size
from coengage.jit.vectors import LANE_COUNT, find_first_lane, find_last_lane, load_vector
from coengage.live.id_map import NO_POSITION, allocate_bytes, get_bytes
from coengage.retrieval.attributes.store import MAX_DISTINCT_VALUES, NUMBER_BITS, Attributes, get_column, has_value

_FIRST_CHUNK_LENGTH = 4
_CHUNK_COUNT = 12
MAX_MEMBER_COUNT = _FIRST_CHUNK_LENGTH * ((1 << _CHUNK_COUNT) - 1)


class MemberHeader(Struct):
    """The position of each chunk follows."""

    item_count: UInt32
    stored_count: UInt32
    value_size: UInt32  # The bytes of this record and of the value's node.
    is_replaced: UInt32  # The value has had items, and now has none.


_CHUNKS_OFFSET = get_size(MemberHeader)
MEMBER_RECORD_SIZE = _CHUNKS_OFFSET + 4 * _CHUNK_COUNT
_view_header = define_view(MemberHeader)


@compile_inline
def _get_record(attributes: Attributes, code: int) -> Bytes:
    return get_bytes(attributes.terms.arena, attributes.member_positions[code])


@compile_inline
def get_member_header(attributes: Attributes, code: int) -> MemberHeader:
    return _view_header(_get_record(attributes, code), 0)


@compile_inline
def _get_chunk_number(index: int) -> int:
    return find_last_lane(index // _FIRST_CHUNK_LENGTH + 1)


@compile_inline
def _get_starting_chunk_size(index: int) -> int:
    """Return the bytes of the chunk that starts at `index`, or 0 if none does."""
    length = _FIRST_CHUNK_LENGTH << _get_chunk_number(index)
    return 4 * length if index + _FIRST_CHUNK_LENGTH == length else 0


@compile_helper
def _get_members(attributes: Attributes, code: int, index: int) -> Array[UInt32]:
    """Return the keys from `index` to the end of its chunk."""
    chunk = _get_chunk_number(index)
    position, length = as_uint32(_get_record(attributes, code)[_CHUNKS_OFFSET:])[chunk], _FIRST_CHUNK_LENGTH << chunk
    return as_uint32(get_bytes(attributes.terms.arena, position))[index + _FIRST_CHUNK_LENGTH - length : length]


@compile_inline
def get_popular_rank(attributes: Attributes, popular_items: Array[UInt32], key: int) -> int:
    """Return the item's index in the version's `popular_items`, or their number."""
    rank = attributes.popular_ranks[key & (len(attributes.popular_ranks) - 1)] - 1
    return rank if rank >= 0 and popular_items[rank] == key else len(popular_items)


@compile_helper
def copy_members(attributes: Attributes, code: int, keys: Array[UInt32]) -> int:
    """Write a value's stored keys, and return their number."""
    count, start = get_member_header(attributes, code).stored_count, 0
    order_memory()
    while start < count:
        members = _get_members(attributes, code, start)[: count - start]
        copy_elements(keys[start:], members, len(members))
        start += len(members)
    return count


@compile_helper
def _find_member(attributes: Attributes, code: int, key: int) -> int:
    """Return the index of `key`, or the number of stored keys."""
    count, start = get_member_header(attributes, code).stored_count, 0
    while start < count:
        members = _get_members(attributes, code, start)[: count - start]
        vector_end = len(members) & -LANE_COUNT
        for index in range(0, vector_end, LANE_COUNT):
            lanes = load_vector(members, index) == key
            if lanes != 0:
                return start + index + find_first_lane(lanes)
        for index in range(vector_end, len(members)):
            if members[index] == key:
                return start + index
        start += len(members)
    return count


@compile_helper
def _append_member(attributes: Attributes, code: int, key: int) -> None:
    header, positions = get_member_header(attributes, code), as_uint32(_get_record(attributes, code)[_CHUNKS_OFFSET:])
    chunk = _get_chunk_number(header.stored_count)
    if positions[chunk] == NO_POSITION:
        positions[chunk] = allocate_bytes(attributes.terms.arena, 4 * _FIRST_CHUNK_LENGTH << chunk)
    else:
        attributes.totals.replaced_bytes -= _get_starting_chunk_size(header.stored_count)
    if positions[chunk] == NO_POSITION:
        attributes.totals.incomplete_attributes |= 1 << (code >> NUMBER_BITS)
    else:
        _get_members(attributes, code, header.stored_count)[0] = key
        order_memory()
        header.stored_count += 1


@compile_helper
def add_member(attributes: Attributes, code: int, key: int, popular_items: Array[UInt32]) -> None:
    """If the value has too many items, `key` replaces one that the key selects, if that is less popular."""
    header = get_member_header(attributes, code)
    header.item_count += 1
    if header.is_replaced:
        header.is_replaced = False
        attributes.totals.replaced_bytes -= header.value_size
    if header.stored_count < MAX_MEMBER_COUNT:
        _append_member(attributes, code, key)
        return
    rank = get_popular_rank(attributes, popular_items, key)
    if rank < len(popular_items):
        members = _get_members(attributes, code, key % MAX_MEMBER_COUNT)
        if rank < get_popular_rank(attributes, popular_items, members[0]):
            members[0] = key


@compile_helper
def remove_member(attributes: Attributes, code: int, key: int, key_count: int) -> None:
    """The item's cell must be changed already. If half of the keys are gone, a scan of the column finds others."""
    header, index = get_member_header(attributes, code), _find_member(attributes, code, key)
    header.item_count -= 1
    if header.item_count == 0:
        header.is_replaced = True
        attributes.totals.replaced_bytes += header.value_size
    if index == header.stored_count:
        return
    _get_members(attributes, code, index)[0] = _get_members(attributes, code, header.stored_count - 1)[0]
    order_memory()
    header.stored_count -= 1
    attributes.totals.replaced_bytes += _get_starting_chunk_size(header.stored_count)
    if header.stored_count == MAX_MEMBER_COUNT // 2:
        cells, number = get_column(attributes, code >> NUMBER_BITS), code % MAX_DISTINCT_VALUES
        for other_key in range(key_count):
            if header.stored_count == min(header.item_count, MAX_MEMBER_COUNT):
                break
            is_member = has_value(attributes, cells[other_key], number)
            if is_member and _find_member(attributes, code, other_key) == header.stored_count:
                _append_member(attributes, code, other_key)
