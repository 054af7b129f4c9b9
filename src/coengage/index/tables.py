"""Kernel access to the tables of the serving files: from an index to its row, and from an ID to its index."""

import itertools

import numpy as np
from numpy.typing import NDArray

from coengage.core.slots import SLOT_BITS, SLOT_COUNT
from coengage.index.formats import NO_INDEX, TABLE_NAMES
from coengage.index.shard_files import Part, ShardFiles
from coengage.index.texts import are_texts_equal, get_slot, get_text_size, hash_text
from coengage.jit.intrinsics import (
    compile_helper,
    compile_inline,
    is_likely,
    load_i64,
    load_u16,
    load_u32,
    prefetch,
    view_struct,
)
from coengage.jit.memory import Allocator, define_struct, fill_struct

LOCAL = -1
# A part that another shard holds has only its index range and `shard`, and all its cells are at `~shard`.
# `cell_base` is the address that the cell of index 0 would have.
PART = define_struct(
    *("end_index", "cell_base", "cell_size", "first_index", "shard", "data", "offsets"),
    *("directory", "first_slot", "buckets_per_slot", "codes", "code_count"),
)
# `routes[index >> shift]` is the first part that may hold `index`. `slot_parts[slot]` is a local ID part or 0.
TABLE = define_struct("routes", "shift", "slot_parts", "row_count")
# An ordered hash table: entries are `index << 31 | row offset`, and the search starts at `index >> shift`.
HOT_TABLE = define_struct("entries", "shift", "data")
LOOKUP = define_struct("text", "id_hash", "part", "bucket", "index", "codes", "code_count", "record")
PART_SIZE, TABLE_SIZE, LOOKUP_SIZE = PART.itemsize, TABLE.itemsize, LOOKUP.itemsize
LOOKUP_BLOCK_SIZE = 64  # IDs whose cache misses overlap.
_ROUTE_BITS = 11
_HOT_OFFSET_BITS = 31


def create_tables(files: ShardFiles, shard: int, allocator: Allocator) -> int:
    """Return the address of one TABLE per table number."""
    tables = [_create_table(files, table, shard, allocator) for table in range(len(TABLE_NAMES))]
    return allocator.pin(np.concatenate(tables))


def _create_table(files: ShardFiles, table: int, own_shard: int, allocator: Allocator) -> NDArray[np.void]:
    boundaries = files.get_boundaries(table)
    structs = [_describe_part(part, allocator) for part in files.get_parts(table)]
    if not files.is_replicated(table):
        structs += [
            fill_struct(PART, first_index=first_index, end_index=end_index, shard=shard, cell_base=~shard)
            for shard, (first_index, end_index) in enumerate(itertools.pairwise(boundaries))
            if shard != own_shard and first_index < end_index
        ]
    parts = np.sort(np.concatenate([np.zeros(0, PART), *structs]), order="first_index")
    parts_address = allocator.pin(parts)
    shift = max(0, boundaries[-1].bit_length() - _ROUTE_BITS)
    routes = np.searchsorted(parts["end_index"], np.arange(1 << _ROUTE_BITS) << shift, side="right")
    slot_parts = np.zeros(SLOT_COUNT, np.int64)
    for row, part in zip(np.flatnonzero(parts["shard"] == LOCAL), files.get_parts(table), strict=True):
        _, first_slot, slot_count = part.arrays.get("shape", (0, 0, 0))
        slot_parts[first_slot : first_slot + slot_count] = parts_address + PART_SIZE * row
    return fill_struct(
        TABLE,
        routes=allocator.pin(parts_address + PART_SIZE * routes),
        shift=shift,
        slot_parts=allocator.pin(slot_parts),
        row_count=boundaries[-1],
    )


def _describe_part(part: Part, allocator: Allocator) -> NDArray[np.void]:
    fields = {name: allocator.pin(array) for name, array in part.arrays.items() if name not in ("range", "shape")}
    if "shape" in part.arrays:
        fields["cell_size"], fields["first_slot"], slot_count = part.arrays["shape"].tolist()
        fields["data"] = fields.pop("cells")
        fields["cell_base"] = fields["data"] - fields["cell_size"] * part.first_index
        fields["buckets_per_slot"] = (len(part.arrays["directory"]) - 1) // slot_count
        fields["code_count"] = part.arrays["codes"].shape[1]
    return fill_struct(PART, first_index=part.first_index, end_index=part.end_index, shard=LOCAL, **fields)


def create_hot_table(files: ShardFiles, allocator: Allocator) -> int:
    indexes, offsets = files.common["hot_items"].astype(np.int64), files.common["hot_offsets"][:-1]
    entries = np.sort(((indexes << _HOT_OFFSET_BITS) | offsets)[offsets < 1 << _HOT_OFFSET_BITS])
    item_count = int(files.common["item_boundaries"][-1])
    shift = (item_count // (4 * len(entries) + 1)).bit_length()
    ranks = np.arange(len(entries))
    table = np.full((item_count >> shift) + len(entries) + 2, np.iinfo(np.int64).max)
    table[np.maximum.accumulate((entries >> (_HOT_OFFSET_BITS + shift)) - ranks) + ranks] = entries
    data = allocator.pin(files.common["hot_data"])
    return allocator.create_struct(HOT_TABLE, entries=allocator.pin(table), shift=shift, data=data)


@compile_inline
def get_table(tables: int, table_number: int) -> int:
    return tables + TABLE_SIZE * table_number


@compile_inline
def find_part(table_address: int, index: int) -> int:
    table = view_struct(table_address, TABLE)
    part = load_i64(table.routes + 8 * (index >> table.shift))
    part += PART_SIZE & ((view_struct(part, PART).end_index - 1 - index) >> 63)  # The usual step needs no branch.
    while not is_likely(index < view_struct(part, PART).end_index):
        part += PART_SIZE
    return part


@compile_inline
def locate_offset(part_address: int, index: int) -> int:
    part = view_struct(part_address, PART)
    return part.offsets + 8 * (index - part.first_index)


@compile_inline
def locate_row(part_address: int, index: int) -> int:
    return view_struct(part_address, PART).data + load_i64(locate_offset(part_address, index))


@compile_inline
def locate_cell(part_address: int, index: int) -> int:
    part = view_struct(part_address, PART)
    return part.cell_base + part.cell_size * index


@compile_inline
def get_cell_text(cell: int) -> int:
    return cell if load_u16(cell) != 0 else cell + (load_i64(cell) >> 16)


@compile_inline
def locate_hot_entry(hot_table: int, index: int) -> int:
    table = view_struct(hot_table, HOT_TABLE)
    return table.entries + 8 * (index >> table.shift)


@compile_inline
def find_hot_row(hot_table: int, index: int) -> int:
    """Return the address of the replicated list of item `index`, or 0."""
    entry = locate_hot_entry(hot_table, index)
    while load_i64(entry) >> _HOT_OFFSET_BITS < index:
        entry += 8
    offset = load_i64(entry) - (index << _HOT_OFFSET_BITS)
    return view_struct(hot_table, HOT_TABLE).data + offset if offset < 1 << _HOT_OFFSET_BITS else 0


@compile_helper
def find_nodes(table_address: int, text: int, count: int, lookups: int) -> int:
    """Fill a LOOKUP for each of `count` consecutive texts from the local parts, and return the texts' end."""
    addresses = range(lookups, lookups + LOOKUP_SIZE * count, LOOKUP_SIZE)
    for address in addresses:
        lookup = view_struct(address, LOOKUP)
        lookup.text, lookup.id_hash, lookup.index, lookup.code_count = text, hash_text(text), NO_INDEX, 0
        lookup.part = load_i64(view_struct(table_address, TABLE).slot_parts + 8 * get_slot(lookup.id_hash))
        text += get_text_size(text)
        if lookup.part != 0:
            part = view_struct(lookup.part, PART)
            fraction = ((lookup.id_hash >> 32) & 0xFFFFFFFF) - (part.first_slot << (32 - SLOT_BITS))
            lookup.bucket = part.directory + 4 * ((fraction * part.buckets_per_slot) >> (32 - SLOT_BITS))
            prefetch(lookup.bucket)
    for address in addresses:
        lookup = view_struct(address, LOOKUP)
        if lookup.part != 0:
            part = view_struct(lookup.part, PART)
            prefetch(part.data + part.cell_size * load_u32(lookup.bucket))
            prefetch(part.data + part.cell_size * load_u32(lookup.bucket + 4) - 1)
            prefetch(part.codes + 4 * part.code_count * load_u32(lookup.bucket))
    for address in addresses:
        lookup = view_struct(address, LOOKUP)
        if lookup.part != 0:
            part = view_struct(lookup.part, PART)
            for row in range(load_u32(lookup.bucket), load_u32(lookup.bucket + 4)):
                if are_texts_equal(lookup.text, get_cell_text(part.data + part.cell_size * row)):
                    lookup.index = part.first_index + row
                    lookup.codes, lookup.code_count = part.codes + 4 * part.code_count * row, part.code_count
                    break
    return text


@compile_inline
def get_code(lookup_address: int, column: int) -> int:
    lookup = view_struct(lookup_address, LOOKUP)
    return load_u32(lookup.codes + 4 * column) if column < lookup.code_count else NO_INDEX
