"""Background tasks that nothing awaits."""

import asyncio
from collections.abc import Coroutine
from typing import Any

_running_tasks: set[asyncio.Task[None]] = set()  # The event loop keeps only weak references.


def start_task(coroutine: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_running_tasks.discard)
