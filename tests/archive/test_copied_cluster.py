"""A copy of a cluster changes neither the original's archive nor its backups."""

import contextlib
import shutil

import pytest

from coengage.core.errors import InvalidInputError
from tests.support.archived_log import ALL_OFFSETS, ArchivedLog, open_empty_log
from tests.support.backups import back_up, read_backup_events
from tests.support.cluster_copies import check_refusal, read_files, run_declare, run_storage
from tests.support.event_log import open_log


@contextlib.asynccontextmanager
async def open_archived_log(config):
    async with open_log(config) as log:
        yield ArchivedLog(config, log.etcd, log.files, log.writer)


async def test_copy_on_another_machine_keeps_the_files_of_a_stopped_original(tmp_path):
    directory, shared = tmp_path / "data", tmp_path / "shared"
    (shared / "archive").mkdir(parents=True)
    shared_log, other_machine = {"archive": str(shared / "archive")}, {"machine_id": "second"}
    with run_storage(directory, log=shared_log, node={"machine_id": "first"}) as original:
        async with open_empty_log(original.config) as log:
            await log.add_bundle(10, user_id="user")
            await log.archive.write_file("checkpoint-1/part", b"aggregates")
            await back_up(log, shared / "backup")
    expected_files = read_files(shared)

    check_refusal(directory, "last ran on another machine", log=shared_log, node=other_machine)
    run_declare("copy", directory)
    with run_storage(directory, log=shared_log, node=other_machine) as copy:
        async with open_archived_log(copy.config) as log:
            await log.delete_user("user")
            await log.compact_log(ALL_OFFSETS)
            assert "its own copy of the archive" in await log.maintain_archive()
            with pytest.raises(InvalidInputError, match="backup of another cluster"):
                await back_up(log, shared / "backup")

    shutil.copytree(shared / "archive", tmp_path / "own", ignore=shutil.ignore_patterns("owner.json"))
    with run_storage(directory, log={"archive": str(tmp_path / "own")}, node=other_machine) as copy:
        async with open_archived_log(copy.config) as log:
            await log.finish_erasure()
            assert not await log.check_archived_files()
            await back_up(log, tmp_path / "own-backup")
    assert read_files(shared) == expected_files


async def test_moved_cluster_keeps_its_archive_and_its_backup_destination(tmp_path):
    (tmp_path / "archive").mkdir()
    values = {"log": {"archive": str(tmp_path / "archive")}}
    with run_storage(tmp_path / "old", **values) as cluster:
        async with open_empty_log(cluster.config) as log:
            await log.add_bundle(10, user_id="user")
            await back_up(log, tmp_path / "backup")
    directory = (tmp_path / "old").rename(tmp_path / "new")
    check_refusal(directory, f"last ran at {tmp_path}/old/storage-0.*coengage declare move {directory}`", **values)
    run_declare("move", directory)
    with run_storage(directory, **values) as cluster:
        async with open_archived_log(cluster.config) as log:
            assert await log.check_archived_files() == {"user"}
            await log.delete_user("user")
            await log.finish_erasure()
            await back_up(log, tmp_path / "backup")
    assert not read_backup_events(tmp_path / "backup")
