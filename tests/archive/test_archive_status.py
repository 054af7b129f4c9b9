"""The archive's error outlasts a controller's term."""

import asyncio

from coengage.log.maintenance.schedule import _Maintenance
from coengage.log.metadata.status import read_log_status
from tests.support.archived_log import open_empty_log
from tests.support.cluster_storage import StorageCluster


async def test_first_status_of_a_term_has_the_previous_archive_error(tmp_path):
    (directory := tmp_path / "archive").mkdir()
    (directory / "foreign-file").write_text("content")
    with StorageCluster(tmp_path, config={"log": {"archive": str(directory)}}) as cluster:
        async with open_empty_log(cluster.config) as log:
            for pass_count in 2, 1:
                async with asyncio.TaskGroup() as tasks:
                    maintenance = _Maintenance(log.config, log.etcd, log.files, log.leader_condition, tasks, None, None)
                    for _ in range(pass_count):
                        await maintenance.run_pass(0)
                        await maintenance._archive_task
                assert "not empty" in str((await read_log_status(log.etcd)).archive.error)
