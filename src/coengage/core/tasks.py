"""Starting, awaiting and cancelling asyncio tasks."""

import asyncio
import contextlib
from typing import Any


async def cancel_tasks(*tasks: asyncio.Task[Any] | None) -> None:
    """Cancel the tasks that are not None, and wait until they have ended."""
    if cancelled_tasks := [task for task in tasks if task and task.cancel()]:
        await asyncio.wait(cancelled_tasks)


async def wait_for_event(event: asyncio.Event, timeout: float) -> None:
    """Return when `event` is set, or after `timeout` seconds."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await event.wait()
