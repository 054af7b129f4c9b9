"""Python's reads of the tables of this server. The caller must pass only indexes that it holds."""

import numpy as np
from numpy.typing import NDArray

from coengage.core.rows import Rows
from coengage.index.encoded_ids import COPY_SIZE, MAX_ENCODED_SIZE, decode_ids, encode_ids
from coengage.index.id_cells import copy_cell_id
from coengage.index.lists import MAX_LIST_LENGTH, DecodedList, decode_list
from coengage.index.tables import (
    LOOKUP_BLOCK_LENGTH,
    Lookup,
    Table,
    find_nodes,
    find_part,
    get_cell,
    get_code,
    get_degree,
    get_list,
)
from coengage.jit.arrays import copy_elements, prefetch_element
from coengage.jit.intrinsics import compile_entry
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Struct, UInt8, UInt32, get_dtype, get_size

_ID_BLOCK_LENGTH = 128  # Reads whose cache misses overlap.
_MAX_ID_COUNT = 4000  # Per kernel call, which bounds the memory of the longest IDs.


class Node(Struct):
    index: UInt32
    code: UInt32


@compile_entry
def write_nodes(table: Table, encoded_ids: Bytes, scratch: Array[Lookup], nodes: Array[Node]) -> None:
    for start in range(0, len(nodes), len(scratch)):
        lookups = scratch[: len(nodes) - start]
        encoded_ids = encoded_ids[find_nodes(table, encoded_ids, lookups) :]
        for row in range(len(lookups)):
            nodes[start + row].index, nodes[start + row].code = lookups[row].index, get_code(lookups[row].codes, 0)


@compile_entry
def write_ids(table: Table, indexes: Array[UInt32], target: Bytes) -> int:
    """Write consecutive encoded IDs, and return their size."""
    size = 0
    for start in range(0, len(indexes), _ID_BLOCK_LENGTH):
        block = indexes[start : start + _ID_BLOCK_LENGTH]
        for row in range(len(block)):
            prefetch_element(get_cell(find_part(table, block[row]), block[row]), 0)
        for row in range(len(block)):
            part = find_part(table, block[row])
            size += copy_cell_id(target[size:], part.cell_format, get_cell(part, block[row]))
    return size


@compile_entry
def write_degrees(table: Table, indexes: Array[UInt32], degrees: Array[UInt32]) -> None:
    for row in range(len(indexes)):
        degrees[row] = get_degree(find_part(table, indexes[row]), indexes[row])


@compile_entry
def write_list(table: Table, index: int, target: Array[UInt32]) -> int:
    """Write the list's header and entries, and return its length."""
    words, length = get_list(find_part(table, index), index)
    copy_elements(target, words, 1 + length)
    return length


def read_nodes(table: Table, ids: Rows) -> NDArray[np.void]:
    """Return a Node for each of `ids`."""
    nodes, scratch = np.empty(ids.row_count, get_dtype(Node)), bytearray(LOOKUP_BLOCK_LENGTH * get_size(Lookup))
    write_nodes(table, Array(UInt8, encode_ids(ids)), Array(Lookup, scratch), Array(Node, nodes))
    return nodes


def read_ids(table: Table, indexes: NDArray[np.uint32]) -> list[str]:
    ids: list[str] = []
    output = np.empty(MAX_ENCODED_SIZE * min(len(indexes), _MAX_ID_COUNT) + COPY_SIZE, np.uint8)
    for start in range(0, len(indexes), _MAX_ID_COUNT):
        block = Array[int](UInt32, np.ascontiguousarray(indexes[start : start + _MAX_ID_COUNT]))
        write_ids(table, block, Array(UInt8, output))
        ids += decode_ids(output.data, len(block.values))
    return ids


def read_degrees(table: Table, items: NDArray[np.uint32]) -> NDArray[np.uint32]:
    degrees = np.empty(len(items), np.uint32)
    write_degrees(table, Array(UInt32, np.ascontiguousarray(items)), Array(UInt32, degrees))
    return degrees


def read_lists(table: Table, indexes: NDArray[np.uint32]) -> list[DecodedList]:
    words = allocate_array(UInt32, 1 + MAX_LIST_LENGTH)
    return [decode_list(table.coding, words.values, write_list(table, index, words)) for index in indexes.tolist()]
