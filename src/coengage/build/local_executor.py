"""Runs build stages on threads of this process."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from threadpoolctl import threadpool_limits

from coengage.build.executor import Inputs, Result, RowRequest, Store, encode_output
from coengage.core.array_file import Arrays, map_arrays
from coengage.core.files import FileReference, write_atomically
from coengage.core.row_gather import locate_rows
from coengage.core.row_ranges import RowRanges
from coengage.core.rows import Rows


@dataclass(frozen=True)
class LocalStore:
    directory: Path
    build_id: str
    _row_files: dict[str, Rows] = field(default_factory=dict)

    def write_arrays(self, name: str, arrays: Arrays) -> FileReference:
        file, chunks = encode_output(self.build_id, name, arrays)
        write_atomically(self.directory / file.name, chunks, sync=False)
        return file

    def read_arrays(self, file: FileReference) -> Arrays:
        return map_arrays(self.directory / file.name)

    def read_rows(self, requests: Sequence[RowRequest]) -> RowRanges:
        for file, _ in requests:
            if file.name not in self._row_files:
                self._row_files[file.name] = Rows(**self.read_arrays(file))
        return locate_rows([(self._row_files[file.name], indexes) for file, indexes in requests])

    def delete_files(self, files: Sequence[FileReference]) -> None:
        for file in files:
            self._row_files.pop(file.name, None)
            (self.directory / file.name).unlink(missing_ok=True)


@dataclass(frozen=True)
class LocalExecutor:
    store: LocalStore
    thread_count: int

    def run_stage(
        self, name: str, task: Callable[[Store, Inputs, int], Result], inputs: Inputs, task_count: int
    ) -> list[Result]:
        with threadpool_limits(1), ThreadPoolExecutor(self.thread_count, thread_name_prefix=name) as pool:
            return list(pool.map(partial(task, self.store, inputs), range(task_count)))

    def broadcast_files(self, files: Sequence[FileReference], reads_per_row: float) -> None:
        """Do nothing: all threads share the files."""
