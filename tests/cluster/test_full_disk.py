import asyncio
import shutil
import signal

import psutil
import pytest

from coengage.config import load_config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage import etcd_disk
from coengage.roles.storage.node import run_node
from tests.support.child_processes import find_child
from tests.support.cluster_storage import StorageCluster


async def test_member_keeps_its_data_after_a_crash_on_a_full_disk(tmp_path, monkeypatch):
    with StorageCluster(tmp_path) as cluster:
        cluster.kill_node(0)
        config = load_config(next(tmp_path.rglob("storage-0.toml")))
        async with EtcdClient(config, [config.node.address]) as own_member:

            async def read_member_id(timeout=60):
                return (await own_member.call("maintenance/status", {}, timeout=timeout))["header"]["member_id"]

            async with asyncio.TaskGroup() as tasks:
                member_task = tasks.create_task(run_node(config))
                member_id = await read_member_id()
                with monkeypatch.context() as patch:
                    patch.setattr(etcd_disk, "MIN_FREE_BYTES", shutil.disk_usage(tmp_path).total)
                    process = find_child(psutil.Process(), str(etcd_disk.EtcdDisk(config).directory))
                    process.send_signal(signal.SIGABRT)
                    await asyncio.sleep(1)
                    with pytest.raises(UnavailableError):
                        await read_member_id(timeout=3)
                assert await read_member_id() == member_id
                member_task.cancel()
