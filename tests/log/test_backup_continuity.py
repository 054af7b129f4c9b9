"""A backup is replaced only by one of a log that has its writes, and not by a copy of its cluster."""

import itertools
from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import InvalidInputError
from coengage.log.archive.location import Location
from coengage.log.backup import continuity
from coengage.log.maintenance.retention import Retention
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.read.reader import Window
from coengage.log.read.retractions import EventRange
from tests.log.test_attributes import upsert_items
from tests.support.backups import back_up, read_backup_events
from tests.support.s3 import run_s3_server
from tests.support.waiting import wait_until_async

WRITES = {
    "event": lambda log, key: log.append_events(600, user_id=f"user-{key}"),
    "hide": lambda log, key: log.writer.append_hides([f"item-{key}"]),
    "attribute": lambda log, key: upsert_items(log.writer, [{"item_id": f"item-{key}", "color": "red"}]),
    "deletion": lambda log, key: log.delete_user(f"deleted-{key}"),
    "retraction": lambda log, key: log.writer.append_retraction(EventRange(key, key)),
}


@pytest.mark.parametrize(("record_type", "is_merged"), list(itertools.product(WRITES, [False, True])))
async def test_backup_with_a_lost_write_is_kept(log, tmp_path, monkeypatch, record_type, is_merged):
    await WRITES[record_type](log, 1)
    await WRITES[record_type](log, 2)
    await back_up(log, tmp_path)
    expected_paths = set(tmp_path.iterdir())
    await log.etcd.delete(SEGMENTS_PREFIX + (await read_catalog(log.etcd)).segments[-1].name)
    await WRITES[record_type](log, 3)
    if is_merged:
        monkeypatch.setattr(continuity, "_SINGLE_STEP_BYTES", 0)
        await log.compact_log()
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)
    assert set(tmp_path.iterdir()) == expected_paths


async def test_backup_with_superseded_and_erased_records_is_replaced(log, tmp_path):
    for user_id in "first", "second", "third":
        for write in WRITES.values():
            await write(log, 1)
        await log.append_events(10, user_id=user_id)
        await back_up(log, tmp_path)
        await log.delete_user(user_id)
        for write in WRITES.values():
            await write(log, 1)
        await log.compact_log(1 << 60)
        await log.collect_garbage()
    await back_up(log, tmp_path)
    assert read_backup_events(tmp_path) == log.get_expected_rows()


async def test_backup_with_expired_events_is_replaced(log, tmp_path, monkeypatch):
    await log.append_events(10)
    await back_up(log, tmp_path)
    await log.etcd.delete(SEGMENTS_PREFIX + (await read_catalog(log.etcd)).segments[-1].name)
    monkeypatch.setattr(continuity, "get_max_age", lambda _: 3600)
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)
    monkeypatch.setattr(continuity, "get_max_age", lambda _: -1)
    assert not (await back_up(log, tmp_path)).files


async def test_backup_with_events_that_an_earlier_retention_deleted_is_replaced(log, tmp_path, monkeypatch):
    await log.append_events(10)
    await log.compact_log()
    await back_up(log, tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(Retention, "read_window", AsyncMock(return_value=Window(1 << 60, 1 << 60)))
        await log.compact_log(1 << 60)
    assert not (await read_catalog(log.etcd)).event_segments
    assert not (await back_up(log, tmp_path)).files


async def test_backup_with_a_lost_event_after_the_expired_ones_is_kept(log, tmp_path, monkeypatch):
    await log.append_events(10)
    await log.compact_log()
    window = Window(1 << 60, (await read_catalog(log.etcd)).event_segments[-1].acknowledged_at + 1)
    with monkeypatch.context() as patch:
        patch.setattr(Retention, "read_window", AsyncMock(return_value=window))
        await log.compact_log(1 << 60)

    async def append_later_event():
        await log.append_events(1)
        return (await read_catalog(log.etcd)).segments[-1].acknowledged_at > window.start_time_ms

    await wait_until_async(append_later_event, "a later event")
    await back_up(log, tmp_path)
    await log.etcd.delete(SEGMENTS_PREFIX + (await read_catalog(log.etcd)).segments[-1].name)
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)


def test_s3_object_that_is_deleted_during_its_read_is_missing(tmp_path):
    with run_s3_server(tmp_path) as server:
        (location := Location(server.get_url("backup"))).write_file("name", b"content")
        stream = location._filesystem.open_input_file(f"{location.directory}/name")
        location.delete_file("name")
        location._filesystem = Mock(wraps=location._filesystem, open_input_file=lambda _: stream)
        with pytest.raises(FileNotFoundError):
            location.read_range("name")
