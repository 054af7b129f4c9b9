"""Damage to the segment files of running storage nodes."""

import os
import shutil

import pytest

from coengage.core.clock import SteadyClock
from coengage.log.maintenance import schedule as maintenance
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.tail.tailer import LogTailer
from coengage.transport.files.client import FileClient
from tests.log.test_maintenance import corrupt_file, start_maintenance
from tests.log.test_tailer import Consumer
from tests.support.backups import back_up, read_backup_events
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import ALL_SLOTS, open_log, run_in_background
from tests.support.waiting import wait_until, wait_until_async


def make_unreadable(path):
    """Leave an entry whose `stat` and `open` fail, as on a bad sector."""
    path.unlink()
    path.symlink_to(path)


DAMAGES = {
    "bit_flip": corrupt_file,
    "truncation": lambda path: os.truncate(path, path.stat().st_size // 2),
    "extension": lambda path: os.truncate(path, path.stat().st_size + 1),
    "deletion": os.unlink,
    "read_error": make_unreadable,
    "directory_deletion": lambda path: shutil.rmtree(path.parents[1], ignore_errors=True),
}


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("damage")) as cluster:
        yield cluster


@pytest.fixture
async def log(storage):
    """Merged and unmerged segments of events and of directives."""
    for index in (0, 1):  # Listings omit an earlier test's unreadable entries, so garbage collection leaves them.
        damage_node(storage, index, lambda path: path.is_symlink() and path.unlink(missing_ok=True))
    async with open_log(storage.config) as log:
        await log.etcd.delete(SEGMENTS_PREFIX, prefix=True)
        for _ in range(2):
            await log.compact_log()
            await log.append_events(600)
            await log.delete_user("user-1")
        await wait_until_async(log.has_only_committed_files, "all copies", 20)
        yield log


def damage_node(storage, index, damage):
    for path in list(storage.get_data_directory(index).glob("files/*/*")):
        damage(path)


async def are_copies_intact(log):
    files = [segment.get_file(()) for segment in (await read_catalog(log.etcd)).segments]
    return all([await log.files.verify(address, file) for address in log.addresses for file in files])


@pytest.mark.parametrize("damage", DAMAGES)
async def test_damaged_copies_are_never_used_and_are_repaired(storage, log, monkeypatch, tmp_path, damage):
    monkeypatch.setattr(maintenance, "PASS_INTERVAL", 0.02)
    for index in (0, 1):  # Readers and the relay prefer these nodes.
        damage_node(storage, index, DAMAGES[damage])
    assert await log.read_all_rows() == log.get_expected_rows()
    async with LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as tailer:
        consumer = Consumer(tailer.subscribe(ALL_SLOTS, 0))
        async with run_in_background(consumer.subscription.run(consumer.apply_chunk)):
            assert await consumer.wait_for_rows() == log.get_expected_rows()
    await back_up(log, tmp_path)
    assert read_backup_events(tmp_path) == log.get_expected_rows()
    async with start_maintenance(log):
        await wait_until_async(lambda: are_copies_intact(log), "the repair", 20)
    damage_node(storage, 2, lambda path: path.unlink(missing_ok=True))
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_read_of_a_corrupt_copy_starts_its_repair(storage, log):
    damage_node(storage, 0, corrupt_file)
    for segment in (await read_catalog(log.etcd)).segments:
        async with FileClient(log.config) as files:  # A client avoids a node after a failure.
            await SegmentReader(files, log.addresses, ALL_SLOTS).read_rows([segment])
    await wait_until_async(lambda: are_copies_intact(log), "the repair", 20)


async def test_deleted_data_directory_is_restored_before_another_node_is_lost(storage, log, monkeypatch):
    monkeypatch.setattr(maintenance, "PASS_INTERVAL", 0.02)
    directory = storage.get_data_directory(0)
    shutil.rmtree(directory.rename(directory.with_suffix(".deleted")))
    async with start_maintenance(log):
        await wait_until_async(lambda: are_copies_intact(log), "the repair", 20)
    wait_until((directory / "etcd/member/wal").exists, "a new etcd member")
    storage.wait_until_ready()
    storage.kill_node(1)
    storage.wait_until_ready()
    assert await log.read_all_rows() == log.get_expected_rows()
