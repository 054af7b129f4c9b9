"""Runs a stage's short tasks in batches, because a controller dispatches only about 170 tasks a second."""

from collections.abc import Callable, Sequence
from itertools import chain

from coengage.build.executor import Executor, Inputs, Result, Store
from coengage.build.plan import split_evenly

MIN_BATCH_COUNT, _MAX_BATCH_SIZE = 128, 16


def _run_batch(
    store: Store, stage: tuple[Callable[[Store, Inputs, int], Result], Inputs, Sequence[int]], batch: int
) -> list[Result]:
    task, inputs, starts = stage
    return [task(store, inputs, index) for index in range(starts[batch], starts[batch + 1])]


def run_short_tasks(
    executor: Executor, name: str, task: Callable[[Store, Inputs, int], Result], inputs: Inputs, task_count: int
) -> list[Result]:
    """Like `executor.run_stage`, for tasks that take well under a second."""
    starts = split_evenly(task_count, max(task_count // _MAX_BATCH_SIZE, MIN_BATCH_COUNT)).tolist()
    return list(chain(*executor.run_stage(name, _run_batch, (task, inputs, starts), len(starts) - 1)))
