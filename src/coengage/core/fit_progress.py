"""The progress reports of `Recommender.fit`."""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator

from msgspec import Struct

StageCallback = Callable[[str, int, int], None]  # Takes a stage's name, its finished tasks and all its tasks.
DONE_STAGE, FAILED_STAGE = "done", "failed"


class FitProgress(Struct, frozen=True):
    stage: str
    finished_count: int
    task_count: int
    elapsed_seconds: float


def print_progress(progress: FitProgress) -> None:
    """Rewrite one line on stderr, in a terminal or a Jupyter notebook. There, a rich bar would need ipywidgets."""
    if sys.stderr and (sys.stderr.isatty() or "ipykernel" in sys.modules):
        tasks = f" {progress.finished_count}/{progress.task_count}" if progress.task_count > 1 else ""
        line = f"fit {progress.elapsed_seconds:6.1f} s  {progress.stage}{tasks}"
        end = "\n" if progress.stage in (DONE_STAGE, FAILED_STAGE) else ""
        print(f"\r{line:48}", end=end, file=sys.stderr, flush=True)


@contextlib.contextmanager
def track_progress(on_progress: Callable[[FitProgress], None] | None) -> Iterator[StageCallback]:
    """Yield a callback that threads can share. The last report has the stage DONE_STAGE or FAILED_STAGE."""
    start_time, lock = time.monotonic(), threading.Lock()

    def report_stage(stage: str, finished_count: int, task_count: int) -> None:
        if on_progress:
            with lock:
                on_progress(FitProgress(stage, finished_count, task_count, time.monotonic() - start_time))

    try:
        yield report_stage
    except BaseException:
        report_stage(FAILED_STAGE, 0, 1)
        raise
    report_stage(DONE_STAGE, 1, 1)
