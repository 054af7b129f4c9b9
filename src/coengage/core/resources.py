"""The cores and memory that this process may use, within its CPU affinity and its cgroups' limits."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import psutil

_ROOT = Path("/")
_MEMORY_LIMIT_NAMES = "memory.max", "memory.limit_in_bytes"  # For cgroup v2 and v1.


def read_core_count(root: Path = _ROOT) -> int:
    """Return the number of usable cores. A fractional quota is rounded up."""
    counts = [len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1]
    for directory in _list_cgroups(root, "cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the quota is "max" or -1.
                quota, period = map(int, " ".join((directory / name).read_text() for name in names).split())
                counts += [math.ceil(quota / period)] if quota > 0 else []
    return min(counts)


def read_machine_memory() -> int:
    return int(psutil.virtual_memory().total)


def read_memory_limit(root: Path = _ROOT) -> int:
    limits = [read_machine_memory()]
    for directory in _list_cgroups(root, "memory"):
        for name in _MEMORY_LIMIT_NAMES:
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the file is missing or holds "max".
                limits.append(int((directory / name).read_text()))
    return min(limits)


def read_private_memory() -> int:
    """Return the resident bytes of this process that belong to no file."""
    memory = psutil.Process().memory_info()
    return int(memory.rss - memory.shared)


def _list_cgroups(root: Path, controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and its ancestors. In a container, only some of them exist."""
    membership_path = root / "proc/self/cgroup"
    for line in membership_path.read_text().splitlines() if membership_path.exists() else ():
        _, controllers, name = line.split(":", 2)  # cgroup v2 has one hierarchy, and lists no controllers.
        if not controllers or controller in controllers.split(","):
            path = PurePosixPath(name.lstrip("/"))
            yield from (root / "sys/fs/cgroup" / controllers / ancestor for ancestor in (path, *path.parents))
