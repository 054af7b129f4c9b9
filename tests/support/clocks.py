"""A wrong wall clock."""

import time

from coengage.log.tail import commit_times


def shift_clock(monkeypatch, seconds):
    """Make this process's clock wrong since its start. The storage nodes are other processes."""
    read_time, read_time_ns = time.time, time.time_ns
    monkeypatch.setattr(time, "time", lambda: read_time() + seconds)
    monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() + seconds * 10**9)
    monkeypatch.setattr(commit_times, "_CLOCK_OFFSET", time.time() - time.monotonic())
