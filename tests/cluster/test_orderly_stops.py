"""A node that stops on request has not crashed, even if etcd has stopped before it."""

import asyncio

from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.etcd.client import Put
from coengage.etcd.membership import KNOWN_NODES_PREFIX, list_nodes
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until_async


async def test_only_a_killed_process_counts_as_a_crash(etcd, etcd_config, tmp_path):
    crash_counts = {}  # By start time.

    async def find_new_registration():
        return next((node for node in await list_nodes(etcd, "worker") if node.started_at not in crash_counts), None)

    with reserve_ports() as port:
        settings = {"name": "worker-0", "port": port, "data_directory": tmp_path / "data", "threads": 1}
        worker = NodeProcess("worker", override_config(etcd_config, node=settings), tmp_path)
        for is_orderly in True, False, False:
            worker.start()
            try:
                node = await wait_until_async(find_new_registration, "the worker's registration")
                crash_counts[node.started_at] = node.crash_count
                if is_orderly:
                    item = await etcd.get(KNOWN_NODES_PREFIX + node.name)
                    worker.request_stop()
                    assert await asyncio.to_thread(worker.process.wait, 120) == 0
                    await etcd.txn([], [Put(item.key, item.value)])  # As if etcd had not answered.
            finally:
                worker.kill()
    assert list(crash_counts.values()) == [0, 0, 1]
