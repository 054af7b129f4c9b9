"""A segment without an intact copy is reported, stops no other merge, and can be given up."""

import asyncio

import pytest

from coengage.core.clock import SteadyClock
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.losses import read_losses
from coengage.log.metadata.recovery import give_up_segments
from coengage.log.read.intact_reader import IntactBlockReader
from coengage.log.tail import tailer
from tests.support.backups import back_up
from tests.support.damaged_log import flip_bit, get_block_slots, run_fast_maintenance, wait_for_damaged_names
from tests.support.event_log import ALL_SLOTS, run_in_background
from tests.support.waiting import wait_until_async


async def damage_last_segment(log, storage, block_indexes):
    """Flip a bit of one block on each node, and return the segment."""
    await wait_until_async(log.has_only_committed_files, "all copies")
    segment = (await read_catalog(log.etcd)).segments[-1]
    for node_index, block_index in enumerate(block_indexes):
        path = storage.get_data_directory(node_index) / "files" / segment.name
        path.write_bytes(flip_bit(path.read_bytes(), segment.find_blocks(ALL_SLOTS)[block_index].start))
    return segment


@pytest.mark.parametrize("block_indexes", [(3, 3, 3), (3, 3, 4)])
async def test_only_blocks_without_any_intact_copy_are_given_up(
    log, shared_storage, monkeypatch, tmp_path, block_indexes
):
    async def are_others_merged():
        return [other for other in (await read_catalog(log.etcd)).segments if not other.is_merged] == [segment]

    offset = await log.append_events(100)
    await log.append_events(2000)
    segment = await damage_last_segment(log, shared_storage, block_indexes)
    slots = get_block_slots(segment.find_blocks(ALL_SLOTS)[3]) if len(set(block_indexes)) == 1 else range(0)
    lost_rows = log.get_expected_rows(slots, after_offset=offset)
    await log.append_events(100)
    async with run_fast_maintenance(log, monkeypatch):
        await wait_for_damaged_names(log, [segment.name])
        await wait_until_async(are_others_merged, "the merges of the intact segments")
        assert await read_losses(log.etcd) == []
    async with run_fast_maintenance(log, monkeypatch):
        await give_up_segments(log.etcd, log.files, log.addresses, [segment.name])
        await wait_for_damaged_names(log, [])
    assert await log.read_all_rows() == [row for row in log.get_expected_rows() if row not in lost_rows]
    assert sum(loss.row_count for loss in await read_losses(log.etcd)) == len(lost_rows)
    await back_up(log, tmp_path)


async def test_hides_are_given_up_only_if_they_are_damaged_and_every_node_answers(
    log, shared_storage, monkeypatch, first_port
):
    await log.writer.append_hides(["lost"])
    segment = await damage_last_segment(log, shared_storage, (0, 0, 0))
    await log.writer.append_hides(["intact"])
    intact_name = (await read_catalog(log.etcd)).segments[-1].name
    addresses = [*log.addresses[:2], f"127.0.0.1:{first_port}"]
    with pytest.raises(UnavailableError):
        await IntactBlockReader(log.files, addresses, ALL_SLOTS).read_hides([segment])
    async with run_fast_maintenance(log, monkeypatch):
        await wait_for_damaged_names(log, [segment.name])
        with pytest.raises(InvalidInputError, match="is not among"):
            await give_up_segments(log.etcd, log.files, log.addresses, [intact_name])
        with pytest.raises(InvalidInputError, match="may have an intact copy"):
            await give_up_segments(log.etcd, log.files, addresses, [segment.name])
        await give_up_segments(log.etcd, log.files, log.addresses, [segment.name])
        await wait_for_damaged_names(log, [])
    assert await log.read_hides() == {"intact": True}


@pytest.mark.parametrize(
    ("is_published", "age_seconds", "is_flagged"), [(True, 120, False), (True, -120, True), (False, 120, True)]
)
async def test_server_starts_without_damaged_events(
    log, shared_storage, monkeypatch, is_published, age_seconds, is_flagged
):
    async def apply_chunk(chunk):
        chunks.append(chunk)

    monkeypatch.setattr("coengage.log.tail.subscription._ACTIVE_USER_MS", -1000 * age_seconds)
    offset, chunks = await log.append_events(100), []
    segment = await damage_last_segment(log, shared_storage, (0, 0, 0))
    await log.append_events(50)
    async with tailer.LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as log_tailer:
        subscription = log_tailer.subscribe(ALL_SLOTS, offset if is_published else segment.first_offset - 1)
        async with run_in_background(subscription.run(apply_chunk)):
            await asyncio.wait_for(subscription.caught_up.wait(), 60)
    assert sum(len(chunk.events) for chunk in chunks) == 50
    assert chunks[-1].is_obsolete == is_flagged
