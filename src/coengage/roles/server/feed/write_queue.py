"""Runs the writes of one live state, one at a time. See journal/decisions/live/changed-words.md."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future

_Queue = deque[tuple[Callable[[], None], Future[None]]]


class WriteQueue:
    """A thread runs all queued writes, without waiting for the event loop between them.

    The log's writes alternate with the others, because a late log makes the server late for all its subscribers.
    A write with `is_inline` runs on the event loop if no other is queued or running.
    """

    def __init__(self, get_executor: Callable[[], Executor | None]) -> None:
        """If `get_executor` returns None, writes use the event loop's default executor."""
        self._get_executor = get_executor
        self._log_writes: _Queue = deque()
        self._frame_writes: _Queue = deque()
        self._queues = [self._log_writes, self._frame_writes]  # The first has the next turn.
        self._is_running, self._state_lock, self._snapshot_lock = False, threading.Lock(), asyncio.Lock()

    async def write_log(self, function: Callable[[], None], is_inline: bool = False) -> None:
        """Call `function` after the log's earlier writes, even if this is cancelled."""
        if future := self._submit_write(self._log_writes, function, is_inline):
            await asyncio.shield(future)

    async def write_frame(self, function: Callable[[], None], is_inline: bool = False) -> None:
        """A call that is cancelled before its turn doesn't happen."""
        if future := self._submit_write(self._frame_writes, function, is_inline):
            await future

    async def write_snapshot(self, function: Callable[[], None], is_inline: bool = False) -> None:
        """Like `write_frame`, but frames wait for at most one of these calls."""
        async with self._snapshot_lock:
            await self.write_frame(function, is_inline)

    def _submit_write(
        self, queue: _Queue, function: Callable[[], None], is_inline: bool
    ) -> asyncio.Future[None] | None:
        if is_inline and not self._is_running:
            function()
            return None
        future = Future[None]()
        with self._state_lock:
            queue.append((function, future))
            was_running, self._is_running = self._is_running, True
        if not was_running:
            self._start_thread(asyncio.get_running_loop())
        return asyncio.wrap_future(future)

    def _start_thread(self, loop: asyncio.AbstractEventLoop) -> None:
        """Only the event loop calls this, because a new thread inherits the caller's niceness."""
        executor = self._get_executor()
        loop.run_in_executor(executor, self._run_writes, loop, executor)

    def _run_writes(self, loop: asyncio.AbstractEventLoop, executor: Executor | None) -> None:
        while executor is self._get_executor():
            with self._state_lock:
                if not any(self._queues):
                    self._is_running = False
                    return
                if self._queues[0]:
                    self._queues.reverse()
                function, future = self._queues[1].popleft()
            if future.set_running_or_notify_cancel():
                try:
                    function()
                except Exception as error:
                    future.set_exception(error)
                else:
                    future.set_result(None)
        loop.call_soon_threadsafe(self._start_thread, loop)
