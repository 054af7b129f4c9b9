import asyncio
import shutil
from dataclasses import replace
from unittest import mock

import pytest

from coengage.core.errors import UnavailableError
from coengage.core.files import describe_file
from coengage.etcd.client import Compare
from coengage.publication.store import LEADER_KEY
from coengage.roles.controller.worker_cleanup import WorkerCleanup
from tests.support.publication_cluster import PublicationCluster, cancel_task

CHUNKS = [bytes(1000)]


async def write_file(cluster, name):
    file = replace(describe_file(name, CHUNKS), addresses=(cluster.worker,))
    await cluster.files.put(cluster.worker, file, CHUNKS, sync=False)
    return file


async def list_names(cluster):
    return set(await cluster.files.list_files(cluster.worker))


async def publish_graph(cluster, build_id):
    update = {"export_files": [await write_file(cluster, f"{build_id}/edges")]}
    await cluster.publish_graph(build_id, shard_count=1, edit_manifest=lambda value: value.model_copy(update=update))


@pytest.fixture
async def cluster(etcd_config, etcd, tmp_path, first_port):
    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster:
        cluster.worker, cluster.server = cluster.worker_config.node.address, cluster.start_server("server")
        for build_id in "previous", "current":
            await publish_graph(cluster, build_id)
        yield cluster


async def test_only_the_leader_deletes_and_only_files_that_no_manifest_or_running_build_needs(cluster):
    expected = await list_names(cluster) | {"running/part"}
    for name in "running/part", "interrupted/part", "current/downloaded-copy":
        await write_file(cluster, name)
    deposed = replace(cluster.leadership, leader_condition=Compare(LEADER_KEY, "create_revision", "==", 0))
    await WorkerCleanup(deposed, cluster.files, cluster.loop, 2).delete_unused_files([cluster.worker], ["running"])
    assert len(await list_names(cluster)) == len(expected) + 2
    cleanup = WorkerCleanup(cluster.leadership, cluster.files, cluster.loop, 2)
    await cleanup.delete_unused_files([cluster.worker], ["running"])
    assert await list_names(cluster) == expected


async def test_full_disk_loses_export_files_oldest_first_and_never_serving_files(cluster):
    cleanup, names = WorkerCleanup(cluster.leadership, cluster.files, cluster.loop, 2), await list_names(cluster)
    await cleanup.delete_unused_files([cluster.worker])
    for free_bytes, deleted in (500, set()), (499, {"previous/edges"}), (0, {"current/edges"}), (0, set()):
        await cleanup.evict_export_files({cluster.worker: free_bytes})
        names -= deleted
        assert await list_names(cluster) == names


@pytest.fixture
async def mirrored_workers(cluster):
    """Return a cleanup, and the export files of the current version that each of two mock workers holds."""
    files = [
        replace(describe_file(f"mirrored/{index}", CHUNKS), addresses=addresses)
        for index, addresses in enumerate([("a", "b"), ("b", "a")] * 2)
    ]
    update = {"export_files": files}
    await cluster.publish_graph("mirrored", shard_count=1, edit_manifest=lambda value: value.model_copy(update=update))
    disks = {worker: {file.name for file in files} for worker in "ab"}

    def list_files(worker, **_):
        if worker not in disks:
            raise UnavailableError("timeout")
        return dict.fromkeys(disks[worker], 1)

    client = mock.AsyncMock()
    client.list_files.side_effect = list_files
    client.delete.side_effect = lambda worker, names: disks[worker].difference_update(names)
    return WorkerCleanup(cluster.leadership, client, cluster.loop, 2), disks


@pytest.mark.parametrize("running_ids", [["running"], []])
async def test_export_files_keep_two_copies_until_a_newer_build_exists(cluster, mirrored_workers, running_ids):
    cleanup, disks = mirrored_workers
    await cleanup.delete_unused_files(disks)
    assert list(map(len, disks.values())) == [4, 4]
    if not running_ids:
        await publish_graph(cluster, "newer")
    for _ in range(2):
        await cleanup.delete_unused_files(disks, running_ids)
        assert disks == {"a": {"mirrored/0", "mirrored/2"}, "b": {"mirrored/1", "mirrored/3"}}
    await cleanup.evict_export_files({"a": 0, "b": 2000})
    assert disks == {"a": set(), "b": {"mirrored/1", "mirrored/3"}}


async def test_second_copy_stays_if_the_first_is_gone_or_unreachable(mirrored_workers):
    cleanup, disks = mirrored_workers
    names = disks.pop("a")
    await cleanup.delete_unused_files(["a", "b"], ["running"])
    assert disks == {"b": names}
    disks["a"] = names - {"mirrored/0"}
    await cleanup.delete_unused_files(disks, ["running"])
    assert disks == {"a": {"mirrored/2"}, "b": {"mirrored/0", "mirrored/1", "mirrored/3"}}


@pytest.mark.parametrize(("count", "deleted"), [(1, {"previous/edges"}), (0, {"previous/edges", "current/edges"})])
async def test_only_exportable_versions_keep_export_files(cluster, count, deleted):
    cleanup, names = WorkerCleanup(cluster.leadership, cluster.files, cluster.loop, count), await list_names(cluster)
    await cleanup.delete_unused_files([cluster.worker])
    assert await list_names(cluster) == names - deleted


async def test_export_files_of_the_version_that_a_rollback_restored_are_deleted_last(cluster):
    await cluster.loop.publish_graph(cluster.loop.publication.previous.graph)
    cleanup, names = WorkerCleanup(cluster.leadership, cluster.files, cluster.loop, 2), await list_names(cluster)
    await cleanup.delete_unused_files([cluster.worker])
    await cleanup.evict_export_files({cluster.worker: 0})
    assert await list_names(cluster) == names - {"current/edges"}


async def test_version_without_worker_copies_loads_from_a_server_or_else_counts_as_lost(cluster):
    shutil.rmtree(cluster.directory / "worker" / "current")
    async with asyncio.timeout(60):
        second = cluster.start_server("second")
        await cluster.loop.wait_until(lambda publication: publication.current.version in second.host.shards)
        assert not cluster.loop.switch.is_shard_lost
        for server in cluster.server, second:
            await cancel_task(server.task)
        cluster.start_server("third")
        await cluster.loop.wait_until(lambda _: cluster.loop.switch.is_shard_lost)
