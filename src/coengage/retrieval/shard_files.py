"""One shard's memory-mapped serving files, grouped by table."""

from pathlib import Path
from typing import NamedTuple

from coengage.core.array_file import Arrays, map_arrays
from coengage.core.errors import CorruptFileError
from coengage.core.manifest import Manifest
from coengage.retrieval.formats import FORMAT_VERSION, TABLE_NAMES


class Part(NamedTuple):
    first_index: int
    end_index: int
    arrays: Arrays


class ShardFiles:
    def __init__(self, manifest: Manifest, shard: int, directory: Path) -> None:
        self.files = [_map_file(directory / reference.name) for reference in manifest.get_serving_files(shard)]
        common_files = [arrays for arrays in self.files if "cluster_shape" in arrays]
        if len(common_files) != 1:
            raise CorruptFileError(f"expected 1 file with the common arrays, got {len(common_files)}")
        self.common = common_files[0]
        self.cluster_count, self.branch_count = map(int, self.common["cluster_shape"])

    def get_parts(self, table: int) -> list[Part]:
        """Return the non-empty parts of `table`, in index order."""
        prefix = f"{TABLE_NAMES[table]}."
        tables = [
            {name.removeprefix(prefix): array for name, array in arrays.items() if name.startswith(prefix)}
            for arrays in self.files
        ]
        parts = [Part(int(arrays["range"][0]), int(arrays["range"][1]), arrays) for arrays in tables if arrays]
        return sorted((part for part in parts if part.first_index != part.end_index), key=lambda part: part[:2])

    def is_replicated(self, table: int) -> bool:
        """Return whether this shard holds all rows of `table`."""
        return (
            sum(part.end_index - part.first_index for part in self.get_parts(table)) == self.get_boundaries(table)[-1]
        )

    def get_boundaries(self, table: int) -> list[int]:
        """Return each shard's first index in `table`, then the row count."""
        name = TABLE_NAMES[table]
        if name == "cluster_lists":
            return [0, self.cluster_count]
        return self.common["item_boundaries" if name.startswith("item") else "user_boundaries"].tolist()


def _map_file(path: Path) -> Arrays:
    arrays = map_arrays(path)
    format_version = arrays["format_version"].tolist() if "format_version" in arrays else None
    if format_version != [FORMAT_VERSION]:
        raise CorruptFileError(f"serving file {path} has format_version={format_version}, expected {FORMAT_VERSION}")
    return arrays
