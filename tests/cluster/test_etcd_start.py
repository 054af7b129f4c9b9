"""What a storage node's etcd needs for its start, and which failures count as a lost disk."""

import asyncio
import errno
import os
import shutil
import sys
from pathlib import Path

import pytest

from coengage.config import parse_config
from coengage.core.errors import CorruptFileError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_binary import find_etcd
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_process import MemberStoppedError, StartMode, raise_on_exit, run_etcd
from coengage.roles.storage.etcd_verification import LogVerifier
from coengage.roles.storage.etcd_wal import read_log_position
from coengage.roles.storage.voters import VoterRecord
from coengage.transport.addresses import ETCD_PEER_PORT_OFFSET, bind_port
from coengage.transport.files.disk_health import DiskMonitor
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values

STATE_FILE_0_5_0 = (
    b"\xc1ce\x01t|#\x87ZW\x81\xa6"
    b'{"record":{"recovery_count":0,"change_count":2,"excluded":[2],"abandoned":[],"removal":null,"exclusi'
    b'on_position":[0,0],"cluster_id":"","format_version":1},"node_names":{"2":"storage-2"}}'
)


@pytest.fixture
def config(tmp_path, first_port):
    node = {"port": first_port, "data_directory": tmp_path}
    return parse_config({"node": node, "cluster": {"storage_nodes": [f"127.0.0.1:{first_port}"]}})


def write_damaged_log(config):
    (directory := config.node.data_directory / "etcd/member/wal").mkdir(parents=True)
    (directory / f"{0:016x}-{0:016x}.wal").write_bytes(b"\x08" + bytes(7) + b"\xff" * 100)


async def test_clusters_with_the_same_configuration_have_different_etcd_ids(storage_cluster):
    async def read_etcd_id():
        storage_cluster.wait_until_ready()
        async with connect_to_member(storage_cluster, 0) as member:
            return (await member.call("maintenance/status", {}, timeout=30))["header"]["cluster_id"]

    first_id = await read_etcd_id()
    for index in range(3):
        storage_cluster.kill_node(index)
        shutil.rmtree(storage_cluster.get_data_directory(index))
    storage_cluster.restart_nodes(range(3))
    assert await read_etcd_id() != first_id


async def test_nodes_restart_after_their_long_socket_directory_was_deleted(tmp_path):
    socket_directory = tmp_path / ("s" * 120)
    socket_directory.mkdir()
    with StorageCluster(tmp_path, config={"cluster": {"etcd_socket_directory": str(socket_directory)}}) as cluster:
        async with EtcdClient(cluster.config) as client:
            await client.put("/key", b"value", timeout=30)
        shutil.rmtree(socket_directory)
        cluster.restart_nodes(range(3))
        assert await read_values(cluster, range(3)) == [b"value"] * 3


async def test_only_an_exit_without_a_resource_error_counts_as_damage(config):
    async def run_until_exit():
        async with asyncio.timeout(60), run_etcd(config, find_etcd(config), StartMode(is_new_cluster=True)) as process:
            await raise_on_exit(process)

    with bind_port("127.0.0.1", config.node.port + ETCD_PEER_PORT_OFFSET) as listener:
        listener.listen()
        with pytest.raises(OSError, match="address already in use"):
            await run_until_exit()
    write_damaged_log(config)
    with pytest.raises(CorruptFileError):
        await run_until_exit()


async def test_exit_by_sighup_is_no_damage():
    code = "from signal import *; signal(SIGHUP, SIG_DFL); pthread_sigmask(SIG_SETMASK, []); raise_signal(SIGHUP)"
    with pytest.raises(MemberStoppedError):
        await raise_on_exit(await asyncio.create_subprocess_exec(sys.executable, "-c", code))


def test_lack_of_file_descriptors_is_neither_a_damaged_nor_an_empty_log(config, monkeypatch):
    def fail_to_open(*_):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    write_damaged_log(config)
    directory = EtcdDisk(config).directory
    monkeypatch.setattr(Path, "open", fail_to_open)
    for read_log in (lambda: LogVerifier(directory).verify_files(0), lambda: read_log_position(directory)):
        with pytest.raises(OSError, match="Too many open files"):
            read_log()


def test_disk_without_free_inodes_is_full(config, monkeypatch):
    monitor = DiskMonitor(config.node.data_directory, lambda: 1 << 40, stall_timeout=10, sync=False)
    for inode_count, free_count, is_full in ((500, 400, False), (500, 0, True), (0, 0, False)):
        usage = os.statvfs_result((4096, 4096, 1 << 30, 1 << 30, 1 << 30, inode_count, free_count, free_count, 0, 255))
        monkeypatch.setattr(os, "statvfs", lambda _, usage=usage: usage)
        assert EtcdDisk(config).is_full() == is_full
        assert monitor._probe_disk() == ("disk has no free inodes" if is_full else None)


def test_state_file_of_release_0_5_0_is_read_and_extended(config):
    (directory := config.node.data_directory / "etcd").mkdir()
    (directory / "voters").write_bytes(STATE_FILE_0_5_0)
    EtcdDisk(config).set_damage("cause")
    disk = EtcdDisk(config)
    assert (disk.record.excluded, disk.damage) == ({2}, "cause")


@pytest.mark.parametrize(
    ("record", "is_outdated"),
    [
        (VoterRecord(recovery_count=1), False),
        (VoterRecord(recovery_count=1, change_count=1), True),
        (VoterRecord(change_count=1), False),
        (VoterRecord(change_count=3, addresses=("a:1", "b:1"), set_version=(0, 3)), True),
    ],
)
def test_sole_member_is_outdated_after_a_missed_recovery_or_switch(config, record, is_outdated):
    EtcdDisk(config).adopt_record(record)
    assert bool(EtcdDisk(config).damage) == is_outdated
