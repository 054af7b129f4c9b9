"""Keeps the operand rows that a worker has fetched, so that a row crosses its link once for all of its tasks.

See journal/decisions/build/row-cache.md.
"""

import threading
from concurrent.futures import Future, wait
from functools import partial
from weakref import WeakKeyDictionary, WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from coengage.build.executor import RowFetcher, RowFiles
from coengage.core.row_ranges import RowRanges

_USABLE_MEMORY_SHARE = 0.8
_ENTRY_SIZE = 8
_LENGTH_BITS = 14  # An entry holds a row's address above its length. The sampling budgets bound that length.
_ABSENT, _REQUESTED = 0, -1


def compute_cache_limit(memory_bytes: float, thread_count: int, task_memory: int) -> int:
    """Return the bytes of operand rows that fit beside a worker's tasks."""
    return max(int(_USABLE_MEMORY_SHARE * memory_bytes - thread_count * task_memory), 0)


class _CachedTable:
    def __init__(self, row_count: int) -> None:
        self.entries = np.zeros(row_count, np.int64)
        self.size = self.entries.nbytes
        self.owners: list[object] = []
        self.fetches: set[Future[None]] = set()  # Those that will replace the _REQUESTED entries.
        self.lock = threading.Lock()

    def add_rows(self, rows: NDArray[np.int64], ranges: RowRanges) -> None:
        is_short = ranges.lengths < 1 << _LENGTH_BITS
        with self.lock:
            self.owners.append(ranges.owner)
            self.size += int(ranges.lengths.sum())
        self.entries[rows] = (ranges.addresses << _LENGTH_BITS | ranges.lengths) * is_short


class RowCache:
    """Rows are added until `limit` bytes, and are freed with the last RowFiles of their table. It is thread-safe."""

    def __init__(self, limit: int = 0) -> None:
        self._limit, self._lock = limit, threading.Lock()
        self._tables: WeakValueDictionary[tuple[str, ...], _CachedTable] = WeakValueDictionary()  # By file names.
        self._readers: WeakKeyDictionary[RowFiles, _CachedTable] = WeakKeyDictionary()

    def wrap_fetcher(self, table: RowFiles, row_count: int, fetch_rows: RowFetcher) -> RowFetcher:
        free_bytes = self._get_free_bytes()
        with self._lock:
            if table not in self._readers:
                names = tuple(file.name for file in table.files)
                if (cached := self._tables.get(names)) is None:
                    if _ENTRY_SIZE * row_count >= free_bytes / 2:
                        return fetch_rows
                    cached = self._tables[names] = _CachedTable(row_count)
                self._readers[table] = cached
            return partial(self._read_rows, self._readers[table], fetch_rows)

    def _get_free_bytes(self) -> int:
        with self._lock:
            return self._limit - sum(table.size for table in self._tables.values())

    def _read_rows(self, table: _CachedTable, fetch_rows: RowFetcher, rows: NDArray[np.int64]) -> RowRanges:
        """Fetch and add the absent rows, wait for those that other tasks fetch, and fetch what is still missing."""
        if self._get_free_bytes() > 0:
            with table.lock:
                absent_rows = rows.compress(table.entries.take(rows) == _ABSENT)
                table.entries[absent_rows] = _REQUESTED
                earlier_fetches = list(table.fetches)
                table.fetches.add(fetch := Future[None]())
            try:
                table.add_rows(absent_rows, fetch_rows(absent_rows))
            except BaseException:
                table.entries[absent_rows] = _ABSENT
                raise
            finally:
                table.fetches.remove(fetch)
                fetch.set_result(None)
            wait(earlier_fetches)
        entries = table.entries.take(rows)
        addresses, lengths = entries >> _LENGTH_BITS, entries & (1 << _LENGTH_BITS) - 1
        missing = np.flatnonzero(entries <= _ABSENT)
        addresses[missing], lengths[missing], owner = fetch_rows(rows.take(missing))
        return RowRanges(addresses, lengths, (table, owner))
