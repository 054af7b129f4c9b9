"""A server's own processes only load the serving kernels, because compiling them would retain the compiler's memory."""

import os
import subprocess
import sys

import pytest

from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from coengage.roles.server import kernel_compiler
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import generate_group_events


def measure_private_bytes(directory):
    with (
        LocalCluster(
            directory, {"ranking": {"tune": False}}, shards=1, replicas=1, storage_nodes=1, workers=1
        ) as cluster,
        Client(cluster.endpoints, timeout=1200) as client,
    ):
        client.send_events(generate_group_events(0))
        client.build()
        assert client.recommend("user-0-0-0").items
        infos = [process.memory_info() for process in list_processes(cluster.get_node("server-0"))]
        return sum(info.rss - info.shared for info in infos)


def test_cold_kernel_cache_does_not_enlarge_a_server(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "kernels"))
    cold_bytes, warm_bytes = (measure_private_bytes(tmp_path / name) for name in ("cold", "warm"))
    assert cold_bytes < warm_bytes + (200 << 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="memory4-2: each process compiles an unwritable cache")
def test_compiler_also_runs_with_an_unwritable_cache():
    script = f"import {kernel_compiler.__name__} as compiler; print(compiler.can_fill_kernel_cache())"
    environment = os.environ | {"NUMBA_CACHE_DIR": f"{os.devnull}/kernels"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment) == b"True\n"


def test_compiler_exits_with_its_parent(tmp_path):
    command = [sys.executable, "-m", kernel_compiler.__name__]
    result = subprocess.run(
        command, input=b"", capture_output=True, env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    )
    assert (result.returncode, result.stderr) == (1, b"")
    assert not list(tmp_path.rglob("*.rank_requests-*.nbi"))
