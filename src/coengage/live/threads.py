"""The threads on which a live state's kernels run. The kernels release the GIL."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait

MAX_THREAD_COUNT = 8
_MIN_ROWS_PER_THREAD = 2000  # About 1 ms of work, so that waking a thread costs under a tenth.
_executor = ThreadPoolExecutor(4 * MAX_THREAD_COUNT, "live-writer")  # Two stages of two versions may overlap.


def count_threads(row_count: int, max_count: int) -> int:
    return max(min(row_count // _MIN_ROWS_PER_THREAD, max_count, MAX_THREAD_COUNT), 1)


def run_in_parallel(calls: Sequence[Callable[[], object]]) -> None:
    """Run the first call in this thread. Return or raise only once all calls have ended."""
    futures = list(map(_executor.submit, calls[1:]))
    try:
        calls[0]()
    finally:
        wait(futures)
    for future in futures:
        future.result()
