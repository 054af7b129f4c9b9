import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from coengage.build.executor import RowFiles
from coengage.build.executors.row_cache import RowCache, compute_cache_limit
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.row_gather import copy_rows, select_rows
from coengage.core.rows import Rows

ROWS = [bytes([row]) * (20_000 if row == 99 else row) for row in range(100)]
TABLE = Rows.from_buffers(ROWS)


def create_table(name="rows"):
    return RowFiles([FileReference(name, 1, "0")])


def read_rows(cache, table, rows, fetched_rows, before_fetch=lambda: None):
    def fetch_rows(rows):
        before_fetch()
        fetched_rows.extend(rows.tolist())
        return select_rows(copy_rows(select_rows(TABLE, rows)), np.arange(len(rows)))

    ranges = cache.wrap_fetcher(table, len(ROWS), fetch_rows)(np.array(rows, np.int64))
    assert copy_rows(ranges).to_arrow().to_pylist() == [ROWS[row] for row in rows]


@pytest.mark.parametrize("limit", [0, 2000, 1 << 20])
def test_concurrent_tasks_fetch_each_row_once_if_it_fits(limit):
    generator, cache, fetched_rows = np.random.default_rng(0), RowCache(limit), []
    requests = [np.flatnonzero(generator.random(99) < 0.2).tolist() for _ in range(40)]
    tables = [create_table() for _ in requests]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda table, rows: read_rows(cache, table, rows, fetched_rows), tables, requests))
    request_count = sum(map(len, requests))
    assert len(fetched_rows) in {0: [request_count], 2000: range(100, request_count), 1 << 20: [99]}[limit]


def test_row_that_is_too_long_for_an_entry_is_read_whole():
    read_rows(RowCache(1 << 20), create_table(), [1, 99], [])


def test_rows_of_a_failed_fetch_are_fetched_by_the_task_that_waits():
    def fail_fetch():
        has_started.set()
        is_waiting.wait()
        raise UnavailableError("the attempt's stage has ended")

    cache, table, has_started, is_waiting = RowCache(1 << 20), create_table(), threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        failed_read = pool.submit(read_rows, cache, table, [1, 2], [], fail_fetch)
        has_started.wait()
        read_rows(cache, table, [2, 3], fetched_rows := [], is_waiting.set)
    assert fetched_rows == [3, 2] and isinstance(failed_read.exception(), UnavailableError)


def test_memory_is_freed_with_the_last_reader_of_a_table():
    cache, first_table, second_table, fetched_rows = RowCache(2000), create_table("first"), create_table(), []
    read_rows(cache, first_table, range(60), [])
    for _ in range(2):
        read_rows(cache, second_table, [1], fetched_rows)
    del first_table
    for _ in range(2):
        read_rows(cache, second_table, [2], fetched_rows)
    assert fetched_rows == [1, 1, 2]


def test_cache_gets_only_the_memory_that_tasks_leave():
    limits = [compute_cache_limit(16 << 30, 4, task_memory << 30) for task_memory in (1, 2, 4)]
    assert 12 << 30 > limits[0] > limits[1] > 4 << 30 > limits[2] == 0
