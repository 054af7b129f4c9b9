"""The highest version that a client has seen, in memory that forked processes share."""

import mmap

_SLOT_COUNT = 31


class SharedVersion:
    """It has no lock, because a killed process would keep that.

    Instead, consecutive versions have different slots, so a process that records one late overwrites no newer one.
    """

    def __init__(self) -> None:
        self._slots = memoryview(mmap.mmap(-1, 8 * _SLOT_COUNT)).cast("q")

    def get_version(self) -> int:
        """Return 0 if none was recorded."""
        return max(self._slots)

    def record_version(self, version: int) -> None:
        if version > self._slots[index := version % _SLOT_COUNT]:
            self._slots[index] = version
