"""Runs build stages on threads of this process."""

import functools
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from weakref import WeakKeyDictionary

from threadpoolctl import threadpool_limits

from coengage.build.executor import Inputs, Result, RowFetcher, RowFiles, Store, encode_output
from coengage.core.array_file import Arrays, map_arrays
from coengage.core.files import FileReference, write_atomically
from coengage.core.fit_progress import StageCallback
from coengage.core.row_gather import locate_rows
from coengage.core.row_ranges import RowRanges, RowTables, describe_tables
from coengage.core.rows import Rows
from coengage.graph.sorting import Integers

_MAPPED_FILE_LIMIT = 32_768  # Half of Linux's default limit on a process's mappings.


class LocalStore:
    def __init__(self, directory: Path, build_id: str) -> None:
        self.directory, self.build_id = directory, build_id
        self._map_rows = functools.lru_cache(_MAPPED_FILE_LIMIT)(lambda name: Rows(**map_arrays(directory / name)))
        self._tables: WeakKeyDictionary[RowFiles, RowTables] = WeakKeyDictionary()

    def write_arrays(self, name: str, arrays: Arrays) -> FileReference:
        file, chunks = encode_output(self.build_id, name, arrays)
        write_atomically(self.directory / file.name, chunks, sync=False)
        return file

    def read_arrays(self, file: FileReference) -> Arrays:
        return map_arrays(self.directory / file.name)

    read_arrays_once = read_arrays

    def download_files(self, files: Sequence[FileReference]) -> Path:
        return self.directory

    def read_rows(self, table: RowFiles, row_counts: Integers, rows: Integers) -> RowRanges:
        if (tables := self._tables.get(table)) is None:
            tables = self._tables[table] = describe_tables([self._map_rows(file.name) for file in table.files])
        return locate_rows([tables], row_counts, rows)

    def cache_rows(self, table: RowFiles, row_count: int, fetch_rows: RowFetcher) -> RowFetcher:
        return fetch_rows

    def delete_files(self, files: Sequence[FileReference]) -> None:
        self._tables.clear()
        self._map_rows.cache_clear()
        for file in files:
            (self.directory / file.name).unlink(missing_ok=True)


class LocalExecutor:
    def __init__(self, store: LocalStore, thread_count: int, on_progress: StageCallback | None = None) -> None:
        self.store = store
        self.thread_count = thread_count
        self._on_progress: StageCallback = on_progress or (lambda *_: None)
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

        results: list[Result] = []
        self._on_progress(name, 0, task_count)
        with threadpool_limits(1), ThreadPoolExecutor(self.thread_count, thread_name_prefix=name) as pool:
            for result in pool.map(run_task, range(task_count)):
                results.append(result)
                self._on_progress(name, len(results), task_count)
        return results
