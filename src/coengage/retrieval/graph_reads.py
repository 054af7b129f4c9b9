"""Answers the messages (messages.py) that read a shard's tables."""

from coengage.index.encoded_ids import MAX_ENCODED_SIZE, copy_id, measure_ids
from coengage.index.formats import (
    HISTORIES,
    ITEM_IDS,
    ITEM_LISTS,
    ROW_PADDING,
    USER_IDS,
    USER_LISTS,
)
from coengage.index.id_cells import copy_cell_id
from coengage.index.lists import MAX_LIST_LENGTH, WORD_SIZE
from coengage.index.tables import (
    LOCAL,
    Lookup,
    Table,
    find_nodes,
    find_part,
    get_cell,
    get_code,
    get_degree,
    get_list,
)
from coengage.jit.arrays import as_uint32, copy_elements, define_cast, fill_array, prefetch_element
from coengage.jit.intrinsics import compile_entry, compile_helper
from coengage.jit.types import Array, Bytes, Struct, UInt32, get_size
from coengage.live.items import is_bit_set
from coengage.live.state import LiveState
from coengage.retrieval.graph import Graph
from coengage.retrieval.messages import (
    FIND_NODES,
    HEADER_SIZE,
    MAX_MESSAGE_SIZE,
    READ_DEGREES,
    READ_IDS,
    READ_LISTS,
    Node,
    view_message_header,
)

READ_BLOCK_LENGTH = 128  # Queries whose cache misses overlap.
_MAX_BLOCK_SIZE = READ_BLOCK_LENGTH * max(WORD_SIZE * (2 + MAX_LIST_LENGTH), MAX_ENCODED_SIZE) + ROW_PADDING
_NODE_SIZE = get_size(Node)
as_nodes = define_cast(Array[Node])


class Span(Struct):
    data: Bytes


class GraphReader(Struct):
    graph: Graph
    live: LiveState
    lookups: Array[Lookup]
    output: Bytes
    history_counts: Array[UInt32]  # Those of ShardFiles, or empty.


@compile_helper
def _write_nodes(reader: GraphReader, table: Table, encoded_ids: Bytes, count: int) -> int:
    measure_ids(encoded_ids, count)
    for start in range(0, count, len(reader.lookups)):
        lookups, nodes = reader.lookups[: count - start], as_nodes(reader.output)[start:]
        encoded_ids = encoded_ids[find_nodes(table, encoded_ids, lookups) :]
        for row in range(len(lookups)):
            nodes[row].index, nodes[row].code = lookups[row].index, get_code(lookups[row].codes, 0)
    return _NODE_SIZE * count


@compile_helper
def _write_ids(reader: GraphReader, table: Table, indexes: Array[UInt32], omits_deleted: bool, target: Bytes) -> int:
    for row in range(len(indexes)):
        prefetch_element(get_cell(find_part(table, indexes[row]), indexes[row]), 0)
    size = 0
    for row in range(len(indexes)):
        if omits_deleted and is_bit_set(reader.live.deleted_users, indexes[row]):
            size += copy_id(target[size:], reader.graph.empty_row)
        else:
            part = find_part(table, indexes[row])
            size += copy_cell_id(target[size:], part.cell_format, get_cell(part, indexes[row]))
    return size


@compile_helper
def _write_degrees(table: Table, indexes: Array[UInt32], target: Bytes) -> int:
    for row in range(len(indexes)):
        as_uint32(target)[row] = get_degree(find_part(table, indexes[row]), indexes[row])
    return 4 * len(indexes)


@compile_helper
def _write_history_counts(reader: GraphReader, indexes: Array[UInt32]) -> int:
    for row in range(len(indexes)):
        if indexes[row] >= len(reader.history_counts):
            raise ValueError("an index is out of range")
        as_uint32(reader.output)[row] = reader.history_counts[indexes[row]]
    return 4 * len(indexes)


@compile_helper
def _write_lists(table: Table, indexes: Array[UInt32], target: Array[UInt32]) -> int:
    """Write each list's length, header and entries."""
    end = 0
    for row in range(len(indexes)):
        words, length = get_list(find_part(table, indexes[row]), indexes[row])
        copy_elements(target[end + 1 :], words, 1 + length)
        target[end], end = length, end + 2 + length
    return WORD_SIZE * end


@compile_helper
def _answer_indexes(reader: GraphReader, table: Table, kind: int, omits_deleted: bool, indexes: Array[UInt32]) -> int:
    for row in range(len(indexes)):
        if indexes[row] >= table.row_count or find_part(table, indexes[row]).shard != LOCAL:
            raise ValueError("an index is not in this shard")
    size = 0
    for start in range(0, len(indexes), READ_BLOCK_LENGTH):
        block, target = indexes[start : start + READ_BLOCK_LENGTH], reader.output[size:]
        if len(target) < _MAX_BLOCK_SIZE:
            raise ValueError("the reply is too large")
        if kind == READ_IDS:
            size += _write_ids(reader, table, block, omits_deleted, target)
        elif kind == READ_DEGREES:
            size += _write_degrees(table, block, target)
        else:
            size += _write_lists(table, block, as_uint32(target))
    return size


@compile_entry
def answer_read(reader: GraphReader, message: Bytes) -> int:
    """Write the reply to `reader.output` and return its size, or raise ValueError if `message` is malformed."""
    if not HEADER_SIZE + ROW_PADDING <= len(message) <= MAX_MESSAGE_SIZE:
        raise ValueError("the size is out of range")
    graph, header, queries = reader.graph, view_message_header(message, 0), message[HEADER_SIZE:]
    if header.kind == READ_LISTS and header.table in (ITEM_LISTS, USER_LISTS):
        table = graph.item_lists if header.table == ITEM_LISTS else graph.user_lists
    elif header.kind < READ_LISTS and header.table in (ITEM_IDS, USER_IDS):
        table = graph.item_ids if header.table == ITEM_IDS else graph.user_ids
    elif header.kind == READ_DEGREES and header.table == HISTORIES:
        table = graph.histories
    else:
        raise ValueError("the kind or the table is invalid")
    if header.kind == FIND_NODES:
        size = _write_nodes(reader, table, queries, header.count)
    elif 4 * header.count + ROW_PADDING != len(queries):
        raise ValueError("the size does not match the count")
    elif header.table == HISTORIES:
        size = _write_history_counts(reader, as_uint32(queries)[: header.count])
    else:
        size = _answer_indexes(reader, table, header.kind, header.table == USER_IDS, as_uint32(queries)[: header.count])
    fill_array(reader.output[size : size + ROW_PADDING], 0)
    return size + ROW_PADDING
