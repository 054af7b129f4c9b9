"""The layout of the live changes of item attributes, and reads of an item's current values.

The first change of a cell copies a page of PAGE_LENGTH cells from the version to the arena, where one store then
replaces a cell. New names and values get the numbers after the version's. Only the next version frees the arena.
"""

from typing import Any

from coengage.index.attributes.cells import (
    LIVE_SET_CELL,
    MASK_VALUE_COUNT,
    MAX_DISTINCT_VALUES,
    NUMBER_BITS,
    SINGLE_CELL,
    UNKNOWN_CELL,
    contains_number,
    list_bits,
    list_set_values,
)
from coengage.index.attributes.columns import (
    ATTRIBUTE_CAPACITY,
    IDS_ARRAY,
    KEYS_ARRAY,
    AttributeFiles,
    Column,
    create_columns,
    find_built_value,
    get_built_set,
    read_built_cell,
    read_built_cells,
)
from coengage.index.encoded_ids import hash_id
from coengage.index.formats import NO_INDEX
from coengage.index.shard_files import ShardFiles
from coengage.jit.arrays import as_uint32, order_memory
from coengage.jit.intrinsics import compile_helper, compile_inline
from coengage.jit.lane_gather import gather_lanes
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.jit.vectors import ALL_LANES, LANE_COUNT, load_vector, number_lanes, replace_lanes, store_vector
from coengage.live.id_map import (
    ALIGNMENT,
    NO_POSITION,
    Arena,
    ArenaUsage,
    IdMap,
    find_position,
    get_bytes,
    get_node,
    get_node_id,
)

PLANE_COUNT = 8  # See popular_items.py.
_PAGE_BITS = 4
PAGE_LENGTH = 1 << _PAGE_BITS
_MAX_ARENA_SIZE = 16 << 30  # A cell can hold any position.
_BYTES_PER_ID = 32  # In the live state, beside the encoded ID.
_PER_ATTRIBUTE_NAMES = "value_counts", "name_positions", "previous_cells"


class AttributeTotals(Struct):
    # A count of changes, above 32 bits with the key of the item that is being changed, or with NO_INDEX.
    change: int
    changed_attributes: int  # A bit for each attribute of that item whose cell `previous_cells` holds.
    attribute_count: int
    paged_attributes: int  # A bit for each attribute with a page.
    set_attributes: int  # A bit for each attribute with a set in a popular item's cell.
    incomplete_attributes: int  # A bit for each attribute with an UNKNOWN_CELL, or with missing members.
    unknown_page: int  # The position of a page of UNKNOWN_CELL, which replaces each page that doesn't fit.
    has_dropped_names: bool  # Any item may then have an attribute that `terms` lacks.


class Attributes(Struct):
    totals: AttributeTotals
    columns: Array[Column]  # The version's.
    page_count: int  # Per attribute.
    pages: Array[UInt32]  # Their positions, or NO_POSITION.
    terms: IdMap  # From an attribute's name to its number, and from a new "name:value" to the value's number.
    sets: IdMap
    # By attribute.
    value_counts: Array[UInt32]
    name_positions: Array[UInt32]  # Of the names' nodes in `terms`.
    previous_cells: Array[UInt32]
    member_positions: Array[UInt32]  # By value code: the position of the changes of its members (members.py).
    # See popular_items.py.
    popular_items: Array[UInt32]
    popular_ranks: Array[int]
    popular_cells: Array[UInt32]


def measure_registered_items(files: ShardFiles) -> int:
    """Return the live memory that the IDs of the version's registered items need."""
    return sum(
        arrays[IDS_ARRAY].nbytes + _BYTES_PER_ID * int(arrays[KEYS_ARRAY][3] - arrays[KEYS_ARRAY][2])
        for arrays in AttributeFiles(files.files).cell_files
    )


def describe_layout(files: ShardFiles, key_count: int, size: int) -> dict[str, tuple[Any, int, int]]:
    """Return the regions, in the form of `map_live_state`. None has a page before the first attribute is set."""
    arena_size = min(size, _MAX_ARENA_SIZE)
    popular_count = len(files.common["popular_items"])
    lengths = {
        "pages": (UInt32, ATTRIBUTE_CAPACITY * (key_count // PAGE_LENGTH + 1)),
        **dict.fromkeys(_PER_ATTRIBUTE_NAMES, (UInt32, ATTRIBUTE_CAPACITY)),
        "member_positions": (UInt32, ATTRIBUTE_CAPACITY * MAX_DISTINCT_VALUES),
        "popular_ranks": (int, 2 * popular_count + 1),
        "popular_cells": (UInt32, ATTRIBUTE_CAPACITY * PLANE_COUNT * (popular_count + LANE_COUNT)),
        **dict.fromkeys(("terms", "sets"), (UInt32, 1 << (arena_size >> 12).bit_length())),
        "attribute_arena": (UInt8, arena_size),
        "attribute_usage": (ArenaUsage, 1),
        "attribute_totals": (AttributeTotals, 1),
    }
    return {name: (element, length, 0) for name, (element, length) in lengths.items()}


def create_attributes(files: ShardFiles, arrays: dict[str, Array[Any]]) -> Attributes:
    arena = Arena(data=arrays["attribute_arena"], usage=ArenaUsage(arrays["attribute_usage"].values.view("u1")))
    array_names = "pages", *_PER_ATTRIBUTE_NAMES, "member_positions", "popular_ranks", "popular_cells"
    return Attributes(
        totals=AttributeTotals(arrays["attribute_totals"].values.view("u1")),
        columns=create_columns(AttributeFiles(files.files)),
        page_count=len(arrays["pages"]) // ATTRIBUTE_CAPACITY,
        popular_items=Array(UInt32, files.common["popular_items"]),
        **{name: IdMap(arena=arena, buckets=arrays[name]) for name in ("terms", "sets")},
        **{name: arrays[name] for name in array_names},
    )


@compile_inline
def get_value_code(attribute: int, number: int) -> int:
    """A code identifies a value among those of all attributes."""
    return attribute << NUMBER_BITS | number


@compile_helper
def find_name(attributes: Attributes, encoded_name: Bytes) -> int:
    """Return the attribute's number, or NO_INDEX."""
    position = find_position(attributes.terms, encoded_name, hash_id(encoded_name))
    return NO_INDEX if position == NO_POSITION else get_node(attributes.terms, position).value


@compile_helper
def find_value(attributes: Attributes, attribute: int, encoded_term: Bytes) -> int:
    """Return the number of a "name:value" of `attribute`, or NO_INDEX."""
    number = find_built_value(attributes.columns[attribute], encoded_term, hash_id(encoded_term))
    return find_name(attributes, encoded_term) if number == NO_INDEX else number


@compile_inline
def get_page_positions(attributes: Attributes, attribute: int) -> Array[UInt32]:
    return attributes.pages[attributes.page_count * attribute :][: attributes.page_count]


@compile_inline
def get_page(attributes: Attributes, position: int) -> Array[UInt32]:
    return as_uint32(get_bytes(attributes.terms.arena, position))[:PAGE_LENGTH]


@compile_helper
def read_cell(attributes: Attributes, attribute: int, key: int) -> int:
    if attributes.totals.paged_attributes >> attribute & 1:
        position = get_page_positions(attributes, attribute)[key // PAGE_LENGTH]
        order_memory()
        if position != NO_POSITION:
            return get_page(attributes, position)[key % PAGE_LENGTH]
    return read_built_cell(attributes.columns[attribute], key)


@compile_inline
def select_first_lanes(count: int) -> int:
    return (1 << min(max(count, 0), LANE_COUNT)) - 1


@compile_helper
def read_cells(attributes: Attributes, attribute: int, keys: Array[UInt32], cells: Array[UInt32]) -> None:
    """Like `read_cell`, in loops whose cache misses overlap. Up to LANE_COUNT further cells are overwritten."""
    read_built_cells(attributes.columns[attribute], keys, cells)
    positions, arena = get_page_positions(attributes, attribute), attributes.terms.arena
    words, words_per_position = as_uint32(arena.data), ALIGNMENT // 4
    for row in range(0, len(keys) if attributes.totals.paged_attributes >> attribute & 1 else 0, LANE_COUNT):
        lanes = select_first_lanes(len(keys) - row)
        block_keys = load_vector(keys, row) if lanes == ALL_LANES else gather_lanes(keys, row, number_lanes(0), lanes)
        block_positions = gather_lanes(positions, 0, block_keys >> _PAGE_BITS, lanes)
        lanes = block_positions != NO_POSITION
        changed_cells = gather_lanes(
            words, 0, block_positions * words_per_position + (block_keys & PAGE_LENGTH - 1), lanes
        )
        store_vector(cells, row, changed_cells + replace_lanes(load_vector(cells, row), lanes, 0))


@compile_inline
def get_set(attributes: Attributes, attribute: int, key: int, cell: int) -> Bytes:
    """`cell` is above UNKNOWN_CELL, and is or was that of `key`."""
    if cell >= LIVE_SET_CELL:
        return get_node_id(attributes.sets, cell - LIVE_SET_CELL)
    return get_built_set(attributes.columns[attribute], key, cell)


@compile_helper
def list_values(attributes: Attributes, attribute: int, key: int, cell: int, numbers: Array[UInt32]) -> int:
    """Write the ascending numbers of a cell of `key`, and return how many there are."""
    if cell < SINGLE_CELL:
        return list_bits(cell, 0, numbers)
    if cell <= UNKNOWN_CELL:
        numbers[0] = cell - SINGLE_CELL
        return int(cell != UNKNOWN_CELL)
    return list_set_values(get_set(attributes, attribute, key, cell), numbers)


@compile_helper
def has_value(attributes: Attributes, attribute: int, key: int, cell: int, number: int) -> bool:
    if cell <= UNKNOWN_CELL:
        return cell == SINGLE_CELL + number if cell >= SINGLE_CELL else cell >> min(number, MASK_VALUE_COUNT) & 1 != 0
    return contains_number(get_set(attributes, attribute, key, cell), number)
