"""Storage nodes whose etcd database is in memory, with a checkpoint on disk."""

import asyncio
import contextlib
import shutil
import subprocess

import pytest

from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_process import ETCD_ENVIRONMENT, StartMode, create_etcd_arguments
from coengage.roles.storage.etcd_wal import list_log_files, read_newest_snapshot
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values
from tests.support.waiting import wait_until


async def append_entries(client, entry_count):
    """etcd takes a snapshot every 1,000 entries, and keeps 5,000 entries before it."""
    for _ in range(entry_count // 10):
        await asyncio.gather(*(client.put(f"/filler/{index}", b"", timeout=30) for index in range(10)))


def replace_bytes_in_place(directory, old, new):
    """Return the names of the changed files."""
    names = set()
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
            content, offset = file.read(), -1
            while (offset := content.find(old, offset + 1)) >= 0:
                file.seek(offset)
                file.write(new)
                names.add(path.name)
    return names


def restart_all_nodes(cluster):
    for index in range(len(cluster.nodes)):
        cluster.kill_node(index)
    for index in range(len(cluster.nodes)):
        cluster.start_node(index)


@contextlib.contextmanager
def run_members_on_disk(cluster):
    """Replace the nodes with new etcd members that write their own database files, as those of release 0.3.0 do."""
    for index in range(len(cluster.nodes)):
        cluster.nodes[index].process.terminate()
        cluster.nodes[index].process.wait()
        shutil.rmtree(cluster.get_data_directory(index))
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            arguments = create_etcd_arguments(node.config, StartMode(is_new_cluster=True))
            process = subprocess.Popen([find_etcd(node.config), *arguments], env=ETCD_ENVIRONMENT)
            stack.callback(stack.enter_context(process).kill)
        yield


async def test_changed_files_do_not_change_a_running_member(tmp_path):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"new value", timeout=30)
            await append_entries(client, 1100)
            await asyncio.sleep(2)  # etcd reads from a buffer until it commits its database.
            assert replace_bytes_in_place(cluster.get_data_directory(0), b"new value", b"bad value")
            assert (await client.get("/key")).value == b"new value"
            assert (await client.txn([Compare("/key", "value", "==", b"new value")], [Put("/other", b"")])).succeeded


@pytest.mark.parametrize("is_deletion", [False, True])
async def test_damaged_checkpoint_is_rewritten_after_the_log_was_trimmed(tmp_path, is_deletion):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        directory = cluster.get_data_directory(0) / "etcd"
        checkpoint_path, (first_log_path,) = directory / "member/checkpoint", list_log_files(directory)
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"new value", timeout=30)
            for _ in range(66):  # Fills a log file, but not the database.
                await client.txn([], [Put("/a", b"")], [Put("/b", bytes(1 << 20))], idempotent=True, timeout=30)
            await append_entries(client, 1100)
            wait_until(lambda: not first_log_path.exists(), "the removal of the first log file", 60)
            for path in directory.glob("member/snap/*.snap"):
                path.unlink() if is_deletion else path.write_bytes(path.read_bytes()[:-1] + b"?")
            if is_deletion:
                checkpoint_path.unlink()
            else:
                assert replace_bytes_in_place(directory, b"new value", b"bad value") == {"checkpoint"}
            cluster.wait_for_checkpoint(0, b"new value")
            await client.put("/key/later", b"only in the log", timeout=30)
            expected = await client.range("/key", prefix=True)
            restart_all_nodes(cluster)
            actual = await client.range("/key", prefix=True, revision=expected.revision, timeout=60)
            assert actual.items == expected.items
            assert [item.value for item in actual.items] == [b"new value", b"only in the log"]


async def test_database_from_the_leader_moves_into_memory_and_survives_a_restart(tmp_path):
    with StorageCluster(tmp_path) as cluster:
        cluster.kill_node(0)
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"new value", timeout=30)
            await append_entries(client, 6200)
        cluster.start_node(0)
        assert await read_values(cluster, [0]) == [b"new value"]
        assert (cluster.get_data_directory(0) / "etcd/member/snap/db").is_symlink()
        assert not any(b"new value" in path.read_bytes() for path in cluster.get_data_directory(0).rglob("*.wal"))
        restart_all_nodes(cluster)
        assert await read_values(cluster, range(3)) == [b"new value"] * 3
        assert "rejoining" not in cluster.nodes[0].log_path.read_text()


@pytest.mark.parametrize(("entry_count", "is_installing"), [(0, False), (1100, False), (1100, True)])
async def test_database_file_is_converted(tmp_path, entry_count, is_installing):
    with StorageCluster(tmp_path, node_count=1) as cluster:
        directory = cluster.get_data_directory(0) / "etcd"
        async with connect_to_member(cluster, 0) as client:
            with run_members_on_disk(cluster):
                await client.put("/key", b"new value", timeout=30)
                await append_entries(client, entry_count)
                expected = await client.range("/", prefix=True)
            if is_installing:
                snapshot_index = read_newest_snapshot(directory).position.entry_index
                (directory / "member/snap/db").rename(directory / f"member/snap/{snapshot_index:016x}.snap.db")
            for _ in range(2):
                cluster.start_node(0)
                actual = await client.range("/", prefix=True, revision=expected.revision, timeout=60)
                assert actual.items == expected.items
                assert (directory / "member/snap/db").is_symlink()
                cluster.kill_node(0)


async def test_altered_database_file_above_one_page_is_replaced(tmp_path):
    with StorageCluster(tmp_path) as cluster:
        with run_members_on_disk(cluster):
            async with connect_to_member(cluster, 0) as client:
                for batch in range(12):  # The keys before "/key" exceed the gateway's limit of 4 MiB.
                    puts = [Put(f"/filler/{batch}/{index}", bytes(4000)) for index in range(100)]
                    await client.txn([], puts, idempotent=True, timeout=30)
                revision = await client.put("/key", b"new value", timeout=30)
                # A physical compaction flushes the database file.
                await client.call("kv/compaction", {"revision": revision, "physical": True}, "write")
        snapshot_directory = cluster.get_data_directory(0) / "etcd/member/snap"
        assert replace_bytes_in_place(snapshot_directory, b"new value", b"bad value") == {"db"}
        cluster.start_node(1)
        cluster.start_node(2)
        assert await read_values(cluster, [1, 2]) == [b"new value"] * 2
        cluster.start_node(0)
        assert await read_values(cluster, [0]) == [b"new value"]
        assert "differs from the majority" in cluster.nodes[0].log_path.read_text()
