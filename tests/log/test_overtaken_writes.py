"""A write that later ones have overtaken keeps its other rows, and a retraction ends at its arrival."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.log.format.records import RecordType
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.item_reader import read_item
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.writer import LogWriter
from coengage.roles.server.app import retraction_routes
from tests.log.test_attributes import upsert_items
from tests.support.clocks import remove_clock_error


async def read_attributes(log):
    rows = await log.reader.read_rows((await read_catalog(log.etcd)).attribute_segments, RecordType.ATTRIBUTE)
    return {(row["item_id"], row["attribute"]): row["values"][0] for row in rows.sort_by("offset").to_pylist()}


@pytest.mark.parametrize(("item_count", "later_count"), [(3, 1), (20_000, 1), (20_000, 5000)])
async def test_only_the_overtaken_attributes_are_omitted(log, item_count, later_count):
    await upsert_items(log.writer, [{"item_id": 0, "price": "first"}])  # Loads the kernels.
    origin = WriteOrigin(read_clock() - 1)
    await upsert_items(log.writer, [{"item_id": index, "price": "new"} for index in range(later_count)])
    items = [{"item_id": index, "price": "old", "stock": "old"} for index in range(item_count)]
    await upsert_items(log.writer, items, origin=origin)
    expected = dict.fromkeys(itertools.product(map(str, range(item_count)), ["price", "stock"]), "old")
    expected |= {(str(index), "price"): "new" for index in range(later_count)}
    for _ in range(2):
        assert await read_attributes(log) == expected
        assert (await read_item(log.config, log.etcd, log.files, "0")).attributes == {
            "price": ["new"],
            "stock": ["old"],
        }
        await log.compact_log()


async def test_upsert_is_saved_although_each_of_its_uploads_is_overtaken(log, monkeypatch):
    async def upload_slowly(*arguments):
        await asyncio.sleep(0.01)
        await upsert_items(log.writer, [{"item_id": next(indexes), "price": "new"}])
        return await upload_file(*arguments)

    remove_clock_error(monkeypatch)
    async with LogWriter(log.config, log.etcd, log.files) as writer:
        indexes, upload_file = itertools.count(), writer._uploader.upload_file
        monkeypatch.setattr(writer._uploader, "upload_file", upload_slowly)
        await upsert_items(writer, [{"item_id": index, "price": "old"} for index in range(1000)])
    assert await read_attributes(log) == {(str(index), "price"): "old" if index else "new" for index in range(1000)}


async def test_concurrent_unhide_is_acknowledged_without_undoing_the_later_hide(log, monkeypatch):
    remove_clock_error(monkeypatch)
    await log.writer.append_hides(["tent"], origin=WriteOrigin(now := read_clock()))
    await log.writer.append_hides(["tent"], is_hidden=False, origin=WriteOrigin(now - 0.01))
    for _ in range(2):
        assert await log.read_hides() == {"tent": True}
        await log.compact_log()


async def test_each_write_of_a_commit_has_its_own_arrival_time(log, monkeypatch):
    remove_clock_error(monkeypatch)
    now = read_clock()
    offsets = await asyncio.gather(
        log.writer.append_hides(["earlier"], origin=WriteOrigin(now - 0.2)),
        log.writer.append_hides(["later"], origin=WriteOrigin(now)),
    )
    await log.writer.append_hides(["earlier", "later"], is_hidden=False, origin=WriteOrigin(now - 0.1))
    assert offsets[0] == offsets[1]
    assert await log.read_hides() == {"earlier": False, "later": True}


async def test_write_that_may_have_arrived_earlier_omits_no_row(log, monkeypatch):
    remove_clock_error(monkeypatch)
    await log.writer.append_hides(["tent"], origin=WriteOrigin(now := read_clock(), concurrency_seconds=0.1))
    await log.writer.append_hides(["tent"], is_hidden=False, origin=WriteOrigin(now - 0.1))
    assert await log.read_hides() == {"tent": False}


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_write_from_before_a_step_back_of_the_clocks_omits_no_row(log, monkeypatch, is_restarted):
    async def read_shifted_clock(address):
        return (await read_node_clock(address))[0] - 2, 0.0

    await log.writer.append_hides(["tent"], origin=WriteOrigin(now := read_clock()))
    read_node_clock = log.files.read_clock
    monkeypatch.setattr(log.files, "read_clock", read_shifted_clock)
    async with LogWriter(log.config, log.etcd, log.files) as new_writer:
        writer = new_writer if is_restarted else log.writer
        for _ in range(2):  # The first synchronization may have started before the step.
            await writer.clock.has_stepped()
        with pytest.raises(UnavailableError, match="a later change"):
            await writer.append_hides(["tent", "stove"], is_hidden=False, origin=WriteOrigin(now + 0.001))


async def test_retraction_covers_no_event_that_was_saved_just_after_its_arrival(log):
    earlier_offset, received_at = await log.append_events(1), read_clock()
    arrival_ms = log.writer.clock.convert_time(received_at).latest_ms
    while True:  # Events within the measured clock errors are concurrent.
        later_offset = await log.append_events(1)
        segment = (await read_catalog(log.etcd)).segments[-1]
        if segment.acknowledged_at - segment.time_error_ms > arrival_ms + 50:
            break
    context = SimpleNamespace(config=log.config, etcd=log.etcd, files=log.files, log_writer=log.writer)
    request = SimpleNamespace(received_at=received_at, concurrent_until=received_at + 60, headers={}, path="")
    await retraction_routes.retract_events(context, request, retraction_routes.RetractionRequest(1))
    (retraction,) = (await retraction_routes.list_retractions(context)).retractions
    assert earlier_offset <= retraction.events.last_offset < later_offset
