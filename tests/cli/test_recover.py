"""`coengage recover`, with nodes that no supervisor restarts."""

import json
import shutil

import aiohttp
import pytest

from coengage import AsyncClient
from coengage.core.errors import UnavailableError
from coengage.log.metadata.catalog import read_catalog
from coengage.roles.storage.etcd_disk import EtcdDisk
from tests.faults.deployment import Deployment
from tests.faults.process_faults import erase_disk, kill_node, restore_snapshot, save_snapshot
from tests.faults.scenario import wait_for_recovery
from tests.faults.workload import create_session
from tests.support.cluster import run_cli
from tests.support.event_log import open_log
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until, wait_until_async

NODE_COUNTS = {"storage": 3, "servers": 2, "controllers": 1, "workers": 1}


def create_events(prefix):
    return [{"user_id": f"{prefix}-{user}", "item_id": f"item-{item}"} for user in range(5) for item in range(4)]


async def test_cluster_names_the_awaited_node_and_continues_above_its_versions(tmp_path):
    def recover_without(name):
        return run_cli("recover", "--without", name, "--url", url, "--api-key", deployment.api_key)

    async def do_refusals_name_the_node():
        requests = (
            ("POST", "/v1/events", create_events("refused")),
            ("GET", "/v1/status", None),
            ("GET", "/v1/recommendations?user_id=old-0", None),
        )
        try:
            for method, path, body in requests:
                async with session.request(
                    method, url + path, json=body, timeout=aiohttp.ClientTimeout(60)
                ) as response:
                    if response.status != 503 or "--without storage-0`" not in (await response.json())["detail"]:
                        return False
        except aiohttp.ClientError:
            return False
        return True

    with reserve_ports() as port:
        deployment = Deployment(tmp_path, {name: ["127.0.0.1"] * count for name, count in NODE_COUNTS.items()}, port)
        url, (absent_node, old_node, lagging_node) = deployment.endpoints[0], deployment.get_nodes("storage")
        async with (
            deployment.run_nodes(),
            create_session(deployment.api_key) as session,
            AsyncClient(deployment.endpoints, api_key=deployment.api_key, timeout=120) as client,
        ):
            await wait_for_recovery(deployment)
            await client.send_events(create_events("old"))
            await client.build()
            await save_snapshot(old_node, None)
            await save_snapshot(lagging_node, None)
            await wait_for_recovery(deployment)
            assert "have a quorum" in recover_without("storage-0").stderr
            await client.send_events(create_events("lost"))
            lost_version = (await client.build())["version"]
            async with kill_node(absent_node, None):
                async with restore_snapshot(old_node, None), restore_snapshot(lagging_node, None):
                    pass
                await wait_until_async(do_refusals_name_the_node, "refusals that name storage-0", 120)
                assert "storage-1 answers and has its data" in recover_without("storage-1").stderr
                assert "none of the storage nodes" in recover_without("server-0").stderr
                assert "are lost" in recover_without("storage-0").stdout
                await client.send_events(create_events("new")[:7])
                version = await client.build()
                assert version["version"] > lost_version + 1 and version["event_count"] == 20 + 7
            await wait_for_recovery(deployment)
            async with erase_disk(old_node, None):
                assert (await client.build())["event_count"] == 20 + 7
            assert deployment.restarted_names == []


async def test_one_node_with_data_continues_after_the_operator_gives_up_two_empty_ones(storage_cluster):
    cluster = storage_cluster
    config_path = next(cluster.get_data_directory(0).parent.rglob("storage-0.toml"))
    async with open_log(cluster.config) as log:
        await log.append_events(10)
        expected_rows = log.get_expected_rows()
        await log.append_events(10)
        lost_name = (await read_catalog(log.etcd)).segments[-1].name
        for index in (1, 2):
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
        (cluster.get_data_directory(0) / "files" / lost_name).unlink(missing_ok=True)
        arguments = "recover", "--config", config_path, "--json", "--without", "storage-1"
        assert "needs 2 running storage nodes" in run_cli(*arguments, "--without", "storage-2").stderr
        for index in (1, 2):
            cluster.start_node(index)
        for index in (1, 2):
            cluster.wait_for_outage(index, "--without storage-1 --without storage-2")
        assert "also waits for storage-2" in run_cli(*arguments).stderr
        result = run_cli(*arguments, "--without", log.addresses[2])
        assert json.loads(result.stdout)["without"] == ["storage-1", log.addresses[2]]
        cluster.wait_until_ready()
        with pytest.raises(UnavailableError, match="must restart"):
            await log.etcd.put("/key", b"")
    async with open_log(cluster.config) as log:
        assert await log.etcd.get("/key") is None
        assert await log.read_all_rows() == expected_rows


def test_empty_node_accepts_the_name_of_an_absent_node(storage_cluster):
    cluster = storage_cluster
    config_path = next(cluster.get_data_directory(1).parent.rglob("storage-1.toml"))
    wait_until(lambda: EtcdDisk(cluster.nodes[1].config).get_node_name(2) == "storage-2", "the name of storage-2", 90)
    for index in range(3):
        cluster.kill_node(index)
    shutil.rmtree(cluster.get_data_directory(0))
    for index in (0, 1):
        cluster.start_node(index)
    for index in (0, 1):
        cluster.wait_for_outage(index, "waiting for")
    result = run_cli("recover", "--config", config_path, "--without", "storage-0", "--without", "storage-2")
    assert result.returncode == 0, result.stderr
    cluster.start_node(2)
    cluster.wait_until_ready()
