"""A server's main process returns the buffers that its threads have freed."""

import subprocess
import sys

SCRIPT = """
import asyncio, threading
from coengage.core.heap import configure_allocators, trim_heap
configure_allocators()
import numpy as np, psutil, pyarrow as pa

def use_buffers():
    for _ in range(3):
        buffers = [np.ones(1 << 20) for _ in range(4)]
        buffers.append(pa.concat_arrays([pa.array(buffers[0])] * 2))
        barrier.wait()
        del buffers

pa.array(np.ones(1))
barrier, initial_size = threading.Barrier(8), psutil.Process().memory_info().rss
threads = [threading.Thread(target=use_buffers) for _ in range(8)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
asyncio.run(trim_heap())
print(psutil.Process().memory_info().rss - initial_size)
"""


def test_freed_buffers_of_many_threads_are_returned():
    assert int(subprocess.check_output([sys.executable, "-c", SCRIPT])) < 32 << 20
