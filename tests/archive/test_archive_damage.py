"""Damage to the archive is found without a reader, and costs only the damaged blocks."""

import dataclasses

import pytest

from coengage.core.errors import UnavailableError
from coengage.log.archive.bundle import INDEX_COPY_SUFFIX, read_index
from coengage.log.maintenance.erasure import ERASURE_KEY, read_erasure_state
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.recovery import give_up_segments
from coengage.log.metadata.status import read_log_status
from coengage.log.read.cut import open_cut
from tests.support.archived_log import ALL_OFFSETS
from tests.support.backups import back_up
from tests.support.damaged_log import damage_archived_block, run_fast_maintenance, wait_for_damaged_names
from tests.support.event_log import read_cut
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("suffix", ["", INDEX_COPY_SUFFIX])
async def test_truncated_index_is_reported_and_restored_from_its_copy(log, suffix):
    name = (await log.add_bundle(100)).name + suffix
    content = await log.archive.read_file(name)
    await log.archive.write_file(name, content[:-1])
    assert await log.read_all_rows() == log.get_expected_rows()
    assert f"{name} was missing or damaged" in await log.maintain_archive()
    assert await log.archive.read_file(name) == content


async def test_bundle_and_erasure_pass_of_release_0_5_0_continue(log):
    await log.append_events(10, user_id="deleted", backfill=True)
    await log.archive.delete_file((await log.add_bundle(100)).name + INDEX_COPY_SUFFIX)
    assert await log.maintain_archive() is None
    assert "deleted" in await log.check_archived_files()
    offset = await log.writer.append_deletions(["deleted"])
    state = b'{"purged_offset":0,"target_offset":%d,"cursor":0,"started_at_ms":1,"format_version":1}' % offset
    await log.etcd.put(ERASURE_KEY, state)
    await log.finish_erasure()
    assert "deleted" not in await log.check_archived_files()


async def test_flipped_bit_is_found_and_costs_one_block_once_it_is_given_up(log, monkeypatch, tmp_path):
    async def is_erased_from_intact_bundle():
        return (await read_catalog(log.etcd)).bundles[1].row_count == 1000

    async def is_erasure_reported():
        return (erasure := (await read_log_status(log.etcd)).erasure) and erasure.erased_offset == deletion_offset

    [segment] = await read_index(log.archive, (await log.add_bundle(2000)).name)
    lost_rows = log.get_expected_rows(await damage_archived_block(log, segment))
    await log.append_events(10, user_id="deleted", backfill=True)
    await log.add_bundle(1000)
    async with run_fast_maintenance(log, monkeypatch, ALL_OFFSETS):
        await wait_for_damaged_names(log, [segment.name])
        await log.delete_user("deleted")
        deletion_offset = await log.writer.append_deletions([f"unknown-{index}" for index in range(2000)])
        expected_rows = [row for row in log.get_expected_rows() if row not in lost_rows]
        await wait_until_async(is_erased_from_intact_bundle, "the erasure from the intact bundle")
        assert (await read_erasure_state(log.etcd)).purged_offset == 0
        async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
            assert await read_cut(dataclasses.replace(cut, skip_damaged=True)) == expected_rows
            with pytest.raises(UnavailableError, match="checksum"):
                await read_cut(cut)
        await give_up_segments(log.etcd, log.files, log.addresses, [segment.name])
        await wait_for_damaged_names(log, [])
        await wait_until_async(is_erasure_reported, "erased_offset")
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        assert (await read_cut(cut), cut.lost_row_count) == (expected_rows, len(lost_rows))
    assert 0 < len(lost_rows) < 300
    await back_up(log, tmp_path)
    assert await log.maintain_archive() is None


@pytest.mark.parametrize("damage", ["missing segment", "truncated segment", "both indexes"])
async def test_unreadable_file_is_reported_and_given_up(log, monkeypatch, damage):
    bundle = await log.add_bundle(600)
    await log.add_bundle(100)
    name = bundle.name if damage == "both indexes" else (await read_index(log.archive, bundle.name))[0].name
    await log.archive.delete_file(name + INDEX_COPY_SUFFIX)
    await (log.archive.delete_file(name) if damage == "missing segment" else log.archive.write_file(name, b"P"))
    async with run_fast_maintenance(log, monkeypatch):
        await wait_for_damaged_names(log, [name])
        await give_up_segments(log.etcd, log.files, log.addresses, [name])
        await wait_for_damaged_names(log, [])
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        assert await read_cut(cut) == log.get_expected_rows(after_offset=bundle.last_offset)
        assert cut.lost_row_count == 600
    assert await log.maintain_archive() is None
    await log.check_archived_files()
