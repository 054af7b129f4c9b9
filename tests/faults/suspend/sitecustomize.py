"""Makes a node's `time.monotonic` omit the seconds of `host_faults.suspend_node`, as after a system suspend."""

import mmap
import os
import time
from pathlib import Path

with Path(os.environ["SUSPENDED_SECONDS_FILE"]).open("r+b") as _file:
    _suspended_seconds = memoryview(mmap.mmap(_file.fileno(), 0)).cast("d")
_read_system_time = time.monotonic


def _read_monotonic_time():
    while True:
        offset, now = _suspended_seconds[0], _read_system_time()
        if offset == _suspended_seconds[0]:  # No suspend was between the two reads.
            return now - offset


time.monotonic = staticmethod(_read_monotonic_time)  # Like a built-in function, it must not bind as a method.
