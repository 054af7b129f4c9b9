import asyncio
import functools

import pytest

from coengage.cli.node_files import override_config
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Range
from coengage.log.maintenance import merge
from coengage.log.maintenance import schedule as maintenance
from coengage.log.maintenance.compaction import Compactor
from coengage.log.maintenance.merge_client import request_merge
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.status import read_log_status
from coengage.log.read.reader import SegmentReader
from coengage.log.write import backpressure
from coengage.log.write.writer import LogWriter
from tests.support.event_log import ALL_SLOTS, open_log, start_maintenance
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def shorten_passes(monkeypatch):
    monkeypatch.setattr(maintenance, "PASS_INTERVAL", 0.02)


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


async def read_stored_rows(log):
    segments = (await read_catalog(log.etcd)).event_segments
    rows = await SegmentReader(log.files, log.addresses, ALL_SLOTS).read_rows(segments)
    return sorted(tuple(row.values()) for row in rows.to_pylist())


@pytest.mark.parametrize("block_width", [1, 16, 256])
async def test_merge_keeps_every_column(log, monkeypatch, block_width):
    monkeypatch.setattr(merge, "_SINGLE_STEP_BYTES", 0)
    monkeypatch.setattr(merge, "choose_block_width", lambda _: block_width)
    await log.append_events(600, event_types=("view", "click"))
    await log.append_events(10, backfill=True, event_types=("save",))
    rows = await read_stored_rows(log)
    await log.compact_log()
    assert [segment.is_merged for segment in (await read_catalog(log.etcd)).segments] == [True]
    assert await read_stored_rows(log) == rows
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize(
    ("retention", "history_window", "pool_window", "is_expired"),
    [
        ("1ms", "1ms", "1ms", True),
        ("1h", "1ms", "1ms", False),
        ("1ms", "1h", "1ms", False),
        ("1ms", "1ms", "1h", False),
    ],
)
async def test_retention_keeps_what_is_still_needed(log, retention, history_window, pool_window, is_expired):
    sections = {"build": {"history_window": history_window}, "serving": {"pool_window": pool_window}}
    config = override_config(log.config, log={"retention": retention}, **sections)
    log.compactor = Compactor(config, log.etcd, log.leader_condition, log.clock)
    await log.writer.append_hides(["item"])
    published_offset = await log.append_events(10)
    await log.append_events(10)
    await asyncio.sleep(0.01)
    await log.compact_log(published_offset)
    assert await log.read_all_rows() == log.get_expected_rows(after_offset=published_offset if is_expired else 0)
    assert len((await read_catalog(log.etcd)).hide_segments) == 1


async def test_backfill_waits_for_compaction_and_live_events_do_not(log, monkeypatch):
    monkeypatch.setattr(backpressure, "MAX_UNMERGED_BYTES", 0)
    monkeypatch.setattr(backpressure, "MAX_DELAY", 600)
    await log.append_events(10)
    with monkeypatch.context() as patch:
        patch.setattr(maintenance, "PASS_INTERVAL", 600)  # The first pass merges nothing.
        async with start_maintenance(log):
            await wait_until_async(lambda: read_log_status(log.etcd), "the log's status")
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="backfill is paused"):
        patch.setattr(backpressure, "MAX_DELAY", 0)
        patch.setattr(backpressure, "REFUSAL_BYTES", 0)
        await log.append_events(10, backfill=True)
    backfill = asyncio.create_task(log.append_events(10, backfill=True))
    await log.append_events(10)
    assert (await asyncio.wait([backfill], timeout=0.5))[0] == set()
    async with start_maintenance(log):
        await backfill
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize("limit", ["REFUSAL_BYTES", "MAX_UNMERGED_COUNT"])
async def test_backfill_without_a_controller_is_refused_until_one_has_merged(log, monkeypatch, limit):
    monkeypatch.setattr(backpressure, "_STATUS_INTERVAL", 0)
    await log.append_events(1000, backfill=True)
    [segment] = (await read_catalog(log.etcd)).segments
    monkeypatch.setattr(backpressure, limit, 2.5 * (segment.size if limit == "REFUSAL_BYTES" else 1))
    for _ in range(2):
        await log.append_events(1000, backfill=True)
    with pytest.raises(UnavailableError, match="3 segments wait for compaction, which needs a controller"):
        await log.append_events(1000, backfill=True)
    await log.append_events(10)

    async def is_merged():
        status = await read_log_status(log.etcd)
        return status and not status.unmerged_byte_count

    async with start_maintenance(log):
        await wait_until_async(is_merged, "an empty backlog")
    await log.append_events(1000, backfill=True)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_full_catalog_refuses_events_but_not_deletions_without_a_controller(log, monkeypatch):
    monkeypatch.setattr(backpressure, "MAX_SEGMENT_COUNT", 3)
    monkeypatch.setattr(backpressure, "COUNT_INTERVAL", 0.01)

    async def has_counted_segments():
        return log.writer._backpressure._segment_count == 3

    async with LogWriter(log.config, log.etcd, log.files) as log.writer:
        for _ in range(3):
            await log.append_events(10)
        await wait_until_async(has_counted_segments, "the writer's count of the segments")
        for backfill in (True, False):
            with pytest.raises(UnavailableError, match=r"log\.retention"):
                await log.append_events(10, backfill=backfill)
        await log.delete_user("user-1")
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_catalog_is_read_in_pages(log, monkeypatch):
    monkeypatch.setattr("coengage.log.metadata.catalog.Range", functools.partial(Range, page_size=1))
    offsets = []
    for _ in range(4):
        await log.compact_log()
        offsets.append(await log.append_events(10))
    assert [segment.last_offset for segment in (await read_catalog(log.etcd)).segments] == offsets
    assert [segment.last_offset for segment in (await read_catalog(log.etcd, offsets[1] - 1)).segments] == offsets[1:]


async def test_corrupt_copies_are_never_read_and_are_repaired(log):
    await log.append_events(1000)
    await log.compact_log()
    await wait_until_async(log.has_only_committed_files, "all copies")
    paths = sorted(log.config.log.merged_directory.glob("*/0*"))
    content = paths[0].read_bytes()
    for path in paths:
        corrupt_file(path)
    with pytest.raises(UnavailableError, match="checksum"):
        await log.read_all_rows()
    paths[2].write_bytes(content)
    assert await log.read_all_rows() == log.get_expected_rows()

    async def are_copies_intact():
        return all(path.read_bytes() == content for path in paths)

    async with start_maintenance(log):
        await wait_until_async(are_copies_intact, "the repair")


async def test_paused_node_does_not_stop_compaction(storage_cluster):
    async with open_log(storage_cluster.config) as log:
        await log.append_events(100)
        storage_cluster.pause_node(1)
        catalog = await read_catalog(log.etcd)
        request = merge.MergeRequest("merged/file", catalog.segments, [])
        with pytest.raises(UnavailableError, match="TimeoutError"):
            await asyncio.wait_for(request_merge(log.config, log.addresses[1], request), 14)
        assert (await request_merge(log.config, log.addresses[2], request)).row_count == 100
