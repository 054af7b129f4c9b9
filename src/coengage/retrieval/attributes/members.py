"""A value's members: the keys of all of its items, or else of at least MAX_MEMBER_COUNT / 2, mostly the popular ones.

The built members are the version's, and stay when they lose the value. The added members are unordered, in chunks that
double in length and never move. So a reader checks a member's cell.
"""

from coengage.index.attributes.cells import MAX_DISTINCT_VALUES, NUMBER_BITS
from coengage.index.attributes.columns import MAX_MEMBER_COUNT, get_built_members
from coengage.jit.arrays import as_uint32, copy_elements, define_view, order_memory
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Int32, Struct, UInt32, get_size
from coengage.jit.vectors import LANE_COUNT, find_first_lane, find_last_lane, load_vector
from coengage.live.id_map import NO_POSITION, allocate_bytes, get_bytes
from coengage.retrieval.attributes.popular_items import get_popular_rank
from coengage.retrieval.attributes.store import Attributes, has_value, read_cell

_FIRST_CHUNK_LENGTH = 4
_CHUNK_COUNT = 12
assert MAX_MEMBER_COUNT == _FIRST_CHUNK_LENGTH * ((1 << _CHUNK_COUNT) - 1)


class MemberChanges(Struct):
    """The position of each chunk follows. A value without changes has the zeros at NO_POSITION."""

    item_count_difference: Int32
    added_count: UInt32
    removed_count: UInt32  # Of the built members.


_CHUNKS_OFFSET = get_size(MemberChanges)
_RECORD_SIZE = _CHUNKS_OFFSET + 4 * _CHUNK_COUNT
_view_changes = define_view(MemberChanges)


@compile_inline
def _get_record(attributes: Attributes, code: int) -> Bytes:
    return get_bytes(attributes.terms.arena, attributes.member_positions[code])


@compile_inline
def get_changes(attributes: Attributes, code: int) -> MemberChanges:
    return _view_changes(_get_record(attributes, code), 0)


@compile_helper
def describe_value(attributes: Attributes, code: int) -> tuple[int, int, Array[UInt32]]:
    """Return a value's number of items, its number of members, and its built members."""
    item_count, members = get_built_members(attributes.columns[code >> NUMBER_BITS], code % MAX_DISTINCT_VALUES)
    changes = get_changes(attributes, code)
    member_count = len(members) - changes.removed_count + changes.added_count
    return item_count + changes.item_count_difference, member_count, members


@compile_inline
def _get_chunk_number(index: int) -> int:
    return find_last_lane(index // _FIRST_CHUNK_LENGTH + 1)


@compile_helper
def _get_added_members(attributes: Attributes, code: int, index: int) -> Array[UInt32]:
    """Return the keys from `index` to the end of its chunk."""
    chunk = _get_chunk_number(index)
    position, length = as_uint32(_get_record(attributes, code)[_CHUNKS_OFFSET:])[chunk], _FIRST_CHUNK_LENGTH << chunk
    return as_uint32(get_bytes(attributes.terms.arena, position))[index + _FIRST_CHUNK_LENGTH - length : length]


@compile_helper
def copy_added_members(attributes: Attributes, code: int, keys: Array[UInt32]) -> int:
    """Return their number."""
    count, start = get_changes(attributes, code).added_count, 0
    order_memory()
    while start < count:
        members = _get_added_members(attributes, code, start)[: count - start]
        copy_elements(keys[start:], members, len(members))
        start += len(members)
    return count


@compile_helper
def count_lower_keys(ascending_keys: Array[UInt32], key: int) -> int:
    low, high = 0, len(ascending_keys)
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if ascending_keys[middle] < key else (low, middle)
    return low


@compile_helper
def _is_built_member(attributes: Attributes, code: int, key: int) -> bool:
    members = describe_value(attributes, code)[2]
    index = count_lower_keys(members, key)
    return index < len(members) and members[index] == key


@compile_helper
def _find_added_member(attributes: Attributes, code: int, key: int) -> int:
    """Return the index of `key`, or the number of added members."""
    count, start = get_changes(attributes, code).added_count, 0
    while start < count:
        members = _get_added_members(attributes, code, start)[: count - start]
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
def _allocate_once(attributes: Attributes, code: int, positions: Array[UInt32], size: int) -> bool:
    """Give `positions[0]` a position if it has none. Return false, and flag the attribute, if the arena is full."""
    if positions[0] == NO_POSITION:
        positions[0] = allocate_bytes(attributes.terms.arena, size)
        attributes.totals.incomplete_attributes |= int(positions[0] == NO_POSITION) << (code >> NUMBER_BITS)
    return positions[0] != NO_POSITION


@compile_helper
def _append_member(attributes: Attributes, code: int, key: int) -> None:
    changes, positions = get_changes(attributes, code), as_uint32(_get_record(attributes, code)[_CHUNKS_OFFSET:])
    chunk = _get_chunk_number(changes.added_count)
    if _allocate_once(attributes, code, positions[chunk:], 4 * _FIRST_CHUNK_LENGTH << chunk):
        _get_added_members(attributes, code, changes.added_count)[0] = key
        order_memory()
        changes.added_count += 1


@compile_helper
def add_member(attributes: Attributes, code: int, key: int) -> None:
    """If the value has too many added members, `key` replaces one that the key selects, if that is less popular."""
    if not _allocate_once(attributes, code, attributes.member_positions[code:], _RECORD_SIZE):
        return
    changes = get_changes(attributes, code)
    changes.item_count_difference += 1
    if _is_built_member(attributes, code, key):
        changes.removed_count -= 1
    elif changes.added_count < MAX_MEMBER_COUNT:
        _append_member(attributes, code, key)
    else:
        members = _get_added_members(attributes, code, key % MAX_MEMBER_COUNT)
        if get_popular_rank(attributes, key) < get_popular_rank(attributes, members[0]):
            members[0] = key


@compile_helper
def _refill_members(attributes: Attributes, code: int, missing_count: int, key_count: int) -> None:
    attribute, number, changes = code >> NUMBER_BITS, code % MAX_DISTINCT_VALUES, get_changes(attributes, code)
    for key in range(key_count):
        if missing_count == 0:
            return
        if (
            has_value(attributes, attribute, key, read_cell(attributes, attribute, key), number)
            and not _is_built_member(attributes, code, key)
            and _find_added_member(attributes, code, key) == changes.added_count
        ):
            _append_member(attributes, code, key)
            missing_count -= 1


@compile_helper
def remove_member(attributes: Attributes, code: int, key: int, key_count: int) -> None:
    """The item's cell must be changed already. If half of the members are gone, a scan of the column finds others."""
    if not _allocate_once(attributes, code, attributes.member_positions[code:], _RECORD_SIZE):
        return
    changes = get_changes(attributes, code)
    changes.item_count_difference -= 1
    if _is_built_member(attributes, code, key):
        changes.removed_count += 1
    else:
        index = _find_added_member(attributes, code, key)
        if index == changes.added_count:
            return
        last_key = _get_added_members(attributes, code, changes.added_count - 1)[0]
        _get_added_members(attributes, code, index)[0] = last_key
        order_memory()
        changes.added_count -= 1
    item_count, member_count, _ = describe_value(attributes, code)
    if member_count == MAX_MEMBER_COUNT // 2:
        _refill_members(attributes, code, min(item_count, MAX_MEMBER_COUNT) - member_count, key_count)
