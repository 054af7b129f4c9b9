"""Starting, awaiting, serializing and cancelling asyncio tasks."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakValueDictionary

Argument = TypeVar("Argument")
Result = TypeVar("Result")

_running_tasks: set[asyncio.Task[None]] = set()  # The event loop keeps only weak references.
_path_locks: WeakValueDictionary[Path, asyncio.Lock] = WeakValueDictionary()


def start_task(coroutine: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_running_tasks.discard)


def get_path_lock(path: Path) -> asyncio.Lock:
    """Return the lock that this process's tasks share for `path`, so that they don't download it twice."""
    return _path_locks.setdefault(path, asyncio.Lock())


async def cancel_tasks(*tasks: asyncio.Task[Any] | None) -> None:
    """Cancel the tasks that are not None, and wait until they have ended."""
    if cancelled_tasks := [task for task in tasks if task and task.cancel()]:
        await asyncio.wait(cancelled_tasks)


async def run_isolated(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run `coroutine` in its own task. A loop that retries a failed attempt must run each attempt through this.

    A TaskGroup whose child fails cancels the task that runs it. It then discards a concurrent cancellation, and
    before Python 3.13 leaves `Task.cancelling()` incremented, so that an enclosing timeout raises CancelledError.
    """
    task = asyncio.create_task(coroutine)
    try:
        await asyncio.wait([task])
    finally:
        await cancel_tasks(task)
    return task.result()


async def run_to_completion(coroutine: Coroutine[Any, Any, None]) -> None:
    """Defer a cancellation until `coroutine` has ended."""
    task = asyncio.create_task(coroutine)
    try:
        await asyncio.shield(task)
    finally:
        await asyncio.wait([task])


async def wait_for_event(event: asyncio.Event, timeout: float) -> None:
    """Return when `event` is set, or after `timeout` seconds."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await event.wait()


@contextlib.asynccontextmanager
async def create_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """Yield a TaskGroup that raises its first error instead of an ExceptionGroup."""
    try:
        async with asyncio.TaskGroup() as group:
            yield group
    except ExceptionGroup as errors:
        first_error = errors.exceptions[0]
    else:
        return
    raise first_error  # Inside `except`, its context would contain itself, and Dask could not pickle it.


async def map_concurrently(
    function: Callable[[Argument], Awaitable[Result]], arguments: Sequence[Argument], limit: int
) -> list[Result]:
    semaphore = asyncio.Semaphore(limit)

    async def call_function(argument: Argument) -> Result:
        async with semaphore:
            return await function(argument)

    async def collect_results() -> list[Result]:
        async with create_task_group() as group:
            tasks = [group.create_task(call_function(argument)) for argument in arguments]
        return [task.result() for task in tasks]

    return await run_isolated(collect_results())
