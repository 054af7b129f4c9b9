"""The CPU time of 200 random reads from the shared bitmap of blocked items, for 2.2B items."""

import os
import time
from pathlib import Path

import numba
import numpy as np

from coengage.jit.memory import HUGE_PAGE_SIZE, allocate_huge_pages, map_aligned_file

SIZE, REQUEST_COUNT = 132 * HUGE_PAGE_SIZE, 5000


@numba.njit
def count_bits(bitmap, keys):
    count = 0
    for key in keys:
        count += bitmap[key >> 3] >> (key & 7) & 1
        if count:
            break
    return count


count_bits(np.zeros(1, np.uint8), np.zeros(1, np.uint32))
for has_huge_pages in [False, True] * 3:
    os.ftruncate(descriptor := os.memfd_create("bitmap"), SIZE)
    bitmap, durations = map_aligned_file(Path(f"/proc/self/fd/{descriptor}"), writable=True), []
    if has_huge_pages:
        allocate_huge_pages(bitmap)
    for seed in range(3):
        keys = np.random.default_rng(seed).integers(8 * SIZE, size=200 * REQUEST_COUNT, dtype=np.uint32)
        start_time = time.thread_time()
        count_bits(bitmap, keys)
        durations.append(round(1e6 * (time.thread_time() - start_time) / REQUEST_COUNT, 1))
    print(f"{has_huge_pages=}: microseconds per request, in three steps of {REQUEST_COUNT}: {durations}")
    os.close(descriptor)
