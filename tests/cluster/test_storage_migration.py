"""The upgrade of storage directories that release 0.4.0 wrote.

In the fixture, nodes 0 and 1 were killed and node 2 was stopped. Each has a checkpoint, a later snapshot, and later
log entries. The zeros that etcd preallocates in a log file are cut off.
"""

import json
import shutil
import tarfile
import tempfile
from pathlib import Path

import pytest

from coengage.core.errors import CoengageError
from coengage.core.files import write_atomically
from coengage.migrations import storage_directory as migration
from coengage.roles.storage.etcd_wal import LogPosition
from tests.support.cluster_storage import StorageCluster, connect_to_member

EXPECTED_ITEMS = {
    "/key/checkpoint": (b"in the checkpoint", 2),
    "/key/snapshot": (b"before a later snapshot", 6),
    "/key/log": (b"only in the log", 7),
}


@pytest.fixture
def cluster(tmp_path):
    with tarfile.open(Path(__file__).with_name("storage_0_4_0.tar.xz")) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    with tempfile.TemporaryDirectory() as socket_directory:  # A socket's path must be short.
        yield StorageCluster(tmp_path, config={"cluster": {"etcd_socket_directory": socket_directory}})


async def check_members(cluster):
    for index in range(3):
        async with connect_to_member(cluster, index) as member:
            items = (await member.range("/key/", prefix=True, timeout=60)).items
        assert {item.key: (item.value, item.mod_revision) for item in items} == EXPECTED_ITEMS


async def test_every_member_keeps_its_log_and_gets_an_ordinary_directory(cluster):
    with cluster:
        await check_members(cluster)
        cluster.restart_nodes(range(3))
        await check_members(cluster)
        assert cluster.count_log_entries("excluded") == 0
    member_directory = cluster.get_data_directory(0) / "etcd/member"
    assert {path.name for path in member_directory.iterdir()} == {"snap", "wal"}
    assert (member_directory / "snap/db").is_file()


async def test_member_with_a_damaged_checkpoint_is_replaced(cluster):
    path = cluster.get_data_directory(0) / "etcd/member/checkpoint"
    path.write_bytes(path.read_bytes().replace(b"in the checkpoint", b"in the CHECKPOINT"))
    with cluster:
        await check_members(cluster)


@pytest.mark.parametrize("finished_write_count", [0, 1, 2])
def test_interrupted_conversion_resumes(cluster, tmp_path, monkeypatch, finished_write_count):
    def read_files(root):
        return {path.relative_to(root): path.read_bytes() for path in root.rglob("*") if path.is_file()}

    def write_until_crash(*arguments):
        if len(finished_writes) < finished_write_count:
            finished_writes.append(write_atomically(*arguments))
        if len(finished_writes) == finished_write_count:
            raise SystemExit

    directory, finished_writes = cluster.get_data_directory(0) / "etcd", []
    migration.restore_database_file(expected_directory := shutil.copytree(directory, tmp_path / "copy", symlinks=True))
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(migration, "write_atomically", write_until_crash)
        migration.restore_database_file(directory)
    migration.restore_database_file(directory)
    assert read_files(directory) == read_files(expected_directory)


def test_pending_salvage_is_refused(tmp_path):
    (tmp_path / "salvage").mkdir()
    migration.check_salvage(tmp_path)
    (tmp_path / "salvage/1-2.history").touch()
    with pytest.raises(CoengageError, match="with the previous release"):
        migration.check_salvage(tmp_path)


def test_fork_that_its_absent_node_has_not_seen_is_refused_before_any_conversion(cluster):
    fork = {"position": [2, 1500], "revision": 5, "absent_indexes": [2], "format_version": 1}
    for index in (0, 1):
        (cluster.get_data_directory(index) / "etcd/forks.json").write_text(json.dumps([fork]))
    with pytest.raises(AssertionError, match="storage-2 may hold acknowledged writes"), cluster:
        pass
    assert all((cluster.get_data_directory(index) / "etcd/member/checkpoint").exists() for index in range(3))


def test_fork_is_harmless_if_its_absent_node_has_seen_it_or_lags():
    forks = frozenset([migration.Fork(LogPosition(2, 10), (1,))])
    for absent_log in (LogPosition(3, 20), forks), (LogPosition(2, 10), frozenset()):
        assert migration.check_forks({0: (LogPosition(3, 20), forks), 1: absent_log}, {}) is None
