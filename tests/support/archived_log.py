"""A RecordedLog with an archive."""

import asyncio
import contextlib
import os
import signal

from coengage.etcd.client import EtcdClient
from coengage.log.archive import archiver
from coengage.log.archive.archiver import Archiver
from coengage.log.archive.bundle import INDEX_COPY_SUFFIX, expand_bundles
from coengage.log.archive.store import Archive
from coengage.log.maintenance.erasure_monitor import ErasureMonitor
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.transport.files.client import FileClient
from tests.support.event_log import ALL_SLOTS, RecordedLog, open_log
from tests.support.waiting import wait_until_async

ALL_OFFSETS = 1 << 60


class ArchivedLog(RecordedLog):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.archive = Archive(self.config)

    async def maintain_archive(self, retained_offset=ALL_OFFSETS, config=None, read_aggregates=None):
        """Run one step as a new leader, and return the status's error."""
        leader = Archiver(config or self.config, self.etcd, self.leader_condition, self.clock, read_aggregates)
        await leader.maintain_archive(catalog := await read_catalog(self.etcd), self.addresses, retained_offset)
        return leader.get_status(catalog).error

    async def append_merged_events(self, row_count, **options):
        offset = await self.append_events(row_count, **{"backfill": True} | options)
        await self.compact_log()
        return offset

    async def add_bundle(self, row_count, **options):
        offset = await self.append_merged_events(row_count, **options)
        assert await self.maintain_archive() is None
        bundle = (await read_catalog(self.etcd)).bundles[-1]
        assert bundle.last_offset == offset
        return bundle

    async def list_archived_names(self):
        return {name for path in await self.archive.list_directories() for name in await self.archive.list_files(path)}

    async def check_archived_files(self):
        """Assert that the archive has exactly the committed files, and return the users in them."""
        bundles = (await read_catalog(self.etcd)).bundles
        segments = await expand_bundles(self.archive, bundles)
        copy_names = {bundle.name + INDEX_COPY_SUFFIX for bundle in bundles}
        assert await self.list_archived_names() == {segment.name for segment in (*bundles, *segments)} | copy_names
        rows = await SegmentReader(self.files, self.addresses, ALL_SLOTS, archive=self.archive).read_rows(segments)
        return set(rows["user_id"].to_pylist())

    async def count_pending_deletions(self):
        monitor = ErasureMonitor(self.config, self.etcd, self.files, self.leader_condition)
        catalog = await self.collect_garbage()
        return (await monitor.measure_erasure(catalog, await self.list_files())).pending_deletion_count

    async def finish_erasure(self):
        async def is_erased():
            await self.compact_log(ALL_OFFSETS)
            await self.maintain_archive()
            return await self.count_pending_deletions() == 0

        await wait_until_async(is_erased, "the erasure")

    async def prepare_move_and_erasure(self):
        """Give the next `maintain_archive` a bundle to add, and one to erase "deleted" from."""
        await self.append_events(10, user_id="deleted", backfill=True)
        await self.add_bundle(100)
        await self.delete_user("deleted")
        await self.append_merged_events(100)

    async def check_recovery(self):
        """Assert that an interrupted `maintain_archive` has lost nothing, and that a new leader finishes its work."""
        await self.collect_garbage()
        assert await self.read_all_rows() == self.get_expected_rows()
        await self.finish_erasure()
        assert await self.maintain_archive() is None
        assert "deleted" not in await self.check_archived_files()
        assert (await self.collect_garbage()).event_segments == []
        assert await self.read_all_rows() == self.get_expected_rows()

    async def clear_archive(self):
        for directory in await self.archive.list_directories():
            await self.archive.delete_directory(directory)
        await self.archive.delete_file("owner.json")


@contextlib.asynccontextmanager
async def open_empty_log(config):
    async with EtcdClient(config) as etcd:
        for item in (await etcd.range("/log/", prefix=True, keys_only=True)).items:
            if item.key != "/log/id":
                await etcd.delete(item.key)
    async with open_log(config) as base:
        log = ArchivedLog(config, base.etcd, base.files, base.writer)
        await log.collect_garbage()
        await log.clear_archive()
        yield log


def intercept_steps(monkeypatch, on_step):
    """Await `on_step()` after each of the archiver's writes to etcd, merges and requests to the archive."""

    def wrap_function(owner, name, is_step=lambda *_: True):
        async def call_function(*arguments, **options):
            result = await function(*arguments, **options)
            if is_step(*arguments):
                await on_step()
            return result

        function = getattr(owner, name)
        monkeypatch.setattr(owner, name, call_function)

    wrap_function(EtcdClient, "txn", lambda _, conditions, *__: bool(conditions))
    wrap_function(archiver, "request_merge")
    wrap_function(Archive, "_call")


def maintain_until_killed(monkeypatch, config, environment, step_count):
    """Run one step of the archiver in this process, which gets SIGKILL after `step_count` requests."""

    async def count_step():
        nonlocal step_count
        if (step_count := step_count - 1) == 0:
            os.kill(os.getpid(), signal.SIGKILL)

    async def maintain_archive():
        async with EtcdClient(config) as etcd, FileClient(config) as files:
            assert await ArchivedLog(config, etcd, files, None).maintain_archive() is None

    os.environ.update(environment)
    intercept_steps(monkeypatch, count_step)
    asyncio.run(maintain_archive())
