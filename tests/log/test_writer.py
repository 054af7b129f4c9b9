import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from coengage.core.errors import UnavailableError
from coengage.log.maintenance import garbage
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.cut import read_newest_offset
from coengage.log.write import commit_queue
from coengage.log.write.backpressure import Backpressure
from tests.support.event_log import open_log
from tests.support.waiting import wait_until_async


async def test_concurrent_batches_share_a_commit(log):
    offsets = await asyncio.gather(*(log.append_events(100) for _ in range(20)))
    assert len(set(offsets)) == 1
    assert await log.append_events(1) > offsets[0]
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_newest_offset_counts_only_commits_that_change_a_graph(log):
    assert await read_newest_offset(log.etcd) == 0
    offset = await log.append_events(1, backfill=True)
    await log.writer.append_hides(["item"])
    assert await read_newest_offset(log.etcd) == await log.append_events(0) == offset
    assert await log.writer.append_deletions(["user"]) == await read_newest_offset(log.etcd)


@pytest.fixture
def disable_backpressure(monkeypatch):
    """Make the commit the only etcd transaction of a backfill batch."""
    monkeypatch.setattr(Backpressure, "wait_for_compaction", AsyncMock())


@pytest.mark.usefixtures("disable_backpressure")
async def test_retried_commit_returns_its_first_offset(log, monkeypatch):
    await log.append_events(1, backfill=True)
    send_transaction, first_revisions = log.etcd.txn, []

    async def lose_first_response(*arguments, **options):
        monkeypatch.undo()
        first_revisions.append((await send_transaction(*arguments, **options)).revision)
        await log.compact_log()  # The descriptor of the first attempt is gone before the retry.
        return await send_transaction(*arguments, **options)

    monkeypatch.setattr(log.etcd, "txn", lose_first_response)
    assert [await log.append_events(10, backfill=True)] == first_revisions
    assert await log.read_all_rows() == log.get_expected_rows()


@pytest.mark.parametrize("is_epoch_ended", [False, True])
@pytest.mark.usefixtures("disable_backpressure")
async def test_writer_paused_across_garbage_collection(log, monkeypatch, is_epoch_ended):
    await log.append_events(1, backfill=True)
    send_transaction = log.etcd.txn
    monkeypatch.setattr(garbage, "EPOCH_TIMEOUT", 0 if is_epoch_ended else 3600)

    async def has_expected_files():
        await log.collect_garbage()
        return all(len(names) == (1 if is_epoch_ended else 2) for names in (await log.list_files()).values())

    async def pause_before_commit(*arguments, **options):
        monkeypatch.setattr(log.etcd, "txn", send_transaction)
        await wait_until_async(has_expected_files, "garbage collection")
        return await send_transaction(*arguments, **options)

    monkeypatch.setattr(log.etcd, "txn", pause_before_commit)
    await log.append_events(10, backfill=True)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_delayed_commit_cannot_follow_a_later_acknowledgement(log, monkeypatch):
    await log.writer.append_hides(["other"])
    delayed_arguments = []

    async def delay_transaction(*arguments, **_):
        delayed_arguments.extend(arguments)
        raise UnavailableError("timeout")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(log.etcd, "txn", delay_transaction)
        await log.writer.append_hides(["item"])
    await log.writer.append_hides(["item"], is_hidden=False)
    assert not (await log.etcd.txn(*delayed_arguments)).succeeded


async def test_a_minority_of_copies_is_never_committed(log, monkeypatch):
    put_file = log.files.put

    async def put_on_first_node(address, *arguments, sync):
        assert sync
        if address != log.addresses[0]:
            raise UnavailableError("disk is full")
        await put_file(address, *arguments, sync=sync)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match=r"no majority.*disk is full"):
        patch.setattr(log.files, "put", put_on_first_node)
        await log.append_events(10, backfill=True)
    assert (await read_catalog(log.etcd)).segments == []
    await log.append_events(10, backfill=True)
    await wait_until_async(log.has_only_committed_files, "removal of the uncommitted copy")
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_overload_refuses_whole_batches(log, monkeypatch):
    monkeypatch.setattr(commit_queue, "MAX_QUEUED_BYTES", 10_000)
    await log.append_events(1)  # A commit applies the limit.
    outcomes = await asyncio.gather(*(log.append_events(100) for _ in range(10)), return_exceptions=True)
    assert isinstance(outcomes[0], int) and "overloaded" in str(outcomes[-1])
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_cancelled_request_does_not_fail_its_group(log):
    requests = [asyncio.create_task(log.append_events(1)) for _ in range(2)]
    await asyncio.sleep(0)
    requests[0].cancel()
    assert await requests[1] > 0


async def test_ingest_needs_a_majority_and_survives_a_restart_of_all_nodes(storage_cluster):
    async with open_log(storage_cluster.config) as log:
        await log.append_events(10)
        storage_cluster.pause_node(0)
        for _ in range(50):  # More than the backlog that a node may have.
            await log.append_events(10)
        storage_cluster.kill_node(0)
        storage_cluster.kill_node(1)
        with pytest.raises(UnavailableError, match="no majority"):
            await log.append_events(10)
        storage_cluster.kill_node(2)
        for index in range(3):
            storage_cluster.start_node(index)
        storage_cluster.wait_until_ready()
        storage_cluster.kill_node(2)
        storage_cluster.wait_until_ready()
        await log.append_events(10)
        assert await log.read_all_rows() == log.get_expected_rows()


async def test_writer_stalled_past_the_deadline_does_not_commit(log, monkeypatch):
    await log.append_events(1, backfill=True)
    put_file = log.files.put

    async def block_after_upload(*arguments, **options):
        await put_file(*arguments, **options)
        time.sleep(0.5)

    monkeypatch.setattr(log.writer._backfill_queue, "_max_batch_age", 0.4)
    monkeypatch.setattr(log.files, "put", block_after_upload)
    with pytest.raises(UnavailableError, match=r"within 0\.4 s"):
        await log.append_events(10, backfill=True)
    monkeypatch.undo()
    await log.append_events(1, backfill=True)
    assert await log.read_all_rows() == log.get_expected_rows()
