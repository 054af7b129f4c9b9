"""Starts the live attributes from a version's files, and applies rows of ATTRIBUTE_SCHEMA to them."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.rows import Rows, compute_offsets
from coengage.events.attributes import MAX_VALUE_COUNT
from coengage.index.attributes.cells import (
    LIVE_SET_CELL,
    MASK_VALUE_COUNT,
    MAX_DISTINCT_VALUES,
    MAX_SET_SIZE,
    SINGLE_CELL,
    UNKNOWN_CELL,
    write_set,
)
from coengage.index.attributes.columns import ATTRIBUTE_CAPACITY, IDS_ARRAY, KEYS_ARRAY, AttributeFiles
from coengage.index.encoded_ids import encode_ids, get_encoded_size, hash_id
from coengage.index.formats import ITEM_IDS, NO_INDEX
from coengage.jit.arrays import order_memory
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.live.id_map import NO_POSITION, add_node, allocate_bytes, find_position
from coengage.live.items import intern_new_item, prefetch_new_items
from coengage.live.state import LiveState
from coengage.retrieval.attributes.members import add_member, remove_member
from coengage.retrieval.attributes.popular_items import (
    get_popular_rank,
    index_popular_items,
    load_popular_cells,
    set_popular_cell,
)
from coengage.retrieval.attributes.store import (
    PAGE_LENGTH,
    Attributes,
    find_name,
    find_value,
    get_page,
    get_page_positions,
    get_value_code,
    list_values,
    read_cell,
)
from coengage.retrieval.graph_reads import Node
from coengage.retrieval.shard import Shard

_PREFETCHED_ID_COUNT = 32


class DictionaryColumn(Struct):
    indexes: Array[UInt32]  # By row.
    encoded_texts: Bytes  # The distinct ones.
    numbers: Array[UInt32]  # By distinct text, which the kernel resolves: a key or a number, or NO_INDEX.


class AttributeRows(Struct):
    items: DictionaryColumn
    nodes: Array[Node]  # By distinct item.
    names: DictionaryColumn
    is_name_used: Array[bool]  # By distinct name: whether a row has a value for it.
    terms: DictionaryColumn  # "name:value" for the values of all rows.
    term_names: Array[UInt32]  # By distinct term: the index of its name.
    term_offsets: Array[int]  # By row.
    # Scratch memory.
    encoded_set: Bytes
    numbers: Array[UInt32]
    previous_numbers: Array[UInt32]


@compile_helper
def _intern_name(attributes: Attributes, name: Bytes, numbers: Array[UInt32]) -> int:
    """`numbers` is scratch memory."""
    totals, attribute = attributes.totals, find_name(attributes, name)
    if attribute != NO_INDEX:
        return attribute
    if totals.unknown_page == NO_POSITION:
        index_popular_items(attributes)
        totals.unknown_page = allocate_bytes(attributes.terms.arena, 4 * PAGE_LENGTH)
        for index in range(PAGE_LENGTH if totals.unknown_page != NO_POSITION else 0):
            get_page(attributes, totals.unknown_page)[index] = UNKNOWN_CELL
    attribute = totals.attribute_count
    position = add_node(attributes.terms, name, hash_id(name), attribute) if attribute < ATTRIBUTE_CAPACITY else 0
    if position == NO_POSITION:
        totals.has_dropped_names = True
        return NO_INDEX
    attributes.name_positions[attribute] = position
    attributes.value_counts[attribute] = attributes.columns[attribute].value_count
    load_popular_cells(attributes, attribute, numbers)
    order_memory()
    totals.attribute_count += 1
    return attribute


@compile_entry
def load_built_names(attributes: Attributes, names: Bytes, count: int, numbers: Array[UInt32]) -> None:
    for _ in range(count):
        _intern_name(attributes, names, numbers)
        names = names[get_encoded_size(names) :]


@compile_entry
def load_registered_items(live: LiveState, item_ids: Bytes, count: int) -> None:
    for row in range(count):
        if row % _PREFETCHED_ID_COUNT == 0:
            prefetch_new_items(live.items, item_ids, min(_PREFETCHED_ID_COUNT, count - row))
        intern_new_item(live.items, item_ids)
        item_ids = item_ids[get_encoded_size(item_ids) :]


def load_built_attributes(shard: Shard) -> None:
    """Call this before any write, because the files have the keys of the first new items."""
    files, attributes, items = AttributeFiles(shard.files.files), shard.live.attributes, shard.live.items
    names = Array[int](UInt8, encode_ids(Rows.from_buffers([name.encode() for name in files.names])))
    load_built_names(attributes, names, len(files.names), Array(UInt32, np.empty(MAX_VALUE_COUNT, np.uint32)))
    total_count = 0
    for arrays in files.cell_files:
        first_key, end_key = arrays[KEYS_ARRAY][2:].tolist()
        total_count += (count := end_key - first_key)
        load_registered_items(shard.live, Array(UInt8, arrays[IDS_ARRAY]), count)
    for attribute, shape in enumerate(files.shapes):
        is_incomplete = shape.is_incomplete or items.totals.new_count < total_count
        attributes.totals.incomplete_attributes |= int(is_incomplete) << attribute


@compile_helper
def _intern_value(attributes: Attributes, attribute: int, term: Bytes) -> int:
    number = find_value(attributes, attribute, term)
    if number != NO_INDEX or attributes.value_counts[attribute] == MAX_DISTINCT_VALUES:
        return number
    number = attributes.value_counts[attribute]
    if add_node(attributes.terms, term, hash_id(term), number) == NO_POSITION:
        return NO_INDEX
    attributes.value_counts[attribute] += 1
    return number


@compile_helper
def _resolve_texts(live: LiveState, rows: AttributeRows) -> None:
    attributes, names, keys, numbers = live.attributes, rows.names.numbers, rows.items.numbers, rows.terms.numbers
    name, item_id, term = rows.names.encoded_texts, rows.items.encoded_texts, rows.terms.encoded_texts
    for index in range(len(names)):
        is_used = rows.is_name_used[index]
        names[index] = _intern_name(attributes, name, rows.numbers) if is_used else find_name(attributes, name)
        name = name[get_encoded_size(name) :]
    for index in range(len(keys)):
        node = rows.nodes[index]
        keys[index] = intern_new_item(live.items, item_id) if node.index == NO_INDEX else node.index
        item_id = item_id[get_encoded_size(item_id) :]
    for index in range(len(numbers)):
        attribute = names[rows.term_names[index]]
        numbers[index] = NO_INDEX if attribute == NO_INDEX else _intern_value(attributes, attribute, term)
        term = term[get_encoded_size(term) :]


@compile_helper
def _sort_numbers(rows: AttributeRows, row: int) -> Array[UInt32]:
    """Return the ascending numbers of a row's values. The last is NO_INDEX if a value did not fit."""
    indexes, numbers = rows.terms.indexes[rows.term_offsets[row] : rows.term_offsets[row + 1]], rows.numbers
    for count in range(min(len(indexes), MAX_VALUE_COUNT)):
        index, number = count, rows.terms.numbers[indexes[count]] if len(indexes) <= MAX_VALUE_COUNT else NO_INDEX
        while index > 0 and numbers[index - 1] > number:
            numbers[index], index = numbers[index - 1], index - 1
        numbers[index] = number
    return numbers[: min(len(indexes), MAX_VALUE_COUNT)]


@compile_helper
def _encode_cell(attributes: Attributes, numbers: Array[UInt32], encoded_set: Bytes) -> int:
    max_number, mask = numbers[len(numbers) - 1] if len(numbers) else 0, 0
    if max_number == NO_INDEX:
        return UNKNOWN_CELL
    if max_number < MASK_VALUE_COUNT:
        for index in range(len(numbers)):
            mask |= 1 << numbers[index]
        return mask
    if len(numbers) == 1:
        return SINGLE_CELL + max_number
    write_set(encoded_set, numbers)
    position = find_position(attributes.sets, encoded_set, hash_id(encoded_set))
    if position == NO_POSITION:
        position = add_node(attributes.sets, encoded_set, hash_id(encoded_set), 0)
    return UNKNOWN_CELL if position == NO_POSITION else LIVE_SET_CELL + position


@compile_helper
def _open_page(attributes: Attributes, attribute: int, key: int) -> int:
    """Return the position of the page with the cell of `key`. It is `unknown_page` if the arena is full."""
    totals, positions = attributes.totals, get_page_positions(attributes, attribute)[key // PAGE_LENGTH :]
    if positions[0] == NO_POSITION:
        position = allocate_bytes(attributes.terms.arena, 4 * PAGE_LENGTH)
        for index in range(PAGE_LENGTH if position != NO_POSITION else 0):
            get_page(attributes, position)[index] = read_cell(attributes, attribute, key - key % PAGE_LENGTH + index)
        totals.incomplete_attributes |= int(position == NO_POSITION) << attribute
        totals.paged_attributes |= 1 << attribute
        order_memory()
        positions[0] = totals.unknown_page if position == NO_POSITION else position
    return positions[0]


@compile_helper
def _update_members(live: LiveState, attribute: int, key: int, old: Array[UInt32], new: Array[UInt32]) -> None:
    """`old` and `new` are the ascending numbers of the item's values."""
    key_count, old_index, new_index = live.items.known_count + live.items.totals.new_count, 0, 0
    while old_index < len(old) or new_index < len(new):
        old_number = old[old_index] if old_index < len(old) else NO_INDEX
        new_number = new[new_index] if new_index < len(new) else NO_INDEX
        if old_number < new_number:
            remove_member(live.attributes, get_value_code(attribute, old_number), key, key_count)
        elif new_number < old_number:
            add_member(live.attributes, get_value_code(attribute, new_number), key)
        old_index, new_index = old_index + (old_number <= new_number), new_index + (new_number <= old_number)


@compile_inline
def _announce_change(attributes: Attributes, key: int) -> None:
    order_memory()
    attributes.totals.change = ((attributes.totals.change >> 32) + 1) << 32 | key
    order_memory()


@compile_helper
def _begin_change(attributes: Attributes, key: int, attribute: int, previous_cell: int) -> None:
    """Filters of several attributes see the item's previous cells until another key is announced."""
    totals = attributes.totals
    if totals.change & NO_INDEX != key:
        _announce_change(attributes, NO_INDEX)
        totals.changed_attributes = 0
    if totals.changed_attributes >> attribute & 1 == 0:
        attributes.previous_cells[attribute] = previous_cell
        order_memory()
        totals.changed_attributes |= 1 << attribute
    _announce_change(attributes, key)


@compile_helper
def _apply_row(live: LiveState, rows: AttributeRows, attribute: int, key: int, numbers: Array[UInt32]) -> None:
    attributes, previous_cell = live.attributes, read_cell(live.attributes, attribute, key)
    previous = rows.previous_numbers[: list_values(attributes, attribute, key, previous_cell, rows.previous_numbers)]
    is_unchanged = len(numbers) == len(previous) and previous_cell != UNKNOWN_CELL
    for index in range(len(numbers) if is_unchanged else 0):
        is_unchanged &= numbers[index] == previous[index]
    if is_unchanged:
        return
    position = _open_page(attributes, attribute, key)
    if position == attributes.totals.unknown_page:
        return
    cell = _encode_cell(attributes, numbers, rows.encoded_set)
    attributes.totals.incomplete_attributes |= int(cell == UNKNOWN_CELL) << attribute
    _begin_change(attributes, key, attribute, previous_cell)
    get_page(attributes, position)[key % PAGE_LENGTH] = cell
    _update_members(live, attribute, key, previous, numbers[: 0 if cell == UNKNOWN_CELL else len(numbers)])
    rank = get_popular_rank(attributes, key)
    if rank < len(attributes.popular_items):
        set_popular_cell(attributes, attribute, rank, cell, rows.numbers)


@compile_entry
def apply_attribute_rows(live: LiveState, rows: AttributeRows) -> bool:
    """Return whether a row was dropped, because the arena of item IDs is full."""
    _resolve_texts(live, rows)
    has_dropped_row = False
    for row in range(len(rows.items.indexes)):
        key, attribute = rows.items.numbers[rows.items.indexes[row]], rows.names.numbers[rows.names.indexes[row]]
        if attribute != NO_INDEX and key == NO_INDEX:
            has_dropped_row = True
            live.attributes.totals.incomplete_attributes |= 1 << attribute
        elif attribute != NO_INDEX:
            _apply_row(live, rows, attribute, key, _sort_numbers(rows, row))
    _announce_change(live.attributes, NO_INDEX)
    return has_dropped_row


def _encode_column(texts: pa.Array) -> tuple[DictionaryColumn, Rows]:
    """Also return the distinct texts."""
    encoded = texts.dictionary_encode()
    dictionary = Rows.from_arrow(encoded.dictionary)
    return DictionaryColumn(
        indexes=Array.convert(UInt32, encoded.indices.to_numpy()),
        encoded_texts=Array(UInt8, encode_ids(dictionary)),
        numbers=Array(UInt32, np.empty(dictionary.row_count, np.uint32)),
    ), dictionary


def prepare_attribute_rows(shard: Shard, table: pa.Table) -> Callable[[], bool]:
    """Return the write of `table`. A filter sees all or none of the changes of an item's adjacent rows."""
    names, values = table["attribute"].combine_chunks(), table["values"].combine_chunks()
    lengths = values.value_lengths().to_numpy()
    value_rows = np.arange(len(lengths)).repeat(lengths)
    items, item_ids = _encode_column(table["item_id"].combine_chunks())
    name_column, _ = _encode_column(names)
    terms, _ = _encode_column(pc.binary_join_element_wise(names.take(value_rows), values.flatten(), ":"))
    term_names = np.empty(len(terms.numbers), np.uint32)
    term_names[terms.indexes.values] = name_column.indexes.values[value_rows]
    rows = AttributeRows(
        items=items,
        nodes=Array(Node, shard.find_nodes(ITEM_IDS, item_ids)),
        names=name_column,
        is_name_used=Array(bool, np.bincount(term_names, minlength=len(name_column.numbers)) > 0),
        terms=terms,
        term_names=Array(UInt32, term_names),
        term_offsets=Array(int, compute_offsets(lengths)),
        encoded_set=Array(UInt8, np.zeros(MAX_SET_SIZE, np.uint8)),
        **{name: Array(UInt32, np.empty(MAX_VALUE_COUNT, np.uint32)) for name in ("numbers", "previous_numbers")},
    )
    return lambda: apply_attribute_rows(shard.live, rows)
