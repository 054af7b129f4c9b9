"""Runs build stages on threads of this process."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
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


class LocalExecutor:
    def __init__(self, store: LocalStore, thread_count: int) -> None:
        self.store = store
        self.thread_count = thread_count
        self._task_semaphore = threading.Semaphore(thread_count)  # Concurrent stages share `thread_count`.

    def run_stage(
        self,
        name: str,
        task: Callable[[Store, Inputs, int], Result],
        inputs: Inputs,
        task_count: int,
        *,
        speculate: bool = True,
    ) -> list[Result]:
        def run_task(index: int) -> Result:
            with self._task_semaphore:
                return task(self.store, inputs, index)

        with threadpool_limits(1), ThreadPoolExecutor(self.thread_count, thread_name_prefix=name) as pool:
            return list(pool.map(run_task, range(task_count)))

    def broadcast_files(self, files: Sequence[FileReference], reads_per_row: float) -> None:
        """Do nothing: all threads share the files."""
