"""A copy of a cluster's disks has the original's cluster ID, so both own the archive."""

import shutil
import tempfile

import pytest

from coengage.cli.directory_history import update_history
from coengage.core.errors import InvalidInputError
from coengage.log.metadata.losses import RECOVERIES_PREFIX
from coengage.roles.storage.recovery import prepare_recovery
from tests.support.archived_log import ALL_OFFSETS, ArchivedLog, open_empty_log
from tests.support.backups import back_up
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log
from tests.support.waiting import wait_until


async def test_deletion_in_a_copy_keeps_the_files_of_the_running_original(tmp_path, request):
    def create_config():
        """With sockets, as under `up`, a directory can start on other ports. Their paths must be short."""
        request.addfinalizer((sockets := tempfile.TemporaryDirectory(dir="/tmp")).cleanup)
        return {"log": {"archive": str(tmp_path / "archive")}, "cluster": {"etcd_socket_directory": sockets.name}}

    (tmp_path / "archive").mkdir()
    with StorageCluster(tmp_path / "original", 1, create_config()) as original:
        async with open_empty_log(original.config) as log:
            await log.add_bundle(10, user_id="user")
            expected_names = await log.list_archived_names()
        original.kill_node(0)
        shutil.copytree(tmp_path / "original", tmp_path / "copy")
        original.start_node(0)
        original.wait_until_ready()
        with StorageCluster(tmp_path / "copy", 1, create_config()) as copy:
            async with open_log(copy.config) as base:
                log = ArchivedLog(copy.config, base.etcd, base.files, base.writer)
                await log.delete_user("user")
                for _ in range(3):
                    await log.compact_log(ALL_OFFSETS)
                    error = await log.maintain_archive()
                assert await log.list_archived_names() == expected_names
                assert "from which it was copied" in error
                original.kill_node(0)
                original.get_data_directory(0).rename(tmp_path / "removed")  # That makes the copy a move.
                await log.finish_erasure()
                assert "user" not in await log.check_archived_files()


async def test_one_copied_disk_makes_a_copy_only_with_a_recovery(tmp_path):
    (tmp_path / "archive").mkdir()
    with StorageCluster(tmp_path / "copy", 3, {"log": {"archive": str(tmp_path / "archive")}}) as cluster:
        directory = cluster.get_data_directory(0)
        wait_until((directory / "owner.json").exists, "the owner file", 60)
        cluster.kill_node(0)
        update_history(directory, data_directories=(str(original := tmp_path / "original"),))
        shutil.copytree(directory, original, symlinks=True)
        cluster.start_node(0)
        cluster.wait_until_ready()
        async with open_empty_log(cluster.config) as log:
            await log.add_bundle(10, user_id="user")
            for _ in range(2):
                await back_up(log, tmp_path / "backup")
            writes = await prepare_recovery(log.config, log.etcd, [1, 2], 1)
            await log.etcd.txn([], [write for write in writes if write.key.startswith(RECOVERIES_PREFIX)])
            assert "from which it was copied" in (await log.maintain_archive() or "")
            with pytest.raises(InvalidInputError, match="was copied"):
                await back_up(log, tmp_path / "backup")
            shutil.rmtree(original)
            await log.delete_user("user")
            await log.finish_erasure()
