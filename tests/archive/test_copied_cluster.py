"""A copy of a cluster's disks has the original's cluster ID, so both own the archive."""

import shutil
import tempfile

from tests.support.archived_log import ALL_OFFSETS, ArchivedLog, open_empty_log
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log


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
