"""Fixtures for one real etcd member."""

import asyncio
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from coengage.config import parse_config
from coengage.etcd.client import Delete, EtcdClient
from coengage.etcd.cluster_creation import propose_cluster
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_process import ETCD_ENVIRONMENT, StartMode, create_etcd_arguments
from tests.support.ports import reserve_ports


def run_coroutine(coroutine):
    """Run `coroutine` to completion, also when the calling thread has an event loop."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


@pytest.fixture(scope="session")
def session_etcd_config(tmp_path_factory):
    with reserve_ports() as port:
        node = {"port": port, "data_directory": tmp_path_factory.mktemp("etcd")}
        cluster = {"storage_nodes": [f"127.0.0.1:{port}"]}
        config = parse_config({"cluster": cluster, "node": node})
        arguments = create_etcd_arguments(config, StartMode(is_new_cluster=True))
        with subprocess.Popen([find_etcd(config), *arguments], env=ETCD_ENVIRONMENT) as process:
            yield parse_config({"cluster": cluster})
            process.kill()


@pytest.fixture
def etcd_config(session_etcd_config):
    async def recreate_cluster():
        async with EtcdClient(session_etcd_config, session_etcd_config.cluster.storage_nodes) as client:
            await client.get("/", timeout=60)
            await client.txn([], [Delete("\0", end="\0")])
            await propose_cluster(client, session_etcd_config, "")

    run_coroutine(recreate_cluster())
    return session_etcd_config


@pytest.fixture
async def etcd(etcd_config):
    async with EtcdClient(etcd_config) as client:
        yield client
