"""Kills and pauses of the S3 server and of the storage nodes."""

import asyncio
import itertools
import random
import signal

import pytest

from coengage.log.archive import archiver
from coengage.log.maintenance import schedule
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.status import read_log_status
from coengage.log.read.cut import open_cut
from tests.support.archived_log import ALL_OFFSETS, intercept_steps
from tests.support.event_log import run_in_background
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("step_count", [2, 3, 6, 10])
async def test_s3_server_is_killed_during_a_move_or_an_erasure(log, s3_server, monkeypatch, step_count):
    async def count_step():
        if next(steps) == step_count:
            s3_server.kill_process()

    steps = itertools.count(1)
    await log.prepare_move_and_erasure()
    with monkeypatch.context() as patch:
        intercept_steps(patch, count_step)
        await log.maintain_archive()
    assert s3_server.process.returncode == -signal.SIGKILL
    await asyncio.to_thread(s3_server.start_process)
    await log.check_recovery()


async def test_stalled_archive_stops_neither_ingest_nor_merges_nor_cuts(log, s3_server, monkeypatch):
    async def is_reported():
        await log.append_events(10, backfill=True)
        return (status := await read_log_status(log.etcd)) and status.archive.error

    async def is_merged():
        return all(segment.is_merged for segment in (await read_catalog(log.etcd)).segments)

    async def has_resumed():
        return (status := (await read_log_status(log.etcd)).archive).bundle_count > 1 and not status.error

    monkeypatch.setattr(schedule, "PASS_INTERVAL", 0.1)
    await log.add_bundle(100)
    s3_server.process.send_signal(signal.SIGSTOP)
    maintenance = schedule.run_maintenance(log.config, log.etcd, log.files, log.leader_condition, lambda: ALL_OFFSETS)
    async with run_in_background(maintenance):
        try:
            await log.append_events(100, backfill=True)
            await wait_until_async(is_merged, "a merge")
            async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
                assert cut.row_count == 200
            await wait_until_async(is_reported, "the archive's error", timeout=120)
        finally:
            s3_server.process.send_signal(signal.SIGCONT)
        await wait_until_async(has_resumed, "the next bundle")
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_storage_node_is_killed_after_its_upload(log, storage, monkeypatch):
    async def kill_after_merge(config, address, request):
        monkeypatch.setattr(archiver, "request_merge", request_merge)
        await request_merge(config, address, request)  # Its response is discarded, as if the kill had preceded it.
        storage.kill_node(index := log.addresses.index(address))
        killed_indexes.append(index)
        return await request_merge(config, address, request)

    request_merge, killed_indexes = archiver.request_merge, []
    await log.prepare_move_and_erasure()
    monkeypatch.setattr(archiver, "request_merge", kill_after_merge)
    await log.maintain_archive()
    storage.start_node(*killed_indexes)
    await asyncio.to_thread(storage.wait_until_ready)
    await log.check_recovery()


async def test_reads_are_exact_while_leaders_change_during_merges_moves_and_erasures(log, monkeypatch):
    async def run_term():
        maintenance = schedule.run_maintenance(
            log.config, log.etcd, log.files, log.leader_condition, lambda: ALL_OFFSETS
        )
        async with run_in_background(maintenance):
            for _ in range(generator.randrange(1, 6)):
                await log.append_events(300, backfill=True, timestamp=1)
                await log.delete_user(f"user-{generator.randrange(100)}")
                assert await log.read_all_rows() == log.get_expected_rows()
        return len((await read_catalog(log.etcd)).bundles) >= 8

    monkeypatch.setattr(schedule, "PASS_INTERVAL", 0.01)
    monkeypatch.setattr(schedule, "MAX_UNMERGED_PASSES", 1)
    generator = random.Random(0)
    await wait_until_async(run_term, "8 bundles", timeout=240)
    await log.finish_erasure()
    await log.maintain_archive()
    assert await log.check_archived_files() <= {row[0] for row in log.get_expected_rows()}
    assert await log.read_all_rows() == log.get_expected_rows()
