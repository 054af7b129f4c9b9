"""Runs the checks and tests of clients/go, with a cluster for those of cluster_test.go."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import httpx
import pytest

from coengage import Client
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("go"), reason="Go is not installed")


def run_go(*arguments, **variables):
    environment = os.environ | {"GOPROXY": "off", "GOFLAGS": "-buildvcs=false"} | variables
    directory = Path(__file__).parents[2] / "clients/go"
    result = subprocess.run(arguments, cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_source_is_formatted_and_passes_vet(tmp_path):
    assert run_go("gofmt", "-l", ".") == run_go("go", "vet", ".", GOCACHE=str(tmp_path)) == ""


def test_go_tests_pass_on_a_cluster_also_with_a_paused_server(tmp_path):
    items = [{"item_id": f"{group}/{number}", "number": number} for group in range(40) for number in range(6)]
    events = [
        {"user_id": f"{group}/{user} é", "item_id": f"{group}/{number}"}
        for group in range(40)
        for user in range(6)
        for number in {*range(6)} - {user}
    ]
    config = {"ranking": {"tune": False}}
    with LocalCluster(tmp_path, config, shards=2, replicas=2, storage_nodes=1, workers=1) as cluster:
        with Client(cluster.endpoints, timeout=600) as client:
            client.upsert_items(items)
            client.send_events(events, backfill=True)
            client.build()

        def is_serving(url):
            target = f"{url}/v1/similar-items?item_id=0/0&filter=number:1"
            return httpx.get(f"{url}/readyz", timeout=60).is_success and httpx.get(target, timeout=60).is_success

        wait_until(lambda: all(map(is_serving, cluster.endpoints)), "all servers", 600)
        command = "go", "test", "-count=1", "-v"
        variables = {"COENGAGE_TEST_ENDPOINTS": " ".join(cluster.endpoints), "GOCACHE": str(tmp_path / "go")}
        output = run_go(*command, **variables)
        assert "PASS: TestClusterSlotsAreLearned" in output and "SKIP" not in output
        cluster.signal_node("server-1", signal.SIGSTOP)
        try:
            assert "PASS: TestCluster" in run_go(*command, "-run=TestClusterAnswersEachCall", **variables)
        finally:
            cluster.signal_node("server-1", signal.SIGCONT)
