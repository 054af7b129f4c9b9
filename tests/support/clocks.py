"""A wrong wall clock."""

import time


def shift_clock(monkeypatch, seconds):
    """Make this process's clock wrong since its start. The storage nodes are other processes."""
    read_time, read_time_ns = time.time, time.time_ns
    monkeypatch.setattr(time, "time", lambda: read_time() + seconds)
    monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() + seconds * 10**9)


def emulate_suspend(monkeypatch, seconds):
    """Advance this process's clocks as a system suspend does: all but `time.monotonic`."""
    shift_clock(monkeypatch, seconds)
    read_time = time.clock_gettime
    monkeypatch.setattr(
        time, "clock_gettime", lambda clock: read_time(clock) + seconds * (clock == time.CLOCK_BOOTTIME)
    )
