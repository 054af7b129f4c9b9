"""Backups during faults, and the graph that a restore of the last one gives."""

import asyncio
import json

from coengage import Client
from tests.faults.checker import GRAPH_FIELDS
from tests.faults.dataset import CONFIGS
from tests.faults.history import Operation
from tests.faults.recorder import read_time
from tests.faults.scenario import inject_sequentially
from tests.support.cluster import LocalCluster, run_cli


async def inject_during_backups(destination, deployment, steps, recorder, generator):
    """Start a backup with each step. Only the last one, which follows all faults, must succeed."""

    def create_backup():
        return run_cli("backup", destination, "--config", deployment.get_nodes("controller")[0].config_path)

    for step in steps:
        injection = inject_sequentially(deployment, [step], recorder, generator)
        await asyncio.gather(injection, asyncio.to_thread(create_backup))
    result = await asyncio.to_thread(create_backup)
    assert result.returncode == 0, result.stderr


def read_restored_status(destination, directory):
    """Restore into a new cluster. Return its first status, with the backup's offset as `log_offset`."""
    verification = run_cli("backup", destination, "--verify", "--json")
    assert verification.returncode == 0, verification.stderr
    with LocalCluster(directory, CONFIGS["flag"], shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        result = run_cli("restore", destination, "--data-directory", cluster.data_directory)
        assert result.returncode == 0, result.stderr
        with Client(cluster.url, timeout=60) as client:
            client.build()
            status = client.get_status() | {"log_offset": json.loads(verification.stdout)["offset"]}
    fields = {name: status[name] for name in GRAPH_FIELDS}
    return Operation("status", "restored", "plain", read_time(), read_time(), result=fields)
