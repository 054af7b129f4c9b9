"""One shard's memory-mapped serving files, grouped by table."""

import itertools
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from coengage.core.array_file import Arrays, decode_arrays, encode_arrays, map_arrays, map_file
from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, describe_file, write_atomically
from coengage.core.manifest import Manifest
from coengage.index.formats import (
    CLUSTER_LISTS,
    HISTORIES,
    ITEM_COUNTS_NAME,
    TABLE_NAMES,
    USER_IDS,
    USER_LISTS,
    ItemCounts,
)
from coengage.jit.memory import CACHE_LINE_SIZE, map_aligned_file
from coengage.migrations.serving_files import convert_file, count_history_items


class FilePart(NamedTuple):
    first_index: int
    end_index: int
    arrays: Arrays


def get_part(file_arrays: Arrays, table_name: str) -> FilePart:
    prefix = f"{table_name}."
    arrays = {name.removeprefix(prefix): array for name, array in file_arrays.items() if name.startswith(prefix)}
    return FilePart(int(arrays["range"][0]), int(arrays["range"][1]), arrays)


class ShardFiles:
    def __init__(self, manifest: Manifest, shard: int, files_path: Path) -> None:
        """`files_path` is the directory of the files, or their image."""
        references = manifest.get_serving_files(shard)
        self.files = list(map(decode_arrays, map_files(references, files_path)))
        self.common = _find_common_file(self.files)
        for file, arrays in zip(references, self.files, strict=True):
            convert_file(file.name, arrays, self.common)
        self.cluster_count, self.branch_count = map(int, self.common["cluster_shape"])
        self.item_count = int(self.common["item_boundaries"][-1])
        # Format version 2 has no degrees, so each shard counts its own users.
        self.history_counts = (
            count_history_items(self.files, self.item_count) if "history_limit" in self.common else None
        )
        self._parts = {name: self._collect_parts(name) for name in (*TABLE_NAMES, ITEM_COUNTS_NAME)}

    def _collect_parts(self, table_name: str) -> list[FilePart]:
        parts = [get_part(arrays, table_name) for arrays in self.files if f"{table_name}.range" in arrays]
        return sorted((part for part in parts if part.first_index != part.end_index), key=lambda part: part[:2])

    def get_parts(self, table: int) -> list[FilePart]:
        """Return the non-empty parts of `table`, in index order."""
        return self._parts[TABLE_NAMES[table]]

    def get_item_counts(self) -> list[ItemCounts]:
        return [
            ItemCounts(*(part.arrays[name] for name in ItemCounts._fields)) for part in self._parts[ITEM_COUNTS_NAME]
        ]

    def get_boundaries(self, table: int) -> list[int]:
        """Return each shard's first index in `table`, then the row count."""
        if table == CLUSTER_LISTS:
            return [0, self.cluster_count]
        if table in (USER_IDS, USER_LISTS, HISTORIES):
            return self.common["user_boundaries"].tolist()
        return self.common["item_boundaries"][[0, -1]].tolist()  # Up to format version 6, they were each shard's.

    def get_index_count(self, table: int) -> int:
        """Return the number of nodes that the entries of `table` can refer to."""
        return self.get_boundaries(USER_LISTS)[-1] if table == USER_LISTS else self.item_count


def _find_common_file(files: Sequence[Arrays]) -> Arrays:
    common_files = [arrays for arrays in files if "cluster_shape" in arrays]
    if len(common_files) != 1:
        raise CorruptFileError(f"expected 1 file with the common arrays, got {len(common_files)}")
    return common_files[0]


def write_converted_files(manifest: Manifest, shard: int, directory: Path) -> Manifest:
    """Write a shard's files in the current format beside the originals, and return a manifest that names them.

    A server's processes then share one conversion. If the disk is full, return `manifest`, so that each makes its own.
    """
    common = _find_common_file([map_arrays(directory / file.name) for file in manifest.common_files])
    output_name, shard_files = f"{manifest.build_id}/converted-{shard}", list(manifest.shard_files)

    def write_file(file: FileReference) -> FileReference:
        convert_file(file.name, arrays := map_arrays(directory / file.name), common)
        name, chunks = f"{output_name}/{file.name}", encode_arrays(arrays)
        write_atomically(directory / name, chunks, sync=False)
        return describe_file(name, chunks)

    try:
        common_files = list(map(write_file, manifest.common_files))
        shard_files[shard] = list(map(write_file, shard_files[shard]))
    except OSError:
        shutil.rmtree(directory / output_name, ignore_errors=True)
        return manifest
    return manifest.model_copy(update={"common_files": common_files, "shard_files": shard_files})


def compute_image_offsets(files: Sequence[FileReference]) -> list[int]:
    """Return the offset of each of `files` in their image, which is their concatenation, and then its size."""
    return [0, *itertools.accumulate(file.size + -file.size % CACHE_LINE_SIZE for file in files)]


def map_files(files: Sequence[FileReference], files_path: Path) -> list[memoryview]:
    if files_path.is_dir():
        return [map_file(files_path / file.name) for file in files]
    image, offsets = map_aligned_file(files_path, writable=False).data, compute_image_offsets(files)
    return [image[offset : offset + file.size] for file, offset in zip(files, offsets, strict=False)]
