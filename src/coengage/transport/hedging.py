"""Hedged requests: a stalled attempt keeps running while the next one starts."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from coengage.core.errors import UnavailableError

Result = TypeVar("Result")


class PeerError(UnavailableError):
    """One peer failed to answer a request that another peer may be able to answer."""


class Progress:
    """The monotonic time at which an attempt started or last received data."""

    def __init__(self) -> None:
        self.record()

    def record(self) -> None:
        self.updated_at = time.monotonic()

    def finish(self) -> None:
        """Start no further attempt unless this one fails."""
        self.updated_at = math.inf


async def run_hedged(
    attempts: Iterable[Callable[[Progress], Coroutine[Any, Any, Result]]],
    hedge_delay: float,
    combine_errors: Callable[[list[PeerError]], Exception],
) -> Result:
    """Return the first result of `attempts`, or raise `combine_errors(errors)` if all raise PeerError.

    An attempt starts when the previous one has failed or has made no progress for `hedge_delay` seconds.
    """
    remaining = iter(attempts)
    pending: set[asyncio.Task[Result]] = set()
    errors: list[PeerError] = []
    latest_task, progress = None, Progress()
    try:
        while True:
            timeout: float | None
            timeout = hedge_delay - max(time.monotonic() - progress.updated_at, 0)
            if latest_task not in pending or timeout <= 0:
                if attempt := next(remaining, None):
                    progress, timeout = Progress(), hedge_delay
                    pending.add(latest_task := asyncio.create_task(attempt(progress)))
                elif pending:
                    timeout = None
                else:
                    raise combine_errors(errors)
            finished, _ = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            for task in finished:
                pending.remove(task)
                try:
                    return task.result()
                except PeerError as error:
                    errors.append(error)
    finally:
        for task in pending:
            task.cancel()
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
