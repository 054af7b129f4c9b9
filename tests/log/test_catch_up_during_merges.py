"""A catch-up must end although merges replace the segments faster than the node copies them."""

import asyncio

from coengage.log.metadata.catalog import read_catalog
from coengage.roles.storage.segment_repair import SegmentRepairer
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore
from tests.support.event_log import run_in_background
from tests.support.waiting import wait_until_async


async def test_catch_up_ends_although_a_merge_precedes_every_copy(log, tmp_path):
    class OvertakenClient(FileClient):
        async def download(self, *arguments, **options):
            async with lock:
                if not repairer.has_caught_up.is_set():
                    await log.compact_log()
                    await wait_until_async(log.has_only_committed_files, "the garbage collection")
                    await log.append_events(10)
            await super().download(*arguments, **options)

    async def has_all_segments():
        names = {segment.name for segment in (await read_catalog(log.etcd)).segments}
        return repairer.has_caught_up.is_set() and names <= store.list_files().keys()

    await log.append_events(10)
    async with OvertakenClient(log.config) as files:
        store, lock = FileStore(tmp_path, 0, {}), asyncio.Lock()
        repairer = SegmentRepairer(log.config, log.etcd, files, store, lambda _: True)
        async with run_in_background(repairer.run()):
            await wait_until_async(has_all_segments, "the catch-up", 60)
