"""A server's own processes only load the serving kernels, because compiling them would retain the compiler's memory."""

import os
import subprocess
import sys

from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from coengage.roles.server.processes import kernel_compiler
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import generate_group_events

COMPILE_SCRIPT = (
    "from coengage.jit.compile import get_declared_types; from coengage.live.changes import take_changes; "
    "take_changes.compile(get_declared_types(take_changes))"
)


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


def run_script(script, **environment):
    return subprocess.check_output([sys.executable, "-c", script], env=os.environ | environment, text=True).split()


def test_server_loads_the_compilers_kernels_if_its_cache_is_unwritable(tmp_path):
    script = f"""
import asyncio, subprocess, sys
from unittest.mock import AsyncMock
from coengage.config import Config
from coengage.jit.compile import get_declared_types
from coengage.live.changes import take_changes
from coengage.roles.server.processes import kernel_compiler
from coengage.roles.server import node
node._run_server = AsyncMock()
asyncio.run(node.run_node(Config(node=dict(data_directory={str(tmp_path)!r})), None))
print(kernel_compiler.can_fill_kernel_cache())
subprocess.run([sys.executable, "-c", {COMPILE_SCRIPT!r}], check=True)
take_changes.compile(get_declared_types(take_changes))
print(len(take_changes.stats.cache_hits))
"""
    assert run_script(script, NUMBA_CACHE_DIR=f"{os.devnull}/kernels") == ["True", "1"]


def test_kernel_of_another_cpu_does_not_count_as_compiled(tmp_path):
    script = (
        "from coengage.retrieval.warmup import take_changes, is_compiled; "
        f"print(is_compiled(take_changes)); {COMPILE_SCRIPT}"
    )
    generic_cpu = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    outputs = [run_script(script, NUMBA_CACHE_DIR=str(tmp_path), **cpu) for cpu in (generic_cpu, {}, {}, generic_cpu)]
    assert outputs == [["False"], ["False"], ["True"], ["True"]]


def test_compiler_exits_with_its_parent(tmp_path):
    command = [sys.executable, "-m", kernel_compiler.__name__]
    result = subprocess.run(
        command, input=b"", capture_output=True, env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    )
    assert (result.returncode, result.stderr) == (1, b"")
    assert not list(tmp_path.rglob("*.rank_requests-*.nbi"))
