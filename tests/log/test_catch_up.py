"""Storage nodes copy the committed segments by themselves. No controller runs in these tests."""

import shutil

import msgspec
import pytest

from coengage.core.errors import UnavailableError
from coengage.core.files import describe_file
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import CommitRejectedError, start_epoch
from coengage.roles.storage.etcd_wal import list_log_files
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("catch-up")) as cluster:
        yield cluster


@pytest.fixture
async def log(storage):
    storage.wait_until_ready()
    async with open_log(storage.config) as log:
        await log.etcd.delete("/log/segments/", prefix=True)
        for _ in range(5):
            await log.append_events(100)
        yield log


def erase_directory(storage, index, name=""):
    storage.kill_node(index)
    shutil.rmtree(storage.get_data_directory(index) / name)


async def test_each_replaced_disk_has_all_segments_before_its_member_starts(storage, log):
    segments = (await read_catalog(log.etcd)).segments
    for index in range(3):
        directory = storage.get_data_directory(index)
        erase_directory(storage, index)
        storage.start_node(index)
        wait_until(lambda directory=directory: list_log_files(directory / "etcd"), "the new member", 90)
        assert all((directory / "files" / segment.name).exists() for segment in segments)
        storage.wait_until_ready()
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_node_that_cannot_copy_a_segment_neither_votes_nor_counts(storage, log):
    erase_directory(storage, 0, "files")
    obstacle = storage.get_data_directory(0) / "files" / (await read_catalog(log.etcd)).segments[0].name
    obstacle.mkdir(parents=True)
    storage.start_node(0)
    storage.wait_for_health(0, lambda health: "copying 1 segments: " in (health.pending_step or ""), "a failed copy")
    with pytest.raises(UnavailableError, match="storage-0 has not caught up"):
        await log.files.put(log.addresses[0], describe_file("log/file", [b"data"]), [b"data"], sync=True)
    storage.pause_node(1)
    try:
        with pytest.raises(UnavailableError):
            await log.etcd.put("/key", b"", timeout=4)
    finally:
        storage.resume_node(1)
    obstacle.rmdir()
    storage.wait_until_ready()
    assert storage.read_health(0).missing_segment_count == 0


async def test_commit_is_rejected_if_its_majority_of_copies_included_a_replaced_disk(storage, log):
    epoch, segment = await start_epoch(log.etcd), (await read_catalog(log.etcd)).segments[0]
    content = await log.files.get(segment.get_file(log.addresses))
    segment = msgspec.structs.replace(segment, name=epoch.get_next_name("log"))
    for address in log.addresses[:2]:
        await log.files.put(address, segment.get_file(()), [content], sync=True)
    erase_directory(storage, 0)
    storage.start_node(0)
    storage.wait_until_ready()
    with pytest.raises(CommitRejectedError):
        await epoch.commit_segment(log.etcd, segment, [])


async def test_segment_without_any_copy_stays_missing_and_blocks_no_node(storage, log):
    name = (await read_catalog(log.etcd)).segments[0].name
    for index in range(3):
        storage.kill_node(index)
    for index in range(3):
        (storage.get_data_directory(index) / "files" / name).unlink(missing_ok=True)
    for index in range(3):
        storage.start_node(index)
    storage.wait_until_ready()
    assert [storage.read_health(index).missing_segment_count for index in range(3)] == [1] * 3
