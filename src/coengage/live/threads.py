"""The threads on which a live state's kernels run. The kernels release the GIL."""

import functools
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait

MAX_THREAD_COUNT = 8
_MIN_ROWS_PER_THREAD = 2000  # About 1 ms of work, so that waking a thread costs under a tenth.


@functools.cache
def _get_executor(niceness: int) -> ThreadPoolExecutor:
    """Threads inherit the niceness of the caller that starts them, so each `niceness` has its own."""
    return ThreadPoolExecutor(4 * MAX_THREAD_COUNT, f"live-writer-{niceness}")  # Two stages of two versions overlap.


def count_threads(row_count: int, max_count: int) -> int:
    return max(min(row_count // _MIN_ROWS_PER_THREAD, max_count, MAX_THREAD_COUNT), 1)


def run_in_parallel(calls: Sequence[Callable[[], object]]) -> None:
    """Run the first call in this thread. Return or raise only once all calls have ended."""
    futures = [_get_executor(os.nice(0)).submit(call) for call in calls[1:]]
    try:
        calls[0]()
    finally:
        wait(futures)
    for future in futures:
        future.result()
