"""A second `coengage recover` that continues from the node which the first gave up."""

import shutil

from coengage.etcd.client import EtcdClient
from coengage.log.metadata.recovery import request_recovery
from coengage.publication.records import PublicationState
from coengage.publication.store import PUBLICATION_KEY, decode_optional
from coengage.transport.files.client import FileClient


async def recover_without(cluster, names, running_indexes):
    """Return the last version after the recovery."""
    cluster.restart_nodes(running_indexes)
    for index in running_indexes:
        cluster.wait_for_outage(index, f"recover {' '.join(f'--without {name}' for name in names)}`")
    async with FileClient(cluster.config) as files, EtcdClient(cluster.config) as etcd:
        await request_recovery(files, cluster.config.cluster.storage_nodes, names)
        return decode_optional(await etcd.range(PUBLICATION_KEY, timeout=90), PublicationState).last_version


async def test_version_exceeds_those_of_a_recovery_that_no_remaining_node_has_seen(storage_cluster):
    cluster = storage_cluster
    for index in range(3):
        cluster.kill_node(index)
    first_version = await recover_without(cluster, ["storage-0"], [1, 2])
    for index in (1, 2):
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(index))
    second_version = await recover_without(cluster, ["storage-1", "storage-2"], range(3))
    assert first_version + 100_000 < second_version < 2**53
