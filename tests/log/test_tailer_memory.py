"""A server reads the log in parts that are small compared with its memory."""

import pytest

from coengage.log.tail import tailer as tailer_module
from tests.log.test_tailer import Consumer, run_consumer, tailer  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def chunks(tailer, monkeypatch):
    applied_chunks, apply_chunk = [], Consumer.apply_chunk

    async def record_chunk(consumer, chunk):
        applied_chunks.append(chunk)
        await apply_chunk(consumer, chunk)

    monkeypatch.setattr(Consumer, "apply_chunk", record_chunk)
    monkeypatch.setattr("coengage.log.tail.subscription.MAX_CHUNK_ROWS", 1_000_000)
    monkeypatch.setattr(tailer_module, "read_memory_limit", lambda: 16 << 20)
    return applied_chunks


async def test_small_server_replays_events_in_small_groups(log, tailer, chunks):
    for _ in range(20):
        await log.append_events(300)
    async with run_consumer(tailer) as consumer:
        assert await consumer.wait_for_rows() == log.get_expected_rows()
    assert max(len(chunk.events) for chunk in chunks) <= 2000


@pytest.mark.parametrize("is_merged", [False, True])
async def test_hides_are_read_in_parts_with_each_items_last_record(log, tailer, chunks, is_merged):
    item_ids = [f"{number:0200}" for number in range(4000)]
    await log.writer.append_hides(item_ids, is_hidden=True)
    await log.writer.append_hides(item_ids[:1000], is_hidden=False)
    if is_merged:
        await log.compact_log()
    await log.writer.append_hides(item_ids[:100], is_hidden=True)
    async with run_consumer(tailer) as consumer:
        await consumer.wait_for_rows()
    assert sorted(consumer.hides) == [(item_id, not 100 <= index < 1000) for index, item_id in enumerate(item_ids)]
    assert max(len(chunk.hides) for chunk in chunks) < 400
