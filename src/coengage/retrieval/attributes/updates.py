"""Applies rows of ATTRIBUTE_SCHEMA to the live state."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from coengage.core.rows import Rows, compute_offsets
from coengage.events.attributes import MAX_ATTRIBUTE_COUNT, MAX_VALUE_COUNT
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, encode_ids, get_encoded_size, hash_id
from coengage.index.formats import ITEM_IDS, NO_INDEX
from coengage.jit.arrays import as_uint16, as_uint32, fill_array, order_memory, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper, compile_inline
from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_huge_pages
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32
from coengage.live.id_map import NO_POSITION, add_node, allocate_bytes, find_position, get_node, get_node_size
from coengage.live.items import intern_new_item, is_bit_set, set_bit
from coengage.live.state import LiveState
from coengage.retrieval.attributes.members import MEMBER_RECORD_SIZE, add_member, get_member_header, remove_member
from coengage.retrieval.attributes.store import (
    BITMAP_VALUE_COUNT,
    BITMAP_WORD_COUNT,
    MASK_VALUE_COUNT,
    MAX_DISTINCT_VALUES,
    NUMBER_BITS,
    SET_CELL,
    SINGLE_CELL,
    UNKNOWN_CELL,
    Attributes,
    get_column,
    has_value,
    list_values,
)
from coengage.retrieval.graph_reads import Node
from coengage.retrieval.shard import Shard

_MAX_SET_SIZE = ID_HEADER_SIZE + 4 * (BITMAP_WORD_COUNT + MAX_VALUE_COUNT) + COPY_SIZE
_PREFETCH_DISTANCE = 16


class DictionaryColumn(Struct):
    indexes: Array[UInt32]  # By row.
    encoded_texts: Bytes  # The distinct ones.
    numbers: Array[UInt32]  # By distinct text, which the kernel resolves: a key or a number, or NO_INDEX.


class AttributeRows(Struct):
    items: DictionaryColumn
    nodes: Array[Node]  # By distinct item.
    names: DictionaryColumn
    terms: DictionaryColumn  # "name:value" for the values of all rows.
    term_names: Array[UInt32]  # By distinct term: the index of its name.
    term_offsets: Array[int]  # By row.
    popular_items: Array[UInt32]
    is_older: bool  # The rows precede, in the log, all that were applied.
    # Scratch memory.
    is_row_needed: Array[bool]
    is_term_needed: Array[bool]  # By distinct term, and initially false.
    encoded_set: Bytes
    values: Array[UInt32]


@compile_helper
def _resolve_items(live: LiveState, rows: AttributeRows) -> None:
    item_id, keys = rows.items.encoded_texts, rows.items.numbers
    for index in range(len(keys)):
        node = rows.nodes[index]
        keys[index] = intern_new_item(live.items, item_id) if node.index == NO_INDEX else node.index
        item_id = item_id[get_encoded_size(item_id) :]


@compile_helper
def _intern_name(attributes: Attributes, name: Bytes) -> int:
    position, number = find_position(attributes.terms, name, hash_id(name)), attributes.totals.attribute_count
    if position == NO_POSITION and get_encoded_size(name) > ID_HEADER_SIZE:
        if number < MAX_ATTRIBUTE_COUNT:
            position = add_node(attributes.terms, name, hash_id(name), number)
            attributes.name_positions[number] = position
            order_memory()
        attributes.totals.attribute_count += position != NO_POSITION
        attributes.totals.has_dropped_names |= position == NO_POSITION
    return NO_INDEX if position == NO_POSITION else get_node(attributes.terms, position).value


@compile_helper
def _intern_value(attributes: Attributes, attribute: int, term: Bytes) -> int:
    position, number = find_position(attributes.terms, term, hash_id(term)), attributes.value_counts[attribute]
    if position == NO_POSITION and number < MAX_DISTINCT_VALUES:
        code = attribute << NUMBER_BITS | number
        # An arena that refuses the members also refuses the node.
        previous_size = attributes.terms.arena.usage.size
        attributes.member_positions[code] = allocate_bytes(attributes.terms.arena, MEMBER_RECORD_SIZE)
        position = add_node(attributes.terms, term, hash_id(term), code)
        if position != NO_POSITION:
            get_member_header(attributes, code).value_size = attributes.terms.arena.usage.size - previous_size
            attributes.value_counts[attribute] += 1
    return NO_INDEX if position == NO_POSITION else get_node(attributes.terms, position).value % MAX_DISTINCT_VALUES


@compile_helper
def _resolve_names(attributes: Attributes, rows: AttributeRows) -> None:
    name = rows.names.encoded_texts
    for index in range(len(rows.names.numbers)):
        rows.names.numbers[index], name = _intern_name(attributes, name), name[get_encoded_size(name) :]


@compile_inline
def _get_number(column: DictionaryColumn, row: int) -> int:
    return column.numbers[column.indexes[min(row, len(column.indexes) - 1)]]


@compile_helper
def _select_rows(attributes: Attributes, rows: AttributeRows) -> None:
    """Of older rows, select only each cell's last one, so that a new version holds no replaced value."""
    for row in range(len(rows.items.indexes) - 1, -1, -1):
        key, attribute, is_needed = _get_number(rows.items, row), _get_number(rows.names, row), True
        if rows.is_older and key != NO_INDEX and attribute != NO_INDEX:
            is_needed = not is_bit_set(attributes.replayed_cells, attributes.column_length * attribute + key)
            set_bit(attributes.replayed_cells, attributes.column_length * attribute + key, True)
        rows.is_row_needed[row] = is_needed
        for index in range(rows.term_offsets[row], rows.term_offsets[row + 1] if is_needed else 0):
            rows.is_term_needed[rows.terms.indexes[index]] = True


@compile_helper
def _resolve_terms(attributes: Attributes, rows: AttributeRows) -> None:
    term = rows.terms.encoded_texts
    for index in range(len(rows.terms.numbers)):
        attribute = rows.names.numbers[rows.term_names[index]] if rows.is_term_needed[index] else NO_INDEX
        rows.terms.numbers[index] = NO_INDEX if attribute == NO_INDEX else _intern_value(attributes, attribute, term)
        term = term[get_encoded_size(term) :]


@compile_helper
def _encode_cell(attributes: Attributes, rows: AttributeRows, row: int) -> int:
    indexes, encoded_set = rows.terms.indexes[rows.term_offsets[row] : rows.term_offsets[row + 1]], rows.encoded_set
    words, word_count, max_number = as_uint32(encoded_set[ID_HEADER_SIZE:]), BITMAP_WORD_COUNT, 0
    fill_array(encoded_set[: ID_HEADER_SIZE + 4 * BITMAP_WORD_COUNT], 0)
    for index in range(min(len(indexes), MAX_VALUE_COUNT)):
        number = rows.terms.numbers[indexes[index]]
        max_number = max(max_number, number)
        if number < BITMAP_VALUE_COUNT:
            words[number >> 5] |= 1 << (number & 31)
        else:
            words[word_count], word_count = number, word_count + 1
    if max_number == NO_INDEX or len(indexes) > MAX_VALUE_COUNT:
        return UNKNOWN_CELL
    if max_number < MASK_VALUE_COUNT:
        return words[0]
    if len(indexes) == 1:
        return SINGLE_CELL + max_number
    as_uint16(encoded_set)[0] = 4 * word_count
    set_hash = hash_id(encoded_set)
    position = find_position(attributes.sets, encoded_set, set_hash)
    if position == NO_POSITION:
        position = add_node(attributes.sets, encoded_set, set_hash, 0)
        if position != NO_POSITION:  # No cell has the set yet.
            attributes.totals.replaced_bytes += get_node_size(attributes.sets, position)
    return SET_CELL + position


@compile_inline
def _count_set_cells(attributes: Attributes, cell: int, difference: int) -> None:
    if cell > UNKNOWN_CELL:
        node = get_node(attributes.sets, cell - SET_CELL)
        if node.value == 0 or node.value + difference == 0:
            attributes.totals.replaced_bytes -= difference * get_node_size(attributes.sets, cell - SET_CELL)
        node.value += difference


@compile_helper
def _update_members(live: LiveState, rows: AttributeRows, attribute: int, key: int, previous_cell: int) -> None:
    attributes, values, first_code = live.attributes, rows.values, attribute << NUMBER_BITS
    cell, key_count = get_column(attributes, attribute)[key], live.items.known_count + live.items.totals.new_count
    for index in range(list_values(attributes, previous_cell, values)):
        if not has_value(attributes, cell, values[index]):
            remove_member(attributes, first_code + values[index], key, key_count)
    for index in range(list_values(attributes, cell, values)):
        if not has_value(attributes, previous_cell, values[index]):
            add_member(attributes, first_code + values[index], key, rows.popular_items)


@compile_inline
def _announce_change(attributes: Attributes, key: int) -> None:
    order_memory()
    attributes.totals.change = ((attributes.totals.change >> 32) + 1) << 32 | key
    order_memory()


@compile_helper
def _begin_change(attributes: Attributes, key: int, attribute: int, previous_cell: int) -> None:
    """Filters with several clauses see the item's previous cells until another key is announced."""
    totals = attributes.totals
    if totals.change & NO_INDEX != key:
        _announce_change(attributes, NO_INDEX)
        totals.changed_attributes = 0
    if totals.changed_attributes >> attribute & 1 == 0:
        attributes.previous_cells[attribute] = previous_cell
        order_memory()
        totals.changed_attributes |= 1 << attribute
    _announce_change(attributes, key)


@compile_entry
def apply_attribute_rows(live: LiveState, rows: AttributeRows) -> None:
    attributes = live.attributes
    _resolve_names(attributes, rows)
    _resolve_items(live, rows)
    _select_rows(attributes, rows)
    _resolve_terms(attributes, rows)
    for row in range(len(rows.items.indexes)):
        column_start = attributes.column_length * _get_number(rows.names, row + _PREFETCH_DISTANCE)
        prefetch_element(attributes.cells, column_start + _get_number(rows.items, row + _PREFETCH_DISTANCE))
        key, attribute = _get_number(rows.items, row), _get_number(rows.names, row)
        if attribute == NO_INDEX or not rows.is_row_needed[row]:
            continue
        if key == NO_INDEX:  # The arena of item IDs is full.
            attributes.totals.incomplete_attributes |= 1 << attribute
            continue
        cells, cell = get_column(attributes, attribute), _encode_cell(attributes, rows, row)
        if cell == UNKNOWN_CELL:
            attributes.totals.incomplete_attributes |= 1 << attribute
        previous_cell = cells[key]
        if cell != previous_cell:
            _begin_change(attributes, key, attribute, previous_cell)
            cells[key] = cell
            _update_members(live, rows, attribute, key, previous_cell)
            _count_set_cells(attributes, cell, 1)
            _count_set_cells(attributes, previous_cell, -1)
            attributes.totals.has_replaced_unknown_cell |= previous_cell == UNKNOWN_CELL
    _announce_change(attributes, NO_INDEX)


def _encode_column(texts: pa.Array) -> tuple[DictionaryColumn, Rows]:
    """Also return the distinct texts."""
    encoded = texts.dictionary_encode()
    dictionary = Rows.from_arrow(encoded.dictionary)
    return DictionaryColumn(
        indexes=Array.convert(UInt32, encoded.indices.to_numpy()),
        encoded_texts=Array(UInt8, encode_ids(dictionary)),
        numbers=Array(UInt32, np.empty(dictionary.row_count, np.uint32)),
    ), dictionary


def _write_rows(live: LiveState, rows: AttributeRows) -> None:
    attributes, previous_count = live.attributes, live.attributes.totals.attribute_count
    if attributes.totals.change == 0:
        ranks, popular_items = attributes.popular_ranks.values, rows.popular_items.values
        ranks[popular_items[::-1] % len(ranks)] = np.arange(len(popular_items), 0, -1)
    apply_attribute_rows(live, rows)
    columns = attributes.cells.values.view(np.uint8).reshape(MAX_ATTRIBUTE_COUNT, -1)
    for column in columns[previous_count : attributes.totals.attribute_count]:
        allocate_huge_pages(column[: round(4 * live.items.known_count / HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE])


def prepare_attribute_rows(shard: Shard, table: pa.Table, is_older: bool) -> Callable[[], None]:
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
        terms=terms,
        term_names=Array(UInt32, term_names),
        term_offsets=Array(int, compute_offsets(lengths)),
        popular_items=shard.graph.popular_items,
        is_older=is_older,
        is_row_needed=Array(bool, np.empty(len(lengths), bool)),
        is_term_needed=Array(bool, np.zeros(len(term_names), bool)),
        encoded_set=Array(UInt8, np.zeros(_MAX_SET_SIZE, np.uint8)),
        values=Array(UInt32, np.empty(MAX_VALUE_COUNT, np.uint32)),
    )
    return lambda: _write_rows(shard.live, rows)
