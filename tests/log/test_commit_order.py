"""The order within a commit, and which writes conflict."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Put
from coengage.log.read.item_reader import read_item
from coengage.log.read.retractions import EventRange
from coengage.log.write.origin import WriteOrigin
from coengage.roles.server.app import retraction_routes
from tests.log.test_attributes import upsert_items
from tests.support.clocks import remove_clock_error

REQUEST = Put("/log/test-request", b"")


def create_origin(age):
    return WriteOrigin(read_clock() - age)


async def test_commit_follows_the_order_of_arrival(log):
    await upsert_items(log.writer, [{"item_id": "other", "stock": "old"}])
    offsets = await asyncio.gather(
        upsert_items(log.writer, [{"item_id": "tent", "stock": "new"}]),
        upsert_items(log.writer, [{"item_id": "tent", "stock": "old"}], origin=create_origin(0.5)),
    )
    assert offsets[0] == offsets[1]
    assert (await read_item(log.config, log.etcd, log.files, "tent")).attributes == {"stock": ["new"]}


@pytest.mark.parametrize("later_count", [1, 30_000])
async def test_only_writes_of_the_same_id_conflict(log, later_count):
    await upsert_items(log.writer, [{"item_id": "first", "stock": "old"}])
    origin = create_origin(0.5)
    await upsert_items(log.writer, [{"item_id": index, "stock": "new"} for index in range(later_count)])
    refusal, offset = await asyncio.gather(
        upsert_items(log.writer, [{"item_id": later_count - 1, "stock": "old"}], origin=origin),
        upsert_items(log.writer, [{"item_id": f"a{index}", "stock": "old"} for index in range(5000)], origin=origin),
        return_exceptions=True,
    )
    assert "a later change of the same ID" in str(refusal)
    assert isinstance(offset, int)


async def test_delayed_retraction_does_not_follow_an_overlapping_undo(log):
    origin = create_origin(1)
    await log.writer.append_retraction(EventRange(5, 9), is_undo=True)
    with pytest.raises(UnavailableError, match="a later change"):
        await log.writer.append_retraction(EventRange(1, 7), origin=origin)


async def test_retraction_omits_the_events_that_are_saved_during_its_count(log, monkeypatch):
    summarize_range, offsets = retraction_routes.summarize_range, [await log.append_events(1)]

    async def summarize_late(*arguments):
        offsets.append(await log.append_events(1))
        return await summarize_range(*arguments)

    monkeypatch.setattr(retraction_routes, "summarize_range", summarize_late)
    context = SimpleNamespace(config=log.config, etcd=log.etcd, files=log.files, log_writer=log.writer)
    request = SimpleNamespace(received_at=read_clock(), concurrent_until=read_clock(), headers={}, path="")
    result = await retraction_routes.retract_events(context, request, retraction_routes.RetractionRequest(1))
    (retraction,) = (await retraction_routes.list_retractions(context)).retractions
    assert result.event_count == 1 and offsets[0] <= retraction.events.last_offset < offsets[1]


async def test_hedged_copy_of_a_command_changes_nothing(log, monkeypatch):
    send_transaction, copies = log.etcd.txn, []

    async def record_transaction(conditions, operations, *arguments, **options):
        if REQUEST in operations:
            copies.append((conditions, operations))
        return await send_transaction(conditions, operations, *arguments, **options)

    monkeypatch.setattr(log.etcd, "txn", record_transaction)
    request_id = await log.writer.save_command(REQUEST, origin=WriteOrigin(), is_build=True)
    await send_transaction(*copies[0])
    assert (await log.etcd.get(REQUEST.key)).mod_revision == request_id


async def test_delayed_build_request_can_follow_another_but_no_rollback(log):
    origin = create_origin(1)
    for build_origin in WriteOrigin(), origin:
        await log.writer.save_command(REQUEST, origin=build_origin, is_build=True)
    with pytest.raises(UnavailableError, match="a later change"):
        await log.writer.save_command(REQUEST, origin=origin)
    await log.writer.save_command(REQUEST, origin=WriteOrigin())
    with pytest.raises(UnavailableError, match="a later change"):
        await log.writer.save_command(REQUEST, origin=origin, is_build=True)


async def test_slow_upsert_saves_the_items_that_were_not_overtaken(log):
    await upsert_items(log.writer, [{"item_id": "tent", "stock": "new"}])
    items = [{"item_id": item_id, "stock": "old"} for item_id in ("tent", "stove")]
    await upsert_items(log.writer, items, origin=create_origin(5))
    assert (await read_item(log.config, log.etcd, log.files, "stove")).attributes == {"stock": ["old"]}


async def test_write_does_not_replace_one_that_arrived_just_after_it(log, monkeypatch):
    remove_clock_error(monkeypatch)
    earlier_origin, later_origin = WriteOrigin((now := read_clock()) - 0.01), WriteOrigin(now)
    await upsert_items(log.writer, [{"item_id": "tent", "stock": "new"}], origin=later_origin)
    with contextlib.suppress(UnavailableError):
        await upsert_items(log.writer, [{"item_id": "tent", "stock": "old"}], origin=earlier_origin)
    assert (await read_item(log.config, log.etcd, log.files, "tent")).attributes == {"stock": ["new"]}
