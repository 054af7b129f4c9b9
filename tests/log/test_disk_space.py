import asyncio
import shutil
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from coengage.core.errors import UnavailableError
from coengage.core.files import describe_file
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.log.maintenance import merge_space
from coengage.log.maintenance import schedule as maintenance
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.maintenance.merge_client import request_merge
from coengage.log.metadata.catalog import PIN_KEY, read_catalog
from coengage.log.metadata.epoch import start_epoch
from coengage.transport.files.client import FileClient
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log, start_maintenance
from tests.support.waiting import wait_until_async


async def test_nearly_full_disk_refuses_events_and_their_repair_but_accepts_merges(tmp_path):
    config = {"node": {"reserved_disk_mib": int(0.7 * shutil.disk_usage(tmp_path).free) >> 20}}
    with StorageCluster(tmp_path, node_count=1, config=config) as storage:
        async with open_log(storage.config) as log:
            [address], files = log.addresses, log.files
            with pytest.raises(UnavailableError, match="disk is full"):
                await log.append_events(1)
            with pytest.raises(UnavailableError, match="disk is full"):
                await files.replicate(address, replace(describe_file("log/file", [b"data"]), addresses=(address,)))
            await files.put(address, describe_file("merged/file", [b"data"]), [b"data"], sync=True)
            assert await files.list_files(address) == {"merged/file": 4}
            assert await files.read_free_bytes(address, WRITTEN_DIRECTORY) < 0
            assert await files.read_free_bytes(address, MERGED_DIRECTORY) > 0


async def test_output_of_an_abandoned_merge_is_collected_at_once_and_that_of_a_running_merge_is_not(log):
    await log.append_events(100)
    name = (await start_epoch(log.etcd)).get_next_name(MERGED_DIRECTORY)
    log.compactor.output_names.add(name)
    await request_merge(log.config, log.addresses[0], MergeRequest(name, (await read_catalog(log.etcd)).segments, []))

    async def count_copies():
        await log.collect_garbage()
        return sum(name in listing for listing in (await log.list_files()).values())

    assert min([await count_copies() for _ in range(3)]) >= 2
    log.compactor.output_names.clear()
    await wait_until_async(log.has_only_committed_files, "removal of the output")
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.fixture
async def full_log(log, monkeypatch):
    """A log with an unmerged segment, whose storage nodes report no free space."""
    monkeypatch.setattr(merge_space, "MAX_MERGED_BYTES", 0)
    monkeypatch.setattr(merge_space, "STALL_TIMEOUT", 600)
    monkeypatch.setattr(FileClient, "read_free_bytes", AsyncMock(return_value=0))
    await log.append_events(100)
    await wait_until_async(log.has_only_committed_files, "all copies")
    return log


def wait_for_merge_space(log):
    return asyncio.wait_for(merge_space.wait_for_merge_space(log.config, log.etcd, log.leader_condition), 60)


async def test_cut_waits_until_merges_have_freed_the_disks_despite_an_interrupted_build(full_log, monkeypatch):
    monkeypatch.setattr(maintenance, "PASS_INTERVAL", 0.02)
    await full_log.etcd.put(PIN_KEY, b"")
    wait = asyncio.create_task(wait_for_merge_space(full_log))
    assert not (await asyncio.wait([wait], timeout=1))[0]
    async with start_maintenance(full_log):
        await wait
    assert [segment.is_merged for segment in (await read_catalog(full_log.etcd)).segments] == [True]


async def test_cut_proceeds_if_merges_free_nothing(full_log, monkeypatch):
    monkeypatch.setattr(merge_space, "STALL_TIMEOUT", 0.1)
    await wait_for_merge_space(full_log)
    assert await full_log.read_all_rows() == full_log.get_expected_rows()


@pytest.mark.parametrize("delay", [0, 600])
async def test_cut_does_not_wait_for_a_full_or_paused_minority(full_log, delay):
    async def read_free_bytes(address, _name):
        return await asyncio.sleep(delay, 0) if address == full_log.addresses[0] else 1 << 30

    FileClient.read_free_bytes.side_effect = read_free_bytes
    await wait_for_merge_space(full_log)
    assert await full_log.read_all_rows() == full_log.get_expected_rows()
