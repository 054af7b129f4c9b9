"""A cluster remains a copy while one of its nodes is down, and after its original has moved."""

import contextlib
import shutil
import tempfile

import pytest

from coengage.cli.directory_history import update_history
from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.losses import encode_recovery
from coengage.log.status import read_original_directories
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies5-1: only nodes that answer count")
async def test_recovered_copy_is_detected_while_its_copied_node_is_down(tmp_path):
    with StorageCluster(tmp_path / "copy") as cluster:
        directory = cluster.get_data_directory(0)
        wait_until((directory / "owner.json").exists, "the owner file", 60)
        cluster.kill_node(0)
        update_history(directory, data_directories=(original := str(tmp_path / "original"),))
        shutil.copytree(directory, original, symlinks=True)
        cluster.start_node(0)
        cluster.wait_until_ready()
        async with EtcdClient(cluster.config) as etcd:
            await etcd.txn([], [await encode_recovery(etcd, (original,))], idempotent=True)
            assert await read_original_directories(cluster.config, etcd) == (original,)
            cluster.kill_node(0)
            cluster.wait_until_ready()
            with contextlib.suppress(UnavailableError):  # A refusal also protects the original's files.
                assert await read_original_directories(cluster.config, etcd) == (original,)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="copies5-2: only the old path is checked")
def test_copy_does_not_start_with_the_merged_directory_of_a_moved_original(tmp_path, request):
    request.addfinalizer((sockets := tempfile.TemporaryDirectory(dir="/tmp")).cleanup)
    config = {"log": {"merged_directory": str(tmp_path / "merged")}, "cluster": {"etcd_socket_directory": sockets.name}}
    with StorageCluster(tmp_path / "original", 1, config) as original:
        wait_until((original.get_data_directory(0) / "owner.json").exists, "the owner file", 60)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with StorageCluster((tmp_path / "original").rename(tmp_path / "moved"), 1, config) as moved:
        assert moved.nodes[0].process.poll() is None
    with pytest.raises(AssertionError, match="merged_directory"), StorageCluster(tmp_path / "copy", 1, config):
        pass
