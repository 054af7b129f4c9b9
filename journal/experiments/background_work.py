"""Imitates each kind of work of a version load in turn, beside a running server. See ../publication-latency.md.

Run it on all servers with the same START_TIME (Unix time), while benchmarks.remote_load records the latency.
"""

import mmap
import os
import sys
import tempfile
import threading
import time

import numpy as np

BLOCK_SIZE = 8 << 20
BLOCK_COUNT = 320
blocks, files = [], []


def use_cpu(policy):
    os.sched_setscheduler(0, policy, os.sched_param(0))
    values, deadline = np.ones(1 << 20), time.monotonic() + 10
    while time.monotonic() < deadline:
        values.sum()


def repeat_paced(action, count, seconds):
    start_time = time.monotonic()
    for index in range(count):
        time.sleep(max(start_time + seconds * index / count - time.monotonic(), 0))
        action()


def allocate_block(advice=mmap.MADV_HUGEPAGE):
    blocks.append(mmap.mmap(-1, BLOCK_SIZE, mmap.MAP_PRIVATE))
    blocks[-1].madvise(advice)
    np.frombuffer(blocks[-1], np.uint8)[:: mmap.PAGESIZE] = 1


def free_block():
    blocks.pop().close()


def write_file():
    files.append(tempfile.TemporaryFile())  # noqa: SIM115
    files[-1].write(b"x" * BLOCK_SIZE)
    os.fsync(files[-1].fileno())


STEPS = [  # Name, seconds until the next step, function and arguments.
    ("nothing", 20, time.sleep, 0),
    ("CPU at nice 10", 15, use_cpu, os.SCHED_OTHER),
    ("CPU at SCHED_IDLE", 15, use_cpu, os.SCHED_IDLE),
    ("allocate huge pages", 25, repeat_paced, allocate_block, BLOCK_COUNT, 0),
    ("free and reallocate", 10, repeat_paced, lambda: (free_block(), allocate_block()), 4 * BLOCK_COUNT, 0),
    ("free", 25, repeat_paced, free_block, BLOCK_COUNT, 0),
    ("allocate small pages", 25, repeat_paced, lambda: allocate_block(mmap.MADV_NOHUGEPAGE), BLOCK_COUNT, 0),
    ("free in 40 s", 55, repeat_paced, free_block, BLOCK_COUNT, 40),
    ("allocate in 40 s", 45, repeat_paced, allocate_block, BLOCK_COUNT, 40),
    ("write files at 45 MB/s", 25, repeat_paced, write_file, 107, 20),
    ("delete the files", 20, repeat_paced, lambda: files.pop().close(), 107, 0),
]

if __name__ == "__main__":
    os.nice(10)
    step_time = float(sys.argv[1])
    for name, seconds, function, *arguments in STEPS:
        time.sleep(max(step_time - time.time(), 0))
        thread = threading.Thread(target=function, args=arguments)
        thread.start()
        thread.join()
        print(f"{name}: {time.time() - step_time:.1f} s", flush=True)
        step_time += seconds
