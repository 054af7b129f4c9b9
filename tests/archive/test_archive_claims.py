"""A clone of the storage disks with the original's paths and machine IDs differs only by the archive's claim."""

import pytest

from coengage.cli.node_files import override_config
from coengage.core.directory_owner import CLAIM_FILE_NAME
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import Delete, Put
from coengage.log.archive import claim
from coengage.log.archive.archiver import Archiver
from coengage.log.archive.store import Archive
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.losses import encode_recovery
from tests.support.archived_log import ALL_OFFSETS
from tests.support.backups import back_up, read_backup_events
from tests.support.waiting import wait_until_async

CLAIMS_PREFIX = "/log/archive-claims/"


def create_leader(log):
    async def run_pass():
        await leader.maintain_archive(await read_catalog(log.etcd), log.addresses, ALL_OFFSETS)
        return leader.last_error

    leader = Archiver(log.config, log.etcd, log.leader_condition, log.clock)
    return run_pass


async def prepare_copy(log, backup_directory=None):
    """Leave etcd as in a snapshot from before the original's last pass. Return the claim of its next pass."""
    await log.add_bundle(10, user_id="user")
    if backup_directory:
        await back_up(log, backup_directory)
    await (run_pass := create_leader(log))()
    snapshot = await log.etcd.range(CLAIMS_PREFIX, prefix=True)
    contents = []
    for _ in range(2):
        await run_pass()
        contents.append(await log.archive.read_file(CLAIM_FILE_NAME))
    await log.archive.write_file(CLAIM_FILE_NAME, contents[0])
    await log.etcd.txn([], [Delete(CLAIMS_PREFIX, prefix=True)])
    for item in snapshot.items:
        for _ in range(item.version):
            await log.etcd.txn([], [Put(item.key, item.value)])
    await log.delete_user("user")
    await log.compact_log(ALL_OFFSETS)
    return contents[1]


async def test_copy_changes_no_file_until_the_owner_file_is_deleted(log):
    await prepare_copy(log)
    for _ in range(2):
        assert "another copy" in await log.maintain_archive()
    assert await log.check_archived_files() == {"user"}
    assert await log.count_pending_deletions() == 1
    await log.archive.delete_file("owner.json")
    await log.finish_erasure()
    assert not await log.check_archived_files()


async def test_recovered_cluster_takes_over_also_after_a_failed_write(log, monkeypatch):
    async def refuse_write(*_):
        raise UnavailableError("the archive is full")

    await prepare_copy(log)
    await log.etcd.txn([], [await encode_recovery(log.etcd)])
    assert "no other cluster uses" in await log.maintain_archive()
    assert await log.check_archived_files() == {"user"}
    with monkeypatch.context() as patch:
        patch.setattr(claim, "TAKEOVER_TIMEOUT", 0)
        patch.setattr(Archive, "replace_file", refuse_write)
        assert await log.maintain_archive() == "the archive is full"
    assert await log.maintain_archive() is None
    await log.finish_erasure()


async def test_recovered_copy_never_takes_over_from_an_original_that_it_saw_running(log, monkeypatch):
    next_claim = await prepare_copy(log)
    await log.etcd.txn([], [await encode_recovery(log.etcd)])
    await (run_pass := create_leader(log))()
    await log.archive.write_file(CLAIM_FILE_NAME, next_claim)
    monkeypatch.setattr(claim, "TAKEOVER_TIMEOUT", 0)
    assert "another copy" in await run_pass()
    assert "another copy" in await log.maintain_archive()
    assert await log.check_archived_files() == {"user"}


async def test_clone_with_its_own_archive_keeps_the_checkpoint_of_its_original(log, tmp_path):
    await prepare_copy(log)
    await log.archive.write_file("checkpoint-1/part", b"aggregates")
    config = override_config(log.config, log={"archive": str(tmp_path)})
    for name in (expected_names := await log.list_archived_names()):
        await Archive(config).write_file(name, await log.archive.read_file(name))
    leader = Archiver(config, log.etcd, log.leader_condition, log.clock)
    await leader._adopt_location(await read_catalog(log.etcd))
    with pytest.raises(UnavailableError, match="unless another cluster uses it"):
        await leader._clean_old_locations()
    assert await log.list_archived_names() == expected_names


async def test_copy_with_a_foreign_claim_needs_its_own_backup_destination(log, tmp_path):
    await prepare_copy(log, tmp_path / "shared")
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path / "shared")
    assert len(read_backup_events(tmp_path / "shared")) == 10
    await back_up(log, tmp_path / "own")
    await log.archive.delete_file("owner.json")
    await back_up(log, tmp_path / "shared")
    assert not read_backup_events(tmp_path / "shared")


async def test_damaged_claim_is_replaced(log):
    await log.add_bundle(10)
    content = await log.archive.read_file(CLAIM_FILE_NAME)
    await log.archive.write_file(CLAIM_FILE_NAME, content.replace(b"/log/", b"/lof/"))
    assert await log.maintain_archive() is None


async def test_claim_is_renewed_during_a_long_step(log, monkeypatch):
    async def has_changed_repeatedly():
        contents.add(await log.archive.read_file(CLAIM_FILE_NAME))
        return len(contents) > 3

    contents = set()
    await log.add_bundle(10)
    monkeypatch.setattr(claim, "RENEWAL_INTERVAL", 0.05)
    monkeypatch.setattr(Archiver, "_add_bundle", lambda *_: wait_until_async(has_changed_repeatedly, "renewals"))
    assert await log.maintain_archive() is None
