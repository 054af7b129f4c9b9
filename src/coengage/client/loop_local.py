"""State that belongs to one event loop, so that a forked process or a second `asyncio.run` has its own."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

Value = TypeVar("Value")


class LoopLocal(Generic[Value]):
    def __init__(self, create_value: Callable[[], Value], release_value: Callable[[Value], None] | None = None) -> None:
        """`release_value` receives the value of a loop that has been closed."""
        self._create_value, self._release_value = create_value, release_value
        self._values: dict[asyncio.AbstractEventLoop, Value] = {}

    def get_value(self) -> Value:
        if (loop := asyncio.get_running_loop()) not in self._values:
            self.release_closed_loops()
            self._values[loop] = self._create_value()
        return self._values[loop]

    def release_closed_loops(self) -> None:
        for loop in list(self._values):
            if loop.is_closed() and (value := self._values.pop(loop, None)) and self._release_value:
                self._release_value(value)
