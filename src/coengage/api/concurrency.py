"""Bounded concurrency for the client's bulk calls."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import TypeVar

Argument = TypeVar("Argument")
Result = TypeVar("Result")


@contextlib.asynccontextmanager
async def create_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """Yield a TaskGroup that raises its first error instead of an ExceptionGroup."""
    try:
        async with asyncio.TaskGroup() as group:
            yield group
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from errors.exceptions[0].__cause__


async def map_concurrently(
    function: Callable[[Argument], Awaitable[Result]], arguments: Sequence[Argument], limit: int
) -> list[Result]:
    semaphore = asyncio.Semaphore(limit)

    async def call_function(argument: Argument) -> Result:
        async with semaphore:
            return await function(argument)

    async with create_task_group() as group:
        tasks = [group.create_task(call_function(argument)) for argument in arguments]
    return [task.result() for task in tasks]
