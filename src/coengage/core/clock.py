"""The clock of every age, lag, lease and write deadline. See journal/decisions/storage/cluster-clock.md."""

import time
from pathlib import Path
from typing import NamedTuple

# On Linux, only CLOCK_BOOTTIME advances during a system suspend. On macOS, CLOCK_MONOTONIC does.
CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_clock() -> float:
    """Return the seconds on a monotonic clock that includes suspends, and that all processes of a machine share."""
    return time.clock_gettime(CLOCK_ID)


def read_boot_id() -> str:
    """Return an ID that all processes with the same `read_clock` share, or "" if the system has none."""
    path = Path("/proc/sys/kernel/random/boot_id")
    return path.read_text() if path.exists() else ""


class SteadyClock(NamedTuple):
    """Unix time that ignores later steps of the system clock. A node creates one instance for all its processes."""

    offset: float

    @staticmethod
    def start() -> "SteadyClock":
        return SteadyClock(time.time() - read_clock())

    def convert_time(self, clock_time: float) -> int:
        """Return the Unix milliseconds of a `read_clock` value."""
        return int(1000 * (self.offset + clock_time))

    def get_time_ms(self) -> int:
        return self.convert_time(read_clock())
