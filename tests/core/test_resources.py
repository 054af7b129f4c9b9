import os

import psutil
import pytest

from coengage.core.resources import read_core_count, read_memory_limit

V2_FILES = {
    "a/cpu.max": "250000 100000",
    "a/b/cpu.max": "max 100000",
    "a/memory.max": 1000,
    "a/b/memory.max": "max",
}
V1_CONTAINER_FILES = {
    "cpu,cpuacct/cpu.cfs_quota_us": 250000,
    "cpu,cpuacct/cpu.cfs_period_us": 100000,
    "cpu,cpuacct/a/cpu.cfs_quota_us": -1,
    "cpu,cpuacct/a/cpu.cfs_period_us": 100000,
    "memory/memory.limit_in_bytes": 1000,
}


@pytest.fixture(autouse=True)
def set_affinity(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))


@pytest.mark.parametrize(
    ("membership", "files"), [("0::/a/b", V2_FILES), ("5:cpu,cpuacct:/a/b\n4:memory:/a/b\n0::/", V1_CONTAINER_FILES)]
)
def test_limits_of_an_ancestor_apply(tmp_path, membership, files):
    contents = {"proc/self/cgroup": membership} | {f"sys/fs/cgroup/{name}": value for name, value in files.items()}
    for name, value in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{value}\n")
    assert (read_core_count(tmp_path), read_memory_limit(tmp_path)) == (3, 1000)


def test_without_cgroups_the_machine_is_the_limit(tmp_path):
    assert (read_core_count(tmp_path), read_memory_limit(tmp_path)) == (8, psutil.virtual_memory().total)
