"""After a change of log.archive, no erasure is reported while the previous location has events."""

import shutil
from pathlib import Path

import pytest

from coengage.cli.node_files import override_config
from coengage.log.archive.relocation import remove_credentials
from coengage.log.archive.state import read_archive_state
from coengage.log.maintenance.erasure import read_erasure_state
from tests.archive.test_checkpoints import worker  # noqa: F401
from tests.support.archived_log import ALL_OFFSETS
from tests.support.damaged_log import run_fast_maintenance
from tests.support.waiting import wait_until_async


@pytest.fixture(scope="module")
def archive_url(tmp_path_factory):
    return str(tmp_path_factory.mktemp("archive"))


@pytest.mark.parametrize("name", ["second", None])
async def test_checkpoint_leaves_the_previous_location(log, worker, archive_url, tmp_path, monkeypatch, name):  # noqa: F811
    async def is_forgotten():
        state = await read_archive_state(log.etcd)
        return not (state.checkpoint or state.old_locations or list(Path(archive_url).glob("checkpoint-*")))

    await worker.maintain_archive(worker.write_aggregates(1))
    await worker.check_checkpoint(1)
    config = override_config(log.config, log={"archive": name and str(tmp_path / name)})
    async with run_fast_maintenance(log, monkeypatch, config=config):
        await wait_until_async(is_forgotten, "the deletion of the checkpoint")


async def test_copied_bundles_are_a_problem_and_keep_deletions_pending(log, archive_url, tmp_path):
    async def is_purged():
        await log.compact_log(ALL_OFFSETS)
        assert f"delete the copy at {copy}" in await log.maintain_archive()
        return (await read_erasure_state(log.etcd)).purged_offset and await log.has_only_committed_files()

    await log.add_bundle(100, user_id="deleted")
    shutil.copytree(archive_url, copy := tmp_path / "copy")
    await log.maintain_archive(config=override_config(log.config, log={"archive": str(copy)}))
    await log.delete_user("deleted")
    await wait_until_async(is_purged, "the purge")
    assert await log.count_pending_deletions() == 1
    shutil.rmtree(copy)
    assert await log.maintain_archive() is None
    await log.finish_erasure()


async def test_other_path_to_the_same_files_and_a_state_of_release_0_5_0_are_no_problem(log, archive_url, tmp_path):
    await log.add_bundle(100)
    await log.etcd.put("/log/archive", b'{"dirty_directories":{},"checkpoint":null,"format_version":1}')
    (link := tmp_path / "link").symlink_to(archive_url)
    for location in archive_url, str(link), archive_url:
        assert await log.maintain_archive(config=override_config(log.config, log={"archive": location})) is None
    await log.check_archived_files()


def test_stored_location_has_no_credentials():
    assert remove_credentials("s3://key:se/cr@t@bucket/path?region=x") == "s3://bucket/path?region=x"
