"""Structural checks of serving files. Request kernels do no bounds checks, so they rely on these."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coengage.core.errors import CorruptFileError
from coengage.core.manifest import Manifest
from coengage.core.slots import SLOT_COUNT, get_shard_slots
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import (
    CLUSTER_LISTS,
    CODE_COUNT,
    ENTRY_SIZE,
    HISTORIES,
    HISTORY_LIMIT,
    ITEM_IDS,
    MAX_ROW_LENGTH,
    NO_INDEX,
    ROW_HEADER,
    ROW_HEADER_SIZE,
    ROW_PADDING,
    TABLE_NAMES,
    USER_IDS,
    USER_LISTS,
)
from coengage.index.shard_files import Part, ShardFiles
from coengage.index.texts import COPY_SIZE, TEXT_HEADER_SIZE, get_text_size
from coengage.jit.intrinsics import compile_entry, get_address, load_i64, load_u16, load_u32, view_struct


def validate_shard(manifest: Manifest, shard: int, files_path: Path) -> None:
    """Raise CorruptFileError unless the shard's files are well-formed and agree with `manifest`."""
    try:
        files = ShardFiles(manifest, shard, files_path)
        _check_common(files, manifest)
        for table in range(len(TABLE_NAMES)):
            _check_table(files, table, manifest, shard)
    except (LookupError, ValueError) as error:
        raise CorruptFileError(f"shard {shard} of build {manifest.build_id} is malformed: {error}") from error


def _require(condition: object, message: str) -> None:
    if not condition:
        raise ValueError(message)


def _check_common(files: ShardFiles, manifest: Manifest) -> None:
    common = files.common
    for name, node_count in (("user_boundaries", manifest.user_count), ("item_boundaries", manifest.item_count)):
        boundaries = common[name].tolist()
        is_complete = (len(boundaries), boundaries[0], boundaries[-1]) == (manifest.shard_count + 1, 0, node_count)
        _require(is_complete and boundaries == sorted(boundaries), f"{name}={boundaries} for {node_count} nodes")
    _require(min(files.cluster_count, files.branch_count) >= 1, "cluster_count and branch_count must be positive")
    _check_rows(
        "popular", np.array([0, len(common["popular"]) - ROW_PADDING]), common["popular"], 1, manifest.item_count
    )
    _check_rows("hot lists", common["hot_offsets"], common["hot_data"], len(common["hot_items"]), manifest.item_count)
    _require(np.all(common["hot_items"] < manifest.item_count), "hot_items has an index out of range")


def _check_table(files: ShardFiles, table: int, manifest: Manifest, shard: int) -> None:
    name, parts, boundaries = TABLE_NAMES[table], files.get_parts(table), files.get_boundaries(table)
    is_replicated = table == CLUSTER_LISTS or (table == ITEM_IDS and files.is_replicated(table))
    first_index, end_index = (0, boundaries[-1]) if is_replicated else boundaries[shard : shard + 2]
    _require(
        [part.first_index for part in parts] + [end_index] == [first_index] + [part.end_index for part in parts],
        f"the parts of {name} don't cover the indexes from {first_index} to {end_index}",
    )
    slots = range(SLOT_COUNT) if is_replicated else get_shard_slots(shard, manifest.shard_count)
    for part in parts:
        if table in (ITEM_IDS, USER_IDS):
            _, first_slot, slot_count = part.arrays["shape"].tolist()
            _require(slots.start <= first_slot < first_slot + slot_count <= slots.stop, f"{name} has wrong slots")
            slots = range(first_slot + slot_count, slots.stop)
            _check_ids(name, part, files.cluster_count)
        else:
            index_limit = manifest.user_count if table == USER_LISTS else manifest.item_count
            max_length = HISTORY_LIMIT if table == HISTORIES else MAX_ROW_LENGTH
            offsets, data = part.arrays["offsets"], part.arrays["data"]
            _check_rows(name, offsets, data, part.end_index - part.first_index, index_limit, max_length)


def _check_rows(
    name: str,
    offsets: NDArray[np.int64],
    data: NDArray[np.uint8],
    row_count: int,
    index_limit: int,
    max_length: int = MAX_ROW_LENGTH,
) -> None:
    layout = (offsets.dtype.type, data.dtype.type, offsets.shape, offsets[0], offsets[-1])
    _require(layout == (np.int64, np.uint8, (row_count + 1,), 0, len(data) - ROW_PADDING), f"{name} has wrong offsets")
    entry_bytes = np.diff(offsets) - ROW_HEADER_SIZE
    _require(np.all((entry_bytes >= 0) & (entry_bytes <= ENTRY_SIZE * max_length)), f"{name} has a wrong row size")
    row = _find_invalid_row(offsets.ctypes.data, get_address(data.data), row_count, index_limit)
    _require(row < 0, f"row {row} of {name} has a wrong length, a non-finite weight or an index >= {index_limit}")


@compile_entry
def _find_invalid_row(offsets: int, data: int, row_count: int, index_limit: int) -> int:
    for row in range(row_count):
        start, end = data + load_i64(offsets + 8 * row), data + load_i64(offsets + 8 * row + 8)
        header = view_struct(start, ROW_HEADER)
        if ROW_HEADER_SIZE + ENTRY_SIZE * header.length != end - start or not 0 <= header.scale < np.inf:
            return row
        for entry in range(start + ROW_HEADER_SIZE, end, ENTRY_SIZE):
            if load_u32(entry) >= index_limit:
                return row
    return -1


def _check_ids(name: str, part: Part, cluster_count: int) -> None:
    row_count = part.end_index - part.first_index
    cell_size, _, slot_count = part.arrays["shape"].tolist()
    cells, directory, codes = part.arrays["cells"], part.arrays["directory"], part.arrays["codes"]
    layout = (directory.dtype.type, (len(directory) - 1) % slot_count, directory[0], directory[-1])
    is_sorted = np.all(directory[1:] >= directory[:-1])
    _require(layout == (np.uint32, 0, 0, row_count) and is_sorted, f"{name} has a wrong directory")
    is_complete = codes.dtype == np.uint32 and len(codes) == row_count and 1 <= codes.shape[1] <= CODE_COUNT
    _require(is_complete and np.all((codes < cluster_count) | (codes == NO_INDEX)), f"{name} has wrong codes")
    _require(cell_size >= COPY_SIZE and cell_size * row_count + COPY_SIZE <= cells.nbytes, f"{name} lacks cells")
    row = _find_invalid_cell(get_address(cells.data), cells.nbytes - COPY_SIZE, cell_size, row_count)
    _require(row < 0, f"row {row} of {name} has a malformed ID")


@compile_entry
def _find_invalid_cell(cells: int, byte_count: int, cell_size: int, row_count: int) -> int:
    for row in range(row_count):
        offset = cell_size * row
        if load_u16(cells + offset) == 0:
            offset += load_i64(cells + offset) >> 16
        if not 0 <= offset < byte_count:
            return row
        size = get_text_size(cells + offset)
        if offset + size > byte_count or not 1 <= size - TEXT_HEADER_SIZE <= MAX_ID_BYTES:
            return row
    return -1
