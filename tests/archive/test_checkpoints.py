"""The archive's checkpoint of the aggregates, with real storage nodes and a worker's file service."""

import shutil
from dataclasses import replace

import pytest

from coengage.cli.node_files import override_config
from coengage.core.aggregates import AggregatePart, RetentionRule, StoredAggregates
from coengage.core.files import describe_file
from coengage.log.archive.checkpoint import CHECKPOINT_INTERVAL_MS, load_checkpoint
from coengage.log.archive.state import read_archive_state
from coengage.roles.worker.routes import add_checkpoint_route
from coengage.transport.files.service import FileService
from tests.support.archived_log import ALL_OFFSETS


class Worker:
    """`addresses` starts with one at which nothing listens, as if another worker were down."""

    def __init__(self, log, directory, port):
        config = override_config(log.config, node={"port": port})
        self.log, self.service = log, FileService(config, directory)
        self.addresses = f"127.0.0.1:{port + 1}", config.node.address
        add_checkpoint_route(self.service, log.archive, log.etcd)

    def write_aggregates(self, log_offset, cut_time_ms=0, unread_offset=0):
        parts = []
        for index in range(4):
            name = f"build-{log_offset}/{index}"
            self.service.store.write(name, [name.encode()], sync=False)
            file = replace(describe_file(name, [name.encode()]), addresses=self.addresses)
            parts.append(AggregatePart(file, 1, unread_offset))
        return StoredAggregates(RetentionRule(cut_time_ms, {}), log_offset, tuple(parts))

    async def maintain_archive(self, aggregates):
        async def read_aggregates():
            return aggregates

        return await self.log.maintain_archive(read_aggregates=read_aggregates)

    async def check_checkpoint(self, log_offset):
        """Assert that the archive's only directory is a checkpoint of the aggregates at `log_offset`."""
        checkpoint = (await read_archive_state(self.log.etcd)).checkpoint
        assert await self.log.archive.list_directories() == [checkpoint.directory]
        loaded = await load_checkpoint(self.log.config, checkpoint, self.addresses, "loaded")
        contents = [bytes(await self.log.files.get(file)).decode() for file in loaded.files]
        assert (loaded.log_offset, contents) == (log_offset, [f"build-{log_offset}/{index}" for index in range(4)])


@pytest.fixture
async def worker(log, tmp_path, first_port):
    worker = Worker(log, tmp_path, first_port)
    async with worker.service:
        yield worker


async def test_only_complete_aggregates_replace_a_checkpoint_and_only_after_a_day(worker):
    for log_offset, cut_time_ms, unread_offset, expected_offset in [
        (1, 0, 0, 1),
        (2, CHECKPOINT_INTERVAL_MS - 1, 0, 1),
        (3, CHECKPOINT_INTERVAL_MS, 2, 1),
        (4, CHECKPOINT_INTERVAL_MS, 0, 4),
    ]:
        assert await worker.maintain_archive(worker.write_aggregates(log_offset, cut_time_ms, unread_offset)) is None
        await worker.check_checkpoint(expected_offset)


async def test_damaged_or_lost_aggregates_leave_the_previous_checkpoint(worker, tmp_path):
    await worker.maintain_archive(worker.write_aggregates(1))
    aggregates = worker.write_aggregates(2, CHECKPOINT_INTERVAL_MS)
    (tmp_path / "build-2" / "3").write_bytes(b"damaged")
    assert "fails its checksum" in await worker.maintain_archive(aggregates)
    shutil.rmtree(tmp_path / "build-2")
    assert "cannot transfer" in await worker.maintain_archive(aggregates)
    await worker.check_checkpoint(1)


async def test_checkpoint_that_lacks_a_file_is_replaced(log, worker):
    await worker.maintain_archive(worker.write_aggregates(1))
    await log.archive.delete_file(min(await log.list_archived_names()))
    for _ in range(2):
        assert await worker.maintain_archive(worker.write_aggregates(2)) is None
    await worker.check_checkpoint(2)


async def test_deletion_is_pending_until_older_checkpoints_are_deleted(log, worker):
    await worker.maintain_archive(old_aggregates := worker.write_aggregates(1))
    await log.delete_user("deleted")
    for _ in range(4):
        await log.compact_log(ALL_OFFSETS)
    assert await log.count_pending_deletions() == 1
    assert await worker.maintain_archive(old_aggregates) is None
    assert (await log.count_pending_deletions(), await log.list_archived_names()) == (0, set())
    await worker.maintain_archive(worker.write_aggregates(ALL_OFFSETS))
    await worker.check_checkpoint(ALL_OFFSETS)
