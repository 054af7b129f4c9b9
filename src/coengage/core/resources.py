"""The cores and memory that this process may use, within its CPU affinity and its cgroups' limits."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import psutil

from coengage.core.errors import UnavailableError

_ROOT = Path("/")
_USABLE_SHARE = 0.95
SERVING_MARGIN = 64 << 20  # Stays available for requests, hides and deletions.
LOADING_MARGIN = 2 * SERVING_MARGIN  # So the next version is refused before the served one drops anything.
_PROCESS_BYTES = 1 << 30  # A server's interpreters, kernels and buffers.
# For cgroup v2 and v1: the files of the limit and of the usage, and the prefix of the keys in memory.stat.
_MEMORY_FILES = [("memory.max", "memory.current", ""), ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_")]


class MemoryShortageError(UnavailableError):
    """A server refuses a version that doesn't fit."""


class Memory(NamedTuple):
    total_bytes: int
    available_bytes: int  # Includes the page cache, which the kernel can reclaim.


def read_core_count(root: Path = _ROOT) -> int:
    """Return the number of usable cores. A fractional quota is rounded up."""
    counts = [len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1]
    for directory in _list_cgroups(root, "cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the quota is "max" or -1.
                quota, period = map(int, " ".join((directory / name).read_text() for name in names).split())
                counts += [math.ceil(quota / period)] if quota > 0 else []
    return min(counts)


def read_memory(root: Path = _ROOT) -> Memory:
    machine = psutil.virtual_memory()
    total_bytes, available_bytes = machine.total, machine.available
    for directory in _list_cgroups(root, "memory"):
        for limit_name, usage_name, prefix in _MEMORY_FILES:
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the file is missing or holds "max".
                limit, usage = (int((directory / name).read_text()) for name in (limit_name, usage_name))
                statistics = dict(map(str.split, (directory / "memory.stat").read_text().splitlines()))
                cached = sum(int(statistics.get(prefix + key, 0)) for key in ("active_file", "inactive_file"))
                total_bytes, available_bytes = min(total_bytes, limit), min(available_bytes, limit - usage + cached)
    return Memory(total_bytes, max(available_bytes, 0))


def check_available_memory(size: int, purpose: str) -> None:
    """Raise MemoryShortageError unless a server can take `size` bytes for `purpose`."""
    if size > (available_size := max(read_memory().available_bytes - LOADING_MARGIN, 0)):
        raise MemoryShortageError(
            f"{purpose} needs {size >> 20} MiB of memory, but {available_size >> 20} are available"
            ": lower serving.replicated_memory or raise serving.shards"
        )


def compute_version_memory(total_bytes: float) -> int:
    """Return the bytes that a server with `total_bytes` has for each of two versions, live state included."""
    return max(int(_USABLE_SHARE * total_bytes) - _PROCESS_BYTES, 0) // 2


def _list_cgroups(root: Path, controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and its ancestors. In a container, only some of them exist."""
    membership_path = root / "proc/self/cgroup"
    for line in membership_path.read_text().splitlines() if membership_path.exists() else ():
        _, controllers, name = line.split(":", 2)  # cgroup v2 has one hierarchy, and lists no controllers.
        if not controllers or controller in controllers.split(","):
            path = PurePosixPath(name.lstrip("/"))
            yield from (root / "sys/fs/cgroup" / controllers / ancestor for ancestor in (path, *path.parents))
