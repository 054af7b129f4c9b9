"""Structural checks of serving files. Request kernels do no bounds checks, so they rely on these."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from coengage.core.errors import CorruptFileError
from coengage.core.manifest import Manifest
from coengage.core.slots import SLOT_COUNT, get_shard_slots
from coengage.index.attributes.columns import AttributeFiles
from coengage.index.attributes.validation import check_attribute_files
from coengage.index.dislikes import check_dislikes
from coengage.index.formats import (
    CLUSTER_BITS,
    CLUSTER_LISTS,
    CLUSTER_MASK,
    CODE_COUNT,
    COUNT_HALF_LIVES,
    FUSED_POPULAR_LENGTH,
    HISTORIES,
    ITEM_IDS,
    ITEM_LISTS,
    LARGE_DEGREE,
    ROW_PADDING,
    TABLE_NAMES,
    USER_IDS,
)
from coengage.index.histories import (
    HISTORY_HEADER_SIZE,
    HISTORY_LIMIT,
    WORD_SIZE,
    get_history_items,
    view_history_header,
)
from coengage.index.id_cells import check_cells
from coengage.index.lists import check_lists
from coengage.index.shard_files import FilePart, ShardFiles
from coengage.jit.intrinsics import compile_entry
from coengage.jit.types import Array, Bytes, UInt8


def validate_shard(manifest: Manifest, shard: int, files_path: Path, thread_count: int = 1) -> None:
    """Raise CorruptFileError unless the shard's files are well-formed and agree with `manifest`."""
    try:
        files = ShardFiles(manifest, shard, files_path)
        _check_common(files, manifest)
        check_attribute_files(AttributeFiles(files.files), files.item_count)
        check_dislikes(files.files)
        with ThreadPoolExecutor(thread_count, "validation") as pool:
            for table in range(len(TABLE_NAMES)):
                _check_coverage(files, table, manifest, shard)
                list(pool.map(partial(_check_part, files, table), files.get_parts(table)))
    except (LookupError, ValueError) as error:
        raise CorruptFileError(f"shard {shard} of build {manifest.build_id} is malformed: {error}") from error


def _require(condition: object, message: str) -> None:
    if not condition:
        raise ValueError(message)


def _check_common(files: ShardFiles, manifest: Manifest) -> None:
    common = files.common
    for name, table, part_count, node_count in (
        ("user_boundaries", USER_IDS, manifest.shard_count, manifest.user_count),
        ("item_boundaries", ITEM_IDS, 1, manifest.item_count),
    ):
        boundaries = files.get_boundaries(table)
        is_complete = (len(boundaries), boundaries[0], boundaries[-1]) == (part_count + 1, 0, node_count)
        _require(is_complete and boundaries == sorted(boundaries), f"{name}={boundaries} for {node_count} nodes")
    _require(min(files.cluster_count, files.branch_count) >= 1, "cluster_count and branch_count must be positive")
    _require(files.cluster_count < CLUSTER_MASK, f"cluster_count must be below {CLUSTER_MASK}")
    items, weights = common["popular_items"], common["popular_weights"]
    _require(np.all(items < manifest.item_count), "popular_items has an index out of range")
    has_length = len(weights) == min(len(items), FUSED_POPULAR_LENGTH)
    _require(has_length and np.all((weights >= 0) & (weights <= 1.01)), "popular_weights has a wrong length or value")
    for counts in files.get_item_counts():
        has_shape = len(set(map(len, counts))) == 1 and counts.log_counts.shape[1:] == (len(COUNT_HALF_LIVES),)
        _require(has_shape and np.all(counts.items < manifest.item_count), "item_counts has a wrong shape or index")


def _check_coverage(files: ShardFiles, table: int, manifest: Manifest, shard: int) -> None:
    name, parts, boundaries = TABLE_NAMES[table], files.get_parts(table), files.get_boundaries(table)
    is_replicated = table in (ITEM_IDS, ITEM_LISTS, CLUSTER_LISTS)
    first_index, end_index = (0, boundaries[-1]) if is_replicated else boundaries[shard : shard + 2]
    _require(
        [part.first_index for part in parts] + [end_index] == [first_index] + [part.end_index for part in parts],
        f"the parts of {name} don't cover the indexes from {first_index} to {end_index}",
    )
    slots = range(SLOT_COUNT) if is_replicated else get_shard_slots(shard, manifest.shard_count)
    for part in parts if table in (ITEM_IDS, USER_IDS) else ():
        first_slot, slot_count = part.arrays["slots"].tolist()
        _require(slots.start <= first_slot < first_slot + slot_count <= slots.stop, f"{name} has wrong slots")
        slots = range(first_slot + slot_count, slots.stop)


def _check_part(files: ShardFiles, table: int, part: FilePart) -> None:
    name = TABLE_NAMES[table]
    if table in (ITEM_IDS, USER_IDS):
        _check_ids(name, part, files.cluster_count)
    elif table == HISTORIES:
        _check_histories(name, part, files.item_count)
    else:
        check_lists(name, part.arrays, part.end_index - part.first_index, files.get_index_count(table))


def _check_histories(name: str, part: FilePart, index_limit: int) -> None:
    offsets, data, row_count = part.arrays["offsets"], part.arrays["data"], part.end_index - part.first_index
    layout = (offsets.dtype.type, data.dtype.type, offsets.shape, offsets[0], offsets[-1])
    has_layout = layout == (np.int64, np.uint8, (row_count + 1,), 0, len(data) - ROW_PADDING)
    _require(has_layout and np.all(offsets[1:] > offsets[:-1]), f"{name} has wrong offsets")
    row = _find_invalid_history(Array(int, offsets), Array(UInt8, data), index_limit)
    _require(row < 0, f"row {row} of {name} has a wrong length or an index >= {index_limit}")


@compile_entry
def _find_invalid_history(offsets: Array[int], data: Bytes, index_limit: int) -> int:
    for row in range(len(offsets) - 1):
        history = data[offsets[row] : offsets[row + 1]]
        header = view_history_header(data, offsets[row])
        if HISTORY_HEADER_SIZE + WORD_SIZE * (header.detail_count + header.item_count) > len(history):
            return row
        if not min(header.item_count, 1) <= header.detail_count <= min(header.item_count, HISTORY_LIMIT):
            return row
        items, max_index = get_history_items(history), -1
        for position in range(header.item_count):
            max_index = max(max_index, items[position])
        if max_index >= index_limit:
            return row
    return -1


def _check_ids(name: str, part: FilePart, cluster_count: int) -> None:
    row_count = part.end_index - part.first_index
    _, slot_count = part.arrays["slots"].tolist()
    directory, codes = part.arrays["directory"], part.arrays["codes"]
    layout = (directory.dtype.type, (len(directory) - 1) % slot_count, directory[0], directory[-1])
    is_sorted = np.all(directory[1:] >= directory[:-1])
    _require(layout == (np.uint32, 0, 0, row_count) and is_sorted, f"{name} has a wrong directory")
    is_item_table = name == TABLE_NAMES[ITEM_IDS]
    has_shape = len(codes) == row_count and 1 <= codes.shape[1] <= (1 if is_item_table else CODE_COUNT)
    # The addition turns the value for no cluster into 0.
    has_clusters = codes.dtype == np.uint32 and (codes + np.uint32(1) & CLUSTER_MASK).max() <= cluster_count
    _require(has_shape and has_clusters, f"{name} has wrong codes")
    if is_item_table:
        rows, degrees = part.arrays["large_degree_rows"], part.arrays["large_degrees"]
        has_rows = np.array_equal(rows, np.flatnonzero(codes >= LARGE_DEGREE << CLUSTER_BITS))
        _require(
            has_rows and rows.dtype == degrees.dtype == np.uint32 and rows.shape == degrees.shape,
            f"{name} has wrong degrees",
        )
    check_cells(name, part.arrays, row_count)
