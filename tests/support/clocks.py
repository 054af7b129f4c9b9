"""A wrong wall clock, and an event loop with a virtual clock."""

import asyncio
import functools
import selectors
import time

from coengage.core.clock import read_clock
from coengage.transport.cluster_clock import ClusterClock, ClusterTime


class _SkippingSelector(selectors.DefaultSelector):
    """Adds each timeout to `now` instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        events = super().select(None if timeout is None else 0)
        if timeout and not events:
            self.now += timeout
        return events


class _VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._clock = _SkippingSelector()
        super().__init__(self._clock)

    def time(self):
        return self._clock.now

    def run_in_executor(self, _executor, function, *arguments):
        """Call `function` in the loop's thread, so that it takes no virtual time."""

        async def call_function():
            return function(*arguments)

        return self.create_task(call_function())


def use_virtual_time(test):
    """Run the coroutine function `test` on a loop whose time advances only, and at once, when all tasks are waiting."""

    @functools.wraps(test)
    def run_test(**fixtures):
        with asyncio.Runner(loop_factory=_VirtualTimeLoop) as runner:
            runner.run(test(**fixtures))

    return run_test


def shift_clock(monkeypatch, seconds):
    """Make this process's clock wrong since its start. The storage nodes are other processes."""
    read_time, read_time_ns = time.time, time.time_ns
    monkeypatch.setattr(time, "time", lambda: read_time() + seconds)
    monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() + seconds * 10**9)


def remove_clock_error(monkeypatch):
    """Give each ClusterClock of this process equal bounds, however slow its round trips are."""
    offset = time.time() - read_clock()
    monkeypatch.setattr(ClusterClock, "convert_time", lambda _, now: ClusterTime(*3 * [int(1000 * (now + offset))]))


def emulate_suspend(monkeypatch, seconds):
    """Advance this process's clocks as a system suspend does: all but `time.monotonic`."""
    shift_clock(monkeypatch, seconds)
    read_time = time.clock_gettime
    monkeypatch.setattr(
        time, "clock_gettime", lambda clock: read_time(clock) + seconds * (clock == time.CLOCK_BOOTTIME)
    )
