"""A worker with a small `build.task_memory` must not retain the buffers that its tasks have freed."""

import subprocess
import sys

import pytest

SCRIPT = """
import sys, numpy, psutil
from coengage.roles.worker.node import _configure_allocators
_configure_allocators(int(sys.argv[1]) << 20)
initial_bytes = psutil.Process().memory_info().rss
buffers = [numpy.ones(1 << 20, numpy.uint8) for _ in range(128)]
del buffers[:-1]
print((psutil.Process().memory_info().rss - initial_bytes) >> 20)
"""


@pytest.mark.parametrize(("task_mib", "is_retained"), [(64, False), (2048, True)])
def test_freed_buffers_are_retained_only_with_a_large_task_memory(task_mib, is_retained):
    growth_mib = int(subprocess.check_output([sys.executable, "-c", SCRIPT, str(task_mib)]))
    assert (growth_mib > 64) == is_retained
