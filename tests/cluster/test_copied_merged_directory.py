"""An old log.merged_directory may be read-only, or in use by the node whose directories were copied."""

import errno
import shutil
import tempfile
from pathlib import Path

import pytest

from coengage.cli.node_directories import check_merged_location, list_stray_paths
from coengage.config import parse_config
from coengage.core.directory_owner import DirectoryOwner
from coengage.core.identity import ClusterIdentity
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until


def check_new_location(root):
    """Return the paths that the status lists after the start."""
    (root / "data").mkdir(exist_ok=True)
    node = {"name": "storage", "data_directory": root / "data"}
    config = parse_config({"node": node, "log": {"merged_directory": root / "new"}})
    check_merged_location(config, DirectoryOwner(ClusterIdentity("id"), merged_directory=str(root / "old/storage")))
    owner = DirectoryOwner(ClusterIdentity("id"), merged_directory=str(root / "new/storage"))
    return list_stray_paths({root / "data": owner})


@pytest.mark.parametrize("is_read_only", [False, True])
def test_segments_outside_the_data_directory_are_not_deleted(tmp_path, monkeypatch, is_read_only):
    old, create_file = tmp_path / "old/storage", tempfile.NamedTemporaryFile

    def create_writable_file(**options):
        if is_read_only and options["dir"] == old:
            raise OSError(errno.EROFS, "Read-only file system", str(old / "probe"))
        return create_file(**options)

    monkeypatch.setattr(tempfile, "NamedTemporaryFile", create_writable_file)
    for directory in old, tmp_path / "new/storage":
        directory.mkdir(parents=True)
        (directory / "segment").write_bytes(b"events")
    assert check_new_location(tmp_path) == (str(old),)
    assert list(old.iterdir()) == [old / "segment"]
    old.rename(tmp_path / "unmounted")
    assert not check_new_location(tmp_path)


def test_second_mount_of_the_old_directory_is_accepted(tmp_path, monkeypatch):
    (old := tmp_path / "old/storage").mkdir(parents=True)
    (old / "segment").write_bytes(b"events")
    (tmp_path / "new").symlink_to(old.parent)
    monkeypatch.setattr(Path, "samefile", lambda *_: False)  # A FUSE or NFS mount has its own device number.
    assert not check_new_location(tmp_path)
    assert list(old.iterdir()) == [old / "segment"]


def test_copy_does_not_start_with_the_merged_directory_of_its_original(tmp_path, request):
    request.addfinalizer((sockets := tempfile.TemporaryDirectory(dir="/tmp")).cleanup)
    config = {"log": {"merged_directory": str(tmp_path / "merged")}, "cluster": {"etcd_socket_directory": sockets.name}}
    with StorageCluster(tmp_path / "original", 1, config) as original:
        wait_until((original.get_data_directory(0) / "owner.json").exists, "the owner file", 60)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with pytest.raises(AssertionError, match="was copied from"), StorageCluster(tmp_path / "copy", 1, config):
        pass
    (tmp_path / "original").rename(tmp_path / "removed")  # That makes the copy a move.
    with StorageCluster(tmp_path / "copy", 1, config) as moved:
        assert moved.nodes[0].process.poll() is None
