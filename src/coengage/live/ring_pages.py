"""Gives the rings huge pages as they fill. An empty ring takes no memory, and a full one few TLB entries."""

import numpy as np
from numpy.typing import NDArray

from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_huge_pages
from coengage.live.users import PARTITION_COUNT, LiveUsers

_MAX_STEP_SIZE = 16 * HUGE_PAGE_SIZE


class RingPages:
    def __init__(self, users: LiveUsers) -> None:
        parts = np.split(users.memory.values, PARTITION_COUNT)
        self._parts = [part[-part.ctypes.data % HUGE_PAGE_SIZE :] for part in parts]
        self._sizes = np.zeros(PARTITION_COUNT, np.int64)  # Of the parts' starts that have huge pages.

    def allocate_pages(self, ends: NDArray[np.int64]) -> None:
        """`ends` are the rings' allocated bytes."""
        for partition in np.flatnonzero(ends > np.maximum(self._sizes - HUGE_PAGE_SIZE, HUGE_PAGE_SIZE // 2)).tolist():
            part, start, end = self._parts[partition], self._sizes[partition], ends[partition]
            end = min(end + min(end // 4, _MAX_STEP_SIZE) + 2 * HUGE_PAGE_SIZE, len(part))
            if (end := end - end % HUGE_PAGE_SIZE) > start:
                allocate_huge_pages(part[start:end])
                self._sizes[partition] = end
