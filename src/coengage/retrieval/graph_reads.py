"""Kernels through which Python reads the tables of this server. The caller must pass only indexes that it holds."""

from coengage.index.id_cells import copy_cell_id
from coengage.index.tables import Lookup, Table, find_nodes, find_part, get_cell, get_code, get_degree, get_list
from coengage.jit.arrays import copy_elements, prefetch_element
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, Struct, UInt32

_ID_BLOCK_LENGTH = 128  # Reads whose cache misses overlap.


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
