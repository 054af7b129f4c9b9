"""What a build's stages need from their execution environment."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays, encode_arrays
from coengage.core.files import FileReference, describe_file
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Buffer
from coengage.graph.sorting import Integers

Inputs = TypeVar("Inputs")
Result = TypeVar("Result")
RowFetcher = Callable[[NDArray[np.int64]], RowRanges]  # Receives sorted, distinct row numbers.


def encode_output(build_id: str, name: str, arrays: Arrays) -> tuple[FileReference, list[Buffer]]:
    """Name a file `<build_id>/<name>.<checksum>`, so that attempts with different rounding never share a name."""
    chunks = encode_arrays(arrays)
    file = describe_file(name, chunks)
    return replace(file, name=f"{build_id}/{name}.{file.checksum}"), chunks


@dataclass(frozen=True, eq=False)
class RowFiles:
    """Row files that are read together. A store prepares each instance once, so a stage's tasks should share it."""

    files: Sequence[FileReference]


class Store(Protocol):
    """The immutable array files of one build. Methods block, and any thread may call them."""

    def write_arrays(self, name: str, arrays: Arrays) -> FileReference:
        """Store a file under the name that `encode_output` gives it. A row file is `Rows._asdict()`."""

    def read_arrays(self, file: FileReference) -> Arrays:
        """Map a whole file. A worker downloads it once, and its tasks share the copy."""

    def read_arrays_once(self, file: FileReference) -> Arrays:
        """Like `read_arrays`, but a downloaded copy takes space only while the result is in use."""

    def download_files(self, files: Sequence[FileReference]) -> Path:
        """Return a directory that has `files`. Raise UnavailableError if they need over half of its free space."""

    def read_rows(self, table: RowFiles, row_counts: Integers, rows: Integers) -> RowRanges:
        """Fetch `rows` concurrently, and return them in order. The next `row_counts[i]` are in file `i`."""

    def cache_rows(self, table: RowFiles, row_count: int, fetch_rows: RowFetcher) -> RowFetcher:
        """Return a replacement for `fetch_rows`, with which a worker's tasks share the rows of `table`."""

    def delete_files(self, files: Sequence[FileReference]) -> None:
        """Free the space of files that no later task reads, not even one that executors/lineage.py repeats."""


class Executor(Protocol):
    @property
    def store(self) -> Store:
        """The store for the code that drives the stages."""

    def run_stage(
        self,
        name: str,
        task: Callable[[Store, Inputs, int], Result],
        inputs: Inputs,
        task_count: int,
        *,
        speculate: bool = True,
    ) -> list[Result]:
        """Return `task(store, inputs, index)` for each index below `task_count`.

        A task is a deterministic module-level function, and may run several times. `inputs` and
        the results are small and picklable. Without `speculate`, only a task whose attempt or worker fails runs again.
        """
