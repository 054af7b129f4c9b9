"""A node uses log.merged_directory or a linked `files` only if its cluster knows the last use of that directory."""

import contextlib
import json
import shutil
import tempfile

import pytest

from coengage.cli.directory_claim import check_directory_claim
from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.node_files import override_config
from coengage.core.errors import InvalidInputError
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_record import ForeignClusterError
from coengage.log.metadata.losses import encode_recovery
from tests.support.cluster_storage import StorageCluster, restore_old_disk, save_disk
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until


@pytest.fixture
def config(tmp_path):
    with tempfile.TemporaryDirectory(dir="/tmp") as sockets:
        yield {"log": {"merged_directory": str(tmp_path / "merged")}, "cluster": {"etcd_socket_directory": sockets}}


def wait_for_claim(root, old_content=b""):
    path = root / "merged/storage-0/claim"
    wait_until(lambda: path.exists() and path.read_bytes() != old_content, "a new claim", 60)
    return path


def run_node(directory, config):
    """Return the path of the claim, once the node has replaced it."""
    old_content = b"".join(path.read_bytes() for path in directory.parent.glob("merged/*/claim"))
    with StorageCluster(directory, 1, config) as cluster:
        wait_until((cluster.get_data_directory(0) / "owner.json").exists, "the owner file", 60)
        return wait_for_claim(directory.parent, old_content)


def test_copy_does_not_start_with_the_merged_directory_of_a_moved_original(tmp_path, config):
    run_node(tmp_path / "original", config)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    path = run_node((tmp_path / "original").rename(tmp_path / "moved"), config)
    with pytest.raises(AssertionError, match="another copy"), StorageCluster(tmp_path / "copy", 1, config):
        pass
    path.unlink()
    run_node(tmp_path / "copy", config)
    with pytest.raises(AssertionError, match="another copy"), StorageCluster(tmp_path / "moved", 1, config):
        pass


async def test_snapshot_of_a_running_node_is_refused_until_a_recovery(tmp_path, config):
    with StorageCluster(tmp_path / "original", 1, config) as original:
        wait_until((original.get_data_directory(0) / "owner.json").exists, "the owner file", 60)
        path = wait_for_claim(tmp_path)
        original.pause_node(0)
        shutil.copytree(tmp_path / "original", tmp_path / "copy")
        original.resume_node(0)
        async with EtcdClient(original.config) as etcd:
            for _ in range(100):
                revision = await etcd.put("/key", b"", timeout=60)
        wait_until(lambda: json.loads(path.read_text().splitlines()[1])["revision"] >= revision, "the renewal", 60)
    shutil.rmtree(tmp_path / "original")
    content = path.read_bytes()
    with pytest.raises(AssertionError, match="another copy"), StorageCluster(tmp_path / "copy", 1, config):
        pass
    path.parent.rename(tmp_path / "unmounted")
    with StorageCluster(tmp_path / "copy", 1, {"cluster": config["cluster"]}) as copy:
        async with EtcdClient(copy.config) as etcd:
            while await etcd.put("/key", b"", timeout=60) < json.loads(content.splitlines()[1])["revision"]:
                pass
            with pytest.raises(ForeignClusterError, match="another copy"):
                await check_directory_claim(etcd, tmp_path / "unmounted", "0")
            await etcd.txn([], [await encode_recovery(etcd)])
    (tmp_path / "unmounted").rename(path.parent)
    for _ in range(2):  # The second start follows a crash before the claim was replaced.
        run_node(tmp_path / "copy", config).write_bytes(content)


def test_node_with_an_old_disk_keeps_its_merged_directory(tmp_path, config):
    with StorageCluster(tmp_path / "cluster", 3, {"log": config["log"]}) as cluster:
        path = wait_for_claim(tmp_path)
        save_disk(cluster, 0)
        cluster.kill_node(0)
        content = path.read_bytes()
        restore_old_disk(cluster.get_data_directory(0))
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert wait_for_claim(tmp_path, content).read_bytes() != content


def test_copy_of_a_copy_does_not_start_with_the_merged_directory_of_the_first(tmp_path, config):
    run_node(tmp_path / "original", config)
    shutil.copytree(tmp_path / "original", tmp_path / "first")
    with StorageCluster(tmp_path / "first", 1, config | {"log": {"merged_directory": str(tmp_path / "own")}}):
        wait_until((tmp_path / "own/storage-0/claim").exists, "the claim", 60)
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    with pytest.raises(AssertionError, match="was copied from"), StorageCluster(tmp_path / "second", 1, config):
        pass


@pytest.mark.parametrize("role", ["storage", "worker"])
def test_copy_does_not_start_with_the_linked_files_of_its_original(tmp_path, config, role):
    def run_linked_node(directory):
        """Return the end of the log if a node exits, or None once it has replaced the claim."""
        old_content = claim_path.read_bytes() if claim_path.exists() else b""
        with contextlib.ExitStack() as stack:
            try:
                cluster = stack.enter_context(StorageCluster(directory, 1, {"cluster": config["cluster"]}))
            except AssertionError as error:
                return str(error)
            node = cluster.nodes[0]
            if role == "worker":
                port = stack.enter_context(reserve_ports())
                values = {"name": "worker-0", "port": port, "data_directory": directory / "worker-0"}
                (node := NodeProcess(role, override_config(cluster.config, node=values), directory)).start()
                stack.callback(node.kill)
            wait_until(
                lambda: node.process.poll() or (claim_path.exists() and claim_path.read_bytes() != old_content),
                "an exit or a new claim",
                120,
            )
            return node.log_path.read_text()[-1000:] if node.process.poll() else None

    (claim_path := tmp_path / "volume/claim").parent.mkdir()
    (link := tmp_path / f"original/{role}-0/files").parent.mkdir(parents=True)
    link.symlink_to(claim_path.parent)
    assert run_linked_node(tmp_path / "original") is None
    shutil.copytree(tmp_path / "original", tmp_path / "copy", symlinks=True)
    assert "was copied from" in run_linked_node(tmp_path / "copy")
    assert run_linked_node((tmp_path / "original").rename(tmp_path / "moved")) is None
    assert "another copy" in run_linked_node(tmp_path / "copy")


def test_clone_of_another_nodes_disk_starts_only_with_its_own_linked_files(tmp_path):
    (claim_path := tmp_path / "volume/claim").parent.mkdir()
    (link := tmp_path / "cluster/storage-1/files").parent.mkdir(parents=True)
    link.symlink_to(claim_path.parent)
    with StorageCluster(tmp_path / "cluster") as cluster:
        wait_until(claim_path.exists, "the claim", 60)
        save_disk(cluster, 1)
        cluster.kill_node(2)
        shutil.rmtree(directory := cluster.get_data_directory(2))
        link.parent.with_suffix(".old").rename(directory)
        cluster.start_node(2)
        assert cluster.nodes[2].process.wait(120) == 1
        assert cluster.count_log_entries("was copied from", [2])
        (directory / "files").unlink()
        (directory / "files").symlink_to(own_directory := tmp_path / "own")
        own_directory.mkdir()
        (own_directory / "claim").write_bytes(content := claim_path.read_bytes())
        cluster.kill_node(2)
        cluster.start_node(2)
        cluster.wait_until_ready()
        wait_until(lambda: (own_directory / "claim").read_bytes() != content, "a new claim", 60)


def copy_cluster_with_link(tmp_path, values, link_name):
    link = tmp_path / "original" / link_name
    link.parent.mkdir(parents=True)
    (tmp_path / "volume").mkdir()
    link.symlink_to(tmp_path / "volume")
    with StorageCluster(tmp_path / "original", 1, values):
        wait_until((tmp_path / "original/storage-0/owner.json").exists, "the owner file", 60)
    shutil.copytree(tmp_path / "original", tmp_path / "copy", symlinks=True)


@pytest.mark.parametrize("link_name", ["storage-0", "storage-0/etcd"])
def test_copy_does_not_start_with_another_linked_directory_of_its_original(tmp_path, config, link_name):
    values = {"cluster": config["cluster"]}
    copy_cluster_with_link(tmp_path, values, link_name)
    error_type = InvalidInputError if link_name == "storage-0" else AssertionError  # The supervisor or the node exits.
    for _ in range(2):  # A retry is refused too.
        with pytest.raises(error_type, match="was copied from"), StorageCluster(tmp_path / "copy", 1, values):
            pass
    (tmp_path / "alias").symlink_to(tmp_path / "original")
    for name in "original", "alias", "original":
        with StorageCluster(tmp_path / name, 1, values):
            pass
    (tmp_path / "original").rename(tmp_path / "moved")
    with StorageCluster(tmp_path / "moved", 1, values):
        pass


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="inputs8-2: a renamed original is not found")
@pytest.mark.parametrize("link_name", ["storage-0", "storage-0/etcd"])
def test_copy_does_not_start_with_a_linked_directory_of_its_renamed_original(tmp_path, config, link_name):
    values = {"cluster": config["cluster"]}
    copy_cluster_with_link(tmp_path, values, link_name)
    (tmp_path / "original").rename(tmp_path / "moved")
    with pytest.raises((AssertionError, InvalidInputError)), StorageCluster(tmp_path / "copy", 1, values):
        pass


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="final9-1: links inside `etcd` are not compared")
@pytest.mark.parametrize("link_name", ["etcd/member", "etcd/member/wal"])
def test_copy_does_not_start_with_a_link_inside_the_etcd_directory(tmp_path, config, link_name):
    values, link = {"cluster": config["cluster"]}, tmp_path / "original/storage-0" / link_name
    with StorageCluster(tmp_path / "original", 1, values):
        wait_until((tmp_path / "original/storage-0/owner.json").exists, "the owner file", 60)
    link.symlink_to(link.rename(tmp_path / "volume"))
    shutil.copytree(tmp_path / "original", tmp_path / "copy", symlinks=True)
    with pytest.raises((AssertionError, InvalidInputError)), StorageCluster(tmp_path / "copy", 1, values):
        pass


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="final9-2: an original needs an owner file")
def test_copy_does_not_start_with_the_linked_etcd_directory_of_an_original_without_an_owner_file(tmp_path, config):
    values = {"cluster": config["cluster"]}
    copy_cluster_with_link(tmp_path, values, "storage-0/etcd")
    for name in "owner.json", "paths.json":  # Release 0.4.0 wrote neither.
        for directory in "original", "copy":
            (tmp_path / directory / "storage-0" / name).unlink()
    with pytest.raises((AssertionError, InvalidInputError)), StorageCluster(tmp_path / "copy", 1, values):
        pass
