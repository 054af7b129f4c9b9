import asyncio
import contextlib
import math
import time
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.cli.node_files import override_config
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.core.slots import SLOTS_PER_STRIPE, compute_slot, get_shard_slots
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.tail import subscription as subscription_module
from coengage.log.tail.poller import Poll, SharedPolls, combine_polls
from coengage.log.tail.tailer import LogTailer
from coengage.log.write.writer import LogWriter
from coengage.transport.cluster_clock import ClusterClock, ClusterTime
from tests.support.clocks import emulate_suspend, shift_clock
from tests.support.event_log import ALL_SLOTS, convert_to_tuples, open_log, run_in_background
from tests.support.waiting import wait_until_async


class Consumer:
    def __init__(self, subscription):
        self.subscription = subscription
        self.rows, self.hides, self.deleted_ids, self.times_ms = [], [], [], []

    async def apply_chunk(self, chunk):
        assert max(len(chunk.events), len(chunk.hides), len(chunk.deletions)) <= subscription_module.MAX_CHUNK_ROWS
        self.hides += [(hide["item_id"], hide["is_hidden"]) for hide in chunk.hides.to_pylist()]
        self.deleted_ids += (user_ids := chunk.deletions["user_id"].to_pylist())
        self.rows = [row for row in self.rows if row[0] not in user_ids]
        self.rows += convert_to_tuples(chunk.events)
        self.times_ms += chunk.events["acknowledged_at"].to_pylist()

    async def wait_for_rows(self):
        """Return the rows once everything that was acknowledged before this call is applied."""
        start_time = read_clock()

        async def is_applied():
            return self.subscription.applied_at >= start_time

        await wait_until_async(is_applied, "a complete read of the log")
        offsets = [row[4] for row in self.rows]
        assert offsets == sorted(offsets)
        return sorted(self.rows)


@contextlib.asynccontextmanager
async def run_consumer(tailer, slots=ALL_SLOTS, log_offset=0):
    consumer = Consumer(tailer.subscribe(slots, log_offset))
    async with run_in_background(consumer.subscription.run(consumer.apply_chunk)):
        yield consumer


@pytest.fixture
async def tailer(log, monkeypatch):
    monkeypatch.setattr(subscription_module, "MAX_CHUNK_ROWS", 500)
    async with LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as log_tailer:
        yield log_tailer


@pytest.fixture
def disable_prefetch(monkeypatch):
    """Make tailers read blocks from the file service, as they do if the relay's node lacks a segment."""
    monkeypatch.setattr(SegmentReader, "_get_prefetched", lambda *_: None)


@pytest.mark.parametrize("is_prefetched", [False, True])
async def test_every_event_is_delivered_once_during_compaction(log, tailer, request, is_prefetched):
    if not is_prefetched:
        request.getfixturevalue("disable_prefetch")

    async def write_batches(delay):
        async with LogWriter(log.config, log.etcd, log.files) as writer:
            for index in range(25):
                await log.append_events(700 if index % 5 == 0 else 20, backfill=index % 7 == 0, writer=writer)
                if index % 10 == 5:
                    await log.delete_user(f"user-{index}")
                await asyncio.sleep(delay)

    async def compact_continuously():
        while True:
            await log.compact_log()
            await log.collect_garbage()

    slots = get_shard_slots(1, 3)
    async with run_consumer(tailer, slots) as first_consumer, run_in_background(compact_continuously()):
        await write_batches(0)
        async with run_consumer(tailer) as second_consumer:
            await asyncio.gather(write_batches(0.01), write_batches(0.08))
            assert await first_consumer.wait_for_rows() == log.get_expected_rows(slots, include_backfill=False)
            assert await second_consumer.wait_for_rows() == log.get_expected_rows(include_backfill=False)


async def test_large_merged_segment_is_replayed_one_stripe_at_a_time(log, tailer, monkeypatch):
    for _ in range(3):
        await log.append_events(600)
    await log.compact_log()
    monkeypatch.setattr("coengage.log.read.reader._GROUP_BYTES", 1)
    subscription, chunks, complete_offsets = tailer.subscribe(ALL_SLOTS, 0), [], [0]

    async def apply_chunk(chunk):
        chunks.append(convert_to_tuples(chunk.events))
        complete_offsets.append(max(complete_offsets[-1], chunk.offset))

    async with run_in_background(subscription.run(apply_chunk)):
        await subscription.caught_up.wait()
    assert sorted(row for rows in chunks for row in rows) == log.get_expected_rows()
    assert all(row[4] > offset for rows, offset in zip(chunks, complete_offsets, strict=False) for row in rows)
    for rows in filter(None, chunks):
        assert len({compute_slot(row[0].encode()) // SLOTS_PER_STRIPE for row in rows}) == 1
        assert rows == sorted(rows, key=lambda row: row[4])


async def test_compaction_between_a_poll_and_its_read(log, tailer, disable_prefetch, monkeypatch):
    read_ranges = log.files.read_ranges

    async def compact_before_reading(*arguments):
        monkeypatch.setattr(log.files, "read_ranges", read_ranges)
        await log.compact_log()
        await wait_until_async(log.has_only_committed_files, "removal of the polled segment")
        return await read_ranges(*arguments)

    await log.append_events(600)
    async with run_consumer(tailer) as consumer:
        await consumer.wait_for_rows()
        monkeypatch.setattr(log.files, "read_ranges", compact_before_reading)
        await log.append_events(600)
        assert await consumer.wait_for_rows() == log.get_expected_rows()


@pytest.mark.parametrize("is_compacted", [False, True])
async def test_replay_starts_at_the_earlier_of_log_offset_and_pool_window(log, tailer, is_compacted):
    await log.writer.append_hides(["a", "b", "user-1"])
    await log.writer.append_hides(["a"], is_hidden=False)
    log_offset = await log.append_events(600)
    await log.append_events(5, user_id="user-1")
    await log.delete_user("user-1")
    await log.append_events(5, user_id="user-1")
    if is_compacted:
        await log.compact_log()
    await asyncio.sleep(0.01)
    short_window_config = override_config(log.config, serving={"pool_window": "1ms"})
    async with (
        LogTailer(short_window_config, log.etcd, log.files, SteadyClock.start()) as short_window_tailer,
        run_consumer(short_window_tailer, log_offset=log_offset) as offset_consumer,
        run_consumer(tailer, log_offset=log_offset) as window_consumer,
    ):
        assert await offset_consumer.wait_for_rows() == log.get_expected_rows(after_offset=log_offset)
        assert await window_consumer.wait_for_rows() == log.get_expected_rows()
    assert offset_consumer.hides == [("b", True), ("user-1", True), ("a", False)]
    assert offset_consumer.deleted_ids == ["user-1"]


@pytest.mark.parametrize("is_id_erased", [False, True])
async def test_deletion_before_the_log_cut_is_not_delivered_but_drops_retries(log, tailer, is_id_erased):
    await log.append_events(20, user_id="user-1")
    await log.delete_user("user-1")
    log_offset = await log.append_events(20, user_id="user-1")
    if is_id_erased:
        await log.compact_log(log_offset)
    async with run_consumer(tailer, log_offset=log_offset) as consumer:
        await consumer.wait_for_rows()
        await log.append_events(20, user_id="user-1")
        assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert 0 < len(consumer.rows) < 40 and consumer.deleted_ids == []


async def test_version_load_reads_no_past_deletion(log, tailer, monkeypatch):
    log_offset = await log.writer.append_deletions([f"user-{index}" for index in range(1000)])
    async with run_consumer(tailer) as consumer:
        await consumer.wait_for_rows()
        monkeypatch.setattr(log.files, "read_ranges", read_ranges := AsyncMock(wraps=log.files.read_ranges))
        async with run_consumer(tailer, log_offset=log_offset) as next_consumer:
            await next_consumer.wait_for_rows()
    assert (len(consumer.deleted_ids), next_consumer.deleted_ids, read_ranges.call_count) == (1000, [], 0)


@pytest.mark.parametrize("method_name", ["send_hedged_request", "read_ranges"])
async def test_an_unreadable_log_is_lag_and_an_idle_log_is_not(log, tailer, disable_prefetch, monkeypatch, method_name):
    failures = asyncio.Queue()

    async def fail_read(*_, **__):
        failures.put_nowait(None)
        await asyncio.sleep(0.01)
        raise UnavailableError("timeout")

    async with run_consumer(tailer) as consumer:
        assert consumer.subscription.applied_at == -math.inf
        assert await consumer.wait_for_rows() == await consumer.wait_for_rows() == []
        with monkeypatch.context() as patch:
            patch.setattr(tailer._relay if method_name == "send_hedged_request" else log.files, method_name, fail_read)
            if method_name == "send_hedged_request":
                await failures.get()  # The poll that was already waiting has returned.
            await log.append_events(10)
            acknowledgement_time = read_clock()
            for _ in range(3):
                await failures.get()
            assert consumer.subscription.applied_at < acknowledgement_time
        assert await consumer.wait_for_rows() == log.get_expected_rows()


async def test_hide_and_deletion_pass_a_backlog_and_remove_the_events_that_were_read_ahead(log, tailer):
    for _ in range(2):
        await log.append_events(2500, user_id="user-1", timestamp=1)
    consumer, event_counts = Consumer(tailer.subscribe(ALL_SLOTS, 0)), []

    async def apply_chunk(chunk):
        await consumer.apply_chunk(chunk)
        if chunk.events and not event_counts:
            await log.writer.append_hides(["hidden"])
            await log.delete_user("user-1")
        if chunk.events:
            event_counts.append(len(chunk.events))
            await tailer._polls.wait_for_poll(0)
            await asyncio.sleep(0.01)

    async with run_in_background(consumer.subscription.run(apply_chunk)):
        await consumer.subscription.caught_up.wait()
    assert (consumer.hides, consumer.deleted_ids, consumer.rows) == ([("hidden", True)], ["user-1"], [])
    assert sum(event_counts) < 5000


async def test_parts_that_were_read_ahead_are_delivered_before_a_failure(log, monkeypatch):
    for _ in range(2):
        await log.append_events(600)
        await log.compact_log()
    segments, read_ranges = (await read_catalog(log.etcd)).event_segments, log.files.read_ranges

    async def read_first_segment(requests, *arguments):
        if requests[0][0].name != segments[0].name:
            raise UnavailableError("timeout")
        return await read_ranges(requests, *arguments)

    monkeypatch.setattr(log.files, "read_ranges", read_first_segment)
    reader, parts = SegmentReader(log.files, log.addresses, ALL_SLOTS, max_group_bytes=1), []
    with pytest.raises(UnavailableError):
        async for part in reader.map_groups(segments, len, is_bulk=False, read_ahead=4):
            parts.append(part)
    assert parts[-1][0] == segments[:1] and sum(row_count for _, row_count in parts) == 600


async def test_poll_goes_to_a_second_relay_while_the_first_only_sends_heartbeats(log, tailer, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    async with run_consumer(tailer) as consumer:
        await consumer.wait_for_rows()
        monkeypatch.setattr(tailer._relay._connections[0], "send_message", wait_forever)
        for _ in range(2):
            await log.append_events(600)
            assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert log.addresses[0] in tailer._relay.list_avoided_nodes()


async def test_node_whose_relay_answers_is_not_avoided_after_all_relays_were_late(log, tailer):
    async with run_consumer(tailer) as consumer:
        await consumer.wait_for_rows()
        for connection in tailer._relay._connections:
            connection.avoided_until = math.inf
        await consumer.wait_for_rows()
        assert len(tailer._relay.list_avoided_nodes()) < len(log.addresses)


async def test_shared_polls_recover_from_an_error_and_resume_at_the_callers_revision_after_an_idle_period():
    results = [CorruptFileError("descriptor"), *(Poll(read_clock() - age, 0, Catalog(5, [])) for age in (0, 60, 0))]
    polls = SharedPolls(read_poll := AsyncMock(side_effect=results))
    with pytest.raises(CorruptFileError):
        await polls.wait_for_poll(1)
    for after_revision in (2, 3, 9):
        await polls.wait_for_poll(after_revision)
    assert [call.args[0] for call in read_poll.await_args_list] == [1, 2, 5, 9]


def test_combined_polls_have_each_segment_once_although_relays_differ():
    def create_poll(after_revision, revision):
        segments = [Mock(last_offset=offset + 1, is_merged=False) for offset in range(after_revision, revision)]
        return Poll(0.0, after_revision, Catalog(revision, segments))

    poll = combine_polls([create_poll(0, 1), create_poll(2, 6), create_poll(4, 4), create_poll(4, 8)], 0)
    assert (poll.after_revision, [segment.last_offset for segment in poll.catalog.segments]) == (2, [3, 4, 5, 6, 7, 8])


async def test_tailer_reads_only_the_relay_and_continues_when_it_is_paused(storage_cluster, monkeypatch):
    async with (
        open_log(storage_cluster.config) as log,
        LogTailer(log.config, log.etcd, log.files, SteadyClock.start()) as tailer,
    ):
        direct_reads = [AsyncMock(wraps=log.etcd.range), AsyncMock(wraps=log.files.read_ranges)]
        monkeypatch.setattr(log.etcd, "range", direct_reads[0])
        monkeypatch.setattr(log.files, "read_ranges", direct_reads[1])

        async def is_relayed():
            call_counts = [read.call_count for read in direct_reads]
            await log.append_events(600)
            assert await consumer.wait_for_rows() == log.get_expected_rows()
            return call_counts == [read.call_count for read in direct_reads]

        async with run_consumer(tailer) as consumer:
            await wait_until_async(is_relayed, "a read through the relay")
            storage_cluster.pause_node(0)
            pause_time = read_clock()
            await wait_until_async(is_relayed, "a read through the next node's relay")
            assert tailer._relay._connections[0].avoided_until > pause_time


def assert_times_since(times_ms, start_time):
    assert start_time - 1 < min(times_ms) / 1000 <= max(times_ms) / 1000 < time.time() + 1


@pytest.mark.parametrize(("writer_error", "reader_error"), [(-36_000, 0), (36_000, 0), (0, -36_000), (0, 36_000)])
async def test_replay_keeps_recent_events_despite_a_wrong_clock(log, monkeypatch, writer_error, reader_error):
    start_time = time.time()
    with monkeypatch.context() as patch:
        shift_clock(patch, writer_error)
        log_offset = await log.append_events(5)
    shift_clock(monkeypatch, reader_error)
    tailer = LogTailer(log.config, log.etcd, log.files, SteadyClock.start())
    async with tailer, run_consumer(tailer, log_offset=log_offset) as consumer:
        assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert_times_since(consumer.times_ms, start_time + reader_error)


async def test_replay_after_a_suspend_dates_events_by_the_clock_that_expires_them(log, monkeypatch):
    clock = SteadyClock.start()
    async with LogTailer(log.config, log.etcd, log.files, clock) as tailer:
        async with run_consumer(tailer) as previous_consumer:
            await previous_consumer.wait_for_rows()
            emulate_suspend(monkeypatch, 1200)
            assert read_clock() - previous_consumer.subscription.applied_at > 1200
        start_time = clock.get_time_ms() / 1000
        async with run_consumer(tailer, log_offset=await log.append_events(5)) as consumer:
            assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert_times_since(consumer.times_ms, start_time)


async def test_running_server_replays_recent_events_that_a_wrong_majority_has_stamped(log, tailer, monkeypatch):
    start_time = time.time()
    async with run_consumer(tailer) as previous_consumer:
        await previous_consumer.wait_for_rows()
    with monkeypatch.context() as patch:
        patch.setattr(ClusterClock, "read_time", AsyncMock(return_value=ClusterTime(1, 1, 1)))
        log_offset = await log.append_events(5)
    async with run_consumer(tailer, log_offset=log_offset) as consumer:
        assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert_times_since(consumer.times_ms, start_time)


async def test_second_replay_ends_after_a_new_read_and_corrects_its_times(log, tailer, monkeypatch):
    consumer, is_blocked, is_resumed = Consumer(tailer.subscribe(ALL_SLOTS, 0)), asyncio.Event(), asyncio.Event()

    async def apply_chunk(chunk):
        if consumer.subscription.caught_up.is_set():
            is_blocked.set()
            await is_resumed.wait()
        await consumer.apply_chunk(chunk)

    async with run_in_background(consumer.subscription.run(apply_chunk)):
        await is_blocked.wait()
        start_time = time.time()
        monkeypatch.setattr(ClusterClock, "read_time", AsyncMock(return_value=ClusterTime(1, 1, 1)))
        await log.append_events(5)
        append_time = read_clock()
        while (await tailer._polls.wait_for_poll(0)).started_at < append_time:
            pass  # The replay would share a poll that started before the append.
        consumer.subscription.start_replay()
        is_resumed.set()
        await consumer.subscription.caught_up.wait()
    assert sorted(consumer.rows) == log.get_expected_rows()
    assert_times_since(consumer.times_ms, start_time)
