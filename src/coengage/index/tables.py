"""Kernel access to the tables of the serving files: from an index to its row, and from an ID to its index."""

from collections.abc import Sequence

import numpy as np

from coengage.core.slots import SLOT_BITS, SLOT_COUNT
from coengage.index.encoded_ids import get_encoded_size, get_slot, hash_id
from coengage.index.formats import CLUSTER_BITS, CLUSTER_MASK, LARGE_DEGREE, NO_INDEX
from coengage.index.id_cells import CellFormat, get_cell_format, has_id
from coengage.index.lists import ListCoding, create_coding, locate_list, prefetch_block
from coengage.index.shard_files import FilePart, ShardFiles
from coengage.jit.arrays import prefetch_element
from coengage.jit.intrinsics import compile_helper, compile_inline, is_likely
from coengage.jit.types import Array, Bytes, Int32, Struct, UInt8, UInt16, UInt32

LOOKUP_BLOCK_LENGTH = 64  # IDs whose cache misses overlap.
_NO_PART = -1
_ROUTE_BITS = 11
_ELEMENTS = {"data": UInt8, "cells": UInt8, "offsets": int, "directory": UInt32, "codes": UInt32}
_ELEMENTS |= {"blocks": UInt16, "words": UInt32, "large_degree_rows": UInt32, "large_degrees": UInt32}


class Part(Struct):
    end_index: int
    first_index: int
    cell_size: int
    cell_format: CellFormat
    cells: Bytes
    offsets: Array[int]
    data: Bytes
    blocks: Array[UInt16]
    words: Array[UInt32]
    directory: Array[UInt32]
    first_slot: int
    buckets_per_slot: int
    codes: Array[UInt32]
    code_count: int
    large_degree_rows: Array[UInt32]
    large_degrees: Array[UInt32]


class Table(Struct):
    """The parts that this server holds: all rows of an item table, and its shard's rows of a user table."""

    parts: Array[Part]
    routes: Array[Int32]  # Element `index >> route_shift` is the first part that may hold `index`.
    route_shift: int
    slot_parts: Array[Int32]  # The local part with each slot's IDs, or _NO_PART.
    row_count: int
    coding: ListCoding  # Of a table of lists.


class Lookup(Struct):
    encoded_id: Bytes
    id_hash: int
    index: int
    codes: Array[UInt32]  # Empty if `index` is NO_INDEX.
    part_number: int
    bucket: int


def create_table(files: ShardFiles, table: int) -> Table:
    return describe_table(files.get_parts(table), files.get_boundaries(table)[-1], files.get_index_count(table))


def describe_table(file_parts: Sequence[FilePart], row_count: int, index_count: int = 0) -> Table:
    """The entries of a table of lists are below `index_count`."""
    parts, slot_parts = [_describe_part(part) for part in file_parts], np.full(SLOT_COUNT, _NO_PART, np.int32)
    for number, part in enumerate(parts):
        if part.cell_size:
            slot_parts[part.first_slot :][: (len(part.directory) - 1) // part.buckets_per_slot] = number
    shift = max(0, row_count.bit_length() - _ROUTE_BITS)
    routes = np.searchsorted([part.end_index for part in parts], np.arange(1 << _ROUTE_BITS) << shift, side="right")
    return Table(
        parts=Array.from_structs(Part, parts),
        routes=Array.convert(Int32, routes),
        route_shift=shift,
        slot_parts=Array(Int32, slot_parts),
        row_count=row_count,
        coding=create_coding(index_count),
    )


def _describe_part(file_part: FilePart) -> Part:
    arrays = file_part.arrays
    fields = {name: Array[int](element, arrays[name]) for name, element in _ELEMENTS.items() if name in arrays}
    part = Part(first_index=file_part.first_index, end_index=file_part.end_index, **fields)
    if "cells" in arrays:
        part.cell_format, (part.first_slot, slot_count) = get_cell_format(arrays), arrays["slots"].tolist()
        part.cell_size = part.cell_format.cell_size
        part.buckets_per_slot, part.code_count = (len(part.directory) - 1) // slot_count, arrays["codes"].shape[1]
    return part


@compile_inline
def find_part(table: Table, index: int) -> Part:
    parts, number = table.parts, table.routes[index >> table.route_shift]
    number += parts[number].end_index <= index  # The usual step needs no branch.
    while not is_likely(index < parts[number].end_index):
        number += 1
    return parts[number]


@compile_inline
def prefetch_offset(part: Part, index: int) -> None:
    prefetch_element(part.offsets, index - part.first_index)


@compile_inline
def get_row(part: Part, index: int) -> Bytes:
    return part.data[part.offsets[index - part.first_index] :]


@compile_inline
def prefetch_list(part: Part, index: int) -> None:
    """Prefetch what `get_list` reads."""
    prefetch_block(part.blocks, index - part.first_index)


@compile_inline
def get_list(part: Part, index: int) -> tuple[Array[UInt32], int]:
    """Return the words from a list's header on, and its length."""
    start, length = locate_list(part.blocks, index - part.first_index)
    return part.words[start:], length


@compile_inline
def get_cell(part: Part, index: int) -> Bytes:
    return part.cells[part.cell_size * (index - part.first_index) :]


@compile_inline
def get_degree(part: Part, index: int) -> int:
    """Return the number of an item's users."""
    row, start, end = index - part.first_index, 0, len(part.large_degrees)
    if part.codes[row] >> CLUSTER_BITS != LARGE_DEGREE:
        return part.codes[row] >> CLUSTER_BITS
    while end - start > 1:
        middle = (start + end) >> 1
        start, end = (middle, end) if part.large_degree_rows[middle] <= row else (start, middle)
    return part.large_degrees[start]


@compile_helper
def find_nodes(table: Table, encoded_ids: Bytes, lookups: Array[Lookup]) -> int:
    """Fill `lookups` for as many consecutive IDs from the local parts, and return the size of those IDs."""
    size = 0
    for number in range(len(lookups)):
        lookup = lookups[number]
        lookup.encoded_id, lookup.index, lookup.codes = encoded_ids[size:], NO_INDEX, lookup.codes[:0]
        lookup.id_hash = hash_id(lookup.encoded_id)
        lookup.part_number = table.slot_parts[get_slot(lookup.id_hash)]
        size += get_encoded_size(lookup.encoded_id)
        if lookup.part_number != _NO_PART:
            part = table.parts[lookup.part_number]
            fraction = ((lookup.id_hash >> 32) & 0xFFFFFFFF) - (part.first_slot << (32 - SLOT_BITS))
            lookup.bucket = (fraction * part.buckets_per_slot) >> (32 - SLOT_BITS)
            prefetch_element(part.directory, lookup.bucket)
    for number in range(len(lookups)):
        lookup = lookups[number]
        if lookup.part_number != _NO_PART:
            part = table.parts[lookup.part_number]
            start, end = part.directory[lookup.bucket], part.directory[lookup.bucket + 1]
            prefetch_element(part.cells, part.cell_size * start)
            prefetch_element(part.cells, part.cell_size * (start + end) >> 1)
            prefetch_element(part.cells, part.cell_size * end - 1)
            prefetch_element(part.codes, part.code_count * start)
            prefetch_element(part.codes, part.code_count * end - 1)
    for number in range(len(lookups)):
        lookup = lookups[number]
        if lookup.part_number != _NO_PART:
            part = table.parts[lookup.part_number]
            for row in range(part.directory[lookup.bucket], part.directory[lookup.bucket + 1]):
                if has_id(part.cell_format, part.cells[part.cell_size * row :], lookup.encoded_id):
                    lookup.index = part.first_index + row
                    lookup.codes = part.codes[part.code_count * row : part.code_count * (row + 1)]
                    break
    return size


@compile_inline
def get_code(codes: Array[UInt32], column: int) -> int:
    """Return one of a user's clusters, or an item's cluster for column 0."""
    cluster = codes[column] & CLUSTER_MASK if column < len(codes) else CLUSTER_MASK
    return cluster if cluster != CLUSTER_MASK else NO_INDEX
