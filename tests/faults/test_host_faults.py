"""Partitions, wrong clocks and disk replacements on a cluster whose nodes have their own networks, clocks and disks."""

import multiprocessing
import subprocess
from concurrent.futures import ProcessPoolExecutor

import pytest
import uvloop

from tests.faults.campaign import create_isolated_deployment
from tests.faults.cluster_faults import replace_disks_in_turn
from tests.faults.history import read_history
from tests.faults.host_faults import partition_node, shift_clock
from tests.faults.scenario import SHARED_MACHINE_STALL_SECONDS, Step, run_scenario
from tests.faults.verdicts import check_history, list_failures

NODE_COUNTS = {"storage": 3, "servers": 3, "controllers": 1, "workers": 1}


def record_history(directory):
    deployment = create_isolated_deployment(directory, "flag", NODE_COUNTS)
    nodes = {node.name: node for node in deployment.nodes}
    clock_faults = [(shift_clock, nodes[name]) for name in ("storage-1", "server-1", "controller-0")]
    steps = [
        Step([(partition_node, nodes["storage-0"]), (partition_node, nodes["server-0"])], 7, during_switch=True),
        Step(clock_faults, 4, during_switch=True),
        Step([(replace_disks_in_turn, nodes["storage-2"])], 0),
    ]
    uvloop.run(
        run_scenario(
            deployment, steps, directory / "history.jsonl.gz", seed=0, max_stall_seconds=SHARED_MACHINE_STALL_SECONDS
        )
    )


def test_guarantees_hold_under_host_faults(tmp_path):
    if subprocess.run(["unshare", "--mount", "--net", "nft", "add", "table", "probe"], capture_output=True).returncode:
        pytest.skip("needs root with network namespaces and nftables")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:  # Its namespaces end with the process.
        pool.submit(record_history, tmp_path).result()
    history = read_history(tmp_path / "history.jsonl.gz")
    # Each step affects several nodes, and none takes a whole shard down.
    assert list_failures(history, check_history(history), ["failover", "shard_isolation"]) == []
